"""A timeline of one host's steps in the Trace Event Format, which Perfetto opens."""

import contextlib
import json
import os
import time
from collections import defaultdict, deque
from collections.abc import Iterator
from pathlib import Path

TRACE_DIRECTORY_VARIABLE = "SHARDEMBED_TRACE_DIRECTORY"
MAX_SPAN_COUNT = 100_000


class Tracer:
    """Keeps the latest spans if TRACE_DIRECTORY_VARIABLE is set, and otherwise does nothing."""

    def __init__(self, host_index: int) -> None:
        self._host_index = host_index
        self._directory = os.environ.get(TRACE_DIRECTORY_VARIABLE)
        self._spans: deque[tuple[float, float, str, str]] = deque(maxlen=MAX_SPAN_COUNT)

    def add_span(self, track: str, name: str, seconds: float, start_time: float = 0.0) -> None:
        """Record a span. Without a `start_time`, it has just ended."""
        if self._directory:
            self._spans.append((start_time or time.time() - seconds, seconds, track, name))

    @contextlib.contextmanager
    def measure_span(self, track: str, name: str) -> Iterator[None]:
        start_time = time.perf_counter()
        yield
        self.add_span(track, name, time.perf_counter() - start_time)

    def write_file(self) -> None:
        """Write `host-N.json`. Overlapping spans of a track go on separate rows."""
        if not self._directory:
            return
        events, row_ends = [], defaultdict[str, list[float]](list)
        for start, seconds, track, name in sorted(self._spans):
            ends = row_ends[track]
            row = next((row for row, end in enumerate(ends) if end <= start), len(ends))
            ends[row : row + 1] = [start + seconds]
            identity = {"pid": f"host {self._host_index}", "tid": f"{track} {row}", "name": name}
            events.append(identity | {"ph": "X", "ts": 1e6 * start, "dur": 1e6 * seconds})
        path = Path(self._directory, f"host-{self._host_index}.json")
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(json.dumps(events))
