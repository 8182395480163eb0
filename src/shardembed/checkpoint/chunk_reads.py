"""Reads neighboring small chunks of a segment together.

A segment has a chunk for each shard, and with relocation also for the shards of other hosts. A
request for each would dominate a restore. See journal/design/fault-campaign.md.
"""

import itertools
from collections.abc import Iterable
from typing import NamedTuple

from shardembed.checkpoint.files import compute_checksum
from shardembed.checkpoint.format.chunks import ChunkEntry
from shardembed.checkpoint.format.records import Segment
from shardembed.checkpoint.redundancy.file_reader import FileReader

MAX_COALESCED_BYTES = 2**20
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
    for task in tasks:
        if (
            reads
            and 0 <= task.entry.offset - reads[-1][-1].stop_offset <= MAX_GAP_BYTES
            and task.stop_offset - reads[-1][0].entry.offset <= MAX_COALESCED_BYTES
        ):
            reads[-1].append(task)
        else:
            reads.append([task])
    return reads


def interleave_reads(segment_reads: Iterable[list[list[ChunkTask]]]) -> list[list[ChunkTask]]:
    """Alternate between the reads of several segments, which uses all their storage hosts."""
    return list(filter(None, itertools.chain(*itertools.zip_longest(*segment_reads))))


def read_chunks(reader: FileReader, tasks: list[ChunkTask]) -> list[memoryview]:
    """Return the verified content of each task's chunk."""
    start, checksums = tasks[0].entry.offset, [task.entry.checksum for task in tasks]

    def split_content(content: memoryview) -> list[memoryview]:
        return [content[task.entry.offset - start : task.stop_offset - start] for task in tasks]

    def is_valid(content: memoryview) -> bool:
        return list(map(compute_checksum, split_content(content))) == checksums

    byte_count = tasks[-1].stop_offset - start
    return split_content(
        reader.read_valid_range(tasks[0].segment.file, start, byte_count, is_valid)
    )
