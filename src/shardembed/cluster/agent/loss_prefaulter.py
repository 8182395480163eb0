"""Faults in a member's part of the shards of silent hosts, while the coordinator waits for those.

See journal/design/time-to-first-step.md.
"""

import threading
from collections.abc import Sequence
from concurrent.futures import Future

from shardembed.cluster.agent.heartbeat_client import HeartbeatClient
from shardembed.cluster.common.messages import HeartbeatResponse
from shardembed.cluster.common.prefaulting import (
    PREFAULT_NICENESS,
    count_prefault_threads,
    has_free_memory,
)
from shardembed.storage.shards import ShardStore, count_shard_bytes
from shardembed.system.threads import start_thread

POLL_SECONDS = 0.25
# Of the memory that the step buffers may still take. Steps can resume before the pages are freed.
MAX_HEADROOM_FRACTION = 0.75


def estimate_growth(response: HeartbeatResponse, member_addresses: Sequence[str]) -> float:
    """Return the fraction by which a member's shards grow if no silent member returns."""
    silent_count = len(set(response.silent_addresses).intersection(member_addresses))
    lost_count = max(0, silent_count - len(response.spare_addresses))
    return lost_count / max(1, len(member_addresses) - lost_count)


class LossPrefaulter:
    """The next plan's shards take the pages. They are freed when all members train again."""

    def __init__(self, client: HeartbeatClient) -> None:
        self._client = client
        self._byte_count = 0

    def watch_members(self, ended: threading.Event) -> None:
        while not ended.wait(POLL_SECONDS):
            self.update_pages()

    def update_pages(self) -> Future[None] | None:
        """Return the population that it has started, if any."""
        response, executor = self._client.heartbeat_response, self._client.executor
        if response is None or executor is None:
            return None
        store: ShardStore = executor.handler.prepared.store
        shards = store.shards  # Another placement replaces this list, after the generation's abort.
        if executor.is_aborted or not executor.handler.has_started_training:
            return None
        max_bytes = int(MAX_HEADROOM_FRACTION * store.arena.budget.count_free_bytes())
        growth = estimate_growth(response, executor.addresses)
        byte_count = min(int(growth * count_shard_bytes(shards)), max_bytes)
        if byte_count <= self._byte_count:
            if self._byte_count and not byte_count:
                self._byte_count = 0
                store.prefaulted.close()
            return None
        self._byte_count = byte_count
        store.prefaulted.reopen(2 * min(count_shard_bytes(shards), max_bytes))

        def may_continue() -> bool:
            return store.shards is shards and has_free_memory()

        arguments = byte_count, may_continue, count_prefault_threads(), PREFAULT_NICENESS
        return start_thread("prefault", store.prefaulted.populate_pages, *arguments)
