"""Lets a replacement continue the work of a killed worker. See journal/design/killed-workers.md.

A killed worker is like an arbitrarily slow one. Whatever cannot be continued, such as a held lock
or a partly run task that is not resumable, only keeps its successors from running.
"""

import numpy as np

from shardembed.engine.kernels.connections import (
    RECEIVE,
    SEND,
    flush_connections,
    serve_connection,
)
from shardembed.engine.kernels.polling import read_agent_replies
from shardembed.engine.kernels.state import CONNECTION, ENGINE, SOCKET_CALL, WORKER, get_connection
from shardembed.jit import simd
from shardembed.jit.compilation import kernel
from shardembed.jit.records import view_record
from shardembed.system.addresses import Address


@kernel
def resume_worker(worker_address: Address) -> int:
    """Finish the open socket call, and serve the events that the killed worker may have taken."""
    worker = view_record(worker_address, WORKER)
    engine = view_record(worker.engine, ENGINE)
    worker.instance *= worker.is_task_resumable
    worker.unflushed_count = 0
    for host_index in range(engine.host_count):
        simd.store(worker.is_unflushed + 8 * host_index, np.int64(0))
    if worker.open_connection:
        operation = SEND if view_record(worker.socket_call, SOCKET_CALL).is_sending else RECEIVE
        serve_connection(worker, view_record(worker.open_connection, CONNECTION), operation)
        worker.open_connection = 0  # A connection that has failed makes no call.
    for index in range(engine.connection_count):
        serve_connection(worker, get_connection(engine, index), SEND)
        serve_connection(worker, get_connection(engine, index), RECEIVE)
    read_agent_replies(worker)
    flush_connections(worker)
    return 0
