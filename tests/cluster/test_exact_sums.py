"""Sums with several terms stay exact through a killed worker, a lost job and a resize."""

import os
import signal

import numpy as np

from tests.support.hosts import train_reference
from tests.support.inexact_sums import draw_cancelling_samples
from tests.support.jobs import create_job
from tests.training.test_exact_sums import LOSS, TABLES

OPTIONS = {"tables": TABLES, "model": LOSS, "training": {"batch_size": 72}, "eval_sample_count": 0}


def test_cancelling_gradients_change_no_bit_after_faults(harness, tmp_path):
    schema = create_job(tmp_path / "schema", **OPTIONS)
    rng = np.random.default_rng(0)
    columns, small_columns = draw_cancelling_samples(schema, 20, rng)
    harness.write_job(train_data=[columns], **OPTIONS)
    harness.faults.add_rule("armed", "cluster.step", "delay", step=5, host_index=0)
    harness.faults.add_rule(
        "worker", "worker.task", "block", task="update_rows", after_rule="armed"
    )
    harness.add_step_barrier(14)
    command = harness.start_train(3)
    os.kill(harness.wait_for_fault("worker"), signal.SIGKILL)
    harness.wait_for_event("step_committed", step=12)
    harness.wait_for_fault("barrier")
    command.kill()
    summary = harness.start_train(2, worker_count=2).get_summary()
    expected = train_reference(
        create_job(tmp_path / "small", train_data=[small_columns], **OPTIONS)
    )
    assert (summary["committed_step"], summary["model_digest"]) == (20, expected[0])
    harness.check_history()
