"""The decision to change the plan of a running job. See journal/design/plan-changes.md.

A candidate is searched for under the speeds of one window of steps, and judged under those of later
windows, so that it cannot profit from their noise.
"""

import contextlib
import dataclasses
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from shardembed.planner.correction import Conditions, Correction, correct_cluster, remove_overheads
from shardembed.planner.cost.access_profile import AccessProfile
from shardembed.planner.exchange_settings import PlanResult, estimate_plan
from shardembed.planner.feasibility import InfeasiblePlanError
from shardembed.planner.migration import complete_plan, compute_moved_bytes, rebalance_plan
from shardembed.planner.search import revise_schemes, search_best_plan
from shardembed.storage.plan import Plan

# Smaller gains are within the errors of the cost model.
MIN_RELATIVE_GAIN = 0.08
MIN_VALIDATION_WINDOW_COUNT = 2
# Beyond this error, the corrected overheads are wrong, and plans are compared without them.
MAX_OVERESTIMATE_FACTOR = 2.0
GENERATION_CHANGE_SECONDS = 2.0
# The time saved must be this multiple of the pause.
MIN_PAYOFF_FACTOR = 2.0
# A gain is expected to last this multiple of the time for which it has been observed. Each earlier
# change that has not repaid its pause divides that by UNPAID_CHANGE_FACTOR.
PERSISTENCE_FACTOR = 5.0
UNPAID_CHANGE_FACTOR = 4.0
# The job returns to the earlier plan if the new one is this much slower over so many windows.
MAX_SLOWDOWN, SLOWDOWN_WINDOW_COUNT = 1.15, 16
# A search follows a change by these factors: of the links' imbalance, and of a host's speed or the
# cost of bytes relative to CPU work. Without one, it follows so many windows.
SEARCH_IMBALANCE_FACTOR, SEARCH_SPEED_FACTOR = 1.1, 1.4
FIRST_SEARCH_WINDOW_COUNT, SEARCH_WINDOW_COUNT = 12, 120


class Window(NamedTuple):
    """Some consecutive steps of the running plan."""

    seconds: float
    step_seconds: float
    conditions: Conditions
    remaining_step_count: int
    commit_seconds: float  # The duration of the latest commit. A change waits for another one.
    # As they were trained, after late hosts passed some to others. Empty means those of the plan.
    micro_batch_counts: tuple[int, ...] = ()


@dataclasses.dataclass
class Candidate:
    result: PlanResult
    move_seconds: float
    # Per later window: its duration, its step time, and the fraction of that which would be saved.
    observations: list[tuple[float, float, float]] = dataclasses.field(default_factory=list)
    # Set for a plan that was replaced by the running one.
    measured_step_seconds: float | None = None
    micro_batch_counts: tuple[int, ...] = ()


@dataclasses.dataclass
class Change:
    """A change of plan that has not repaid its pause."""

    previous: Candidate
    debt_seconds: float
    is_return: bool
    step_times: list[float] = dataclasses.field(default_factory=list)


@dataclasses.dataclass
class ChangeHistory:
    unpaid_count: int = 0
    pause_seconds: float = 0.0  # Of the latest change, as measured.
    latest: Change | None = None

    def record_pause(self, seconds: float) -> None:
        self.pause_seconds = seconds
        if self.latest:
            self.latest.debt_seconds = seconds


def predict_step_seconds(
    profile: AccessProfile, plan: Plan, micro_batch_counts: tuple[int, ...] = ()
) -> float:
    """Return the time of a step between commits."""
    counts = micro_batch_counts or plan.micro_batch_counts
    estimate = estimate_plan(profile.replace_cluster(micro_batch_counts=counts), plan)
    return estimate.step_seconds - estimate.commit_seconds


def compute_move_seconds(profile: AccessProfile, plan: Plan, running: Plan) -> float:
    moved_bytes = compute_moved_bytes(profile, plan, running, range(plan.host_count))
    # The receiver of a shard also commits it again.
    return 2 * float((moved_bytes / profile.link_rates).max())


def search_candidate(
    profile: AccessProfile, running: Plan, step_count: float, has_new_statistics: bool
) -> PlanResult | None:
    """Return the plan that finishes `step_count` steps first, counting the moves of its shards."""
    tables, pool_row_count = running.embedding_tables, running.relocation_pool_row_count
    variants = profile.list_share_variants()
    results = [rebalance_plan(variant, tables, pool_row_count) for variant in variants]
    times = [result.estimate.step_seconds if result else np.inf for result in results]
    variant = variants[int(np.argmin(times))]
    results.append(complete_plan(variant, tables))
    if has_new_statistics:
        results.append(rebalance_plan(variant, revise_schemes(variant, running), pool_row_count))
    with contextlib.suppress(InfeasiblePlanError):
        results.append(search_best_plan(variant, is_quick=True))
    memory_limits = [host.memory_bytes for host in profile.cluster.hosts]
    return min(
        (
            result
            for result in filter(None, results)
            if np.less_equal([h.memory_bytes for h in result.estimate.hosts], memory_limits).all()
        ),
        key=lambda result: (
            step_count * result.estimate.step_seconds
            + MIN_PAYOFF_FACTOR * compute_move_seconds(profile, result.plan, running)
        ),
        default=None,
    )


