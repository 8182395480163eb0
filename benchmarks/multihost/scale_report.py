"""Print the launch, the quiet time, each fault and the digests of runs on a large cluster.

    python -m benchmarks.multihost.scale_report --reference digests.txt STAGE.jsonl.gz ...

Each file has the events of one run of run_faults.py, as rendezvous.py collects them. The digests
are the output of reference_digests.py.
"""

import argparse
import gzip
import itertools
import json
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from shardembed.cluster.common.step_recorder import SLOW_STEP_SECONDS

MAX_LAUNCH_SECONDS = 45
MAX_ADOPTION_PAUSE_SECONDS, MAX_ADOPTION_COMMIT_SECONDS = 3, 30
MAX_RECOVERY_SECONDS = 40
# The rates omit this time after the first step, in which the first review can change the plan.
WARM_UP_SECONDS = 25
# A change of plan is judged by the rates in up to this time before and after it.
COMPARED_SECONDS = 60
# The hosts of one fault record it within this time.
FAULT_SPREAD_SECONDS = 5
CLOCK_SKEW_SECONDS = 1


def format_verdict(is_met: bool) -> str:
    return "MET   " if is_met else "MISSED"


class Run:
    def __init__(self, path: Path) -> None:
        self._events: defaultdict[str, list[dict]] = defaultdict(list)
        with gzip.open(path) as lines:
            for event in sorted(map(json.loads, lines), key=lambda event: event["time"]):
                self._events[event["event"]].append(event)
        self.end_time = (self.select_events("schedule_finished") or [event])[0]["time"]
        self.end_time -= CLOCK_SKEW_SECONDS

    def select_events(self, name: str, start: float = 0, stop: float = np.inf) -> list[dict]:
        return [event for event in self._events[name] if start <= event["time"] < stop]

    def find_first_step_time(self, start: float) -> float:
        """Return when the last host finished the first step of the next generation with one."""
        if not (steps := self.select_events("first_step_finished", start)):
            return np.inf
        later_starts = self.select_events("training_started", steps[0]["time"] + 1e-3)
        generation = self.select_events("training_started", stop=steps[0]["time"])[-1]["generation"]
        stop = next((e["time"] for e in later_starts if e["generation"] > generation), np.inf)
        return self.select_events("first_step_finished", start, stop)[-1]["time"]

    def compute_rate(self, field: str, start: float, stop: float) -> float:
        """Return the increase per second of a field of `progress` events, pauses included."""
        by_value = {e[field]: e["time"] for e in self.select_events("progress", start, stop)[::-1]}
        if len(values := sorted(by_value)[1:]) < 2:
            return np.nan
        return (values[-1] - values[0]) / (by_value[values[-1]] - by_value[values[0]])

    def compute_longest_step(self, start: float, stop: float) -> float:
        """Return the longest logged step, or the duration up to which a step is not logged."""
        means = [event["step_seconds"] for event in self.select_events("progress", start, stop)]
        steps = [e["step_seconds"] for e in self.select_events("slow_step_finished", start, stop)]
        return max([max(means, default=np.inf) + SLOW_STEP_SECONDS, *steps])

    def compute_host_rates(self, field: str, start: float, stop: float) -> dict[str, float]:
        """Return each host's increase per second of a field of `resources` events."""
        samples = defaultdict(list)
        for event in self.select_events("resources"):
            samples[event["host"]].append((event["time"], event[field]))
        return {
            host: np.diff(np.interp([start, stop], *np.array(each).T))[0] / (stop - start)
            for host, each in samples.items()
        }

    def list_faults(self) -> list[list[dict]]:
        faults: list[list[dict]] = []
        for event in self.select_events("fault_injected"):
            if not faults or event["time"] > faults[-1][0]["time"] + FAULT_SPREAD_SECONDS:
                faults.append([])
            faults[-1].append(event)
        return faults

    def describe_timeline(self, start: float, stop: float) -> str:
        """Return the median and the last host's time of each kind of event, after `start`."""
        parts = []
        for name in ("agent_started", "input_listed", "worker_started", "shards_restored"):
            events = self.select_events(name, start, stop)
            if times := list({e["host"]: e["time"] - start for e in reversed(events)}.values()):
                parts.append((max(times), f"{name} {np.median(times):.1f}/{max(times):.1f}"))
        for name in ("coordinator_elected", "generation_adopted", "phase_started"):
            for event in self.select_events(name, start, stop):
                seconds = event["time"] - start
                parts.append((seconds, f"{event.get('phase', name)} {seconds:.1f}"))
        return "       " + ", ".join(text for _, text in sorted(parts))


def print_launch(run: Run) -> float:
    """Return the time of the first step."""
    times = {event["host"]: event["time"] for event in run.select_events("agent_launched")[::-1]}
    launch_time = max(times.values())
    step_time = run.find_first_step_time(launch_time)
    print(
        format_verdict(step_time - launch_time <= MAX_LAUNCH_SECONDS),
        f"launch of {len(times)} agents within {launch_time - min(times.values()):.1f} s:",
        f"first step {step_time - launch_time:.1f} s after the last",
    )
    print(run.describe_timeline(launch_time, step_time))
    return step_time


def print_plan_changes(run: Run, start: float, stop: float) -> bool:
    """Return whether each change of plan or members repaid its pause within ten minutes."""
    requests = run.select_events("stop_requested", start, stop)
    times, has_paid = [event["time"] for event in requests], []
    for request, next_time in zip(requests, [*times[1:], stop], strict=False):
        resume_time = run.find_first_step_time(request["time"])
        earliest_time = max(start, request["time"] - COMPARED_SECONDS)
        before = run.compute_rate("step", earliest_time, request["time"])
        after = run.compute_rate(
            "step", resume_time, min(next_time, resume_time + COMPARED_SECONDS)
        )
        pauses = run.select_events("training_paused", request["time"], resume_time)
        pause_seconds = resume_time - (pauses[0] if pauses else request)["time"]
        has_paid.append((after / before - 1) * 600 > pause_seconds)
        print(
            f"       {request['reason']}: pause {pause_seconds:.1f} s,",
            f"{before:.3f} steps/s before, {after:.3f} after",
        )
        start = resume_time
    return all(has_paid)


