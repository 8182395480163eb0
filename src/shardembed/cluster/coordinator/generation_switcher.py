"""Starts a generation, and pauses it and records its failure."""

from concurrent.futures import wait

from shardembed.cluster.common.messages import (
    Heartbeat,
)
from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.generation.adopting_driver import AdoptingDriver
from shardembed.cluster.coordinator.generation.generation_context import GenerationRequest
from shardembed.cluster.coordinator.generation.generation_driver import GenerationDriver
from shardembed.cluster.coordinator.generation.generation_monitor import (
    GenerationMonitor,
    is_recovery,
)
from shardembed.cluster.coordinator.observation import (
    Policy,
)
from shardembed.cluster.coordinator.plans.capacity import UndersizedHostsError
from shardembed.cluster.coordinator.rules.adoption import Adoption
from shardembed.cluster.coordinator.state import (
    GenerationChanged,
    GenerationEnded,
)
from shardembed.cluster.coordinator.term import Term
from shardembed.faults import reach_fault_point
from shardembed.planner.search import InfeasiblePlanError

# A worker may crash this often between two commits before its host backs off.
FREE_WORKER_FAULT_COUNT = 5


class GenerationSwitcher:
    def __init__(self, term: Term) -> None:
        self._term, self._host, self._state = term, term.host, term.state

    def start_generation(
        self, decision: decisions.Start, connected: tuple[Heartbeat, ...], policy: Policy
    ) -> None:
        state, registry = self._state, self._state.registry
        members, member_ids = registry.get_heartbeats(decision.agent_ids), set(decision.agent_ids)
        previous, decommission = state.last_monitor, self._term.replicator.state.decommission
        has_failed = decommission is not None and decommission.error_message is not None
        self._term.replicator.cancel_fence()
        state.generation_count += 1
        state.preloading_ids.clear()
        state.prepared_ids = frozenset()
        for agent_id in set(previous.driver.agent_ids if previous else ()) - member_ids:
            registry.count_failure(agent_id, tolerated_failure_count=1)
        state.available_ids = frozenset(beat.member.agent_id for beat in connected)
        registry.unreachable_ids -= member_ids
        for agent_id in member_ids:
            registry.link_errors.pop(agent_id, None)
        # Reads from an agent that some member cannot reach time out, so it is the last resort.
        failure = state.history.last_failure
        needs_all_files = failure is not None and failure.kind == "unavailable"
        slow_ids = {
            key for key, each in self._term.stragglers.penalized.items() if each.delays_commits
        }
        omitted_ids = member_ids | (
            set() if needs_all_files else registry.unreachable_ids | slow_ids
        )
        omitted_ids |= state.withheld_ids
        spares = (beat for beat in connected if beat.member.agent_id not in omitted_ids)
        is_after_fault = not isinstance(decision, Adoption) and (
            is_recovery(previous.state if previous else None, connected)
            or self._has_planned_change_lost_host(previous)
        )
        is_after_stop = previous is not None and (
            previous.state.is_stopped_at_commit or previous.driver.request.is_planned_change
        )
        request = GenerationRequest(
            members=members,
            # A piece is read from the first agent that has it.
            spares=tuple(sorted(spares, key=lambda beat: beat.is_leaving)),
            min_number=1
            + max(beat.generation.number if beat.generation else 0 for beat in members),
            is_restart=decision.is_restart,
            is_recovery=is_after_fault,
            is_full_restore=state.history.needs_full_restore,
            requires_commit=state.history.is_storage_blocked,
            pause_reason=state.pause_reason,
            is_coordinator_dedicated=policy.coordinator_host_count > 0
            and self._host.member.agent_id not in member_ids,
            required_host_count=policy.required_host_count,
            is_repair_urgent=has_failed and any(beat.is_leaving for beat in connected),
            is_planned_change=is_after_stop and not is_after_fault,
            key=state.generation_count,
        )
        driver: GenerationDriver = (
            AdoptingDriver if isinstance(decision, Adoption) else GenerationDriver
        )(
            self._host,
            self._term.metadata,
            self._term.planning,
            self._term.replicator,
            request,
            lambda changed: self._term.events.put(GenerationChanged(driver, changed)),
        )
        if previous and previous.is_deadline_due():
            driver.deadline_reached.set()
        state.monitor = state.last_monitor = GenerationMonitor(
            self._host, self._term.metadata, registry, self._term.planning, driver
        )
        task = state.monitor.task
        task.add_done_callback(lambda _: self._term.events.put(GenerationEnded(driver, task)))
        state.waiting_for, state.probe = "", None

    def _has_planned_change_lost_host(self, previous: GenerationMonitor | None) -> bool:
        """Return whether a host that had trained was lost before `previous` resumed training."""
        if previous is None or previous.state.is_stopped_at_commit:
            return False
        request = previous.driver.request
        trained_ids = {beat.member.agent_id for beat in request.members if beat.generation}
        absent = self._state.registry.get_heartbeats(trained_ids - self._state.available_ids)
        return request.is_planned_change and not all(beat.is_leaving for beat in absent)

    def pause_generation(self, decision: decisions.Pause) -> None:
        state, registry = self._state, self._state.registry
        assert state.monitor
        monitor, state.monitor, state.probe = state.monitor, None, None
        driver, failure = monitor.driver, decision.failure
        driver.abort()
        reach_fault_point("cluster.pause", reason=failure.message)
        state.pause_reason = state.waiting_for = failure.message
        now = self._host.clock.get_time()
        state.history.record_failure(
            failure, monitor.get_step(), state.available_ids, now, decision.failed_host_ids
        )
        # If no two hosts share the output, each coordinator would resign, and never time out.
        if (
            monitor.state.phase == "exporting"
            and not self._term.membership.has_resigned_after_export
        ):
            assert monitor.state.generation
            state.failed_export_generation = monitor.state.generation.number
        if decision.reader_id:
            state.input_errors.record_failure(decision.reader_id, failure, now)
        for agent_id in decision.failed_host_ids:
            registry.count_worker_fault(agent_id, FREE_WORKER_FAULT_COUNT)
        if decision.failed_host_ids:  # Their faults add up to MAX_REPEATED_FAULT_COUNT.
            excess_count = state.history.repeated_fault_count - FREE_WORKER_FAULT_COUNT
            registry.extend_backoffs(
                state.history.faulty_ids, excess_count, state.history.get_retry_time()
            )
        if failure.kind == "unavailable" and failure.exit_status == InfeasiblePlanError.exit_status:
            self._term.stragglers.mark_required()
            state.exclusions.clear_shortages()
            state.min_member_count = len(driver.agent_ids) + 1
        if isinstance(monitor.error, UndersizedHostsError):
            state.exclusions.record_shortage(monitor.error, now)
        if failure.disk_address:
            members = registry.get_heartbeats(driver.agent_ids)
            state.failed_disks.record_failure(
                driver.agent_ids[driver.addresses.index(failure.disk_address)],
                [beat.member.agent_id for beat in members if beat.disk_error],
                now,
            )
        if failure.kind == "stall":
            for host_index in driver.result_collector.get_missing_hosts():
                registry.count_failure(driver.agent_ids[host_index])
            # A driver that ignores its abort is stuck on this host.
            if wait([monitor.task], self._host.timeouts.probe_seconds).not_done:
                state.stuck_task = monitor.task
