"""The file groups that one host is describing for the listing."""

import time
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, wait

from shardembed.data.description import LISTING_THREAD_COUNT, FileEntry
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread

# Takes a group's key, its files and a function to call after each read. Returns the encoded files.
GroupDescriber = Callable[[str, Sequence[FileEntry], Callable[[], None]], bytes]


class GroupTask:
    def __init__(self, describe: GroupDescriber, key: str, entries: Sequence[FileEntry]) -> None:
        self.file_count = len(entries)
        self.has_progress = False
        self.cancellation = Cancellation()
        self.future = start_thread("listing", describe, key, entries, self._record_progress)

    def _record_progress(self) -> None:
        self.cancellation.raise_if_canceled()
        self.has_progress = True


class GroupTasks:
    """A group of large files has too few to fill a link, so a host may run several at once."""

    def __init__(self, describe: GroupDescriber, max_task_count: int) -> None:
        self._describe = describe
        self._max_task_count = max_task_count
        self._tasks: dict[str, GroupTask] = {}

    def list_keys(self) -> list[str]:
        return list(self._tasks)

    def has_capacity(self) -> bool:
        file_count = sum(task.file_count for task in self._tasks.values())
        return len(self._tasks) < self._max_task_count and file_count < LISTING_THREAD_COUNT

    def start_task(self, key: str, entries: Sequence[FileEntry]) -> None:
        self._tasks[key] = GroupTask(self._describe, key, entries)

    def cancel_task(self, key: str) -> None:
        """The task of `key`, if there is one, ends after its current reads."""
        if task := self._tasks.pop(key, None):
            task.cancellation.cancel()

    def take_active_keys(self) -> list[str]:
        """Return the groups that have advanced since the last call."""
        keys = [key for key, task in self._tasks.items() if task.has_progress]
        for key in keys:
            self._tasks[key].has_progress = False
        return keys

    def take_results(self) -> dict[str, bytes]:
        """Remove the finished tasks. Raise the error of a failed one once no other has a result."""
        done = {key: task.future for key, task in self._tasks.items() if task.future.done()}
        keys = [key for key, future in done.items() if future.exception() is None] or done
        return {key: self._tasks.pop(key).future.result() for key in keys}

    def wait_for_task(self, timeout: float) -> None:
        if self._tasks:
            wait([task.future for task in self._tasks.values()], timeout, FIRST_COMPLETED)
        else:
            time.sleep(timeout)

    def close(self) -> None:
        for key in self.list_keys():
            self.cancel_task(key)
