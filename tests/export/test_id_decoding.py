"""Training, evaluation and serving decode IDs alike, and only training refuses unseen IDs."""

import json

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import shardembed
from shardembed.config.id_rules import adopt_unrecorded_settings, list_unrecorded_settings
from shardembed.config.identity import check_same_arithmetic, describe_arithmetic
from shardembed.config.job import Job
from shardembed.config.stored_job import migrate_job
from shardembed.data.decoding.decode import decode_table
from shardembed.data.dense_vectors import load_expanded_job
from shardembed.errors import InvalidInputError, InvalidJobError
from shardembed.reference.trainer import run_reference
from tests.support.exports import run_command
from tests.support.samples import list_bags

JOB_TEXT = """
[data]
train = "train.parquet"
eval = "eval.parquet"
dense_features = ["vector"]
list_separator = "|"
[training]
batch_size = 1024
[model]
name = "mlp"
hidden_sizes = [4]
[[tables]]
name = "item"
num_embeddings = 5
embedding_dim = 4
padding_idx = 0
[[tables]]
name = "brand"
num_embeddings = 1000
embedding_dim = 4
hash = true
"""
BRANDS = ["[new] lamp", " acme ", "True", "7.00", str(2**64 - 1)]
UNSEEN_ID_COUNT = 4000


def create_table(items, brands):
    labels = [index % 2 for index in range(len(items))]
    vectors = [[0.5, 1.5]] * len(items)
    return pa.table({"label": labels, "item": items, "brand": brands, "vector": vectors})


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """Contains the job, its data, and the export of a run on two hosts."""
    directory = tmp_path_factory.mktemp("ids")
    (directory / "job.toml").write_text(JOB_TEXT)
    pq.write_table(create_table([0, 1, 2, 3, 4] * 40, BRANDS * 40), directory / "train.parquet")
    table = create_table([0, 1, 5, -1, None] * 2000, BRANDS * 2000)
    pq.write_table(table, directory / "eval.parquet", row_group_size=4096)
    job = shardembed.load_job(directory / "job.toml")
    shardembed.train(job, state_dir=directory / "state", hosts=2, output=directory / "model")
    return directory


def test_evaluation_counts_unseen_ids(directory):
    expected = run_reference(load_expanded_job(directory / "job.toml"))
    assert expected["eval_unseen_id_count"] == UNSEEN_ID_COUNT
    summary = shardembed.load_model(directory / "model").summary
    for key in ("model_digest", "eval_metrics", "eval_unseen_id_count"):
        assert summary[key] == expected[key]
    result = json.loads(run_command("evaluate", directory / "model", "--json").stdout)
    assert result["unseen_id_count"] == UNSEEN_ID_COUNT
    process = run_command("predict", directory / "model", directory / "eval.parquet")
    assert f"scored as null: {UNSEEN_ID_COUNT}" in process.stderr


def test_only_held_out_rows_may_have_unseen_ids(tmp_path):
    pq.write_table(create_table([1, 2, 3, 9, 1], BRANDS), tmp_path / "train.parquet")
    (tmp_path / "job.toml").write_text(JOB_TEXT.replace('eval = "eval.parquet"', ""))
    summary = run_reference(load_expanded_job(tmp_path / "job.toml", ["data.eval_fraction=0.4"]))
    assert summary["eval_unseen_id_count"] == 1
    with pytest.raises(InvalidInputError, match="row 3, feature 'item': ID 9"):
        run_reference(load_expanded_job(tmp_path / "job.toml", ["data.eval_fraction=0.2"]))


def test_predict_scores_unseen_ids_and_empty_strings_as_null(directory, caplog):
    model = shardembed.load_model(directory / "model")
    expected = model.predict(create_table([None, None, None, 1], [None] * 4))
    for _ in range(2):
        scores = model.predict(create_table([5, -1, 0, 1], ["", " ", "NULL", None]))
        np.testing.assert_array_equal(scores, expected)
    assert expected[0] != expected[3]
    assert (model.unseen_id_count, len(caplog.records)) == (4, 1)


def test_read_rows_selects_the_rows_of_training(directory):
    model = shardembed.load_model(directory / "model")
    bags = list_bags(decode_table(model.job, create_table([1] * 5, BRANDS)), 1)
    expected = model.read_rows("brand", np.ravel(bags), hash_ids=False)
    np.testing.assert_array_equal(model.read_rows("brand", ["", *BRANDS]), [[0] * 4, *expected])
    np.testing.assert_array_equal(model.read_rows("brand", [1, 7, 2**64 - 1]), expected[2:])
    assert not model.read_rows("item", [0]).any()
    assert model.read_rows("item", [0], hash_ids=False).any()
    for ids in (["a|b", ""], "acme"):
        with pytest.raises(InvalidInputError, match="ids must be"):
            model.read_rows("brand", ids)


def test_job_of_an_earlier_release_keeps_its_id_rules_when_it_resumes(tmp_path):
    (tmp_path / "job.toml").write_text(JOB_TEXT)
    jobs = [
        shardembed.load_job(tmp_path / "job.toml", [f"tables.*.verbatim_ids={value}"])
        for value in ("false", "true")
    ]
    record = {"job": json.loads(msgspec.json.encode(jobs[0]))}
    for table in record["job"]["tables"]:
        del table["verbatim_ids"]
    del record["job"]["data"]["na_is_null"]
    migrate_job(record)
    stored_job = msgspec.convert(record["job"], Job)
    assert all(table.verbatim_ids for table in stored_job.tables)
    for job in jobs:
        check_same_arithmetic(describe_arithmetic(stored_job), describe_arithmetic(job))
        assert adopt_unrecorded_settings(job, list_unrecorded_settings(stored_job)) == stored_job
        assert list_unrecorded_settings(job) == ()
    with pytest.raises(InvalidJobError, match="verbatim_ids"):
        check_same_arithmetic(*map(describe_arithmetic, jobs))