class PlanReview:
    """Follows the windows of `running`, which was planned for `profile` with `correction`."""

    def __init__(
        self,
        profile: AccessProfile,
        running: PlanResult,
        correction: Correction,
        history: ChangeHistory,
        search: Callable[[AccessProfile, Plan, float, bool], PlanResult | None] = search_candidate,
    ) -> None:
        self.profile, self._running, self._history, self._search = profile, running, history, search
        self._candidate: Candidate | None = None
        self._link_bytes = np.array(
            [max(host.sent_bytes, host.received_bytes, 1.0) for host in running.estimate.hosts]
        )
        hosts = profile.cluster.hosts
        factors = np.transpose([(host.speed_factor, host.link_factor) for host in hosts])
        self._searched = Conditions(correction, *factors)
        # A plan that a review has just chosen needs no second search.
        self._search_countdown = (
            SEARCH_WINDOW_COUNT if history.latest else FIRST_SEARCH_WINDOW_COUNT
        )
        self._has_new_statistics = False

    def replace_profile(self, profile: AccessProfile) -> None:
        """The statistics of the input have changed."""
        self.profile, self._candidate, self._has_new_statistics = profile, None, True

    def add_window(self, window: Window) -> PlanResult | None:
        """Return the plan to which the job must change now."""
        cluster = window.conditions.apply_factors(self.profile.cluster)
        cluster = correct_cluster(cluster, window.conditions.correction)
        profile = dataclasses.replace(self.profile, cluster=cluster)
        if self._history.latest:
            self._settle_change(self._history.latest, profile, window)
        if self._candidate:
            self._validate_candidate(self._candidate, profile, window)
        if self._is_search_due(window):
            self._search_candidate(profile, window)
        elif self._candidate and self._decide_change(self._candidate, window):
            return self._candidate.result
        return None

    def _predict_running(self, profile: AccessProfile, window: Window) -> float:
        return predict_step_seconds(profile, self._running.plan, window.micro_batch_counts)

    def _predict_ratio(self, profile: AccessProfile, plan: Plan, window: Window) -> float:
        """Return the step time of `plan` relative to that of the running plan.

        The steps also balance hosts by themselves, so they may be faster than predicted.
        """
        running_seconds = self._predict_running(profile, window)
        is_overestimated = running_seconds > MAX_OVERESTIMATE_FACTOR * window.step_seconds
        has_slow_cpu = window.conditions.speed_factors.min() < 1
        if is_overestimated or has_slow_cpu:
            bare = dataclasses.replace(profile, cluster=remove_overheads(profile.cluster))
            bare_seconds = self._predict_running(bare, window)
            # The steps wait for a penalized CPU, even if the prediction is mostly overheads.
            if has_slow_cpu and running_seconds > MAX_OVERESTIMATE_FACTOR * bare_seconds:
                return predict_step_seconds(bare, plan) / bare_seconds
            if is_overestimated:  # Unexplained time is common to all plans.
                common_seconds = max(window.step_seconds - bare_seconds, 0.0)
                return (predict_step_seconds(bare, plan) + common_seconds) / window.step_seconds
        return predict_step_seconds(profile, plan) / min(running_seconds, window.step_seconds)

    def _settle_change(self, change: Change, profile: AccessProfile, window: Window) -> None:
        """Credit the time that is both measured and explained by the change."""
        previous, history = change.previous, self._history
        assert previous.measured_step_seconds
        ratio = previous.measured_step_seconds / window.step_seconds
        seconds = predict_step_seconds(profile, previous.result.plan, previous.micro_batch_counts)
        ratio = min(ratio, seconds / self._predict_running(profile, window))
        change.debt_seconds -= (ratio - 1) * window.seconds
        change.step_times.append(window.step_seconds)
        if change.debt_seconds <= 0:
            history.unpaid_count, history.latest = max(history.unpaid_count - 2, 0), None
        elif len(change.step_times) % SLOWDOWN_WINDOW_COUNT == 0:
            # The commit of the moved shards delays some of the windows.
            step_seconds = float(np.quantile(change.step_times[-SLOWDOWN_WINDOW_COUNT:], 0.25))
            if step_seconds >= previous.measured_step_seconds:
                history.latest = None
            if (
                step_seconds > MAX_SLOWDOWN * previous.measured_step_seconds
                and not change.is_return
            ):
                gain = 1 - previous.measured_step_seconds / step_seconds
                previous.observations = [
                    (SLOWDOWN_WINDOW_COUNT * window.seconds, step_seconds, gain)
                ]
                self._candidate = previous

    def _compute_imbalance(self, conditions: Conditions) -> float:
        rates = conditions.link_factors
        return float((self._link_bytes / rates).max() * rates.sum() / self._link_bytes.sum())

    def _is_search_due(self, window: Window) -> bool:
        old, new = self._searched, window.conditions
        old_speeds, new_speeds = (
            np.append(each.speed_factors, each.correction.cpu_factor / each.correction.byte_factor)
            for each in (old, new)
        )
        self._search_countdown -= 1
        # A candidate from the first window of a slowdown underestimates it.
        imbalance_factor = SEARCH_IMBALANCE_FACTOR ** (0.5 if self._candidate else 1)
        is_due = (
            self._has_new_statistics
            or self._search_countdown <= 0
            or self._compute_imbalance(new) > imbalance_factor * self._compute_imbalance(old)
            or np.abs(np.log(new_speeds / old_speeds)).max() > np.log(SEARCH_SPEED_FACTOR)
        )
        remaining_seconds = window.remaining_step_count * window.step_seconds
        if not is_due or remaining_seconds < MIN_PAYOFF_FACTOR * self._estimate_pause(window):
            return False
        self._searched, self._search_countdown = new, SEARCH_WINDOW_COUNT
        return True

    def _search_candidate(self, profile: AccessProfile, window: Window) -> None:
        running = self._running.plan
        lasting_seconds = SEARCH_WINDOW_COUNT * window.seconds
        step_count = min(window.remaining_step_count, lasting_seconds / window.step_seconds)
        result = self._search(profile, running, step_count, self._has_new_statistics)
        self._has_new_statistics = False
        if result and self._predict_ratio(profile, result.plan, window) < 1 - MIN_RELATIVE_GAIN:
            # The gains of a replaced candidate show for how long the imbalance has lasted.
            observations = self._candidate.observations if self._candidate else []
            move_seconds = compute_move_seconds(profile, result.plan, running)
            self._candidate = Candidate(result, move_seconds, observations)

    def _estimate_pause(self, window: Window, move_seconds: float = 0.0) -> float:
        estimate, cluster = self._running.estimate, self.profile.cluster
        rates = window.conditions.link_factors * cluster.link.bytes_per_second
        rates /= window.conditions.correction.byte_factor
        step_seconds = ([host.commit_bytes for host in estimate.hosts] / rates).max()
        commit_seconds = step_seconds * estimate.commit_interval_seconds / estimate.step_seconds
        seconds = GENERATION_CHANGE_SECONDS + max(commit_seconds, window.commit_seconds)
        return max(seconds + move_seconds, self._history.pause_seconds)

    def _validate_candidate(
        self, candidate: Candidate, profile: AccessProfile, window: Window
    ) -> None:
        if candidate.measured_step_seconds:
            ratio = candidate.measured_step_seconds / window.step_seconds
        else:
            ratio = self._predict_ratio(profile, candidate.result.plan, window)
        candidate.observations.append((window.seconds, window.step_seconds, 1 - ratio))

    def _decide_change(self, candidate: Candidate, window: Window) -> bool:
        """Return whether the job changes to `candidate`, and drop it if it gains too little."""
        if len(candidate.observations) < MIN_VALIDATION_WINDOW_COUNT:
            return False
        durations, step_times, gains = np.transpose(candidate.observations)
        gain, history = float(np.average(gains, weights=durations)), self._history
        if min(gain, gains[-MIN_VALIDATION_WINDOW_COUNT:].max()) < MIN_RELATIVE_GAIN:
            self._candidate = None
            return False
        lasting_seconds = min(
            PERSISTENCE_FACTOR * durations.sum() / UNPAID_CHANGE_FACTOR**history.unpaid_count,
            window.remaining_step_count * window.step_seconds,
        )
        pause_seconds = self._estimate_pause(window, candidate.move_seconds)
        if gain * lasting_seconds < MIN_PAYOFF_FACTOR * pause_seconds:
            return False
        previous = Candidate(
            self._running, candidate.move_seconds, [], float(np.median(step_times))
        )
        previous.micro_batch_counts = window.micro_batch_counts
        history.latest = Change(previous, pause_seconds, bool(candidate.measured_step_seconds))
        history.unpaid_count += 1
        return True
