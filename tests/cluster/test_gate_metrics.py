"""The declared metrics of a cluster equal those of the reference, and survive a resume."""

import contextlib

import pytest

from shardembed.config.loader import load_job
from shardembed.reference.trainer import run_reference
from tests.export.test_gate_metrics import ALL_METRICS, METRIC_SOURCE
from tests.export.test_quality_gate import MASKED
from tests.support.clusters import JobHarness
from tests.support.nights import CITY_TABLE, ITEM_TABLE, JobSequence


@pytest.fixture
def harness(tmp_path):
    (tmp_path / "nightly_metrics.py").write_text(METRIC_SOURCE)
    nights = JobSequence(tmp_path, **MASKED | ALL_METRICS)
    nights.run_night(sample_count=256)
    with contextlib.closing(JobHarness(tmp_path)) as harness:
        harness.job_path = nights.write_job(tables=[ITEM_TABLE, CITY_TABLE])
        yield harness


def test_corrected_job_has_the_metrics_of_the_reference_and_keeps_them(harness):
    expected = run_reference(load_job(harness.job_path))
    option = '--set=export.gate_metrics=[{function="nightly_metrics:compute_error"}]'
    assert "undefined for the warm start" in harness.start_train(1, option).wait_for_exit(2).stderr
    summary = harness.start_train(3).get_summary()
    for key in ("eval_metrics", "warm_start_metrics", "eval_functions", "warm_start_functions"):
        assert summary[key] == expected[key]

    def read_refusal(*options):
        return harness.start_train(3, "--set=training.epochs=2", *options).wait_for_exit(2).stderr

    assert "has no value for the warm start at step 0" in read_refusal(option)
    assert "group_column has changed" in read_refusal("--set=evaluation.group_column=item")
    (harness.directory / "nightly_metrics.py").write_text(METRIC_SOURCE.replace("abs", "square"))
    assert "the module nightly_metrics has changed" in read_refusal()
