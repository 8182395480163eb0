"""After a worker was killed, lets all hosts finish the open step before the fault is reported.

No update is then left to undo. See journal/design/killed-workers.md.
"""

import time
from collections.abc import Sequence

from shardembed.cluster.common.host import Host
from shardembed.faults import reach_fault_point
from shardembed.training.host.host_trainer import HostTrainer

STEP_COUNT_METHOD = "finished_step_count"
POLL_SECONDS = 0.02
# The step cannot finish if the worker had a task that cannot be resumed. No task ends then.
STALL_STEP_COUNT = 2
MIN_STALL_FRACTION = 1 / 8  # Of the host timeout.


def wait_for_steps(
    host: Host, trainer: HostTrainer, addresses: Sequence[str], step_count: int
) -> None:
    """Return when all `addresses` have finished `step_count` steps, or this host has stalled."""
    reach_fault_point("worker.replaced", step=step_count)
    timeout = max(
        MIN_STALL_FRACTION * host.timeouts.host_seconds,
        STALL_STEP_COUNT * host.recorder.get_recent_times().step_seconds,
    )
    activity, deadline = None, 0.0
    while addresses:
        if activity != (activity := (trainer.get_activity().counter, len(addresses))):
            deadline = time.monotonic() + timeout
        if time.monotonic() > deadline:
            return
        calls = host.control_rpc.start_calls(
            STEP_COUNT_METHOD, dict.fromkeys(addresses), int, timeout
        )
        addresses = [
            address
            for address, count in calls.result().items()
            if not isinstance(count, int) or count < step_count
        ]
        time.sleep(POLL_SECONDS * bool(addresses))
