"""Print the pauses, commits and retained throughput of one job from the event logs of its hosts.

    python -m benchmarks.multihost.fault_report state/*/events.jsonl

The fault-free rate is that before the first fault, commits included. The rate under faults counts
the steps from the first fault to the last event.
"""

import json
import sys
from pathlib import Path

import numpy as np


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
    progress = select_events(events, "progress")
    faults = [
        event for event in select_events(events, "training_paused", origin) if event["is_fault"]
    ]
    first, last = (faults or progress[-1:])[0], progress[-1]
    rate = (first["step"] - starts[min(starts)]["step"] - 1) / (first["time"] - origin)
    costs = select_events(events, "commit_cost")
    print(
        "commit seconds (cost/busy/idle)",
        *(
            f"{e['cost_seconds']:.1f}/{e['busy_seconds']:.0f}/{e['idle_seconds']:.0f}"
            for e in costs
        ),
    )
    print(f"fault-free: {rate:.3f} steps/s over {first['time'] - origin:.0f} s")
    if costs := select_events(costs, "commit_cost", stop=first["time"]):
        total = {key: sum(event[key] for event in costs) for key in costs[0] if key != "event"}
        step_count = total["busy_step_count"] + total["idle_step_count"]
        useful_seconds = step_count * total["idle_seconds"] / max(1, total["idle_step_count"])
        seconds = total["busy_seconds"] + total["idle_seconds"]
        print(f"commits cost {1 - useful_seconds / seconds:.1%} of {seconds:.0f} s")
    if faults:
        seconds = last["time"] - first["time"]
        share = (last["step"] - first["step"]) / seconds / rate
        print(f"under faults: {share:.1%} of that rate over {seconds:.0f} s")


if __name__ == "__main__":
    # A power loss can leave zero bytes before a line.
    lines = [
        line.rpartition("\0")[2]
        for path in sys.argv[1:]
        for line in Path(path).read_text().splitlines()
    ]
    print_report(sorted(map(json.loads, lines), key=lambda event: event["time"]))
