"""Chooses the plan of each generation, and proposes a new one after a review."""

import dataclasses
import functools
import threading
from collections.abc import Callable, Sequence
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
from shardembed.cluster.coordinator.plan_reviewer import PlanReviewer
from shardembed.cluster.coordinator.plan_search import PlanSearch, needs_process
from shardembed.planner.cluster import ClusterDescription, KernelTimes, LinkDescription
from shardembed.planner.correction import Correction, Measurement, correct_cluster
from shardembed.planner.search import PlanResult, create_plan, retain_plan
from shardembed.planner.statistics import (
    Statistics,
    collect_statistics,
    list_vector_rates,
)
from shardembed.storage.plan import Plan
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread

# The hosts of a larger cluster do not all connect to each other only for the measurement.
LINK_MEASUREMENT_HOST_COUNT = 64
LINK_STREAM_SECONDS = 0.25
# A job with fewer lookups takes seconds, so a better plan would not repay the measurements.
MIN_MEASURED_LOOKUP_COUNT = 10**7


class Hardware(NamedTuple):
    link: LinkDescription | None
    kernel_times: dict[str, KernelTimes]  # By disk ID. Hosts that joined later have none.
    correction: Correction


class MemberKey(NamedTuple):
    """A restarted agent with the same key can keep its part of a plan."""

    disk_id: str
    worker_count: int
    memory_bytes: int
    speed_factor: float


def list_member_keys(members: Sequence[Heartbeat]) -> tuple[MemberKey, ...]:
    return tuple(
        MemberKey(
            beat.member.disk_id,
            beat.worker_count,
            beat.description.memory_bytes,
            beat.description.speed_factor,
        )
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
    measurements: tuple[Measurement, ...] = ()  # Of the plans that these members have run.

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
            "hot_row_count": sum(len(table.hot_rows) for table in plan.tables),
            "guest_row_count": plan.relocation_pool_row_count,
        }


class Planning:
    """A cache for one coordinator. Everything in it can be computed again from the manifest."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._initial_statistics: Future[Statistics] | None = None
        self._reviewer: PlanReviewer | None = None
        self._placement: MemberPlacement | None = None
        self._pending: PendingSearch | None = None
        self._has_proposal = False
        # The control loop and the scripts of generations share the cache.
        self._lock = threading.Lock()

    def start_statistics(self) -> None:
        """Begin to sample the input, which overlaps with the start of the workers."""
        listings = self._host.listing_provider.listings
        if self._initial_statistics is None and listings:
            job = self._host.job
            self._initial_statistics = start_thread(
                "statistics", collect_statistics, job, listings.train
            )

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
        lookup_count = sum(table.lookup_rate for table in statistics.tables)
        lookup_count *= prepared.step_count * job.training.batch_size
        is_long = lookup_count >= MIN_MEASURED_LOOKUP_COUNT
        if is_long and (is_restart or not cluster_state):
            results = run_command(MeasureKernels(list_vector_rates(job, statistics)), KernelTimes)
            disk_ids = (heartbeat.member.disk_id for heartbeat in members)
            kernel_times = dict(zip(disk_ids, results, strict=True))
        if link is None and len(members) > 1:
            host_count = min(len(members), LINK_MEASUREMENT_HOST_COUNT)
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
                disk_ids = [key.disk_id for key in base.member_keys]
                self._replace_search(
                    members, base.hardware, base.statistics, base.result.plan, disk_ids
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
        with self._lock:
            cancellation.raise_if_canceled()
            self._reviewer, self._has_proposal = None, False
            placement = self._placement
            if placement and placement.member_keys == keys:
                self._cancel_search()
            elif self._pending is None or self._pending.member_keys != keys:
                previous_plan, disk_ids = None, cluster_state.disk_ids if cluster_state else ()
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

    def review_commit(self, parts: Sequence[CommitPart], step: int) -> None:
        if (reviewer := self._reviewer) and not self._has_proposal:
            reviewer.add_commit(parts, step)

    def has_proposal(self) -> bool:
        """Return whether a finished review has changed the plan of the next generation."""
        with self._lock:
            task, placement = self._reviewer and self._reviewer.proposal, self._placement
            if task and placement and task.done():
                if not task.exception():  # The steps report invalid input when they reach it.
                    statistics, measurements, (result, correction) = task.result()
                    self._has_proposal |= result.plan != placement.result.plan
                    placement = dataclasses.replace(
                        placement,
                        hardware=placement.hardware._replace(correction=correction),
                        statistics=statistics,
                        result=result,
                        measurements=measurements,
                    )
                self._set_placement(placement)
            return self._has_proposal

    def _set_placement(self, placement: MemberPlacement) -> None:
        inputs = (
            placement.cluster,
            placement.statistics,
            placement.result,
            placement.measurements,
            placement.hardware.correction,
        )
        self._placement = placement
        self._reviewer = PlanReviewer(self._host, *inputs)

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
        descriptions = tuple(
            replace(beat.description, kernel_times=hardware.kernel_times.get(beat.member.disk_id))
            for beat in members
            if beat.description
        )
        cluster = ClusterDescription(descriptions, hardware.link or LinkDescription())
        indices = {disk_id: index for index, disk_id in enumerate(previous_disk_ids)}
        previous_indices = [indices.get(heartbeat.member.disk_id) for heartbeat in members]
        corrected = correct_cluster(cluster, hardware.correction)
        layouts = tuple(self._host.get_prepared_job().layouts)
        inputs = (self._host.job, layouts, statistics, corrected)
        search = functools.partial(create_plan, *inputs, previous_plan, previous_indices)
        # Only the coordinator has changed. A restarted agent may have other resources.
        has_same_members = previous_indices == list(indices.values())
        if (
            previous_plan
            and has_same_members
            and all(beat.progress for beat in members)
            and all(host.speed_factor == 1 for host in descriptions)
            and not previous_plan.micro_batch_counts
        ):
            search = functools.partial(retain_plan, *inputs, previous_plan)
        uses_process = search.func is create_plan and needs_process(len(members))
        self._cancel_search()
        keys = list_member_keys(members)
        self._pending = PendingSearch(keys, cluster, PlanSearch(search, uses_process))

    def _get_statistics(self, cluster_state: ClusterState | None) -> Statistics:
        if self._placement:
            return self._placement.statistics
        # Other plan settings may need other statistics.
        if cluster_state and cluster_state.plan_settings == describe_plan_settings(self._host.job):
            return cluster_state.statistics
        self.start_statistics()
        assert self._initial_statistics
        return self._initial_statistics.result()
