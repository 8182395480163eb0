"""The waits and the fence take no shared lock, so threads switch between any two bytecodes here."""

import sys

import pytest

from shardembed.errors import AbortedError
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread, visit_in_threads

TIMEOUT_SECONDS = 120


@pytest.fixture(autouse=True)
def short_switch_interval():
    interval = sys.getswitchinterval()
    sys.setswitchinterval(1e-6)
    yield
    sys.setswitchinterval(interval)


def test_no_notification_is_lost():
    cancellation, turns = Cancellation(), []

    def take_turns(index):
        for turn in range(index, 1200, 4):
            cancellation.wait_until(lambda turn=turn: len(turns) == turn)
            turns.append(turn)
            cancellation.notify()

    for task in [start_thread("turns", take_turns, index) for index in range(4)]:
        task.result(TIMEOUT_SECONDS)
    assert turns == list(range(1200))


def test_no_access_follows_the_fence():
    def access_rows(cancellation, accesses):
        while True:
            with cancellation.access_rows():
                accesses.append(None)
                cancellation.notify()
                accesses.append(None)

    for _ in range(50):
        cancellation, accesses = Cancellation(), []
        tasks = [start_thread("rows", access_rows, cancellation, accesses) for _ in range(3)]
        cancellation.wait_until(accesses.__len__)
        cancellation.fence_accessors()
        count = len(accesses)
        assert all(isinstance(task.exception(TIMEOUT_SECONDS), AbortedError) for task in tasks)
        assert len(accesses) == count


def test_error_of_one_item_ends_the_waits_of_others():
    cancellation = Cancellation()

    def visit_item(item):
        if item == 2:
            raise ValueError("item 2")
        cancellation.wait_until(lambda: False)

    with pytest.raises(ValueError, match="item 2"):
        visit_in_threads(visit_item, range(100), 3, cancellation)
