"""Executes the decision of one pass."""

from shardembed.cluster.common.messages import (
    Heartbeat,
)
from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.generation.preloading import preload_before_restart
from shardembed.cluster.coordinator.generation_switcher import GenerationSwitcher
from shardembed.cluster.coordinator.hosts.probes import probe_agents
from shardembed.cluster.coordinator.observation import (
    Policy,
    ProbeResult,
)
from shardembed.cluster.coordinator.outcome_publisher import OutcomePublisher
from shardembed.cluster.coordinator.plans.capacity import UndersizedHostsError
from shardembed.cluster.coordinator.state import (
    ProbeFinished,
)
from shardembed.cluster.coordinator.term import Term
from shardembed.planner.search import InfeasiblePlanError
from shardembed.replication.events import DecommissionRequested
from shardembed.system.threads import start_thread
from shardembed.telemetry.events import (
    CoordinatorResignedEvent,
    StopRequestedEvent,
    WaitingEvent,
)


class DecisionExecutor:
    def __init__(self, term: Term, outcome_publisher: OutcomePublisher) -> None:
        self._term, self._host, self._state = term, term.host, term.state
        self._outcome_publisher = outcome_publisher
        self._switcher = GenerationSwitcher(term)

    def apply_decision(
        self, decision: decisions.Decision, connected: tuple[Heartbeat, ...], policy: Policy
    ) -> None:
        state, registry = self._state, self._state.registry
        probe_result, state.probe_result = state.probe_result, None
        if not isinstance(decision, decisions.Refuse):
            state.refusals = {}
        match decision:
            case decisions.Continue():
                return
            case decisions.Wait(reason, probe_ids, preloading_agents):
                agents = state.take_preloading_agents(preloading_agents)
                if agents and state.confirmed_state:
                    preload_before_restart(self._host, agents, state.confirmed_state)
                if probe_ids:
                    self._probe_early(probe_ids, probe_result, policy.timeouts.probe_seconds)
                if reason != state.logged_wait_reason:
                    self._host.events.append(WaitingEvent(reason=reason))
                state.waiting_for = state.logged_wait_reason = reason
                return
            case decisions.Probe(agent_ids):
                self._start_probe(agent_ids, policy.timeouts.probe_seconds)
                return
            case decisions.SearchPlan(agent_ids):
                self._search_plan(agent_ids)
                return
            case decisions.Preload(agent_ids):
                assert state.monitor
                state.prepared_ids = frozenset(agent_ids)
                try:
                    state.monitor.advance_preload(agent_ids)
                except UndersizedHostsError as error:
                    state.exclusions.record_shortage(error, self._term.tick_time)
                return
            case decisions.Refuse(agent_ids, reference_id):
                address = registry.get_heartbeat(reference_id).member.address
                state.refusals.update(dict.fromkeys(agent_ids, address))
                return
            case decisions.Exclude(agent_ids):
                assert probe_result
                registry.record_exclusion(agent_ids, probe_result, policy.timeouts.host_seconds / 2)
                state.probe_result = ProbeResult(probe_result.agent_ids - set(agent_ids))
            case decisions.Start():
                self._switcher.start_generation(decision, connected, policy)
            case decisions.Pause():
                self._switcher.pause_generation(decision)
            case decisions.Stop(description, stop_reason):
                assert state.monitor
                self._host.events.append(StopRequestedEvent(reason=description))
                state.monitor.request_stop(stop_reason)
                state.waiting_for = f"a commit, because {description}"
            case decisions.Decommission():
                self._term.advance_replication(DecommissionRequested())
            case decisions.Resign(reason, yields_to_minority):
                if yields_to_minority and state.snapshot:
                    self._term.membership.yielded_head = state.snapshot.state.head
                self._host.events.append(CoordinatorResignedEvent(reason=reason))
                self._term.membership.has_resigned_after_export |= (
                    state.failed_export_generation > 0
                )
                self._term.resign()
            case decisions.End():
                self._outcome_publisher.prepare_outcome(decision, connected)
            case decisions.PublishOutcome():
                self._outcome_publisher.store_outcome()
        self._term.request_pass()

    def _search_plan(self, agent_ids: tuple[str, ...]) -> None:
        monitor = self._state.monitor
        search = self._term.planning.start_search(self._state.registry.get_heartbeats(agent_ids))
        if search and search.done() and isinstance(search.exception(), InfeasiblePlanError):
            self._term.stragglers.mark_required()
        elif monitor and (search is None or search.done()):
            monitor.planned_ids = agent_ids

    def _probe_early(
        self, agent_ids: tuple[str, ...], result: ProbeResult | None, timeout: float
    ) -> None:
        """Keep `result` for the next pass, unless an agent was too busy starting to answer."""
        if result and result.agent_ids.issuperset(agent_ids) and not result.failed_ids:
            self._state.probe_result = result
        else:
            self._start_probe(agent_ids, timeout)

    def _start_probe(self, agent_ids: tuple[str, ...], timeout: float) -> None:
        state, registry = self._state, self._state.registry
        if state.probe is None:
            members = [registry.get_heartbeat(key).member for key in agent_ids]
            arguments = (
                {member.address: member.agent_id for member in members},
                dict(registry.suspected_addresses),
                timeout,
                registry.broken_pairs,
                self._term.planning.needs_all_pairs(),
            )
            state.probe = start_thread("probe", probe_agents, self._host.control_rpc, *arguments)
            state.probe.add_done_callback(lambda task: self._term.events.put(ProbeFinished(task)))
