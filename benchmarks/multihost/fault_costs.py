"""Splits the training time that a fault costs into its causes, from the hosts' event logs."""

import itertools
import math
import statistics
from typing import NamedTuple


class Window(NamedTuple):
    """Begins with a fault, and ends with the next. Its bounds are `progress` events."""

    kind: str
    start: dict
    stop: dict

    @property
    def seconds(self):
        return self.stop["time"] - self.start["time"]

    @property
    def step_count(self):
        return self.stop["step"] - self.start["step"]

    def list_events(self, record, name, **fields):
        events = record.list_events(name, self.start["time"], **fields)
        return [event for event in events if event["time"] <= self.stop["time"]]


def get_host_count(record, time):
    starts = record.list_events("training_started")
    return [event for event in starts if event["time"] <= time][-1]["host_count"]


def list_step_seconds(record, windows, host_count):
    return [
        event["step_seconds"]
        for window in windows
        for event in window.list_events(record, "progress")
        if get_host_count(record, event["time"]) == host_count
    ]


def compute_quiet_rates(record, windows):
    """Return the steps per second without faults and with commits, by host count.

    For a host count without a quiet window, it is scaled by the lower quartiles of the steps.
    """
    quiet_windows, rates = [window for window in windows if window.kind == "quiet"], {}
    counts = {get_host_count(record, each["time"]) for window in windows for each in window[1:]}
    for count in counts:
        if own := [w for w in quiet_windows if get_host_count(record, w.start["time"]) == count]:
            rates[count] = sum(w.step_count for w in own) / sum(w.seconds for w in own)
    quartiles = {
        count: statistics.quantiles(list_step_seconds(record, windows, count))[0]
        for count in counts
    }
    base = max(rates)
    return {count: rates[base] * quartiles[base] / quartiles[count] for count in counts} | rates


def compute_fault_cost(record, window, rates):
    """Return the seconds lost in `window` against `rates`, and their parts.

    detection: from the fault until the coordinator begins a generation, or a paused host continues.
    restore: from then until the first step of the last generation has finished, less that step.
    replay: the steps that were trained twice. other: slow steps, such as those during a repair.
    """
    fault_time = window.start["time"]
    old_count, count = (get_host_count(record, each["time"]) for each in window[1:])
    plannings = window.list_events(record, "phase_started", phase="planning")
    starts = window.list_events(record, "training_started")
    starts = [next(group) for _, group in itertools.groupby(starts, lambda e: e["generation"])]
    change = starts[-1] if starts else window.start
    lost_seconds = window.seconds - (change["step"] - window.start["step"]) / rates[old_count]
    lost_seconds -= (window.stop["step"] - change["step"]) / rates[count]
    pauses = [event for event in window.list_events(record, "training_paused") if event["step"]]
    detection_seconds = restore_seconds = replay_seconds = 0.0
    if not starts:
        slow_steps = window.list_events(record, "slow_step_finished")
        detection_seconds = max((event["step_seconds"] for event in slow_steps), default=0.0)
    elif window.kind not in ("join", "sigterm"):
        detection_seconds = plannings[0]["time"] - fault_time
    previous = window.start
    for start in starts:
        planning = next(event for event in plannings if event["time"] > previous["time"])
        first_step = record.list_events("first_step_finished", start["time"])[0]
        end_times = [event["time"] for event in plannings if event["time"] > start["time"]]
        restore_seconds += min([first_step["time"] - 1 / rates[count], *end_times])
        restore_seconds -= planning["time"]
        steps = [e["step"] for e in pauses if previous["time"] < e["time"] < start["time"]]
        replay_seconds += max(0, max([previous["step"], *steps]) - start["step"]) / rates[old_count]
        previous = start
    parts = {"detection": detection_seconds, "restore": restore_seconds, "replay": replay_seconds}
    parts |= {"other": lost_seconds - sum(parts.values()), "lost": lost_seconds}
    name = f"{window.kind} {old_count} to {count}" if count != old_count else window.kind
    return name, parts


def measure_first_commit(record, window):
    """Return the seconds from the start of the last generation until it has committed a step."""
    start = [window.start, *window.list_events(record, "training_started")][-1]
    commits = record.list_events("step_committed", start["time"])
    times = (event["time"] for event in commits if event["step"] > start["step"])
    return next(times, math.inf) - start["time"]


def format_costs(record, windows):
    """Yield the mean parts for each kind of fault, each fault's total, and the rate kept."""
    rates, costs = compute_quiet_rates(record, windows), {}
    commit_delays = {}
    fault_windows = [window for window in windows if window.kind != "quiet"]
    for window in fault_windows:
        name, parts = compute_fault_cost(record, window, rates)
        costs.setdefault(name, []).append(parts)
        commit_delays.setdefault(name, []).append(measure_first_commit(record, window))
    yield "quiet steps/s: " + ", ".join(f"{rates[n]:.2f} on {n} hosts" for n in sorted(rates))
    for name, faults in costs.items():
        means = (f"{key} {statistics.mean(each[key] for each in faults):.1f}" for key in faults[0])
        totals = " ".join(f"{parts['lost']:.1f}" for parts in faults)
        yield f"{name}: {', '.join(means)} s ({totals})"
        yield f"  first commit after {' '.join(f'{each:.1f}' for each in commit_delays[name])} s"
    if seconds := sum(window.seconds for window in fault_windows):
        lost_seconds = sum(parts["lost"] for faults in costs.values() for parts in faults)
        interval = seconds / len(fault_windows)
        yield f"rate kept: {1 - lost_seconds / seconds:.1%}, with a fault every {interval:.0f} s"
