"""The snapshots on a host's own disk. They are not commits. See journal/design/local-snapshots.md.

A local snapshot is a record and a chain of segments with the rows that changed since a commit. Its
files have no redundancy, and any of them may be deleted at any time: a restore verifies all of
them, and otherwise loads the commit.
"""

import contextlib
import math
import re
import secrets
import shutil
import threading
import time
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.errors import CommitWriteError
from shardembed.checkpoint.files import STORE_ERRORS, TRAILER, Bytes, publish_payload, verify_file
from shardembed.checkpoint.format.records import (
    CommitHead,
    HostView,
    Piece,
    Segment,
    StoredFile,
    decode_record,
    encode_record,
    get_next_sequence,
)
from shardembed.checkpoint.redundancy.blocks import BlockStream
from shardembed.checkpoint.redundancy.piece_sender import PieceSender
from shardembed.checkpoint.redundancy.retention import select_job_files
from shardembed.checkpoint.redundancy.writer import get_block_bytes
from shardembed.config.progress import TrainingProgress
from shardembed.data.reading.invalid_rows import SkippedSample
from shardembed.data.statistics.counts import EncodedCounts
from shardembed.faults import reach_fault_point
from shardembed.outages import suppress_file_errors
from shardembed.storage.directory_names import COMMIT_DIRECTORY_NAME, SNAPSHOT_DIRECTORY_NAME
from shardembed.storage.plan import Plan
from shardembed.system.cancellation import Cancellation
from shardembed.system.durability import create_directory

SNAPSHOT_ADDRESS = "local snapshots"
RECORD_SUFFIX = ".record"
ATTEMPT_SUFFIX = ".attempt"
# Records, also those that are being written, and attempts. A segment has the name of a commit file.
MARKER_PATTERN = re.compile(r"g[0-9]+-s[0-9]+\.record(\.[0-9a-f]{8}\.tmp)?|[0-9a-f]{8}\.attempt")
# A snapshot whose restores keep failing, for example for lack of memory, must not block the job.
MAX_ATTEMPT_COUNT = 3
# The free space that a snapshot and a commit need, relative to the unpacked size of their rows. A
# snapshot leaves a margin, and a commit also receives the pieces of other hosts.
SNAPSHOT_SPACE_FACTOR = 2
COMMIT_SPACE_FACTOR = 3
# Concurrent writes find the disk full, although only one of them finds snapshots to delete.
RELEASE_SECONDS = 10


class SnapshotContext(Struct, frozen=True, kw_only=True):
    """What a snapshot needs besides its rows."""

    generation_nonce: str
    host_index: int
    # Of the release and the settings. Only an agent with the same value loads the snapshot.
    fingerprint: str
    plan: Plan | None  # Only host 0 stores it.
    progress: TrainingProgress
    # Those that this host decoded for the steps since the commit.
    skipped_samples: tuple[SkippedSample, ...] = ()
    input_counts: tuple[EncodedCounts, ...] = ()
    training_seconds: float = 0.0  # Of the steps since the commit.


class LocalSnapshot(Struct, frozen=True, kw_only=True):
    # The result of `get_model_id` for the commit. Any commit of that state is a valid base.
    base_id: tuple[int, str]
    context: SnapshotContext
    generation: int
    digest: int  # Of the rows of this host.
    segments: tuple[Segment, ...]  # Oldest first.

    @property
    def name(self) -> str:
        return f"g{self.generation}-s{self.context.progress.step}{RECORD_SUFFIX}"

    def list_files(self) -> dict[str, int]:
        return {item.name: item.file.byte_count + TRAILER.size for item in self.segments}

    def append_segments(self, view: HostView) -> list[Segment]:
        """Return the segments of a commit that would have the snapshot's state."""
        segments = [replace(segment, slot_map=None) for segment in view.segments]
        for sequence, segment in enumerate(self.segments, get_next_sequence(view.head)):
            slot_map = segment.slot_map if segment is self.segments[-1] else None
            segments.append(replace(segment, sequence=sequence, slot_map=slot_map))
        return segments


def get_model_id(head: CommitHead) -> tuple[int, str]:
    return head.step, head.model_digest


