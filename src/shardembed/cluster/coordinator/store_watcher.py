"""The coordinator's copy of the job's records. No other agent watches the members' leases."""

import threading
import time
from collections.abc import Callable
from dataclasses import dataclass

from shardembed.cluster.common.job_metadata import (
    RETRY_SECONDS,
    JobMetadata,
    JobState,
    MemberRecord,
)
from shardembed.errors import ShardembedError

WATCH_SECONDS = 1.0
# Listing takes time in proportion to the members, so a large cluster does it less often.
PAUSE_SECONDS_PER_MEMBER = 0.001


@dataclass(frozen=True)
class StoreSnapshot:
    state: JobState
    registered_ids: frozenset[str]
    # See `JobMetadata.list_recorded_agents`. Empty unless a stop is requested.
    recorded_agents: tuple[MemberRecord, ...] = ()
    candidate_ids: frozenset[str] = frozenset()


class StoreWatcher:
    def __init__(self, metadata: JobMetadata, on_change: Callable[[StoreSnapshot], None]) -> None:
        self._metadata = metadata
        self._on_change = on_change
        self._closed = threading.Event()
        self._committed_generation: int | None = None
        threading.Thread(target=self._watch_store, name="store watcher", daemon=True).start()

    def close(self) -> None:
        self._closed.set()

    def _watch_store(self) -> None:
        metadata = self._metadata
        while not self._closed.is_set():
            try:
                revision = metadata.store.get_revision()
                members, state = metadata.list_members(), metadata.read_state()
                registered_ids = frozenset(member.agent_id for member in members)
                agents = tuple(metadata.list_recorded_agents()) if state.is_stop_requested else ()
                candidate_ids = metadata.list_candidate_ids() & registered_ids
                self._on_change(StoreSnapshot(state, registered_ids, agents, candidate_ids))
                metadata.delete_superseded_records(state)
                self._delete_obsolete_agents(state)
                time.sleep(PAUSE_SECONDS_PER_MEMBER * len(members))
                metadata.store.wait_for_change(metadata.prefix, revision, WATCH_SECONDS)
            except ShardembedError:
                self._closed.wait(RETRY_SECONDS)

    def _delete_obsolete_agents(self, state: JobState) -> None:
        """After a generation's first commit, the job needs no file of the hosts that it lost."""
        previous = self._committed_generation
        self._committed_generation = state.reported_head.generation if state.reported_head else 0
        is_current = state.generation and state.generation.number == self._committed_generation
        if is_current and previous is not None and previous < self._committed_generation:
            self._metadata.delete_expired_agents()
