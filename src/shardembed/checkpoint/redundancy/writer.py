"""Writing a file with its redundancy.

One thread writes the full copy, which ends the snapshot early. Another reads that copy back and
sends its stripes, at the pace that the steps allow (journal/design/commit-pacing.md).
While training is not running, the bytes pass between the two in memory instead.
"""

import contextlib
from collections.abc import Callable, Iterator

import numpy as np
import xxhash
from msgspec.structs import replace

from shardembed.checkpoint.errors import CommitWriteError, CorruptFileError
from shardembed.checkpoint.files import BLOCK_BYTES, ByteArray, Bytes, PieceWriter
from shardembed.checkpoint.format.names import LISTING_LABEL, MANIFEST_LABEL, FileName
from shardembed.checkpoint.format.records import SHARED_ADDRESS, Piece, StoredFile
from shardembed.checkpoint.pacing import CommitPacer
from shardembed.checkpoint.redundancy.blocks import BlockStream
from shardembed.checkpoint.redundancy.byte_queue import BoundedByteQueue
from shardembed.checkpoint.redundancy.cached_copy import CachedCopy
from shardembed.checkpoint.redundancy.locations import Locations, PiecePlacement
from shardembed.checkpoint.redundancy.piece_sender import (
    DiskError,
    LinkError,
    PieceSender,
    attribute_disk_errors,
)
from shardembed.checkpoint.redundancy.stripe_sender import StripeSender
from shardembed.checkpoint.redundancy.stripes import MAX_TRANSFER_BYTES
from shardembed.checkpoint.redundancy.suspension import CommitSuspension
from shardembed.outages import is_process_error
from shardembed.redundancy.groups import RedundancyGroup
from shardembed.redundancy.slow_receivers import Slowdowns
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread

# Each call costs thread switches and competes with the step driver for the GIL, so calls are large.
TARGET_BLOCK_BYTES = 2**23

Producer = Callable[[BlockStream], None]


