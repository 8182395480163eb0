"""Lets joining hosts load their shards while training continues. See journal/recovery-time.md."""

import contextlib
from collections.abc import Mapping
from concurrent.futures import Future
from typing import NamedTuple

from shardembed.checkpoint.assignment import assign_segments
from shardembed.checkpoint.format.records import Manifest
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.messages import PreloadRequest
from shardembed.cluster.common.rpc import MAX_CONCURRENT_CALLS
from shardembed.errors import ShardembedError
from shardembed.storage.plan import Plan
from shardembed.system.threads import map_in_threads

# Each round after the first loads the commits that were made during the previous one.
MAX_PRELOAD_ROUND_COUNT = 3


class PreloadRound(NamedTuple):
    agent_ids: tuple[str, ...]  # All members of the next generation.
    sequence: int  # Of the commit.
    round_count: int
    task: Future[None]

    def is_final(self, confirmed_sequence: int) -> bool:
        return self.sequence == confirmed_sequence or self.round_count >= MAX_PRELOAD_ROUND_COUNT


def preload_shards(
    host: Host, plan: Plan, manifest: Manifest, sequence: int, addresses: Mapping[int, str]
) -> None:
    """`addresses` has the joining hosts by their index in `plan`."""
    assignments = assign_segments(manifest, plan)

    def call_host(host_index: int) -> None:
        request = PreloadRequest(plan, host_index, tuple(assignments[host_index]), sequence)
        with contextlib.suppress(ShardembedError):  # Then the restore loads all rows.
            host.control_rpc.call(
                addresses[host_index], "preload", request, None, host.timeouts.wait_seconds
            )

    map_in_threads(call_host, list(addresses), MAX_CONCURRENT_CALLS)
