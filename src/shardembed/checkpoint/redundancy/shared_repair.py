"""Replaces the corrupt files at `commit.url` of which this host has an intact cached copy.

Commits and hand-overs compare those files only by size. See journal/design/hand-over.md.
"""

import functools
from collections.abc import Callable

from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.errors import CorruptFileError
from shardembed.checkpoint.files import (
    FileStore,
    FileWriter,
    ManagedFileStore,
    build_trailer,
    verify_file,
)
from shardembed.checkpoint.format.records import SHARED_ADDRESS, StoredFile
from shardembed.checkpoint.redundancy.stripes import get_piece_size


def is_cached_at(file: StoredFile, address: str) -> bool:
    """A file at `commit.url` has a full copy, and one stripe with the same payload at the URL."""
    is_shared = len(file.pieces) == 2 and SHARED_ADDRESS in file.pieces[1].addresses
    return is_shared and address in file.pieces[0].addresses


def is_piece_intact(
    store: FileStore, file: StoredFile, piece_index: int, report_activity: Callable[[], object]
) -> bool:
    """Raise OSError if the piece is missing or `store` is unreadable."""
    name, size = file.pieces[piece_index].name, get_piece_size(file, piece_index)
    try:
        trailer = verify_file(store, name, size, lambda _: report_activity())
    except CorruptFileError:
        return False
    return trailer == build_trailer(name, file.byte_count, file.checksum)


def replace_shared_piece(directory: FileStore, store: ManagedFileStore, file: StoredFile) -> None:
    """Write the full copy in `directory` to `store`, under the name of the stripe."""
    name = file.pieces[1].name
    write_contents = functools.partial(copy_payload, directory, file)
    if isinstance(store, CommitDirectory):  # Its `create_file` refuses an existing name.
        store.publish_contents(name, write_contents)
        return
    writer = store.create_file(name)
    try:
        write_contents(writer)
        writer.finish()
    except Exception:
        writer.discard()
        raise


def copy_payload(directory: FileStore, file: StoredFile, writer: FileWriter) -> None:
    verify_file(directory, file.name, get_piece_size(file, 0), writer.append)
    writer.append(build_trailer(file.pieces[1].name, file.byte_count, file.checksum))
