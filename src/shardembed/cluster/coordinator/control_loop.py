"""The elected coordinator: one control loop that observes, decides and acts."""

import contextlib
import logging
import threading
from collections.abc import Callable, Sequence

from shardembed.cluster.common.host import Host
from shardembed.cluster.common.job_metadata import (
    JobMetadata,
)
from shardembed.cluster.common.membership import Membership
from shardembed.cluster.common.messages import (
    AgedHeartbeat,
    AgedMember,
    HeartbeatResponse,
    ResultHeader,
)
from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.decision_executor import DecisionExecutor
from shardembed.cluster.coordinator.observer import ClusterObserver
from shardembed.cluster.coordinator.outcome_publisher import OutcomePublisher
from shardembed.cluster.coordinator.plans.planning import Planning
from shardembed.cluster.coordinator.response_publisher import ResponsePublisher
from shardembed.cluster.coordinator.rules.action import decide_action
from shardembed.cluster.coordinator.state import (
    HeartbeatsReceived,
    OutcomeDelivered,
    ResultReceived,
)
from shardembed.cluster.coordinator.term import Term
from shardembed.errors import RecoverableError
from shardembed.faults import reach_fault_point
from shardembed.telemetry.events import (
    CoordinatorElectedEvent,
)
from shardembed.telemetry.outcome import Outcome, build_error_outcome
from shardembed.telemetry.resource_usage import Straggler
from shardembed.telemetry.status import JobStatus
from shardembed.transport.event_loop import shorten_switch_interval

logger = logging.getLogger(__name__)


class Coordinator:
    """Runs one term. It needs no state from its predecessor and takes no part in steps.

    The public methods run in other threads. They only send events, and read what the control loop
    has published.
    """

    def __init__(
        self,
        host: Host,
        metadata: JobMetadata,
        membership: Membership,
        planning: Planning,
        on_outcome: Callable[[Outcome], None],
        settings_hash: str,
        stragglers: tuple[Straggler, ...] = (),
        predecessor_cost: tuple[str, float] | None = None,
        receivers: Sequence[AgedMember] = (),
        inherited_wait: tuple[float, str] = (0.0, ""),
    ) -> None:
        self._term = term = Term(
            host,
            metadata,
            membership,
            planning,
            settings_hash,
            stragglers,
            predecessor_cost,
            receivers,
        )
        self._host, self._state = host, term.state
        self._state.inherited_wait = inherited_wait
        self._on_outcome = on_outcome
        self.has_read_store = False
        self.peer_copies = term.peer_copies
        self._observer = ClusterObserver(term)
        self._response_publisher = ResponsePublisher(term, stragglers, receivers)
        self._outcome_publisher = OutcomePublisher(term, self._response_publisher)
        self._executor = DecisionExecutor(term, self._outcome_publisher)
        shorten_switch_interval()
        threading.Thread(target=self._run_loop, name="coordinator", daemon=True).start()

    @property
    def status(self) -> JobStatus:
        return self._response_publisher.status

    @property
    def tick_time(self) -> float:
        return self._term.tick_time

    @property
    def is_closed(self) -> bool:
        return self._term.is_closed

    @property
    def is_delivering_outcome(self) -> bool:
        return self._term.is_delivering_outcome

    def handle_heartbeats(self, heartbeats: list[AgedHeartbeat]) -> HeartbeatResponse:
        """Answer the sender of `heartbeats[0]`, which relays the others."""
        self._term.events.put(HeartbeatsReceived(heartbeats, self._host.clock.get_time()))
        agent_id = heartbeats[0].heartbeat.member.agent_id
        response = self._response_publisher.responses.build_response(agent_id)
        if response.outcome:
            self._term.events.put(OutcomeDelivered(agent_id))
        return response

    def handle_result(self, header: ResultHeader, encoded_result: bytes) -> None:
        self._term.events.put(ResultReceived(header, encoded_result))

    def end_term(self) -> None:
        self._term.resign()

    def close(self) -> None:
        self._term.close()

    def _run_loop(self) -> None:
        state = self._state
        try:
            self._host.events.append(CoordinatorElectedEvent())
            while not self._term.is_closed and state.outcome is None:
                with contextlib.suppress(RecoverableError):  # The next pass tries again.
                    self._term.receive_events()
                    self._term.tick_time = self._host.clock.get_time()
                    reach_fault_point("cluster.control_loop")
                    if state.snapshot and not self._term.is_closed and state.outcome is None:
                        self._run_pass()
                    # Replies to heartbeats would keep the agents from their wait timeout.
                    term_seconds = self._term.tick_time - state.election_time
                    if not state.snapshot and term_seconds > self._host.timeouts.progress_seconds:
                        reach_fault_point("cluster.pause", reason="no progress in the first read")
                        self._term.close()
            if state.outcome:
                self._outcome_publisher.deliver_outcome(state.outcome)
                self._on_outcome(state.outcome)
        except Exception as error:
            logger.exception("The coordinator failed")
            self._on_outcome(build_error_outcome(error, is_job_ended=False))
        finally:
            self._term.close()
            self._term.replicator.cancel_fence()
            if state.monitor:
                state.monitor.driver.abort()

    def _run_pass(self) -> None:
        host, state = self._host, self._state
        assert state.snapshot
        if state.snapshot.state.coordinator != host.member:
            self._term.membership.request_election()
        if self._term.is_superseded():  # A new term adopts that generation, or replaces it.
            self._term.close()
            self._term.membership.request_election()
            return
        if state.snapshot.state.head is None:
            self._term.planning.start_statistics()
        observation, policy, connected = self._observer.observe_cluster()
        generation = (
            None if state.last_monitor or state.pending_outcome else state.snapshot.state.generation
        )
        decision = decide_action(observation, policy, generation, connected)
        self._executor.apply_decision(decision, connected, policy)
        if not isinstance(decision, decisions.PublishOutcome):
            self._response_publisher.publish_responses(connected, observation, policy, decision)
        elif not (state.outcome or state.is_outcome_settled):
            self._response_publisher.publish_lease(policy)
        self.has_read_store = True
