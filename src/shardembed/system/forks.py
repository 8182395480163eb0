"""Calls a function in a copy of this process, which discards its side effects on memory."""

import contextlib
import functools
import multiprocessing
import os
import pickle
import sys
from collections.abc import Callable, Iterator
from multiprocessing.connection import Connection
from typing import Any, TypeVar

from shardembed.errors import ShardembedError
from shardembed.system.linux import exit_with_parent

Result = TypeVar("Result")


def send_result(
    connection: Connection, parent_pid: int, function: Callable[..., object], *args: Any
) -> None:
    exit_with_parent(parent_pid)
    try:
        reply: tuple[object, object] = function(*args), None
    except ShardembedError as error:  # A pickle omits the cause, which may not be picklable.
        reply = error, error.__cause__ and RuntimeError(type(error.__cause__).__name__)
    except SystemExit as error:
        reply = error, None
    for stream in filter(None, (sys.stdout, sys.stderr)):
        stream.flush()
    connection.send_bytes(pickle.dumps(reply))  # `send` would put tensors in shared memory.
    os._exit(0)  # `function` may have started threads.


def receive_result(connection: Connection) -> Any:
    result, cause = pickle.loads(connection.recv_bytes())
    if isinstance(result, ShardembedError | SystemExit):
        raise result from cause
    return result


@contextlib.contextmanager
def start_fork(function: Callable[..., Result], *args: Any) -> Iterator[Callable[[], Result]]:
    """Yield a function that waits for the result, once. The end of the block kills the fork."""
    context = multiprocessing.get_context("fork")
    receiver, sender = context.Pipe(duplex=False)
    process = context.Process(target=send_result, args=(sender, os.getpid(), function, *args))
    with sender:
        process.start()
    try:
        yield functools.partial(receive_result, receiver)
    finally:
        process.kill()
        process.join()
        receiver.close()


def call_in_fork(function: Callable[..., Result], *args: Any) -> Result:
    """Raise EOFError unless the call returns, or raises ShardembedError or SystemExit."""
    with start_fork(function, *args) as wait_for_result:
        return wait_for_result()
