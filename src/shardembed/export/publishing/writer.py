"""Writing an export: every host calls `write_part`, then one host calls `publish_export`."""

import contextlib
import datetime
import errno
import secrets
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import CancelledError, ThreadPoolExecutor, as_completed

import safetensors.numpy

from shardembed.config.job import Job
from shardembed.config.progress import TrainingProgress
from shardembed.config.redaction import redact_exported_job
from shardembed.config.tables import TableLayout
from shardembed.errors import InvalidJobError
from shardembed.export.publishing.attempts import AttemptOwner, create_owner, delete_unused_exports
from shardembed.export.publishing.history import DAMAGED_INDEX_ADVICE, read_output_state
from shardembed.export.publishing.publication import Precondition, publish_index, write_marker_files
from shardembed.export.publishing.trained_files import encode_trained_files
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.file_names import get_export_id, get_file_name
from shardembed.export_format.index import (
    FORMAT_NAME,
    FORMAT_VERSION,
    INDEX_FILE_NAME,
    ExportError,
    ExportIndex,
    FileInfo,
    InvalidExportError,
    OutputFullError,
    PartInfo,
    compute_checksum,
    find_inconsistency,
    get_part_files,
)
from shardembed.export_format.parts import RowRange, divide_sources, write_row_ranges
from shardembed.export_format.provenance import Provenance
from shardembed.export_format.reader import create_table_readers, verify_part
from shardembed.export_format.rows import RowSource
from shardembed.models.layout import DenseLayout
from shardembed.outages import is_outage
from shardembed.telemetry.summary import Summary

# While one thread waits in fsync, the others copy into the page cache.
# See journal/design/export.md.
WRITER_THREAD_COUNT = 4
WRITE_ERRORS = (OSError, InvalidExportError)


def create_attempt_id() -> str:
    return secrets.token_hex(8)


@contextlib.contextmanager
def translate_write_errors(output_url: str) -> Iterator[None]:
    try:
        yield
    except WRITE_ERRORS as error:
        is_full = getattr(error, "errno", None) in (errno.ENOSPC, errno.EDQUOT)
        error_type = OutputFullError if is_full else ExportError
        raise error_type(f"cannot write the export to {output_url}: {error}") from error


def check_writable(url: str, setting: str) -> None:
    """Raise InvalidJobError, naming `setting`, unless files can be created and deleted at `url`."""
    try:
        directory = ExportDirectory(url)
        directory.create()
        test_file_name = get_file_name(create_attempt_id(), "probe.pending")
        directory.write_file(test_file_name, b"")
        directory.delete(test_file_name)
    except OSError as error:
        raise InvalidJobError(f"{setting} {url} is not writable: {error}") from error


def check_output(output_url: str) -> None:
    """Raise InvalidJobError unless an export can be written without losing other files."""
    check_writable(output_url, "output")
    directory = ExportDirectory(output_url)
    try:
        directory.check_conditional_writes()
        names = directory.list_files()
    except OSError as error:
        raise InvalidJobError(f"output {output_url} cannot be used: {error}") from error
    if INDEX_FILE_NAME not in names and not any(map(get_export_id, names)):
        return
    try:
        read_output_state(directory)
    except InvalidExportError as error:
        if isinstance(error.__cause__, OSError):
            raise InvalidJobError(f"output: {error}") from error
        if any(map(get_export_id, names)):
            raise InvalidJobError(f"output: {error}. {DAMAGED_INDEX_ADVICE}") from error
        raise InvalidJobError(
            f"output {output_url} has a {INDEX_FILE_NAME} that is not the index of an export; "
            "choose another output directory"
        ) from error


def compute_export_id(attempt_id: str) -> str:
    return compute_checksum(attempt_id.encode())


@contextlib.contextmanager
def register_attempt(
    output_url: str,
    attempt_id: str,
    owner: AttemptOwner | None = None,
    on_progress: Callable[[], None] = lambda: None,
) -> Iterator[None]:
    """Protect the parts of this attempt from other writers, and delete abandoned attempts.

    Enter it before the first `write_part`, in the process that calls `publish_export`.
    """
    # A coordinator must not wait for the output after a fault. Its next generation supersedes it.
    cleanup_errors = () if owner else (BaseException,)
    owner = owner or create_owner()
    name = owner.get_file_name(export_id := compute_export_id(attempt_id))
    directory = ExportDirectory(output_url)
    with delete_on_error(directory, [name], cleanup_errors):
        with translate_write_errors(output_url):
            directory.create()
            directory.write_file(name, b"")
            delete_unused_exports(directory, export_id, owner, on_progress)
        yield
    with contextlib.suppress(OSError):  # The file only delays the deletion of its export.
        directory.delete(name)


@contextlib.contextmanager
def delete_on_error(
    directory: ExportDirectory,
    prefixes: list[str],
    error_types: tuple[type[BaseException], ...],
) -> Iterator[None]:
    """`prefixes` selects the files to delete. It may grow until the context ends."""
    try:
        yield
    except error_types as error:
        if not is_outage(error):  # Further timeouts would only delay the report of the outage.
            with contextlib.suppress(OSError):  # A later attempt deletes what remains.
                for name in directory.list_files():
                    if name.startswith(tuple(prefixes)):
                        directory.delete(name)
        raise


