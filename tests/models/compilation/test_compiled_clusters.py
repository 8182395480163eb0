"""Compiled training on a cluster has the reference's bits."""

import contextlib
import gc
import json
from pathlib import Path

import numpy as np
import pytest

from tests.support.clusters import JobHarness
from tests.support.compiled_jobs import BATCH_SIZE, create_ranker_job, get_job_options
from tests.support.hosts import ThreadCluster, draw_plan, train_reference


@pytest.fixture
def harness(tmp_path):
    with contextlib.closing(JobHarness(tmp_path)) as harness:
        options = get_job_options("WideDropoutNetwork", "compute_focal_loss")
        options["optimizer"] = {"dense": {"name": "adam", "lr": 0.001}}
        harness.write_job(**options | {"sample_counts": (BATCH_SIZE * 11 + 29,)})
        yield harness


def test_digest_depends_on_neither_the_cluster_nor_a_fault(harness):
    """One worker runs a step's micro-batches in lockstep, and four run one each."""
    harness.start_train(1, "--set", "training.max_steps=4").get_summary()
    harness.faults.add_rule("crash", "worker.gradients", "kill", step=7)
    harness.check_result(harness.start_train(2, worker_count=2))
    harness.wait_for_fault("crash")


@pytest.mark.parametrize(("first", "second"), [("compiled", "auto"), ("traced", "compiled")])
def test_resume_with_other_execution_is_refused(harness, first, second):
    options = ["--set=training.max_steps=1", f"--set=model.execution={first}"]
    harness.start_train(1, *options).get_summary()
    command = harness.start_train(1, f"--set=model.execution={second}")
    command.wait_for_exit(2)
    assert f"`execution = {json.dumps(first)}`" in command.stderr
    if first == "compiled":  # This setting changes the program's bits, but not the choice.
        options = ["--set=training.portable_arithmetic=true", f"--set=model.execution={second}"]
        command = harness.start_train(1, *options)
        command.wait_for_exit(2)
        assert '`execution = "compiled"`' in command.stderr


@pytest.mark.parametrize("name", ["WideCrossNetwork", "StackedExperts", "NonEmptyBags"])
def test_digest_does_not_depend_on_the_plan(tmp_path, monkeypatch, name):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[3]))
    job, rng = create_ranker_job(tmp_path, name), np.random.default_rng(0)
    gc.collect()  # The address space holds only 15 arenas, those of earlier tests included.
    with ThreadCluster(job, worker_counts=[1, 2]) as cluster:
        expected = train_reference(job)
        for host_count in (1, 2, 2):
            assert cluster.train(draw_plan(rng, cluster.layouts, host_count)) == expected
