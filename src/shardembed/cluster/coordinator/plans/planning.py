"""Chooses the plan of each generation, and proposes a new one after a review."""

import contextlib
import dataclasses
import functools
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from shardembed.checkpoint.format.records import Manifest
from shardembed.cluster.common.cluster_state import ClusterState
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.identity import describe_plan_settings
from shardembed.cluster.common.messages import (
    Command,
    CommitPart,
    Heartbeat,
    MeasureKernels,
    MeasureLink,
)
from shardembed.cluster.coordinator.plans.plan_reviewer import PlanReviewer
from shardembed.cluster.coordinator.plans.plan_search import PlanSearch, needs_process
from shardembed.exchange.routing import list_routes
from shardembed.faults import reach_fault_point
from shardembed.planner.cluster import (
    ClusterDescription,
    HostDescription,
    KernelTimes,
    LinkDescription,
)
from shardembed.planner.correction import Correction, correct_cluster
from shardembed.planner.cost.access_profile import MAX_ALL_PAIRS_HOST_COUNT, AccessProfile
from shardembed.planner.review import ChangeHistory
from shardembed.planner.search import InfeasiblePlanError, PlanResult
from shardembed.planner.snapshot_buffer import create_fitting_plan, limit_buffer, set_buffer_limit
from shardembed.planner.statistics import (
    Statistics,
    collect_statistics,
    list_vector_rates,
)
from shardembed.storage.plan import Plan
from shardembed.storage.slots import has_relocation
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread

# The hosts of a larger cluster do not all connect to each other only for the measurement.
LINK_MEASUREMENT_HOST_COUNT = 64
# A cluster whose route does not depend on the measurements does not wait for its slowest host.
SAMPLED_HOST_COUNT = 16
LINK_STREAM_SECONDS = 0.25
# A job with fewer lookups takes seconds, so a better plan would not repay the measurements.
MIN_MEASURED_LOOKUP_COUNT = 10**7


class Hardware(NamedTuple):
    link: LinkDescription | None
    kernel_times: dict[str, KernelTimes]  # By disk ID. Hosts that were not measured have none.
    correction: Correction


class MemberKey(NamedTuple):
    """A restarted agent with the same key can keep its part of a plan."""

    disk_id: str
    worker_count: int
    memory_bytes: int


def list_member_keys(members: Sequence[Heartbeat]) -> tuple[MemberKey, ...]:
    return tuple(
        MemberKey(beat.member.disk_id, beat.worker_count, beat.description.memory_bytes)
        for beat in members
        if beat.description
    )


class PendingSearch(NamedTuple):
    member_keys: tuple[MemberKey, ...]
    cluster: ClusterDescription
    search: PlanSearch


@dataclass(frozen=True)
class MemberPlacement:
    member_keys: tuple[MemberKey, ...]
    cluster: ClusterDescription
    hardware: Hardware
    statistics: Statistics
    result: PlanResult

    @property
    def disk_ids(self) -> list[str]:
        return [key.disk_id for key in self.member_keys]

    def describe_prediction(self) -> dict[str, object]:
        plan, estimate = self.result
        fields = msgspec.structs.asdict(estimate)
        del fields["hosts"], fields["phase_bytes_per_sample"]
        return fields | {
            "link": self.cluster.link,
            "kernel_times": self.cluster.hosts[0].kernel_times,
            "core_count": self.cluster.hosts[0].core_count,
            "control_route": plan.control_route,
            "table_routes": sorted({table.route for table in plan.embedding_tables}),
            "round_count": plan.round_count,
            "excluded_relay_count": len(plan.excluded_relays),
            "max_buffer_fraction": plan.max_buffer_fraction,
            "hot_row_count": sum(len(table.hot_rows) for table in plan.tables),
            "guest_row_count": plan.relocation_pool_row_count,
        }


