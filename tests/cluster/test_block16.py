"""`weight_dtype = "block16"` through each interface. test_random_plans.py covers the plans."""

import os
import signal

import numpy as np
import pyarrow.parquet as pq
import pytest

import shardembed
from shardembed.errors import InvalidJobError
from shardembed.export.serving.serving_model import ServingModel
from shardembed.reference.trainer import run_reference
from tests.cluster.test_commit_on_failure import RELOCATION
from tests.numerics.test_row_format import compute_spacings
from tests.support.hosts import ThreadCluster, build_plan
from tests.support.jobs import create_job

WIDTHS = {"wide": 128, "odd": 33, "short": 12, "bias": 1}
ROW_IDS = np.arange(300)


def list_tables(weight_dtype):
    """The last table stays float32."""
    tables = [
        {"name": name, "num_embeddings": 300, "embedding_dim": width, "weight_dtype": weight_dtype}
        for name, width in WIDTHS.items()
    ]
    return [*tables, {"name": "exact", "num_embeddings": 300, "embedding_dim": 128}]


def read_tables(directory):
    model = shardembed.load_model(directory)
    return {name: model.read_rows(name, ROW_IDS) for name in [*WIDTHS, "exact"]}


def test_job_survives_a_killed_host_and_resumes_on_fewer_hosts(harness):
    harness.write_job(24, tables=list_tables("block16"), plan=RELOCATION)
    harness.add_step_barrier(10)
    command = harness.start_train(3, "--set", "training.max_steps=16")
    os.kill(harness.wait_for_fault("barrier"), signal.SIGKILL)
    harness.faults.release("barrier")
    assert command.get_summary()["model_digest"] == harness.reference[1][16]
    refused = harness.start_train(2, "--set", "tables.wide.weight_dtype=float32")
    assert "weight_dtype" in refused.wait_for_exit(2).stderr
    summary = harness.check_result(harness.start_train(2, "--set", "plan.relocation=false"))
    exported = harness.directory / "exported"
    harness.start_command("export", harness.state_directory, "--output", exported).wait_for_exit()
    verified = harness.start_command("verify", exported, "--json").get_summary()
    assert verified["model_digest"] == summary["model_digest"]
    for name, rows in read_tables(harness.output_directory).items():
        assert rows.tobytes() == read_tables(exported)[name].tobytes()
        assert np.fmod(rows, compute_spacings(rows)).any() == (name == "exact")


@pytest.mark.parametrize(("source", "target"), [("float32", "block16"), ("block16", "float32")])
def test_warm_start_converts_between_formats(harness, source, target):
    first = harness.directory / "first"
    job = create_job(first / "job", tables=list_tables(source), data_seed=1)
    run_reference(job, first / "model")
    tables = [table | {"frozen": table["name"] != "odd"} for table in list_tables(target)]
    harness.write_job(8, tables=tables, warm_start={"path": str(first / "model")})
    summary = harness.start_train(2).get_summary()
    assert summary["model_digest"] == harness.reference[0]["model_digest"]
    before, after = read_tables(first / "model"), read_tables(harness.output_directory)
    for name in before.keys() - {"odd"}:
        is_rounded = target == "block16" and name != "exact"
        errors = abs(after[name] - before[name]) / compute_spacings(before[name])
        assert (0.49 < errors.max() < 0.501) if is_rounded else not errors.any()


def test_predictions_equal_those_of_the_serving_export(harness):
    job = create_job(harness.directory / "job", tables=list_tables("block16"))
    summary = run_reference(job, harness.output_directory)
    serving = harness.directory / "serving"
    arguments = harness.output_directory, "--output", serving
    harness.start_command("export-serving", *arguments).wait_for_exit()
    samples = pq.read_table(harness.directory / "job" / "eval")
    predictions = shardembed.load_model(harness.output_directory).predict(samples)
    labels = samples["label"].to_numpy()
    log_loss = -np.log(np.where(labels, predictions, 1 - predictions)).mean()
    assert log_loss == pytest.approx(summary["eval_log_loss"], rel=1e-5)
    np.testing.assert_allclose(ServingModel(serving).predict(samples), predictions, 1e-5)


def test_shards_and_replies_are_smaller(tmp_path):
    sizes = {}
    for weight_dtype in ("float32", "block16"):
        table = {"name": "a", "num_embeddings": 9000, "embedding_dim": 128, "frozen": True}
        job = create_job(
            tmp_path / weight_dtype,
            tables=[table | {"weight_dtype": weight_dtype}],
            max_bag_length=40,
            model={"hidden_sizes": [1], "group_count": 1},
            training={"batch_size": 250},
        )
        with ThreadCluster(job, worker_counts=[1, 1]) as cluster:
            cluster.train(build_plan(cluster.layouts, 2, table_options={"scheme": "dedup"}))
            shards = [local for store in cluster.stores for local in store.shards]
            row_bytes = {local.weights.strides[0] for local in shards if local.layout.name == "a"}
            sizes[weight_dtype] = row_bytes, cluster.sent_bytes
    assert (sizes["float32"][0], sizes["block16"][0]) == ({512}, {260})
    assert sizes["block16"][1] < 0.7 * sizes["float32"][1]


def test_unknown_format_is_refused(tmp_path):
    with pytest.raises(InvalidJobError, match="weight_dtype"):
        create_job(tmp_path, tables=list_tables("bfloat16"))
