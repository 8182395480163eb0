"""Checks of what `commit.url` has, and of where it is. The setting alone proves neither."""

import contextlib
import errno
import os
import stat
from collections.abc import Iterable, Mapping
from pathlib import Path

from msgspec import Struct

from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.errors import CommitUnavailableError, CorruptFileError
from shardembed.checkpoint.files import MAGIC, TRAILER, ManagedFileStore
from shardembed.checkpoint.format.names import HEAD_LABEL, get_job_tag
from shardembed.checkpoint.format.records import SHARED_ADDRESS, CommitHead, StoredFile
from shardembed.checkpoint.redundancy.retention import select_job_files
from shardembed.checkpoint.redundancy.stripes import get_piece_size
from shardembed.errors import InvalidJobError
from shardembed.export_format.location import (
    LOCATION_FILE_BYTES,
    LOCATION_FILE_NAME,
    decode_location_id,
    encode_location_id,
)
from shardembed.storage.directory_names import COMMIT_DIRECTORY_NAME, SNAPSHOT_DIRECTORY_NAME
from shardembed.system.mounts import find_mount_point


class LocationView(Struct, frozen=True, array_like=True):
    """The ID that a host has read at `commit.url`, and that of its run before this read."""

    location_id: str | None = None
    expected_id: str | None = None


def read_store_id(store: ManagedFileStore) -> str | None:
    try:
        content = store.read_range(LOCATION_FILE_NAME, 0, LOCATION_FILE_BYTES)
    except (FileNotFoundError, CorruptFileError):
        return None
    return decode_location_id(bytes(content))


def is_multi_user_directory(store: CommitDirectory) -> bool:
    """Like `/tmp`, it has the sticky bit."""
    try:
        return bool(store.path.stat().st_mode & stat.S_ISVTX)
    except FileNotFoundError:
        return False


def create_store_id(store: ManagedFileStore) -> str | None:
    if location_id := read_store_id(store):
        return location_id
    store.publish_file(LOCATION_FILE_NAME, encode_location_id())
    if isinstance(store, CommitDirectory) and is_multi_user_directory(store):
        (store.path / LOCATION_FILE_NAME).chmod(0o644)  # The jobs of all users read this random ID.
    return read_store_id(store)


def has_head(names: Iterable[str], job_tag: str) -> bool:
    return any(name.label == HEAD_LABEL for name in select_job_files(names, job_tag).values())


def find_mount(store: ManagedFileStore | None) -> tuple[str, str] | None:
    """Return the path of a directory and its mount point. See `CommitHead.shared_mount`."""
    if not isinstance(store, CommitDirectory):
        return None
    return store.location, find_mount_point(store.path)


def check_mount(
    store: ManagedFileStore | None, names: Iterable[str], head: CommitHead | None
) -> None:
    """Tell a directory whose mount is missing from one that was emptied and can be filled again."""
    if not (head and head.shared_mount) or has_head(names, get_job_tag(head.job_id)):
        return
    expected, actual = head.shared_mount, find_mount(store)
    if actual and actual[0] == expected[0] and actual != expected:
        raise CommitUnavailableError(
            f"commit.url {actual[0]} has no commit of this job and is on the mount {actual[1]}, "
            f"but step {head.step} was committed to it on the mount {expected[1]}. Mount that "
            "file system, or use another commit.url"
        ) from OSError(errno.ENOTCONN, "the file system is not mounted")


def has_file(store: ManagedFileStore, name: str, size: int) -> bool:
    """Read the trailer by name. An NFS client may list a directory from its cache."""
    byte_count = size - TRAILER.size
    try:
        trailer = store.read_range(name, byte_count, TRAILER.size)
    except (FileNotFoundError, CorruptFileError):
        return False
    return TRAILER.unpack(trailer)[:2] == (MAGIC, byte_count)


def list_absent_files(
    store: ManagedFileStore, sizes: Mapping[str, int], files: Iterable[StoredFile]
) -> list[StoredFile]:
    """Return those of `files` that lack a complete piece in `store`, whose listing is `sizes`."""

    def has_piece(name: str, size: int) -> bool:
        listed_size = sizes.get(name, -1)  # A cached size is at most that of the complete file.
        return listed_size == size or (listed_size < size and has_file(store, name, size))

    def is_present(file: StoredFile) -> bool:
        return any(
            has_piece(piece.name, get_piece_size(file, index))
            for index, piece in enumerate(file.pieces)
            if SHARED_ADDRESS in piece.addresses
        )

    try:
        return [file for file in files if not is_present(file)]
    except OSError as error:
        raise CommitUnavailableError(f"cannot read from {store.location}: {error}") from error


def is_same_directory(first: Path, second: Path) -> bool:
    """Follow links and bind mounts, also if the directories have yet to be created."""
    first, second = Path(os.path.realpath(first)), Path(os.path.realpath(second))
    with contextlib.suppress(OSError):
        return first.samefile(second)
    return first.name == second.name and (
        first == second or is_same_directory(first.parent, second.parent)
    )


def check_separate_location(store: ManagedFileStore, state_directory: Path) -> None:
    """The deletions of two locations in one directory would each remove the other's pieces."""
    for name in (COMMIT_DIRECTORY_NAME, SNAPSHOT_DIRECTORY_NAME):
        own_path = state_directory / name
        if isinstance(store, CommitDirectory) and is_same_directory(store.path, own_path):
            raise InvalidJobError(
                f"commit.url {store.location} is the directory {name!r} of the state directory "
                f"{state_directory}, in which this host deletes files. Use another directory."
            )
