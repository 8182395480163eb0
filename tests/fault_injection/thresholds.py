"""Features that make a small job use the mechanisms of large ones. `handler.py` applies them."""

import time

from shardembed.faults import reach_fault_point

PACED_SECONDS = 3.0
BURST_BYTES = 2**14


def enable_call_tree():
    """`routing.relay_requested` precedes the calls of a relay, and `routing.relayed` follows."""
    from shardembed.transport import call_tree

    relay_calls = call_tree.TreeRouter._relay_calls

    async def relay_calls_after_fault_point(*arguments):
        reach_fault_point("routing.relay_requested")
        return await relay_calls(*arguments)

    call_tree.MIN_TREE_HOST_COUNT = 4
    call_tree.TreeRouter._relay_calls = relay_calls_after_fault_point


def enable_dense_parts():
    from shardembed.exchange.dense import routing

    routing.MIN_PART_ROW_COUNT = 1


def enable_listing_file():
    """The manifest is compressed too."""
    from shardembed.checkpoint.format import records
    from shardembed.cluster.common import cluster_state

    cluster_state.MAX_INLINE_FILE_COUNT = records.MAX_PLAIN_MANIFEST_BYTES = 0


def enable_paced_commits():
    """Each periodic commit takes PACED_SECONDS, even after a fault, and reaches `commit.paced`."""
    from shardembed.checkpoint import pacing
    from shardembed.cluster.agent import commit_scheduler

    wait_after = pacing.CommitPacer._wait_after

    def wait_after_fault_point(pacer, previous_time, seconds, *arguments):
        if seconds and time.monotonic() < pacer.pace.expiry_time:
            reach_fault_point("commit.paced")
        return wait_after(pacer, previous_time, seconds, *arguments)

    pacing.CommitPacer._wait_after, pacing.MIN_BURST_BYTES = wait_after_fault_point, BURST_BYTES
    commit_scheduler.choose_paced_seconds = lambda *_: PACED_SECONDS
    commit_scheduler.choose_sweep_rate = lambda *_: 1.0
    commit_scheduler.MAX_PACED_FRACTION = 10.0**6


def enable_relay_parts():
    from shardembed.exchange import relay_parts

    relay_parts.MIN_PART_BYTES = 1


THRESHOLD_FEATURES = {
    "call_tree": enable_call_tree,
    "dense_parts": enable_dense_parts,
    "listing_file": enable_listing_file,
    "paced_commits": enable_paced_commits,
    "relay_parts": enable_relay_parts,
}
