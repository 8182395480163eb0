"""Sums with several terms stay exact through a killed worker, a lost job and a resize."""

import os
import signal

import numpy as np

from shardembed.errors import RESUMABLE_EXIT_STATUS
from tests.support.hosts import train_reference
from tests.support.inexact_sums import draw_cancelling_samples, draw_spread_weights
from tests.support.jobs import create_job, draw_samples
from tests.training.test_exact_sums import LOSS, TABLES

OPTIONS = {"tables": TABLES, "model": LOSS, "training": {"batch_size": 72}, "eval_sample_count": 0}
# 1.1 million dense sums take 13 MiB of the heap with one term, and over 30 MiB with three. The
# activations take 8 MiB, and the pre-images 6 MiB until the first fault.
MAX_HEAP_BYTES = 35 * 2**20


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


def test_expansions_beyond_the_memory_end_the_job_resumably(harness, tmp_path):
    options = {
        "model": {"name": "mlp", "hidden_sizes": [1024, 1024]},
        "data": {"sample_weight": "weight"},
        "training": {"batch_size": 256, "micro_batch_size": 16},
        "optimizer": {"dense": {"name": "adam", "lr": 1e-5}},  # It keeps the gradients nonzero.
        "commit": {"interval_steps": 100},
        "eval_sample_count": 0,
    }
    rng, schema = np.random.default_rng(0), create_job(tmp_path / "schema", **options)
    columns = draw_samples(schema, 256 * 8, rng).to_pydict()
    columns["weight"] = np.concatenate([np.ones(256 * 6), draw_spread_weights(256 * 2, rng)])
    harness.write_job(train_data=[columns], **options)
    action = f"limit_heap_{MAX_HEAP_BYTES}"
    harness.faults.add_rule("limit", "cluster.command", action, is_repeated=True)
    # Only after the third fault, so that the timeout includes no start of a process.
    harness.faults.add_rule("timeout", "cluster.pause", "shorten_wait_timeout", skip_count=2)
    command = harness.start_train(2)
    command.wait_for_exit(RESUMABLE_EXIT_STATUS)
    assert "terms of exact sums" in command.stderr.splitlines()[-1]
    assert harness.read_events("step_committed")[-1]["step"] == 6
    harness.faults.release("limit")
    assert harness.start_train(2).get_summary()["model_digest"] == harness.reference[1][8]
    harness.check_history()
