"""The interface of a location of commit files, and the trailer that makes a file self-verifying."""

import contextlib
import struct
from collections.abc import Callable
from typing import Protocol

import numpy as np
import xxhash
from numpy.typing import NDArray

from shardembed.checkpoint.errors import CorruptFileError
from shardembed.errors import PeerError
from shardembed.system.threads import map_ahead

Bytes = bytes | memoryview
ByteArray = NDArray[np.uint8]
ByteRange = tuple[int, int]  # An offset and a size.

MAGIC = b"SHEMBED1"
# The magic, the payload's size, and the payload's XXH3-64 hash XOR that of the file name.
TRAILER = struct.Struct("<8sQQ")
# The size of a read, a write, a transfer and a stripe unit.
BLOCK_BYTES = 2**20
# What the methods of a FileStore raise when a disk, a host or the network fails.
STORE_ERRORS = (OSError, PeerError, CorruptFileError)


class FileWriter(Protocol):
    def append(self, content: Bytes) -> None: ...

    def finish(self) -> None:
        """Make the contents and the name durable. After a failure, only `discard` is valid."""

    def discard(self) -> None:
        """Release the file, and delete it if that is possible without waiting. Never raises."""


class FileStore(Protocol):
    """A directory of this host, of another host, or in an object store. Thread-safe."""

    def create_file(self, name: str) -> FileWriter: ...

    def read_range(self, name: str, offset: int, byte_count: int) -> memoryview:
        """Return exactly `byte_count` bytes."""


class ManagedFileStore(FileStore, Protocol):
    """A store whose files this process can also list, publish and delete."""

    location: str

    def list_files(self) -> dict[str, int]:
        """Return the size of each file by name."""

    def get_modification_time(self, name: str) -> float | None:
        """Return Unix seconds by the store's own clock, or None if there is no such file."""

    def publish_file(self, name: str, content: bytes) -> None:
        """Write a small file durably. It appears complete or not at all."""

    def delete_file(self, name: str) -> None: ...


def compute_checksum(content: Bytes) -> int:
    return xxhash.xxh3_64_intdigest(content)


def build_trailer(name: str, byte_count: int, checksum: int) -> bytes:
    return TRAILER.pack(MAGIC, byte_count, checksum ^ compute_checksum(name.encode()))


class PieceWriter:
    """Writes a payload and its trailer. The checksum is computed before the bytes leave memory."""

    def __init__(self, store: FileStore, name: str) -> None:
        self.name = name
        self.byte_count = 0
        self.attempted_byte_count = 0  # It includes an `append` that has not returned.
        self.hasher = xxhash.xxh3_64()
        self._file = store.create_file(name)

    def append(self, content: Bytes) -> None:
        self.hasher.update(content)
        self.attempted_byte_count += len(content)
        self._file.append(content)
        self.byte_count += len(content)

    def finish(self) -> None:
        self.attempted_byte_count += TRAILER.size
        self._file.append(build_trailer(self.name, self.byte_count, self.hasher.intdigest()))
        self._file.finish()

    def discard(self) -> None:
        self._file.discard()


def publish_payload(store: ManagedFileStore, name: str, payload: bytes) -> None:
    store.publish_file(name, payload + build_trailer(name, len(payload), compute_checksum(payload)))


def verify_file(
    store: FileStore,
    name: str,
    size: int,
    consume: Callable[[memoryview], object],
    read_ahead_count: int = 0,
) -> bytes:
    """Pass a file's payload to `consume` in blocks. Return its trailer, which must match it."""
    byte_count = size - TRAILER.size
    if byte_count < 0:
        raise CorruptFileError(f"{name} is truncated to {size} bytes")

    def read_block(offset: int) -> memoryview:
        return store.read_range(name, offset, min(BLOCK_BYTES, byte_count - offset))

    hasher, offsets = xxhash.xxh3_64(), range(0, byte_count, BLOCK_BYTES)
    with contextlib.closing(map_ahead(read_block, offsets, read_ahead_count)) as blocks:
        for block in blocks:
            hasher.update(block)
            consume(block)
    expected = build_trailer(name, byte_count, hasher.intdigest())
    if store.read_range(name, byte_count, TRAILER.size) != expected:
        raise CorruptFileError(f"{name} does not match the checksum in its trailer")
    return expected
