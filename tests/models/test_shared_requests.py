"""A model that encodes each request's history once trains as the one that repeats it."""

import gc
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

import shardembed
from shardembed.config.loader import load_job
from shardembed.data.batch import NO_KEY, create_empty_batch
from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.errors import InvalidInputError
from shardembed.export.serving.serving_model import ServingModel
from shardembed.export.serving.writer import write_serving_export
from shardembed.models.checks.determinism import create_synthetic_input
from shardembed.models.execution.skipped_samples import remove_samples
from shardembed.models.graphs.tracing import create_arguments
from shardembed.models.specification import ModelSpec
from shardembed.reference.trainer import run_reference
from tests.models.compilation.test_updates import check_updates, read_model, train_reference
from tests.support import architectures, hosts
from tests.support.compiled_jobs import create_ranker_job
from tests.support.jobs import write_job


def write_request_log(directory, execution):
    """Return a job with shared requests of 1 to 40 samples, and one without."""
    plain = create_ranker_job(directory, "GatedSequentialUnit", None, 17, "traced")
    for path in directory.glob("*/*.parquet"):
        samples, rng = pq.read_table(path), np.random.default_rng(0)
        requests = np.arange(99).repeat([40, 1, *rng.integers(1, 9, 97)])[: len(samples)]
        index = samples.schema.get_field_index("history")
        samples = samples.set_column(index, "history", samples["history"].take(requests))
        samples = samples.append_column("request", pa.array([f"r{each}" for each in requests]))
        pq.write_table(samples, path)
    overrides = [f"model.factory={architectures.__name__}:SharedSequentialUnit"]
    overrides += ["data.request_column=request", f"model.execution={execution}"]
    return load_job(directory / "job.toml", overrides), plain


@pytest.mark.parametrize("execution", ["compiled", "traced"])
def test_updates_equal_those_without_sharing(tmp_path, execution):
    (shared, initial), (plain, _) = map(train_reference, write_request_log(tmp_path, execution))
    check_updates(initial, read_model(shared), read_model(plain), 1e-4)
    assert shared.get_digest() != plain.get_digest()


@pytest.mark.parametrize("setting", ["data.shuffle=true", "training.micro_batch_order=interleaved"])
def test_reordering_merges_no_requests_with_one_value(tmp_path, setting):
    write_request_log(tmp_path, "traced")
    for path in tmp_path.glob("*/*.parquet"):
        samples = pq.read_table(path)
        sessions = [int(each[1:]) % 2 for each in samples["request"].to_pylist()]
        pq.write_table(samples.append_column("session", pa.array(sessions)), path)
    overrides = [f"model.factory={architectures.__name__}:SharedSequentialUnit", setting]
    jobs = (
        load_job(tmp_path / "job.toml", each)
        for each in ([*overrides, "data.request_column=session"], [setting])
    )
    (shared, initial), (plain, _) = map(train_reference, jobs)
    check_updates(initial, read_model(shared), read_model(plain), 1e-4)


def test_removal_of_skipped_rows_merges_no_requests(tmp_path):
    batch = create_empty_batch(load_job(write_job(tmp_path)), 4)
    batch = batch._replace(request_keys=np.array([7, 7, NO_KEY, 7]))
    keys = remove_samples(batch, batch.request_keys == NO_KEY).request_keys
    assert keys[0] == keys[1] != keys[2]


@pytest.mark.parametrize("order", ["consecutive", "interleaved"])
def test_digest_does_not_depend_on_the_plan(tmp_path, monkeypatch, order):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    job, rng = write_request_log(tmp_path, "compiled")[0], np.random.default_rng(0)
    job = replace(job, training=replace(job.training, micro_batch_order=order))
    gc.collect()  # The address space holds only 15 arenas, those of earlier tests included.
    with hosts.ThreadCluster(job, worker_counts=[1, 2]) as cluster:
        expected = hosts.train_reference(job)
        for host_count in (1, 2):
            assert cluster.train(hosts.draw_plan(rng, cluster.layouts, host_count)) == expected


def test_scoring_needs_no_request_column(tmp_path):
    for name, job in zip(("shared", "plain"), write_request_log(tmp_path, "traced"), strict=True):
        run_reference(job, tmp_path / name)
    request = pq.read_table(tmp_path / "eval").drop_columns("request")
    expected = shardembed.load_model(tmp_path / "plain").predict(request)
    write_serving_export(tmp_path / "shared", tmp_path / "serving")
    for model in (shardembed.load_model(tmp_path / "shared"), ServingModel(tmp_path / "serving")):
        np.testing.assert_allclose(model.predict(request), expected, atol=1e-5)


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
@pytest.mark.parametrize("values", [[7, 7, 8, None, None, 7], ["a", "a", "b", None, None, "a"]])
def test_only_adjacent_equal_values_are_one_request(tmp_path, suffix, values):
    table = {"name": "user", "num_embeddings": 9, "embedding_dim": 4}
    write_job(tmp_path, tables=[table], dense_feature_count=0, training={"batch_size": 3000})
    samples = pa.table({"user": [1] * 3000, "label": [0] * 3000, "request": values * 500})
    (pq.write_table if suffix == "parquet" else pa.csv.write_csv)(samples, tmp_path / f"x.{suffix}")
    job = load_job(tmp_path / "job.toml", [f"data.train=x.{suffix}", "data.request_column=request"])
    (batch,) = iterate_batches(job, list_dataset(job, "train"), "train")
    inputs = create_synthetic_input(spec := ModelSpec(job), 7, 0)
    inputs = inputs._replace(batch=inputs.batch._replace(request_keys=batch.request_keys[:7]))
    first_indices, request_indices = create_arguments(spec, inputs)[1].get_requests()
    assert first_indices.tolist() == [0, 2, 3, 4, 5]
    assert request_indices.tolist() == [0, 0, 1, 2, 3, 4, 4]


def test_missing_column_is_refused(tmp_path):
    job = load_job(write_job(tmp_path), ["data.request_column=request"])
    with pytest.raises(InvalidInputError, match="no column 'request'"):
        run_reference(job)
