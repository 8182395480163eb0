"""The wait timeout counts from the start of an outage."""

import errno
import types

import pytest

from shardembed import outages
from shardembed.errors import RecoverableError

TIMEOUT_SECONDS = 30


def run_attempts(monkeypatch, attempts):
    """Each of `attempts` is the duration and the progress of one that fails. The next succeeds."""
    state, remaining = types.SimpleNamespace(time=0, progress=0), list(attempts)
    monkeypatch.setattr(outages, "time", types.SimpleNamespace(monotonic=lambda: state.time))
    monkeypatch.setattr(outages, "draw_backoff_seconds", lambda _: 0)

    def run_attempt():
        if not remaining:
            return "result"
        seconds, state.progress = remaining.pop(0)
        state.time += seconds
        raise OSError(errno.EIO, "outage")

    return outages.retry_during_outage(
        run_attempt, TIMEOUT_SECONDS, lambda _: None, get_progress=lambda: (state.progress,)
    )


def test_time_in_which_the_operation_advances_does_not_count(monkeypatch):
    attempts = [(100, 5), (20, 0), (100, 6), (20, 0), (9, 6)]
    assert run_attempts(monkeypatch, attempts) == "result"


def test_repeated_work_does_not_extend_the_timeout(monkeypatch):
    with pytest.raises(RecoverableError, match="Gave up after 30 s"):
        run_attempts(monkeypatch, [(100, 5), (10, 5), (10, 0), (10, 5)])
