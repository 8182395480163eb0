"""Divides a round's micro-batches among tasks that each read the weights once."""

MAX_MERGED_COUNT = 4


def count_merged_groups(micro_batch_count: int, worker_count: int) -> int:
    """Return the fewest groups that give each worker equally many, or one per micro-batch."""
    groups_per_worker = -(-micro_batch_count // (MAX_MERGED_COUNT * worker_count))
    return min(micro_batch_count, worker_count * groups_per_worker)
