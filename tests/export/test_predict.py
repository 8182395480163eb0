"""`load_model`, and the commands `predict`, `evaluate` and `validate`."""

import io
import json
import shutil
import subprocess
import sys

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
import torch

from shardembed.config.loader import load_job
from shardembed.data.decoding.decode import decode_table
from shardembed.errors import InvalidInputError, InvalidJobError
from shardembed.export.inference.model import load_model
from shardembed.reference.trainer import ReferenceTrainer, run_reference
from shardembed.telemetry.summary import Summary
from tests.support.exports import run_command, write_sharded_export
from tests.support.jobs import create_job, draw_samples, write_job

FACTORY_SOURCE = """
import torch

class Model(torch.nn.Module):
    def __init__(self, spec):
        super().__init__()
        self.normalization = torch.nn.BatchNorm1d(spec.padded_width)
        self.dropout = torch.nn.Dropout(0.5)
        self.head = torch.nn.Linear(spec.padded_width, spec.label_count)

    def forward(self, dense, embeddings):
        return self.head(self.dropout(self.normalization(embeddings.get_padded())))
"""


@pytest.mark.parametrize("seed", range(4))
def test_predictions_equal_plain_pytorch_for_any_sharding(tmp_path, small_blocks, seed):
    tables = [
        {"name": "item", "num_embeddings": 90, "embedding_dim": 70, "feature_names": ["a", "b"]},
        {"name": "c", "num_embeddings": 5, "embedding_dim": 3, "pooling": "mean"},
    ]
    job = create_job(tmp_path, tables=tables)
    values = write_sharded_export(tmp_path / "model", job, seed)
    samples = pq.read_table(tmp_path / "eval")
    inputs = []
    for name, table_index, reduce in (("a", 0, np.sum), ("b", 0, np.sum), ("c", 1, np.mean)):
        weights = values.weights[table_index]
        bags = samples[name].to_pylist()
        inputs.append([reduce(weights[bag], axis=0) if bag else 0 * weights[0] for bag in bags])
    dense = [samples[name].to_numpy()[:, None] for name in job.data.dense_features]
    hidden = torch.tensor(np.hstack([*inputs, *dense]), dtype=torch.float64)
    first_weight, first_bias, last_weight, last_bias = (
        torch.tensor(tensor.read(values.weights[-1])).double()
        for tensor in values.dense_layout.tensors
    )
    logits = torch.relu(hidden @ first_weight.T + first_bias) @ last_weight.T + last_bias
    actual = load_model(tmp_path / "model").predict(samples.drop_columns("label"))
    np.testing.assert_allclose(actual, torch.sigmoid(logits)[:, 0], atol=1e-5)


def test_hashing_and_transforms_match_training(tmp_path):
    keys = ["first", "007", "7", "größe 大", "7"]
    data = {"key": keys * 8, "dense_0": [-1e4, None, 3.0, 0.5, 9.0] * 8, "label": [0, 1] * 20}
    job = create_job(
        tmp_path,
        tables=[{"name": "key", "num_embeddings": 1000, "embedding_dim": 4, "hash": True}],
        train_data=[data],
        dense_feature_count=1,
        data={"dense_transform": "signed_log1p"},
    )
    trainer, batch = ReferenceTrainer(job), decode_table(job, pa.table(data))
    trainer.run_step(batch)
    trainer.export_model(str(tmp_path / "model"), Summary(stop_reason="completed"))
    model = load_model(tmp_path / "model")
    expected = torch.sigmoid(torch.tensor(trainer.predict_logits(batch)).double())[:, 0]
    np.testing.assert_array_equal(model.predict(data), expected.float())
    rows = model.read_rows("key", keys)
    np.testing.assert_array_equal(rows, model.read_rows("key", batch.ids[:5], hash_ids=False))
    np.testing.assert_array_equal(rows[2:3], model.read_rows("key", np.uint8([7])))
    assert len(np.unique(rows, axis=0)) == 4


def test_invalid_lookups_are_refused(tmp_path):
    write_sharded_export(tmp_path / "model", create_job(tmp_path))
    model = load_model(tmp_path / "model")
    assert model.read_rows("user", []).shape == (0, 8)
    assert model.read_rows("user", torch.tensor([1, 2])).shape == (2, 8)
    assert model.predict(pq.read_table(tmp_path / "eval")[:0]).shape == (0,)
    for ids in ([50], [-1], [2**63 - 1], [2**70], [1, None], [[1]], np.ones((2, 2), int), [1.5], 3):
        with pytest.raises(InvalidInputError):
            model.read_rows("user", ids)
    with pytest.raises(InvalidInputError, match=r"no table 'usr'.*user"):
        model.read_rows("usr", [1])
    with pytest.raises(InvalidInputError, match="no column 'tag'"):
        model.predict(pq.read_table(tmp_path / "eval").drop_columns("tag"))


