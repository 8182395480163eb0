"""Classifies the exceptions that end a generation."""

import logging
from collections.abc import Sequence

from shardembed.checkpoint.errors import (
    CommitUnavailableError,
    CommitWriteError,
    DigestMismatchError,
)
from shardembed.cluster.common.messages import Failure, FailureKind
from shardembed.data.input_files.files import InputUnavailableError
from shardembed.data.input_files.read_errors import FileReadError, InvalidFileError
from shardembed.errors import (
    InvalidMessageError,
    ModelAllocationError,
    PeerError,
    RecoverableError,
    ReplicaMismatchError,
    ShardembedError,
    WorkerError,
)
from shardembed.export_format.index import ExportError, OutputFullError
from shardembed.outages import is_outage
from shardembed.telemetry.outcome import build_error_outcome, describe_error

logger = logging.getLogger(__name__)

RECOVERABLE_KINDS: tuple[tuple[type[Exception], FailureKind], ...] = (
    (CommitUnavailableError, "unavailable"),
    (ExportError, "unavailable"),
    (CommitWriteError, "storage"),
    (InputUnavailableError, "storage"),
    (DigestMismatchError, "corruption"),
    (ReplicaMismatchError, "corruption"),
    (InvalidMessageError, "corruption"),
    (WorkerError, "host"),
    (MemoryError, "host"),
    (ModelAllocationError, "host"),
    (OSError, "host"),
    (RecoverableError, "peer"),
)


def classify_error(error: Exception, addresses: Sequence[str]) -> Failure:
    """Any error that a new generation cannot be expected to avoid is fatal."""
    if not isinstance(error, ShardembedError):
        logger.error("Unexpected error in a generation", exc_info=error)
    if isinstance(error, OutputFullError):  # Each attempt has already freed what it could.
        return Failure(
            kind="unavailable",
            message=describe_error(error),
            exit_status=error.exit_status,
            is_output_full=True,
        )
    if isinstance(error, FileReadError):  # The cause may be on this host alone, such as its mount.
        is_invalid = isinstance(error, InvalidFileError)
        return Failure(
            kind="storage",
            message=describe_error(error),
            exit_status=InvalidFileError.exit_status if is_invalid else 1,
            is_input_error=is_invalid,
            file_key=error.file_key,
        )
    peer_index = error.host_index if isinstance(error, PeerError) else None
    peer_address = None if peer_index is None else addresses[peer_index]
    disk_address = error.address if isinstance(error, CommitWriteError) else None
    # An OSError with an errno is a fault of this host's own disk.
    if is_outage(error) and not getattr(error, "errno", None):
        if isinstance(error, CommitUnavailableError):
            return Failure(kind="unavailable", message=str(error), exit_status=error.exit_status)
        if not isinstance(error, RecoverableError):
            return Failure(kind="storage", message=describe_error(error))
    for error_type, kind in RECOVERABLE_KINDS:
        if isinstance(error, error_type):
            return Failure(
                kind=kind,
                message=describe_error(error),
                peer_address=peer_address,
                disk_address=disk_address if disk_address in addresses else None,
            )
    outcome = build_error_outcome(error)
    return Failure(
        kind="fatal",
        message=outcome.message,
        exit_status=outcome.exit_status,
        is_input_error=outcome.is_input_error,
    )
