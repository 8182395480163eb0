"""Computes a lost piece from the other pieces of its file."""

import contextlib
from collections.abc import Callable

import numpy as np
import xxhash
from msgspec.structs import replace

from shardembed.checkpoint.errors import CorruptFileError
from shardembed.checkpoint.files import FileWriter, build_trailer, verify_file
from shardembed.checkpoint.format.records import StoredFile
from shardembed.checkpoint.redundancy.file_reader import FileReader
from shardembed.checkpoint.redundancy.locations import Locations
from shardembed.checkpoint.redundancy.remote import FAST_READ_TIMEOUT_SECONDS
from shardembed.checkpoint.redundancy.stripes import encode_block, get_piece_size
from shardembed.checkpoint.redundancy.tolerance import is_readable
from shardembed.checkpoint.redundancy.writer import get_block_bytes
from shardembed.outages import is_process_error
from shardembed.system.threads import map_ahead

# Blocks that are read and decoded while the previous one is written.
READ_AHEAD_COUNT = 1


def rebuild_piece(
    file: StoredFile,
    piece_index: int,
    locations: Locations,
    report_corruption: Callable[[str], object],
    report_progress: Callable[[], object],
) -> None:
    """Store a piece of the located `file` on this host, if the others give the file's checksum."""
    name, routed = file.pieces[piece_index].name, locations.route_calls()
    reader = FileReader(
        routed.get_store,
        locations.address,
        report_corruption,
        lambda address: locations.get_store(address, FAST_READ_TIMEOUT_SECONDS),
    )

    def write_piece(source: StoredFile, output: FileWriter) -> None:
        block_bytes = get_block_bytes(file.data_stripe_count)

        def read_block(offset: int) -> memoryview:
            count = min(block_bytes, file.byte_count - offset)
            return reader.read_valid_range(source, offset, count, lambda content: True)

        file_hasher, byte_count = xxhash.xxh3_64(), 0
        piece_hasher = xxhash.xxh3_64() if piece_index else file_hasher
        offsets = range(0, file.byte_count, block_bytes)
        with contextlib.closing(map_ahead(read_block, offsets, READ_AHEAD_COUNT)) as blocks:
            for part in blocks:
                file_hasher.update(part)
                if piece_index:
                    block = np.frombuffer(part, np.uint8)
                    stripes = encode_block(block, file.data_stripe_count, len(file.pieces) - 1)
                    part = stripes[piece_index - 1].data
                    piece_hasher.update(part)
                output.append(part)
                byte_count += len(part)
                report_progress()
        if file_hasher.intdigest() != file.checksum:
            raise CorruptFileError(f"{file.name} does not match the checksum in the manifest")
        output.append(build_trailer(name, byte_count, piece_hasher.intdigest()))

    def is_intact(index: int, address: str) -> bool:
        piece_name, size = file.pieces[index].name, get_piece_size(file, index)
        try:
            verify_file(routed.get_store(address), piece_name, size, lambda _: report_progress())
        except (OSError, CorruptFileError) as error:
            if is_process_error(error):
                raise
            report_corruption(piece_name)
            return False
        return True

    try:
        locations.directory.publish_contents(name, lambda output: write_piece(file, output))
    except CorruptFileError:
        pieces = (
            piece.move_to([address for address in piece.addresses if is_intact(index, address)])
            for index, piece in enumerate(file.pieces)
        )
        if not is_readable(intact := replace(file, pieces=tuple(pieces))):
            raise
        locations.directory.publish_contents(name, lambda output: write_piece(intact, output))