def write_part(
    output_url: str,
    job: Job,
    layouts: Sequence[TableLayout],
    attempt_id: str,
    host_index: int,
    sources: Sequence[RowSource],
    on_progress: Callable[[int], None] | None = None,
) -> list[PartInfo]:
    """Write `sources` durably, and verify the files by reading them back.

    `attempt_id` is the same on all hosts and is never reused. Several threads call `on_progress`
    with the size of each written block, and with 0 for each verified block. It may raise to cancel.
    No thread reads from `sources` after this function has returned or raised.
    """
    export_id = compute_export_id(attempt_id)
    has_failed = threading.Event()
    prefixes: list[str] = []

    def report_progress(byte_count: int) -> None:
        if has_failed.is_set():
            raise CancelledError
        if on_progress:
            on_progress(byte_count)

    def write_verified_part(part_index: int, row_ranges: list[RowRange]) -> PartInfo:
        report_progress(0)
        # The random suffix keeps a repeated call from overwriting files that may be published.
        suffix = f"{host_index:04d}-{part_index:04d}-{secrets.token_hex(4)}"
        prefixes.append(prefix := get_file_name(export_id, suffix))
        part = write_row_ranges(directory, prefix, row_ranges, report_progress)
        for _ in verify_part(directory, layouts, part):
            report_progress(0)
        return part

    with (
        translate_write_errors(output_url),
        delete_on_error(directory := ExportDirectory(output_url), prefixes, WRITE_ERRORS),
        ThreadPoolExecutor(WRITER_THREAD_COUNT) as executor,
    ):
        directory.create()
        futures = [
            executor.submit(write_verified_part, part_index, row_ranges)
            for part_index, row_ranges in enumerate(divide_sources(layouts, sources))
        ]
        try:
            for future in as_completed(futures):
                future.result()
        finally:
            has_failed.set()
        directory.sync()
    return [future.result() for future in futures]


def publish_export(
    output_url: str,
    job: Job,
    layouts: Sequence[TableLayout],
    dense_layout: DenseLayout,
    parts: Sequence[PartInfo],
    summary: Summary,
    progress: TrainingProgress,
    provenance: Provenance | None = None,
    precondition: Precondition | None = None,
    on_progress: Callable[[], None] = lambda: None,
    check_writer: Callable[[], None] = lambda: None,
) -> None:
    """Make the `parts` of all hosts the directory's export, and apply `export.keep_count`.

    If `precondition` refuses the state of the output, the parts are deleted instead.
    `check_writer` runs directly before each swap of `model.json`, and raises to prevent it.
    """
    if reason := find_inconsistency(layouts, parts):
        raise ExportError(f"cannot publish the export to {output_url}: {reason}")
    export_id, *other_ids = {get_export_id(part.weight_file.name) for part in parts}
    if other_ids or export_id is None:
        raise ExportError(f"the parts for {output_url} are from {1 + len(other_ids)} attempts")
    with translate_write_errors(output_url):
        directory = ExportDirectory(output_url)
        try:
            directory.check_file_sizes(get_part_files(parts))
        except InvalidExportError as error:
            raise ExportError(
                f"{error}; the output must be a directory or URL that all hosts share"
            ) from error
        lineage_file, graph = None, dense_layout.graph_content
        if provenance:
            provenance, content = encode_trained_files(job, provenance)
            lineage_file = write_verified_file(directory, export_id, "lineage", content)
        index = ExportIndex(
            format=FORMAT_NAME,
            version=FORMAT_VERSION,
            export_id=export_id,
            created_at=datetime.datetime.now(datetime.UTC).isoformat(timespec="seconds"),
            summary=summary.build_document(),
            progress=progress,
            job=redact_exported_job(job),
            tables=tuple(layouts),
            dense_layout=dense_layout.replace_graph_content(b""),
            dense_file=write_dense_file(directory, export_id, layouts, dense_layout, parts),
            graph_file=write_verified_file(directory, export_id, "graph", graph) if graph else None,
            parts=tuple(parts),
            provenance=provenance,
            lineage_file=lineage_file,
        )
        publish_index(directory, index, precondition, check_writer)
        write_marker_files(directory)
        delete_unused_exports(directory, export_id, on_progress=on_progress)


def write_export(
    output_url: str,
    job: Job,
    layouts: Sequence[TableLayout],
    dense_layout: DenseLayout,
    sources: Sequence[RowSource],
    summary: Summary,
    progress: TrainingProgress,
    provenance: Provenance | None = None,
    precondition: Precondition | None = None,
) -> None:
    """Write and publish an export from one process."""
    with register_attempt(output_url, attempt_id := create_attempt_id()):
        parts = write_part(output_url, job, layouts, attempt_id, 0, sources)
        model = (job, layouts, dense_layout, parts, summary, progress)
        publish_export(output_url, *model, provenance, precondition)


def write_dense_file(
    directory: ExportDirectory,
    export_id: str,
    layouts: Sequence[TableLayout],
    dense_layout: DenseLayout,
    parts: Sequence[PartInfo],
) -> FileInfo:
    """Write the tensors of the dense model by name, from the dense table in `parts`."""
    values = create_table_readers(directory, layouts, parts)[-1].read_table()
    content = safetensors.numpy.save(
        {
            name: tensor.read(values)
            for tensor in dense_layout.tensors
            for name in (tensor.name, *tensor.aliases)
        }
    )
    return write_verified_file(directory, export_id, "dense", content)


def write_verified_file(
    directory: ExportDirectory, export_id: str, label: str, content: bytes
) -> FileInfo:
    file_name = get_file_name(export_id, f"{secrets.token_hex(4)}-{label}.safetensors")
    info = FileInfo(file_name, len(content), len(content), compute_checksum(content))
    directory.write_file(file_name, content)
    directory.read_verified(file_name, 0, len(content), info.prefix_checksum)
    return info
