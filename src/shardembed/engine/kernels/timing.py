"""The clock of the workers, and the spans of a trace."""

import time

from shardembed.engine.kernels.state import ENGINE, SPAN, SPAN_COUNT
from shardembed.jit.atomics import add_atomically
from shardembed.jit.compilation import inline_kernel
from shardembed.jit.records import Record, locate_field, view_element, view_record
from shardembed.jit.system_calls import call_clock_gettime

CLOCK_MONOTONIC = time.CLOCK_MONOTONIC


@inline_kernel
def read_clock(worker: Record) -> int:
    """Return `time.monotonic_ns()`."""
    call_clock_gettime(CLOCK_MONOTONIC, locate_field(worker, "seconds"))
    return worker.seconds * 10**9 + worker.nanoseconds


@inline_kernel
def end_span(worker: Record, node_index: int, iteration: int) -> int:
    """Return the nanoseconds since `worker.start_time`, and advance that time."""
    engine, start_time = view_record(worker.engine, ENGINE), worker.start_time
    worker.start_time = read_clock(worker)
    if engine.spans:
        index = add_atomically(locate_field(engine, "span_count"), 1)
        span = view_element(engine.spans, index % SPAN_COUNT, SPAN)
        span.worker, span.node, span.iteration = worker.index, node_index, iteration
        span.start_time, span.stop_time = start_time, worker.start_time
    return worker.start_time - start_time
