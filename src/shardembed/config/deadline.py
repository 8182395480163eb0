"""The formats of `training.deadline`, and the time that it fixes."""

import datetime
import math
import time

from msgspec import Struct

from shardembed.config.job import TrainingConfig
from shardembed.errors import InvalidJobError


class Deadline(Struct, frozen=True):
    """Stored in commits, so that a restart does not move a time of day to the next day."""

    text: str
    time: float  # Unix seconds.


def get_stop_time(training: TrainingConfig, deadline_time: float | None) -> float:
    """Return the Unix time at which `training.stop_at_deadline` ends training, or infinity."""
    if deadline_time is None or not training.stop_at_deadline:
        return math.inf
    return deadline_time - (training.deadline_reserve_seconds or 0)


def check_deadline(training: TrainingConfig, deadline_time: float | None) -> None:
    """Raise InvalidJobError if a job that starts now would have to stop at once."""
    if get_stop_time(training, deadline_time) <= time.time():
        raise InvalidJobError(
            f"training.deadline = {training.deadline!r}, minus deadline_reserve_seconds, has "
            "passed, so the job would export a model that it has hardly trained. Set a later "
            "deadline, a smaller reserve, or stop_at_deadline = false."
        )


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
