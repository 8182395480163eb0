"""`training.deadline`: when training must stop so that the export is ready in time."""

# Conservative rates of one host, since a late model is worse than a few steps less.
STORAGE_BYTES_PER_SECOND = 100e6
FIXED_RESERVE_SECONDS = 5.0
# The evaluation also waits for the training read in flight, and for its own first row group.
INITIAL_WAIT_COUNT = 2


def estimate_finish_seconds(
    host_shard_bytes: float,
    eval_sample_count: int,
    samples_per_second: float,
    periodic_wait_seconds: float,
) -> float:
    """Return the time for the last commit, the evaluation and the export."""
    evaluation_seconds = eval_sample_count / samples_per_second if samples_per_second else 0.0
    evaluation_seconds += min(evaluation_seconds, INITIAL_WAIT_COUNT * periodic_wait_seconds)
    storage_seconds = 2 * host_shard_bytes / STORAGE_BYTES_PER_SECOND
    return FIXED_RESERVE_SECONDS + storage_seconds + evaluation_seconds
