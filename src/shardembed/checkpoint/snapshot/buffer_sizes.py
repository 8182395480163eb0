"""The division of the snapshot buffer among the row sizes of a host."""

from collections import Counter
from collections.abc import Sequence

from shardembed.storage.commit_sizes import RESIDENT_BUFFER_FRACTION, SNAPSHOT_STEP_BYTES
from shardembed.storage.shards import LocalShard


def get_shard_row_bytes(local: LocalShard) -> int:
    return local.layout.get_row_bytes(local.shard.column_count)


def get_resident_bytes(buffer_bytes: int) -> int:
    step_bytes = min(buffer_bytes, SNAPSHOT_STEP_BYTES)
    return step_bytes + int(RESIDENT_BUFFER_FRACTION * (buffer_bytes - step_bytes))


def count_rows_by_size(shards: Sequence[LocalShard]) -> Counter[int]:
    row_counts: Counter[int] = Counter()
    for local in shards:
        row_counts[get_shard_row_bytes(local)] += local.shard.row_count
    return row_counts


def divide_buffer(shards: Sequence[LocalShard], buffer_bytes: int) -> dict[int, int]:
    """Return the number of slots for each row size.

    An eighth of the buffer is divided equally, since small tables change fastest.
    """
    row_counts = count_rows_by_size(shards)
    total_bytes = sum(row_bytes * count for row_bytes, count in row_counts.items())
    slot_counts = {}
    for row_bytes, count in row_counts.items():
        share = 7 / 8 * row_bytes * count / total_bytes + 1 / 8 / len(row_counts)
        slot_counts[row_bytes] = max(1, min(count, int(share * buffer_bytes / row_bytes), 2**30))
    return slot_counts
