"""Copies a commit to a new job ID, so that a longer job continues it without replacing it."""

import contextlib
import functools
import secrets
from collections.abc import Callable

from msgspec.structs import replace

from shardembed.checkpoint.errors import CommitUnavailableError, CorruptFileError
from shardembed.checkpoint.files import ManagedFileStore, PieceWriter
from shardembed.checkpoint.format.names import (
    COPY_LABEL_PREFIX,
    LISTING_LABEL,
    MANIFEST_LABEL,
    FileName,
    get_job_tag,
    parse_file_name,
)
from shardembed.checkpoint.format.records import (
    SHARED_ADDRESS,
    CommitHead,
    Piece,
    StoredFile,
    encode_manifest,
)
from shardembed.checkpoint.reader import StoredCommit, check_readable
from shardembed.checkpoint.redundancy.retention import select_job_files, write_head
from shardembed.checkpoint.redundancy.stripes import MAX_TRANSFER_BYTES
from shardembed.config.job import Job
from shardembed.errors import RecoverableError


def is_copied_commit(head: CommitHead) -> bool:
    """Return whether `copy_commit` wrote `head`, so that its job has no commit of its own yet."""
    name = parse_file_name(head.manifest.name)
    return name is not None and name.label.startswith(COPY_LABEL_PREFIX)


def copy_commit(commit: StoredCommit, store: ManagedFileStore, job_id: str, job: Job) -> None:
    """Store `commit`, which the caller has pinned, in `store` as the only one of `job_id`.

    The copy has the last step of `job`, which distinguishes it from the original.
    """
    check_readable(commit.head, commit.files)
    try:
        write_copy(commit, store, job_id, job)
    except (OSError, RecoverableError) as error:
        with contextlib.suppress(OSError):
            for name in select_job_files(store.list_files(), get_job_tag(job_id)):
                store.delete_file(name)
        raise CommitUnavailableError(
            f"cannot copy the commit of the job {commit.head.job_id!r} in {store.location}: {error}"
        ) from error


def write_copy(commit: StoredCommit, store: ManagedFileStore, job_id: str, job: Job) -> None:
    def write_file(label: str, append_contents: Callable[[PieceWriter], object]) -> StoredFile:
        # With sequence 0, the files of an interrupted copy do not show that a commit was made.
        name = FileName(get_job_tag(job_id), 0, commit.head.generation, COPY_LABEL_PREFIX + label)
        writer = PieceWriter(store, name.extend_uniquely("1of1"))
        try:
            append_contents(writer)
            writer.finish()
        except BaseException:
            writer.discard()
            raise
        pieces = (Piece(name.extend_uniquely("full"), ""), Piece(writer.name, SHARED_ADDRESS))
        return StoredFile(writer.byte_count, writer.hasher.intdigest(), 1, pieces)

    def append_file(file: StoredFile, writer: PieceWriter) -> None:
        for offset in range(0, file.byte_count, MAX_TRANSFER_BYTES):
            byte_count = min(MAX_TRANSFER_BYTES, file.byte_count - offset)
            writer.append(commit.reader.read_valid_range(file, offset, byte_count, lambda _: True))
        if writer.hasher.intdigest() != file.checksum:
            raise CorruptFileError(f"{file.name} does not match the checksum in the manifest")

    segments = []
    for segment in commit.manifest.segments:
        file = write_file(f"h{segment.host_index}", functools.partial(append_file, segment.file))
        segments.append(replace(segment, file=file, slot_map=None))  # It has the earlier names.
    stored_job = commit.manifest.job
    training = replace(
        stored_job.training, epochs=job.training.epochs, max_steps=job.training.max_steps
    )
    stored_job = replace(stored_job, training=training)
    listing_file = commit.manifest.listing_file
    if listing_file:
        listing_file = write_file(LISTING_LABEL, functools.partial(append_file, listing_file))
    copy = replace(
        commit.manifest, job=stored_job, segments=tuple(segments), listing_file=listing_file
    )
    manifest = write_file(MANIFEST_LABEL, lambda writer: writer.append(encode_manifest(copy)))
    # Another job deletes the files of a copy that is suspended until its pin has expired.
    names = {file.pieces[-1].name for file in (manifest, *copy.list_files())}
    if deleted_names := names - store.list_files().keys():
        raise FileNotFoundError(f"{min(deleted_names)} was deleted during the copy")
    run_id = secrets.token_hex(8)
    write_head(
        store, replace(commit.head, job_id=job_id, manifest=manifest, run_id=run_id, ancestry=())
    )
