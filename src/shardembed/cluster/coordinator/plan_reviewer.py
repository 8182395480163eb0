"""Compares the steps of each commit with their prediction, and then reviews the running plan."""

import functools
from collections.abc import Sequence
from concurrent.futures import Future
from typing import NamedTuple

import msgspec
import numpy as np

from shardembed.cluster.common.host import Host
from shardembed.cluster.common.messages import CommitPart
from shardembed.cluster.coordinator.plan_search import (
    PlanSearch,
    needs_process,
    release_heap_memory,
)
from shardembed.planner.cluster import ClusterDescription
from shardembed.planner.correction import Correction, Measurement
from shardembed.planner.cost.access_profile import AccessProfile
from shardembed.planner.drift import TrafficCounters, describe_imbalance, has_traffic_drifted
from shardembed.planner.review import Review, review_plan
from shardembed.planner.search import PlanResult
from shardembed.planner.statistics import SAMPLE_COUNT, Statistics, collect_statistics
from shardembed.system.threads import start_thread
from shardembed.telemetry.events import LoadMeasuredEvent, PlanReviewedEvent

MIN_STEP_COUNT = 8
# The training time in the first measurement of a plan, and in each later one.
FIRST_WINDOW_SECONDS = 4.0
LATER_WINDOW_SECONDS = 300.0
# A step time that has changed by this factor invalidates the measurements of the other plans.
CHANGE_FACTOR = 1.25
# A new plan waits for a commit. It is postponed while a commit takes longer than both of these.
MAX_COMMIT_SECONDS = 15.0
MAX_COMMIT_INTERVAL_FRACTION = 0.4


class Proposal(NamedTuple):
    statistics: Statistics
    measurements: tuple[Measurement, ...]
    review: Review


class PlanReviewer:
    """Serves one plan in one generation. `earlier` has the measurements on the same hosts."""

    def __init__(
        self,
        host: Host,
        cluster: ClusterDescription,
        statistics: Statistics,
        result: PlanResult,
        earlier: tuple[Measurement, ...],
        correction: Correction,
    ) -> None:
        self._host, self._cluster, self._statistics = host, cluster, statistics
        self._result, self._earlier = result, earlier
        self._correction = correction
        self._traffic = [TrafficCounters() for _ in cluster.hosts]
        # Per commit: the step count, and the two times of a Measurement.
        self._window: list[tuple[int, float, float]] = []
        self.proposal: Future[Proposal] | None = None

    def add_commit(self, parts: Sequence[CommitPart], step: int) -> None:
        """Set `proposal` if the plan is unmeasured, or its traffic or step time has changed."""
        timings = [part.timing for part in parts]
        if not (step_count := timings[0].step_count):
            return
        # The other hosts cannot subtract the time for which one host waited for its input.
        step_seconds = min(timing.step_seconds for timing in timings)
        compute_seconds = float(np.mean([timing.compute_seconds for timing in timings]))
        self._window.append((step_count, step_seconds, compute_seconds))
        has_drifted = self._check_traffic(parts, step)
        commit_seconds = max(part.commit_seconds for part in parts)
        max_seconds = MAX_COMMIT_INTERVAL_FRACTION * step_count * step_seconds
        if (
            self.proposal
            or commit_seconds > max(MAX_COMMIT_SECONDS, max_seconds)
            or step >= self._host.get_prepared_job().step_count
        ):
            return
        if measurements := self._take_measurements(has_drifted):
            arguments = (measurements, step, commit_seconds, has_drifted)
            self.proposal = start_thread("plan review", self._review_plan, *arguments)

    def _check_traffic(self, parts: Sequence[CommitPart], step: int) -> bool:
        """Return whether the hosts' counters differ from the estimate."""
        totals = self._traffic
        for total, part in zip(totals, parts, strict=True):
            total.add(*msgspec.structs.astuple(part.traffic))
        if totals[0].sample_count < SAMPLE_COUNT:  # Frequent commits each have too few samples.
            return False
        self._traffic = [TrafficCounters() for _ in parts]
        has_drifted = has_traffic_drifted(self._result.estimate, totals)
        event = LoadMeasuredEvent(step=step, has_drifted=has_drifted)
        self._host.events.append(event, describe_imbalance(totals))
        return has_drifted

    def _take_measurements(self, has_drifted: bool) -> tuple[Measurement, ...]:
        """Return the input of a review, or nothing if none is due."""
        step_counts, *times = np.transpose(self._window)
        latest = Measurement(self._result.plan, *np.average(times, 1, step_counts).tolist())
        if has_drifted:
            return (latest,)
        previous = [each.step_seconds for each in self._earlier if each.plan == latest.plan]
        min_seconds = LATER_WINDOW_SECONDS if previous else FIRST_WINDOW_SECONDS
        if step_counts.sum() < max(MIN_STEP_COUNT, min_seconds / latest.step_seconds):
            return ()
        self._window.clear()
        if not previous:
            return (*self._earlier, latest) if self._cluster.host_count > 1 else ()
        has_changed = abs(np.log(latest.step_seconds / previous[0])) > np.log(CHANGE_FACTOR)
        return (latest,) if has_changed else ()

    def _review_plan(
        self,
        measurements: tuple[Measurement, ...],
        step: int,
        commit_seconds: float,
        has_drifted: bool,
    ) -> Proposal:
        job, prepared, statistics = self._host.job, self._host.get_prepared_job(), self._statistics
        if has_drifted:
            statistics = collect_statistics(job, prepared.listing, start_step=step)
        profile = AccessProfile(job, tuple(prepared.layouts), statistics, self._cluster)
        arguments = (measurements, prepared.step_count - step, commit_seconds, has_drifted)
        search = functools.partial(review_plan, profile, *arguments)
        review = PlanSearch(search, needs_process(profile.host_count)).task.result()
        release_heap_memory()
        event = PlanReviewedEvent(
            step=step,
            step_seconds=measurements[-1].step_seconds,
            is_changed=review.result.plan != self._result.plan,
            **msgspec.structs.asdict(review.correction),
        )
        self._host.events.append(event)
        return Proposal(statistics, measurements, review)
