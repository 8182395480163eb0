"""examples/two_labels, run as its README says, with a host failure on the first night."""

import contextlib
import runpy
import shutil
from pathlib import Path

import pyarrow.parquet as pq

import shardembed
from tests.support.clusters import JobHarness

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "two_labels"


@contextlib.contextmanager
def open_night(example_directory, name):
    with contextlib.closing(JobHarness(example_directory / "state" / name)) as harness:
        harness.job_path = example_directory / f"{name}.toml"
        harness.output_directory = example_directory / "output" / name
        yield harness


def test_two_nights_with_a_lost_host_equal_the_reference(tmp_path):
    directory = tmp_path / "example"
    ignored = shutil.ignore_patterns("data", "output", "state")
    shutil.copytree(EXAMPLE_DIRECTORY, directory, ignore=ignored)
    runpy.run_path(str(directory / "generate_data.py"), run_name="__main__")

    with open_night(directory, "night_1") as harness:
        harness.add_step_barrier(60)
        harness.faults.add_rule("failure", "cluster.step", "kill", step=90, host_index=2)
        command = harness.start_train(4, "--set", "commit.interval_steps=25")
        harness.wait_for_fault("barrier")
        harness.wait_for_event("step_committed", lambda event: event["step"] > 0)
        harness.faults.release("barrier")
        first = harness.check_result(command)
        assert harness.faults.has_fired("failure") and first["recovery_count"] >= 1
    assert first["eval_metrics"]["click"]["auc"] > 0.72
    assert first["eval_metrics"]["purchase"]["auc"] > 0.65

    with open_night(directory, "night_2") as harness:
        command = harness.start_train(2, worker_count=2)
        second = harness.check_result(command)
        assert "table 'item' grown" in command.stderr
        assert "table 'device' initialized" in command.stderr
    assert second["eval_auc"] > first["eval_auc"]

    model = shardembed.load_model(directory / "output" / "night_2")
    assert model.read_rows("item", [479]).shape == (1, 16)
    samples = pq.read_table(directory / "data" / "night_2" / "eval.parquet")
    assert model.predict(samples.slice(0, 100)).shape == (100, 2)
