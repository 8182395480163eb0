"""Summarize one case of run.py as JSON.

Usage: python -m benchmarks.multihost.report results/*/CASE.json.gz

Rates are measured per generation, between its first and last `progress` event, so they include
the commits in that time but not the start or the final commit.
"""

import collections
import gzip
import json
import sys
from pathlib import Path

import numpy as np

STEP_FIELDS = ("read_wait", "compute", "exchange_wait", "commit_wait")


def select_events(record: dict, name: str, start: float = 0, stop: float = np.inf) -> list[dict]:
    return [e for e in record["events"] if e["event"] == name and start <= e["time"] < stop]


def compute_rates(records: list[dict], field: str, start: float, stop: float) -> np.ndarray:
    """Return each host's increase per second of a resource counter."""
    increases = []
    for record in records:
        times, values = np.array([(s["time"], s[field]) for s in record["resources"]]).T
        increases.append(np.diff(np.interp([start, stop], times, values))[0])
    return np.array(increases) / (stop - start)


def summarize_generation(records: list[dict], started: dict, stop_time: float) -> dict:
    result = {key: started[key] for key in ("generation", "step", "host_count")}
    series = [select_events(record, "progress", started["time"], stop_time) for record in records]
    # The step stops rising while the hosts wait for a lost host.
    progress = list({event["step"]: event for event in reversed(max(series, key=len))}.values())
    if len(progress) < 3:
        return result
    first, last = progress[-1], progress[1]
    start, stop = first["time"], last["time"]
    members = [record for record, events in zip(records, series, strict=True) if events]
    result["step_count"] = last["step"] - first["step"]
    result["step_seconds"] = (stop - start) / result["step_count"]
    result["samples_per_second"] = (last["sample_count"] - first["sample_count"]) / (stop - start)
    loads = {
        "sent_mb_per_second": compute_rates(members, "sent_bytes", start, stop) / 1e6,
        "received_mb_per_second": compute_rates(members, "received_bytes", start, stop) / 1e6,
        "cpu_busy_fraction": 1 - compute_rates(members, "idle_seconds", start, stop),
    }
    for field in (f"{name}_seconds" for name in STEP_FIELDS):
        loads[field] = np.array([events[-1][field] for events in series if events])
    return result | {
        name: {"mean": values.mean(), "max": values.max()} for name, values in loads.items()
    }


def summarize_case(records: list[dict]) -> dict:
    launch_time = min(record["resources"][0]["time"] for record in records)
    starts: dict[int, dict] = {}
    timeline: dict[tuple, dict] = {}
    for event in sorted((e for r in records for e in r["events"]), key=lambda e: e["time"]):
        if event["event"] == "training_started":
            starts[event["generation"]] = event  # That of the last host.
        elif event["event"] == "step_committed":
            timeline.setdefault(("commit", event["step"]), event)
        elif event["event"] == "training_paused":
            timeline.setdefault(("pause", len(starts)), event)
        elif event["event"] in ("phase_started", "plan_chosen", "waiting"):
            timeline[event["event"], event["time"]] = event
    stop_times = [*(event["time"] for event in starts.values()), np.inf][1:]
    finished = [event for record in records for event in select_events(record, "job_finished")]
    return {
        "cpus": collections.Counter(f"{r['core_count']} x {r['cpu']}" for r in records),
        "launch_time": launch_time,
        "launch_spread_seconds": max(r["resources"][0]["time"] for r in records) - launch_time,
        "max_memory_mib": max(s["memory_mib"] for r in records for s in r["resources"]),
        "timeline": [
            event | {"time": round(event["time"] - launch_time, 1)}
            for event in sorted([*timeline.values(), *starts.values()], key=lambda e: e["time"])
        ],
        "generations": [
            summarize_generation(records, started, stop_time)
            for started, stop_time in zip(starts.values(), stop_times, strict=False)
        ],
        "summary": finished[0]["summary"] if finished else None,
    }


if __name__ == "__main__":
    paths = map(Path, sys.argv[1:])
    print(json.dumps(summarize_case([json.loads(gzip.decompress(p.read_bytes())) for p in paths])))
