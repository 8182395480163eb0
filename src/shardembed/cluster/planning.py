"""Chooses the plan of each generation, and proposes a new one when the traffic has changed."""

from collections.abc import Sequence
from concurrent.futures import Future
from dataclasses import dataclass

import msgspec
from msgspec import Struct

from shardembed.checkpoint.records import Manifest
from shardembed.cluster.host import Host
from shardembed.cluster.identity import JobIdentity, describe_plan_settings
from shardembed.cluster.messages import Heartbeat
from shardembed.cluster.messenger import start_task
from shardembed.planner.cluster import ClusterDescription, LinkDescription
from shardembed.planner.drift import TrafficCounters, has_traffic_drifted, propose_plan
from shardembed.planner.search import PlanResult, create_plan
from shardembed.planner.statistics import SAMPLE_COUNT, Statistics, collect_statistics


class Attachment(Struct, frozen=True):
    """Stored in every manifest, so that a new coordinator needs no state of its own."""

    identity: JobIdentity
    statistics: Statistics
    link: LinkDescription | None
    plan_settings: str
    # In the order of the host indices of the manifest's plan.
    disk_ids: tuple[str, ...]
    warm_start_report: tuple[str, ...]


@dataclass(frozen=True)
class Placement:
    agent_ids: tuple[str, ...]
    cluster: ClusterDescription
    statistics: Statistics
    result: PlanResult

    def describe_prediction(self) -> dict[str, object]:
        plan, estimate = self.result
        fields = msgspec.structs.asdict(estimate)
        del fields["hosts"], fields["phase_bytes_per_sample"]
        return fields | {
            "link": self.cluster.link,
            "control_route": plan.control_route,
            "table_routes": sorted({table.route for table in plan.tables[:-1]}),
            "round_count": plan.round_count,
            "hot_row_count": sum(len(table.hot_rows) for table in plan.tables),
            "guest_row_count": plan.guest_row_count,
        }


class Planning:
    """A cache for one coordinator. Everything in it can be computed again from the manifest."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._initial_statistics: Future[Statistics] | None = None
        self._review: Future[Placement] | None = None
        self._placement: Placement | None = None
        # By host, since the last review.
        self._traffic: list[TrafficCounters] = []

    def start_statistics(self) -> None:
        """Begin to sample the input, which overlaps with the start of the workers."""
        listings = self._host.listing_provider.listings
        if self._initial_statistics is None and listings:
            job = self._host.job
            self._initial_statistics = start_task(
                "statistics", collect_statistics, job, listings.train
            )

    def choose_placement(
        self,
        members: Sequence[Heartbeat],
        link: LinkDescription | None,
        manifest: Manifest | None,
        attachment: Attachment | None,
    ) -> Placement:
        job, prepared = self._host.job, self._host.get_prepared_job()
        agent_ids = tuple(heartbeat.member.agent_id for heartbeat in members)
        cached, self._review, self._traffic = self._placement, None, []
        if cached and cached.agent_ids == agent_ids:
            return cached
        # Other plan settings may need other statistics, and need not keep any shard in place.
        if attachment and attachment.plan_settings != describe_plan_settings(job):
            attachment = None
        if source := cached or attachment:
            statistics = source.statistics
        else:
            self.start_statistics()
            assert self._initial_statistics
            statistics = self._initial_statistics.result()
        descriptions = tuple(member.description for member in members if member.description)
        cluster = ClusterDescription(descriptions, link or LinkDescription())
        previous_plan, previous_indices = None, []
        if manifest and attachment:
            indices = {disk_id: index for index, disk_id in enumerate(attachment.disk_ids)}
            previous_plan = manifest.plan
            previous_indices = [indices.get(heartbeat.member.disk_id) for heartbeat in members]
        result = create_plan(
            job, prepared.layouts, statistics, cluster, previous_plan, previous_indices
        )
        self._placement = Placement(agent_ids, cluster, statistics, result)
        return self._placement

    def review_traffic(self, traffic: Sequence[TrafficCounters], step: int) -> None:
        """Search for a better plan in the background if `traffic` differs from the estimate."""
        totals = self._traffic or [TrafficCounters() for _ in traffic]
        for total, counters in zip(totals, traffic, strict=False):
            total.add(*msgspec.structs.astuple(counters))
        # Frequent commits each have too few samples for a comparison.
        self._traffic = totals if totals[0].sample_count < SAMPLE_COUNT else []
        placement = self._placement
        if (
            placement
            and self._review is None
            and step < self._host.get_prepared_job().step_count
            and has_traffic_drifted(placement.result.estimate, totals)
        ):
            self._review = start_task("plan review", self._propose_placement, placement, step)

    def adopt_proposal(self) -> bool:
        """Return whether a finished review has changed the plan of the next generation."""
        review, placement = self._review, self._placement
        if review is None or placement is None or not review.done():
            return False
        self._review = None
        if review.exception():  # The steps report invalid input when they reach it.
            return False
        self._placement = review.result()
        return self._placement.result.plan != placement.result.plan

    def _propose_placement(self, placement: Placement, step: int) -> Placement:
        job, prepared = self._host.job, self._host.get_prepared_job()
        statistics = collect_statistics(job, prepared.listing, start_step=step)
        result = propose_plan(
            job,
            prepared.layouts,
            statistics,
            placement.cluster,
            placement.result.plan,
            prepared.step_count - step,
        )
        return Placement(placement.agent_ids, placement.cluster, statistics, result)
