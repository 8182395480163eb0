"""Recognizes and retries transient failures of storage, whichever exception wraps them."""

import contextlib
import errno
import random
import socket
import threading
import time
from collections.abc import Callable, Iterator
from typing import TypeVar

from shardembed.errors import InvalidJobError, PeerError, RecoverableError, ShardembedError

DESCRIPTOR_ERROR_NUMBERS = (errno.EMFILE, errno.ENFILE)
PROCESS_ERROR_NUMBERS = (*DESCRIPTOR_ERROR_NUMBERS, errno.ENOMEM, errno.EINTR, errno.EAGAIN)
OUTAGE_ERROR_NUMBERS = (errno.EIO, errno.EREMOTEIO, errno.ESTALE, errno.ETIMEDOUT)
# A network or FUSE file system has lost its server. A socket to another host reports these too.
CONNECTION_ERROR_NUMBERS = (
    errno.ENOTCONN,
    errno.ECONNABORTED,
    errno.ECONNRESET,
    errno.EHOSTDOWN,
    errno.EHOSTUNREACH,
    errno.ENETDOWN,
    errno.ENETUNREACH,
)
OUTAGE_HTTP_STATUSES = (408, 429, *range(500, 600))
# These describe the state of one machine, not the job.
RESOURCE_ERROR_NUMBERS = (
    errno.ENOSPC,
    errno.EDQUOT,
    errno.EADDRINUSE,
    socket.EAI_AGAIN,
)
MIN_BACKOFF_SECONDS = 0.5
MAX_BACKOFF_SECONDS = 10.0

Result = TypeVar("Result")


def iterate_causes(error: BaseException | None) -> Iterator[BaseException]:
    """Yield `error` and its chain, including the context that `from None` suppresses."""
    visited_ids = set()
    while error is not None and id(error) not in visited_ids:
        visited_ids.add(id(error))
        yield error
        error = error.__cause__ or error.__context__


def is_outage(error: BaseException) -> bool:
    """Return whether `error` was caused by unavailable storage or a lack of descriptors."""
    error_numbers: tuple[int, ...] = (*OUTAGE_ERROR_NUMBERS, *DESCRIPTOR_ERROR_NUMBERS)
    if not any(isinstance(cause, PeerError) for cause in iterate_causes(error)):
        error_numbers += CONNECTION_ERROR_NUMBERS
    return any(
        getattr(cause, "errno", None) in error_numbers
        for cause in iterate_causes(error)
        if isinstance(cause, OSError | RecoverableError)
    )


def find_process_error_number(error: BaseException) -> int | None:
    """Return the first of PROCESS_ERROR_NUMBERS among `error` and its causes."""
    numbers = (cause.errno for cause in iterate_causes(error) if isinstance(cause, OSError))
    return next((number for number in numbers if number in PROCESS_ERROR_NUMBERS), None)


def is_process_error(error: BaseException) -> bool:
    """Return whether the cause of a failed file access is the process, and no file or disk."""
    return find_process_error_number(error) is not None


def is_transient_error(error: BaseException) -> bool:
    """Return whether a failed read is no evidence that its file is missing or invalid."""
    return is_outage(error) or is_process_error(error)


@contextlib.contextmanager
def suppress_file_errors(*error_types: type[Exception]) -> Iterator[None]:
    """Like `contextlib.suppress`, but raise an error for which `is_process_error` is true."""
    try:
        yield
    except error_types as error:
        if is_process_error(error):
            raise


@contextlib.contextmanager
def suppress_outage() -> Iterator[None]:
    """Skip a periodic operation that an outage prevents."""
    try:
        yield
    except OSError as error:
        if not is_outage(error):
            raise


def get_exit_status(error: BaseException) -> int:
    """Return the exit status of the type of `error`, or 75 if a restart can fix its cause."""
    exit_status = error.exit_status if isinstance(error, ShardembedError) else 1
    lacks_resource = exit_status == InvalidJobError.exit_status and any(
        getattr(cause, "errno", None) in RESOURCE_ERROR_NUMBERS for cause in iterate_causes(error)
    )
    return RecoverableError.exit_status if lacks_resource or is_outage(error) else exit_status


def draw_backoff_seconds(failure_count: int) -> float:
    """Return an exponential delay with jitter after `failure_count` consecutive failures."""
    limit = min(MIN_BACKOFF_SECONDS * 2 ** min(failure_count - 1, 16), MAX_BACKOFF_SECONDS)
    # Model code may seed the global generator equally on all hosts.
    return random.SystemRandom().uniform(limit / 2, limit)


def retry_during_outage(
    operation: Callable[[], Result],
    timeout: float,
    on_wait: Callable[[str], None],
    canceled: threading.Event | None = None,
    get_progress: Callable[[], tuple[int, ...]] = tuple,
) -> Result:
    """Repeat the idempotent `operation`. Raise RecoverableError after `timeout` or `canceled`.

    An outage starts with the first failure, and with each whose `get_progress` is the greatest yet.
    """
    deadline, failure_count, max_progress = 0.0, 0, tuple[int, ...]()
    canceled = canceled or threading.Event()
    while True:
        try:
            return operation()
        except (OSError, ShardembedError) as error:
            if not is_outage(error):
                raise
            if (progress := get_progress()) > max_progress or not failure_count:
                deadline, failure_count, max_progress = time.monotonic() + timeout, 0, progress
            failure_count += 1
            reason = f"storage is unavailable: {error}"
            on_wait(reason)
            if time.monotonic() >= deadline:
                raise RecoverableError(
                    f"Gave up after {timeout:g} s of waiting: {reason}"
                ) from error
            if canceled.wait(draw_backoff_seconds(failure_count)):
                raise RecoverableError(f"Interrupted while {reason}") from error
