"""`training.deadline`: when training must stop so that the export is ready in time."""

# Conservative rates of one host, since a late model is worse than a few steps less.
STORAGE_BYTES_PER_SECOND = 100e6
FIXED_RESERVE_SECONDS = 5.0


def estimate_finish_seconds(
    host_shard_bytes: float, eval_sample_count: int, samples_per_second: float
) -> float:
    """Return the time for the last commit, the evaluation and the export."""
    evaluation_seconds = eval_sample_count / samples_per_second if samples_per_second else 0.0
    storage_seconds = 2 * host_shard_bytes / STORAGE_BYTES_PER_SECOND
    return FIXED_RESERVE_SECONDS + storage_seconds + evaluation_seconds
