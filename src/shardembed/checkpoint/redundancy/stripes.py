"""The layout of a file's stripes, and reading from whichever of its pieces are intact.

A file is cut into groups of `data_stripe_count` units of BLOCK_BYTES. Data stripe i has unit i of
each group, and the parity stripe has their XOR. The last group has smaller, zero-padded units.
"""

import functools
from collections.abc import Callable, Collection, Iterator

import numpy as np
from msgspec.structs import replace

from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.files import (
    BLOCK_BYTES,
    STORE_ERRORS,
    TRAILER,
    ByteArray,
    FileStore,
    compute_checksum,
)
from shardembed.checkpoint.format.records import SHARED_ADDRESS, Piece, StoredFile
from shardembed.checkpoint.redundancy.parity import write_stripes
from shardembed.checkpoint.redundancy.tolerance import TOLERATED_LOSS_COUNT, list_losses
from shardembed.errors import PeerError
from shardembed.outages import is_outage
from shardembed.system.buffers import acquire_buffer

# Larger than a chunk, so that only manifests and indices are read in several calls.
MAX_TRANSFER_BYTES = 4 * BLOCK_BYTES


def get_unit_bytes(remaining_bytes: int, data_stripe_count: int) -> int:
    """Return the unit size of the group that begins `remaining_bytes` before the file's end."""
    return min(BLOCK_BYTES, -(-remaining_bytes // data_stripe_count))


def get_piece_size(file: StoredFile, piece_index: int) -> int:
    divisor = max(1, file.data_stripe_count) if piece_index else 1
    return -(-file.byte_count // divisor) + TRAILER.size


def encode_groups(groups: ByteArray, data_stripe_count: int, has_parity: bool) -> list[ByteArray]:
    """Return each stripe's part of consecutive groups. Only a file's last group may be short."""
    if data_stripe_count == 1:
        return [groups] * (1 + has_parity)
    stripe_bytes = -(-len(groups) // data_stripe_count)
    stripes = acquire_buffer((data_stripe_count + 1) * stripe_bytes).reshape(-1, stripe_bytes)
    full_bytes = len(groups) - len(groups) % (data_stripe_count * BLOCK_BYTES)
    write_stripes(groups[:full_bytes], BLOCK_BYTES, stripes, 0)
    if unit_bytes := get_unit_bytes(len(groups) - full_bytes, data_stripe_count):
        last_group = np.pad(groups[full_bytes:], (0, -len(groups) % data_stripe_count))
        write_stripes(last_group, unit_bytes, stripes, stripe_bytes - unit_bytes)
    return list(stripes[: data_stripe_count + has_parity])


def iterate_extents(
    file: StoredFile, offset: int, byte_count: int
) -> Iterator[tuple[int, int, int]]:
    """Yield the piece index, the offset in that stripe and the size of each part of a range."""
    group_bytes = file.data_stripe_count * BLOCK_BYTES
    stop = offset + byte_count
    while offset < stop:
        group, group_offset = divmod(offset, group_bytes)
        unit_bytes = get_unit_bytes(file.byte_count - group * group_bytes, file.data_stripe_count)
        stripe, unit_offset = divmod(group_offset, unit_bytes)
        count = min(stop - offset, unit_bytes - unit_offset)
        yield 1 + stripe, group * BLOCK_BYTES + unit_offset, count
        offset += count


def is_readable(file: StoredFile) -> bool:
    stripe_count = sum(not piece.is_missing for piece in file.pieces[1:])
    return not file.pieces[0].is_missing or stripe_count >= max(1, file.data_stripe_count)


def describe_missing_pieces(file: StoredFile) -> str:
    missing = [
        f"{piece.name} (last at {piece.address})" for piece in file.pieces if piece.is_missing
    ]
    return f"{len(missing)} of its {len(file.pieces)} pieces are missing: {', '.join(missing)}"


class FastReadError(PeerError):
    """A host did not reply within the short timeout."""


class FileReader:
    """Reads checksummed ranges of stored files. Thread-safe.

    A host is read through `get_fast_store`, which has a short timeout, until a read from it fails.
    From then on it is used only where no other piece can replace it, through `get_store`.
    """

    def __init__(
        self,
        get_store: Callable[[str], FileStore],
        local_address: str = "",
        report_corruption: Callable[[str], object] = lambda name: None,
        get_fast_store: Callable[[str], FileStore] | None = None,
    ) -> None:
        self._get_store = get_store
        self._get_fast_store = get_fast_store or get_store
        self._local_address = local_address
        self._report_corruption = report_corruption
        self._unreachable_addresses: set[str] = set()

    def read_verified(
        self, file: StoredFile, offset: int, byte_count: int, checksum: int
    ) -> memoryview:
        """Return a range that has `checksum`, or raise CommitUnavailableError."""
        return self.read_valid_range(
            file, offset, byte_count, lambda content: compute_checksum(content) == checksum
        )

    def read_valid_range(
        self, file: StoredFile, offset: int, byte_count: int, is_valid: Callable[[memoryview], bool]
    ) -> memoryview:
        """Like `read_verified`, for a range whose checksums `is_valid` compares."""
        failures: dict[str, None] = {}
        outage: Exception | None = None
        suspects: set[str] = set()
        tried_reads: set[frozenset[Piece]] = set()
        while read := next(
            (
                (variant, source, pieces)
                for variant in self._iterate_variants(file)
                for source in self._order_sources(variant, offset, byte_count)
                if (pieces := self._list_pieces(variant, source, offset, byte_count))
                not in tried_reads
            ),
            None,
        ):
            variant, source, pieces = read
            tried_reads.add(pieces)
            used_names = {piece.name for piece in pieces}
            try:
                content = self._read_source(variant, source, offset, byte_count)
            except FastReadError:
                tried_reads.remove(pieces)  # It is now ordered last, with the long timeout.
                continue
            except STORE_ERRORS as error:
                failures[str(error)] = None
                outage = error if is_outage(error) else outage
                continue
            if is_valid(content):
                for name in suspects - used_names:
                    self._report_corruption(name)
                return content
            failures[f"wrong checksum in {' or '.join(sorted(used_names))}"] = None
            suspects |= used_names
        if any(piece.is_missing for piece in file.pieces):
            failures[describe_missing_pieces(file)] = None
        raise CommitUnavailableError(
            f"cannot read bytes {offset} to {offset + byte_count} of the commit file {file.name}: "
            + "; ".join(failures)
        ) from outage

    def _iterate_variants(self, file: StoredFile) -> Iterator[StoredFile]:
        """Yield `file` with one address per piece: the cheapest, then others for any two hosts."""

        def select_copies(avoided_addresses: Collection[str]) -> StoredFile:
            def get_rank(address: str) -> tuple[bool, float]:
                return address in avoided_addresses, self._get_address_cost(address)

            pieces = (
                item.move_to(sorted(item.addresses, key=get_rank)[:1]) for item in file.pieces
            )
            return replace(file, pieces=tuple(pieces))

        if any(piece.copy_addresses for piece in file.pieces):
            yield select_copies(())
            holders = [set(piece.addresses) for piece in file.pieces]
            yield from map(select_copies, list_losses(holders, TOLERATED_LOSS_COUNT))
        else:
            yield file

    def _list_pieces(
        self, file: StoredFile, source: int, offset: int, byte_count: int
    ) -> frozenset[Piece]:
        extents = iterate_extents(file, offset, byte_count) if source else ()
        indices = {i for extent in extents for i in self._get_operands(file, source, extent[0])}
        return frozenset(file.pieces[index] for index in indices or {0})

    def _order_sources(self, file: StoredFile, offset: int, byte_count: int) -> list[int]:
        """Return the usable sources, cheapest first.

        Source 0 is the full copy. Source i is the stripes except piece i, whose units are computed
        from the others. Remote stripes precede a remote copy, since they use several links.
        """
        stripe_count = file.data_stripe_count
        extents = list(iterate_extents(file, offset, byte_count)) if stripe_count else []
        costs = {0: self._get_cost(file.pieces[0]) * byte_count * 1.01}
        has_parity = len(file.pieces) > 1 + stripe_count
        for source in range(1 if has_parity else 1 + stripe_count, 2 + stripe_count):
            reads = [
                (index, count)
                for piece_index, _, count in extents
                for index in self._get_operands(file, source, piece_index)
            ]
            if reads:
                costs[source] = sum(self._get_cost(file.pieces[i]) * count for i, count in reads)
        return sorted((source for source in costs if costs[source] < np.inf), key=costs.__getitem__)

    def _get_cost(self, piece: Piece) -> float:
        return np.inf if piece.is_missing else self._get_address_cost(piece.address)

    def _get_address_cost(self, address: str) -> float:
        if address in self._unreachable_addresses:
            return 1e6
        return 0.1 if address == self._local_address else 1.0

    def _get_operands(self, file: StoredFile, source: int, piece_index: int) -> list[int]:
        if piece_index != source:
            return [piece_index]
        return [index for index in range(1, len(file.pieces)) if index != source]

    def _read_source(
        self, file: StoredFile, source: int, offset: int, byte_count: int
    ) -> memoryview:
        extents = [(0, offset, byte_count)]
        if source:
            extents = list(iterate_extents(file, offset, byte_count))
        parts = []
        for piece_index, start, count in extents:
            indices = self._get_operands(file, source, piece_index) if source else [0]
            for part_start in range(start, start + count, MAX_TRANSFER_BYTES):
                part_count = min(MAX_TRANSFER_BYTES, start + count - part_start)
                operands = [
                    self._read_piece(file.pieces[i], part_start, part_count) for i in indices
                ]
                parts.append(functools.reduce(np.bitwise_xor, operands))
        return (parts[0] if len(parts) == 1 else np.concatenate(parts)).data

    def _read_piece(self, piece: Piece, offset: int, byte_count: int) -> ByteArray:
        has_failed = piece.address in self._unreachable_addresses
        store = (self._get_store if has_failed else self._get_fast_store)(piece.address)
        try:
            content = store.read_range(piece.name, offset, byte_count)
        except PeerError as error:
            if has_failed:
                raise
            self._unreachable_addresses.add(piece.address)
            raise FastReadError(str(error)) from error
        except STORE_ERRORS as error:
            if not (piece.address == SHARED_ADDRESS and is_outage(error)):
                self._report_corruption(piece.name)
            raise
        return np.frombuffer(content, np.uint8)
