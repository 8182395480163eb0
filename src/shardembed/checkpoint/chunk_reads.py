"""Reads several chunks of a segment with one call per piece.

A segment has a chunk for each shard, and with relocation also for the shards of other hosts. A
request for each would dominate a restore. See journal/design/fault-campaign.md.
"""

import itertools
from collections.abc import Iterable
from typing import NamedTuple

from shardembed.checkpoint.files import ByteRange, compute_checksum
from shardembed.checkpoint.format.chunks import ChunkEntry
from shardembed.checkpoint.format.records import Segment
from shardembed.checkpoint.redundancy.file_reader import FileReader
from shardembed.checkpoint.redundancy.stripes import UNIT_BYTES

MAX_COALESCED_BYTES = 2**20
# Without a full copy, a read has that much per data stripe, up to this.
MAX_STRIPED_BYTES = 2**23
MAX_COALESCED_CHUNK_COUNT = 1024
# The unused bytes between two chunks. At 1 Gbit/s they take about as long as a call to a peer.
MAX_GAP_BYTES = 2**14


class ChunkTask(NamedTuple):
    segment: Segment
    entry: ChunkEntry
    shard_indices: list[int]

    @property
    def stop_offset(self) -> int:
        return self.entry.offset + self.entry.byte_count


def coalesce_tasks(tasks: Iterable[ChunkTask]) -> list[list[ChunkTask]]:
    """Group the tasks of one segment into the arguments of `read_chunks`."""
    reads: list[list[ChunkTask]] = []
    read_bytes = 0
    for task in tasks:
        file = task.segment.file
        piece_count = max(1, file.data_stripe_count) if file.pieces[0].is_missing else 1
        gap_bytes = task.entry.offset - reads[-1][-1].stop_offset if reads else -1
        # Each separate range is decoded in whole rows of the stripes.
        range_bytes = piece_count * UNIT_BYTES[file.code] if piece_count > 1 else MAX_GAP_BYTES
        read_bytes += task.entry.byte_count + (
            gap_bytes if gap_bytes <= MAX_GAP_BYTES else range_bytes
        )
        if (
            gap_bytes >= 0
            and read_bytes <= min(MAX_STRIPED_BYTES, piece_count * MAX_COALESCED_BYTES)
            and len(reads[-1]) < MAX_COALESCED_CHUNK_COUNT
        ):
            reads[-1].append(task)
        else:
            reads.append([task])
            read_bytes = task.entry.byte_count
    return reads


def interleave_reads(segment_reads: Iterable[list[list[ChunkTask]]]) -> list[list[ChunkTask]]:
    """Alternate between the reads of several segments, which uses all their storage hosts."""
    return list(filter(None, itertools.chain(*itertools.zip_longest(*segment_reads))))


def read_chunks(reader: FileReader, tasks: list[ChunkTask]) -> list[memoryview]:
    """Return the verified content of each task's chunk."""
    ranges: list[ByteRange] = []
    locations: list[tuple[int, slice]] = []  # Of each chunk in `ranges`.
    for task in tasks:
        is_near = bool(ranges) and task.entry.offset - sum(ranges[-1]) <= MAX_GAP_BYTES
        start = ranges.pop()[0] if is_near else task.entry.offset
        locations.append((len(ranges), slice(task.entry.offset - start, task.stop_offset - start)))
        ranges.append((start, task.stop_offset - start))
    checksums = [task.entry.checksum for task in tasks]

    def split_contents(contents: list[memoryview]) -> list[memoryview]:
        return [contents[index][part] for index, part in locations]

    def is_valid(contents: list[memoryview]) -> bool:
        return list(map(compute_checksum, split_contents(contents))) == checksums

    return split_contents(reader.read_valid_ranges(tasks[0].segment.file, ranges, is_valid))
