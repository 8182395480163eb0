"""Print the pauses, commits and retained throughput of one job from the event logs of its hosts.

    python -m benchmarks.multihost.fault_report */results/events.jsonl

The logs are those of run_faults.py. The quiet rate is that before the first fault, commits
included. A fault costs the time until the next one, less its net new steps at the quiet rate.
"""

import itertools
import json
import sys
from pathlib import Path

import numpy as np

# The quiet rate omits this time after the first step.
WARM_UP_SECONDS = 10
# Hosts log their progress at different times.
PROGRESS_AGE_SECONDS = 2.5


def select_events(
    events: list[dict], name: str, start: float = 0, stop: float = np.inf
) -> list[dict]:
    return [event for event in events if event["event"] == name and start <= event["time"] < stop]


def describe_pause(events: list[dict], pause: dict, start: dict) -> str:
    def format_delay(selected: list[dict]) -> str:
        return f"{selected[0]['time'] - pause['time']:.1f}" if selected else "never"

    phases = select_events(events, "phase_started", pause["time"], start["time"])
    restoring = [event for event in phases if event["phase"] == "restoring"][-1:]
    restores = select_events(events, "shards_restored", pause["time"], start["time"])
    first_steps = select_events(events, "first_step_finished", start["time"])
    loads = np.percentile([event["load_seconds"] for event in restores], (50, 100))
    return (
        f"restore at {format_delay(restoring)} s "
        f"(connect {max(event['connect_seconds'] for event in restores):.1f}, "
        f"load p50 {loads[0]:.1f}, max {loads[1]:.1f}), start at {format_delay([start])}, "
        f"first step at {format_delay(first_steps)}; "
        f"{start['host_count']} hosts replay {pause['step'] - start['step']} steps; "
        f"{pause['reason'][:70]}"
    )


def print_report(events: list[dict]) -> None:
    # The first host's event of each generation and commit.
    starts = {e["generation"]: e for e in reversed(select_events(events, "training_started"))}
    commits = {e["step"]: e for e in reversed(select_events(events, "step_committed"))}
    origin = select_events(events, "first_step_finished")[0]["time"]
    previous_time = origin
    for _, start in sorted(starts.items())[1:]:
        # A suspended host logs its pause when it resumes, possibly during a later generation.
        latest = select_events(events, "progress", previous_time, start["time"])
        earliest_time = max([previous_time, *(event["time"] - 10 for event in latest)])
        if pauses := select_events(events, "training_paused", earliest_time, start["time"]):
            print(f"{pauses[0]['time'] - origin:6.1f} {describe_pause(events, pauses[0], start)}")
        previous_time = start["time"]
    print(
        "commits (time:step)", *(f"{commits[s]['time'] - origin:.0f}:{s}" for s in sorted(commits))
    )
    print("last digest", commits[max(commits)]["model_digest"])
    print(
        "commit seconds (cost/busy/idle)",
        *(
            f"{e['cost_seconds']:.1f}/{e['busy_seconds']:.0f}/{e['idle_seconds']:.0f}"
            for e in select_events(events, "commit_cost")
        ),
    )
    print_fault_costs(events, origin)


def print_fault_costs(events: list[dict], origin: float) -> None:
    def get_step(time: float) -> int:
        """Return the step that the job had reached at `time`, which a rollback lowers."""
        latest = select_events(events, "progress", time - PROGRESS_AGE_SECONDS, time)
        return max(e["step"] for e in latest or select_events(events, "progress", stop=time)[-1:])

    faults = select_events(events, "fault_injected")
    times = [event["time"] for event in (*faults, select_events(events, "schedule_finished")[0])]
    start_time = origin + WARM_UP_SECONDS
    rate = (get_step(times[0]) - get_step(start_time)) / (times[0] - start_time)
    for fault, (start, stop) in zip(faults, itertools.pairwise(times), strict=True):
        lost_seconds = stop - start - (get_step(stop) - get_step(start)) / rate
        exits = select_events(events, "agent_exited", start, stop)
        print(
            f"{start - origin:6.1f} {fault['kind']} on {fault['address']}"
            + " (the coordinator)" * fault["is_coordinator"]
            + f": {lost_seconds:.0f} s lost",
            *(f"; exit after {event['time'] - start:.1f} s" for event in exits),
        )
    print(f"quiet: {rate:.3f} steps/s over {times[0] - start_time:.0f} s")
    if faults:
        fault_rate = (get_step(times[-1]) - get_step(times[0])) / (times[-1] - times[0])
        print(f"under faults: {fault_rate:.3f} steps/s, {fault_rate / rate:.1%} of the quiet rate")


if __name__ == "__main__":
    # A power loss can leave zero bytes before a line.
    lines = [
        line.rpartition("\0")[2]
        for path in sys.argv[1:]
        for line in Path(path).read_text().splitlines()
    ]
    print_report(sorted(map(json.loads, lines), key=lambda event: event["time"]))
