"""Sums the spans of a job's trace into core microseconds per sample."""

import collections
import json
from pathlib import Path

WARMUP_STEP_COUNT = 3
MIN_MICROSECONDS = 0.5


def summarize_trace(trace_directory: Path, batch_size: float, core_count: int) -> dict[str, float]:
    """Return the time of each task name over the whole steps that all hosts' traces contain."""
    traces = [json.loads(path.read_text()) for path in trace_directory.iterdir()]
    first_time = max(min(span["ts"] for span in trace) for trace in traces)
    spans = sorted((span for trace in traces for span in trace), key=lambda span: -span["ts"])
    start_times = {s["args"]["iteration"]: s["ts"] for s in spans if "micro_batch" in s["name"]}
    times = sorted(time for time in start_times.values() if time >= first_time)
    if len(times := times[WARMUP_STEP_COUNT:]) < 2:
        return {}
    sample_count = (len(times) - 1) * batch_size
    totals: collections.Counter[str] = collections.Counter()
    for span in spans:
        if times[0] <= span["ts"] < times[-1]:
            totals[span["name"]] += span["dur"] / sample_count
    total = (times[-1] - times[0]) * core_count / sample_count
    totals.update(total=total, idle=total - totals.total())
    return {f"us {name}": us for name, us in totals.most_common() if us >= MIN_MICROSECONDS}
