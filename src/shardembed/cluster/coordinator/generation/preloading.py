"""Lets hosts load their shards before the generation that needs them begins.

Before a join, the members commit in rounds and the new hosts load each commit, until few steps are
left for the commit that stops training. See journal/design/planned-changes.md.
"""

import math
from collections.abc import Collection, Mapping, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait

from msgspec.structs import replace

from shardembed.checkpoint.assignment import assign_segments
from shardembed.checkpoint.early_segments import CommitRequest, EarlySegment
from shardembed.checkpoint.format.records import Segment
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.identity import hash_value
from shardembed.cluster.common.rpc import MAX_CONCURRENT_CALLS
from shardembed.cluster.common.shard_preloader import CANCEL_METHOD, PRELOAD_METHOD, PreloadRequest
from shardembed.cluster.coordinator.generation.generation_state import GenerationState
from shardembed.cluster.coordinator.observation import AgentView
from shardembed.errors import ShardembedError
from shardembed.storage.plan import Plan
from shardembed.system.threads import map_in_threads, start_thread

# Limits the rounds that fail, and those that only load the periodic commits made meanwhile.
MAX_PRELOAD_ROUND_COUNT = 3
# No commit is requested for steps that take less than this time at the normal rate.
MAX_UNCOMMITTED_SECONDS = 0.75
# Nor is one unless the previous requested commit had this multiple of their number.
MIN_COMMIT_SHRINK_FACTOR = 1.5
# The load of a commit whose steps took at most this long may continue during the stop.
MAX_OVERLAPPED_SECONDS = 3.0
# Committing a step's rows can take most of a step's time. Steps wait for this multiple of that.
STEP_DELAY_FACTOR = 3.0
MAX_STEP_DELAY_SECONDS = 1.0


def request_preloads(
    host: Host,
    addresses: Mapping[int, str],
    plan: Plan,
    state: GenerationState,
    absent_addresses: Collection[str],
    added_segments: Sequence[Segment] = (),
    keeps_slots: bool = True,
) -> bool:
    """Let the host of each index load the confirmed head. Return whether all have succeeded.

    Without `keeps_slots`, a host gets its own shards even if the head has slots for its index.
    """
    assert state.confirmed_manifest and state.confirmed_head and state.generation
    assignments, prepared = assign_segments(state.confirmed_manifest, plan), host.get_prepared_job()
    versions = (state.confirmed_head.sequence, state.generation.number)
    model = (prepared.dense_layout.row_count, hash_value(prepared.layouts))

    def call_host(host_index: int) -> bool:
        segments = (*assignments[host_index], *added_segments)
        if not keeps_slots:
            segments = tuple(replace(segment, slot_map=None) for segment in segments)
        request = PreloadRequest(
            plan, host_index, segments, *versions, *model, tuple(absent_addresses)
        )
        try:
            host.control_rpc.call(
                addresses[host_index], PRELOAD_METHOD, request, None, host.timeouts.wait_seconds
            )
        except ShardembedError:  # Then its next preload or its restore loads the other rows.
            return False
        return True

    return all(map_in_threads(call_host, list(addresses), MAX_CONCURRENT_CALLS))


def preload_before_restart(host: Host, agents: Sequence[AgentView], state: GenerationState) -> None:
    """Let members of the confirmed head load their shards of its plan, in the background."""
    assert state.confirmed_manifest
    plan = state.confirmed_manifest.plan
    addresses = {
        agent.commit_index: agent.address
        for agent in agents
        if agent.commit_index is not None and agent.commit_index < plan.host_count
        # Each request has the plan. In a large cluster, the tree of `Restore` sends it sooner.
        if not agent.has_trained or plan.host_count <= MAX_CONCURRENT_CALLS
    }
    start_thread("preload", request_preloads, host, addresses, plan, state, ())


