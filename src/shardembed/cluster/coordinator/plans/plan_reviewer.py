"""Measures the running plan from heartbeats and commits, and passes that to its review."""

import contextlib
import dataclasses
import functools
import math
import threading
import time
from collections.abc import Sequence
from concurrent.futures import Future
from typing import NamedTuple

import msgspec
import numpy as np

from shardembed.cluster.common.heap_memory import release_heap_memory
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.messages import CommitPart, Heartbeat
from shardembed.cluster.coordinator.plans.link_rates import estimate_link_rates
from shardembed.cluster.coordinator.plans.plan_search import (
    PlanSearch,
)
from shardembed.errors import ShardembedError
from shardembed.planner.correction import Conditions, Correction, predict_task_seconds
from shardembed.planner.cost.access_profile import AccessProfile, FloatArray
from shardembed.planner.cost.micro_batches import round_shares
from shardembed.planner.drift import DriftDetector, TrafficCounters, describe_imbalance
from shardembed.planner.review import ChangeHistory, PlanReview, Window, search_candidate
from shardembed.planner.search import PlanResult
from shardembed.planner.statistics import Statistics, collect_statistics
from shardembed.storage.plan import Plan
from shardembed.system.threads import start_thread
from shardembed.telemetry.events import LoadMeasuredEvent, PlanReviewedEvent
from shardembed.telemetry.resource_usage import LINK_AVERAGE_SECONDS

# A window has both.
WINDOW_SECONDS, WINDOW_STEP_COUNT = 5.0, 4
# With fewer bytes per step, the rate of a connection is that of its round trips, not of its links.
MIN_CONNECTION_BYTES = 2**18
MIN_SPEED_FACTOR = 0.01
# No plan shortens a stall, an evaluation or a wait for the input, so no window includes one.
MAX_GAP_SECONDS, MAX_READ_FRACTION = 3.0, 0.2
# Commits and other transfers slow links and cores. Their steps count only after this time without a
# window.
MAX_COMMIT_SKIP_SECONDS = 120.0
# The first steps of a generation fault in buffers, and a restarted host's link is often slow.
WARMUP_SECONDS = 20.0


class Sample(NamedTuple):
    """The reports of all hosts at one time."""

    time: float
    step: int
    link_rates: FloatArray


class Proposal(NamedTuple):
    result: PlanResult
    statistics: Statistics
    conditions: Conditions