def test_custom_model_with_two_labels_on_another_machine(tmp_path):
    options = {
        "model": {"factory": "exported_model:Model", "execution": "eager"},
        "data": {"label": ["click", "buy"]},
    }
    job = create_job(tmp_path / "job", **options)
    (tmp_path / "job" / "exported_model.py").write_text(FACTORY_SOURCE)
    summary = run_reference(job, tmp_path / "model")
    shutil.move(tmp_path / "job", tmp_path / "moved")
    arguments = ("evaluate", tmp_path / "model", tmp_path / "moved" / "eval", "--json")
    assert "exported_model" in run_command(*arguments, expected_status=2).stderr
    result = json.loads(run_command(*arguments, "--code-directory", tmp_path / "moved").stdout)
    assert result == {"sample_count": 50, "labels": summary["eval_metrics"], "unseen_id_count": 0}

    model = load_model(tmp_path / "model", code_directory=tmp_path / "moved")
    random_state, thread_count = torch.get_rng_state(), torch.get_num_threads()
    assert model.predict(pq.read_table(tmp_path / "moved" / "eval")).shape == (50, 2)
    assert torch.equal(torch.get_rng_state(), random_state)
    assert torch.get_num_threads() == thread_count

    changed_source = FACTORY_SOURCE.replace("spec.label_count)", "spec.label_count, bias=False)")
    (tmp_path / "exported_model.py").write_text(changed_source)
    with pytest.raises(InvalidJobError, match=r"exported_model\.py has changed"):
        load_model(tmp_path / "model", code_directory=tmp_path).dense_module.eval()
    write_sharded_export(tmp_path / "model", model.job)  # Without hashes, as in release 0.2.0.
    with pytest.raises(InvalidJobError, match=r"'head\.bias' is missing in the code"):
        load_model(tmp_path / "model", code_directory=tmp_path).dense_module.eval()


def test_reading_rows_does_not_import_torch(tmp_path):
    write_sharded_export(tmp_path / "model", create_job(tmp_path))
    script = (
        "import sys, shardembed; shardembed.load_model('model').read_rows('user', [1]);"
        "assert 'torch' not in sys.modules"
    )
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=True)


def test_predict_command_keeps_order_and_columns(tmp_path):
    job, rng = create_job(tmp_path), np.random.default_rng(0)
    write_sharded_export(tmp_path / "model", job)
    samples = draw_samples(job, 20_008, rng).drop_columns("label")
    samples = samples.append_column("request", pa.array(map("r{}".format, range(20_008))))
    (tmp_path / "requests").mkdir()
    for index, (start, count) in enumerate([(0, 0), (0, 1), (1, 7), (8, 20_000)]):
        pq.write_table(samples.slice(start, count), tmp_path / "requests" / f"{index}.parquet")
    arguments = ("predict", tmp_path / "model", tmp_path / "requests", "--keep", "request")
    run_command(*arguments, "--workers", 2, "--output", tmp_path / "out" / "scores.parquet")
    scores = pq.read_table(tmp_path / "out" / "scores.parquet")
    assert scores["request"] == samples["request"]
    expected = load_model(tmp_path / "model").predict(samples)
    np.testing.assert_allclose(scores["label_probability"], expected, atol=1e-6)

    invalid = samples[:3].set_column(samples.column_names.index("user"), "user", [[1, 1.5, 2]])
    pq.write_table(invalid, tmp_path / "requests" / "4.parquet")
    output_options = ("--workers", 2, "--output", tmp_path / "out" / "failed.csv")
    message = run_command(*arguments, *output_options, expected_status=2).stderr
    assert "4.parquet, row 1, feature 'user'" in message and "1.5" in message
    assert [path.name for path in (tmp_path / "out").iterdir()] == ["scores.parquet"]


def test_predict_command_reads_text_in_another_format(tmp_path):
    write_sharded_export(tmp_path / "model", create_job(tmp_path, dense_feature_count=0))
    (tmp_path / "requests.txt").write_text("1;2;3|4;5\n6;7;;0\n")
    arguments = ["predict", tmp_path / "model", tmp_path / "requests.txt", "--keep", "item"]
    settings = (
        "delimiter=;",
        "header=false",
        "list_separator=|",
        'column_names=["user","item","history","tag"]',
    )
    output = run_command(*arguments, *(f"--set=data.{setting}" for setting in settings)).stdout
    columns = {"user": [1, 6], "item": [2, 7], "history": [[3, 4], []], "tag": [5, 0]}
    np.testing.assert_allclose(
        pyarrow.csv.read_csv(io.BytesIO(output.encode()))["label_probability"],
        load_model(tmp_path / "model").predict(columns),
        rtol=1e-6,
    )
    assert [line.split(",")[0] for line in output.splitlines()] == ['"item"', '"2"', '"7"']
    assert "can differ" in run_command(*arguments, "--set=seed=2", expected_status=2).stderr


def test_evaluate_command_defaults_to_the_held_out_rows(tmp_path):
    job = create_job(tmp_path, eval_sample_count=0, data={"eval_fraction": 0.2})
    summary = run_reference(job, tmp_path / "model")
    output = run_command("evaluate", tmp_path / "model").stdout
    assert output.splitlines()[1].split()[:3] == ["label", "50", f"{summary['eval_auc']:.5f}"]


def test_validate_command(tmp_path):
    job_path = write_job(tmp_path, sample_counts=[40_000], row_group_size=10_000)
    write_sharded_export(tmp_path / "model", load_job(job_path))
    arguments = ("validate", job_path, "--set", "warm_start.path=model")
    grown = ("--set", "tables.user.num_embeddings=60")
    full = (*arguments, *grown, "--full", "--output", tmp_path / "next")
    assert "does not record its training files" in run_command(*full, expected_status=2).stderr
    repeated = ("--set", "data.allow_repeated_files=true", "--set", "training.run_name=next")
    output = run_command(*full, *repeated).stdout
    assert "40,000 decoded" in output and "from 50 to 60 rows" in output and "ok  model" in output

    result = run_command(*arguments, "--output", job_path / "model", expected_status=2)
    assert "not writable" in result.stderr
    result = run_command(*arguments, "--set", "tables.user.num_embeddings=9", expected_status=2)
    assert "outside the range [0, 9)" in result.stderr
