"""Sums the spans of a job's trace into core microseconds per sample."""

import collections
import json
from pathlib import Path
from typing import Any

import numpy as np

WARMUP_STEP_COUNT = 3
MIN_MICROSECONDS = 0.5
MODEL_TASK_NAMES = ("micro_batch", "sum_dense_gradients")
TIME_POINT_COUNT = 20_000

Span = dict[str, Any]


def count_running(spans: list[Span], times: np.ndarray) -> np.ndarray:
    starts = np.sort([span["ts"] for span in spans])
    stops = np.sort([span["ts"] + span["dur"] for span in spans])
    return starts.searchsorted(times) - stops.searchsorted(times)


def split_idle_time(traces: list[list[Span]], times: np.ndarray, core_count: int) -> dict:
    """Return the mean number of idle workers at `times`, by where the model's tasks then run."""
    has_model_task = [
        count_running([s for s in trace if s["name"].endswith(MODEL_TASK_NAMES)], times) > 0
        for trace in traces
    ]
    worker_count, on_any_host = core_count // len(traces), np.any(has_model_task, axis=0)
    counts: collections.Counter[str] = collections.Counter()
    for trace, on_host in zip(traces, has_model_task, strict=True):
        idle_counts = np.maximum(worker_count - count_running(trace, times), 0)
        counts["idle for own host"] += np.mean(idle_counts * on_host)
        counts["idle for other hosts"] += np.mean(idle_counts * (on_any_host & ~on_host))
        counts["idle for exchange"] += np.mean(idle_counts * ~on_any_host)
    return counts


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
    points = np.linspace(times[0], times[-1], TIME_POINT_COUNT)
    for name, count in split_idle_time(traces, points, core_count).items():
        totals[name] = total * float(count) / core_count
    return {f"us {name}": us for name, us in totals.most_common() if us >= MIN_MICROSECONDS}
