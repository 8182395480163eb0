"""The formats of `training.deadline`."""

import datetime

from shardembed.errors import InvalidJobError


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