class Planning:
    """A cache for one coordinator. Everything in it can be computed again from the manifest."""

    def __init__(self, host: Host) -> None:
        self._host = host
        # Memory of each host that new plans leave to another process.
        self.reserved_bytes = 0
        self._initial_statistics: Future[Statistics] | None = None
        self._reviewer: PlanReviewer | None = None
        self._placement: MemberPlacement | None = None
        self._pending: PendingSearch | None = None
        self._idle_search: PlanSearch | None = None  # See `start_search_process`.
        # The placements before each loss of hosts that have not been replaced, by host count.
        self._larger_placements: dict[int, MemberPlacement] = {}
        self._history = ChangeHistory()
        # Set from a proposal until the first step of its plan.
        self._proposal_time: float | None = None
        self._has_proposal = False
        # The control loop and the drivers of generations share the cache.
        self._lock = threading.Lock()

    def start_statistics(self) -> None:
        """Begin to sample the input, which overlaps with its hashing and the workers' start."""
        provider = self._host.listing_provider

        def sample_input() -> Statistics:
            listings = provider.load_unhashed_listings()
            return collect_statistics(job, listings.train, None, listings.eval.sample_count)

        if self._initial_statistics is None and provider.has_unhashed_listings():
            job = self._host.job
            reach_fault_point("cluster.statistics")
            self._initial_statistics = start_thread("statistics", sample_input)

    @contextlib.contextmanager
    def start_search_process(self, host_count: int, has_commit: bool) -> Iterator[None]:
        """Let the process of a job's first search import its modules during the measurements."""
        if has_commit or self._placement or not needs_process(host_count):
            yield
            return
        with self._lock:
            self._idle_search = search = PlanSearch[PlanResult](None, uses_process=True)
        try:
            yield
        finally:
            with self._lock:
                if self._idle_search is search:
                    self._idle_search = None
                if not (self._pending and self._pending.search is search):
                    search.cancel()

    def measure_hardware(
        self,
        members: Sequence[Heartbeat],
        cluster_state: ClusterState | None,
        is_restart: bool,
        run_command: Callable[[Command, Any], list[Any]],
    ) -> Hardware:
        """Measure the hosts at a start or restart. A recovery uses the earlier results."""
        job, prepared = self._host.job, self._host.get_prepared_job()
        link, kernel_times, correction = None, {}, Correction()
        if cluster_state and not is_restart:
            link, kernel_times = cluster_state.link, cluster_state.kernel_times
            correction = cluster_state.correction
        # This also waits for the sampling, which would disturb the measurements.
        statistics = self._get_statistics(cluster_state)
        lookup_count = sum(table.input_lookup_rate for table in statistics.tables)
        lookup_count *= prepared.step_count * job.training.batch_size
        is_long = lookup_count >= MIN_MEASURED_LOOKUP_COUNT
        is_sampled = len(members) > MAX_ALL_PAIRS_HOST_COUNT
        measured_count = SAMPLED_HOST_COUNT if is_sampled else len(members)
        if is_long and (is_restart or not cluster_state):
            kernel_command = MeasureKernels(list_vector_rates(job, statistics), measured_count)
            results = run_command(kernel_command, KernelTimes | None)[:measured_count]
            disk_ids = (heartbeat.member.disk_id for heartbeat in members)
            kernel_times = dict(zip(disk_ids, results, strict=False))
        if link is None and len(members) > 1:
            host_count = min(measured_count, LINK_MEASUREMENT_HOST_COUNT)
            command = MeasureLink(host_count, LINK_STREAM_SECONDS * is_long)
            link = run_command(command, LinkDescription | None)[0]
        if link and (bytes_per_second := self._host.settings.link_bytes_per_second):
            link = replace(link, bytes_per_second=bytes_per_second)
        return Hardware(link, kernel_times, correction)

    def start_search(self, members: Sequence[Heartbeat]) -> Future[PlanResult] | None:
        """Begin to derive a plan for `members` from the latest one, if they differ from its."""
        with self._lock:
            base, keys = self._placement, list_member_keys(members)
            if base is None or base.member_keys == keys:
                return None
            if self._pending is None or self._pending.member_keys != keys:
                base = self._select_base(base, keys)
                self._replace_search(
                    members, base.hardware, base.statistics, base.result.plan, base.disk_ids
                )
            assert self._pending
            return self._pending.search.task

    def choose_placement(
        self,
        members: Sequence[Heartbeat],
        hardware: Hardware,
        manifest: Manifest | None,
        cluster_state: ClusterState | None,
        cancellation: Cancellation,
    ) -> MemberPlacement:
        keys, statistics = list_member_keys(members), self._get_statistics(cluster_state)
        disk_ids = cluster_state.disk_ids if cluster_state else ()
        # The pending search may start from the plan of a generation that lacked one of them.
        is_committed = sorted(disk_ids) == sorted(key.disk_id for key in keys)
        with self._lock:
            cancellation.raise_if_canceled()
            self._has_proposal = False
            placement = self._placement
            if placement and placement.member_keys == keys:
                self._cancel_search()
            elif is_committed or self._pending is None or self._pending.member_keys != keys:
                previous_plan = None
                # With other plan settings, no shard needs to stay in place.
                plan_settings = describe_plan_settings(self._host.job)
                if manifest and cluster_state and cluster_state.plan_settings == plan_settings:
                    previous_plan = manifest.plan
                self._replace_search(members, hardware, statistics, previous_plan, disk_ids)
            pending = self._pending
        if pending:
            try:
                result = cancellation.get_result(pending.search.task)
            finally:
                with self._lock:
                    if self._pending is pending and pending.search.task.done():
                        self._pending = None
            placement = MemberPlacement(keys, pending.cluster, hardware, statistics, result)
        assert placement
        with self._lock:
            cancellation.raise_if_canceled()
            self._set_placement(placement)
        return placement

    def has_feasible_plan(
        self,
        members: Sequence[Heartbeat],
        hardware: Hardware,
        cluster_state: ClusterState | None,
        cancellation: Cancellation,
    ) -> bool:
        """The plan is not kept, since the next generation derives its own from the commit's."""
        statistics = self._get_statistics(cluster_state)
        with self._lock:
            cancellation.raise_if_canceled()
            self._replace_search(members, hardware, statistics, None, ())
            pending = self._pending
        assert pending
        try:
            cancellation.get_result(pending.search.task)
        except InfeasiblePlanError:
            return False
        finally:
            self.discard_search(pending.search.task)
        return True

    def discard_search(self, task: Future[PlanResult]) -> None:
        """The same members may have more disk space at the next attempt."""
        with self._lock:
            if self._pending and self._pending.search.task is task:
                self._cancel_search()

    def adopt_placement(self, placement: MemberPlacement) -> None:
        """Continue with the placement of a generation that another coordinator has started."""
        with self._lock:
            self._set_placement(placement)

    def get_descriptions(self) -> tuple[HostDescription, ...]:
        """Return the hosts of the latest placement, with the speeds that its estimate assumes."""
        assert self._placement
        return self._placement.cluster.hosts

    def get_plan(self) -> Plan:
        """Return the plan of the latest placement."""
        assert self._placement
        return self._placement.result.plan

    def get_step_count(self) -> int:
        return self._host.get_prepared_job().step_count

    def needs_all_pairs(self) -> bool:
        """Return whether the latest plan connects more hosts than the peers of its grid."""
        plan = placement.result.plan if (placement := self._placement) else None
        return plan is not None and (list_routes(plan) != ["grid"] or has_relocation(plan))

    def review_commit(self, parts: Sequence[CommitPart], step: int) -> None:
        if reviewer := self._reviewer:
            reviewer.add_commit(parts, step)

    def review_steps(
        self,
        heartbeats: Sequence[Heartbeat],
        speed_factors: Sequence[float],
        mean_speeds: Sequence[float],
    ) -> None:
        """Call this when the members with `heartbeats` have finished further steps."""
        with self._lock:
            if self._has_proposal or not self._reviewer:
                return
            if self._proposal_time is not None:
                self._history.record_pause(time.monotonic() - self._proposal_time)
                self._proposal_time = None
            self._reviewer.add_heartbeats(heartbeats, speed_factors, time.monotonic(), mean_speeds)

    def has_proposal(self) -> bool:
        """Return whether a review has changed the plan of the next generation."""
        with self._lock:
            placement = self._placement
            if placement and self._reviewer and (proposal := self._reviewer.get_proposal()):
                self._placement = dataclasses.replace(
                    placement,
                    cluster=proposal.conditions.apply_factors(placement.cluster),
                    hardware=placement.hardware._replace(correction=proposal.conditions.correction),
                    statistics=proposal.statistics,
                    result=set_buffer_limit(
                        proposal.result, placement.result.plan.max_buffer_fraction
                    ),
                )
                self._cancel_search()
                self._reviewer, self._larger_placements = None, {}
                self._has_proposal, self._proposal_time = True, time.monotonic()
            return self._has_proposal

    def _set_placement(self, placement: MemberPlacement) -> None:
        previous, self._placement = self._placement, placement
        if previous and previous is not placement:
            self._reviewer = self._history.latest = self._proposal_time = None
            larger = {previous.cluster.host_count: previous} | self._larger_placements
            self._larger_placements = {
                count: each
                for count, each in larger.items()
                if count > placement.cluster.host_count
            }
        if self._reviewer is None:
            layouts = tuple(self._host.get_prepared_job().layouts)
            job = limit_buffer(self._host.job, placement.result.plan.max_buffer_fraction)
            profile = AccessProfile(job, layouts, placement.statistics, placement.cluster)
            arguments = (profile, placement.result, placement.hardware.correction, self._history)
            self._reviewer = PlanReviewer(self._host, *arguments)
        self._reviewer.begin_generation()

    def _select_base(self, latest: MemberPlacement, keys: Sequence[MemberKey]) -> MemberPlacement:
        """When lost hosts return or are replaced, the survivors only drop what they took over."""
        larger = self._larger_placements.get(len(keys))
        survivor_ids = {key.disk_id for key in keys}.intersection(latest.disk_ids)
        return larger if larger and survivor_ids.issubset(larger.disk_ids) else latest

    def _cancel_search(self) -> None:
        if self._pending:
            self._pending.search.cancel()
        self._pending = None

    def _replace_search(
        self,
        members: Sequence[Heartbeat],
        hardware: Hardware,
        statistics: Statistics,
        previous_plan: Plan | None,
        previous_disk_ids: Sequence[str],
    ) -> None:
        # A host keeps the speeds that a review has measured.
        latest = self._placement
        planned = dict(zip(latest.disk_ids, latest.cluster.hosts, strict=True)) if latest else {}
        descriptions = tuple(
            replace(
                beat.description,
                memory_bytes=beat.description.memory_bytes - self.reserved_bytes,
                kernel_times=hardware.kernel_times.get(beat.member.disk_id),
                speed_factor=planned.get(beat.member.disk_id, beat.description).speed_factor,
                link_factor=planned.get(beat.member.disk_id, beat.description).link_factor,
            )
            for beat in members
            if beat.description
        )
        cluster = ClusterDescription(descriptions, hardware.link or LinkDescription())
        indices = {disk_id: index for index, disk_id in enumerate(previous_disk_ids)}
        previous_indices = [indices.get(heartbeat.member.disk_id) for heartbeat in members]
        corrected = correct_cluster(cluster, hardware.correction)
        layouts = tuple(self._host.get_prepared_job().layouts)
        inputs = (self._host.job, layouts, statistics, corrected)
        search = functools.partial(create_fitting_plan, *inputs, previous_plan, previous_indices)
        self._cancel_search()
        keys = list_member_keys(members)
        # A repair takes less time than the imports of a process.
        is_repair = previous_plan is not None and len(members) <= previous_plan.host_count
        uses_process = needs_process(len(members)) and not is_repair
        if uses_process and (running := self._idle_search):
            self._idle_search = None
            running.set_search(search)
        else:
            running = PlanSearch(search, uses_process)
        self._pending = PendingSearch(keys, cluster, running)

    def _get_statistics(self, cluster_state: ClusterState | None) -> Statistics:
        if self._placement:
            return self._placement.statistics
        # Other plan settings may need other statistics.
        if cluster_state and cluster_state.plan_settings == describe_plan_settings(self._host.job):
            return cluster_state.statistics
        # The storage may have recovered since an earlier attempt failed.
        if (attempt := self._initial_statistics) and attempt.done() and attempt.exception():
            self._initial_statistics = None
        self.start_statistics()
        assert self._initial_statistics
        return self._initial_statistics.result()
