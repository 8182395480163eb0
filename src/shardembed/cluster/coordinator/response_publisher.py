"""Publishes the job's status and the responses to heartbeats after each pass."""

import dataclasses
import math
from collections.abc import Sequence

import msgspec

from shardembed.cluster.common.messages import (
    AgedMember,
    Heartbeat,
    HeartbeatResponse,
)
from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.hosts.responses import (
    ResponseTable,
    assign_relays,
    select_spare_addresses,
)
from shardembed.cluster.coordinator.job_status import build_job_status, shorten_status
from shardembed.cluster.coordinator.observation import (
    Observation,
    Policy,
    select_connected,
)
from shardembed.cluster.coordinator.rules.leaving import select_released_ids
from shardembed.cluster.coordinator.rules.members import select_standby_ids
from shardembed.cluster.coordinator.rules.resignation import (
    may_others_have_commit,
)
from shardembed.cluster.coordinator.rules.returning import (
    estimate_replacement_seconds,
    select_recently_silent_ids,
)
from shardembed.cluster.coordinator.term import STORE_READ_TIMEOUT_COUNT, Term
from shardembed.telemetry.events import (
    WaitingEvent,
)
from shardembed.telemetry.outcome import Outcome
from shardembed.telemetry.resource_usage import Straggler

STORAGE_FAILURE_KINDS = ("storage", "unavailable", "stall")


class ResponsePublisher:
    """Server threads read `status` and `responses`, which are replaced and never mutated."""

    def __init__(
        self, term: Term, stragglers: tuple[Straggler, ...], receivers: Sequence[AgedMember]
    ) -> None:
        self._term, self._host, self._state = term, term.host, term.state
        self.status = build_job_status(term.host, (), None, None, None, "", stragglers, {})
        self.responses = ResponseTable(
            HeartbeatResponse(
                status=self.status,
                receivers=tuple(receivers),
                waiting_seconds=term.state.inherited_wait[0],
            )
        )

    def publish_responses(
        self,
        connected: tuple[Heartbeat, ...],
        observation: Observation,
        policy: Policy,
        decision: decisions.Decision,
    ) -> None:
        state, member = self._state, self._host.member
        monitor, snapshot = state.monitor, state.snapshot
        assert snapshot
        generation = state.last_monitor.state.generation if state.last_monitor else None
        if monitor and monitor.state.phase not in ("planning", "restoring", "training"):
            state.waiting_for = ""
        waiting_for = state.waiting_for
        silent_ids = select_recently_silent_ids(observation, policy)
        connected_ids = {beat.member.agent_id for beat in connected}
        if absent := state.registry.get_heartbeats(sorted(silent_ids - connected_ids)):
            waiting_for = f"the silent host {absent[0].member.name}"
        waiting_for = self._describe_obstacles(waiting_for)
        self.status = build_job_status(
            self._host,
            connected,
            monitor,
            state.last_monitor.state if state.last_monitor else None,
            self._term.get_head(),
            waiting_for,
            self._term.stragglers.list_stragglers(),
            state.exclusion_reasons,
        )
        is_finished = state.last_monitor and state.last_monitor.state.phase == "finished"
        is_stopping = monitor and monitor.is_stopping
        relay_addresses = assign_relays(connected, member.agent_id, self.responses.relay_addresses)
        agent_count = max(len(observation.agents), len(snapshot.registered_ids))
        is_deferring = may_others_have_commit(observation, select_connected(observation, policy))
        state.deferral_time = (
            min(state.deferral_time, self._term.tick_time) if is_deferring else math.inf
        )
        shared = HeartbeatResponse(
            status=shorten_status(self.status),
            run=self._term.known_run,
            has_lease=self._has_lease(policy),
            ended_generation_number=generation.number - bool(monitor) if generation else 0,
            pause_reason=None if is_finished else state.pause_reason,
            stopping_generation_id=generation.generation_id if generation and is_stopping else None,
            silent_addresses=tuple(
                beat.member.address for beat in state.registry.get_heartbeats(silent_ids)
            ),
            coordinator_cost=(member.address, estimate_replacement_seconds(observation, policy))
            if monitor and member.agent_id in monitor.driver.agent_ids
            else None,
            waiting_seconds=observation.waiting_seconds,
            receivers=self._term.silent_agents.select_shared_receivers(
                observation, policy, self._term.tick_time
            ),
            spare_addresses=select_spare_addresses(
                connected, frozenset(monitor.driver.agent_ids if monitor else ())
            ),
            standby_ids=select_standby_ids(observation, policy),
            defers_to_minority=is_deferring,
            is_commit_suspended=self._term.replicator.state.is_commit_suspended,
            receiver_slowdowns=self._term.stragglers.receiver_slowdowns,
            requests_storage_checks=self._needs_storage_checks(connected),
            fence_name=state.fence_name,
            failed_export_generation=state.failed_export_generation,
            run_locations=state.run_locations,
            checked_files=state.input_errors.list_checked_files(connected),
            max_interval_seconds=2 * policy.timeouts.get_heartbeat_interval(agent_count),
            has_relays=bool(relay_addresses),
        )
        released_ids = select_released_ids(observation, policy, decision)
        self._term.silent_agents.record_releases(released_ids)
        self.responses = ResponseTable(
            shared, snapshot.registered_ids, released_ids, dict(state.refusals), relay_addresses
        )

    def publish_lease(self, policy: Policy) -> None:
        self._update_shared_response(has_lease=self._has_lease(policy))

    def publish_outcome(self, outcome: Outcome) -> None:
        self._update_shared_response(outcome=outcome)

    def _has_lease(self, policy: Policy) -> bool:
        """If False, the agents read the store themselves and report whether they can."""
        state = self._state
        assert state.snapshot
        read_timeout = STORE_READ_TIMEOUT_COUNT * policy.timeouts.host_seconds / 2
        return (
            self._term.membership.has_lease
            and state.snapshot.state.coordinator == self._host.member
            and self._term.tick_time - state.store_read_time < read_timeout
        )

    def _update_shared_response(self, **changes: object) -> None:
        shared = msgspec.structs.replace(self.responses.shared, **changes)
        self.responses = dataclasses.replace(self.responses, shared=shared)

    def _describe_obstacles(self, waiting_for: str) -> str:
        """Add to `waiting_for` why a generation runs, or may run, without progress."""
        state, monitor = self._state, self._state.monitor
        reason = monitor.describe_storage_wait() if monitor else ""
        if reason and reason != state.storage_wait_reason:
            self._host.events.append(WaitingEvent(reason=reason))
        state.storage_wait_reason = reason
        if not state.history.is_progress(monitor.get_step() if monitor else None):
            waiting_for = waiting_for or state.history.describe_failure()
        return "; ".join(filter(None, [waiting_for, reason]))

    def _needs_storage_checks(self, connected: Sequence[Heartbeat]) -> bool:
        """A generation ends at the first report, so only checks show which hosts are affected."""
        failure = self._state.history.last_failure
        return bool(failure and failure.kind in STORAGE_FAILURE_KINDS) or any(
            check.error for beat in connected for check in beat.storage_checks.values()
        )
