"""Waits for sockets, replies of the agent and wake-ups, in one epoll set that all workers share.

Its events are edge-triggered, so each goes to one worker.
"""

import platform
import select

import numpy as np

from shardembed.engine.kernels.connections import RECEIVE, SEND, flush_connections, serve_connection
from shardembed.engine.kernels.scheduler import finish_task
from shardembed.engine.kernels.state import (
    AGENT_MESSAGE,
    ENGINE,
    SOCKET_SPAN,
    get_connection,
    get_instance,
    get_node,
)
from shardembed.engine.kernels.timing import end_span, read_clock
from shardembed.jit.addresses import load_word
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import Record, view_element, view_record
from shardembed.jit.system_calls import call_epoll_wait, call_read

# struct epoll_event, which only x86-64 packs. `select.epoll` puts the descriptor in its data.
EPOLL_EVENT = np.dtype(
    [("events", np.uint32), ("data", np.int64)], align=platform.machine() != "x86_64"
)
# Further events go to other workers.
EVENT_COUNT = 32
EPOLLOUT = select.EPOLLOUT
# Event sources other than connections.
WAKE_EVENT, AGENT_REPLIES = -1, -2
AGENT_MESSAGE_BYTES = AGENT_MESSAGE.itemsize


@inline_kernel
def wait_for_events(worker: Record, timeout_milliseconds: int) -> int:
    count = call_epoll_wait(worker.epoll, worker.events, EVENT_COUNT, timeout_milliseconds)
    worker.start_time = read_clock(worker)
    return max(count, 0)


@inline_kernel
def read_agent_replies(worker: Record) -> None:
    engine, reply = view_record(worker.engine, ENGINE), view_record(worker.staging, AGENT_MESSAGE)
    while call_read(worker.reply_pipe, worker.staging, AGENT_MESSAGE_BYTES) > 0:
        instance = get_instance(get_node(engine, reply.node), reply.iteration)
        instance.result, instance.result_bytes = reply.result, reply.result_bytes
        finish_task(worker, instance, 0)


@kernel
def serve_events(worker: Record, event_count: int) -> bool:
    """Send full batches and serve the result of `wait_for_events`. Return False if idle."""
    if not (event_count or worker.must_flush):
        return False
    engine = view_record(worker.engine, ENGINE)
    if worker.must_flush:
        flush_connections(worker)  # First, while the frames are in this core's cache.
    for index in range(event_count):
        event = view_element(worker.events, index, EPOLL_EVENT)
        source = load_word(worker.event_sources + 8 * (event.data & 0xFFFFFFFF))
        if source == AGENT_REPLIES:
            read_agent_replies(worker)
        elif source != WAKE_EVENT:
            # Each event of a writable socket has EPOLLOUT, which only a blocked write waits for.
            if event.events & EPOLLOUT and get_connection(engine, source).sending_frames:
                serve_connection(worker, get_connection(engine, source), SEND)
            if event.events != EPOLLOUT:
                serve_connection(worker, get_connection(engine, source), RECEIVE)
    if worker.must_flush:
        flush_connections(worker)  # Forwarded frames.
    worker.socket_nanoseconds += end_span(worker, SOCKET_SPAN, 0)
    return True