class Preloader:
    """The rounds for one next generation. `addresses` has its new hosts by their index."""

    def __init__(
        self,
        host: Host,
        member_addresses: Sequence[str],
        addresses: Mapping[int, str],
        is_join: bool,
        absent_addresses: Collection[str] = (),
    ) -> None:
        self._absent_addresses = absent_addresses
        self._host, self._is_join = host, is_join
        self._member_addresses, self._addresses = member_addresses, addresses
        self._task: Future[bool] | None = None
        self._is_canceled = False
        self._loaded_sequence: int | None = None
        self._failure_count = self._load_round_count = 0
        self._step_seconds = 0.0  # Before any step was delayed.
        self._requested_step_count = math.inf  # Of the latest requested commit.
        self._first_request_step: int | None = None

    def advance_rounds(
        self, plan: Plan, state: GenerationState, uncommitted_step_count: int, step_seconds: float
    ) -> bool:
        """Start the next round unless one runs. Return whether training can stop now."""
        if self._task and not self._task.done():
            return self._can_overlap_stop(state, uncommitted_step_count)
        if self._task and not self._task.result():
            self._failure_count += 1
            self._task = self._loaded_sequence = None
        head = state.confirmed_head
        if head is None or self._failure_count >= MAX_PRELOAD_ROUND_COUNT:
            return not state.is_repairing
        if self._loaded_sequence is not None:
            if self._loaded_sequence > head.sequence:
                return False
            if self._first_request_step is None:
                self._step_seconds = step_seconds
            if self._needs_commit(state, uncommitted_step_count):
                self._task = start_thread(
                    "preload", self._load_next_commit, plan, state, self._build_request(state)
                )
                self._loaded_sequence = head.sequence + 1
                self._requested_step_count = uncommitted_step_count
                if self._first_request_step is None:
                    self._first_request_step = head.step + uncommitted_step_count
                return False
            is_current = self._loaded_sequence == head.sequence
            if is_current or self._load_round_count >= MAX_PRELOAD_ROUND_COUNT:
                return True
        self._task = start_thread("preload", self._load_commit, plan, state)
        self._loaded_sequence = head.sequence
        self._load_round_count += 1
        return False

    def cancel_rounds(self) -> None:
        """The reads of a load that is no longer needed would slow down training."""
        self._is_canceled = True
        if self._task and not self._task.done():
            requests, timeout = dict.fromkeys(self._addresses.values()), self._host.timeouts
            self._host.control_rpc.start_calls(CANCEL_METHOD, requests, None, timeout.probe_seconds)

    def _can_overlap_stop(self, state: GenerationState, step_count: int) -> bool:
        """Return whether the running round is the last, and ends during the commit of the stop."""
        head = state.confirmed_head
        is_confirmed = head is not None and head.sequence == self._loaded_sequence
        is_short = self._requested_step_count * self._step_seconds <= MAX_OVERLAPPED_SECONDS
        return is_confirmed and is_short and not self._needs_commit(state, step_count)

    def _needs_commit(self, state: GenerationState, step_count: int) -> bool:
        seconds = min(step_count * self._step_seconds, state.transfer_seconds)
        is_shrinking = MIN_COMMIT_SHRINK_FACTOR * step_count <= self._requested_step_count
        # The first request may have met a running commit, during which no step was delayed.
        head, first_step = state.confirmed_head, self._first_request_step or 0
        is_shrinking |= head is not None and head.step < first_step
        # A stop would leave all hosts idle during a repair.
        is_needed = state.is_repairing or (seconds > MAX_UNCOMMITTED_SECONDS and is_shrinking)
        return self._is_join and is_needed

    def _build_request(self, state: GenerationState) -> CommitRequest:
        assert state.generation and state.confirmed_head
        return CommitRequest(
            generation=state.generation.number,
            sequence=state.confirmed_head.sequence + 1,
            step_delay_seconds=min(STEP_DELAY_FACTOR * self._step_seconds, MAX_STEP_DELAY_SECONDS),
        )

    def _load_next_commit(self, plan: Plan, state: GenerationState, request: CommitRequest) -> bool:
        """Load the members' segments in batches, as they are written."""
        start_calls, timeout = self._host.control_rpc.start_calls, self._host.timeouts.wait_seconds
        calls = {
            start_calls("request_commit", {address: request}, EarlySegment, timeout)
            for address in self._member_addresses
        }
        parts: list[EarlySegment] = []
        while calls:
            done, calls = wait(calls, return_when=FIRST_COMPLETED)
            parts += [part for call in done for part in call.result().values()]
            if not all(isinstance(part, EarlySegment) for part in parts):
                return False
            if not self._load_commit(plan, state, parts):
                return False
        return True

    def _load_commit(
        self, plan: Plan, state: GenerationState, parts: Sequence[EarlySegment] = ()
    ) -> bool:
        """Load the head and `parts` of its successor. Return whether all hosts succeeded."""
        added = [part.segment for part in parts if part.segment]
        return not self._is_canceled and request_preloads(
            self._host,
            self._addresses,
            plan,
            state,
            self._absent_addresses,
            added,
            keeps_slots=not self._is_join,
        )