def print_quiet_time(run: Run, start: float, stop: float) -> None:
    pauses = [e for e in run.select_events("training_paused", start, stop) if e["is_fault"]]
    elections = run.select_events("coordinator_elected", start, stop)
    stragglers = run.select_events("straggler_found", start, stop)
    has_paid = print_plan_changes(run, start, stop)
    print(
        format_verdict(has_paid and not (pauses or elections or stragglers)),
        f"{stop - start:.0f} quiet seconds: {len({e['step'] for e in pauses})} recoveries,",
        f"{len(elections)} elections, {len(stragglers)} stragglers,",
        f"{len(run.select_events('stop_requested', start, stop))} changes of plan",
    )
    for event in pauses[:1]:
        print(f"       at {event['time'] - start:.0f} s: {event['reason']}")
    for event in stragglers[:10]:
        idle = run.compute_host_rates("idle_seconds", event["time"] - 10, event["time"])
        print(
            f"       at {event['time'] - start:.0f} s: {event['name']}, {event['resource']}",
            f"{event['slowdown']:.1f} times slower. It was {idle[event['name']]:.0%} idle,",
            f"and the median host {np.median([*idle.values()]):.0%}",
        )
    start += WARM_UP_SECONDS
    sample_rate = run.compute_rate("sample_count", start, stop)
    commit_bytes = sum(e["commit_bytes"] for e in run.select_events("step_committed", start, stop))
    commit_kilobytes = commit_bytes / (stop - start) / sample_rate / 1e3
    sent_kilobytes = (
        sum(run.compute_host_rates("sent_bytes", start, stop).values()) / sample_rate / 1e3
    )
    plan = run.select_events("plan_chosen", stop=stop)[-1]
    print(
        f"       {sample_rate:,.0f} samples/s. kB per sample:",
        f"{sent_kilobytes - commit_kilobytes:.0f} on the interfaces, besides",
        f"{commit_kilobytes:.0f} of commits;",
        f"{plan['exchange_bytes_per_sample'] / 1e3:.0f} predicted for {plan['table_routes']}.",
        f"Peak memory {max(e['memory_mib'] for e in run.select_events('resources')):,} MiB",
    )


def print_fault(run: Run, events: Sequence[dict], stop: float) -> None:
    kind, start = events[0]["kind"], events[0]["time"]
    generations = {e["generation"]: e for e in run.select_events("training_started", start, stop)}
    if kind.endswith("coordinator"):
        # A commit that the predecessor had in flight does not count.
        election_time = min(
            [stop, *(e["time"] for e in run.select_events("coordinator_elected", start))]
        )
        commits = run.select_events("step_committed", election_time, stop)
        commit_seconds = commits[0]["time"] - start if commits else np.inf
        pause_seconds = run.compute_longest_step(start, stop)
        is_fast = pause_seconds <= MAX_ADOPTION_PAUSE_SECONDS
        print(
            format_verdict(
                is_fast and commit_seconds <= MAX_ADOPTION_COMMIT_SECONDS and not generations
            ),
            f"{kind}: {len(generations)} new generations, no step above {pause_seconds:.1f} s,",
            f"next commit after {commit_seconds:.1f} s",
        )
    else:
        seconds = run.find_first_step_time(start) - start
        print(
            format_verdict(seconds <= MAX_RECOVERY_SECONDS),
            f"{kind} on {len(events)} hosts: next step after {seconds:.1f} s. Generations of",
            [event["host_count"] for event in generations.values()],
            "hosts",
        )
    print(run.describe_timeline(start, min(stop, run.find_first_step_time(start))))
    print_plan_changes(run, start, stop)


def print_digests(run: Run, reference: dict[int, str]) -> None:
    commits = {(e["step"], e["model_digest"]) for e in run.select_events("step_committed")}
    results = Counter(
        "equal"
        if reference.get(step) == digest
        else "DIFFERENT"
        if step in reference
        else "unknown"
        for step, digest in commits
        if step
    )
    print(
        format_verdict(set(results) == {"equal"}),
        f"digests of the commits up to step {max(commits, default=[0])[0]}: {dict(results)}",
    )


def print_run(run: Run, reference: dict[int, str]) -> None:
    step_time, faults = print_launch(run), run.list_faults()
    if step_time == np.inf:
        print("       last waits:", *(e["reason"] for e in run.select_events("waiting")[-3:]))
    else:
        times = [*(events[0]["time"] for events in faults), run.end_time]
        print_quiet_time(run, step_time, times[0])
        for events, (_, stop) in zip(faults, itertools.pairwise(times), strict=True):
            print_fault(run, events, stop)
        print_digests(run, reference)
    for event in run.select_events("agent_stopped", stop=run.end_time - FAULT_SPREAD_SECONDS)[:5]:
        print("       an agent exited:", event)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--reference", type=Path, required=True)
    parser.add_argument("runs", type=Path, nargs="+")
    arguments = parser.parse_args()
    lines = map(str.split, arguments.reference.read_text().splitlines())
    reference = {int(step): digest for step, digest, *_ in lines}
    for path in arguments.runs:
        print(path.name)
        print_run(Run(path), reference)


if __name__ == "__main__":
    main()
