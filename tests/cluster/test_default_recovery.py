"""With default settings, a worker's fault during the updates loses no finished step."""

import contextlib
import os
import signal

import pytest

from tests.cluster.test_commit_on_failure import (
    FAULT_STEP,
    HOST_COUNT,
    STEP_COUNT,
    count_resumed_hosts,
    list_start_steps,
)

# The rows of a step are large relative to its duration, so their pre-images are not free.
TABLES = [{"name": "item", "num_embeddings": 20_000, "embedding_dim": 256}]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=lambda s: s.name)
def test_fault_in_the_updates_is_undone_by_default(harness, signal_number):
    harness.write_job(
        STEP_COUNT,
        tables=TABLES,
        max_bag_length=200,
        commit={"interval_steps": 100},
        plan={"sharding": "row_wise", "hot_rows": 0},
    )
    harness.faults.add_rule("armed", "cluster.step", "delay", step=FAULT_STEP, host_index=0)
    # No replacement of the worker can resume a task at this point.
    harness.faults.add_rule(
        "worker", "worker.task", "block", task="update_rows", after_rule="armed"
    )
    command = harness.start_train(HOST_COUNT, "--host-timeout", 6)
    harness.wait_for_event("step_committed", step=0)
    with contextlib.suppress(ProcessLookupError):  # Its blocked task may have been noticed first.
        os.kill(harness.wait_for_fault("worker"), signal_number)
    harness.check_result(command)
    assert list_start_steps(harness)[1] >= FAULT_STEP - 1  # The worker's host may lag by a step.
    assert count_resumed_hosts(harness) >= HOST_COUNT