class PlanReviewer:
    """Serves one plan on the same hosts, in all of its generations."""

    def __init__(
        self,
        host: Host,
        profile: AccessProfile,
        result: PlanResult,
        correction: Correction,
        history: ChangeHistory,
    ) -> None:
        self._host, self._profile, self._result = host, profile, result
        self._correction = correction
        self._review = PlanReview(profile, result, correction, history, self._search_candidate)
        self._predict_task_seconds = functools.lru_cache(maxsize=4)(
            functools.partial(predict_task_seconds, profile, result.plan)
        )
        self._drift = DriftDetector(result.estimate)
        self._traffic = [TrafficCounters() for _ in profile.cluster.hosts]
        self._has_drifted = threading.Event()
        self._commit_seconds, self._commit_time = 0.0, -math.inf
        self._step_time, self._is_starting = math.inf, False
        self._next_window_time = -math.inf
        self._samples: list[Sample] = []
        self._quiet_window_time, self._has_commit = time.monotonic(), False
        self._has_searched = False
        self._mean_speeds: Sequence[float] | float = 1.0
        self._task: Future[Proposal | None] | None = None

    def get_proposal(self) -> Proposal | None:
        task = self._task
        # The steps report invalid input when they reach it, and a killed search is repeated later.
        with contextlib.suppress(ShardembedError):
            return task.result() if task and task.done() else None
        return None

    def begin_generation(self) -> None:
        self._is_starting = True

    def add_commit(self, parts: Sequence[CommitPart], step: int) -> None:
        self._commit_seconds = max(part.commit_seconds for part in parts)
        totals = self._traffic
        for total, part in zip(totals, parts, strict=True):
            total.add(*msgspec.structs.astuple(part.traffic))
        if totals[0].sample_count < self._drift.min_sample_count:
            return
        self._traffic = [TrafficCounters() for _ in parts]
        if has_drifted := self._drift.check_counters(totals):
            self._has_drifted.set()
        event = LoadMeasuredEvent(step=step, has_drifted=has_drifted)
        self._host.events.append(event, describe_imbalance(totals))

    def add_heartbeats(
        self,
        heartbeats: Sequence[Heartbeat],
        speed_factors: Sequence[float],
        now: float,
        mean_speeds: Sequence[float] = (),
    ) -> None:
        """Call this when steps have finished. `speed_factors` are those of penalized hosts."""
        # The next slowest hosts limit the gain of giving the penalized ones less work.
        self._mean_speeds = mean_speeds if mean_speeds and min(speed_factors) < 1 else 1.0
        gap_seconds, self._step_time = now - self._step_time, now
        if len(heartbeats) == 1 or self.get_proposal():
            return
        if self._is_starting:
            self._is_starting = False
            self._next_window_time = self._quiet_window_time = now + WARMUP_SECONDS
        step = max(beat.progress.step for beat in heartbeats if beat.progress)
        times = max((beat.times for beat in heartbeats), key=lambda times: times.read_seconds)
        # A search takes a core from the coordinator's host, which then looks slow.
        is_searching = self._task and not self._task.done()
        if is_searching or gap_seconds > MAX_GAP_SECONDS + 2 * times.step_seconds:
            self._next_window_time = max(self._next_window_time, now + LINK_AVERAGE_SECONDS)
        if any(beat.is_commit_running or beat.usage.has_transfers for beat in heartbeats):
            self._commit_time = now
        is_committing = now - self._commit_time < LINK_AVERAGE_SECONDS
        if (
            now < self._next_window_time
            or times.read_seconds > MAX_READ_FRACTION * times.step_seconds
            or (is_committing and now - self._quiet_window_time < MAX_COMMIT_SKIP_SECONDS)
        ):
            self._samples = []
            return
        samples = self._samples
        samples.append(Sample(now, step, estimate_link_rates([beat.usage for beat in heartbeats])))
        self._has_commit |= is_committing
        if now - samples[0].time >= WINDOW_SECONDS and step - samples[0].step >= WINDOW_STEP_COUNT:
            self._samples = samples[-1:]
            if not self._has_commit:
                self._quiet_window_time = now
            self._has_commit = False
            arguments = (samples, heartbeats, np.array(speed_factors))
            self._task = start_thread("plan review", self._review_window, *arguments)

    def _count_micro_batches(self, heartbeats: Sequence[Heartbeat]) -> tuple[int, ...]:
        """Return the micro-batches on which each host has recently trained in a step."""
        lookup_counts = np.array([beat.lookups_per_step for beat in heartbeats])
        if not lookup_counts.any():
            return self._result.plan.micro_batch_counts
        return tuple(round_shares(self._profile.micro_batch_count, lookup_counts).tolist())

    def _measure_conditions(
        self, samples: Sequence[Sample], heartbeats: Sequence[Heartbeat], speed_factors: FloatArray
    ) -> Conditions:
        cluster = self._profile.cluster
        task_seconds = np.array([beat.times.compute_seconds for beat in heartbeats])
        predicted_seconds = self._predict_task_seconds(self._count_micro_batches(heartbeats))
        cpu_factors = np.maximum(task_seconds / predicted_seconds, 1e-3)
        cpu_factor = float(np.median(cpu_factors))
        # A host has its measured speed from its penalty until it is as fast as the others.
        planned_speeds = np.array([host.speed_factor for host in cluster.hosts])
        speeds = np.clip(planned_speeds * cpu_factor / cpu_factors, MIN_SPEED_FACTOR, speed_factors)
        speeds = np.where(np.minimum(planned_speeds, speed_factors) < 1, speeds, self._mean_speeds)

        rates = np.mean([sample.link_rates for sample in samples], axis=0)
        sent_bytes = np.array([host.sent_bytes for host in self._result.estimate.hosts])
        peer_counts = [beat.usage.peer_count for beat in heartbeats]
        if not rates.all() or np.median(sent_bytes / peer_counts) < MIN_CONNECTION_BYTES:
            link_factors = np.array([host.link_factor for host in cluster.hosts])
            return Conditions(
                Correction(cpu_factor, self._correction.byte_factor), speeds, link_factors
            )
        median_rate = float(np.median(rates))
        correction = Correction(cpu_factor, cluster.link.bytes_per_second / median_rate)
        return Conditions(correction, speeds, rates / median_rate)

    def _review_window(
        self, samples: Sequence[Sample], heartbeats: Sequence[Heartbeat], speed_factors: FloatArray
    ) -> Proposal | None:
        first, last, prepared = samples[0], samples[-1], self._host.get_prepared_job()
        seconds = last.time - first.time
        step_seconds = seconds / (last.step - first.step)
        conditions = self._measure_conditions(samples[1:], heartbeats, speed_factors)
        if self._has_drifted.is_set():
            self._has_drifted.clear()
            statistics = collect_statistics(
                self._host.job, prepared.listing, last.step, prepared.eval_listing.sample_count
            )
            release_heap_memory()
            self._review.replace_profile(dataclasses.replace(self._profile, statistics=statistics))
        remaining_step_count = prepared.step_count - last.step
        self._has_searched = False
        window = Window(
            seconds,
            step_seconds,
            conditions,
            remaining_step_count,
            self._commit_seconds,
            self._count_micro_batches(heartbeats),
        )
        result = self._review.add_window(window)
        if result or self._has_searched:
            event = PlanReviewedEvent(
                step=last.step,
                step_seconds=step_seconds,
                is_changed=result is not None,
                **msgspec.structs.asdict(conditions.correction),
                min_link_factor=float(conditions.link_factors.min()),
            )
            self._host.events.append(event)
        return result and Proposal(result, self._review.profile.statistics, conditions)

    def _search_candidate(
        self, profile: AccessProfile, running: Plan, step_count: float, has_new_statistics: bool
    ) -> PlanResult | None:
        arguments = (profile, running, step_count, has_new_statistics)
        search = functools.partial(search_candidate, *arguments)
        result = PlanSearch(search, uses_process=True).task.result()
        self._has_searched = True
        return result