def get_block_bytes(data_stripe_count: int) -> int:
    """Return the size in which a file is written and read: a multiple of BLOCK_BYTES per stripe."""
    min_bytes = max(1, data_stripe_count) * BLOCK_BYTES
    if min_bytes > TARGET_BLOCK_BYTES:
        return min_bytes
    return min_bytes * max(2, TARGET_BLOCK_BYTES // min_bytes)


class RedundantWriter:
    """Writes one file. A stripe that fails is placed elsewhere.

    A failed full copy is an error, except with `commit.url`, where its piece is then missing.
    """

    def __init__(
        self,
        locations: Locations,
        group: RedundancyGroup,
        is_striped: bool,
        name: FileName,
        cancellation: Cancellation,
        report_sent_bytes: Callable[[int], object],
        suspension: CommitSuspension,
        pacer: CommitPacer,
        slowdowns: Slowdowns,
    ) -> None:
        self._suspension, self._pacer, self._slowdowns = suspension, pacer, slowdowns
        # The coordinator writes these, and may have no direct link to a member.
        is_routed = name.label in (MANIFEST_LABEL, LISTING_LABEL)
        self._host_locations = locations
        self._locations = locations.route_calls() if is_routed else locations
        self._group = group
        self._is_striped = is_striped
        self._name = name
        self._cancellation = cancellation
        self._report_sent_bytes = report_sent_bytes
        placement = locations.choose_placement(group, is_striped, None, slowdowns)
        self._block_bytes = get_block_bytes(placement.data_stripe_count)
        self._copy = Piece(name.extend_uniquely("full"), placement.addresses[0])
        self._copy_writer: PieceWriter | None = None
        self._routed_addresses: set[str] = set()
        self._reconnected_addresses: set[str] = set()
        self.byte_queue = BoundedByteQueue(cancellation)
        store = self._locations.get_store(self._copy.address)
        self._is_local = self._copy.address == locations.address
        self._cache: CachedCopy | None = None
        if locations.shared_store:
            self._cache = CachedCopy(store, self._is_local, cancellation, self.byte_queue.close)
            if not self._is_local:
                self.byte_queue.close()  # Only `_read_copy` empties the queue of the cache.
        self._copy_store = self._cache or store

    @property
    def _byte_count(self) -> int:
        return self._copy_writer.byte_count if self._copy_writer else 0

    def write_file(
        self, produce: Producer, on_copy_written: Callable[[StoredFile], None] = lambda file: None
    ) -> StoredFile:
        """Store what `produce` appends. Return when every piece is durable.

        `on_copy_written` gets the file as soon as one complete copy of it can be read.
        """
        cache = self._cache

        def write_copy() -> int:
            checksum = self._write_copy(produce)
            if not (cache and cache.has_failed):
                on_copy_written(StoredFile(self._byte_count, checksum, 0, (self._copy,)))
            return checksum

        self._checksum = start_thread("commit-write", write_copy)
        self._checksum.add_done_callback(lambda _: self._cancellation.notify())
        try:
            file = self._write_redundancy()
        except Exception:  # An upload that hangs ends with the generation's cancellation.
            if (locations := self._host_locations).shared_store and self._copy_writer:
                locations.record_failed_transfer(self._copy_writer.attempted_byte_count)
            raise
        finally:
            if cache and cache.has_failed:
                cache.discard()
        if cache and cache.has_failed:
            file = replace(file, pieces=(self._copy.move_to(()), *file.pieces[1:]))
            on_copy_written(file)
        return file

    def _write_redundancy(self) -> StoredFile:
        failed_addresses: set[str] = set()
        failure: DiskError | None = None
        while True:
            placement = self._locations.choose_placement(
                self._group, self._is_striped, self._copy.address, self._slowdowns, failed_addresses
            )
            if failure and failed_addresses.intersection(placement.addresses):
                raise CommitWriteError(
                    f"{failure}; no other disk can hold this piece", failure.address
                )
            try:
                stripes = self._write_stripes(placement)
            except DiskError as error:
                self.byte_queue.close()
                if not is_process_error(error):  # Otherwise only this file avoids the disk.
                    self._locations.exclude_disk(error.address)
                if error.address == self._copy.address:
                    raise CommitWriteError(str(error), error.address) from error
                failed_addresses.add(error.address)
                failure = error
            except LinkError as error:
                self._avoid_connection(error)
            else:
                checksum, pieces = self._checksum.result(), (self._copy, *stripes)
                stripe_count = placement.data_stripe_count
                return StoredFile(self._byte_count, checksum, stripe_count, pieces, "cauchy")

    def _write_copy(self, produce: Producer) -> int:
        def append(content: Bytes) -> None:
            self.byte_queue.put(content)
            sender.append(content)
            self._count_bytes(self._copy.address, len(content))

        with self._create_sender(self._copy) as sender:
            self._copy_writer = sender.writer
            stream = BlockStream(self._block_bytes, append)
            produce(stream)
            stream.finish()
            sender.begin_finish()
            sender.wait()
        return sender.writer.hasher.intdigest()

    def _create_sender(self, piece: Piece) -> PieceSender:
        is_routed = piece.address in self._routed_addresses
        locations = self._locations.route_calls() if is_routed else self._locations
        store = self._copy_store if piece is self._copy else locations.get_store(piece.address)
        # The producer notices a failed write only in a later call, so it must not block before it.
        return PieceSender(store, piece, self._cancellation, locations, self.byte_queue.close)

    def _avoid_connection(self, error: LinkError) -> None:
        """Prepare another attempt at the stripes, or raise `error` if none can succeed.

        The stripe behind a broken link goes to another host, or through one if its disk is needed.
        """
        self.byte_queue.close()
        if error.is_link_broken:
            self._locations.exclude_disk(error.address)
        addresses = self._routed_addresses if error.is_link_broken else self._reconnected_addresses
        if error.address in addresses or error.address == self._copy.address:
            raise error
        addresses.add(error.address)

    def _write_stripes(self, placement: PiecePlacement) -> list[Piece]:
        stripe_count = placement.data_stripe_count
        labels = [f"{index + 1}of{stripe_count}" for index in range(stripe_count)]
        labels += ["parity", *(f"parity{number}" for number in range(2, len(placement.addresses)))]
        pieces = [
            Piece(self._name.extend_uniquely(label), address)
            for label, address in zip(labels, placement.addresses[1:], strict=False)
        ]
        if not pieces:
            self.byte_queue.close()
            self._cancellation.get_result(self._checksum)
            return []
        with contextlib.ExitStack() as stack:
            senders = [stack.enter_context(self._create_sender(piece)) for piece in pieces]
            stripes = StripeSender(senders, stripe_count, self._pacer, self._count_bytes)
            for block in self._read_blocks(get_block_bytes(stripe_count)):
                stripes.append_block(block)
            stripes.finish_stripes()
        return pieces

    def _read_blocks(self, block_bytes: int) -> Iterator[ByteArray]:
        """Yield the full copy as it is written, and finally check that it was read intact."""
        hasher = xxhash.xxh3_64()
        offset = 0
        while (stop := self._wait_until_written(offset + block_bytes)) > offset:
            arrays = self.byte_queue.take(stop - offset) or self._read_copy(offset, stop)
            block = arrays[0] if len(arrays) == 1 else np.concatenate(arrays)
            hasher.update(block.data)
            # The full copy continues without the queue.
            self._suspension.wait_for_end(self._cancellation, self.byte_queue.close)
            yield block
            offset = stop
        with attribute_disk_errors(self._copy):
            if hasher.intdigest() != self._checksum.result():
                raise CorruptFileError("its contents differ from those that were written")

    def _read_copy(self, start: int, stop: int) -> list[ByteArray]:
        stride = stop - start if self._is_local else MAX_TRANSFER_BYTES
        try:
            parts = [
                self._copy_store.read_range(self._copy.name, offset, min(stride, stop - offset))
                for offset in range(start, stop, stride)
            ]
        except (OSError, CorruptFileError) as error:
            self._cancellation.get_result(self._checksum)  # A failed writer deletes the copy.
            raise DiskError(self._copy.address, self._copy.name, error) from error
        return [np.frombuffer(part, np.uint8) for part in parts]

    def _wait_until_written(self, stop: int) -> int:
        """Return `stop` when the full copy has that many bytes, or its final size if lower."""
        checksum = self._checksum
        self._cancellation.wait_until(lambda: checksum.done() or self._byte_count >= stop)
        if checksum.done():
            checksum.result()
        return min(stop, self._byte_count)

    def _count_bytes(self, address: str, byte_count: int) -> None:
        is_local = address in (self._locations.address, SHARED_ADDRESS)
        self._report_sent_bytes(0 if is_local else byte_count)
