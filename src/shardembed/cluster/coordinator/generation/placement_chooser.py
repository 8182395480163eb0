"""Chooses the plan for the members of one generation."""

from collections.abc import Sequence

from shardembed.checkpoint.format.records import (
    Manifest,
)
from shardembed.cluster.common.cluster_state import (
    ClusterState,
)
from shardembed.cluster.common.heap_memory import release_heap_memory
from shardembed.cluster.common.messages import (
    Heartbeat,
)
from shardembed.cluster.coordinator.generation.generation_context import GenerationContext
from shardembed.cluster.coordinator.plans.capacity import (
    UndersizedHostsError,
    find_undersized_hosts,
)
from shardembed.cluster.coordinator.plans.planning import Hardware, MemberPlacement, Planning
from shardembed.planner.search import InfeasiblePlanError
from shardembed.telemetry.events import (
    PlanChosenEvent,
)


class PlacementChooser:
    def __init__(self, context: GenerationContext, planning: Planning) -> None:
        self._context = context
        self._host = context.host
        self._planning = planning

    def choose_placement(
        self, manifest: Manifest | None, previous_state: ClusterState | None
    ) -> tuple[Hardware, MemberPlacement]:
        members = self._context.request.members
        if self._context.request.is_coordinator_dedicated:
            self._host.preloader.release_shards()
        elif previous_state and previous_state.disk_ids != self._context.disk_ids:
            # The search needs up to 200 MB on a host that the last plan may have filled.
            arena = self._host.get_prepared_job().store.arena
            arena.release_free_memory(keeps_growing_buffers=True)
            release_heap_memory()
        with self._planning.start_search_process(len(members), previous_state is not None):
            hardware = self._planning.measure_hardware(
                members, previous_state, self._context.request.is_restart, self._context.run_command
            )
            try:
                placement = self._planning.choose_placement(
                    members, hardware, manifest, previous_state, self._context.cancellation
                )
            except InfeasiblePlanError as error:
                self._check_host_sizes(error, hardware, previous_state)
                if self._host.settings.local_agent_count:
                    error.replace_remedy_for_one_machine()
                error.add_reservation(self._planning.reserved_bytes)
                raise
        self._context.update_state(estimate=placement.result.estimate, link=hardware.link)
        self._host.events.append(PlanChosenEvent(), placement.describe_prediction())
        if manifest is None or manifest.plan != placement.result.plan:
            release_heap_memory()
        return hardware, placement

    def _check_host_sizes(
        self, error: InfeasiblePlanError, hardware: Hardware, previous_state: ClusterState | None
    ) -> None:
        """Raise UndersizedHostsError if the job fits without its smallest hosts."""
        request, settings = self._context.request, self._host.settings
        fingerprint = request.members[0].fingerprint
        spares = [b for b in request.spares if b.fingerprint == fingerprint and not b.is_leaving]

        def is_feasible(hosts: Sequence[Heartbeat]) -> bool:
            self._context.record_activity()
            return len(hosts) >= request.required_host_count and self._planning.has_feasible_plan(
                hosts[: settings.max_host_count],
                hardware,
                previous_state,
                self._context.cancellation,
            )

        if settings.local_agent_count:  # These hosts share one machine.
            return
        if hosts := find_undersized_hosts(request.members, spares, error.resource, is_feasible):
            raise UndersizedHostsError(hosts, error.resource)