class LocalSnapshotStore:
    """Thread-safe. No method raises an error of the disk.

    `sharing_host_count` agents have their state directories on this disk.
    """

    def __init__(self, state_directory: Path, job_tag: str, sharing_host_count: int = 1) -> None:
        self.directory = CommitDirectory(state_directory / SNAPSHOT_DIRECTORY_NAME)
        self.activity_counter = 0  # Rises with each block that is written.
        self._job_tag = job_tag
        self._sharing_host_count = sharing_host_count
        self._lock = threading.Lock()
        self._release_time = -math.inf
        self._deleter = ThreadPoolExecutor(1, "snapshot-delete")
        sizes = {}
        with suppress_file_errors(OSError):  # The files of an unlisted snapshot would be deleted.
            sizes = self._list_job_files()
        snapshots = filter(None, map(self._read_record, sizes.items()))
        self._snapshots = sorted(snapshots, key=lambda s: (s.generation, s.context.progress.step))

    def get_latest_snapshot(self) -> LocalSnapshot | None:
        """It does not access the disk."""
        return next(reversed(self._snapshots), None)

    def list_files(self) -> dict[str, int]:
        """Return the sizes of this job's files. The directory may also have the user's."""
        with contextlib.suppress(OSError):
            return self._list_job_files()
        return {}

    def list_snapshots(self) -> list[LocalSnapshot]:
        """Return those whose files have the expected sizes, oldest first."""
        sizes = self.list_files()
        if sum(name.endswith(ATTEMPT_SUFFIX) for name in sizes) >= MAX_ATTEMPT_COUNT:
            return []
        return [each for each in self._snapshots if each.list_files().items() <= sizes.items()]

    def record_attempt(self) -> None:
        with contextlib.suppress(OSError):
            (self.directory.path / f"{secrets.token_hex(4)}{ATTEMPT_SUFFIX}").touch(0o660)

    def has_space(self, row_bytes: int) -> bool:
        """Return whether a snapshot of `row_bytes` fits after `delete_older_snapshots`."""
        latest = self.get_latest_snapshot()
        sizes, kept = self.list_files(), latest.list_files() if latest else {}
        older_bytes = sum(size for name, size in sizes.items() if name not in kept)
        return self._get_free_bytes() + older_bytes >= SNAPSHOT_SPACE_FACTOR * row_bytes

    def reserve_commit_space(self, row_bytes: int) -> None:
        """Delete all snapshots if a commit of `row_bytes` may need their space."""
        if self._get_free_bytes() < COMMIT_SPACE_FACTOR * row_bytes:
            self.delete_snapshots()

    def release_space(self) -> bool:
        """Delete all snapshots for a commit file. Return whether its write may succeed now."""
        if self.list_files():
            self._release_time = time.monotonic()
            self.delete_snapshots()
        return time.monotonic() - self._release_time < RELEASE_SECONDS

    def add_snapshot(self, snapshot: LocalSnapshot) -> bool:
        """The segments of `snapshot` are durable. Return whether its record is too."""
        try:
            publish_payload(self.directory, snapshot.name, encode_record(snapshot))
        except OSError:
            return False
        with self._lock:
            self._snapshots = [*self._snapshots, snapshot]
        return True

    def link_segment(self, segment: Segment) -> Segment | None:
        """Share the full copy of an unconfirmed commit's segment, if it is on this disk."""
        source = self.directory.path.with_name(COMMIT_DIRECTORY_NAME) / segment.name
        try:
            create_directory(self.directory.path)
            (self.directory.path / segment.name).hardlink_to(source)
        except OSError:
            return None
        pieces = (Piece(segment.name, SNAPSHOT_ADDRESS),)
        return replace(segment, file=replace(segment.file, pieces=pieces))

    def delete_older_snapshots(self) -> None:
        """Call it when every host has finished its latest snapshot."""
        self.delete_snapshots(self._snapshots[-1:])

    def delete_obsolete_snapshots(self, head: CommitHead) -> None:
        """Return without waiting for the deletion. No snapshot may be running."""
        kept = [each for each in self._snapshots if each.base_id == get_model_id(head)]
        if not kept or len(kept) < len(self._snapshots):
            with contextlib.suppress(RuntimeError):  # The store is closed.
                self._deleter.submit(self._delete_files, self._retain_snapshots(kept))

    def delete_snapshots(self, kept: Collection[LocalSnapshot] = ()) -> None:
        self._delete_files(self._retain_snapshots(kept))

    def close(self) -> None:
        self._deleter.shutdown()

    def _retain_snapshots(self, kept: Collection[LocalSnapshot]) -> set[str]:
        """Return the files that `kept` does not need."""
        with self._lock:
            self._snapshots = [each for each in self._snapshots if each in kept]
        kept_names = {name for each in kept for name in (each.name, *each.list_files())}
        return self.list_files().keys() - kept_names

    def _delete_files(self, names: Collection[str]) -> None:
        for name in sorted(names, key=lambda name: not name.endswith(RECORD_SUFFIX)):
            with contextlib.suppress(OSError):
                self.directory.delete_file(name)

    def _get_free_bytes(self) -> int:
        with contextlib.suppress(OSError):
            return shutil.disk_usage(self.directory.path.parent).free // self._sharing_host_count
        return 0

    def _list_job_files(self) -> dict[str, int]:
        sizes = self.directory.list_files()
        names = [*select_job_files(sizes, self._job_tag), *filter(MARKER_PATTERN.fullmatch, sizes)]
        return {name: sizes[name] for name in names}

    def _read_record(self, file: tuple[str, int]) -> LocalSnapshot | None:
        name, size = file
        if name.endswith(RECORD_SUFFIX):
            with suppress_file_errors(*STORE_ERRORS):
                blocks: list[memoryview] = []
                verify_file(self.directory, name, size, blocks.append)
                return decode_record(b"".join(blocks), LocalSnapshot, name)
        return None


class SnapshotFileWriter:
    """If the disk fails, the sweep still runs to its end, and the file's piece is missing."""

    def __init__(self, store: LocalSnapshotStore, name: str, cancellation: Cancellation) -> None:
        self._store, self._cancellation = store, cancellation
        self._piece = Piece(name, SNAPSHOT_ADDRESS)
        self._sender: PieceSender | None = None

    def write_file(self, produce: Callable[[BlockStream], None]) -> StoredFile:
        stream, checksum = BlockStream(get_block_bytes(1), self._append_block), None
        with contextlib.ExitStack() as stack:
            with contextlib.suppress(CommitWriteError):
                sender = PieceSender(self._store.directory, self._piece, self._cancellation)
                self._sender = stack.enter_context(sender)
            produce(stream)
            stream.finish()
            reach_fault_point("local_snapshot.swept", path=self._piece.name)
            if self._sender:
                with contextlib.suppress(CommitWriteError):
                    self._sender.begin_finish()
                    self._sender.wait()
                    checksum = self._sender.writer.hasher.intdigest()
        if checksum is None:
            with contextlib.suppress(OSError):
                self._store.directory.delete_file(self._piece.name)
        piece = replace(self._piece, is_missing=checksum is None)
        return StoredFile(stream.byte_count, checksum or 0, 0, (piece,))

    def _append_block(self, content: Bytes) -> None:
        self._store.activity_counter += 1
        if self._sender:
            try:
                self._sender.append(content)
            except CommitWriteError:
                self._sender = None
