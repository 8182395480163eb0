"""Builds the job's outcome, stores it, and delivers it to the agents."""

import time
from collections.abc import Sequence

import msgspec

from shardembed.cluster.common.job_metadata import (
    RETRY_SECONDS,
    FencedError,
)
from shardembed.cluster.common.late_agents import keeps_stored_outcome, recall_failure
from shardembed.cluster.common.messages import (
    Heartbeat,
)
from shardembed.cluster.common.summary import apply_latest_commit, build_summary
from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.response_publisher import ResponsePublisher
from shardembed.cluster.coordinator.term import Term
from shardembed.errors import RecoverableError
from shardembed.telemetry.outcome import Outcome
from shardembed.telemetry.summary import StopReason, Summary


class OutcomePublisher:
    def __init__(self, term: Term, response_publisher: ResponsePublisher) -> None:
        self._term, self._host, self._state = term, term.host, term.state
        self._response_publisher = response_publisher

    def prepare_outcome(self, decision: decisions.End, connected: Sequence[Heartbeat]) -> None:
        stop_reason = decision.stop_reason
        outcome = Outcome(
            exit_status=decision.exit_status,
            message=decision.message,
            summary=self._build_stop_summary(stop_reason, connected) if stop_reason else None,
            is_input_error=decision.is_input_error,
            refused_fingerprints=decision.refused_fingerprints,
        )
        self._state.pending_outcome = recall_failure(
            outcome,
            self._state.previous_outcome,
            self._term.settings_hash,
            self._term.membership.fingerprints,
        )

    def store_outcome(self) -> None:
        """Make one attempt to store the outcome. A host may get a signal before the next pass."""
        state, timeouts, now = self._state, self._host.timeouts, self._host.clock.get_time()
        assert state.pending_outcome and state.snapshot
        outcome = msgspec.structs.replace(
            state.pending_outcome, settings_hash=self._term.settings_hash
        )
        self._term.is_delivering_outcome = True
        if state.monitor:
            state.monitor.driver.abort()
        stored = None if state.last_monitor else state.snapshot.state.outcome
        is_kept = keeps_stored_outcome(
            outcome,
            stored,
            self._term.settings_hash,
            bool(state.ready_time),
            self._term.membership.fingerprints,
        )
        if state.is_outcome_settled or is_kept:
            state.outcome = outcome
            return
        seconds = timeouts.host_seconds if outcome.exit_status else timeouts.wait_seconds
        state.outcome_deadline = min(state.outcome_deadline, now + seconds)
        try:
            state.is_outcome_settled = self._term.metadata.publish_outcome(
                self._host.member, outcome
            )
        except FencedError:
            self._term.close()
        except RecoverableError:
            time.sleep(RETRY_SECONDS)
        state.is_outcome_settled |= self._host.clock.get_time() >= state.outcome_deadline

    def deliver_outcome(self, outcome: Outcome) -> None:
        """Serve `outcome` until the connected agents have it."""
        state, clock, timeouts = self._state, self._host.clock, self._host.timeouts
        views = state.registry.build_views((), {}, clock.get_time())
        state.unacknowledged_ids = {
            v.agent_id for v in views if v.heartbeat_age_seconds < timeouts.probe_seconds
        } - {self._host.member.agent_id}
        self._response_publisher.publish_outcome(outcome)
        deadline = clock.get_time() + timeouts.probe_seconds
        while state.unacknowledged_ids and clock.get_time() < deadline:
            self._term.receive_events()
        self._term.is_delivering_outcome = False

    def _build_stop_summary(
        self, stop_reason: StopReason, connected: Sequence[Heartbeat]
    ) -> Summary:
        monitor = self._state.last_monitor
        if monitor and monitor.state.progress:
            return monitor.state.build_summary(stop_reason)
        recovery_count = self._response_publisher.status.recovery_count
        summary = build_summary(self._term.get_head(), stop_reason, recovery_count)
        commits = (beat.reported_commit for beat in connected)
        return apply_latest_commit(summary, commits, self._term.get_run())
