"""`training.deadline`: when training must stop so that the export is ready in time."""

import datetime

from shardembed.errors import InvalidJobError

# Conservative rates of one host, since a late model is worse than a few steps less.
STORAGE_BYTES_PER_SECOND = 100e6
FIXED_RESERVE_SECONDS = 5.0


def parse_deadline(text: str | None, now: datetime.datetime) -> float | None:
    """Return Unix seconds. A time of day is its next occurrence, and the default zone is local."""
    if text is None:
        return None
    try:
        if ":" in text[:3]:
            time_of_day = datetime.time.fromisoformat(text)
            today = now.astimezone(time_of_day.tzinfo).date()
            moments = [
                datetime.datetime.combine(today + datetime.timedelta(days), time_of_day).timestamp()
                for days in (0, 1)
            ]
            return min(moment for moment in moments if moment > now.timestamp())
        return datetime.datetime.fromisoformat(text).timestamp()
    except ValueError:
        raise InvalidJobError(
            f"training.deadline = {text!r} must be a date and time such as "
            '"2030-01-31T06:00:00+01:00", or a time of day such as "06:00".'
        ) from None


def estimate_finish_seconds(
    host_shard_bytes: float, eval_sample_count: int, samples_per_second: float
) -> float:
    """Return the time for the last commit, the evaluation and the export."""
    evaluation_seconds = eval_sample_count / samples_per_second if samples_per_second else 0.0
    storage_seconds = 2 * host_shard_bytes / STORAGE_BYTES_PER_SECOND
    return FIXED_RESERVE_SECONDS + storage_seconds + evaluation_seconds
