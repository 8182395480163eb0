"""Runs a function of the planner in the background. See journal/design/coordination.md."""

import importlib
import os
import pickle
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import Future
from typing import Generic, TypeVar

from shardembed.errors import RecoverableError, ShardembedError
from shardembed.faults import reach_fault_point
from shardembed.planner.swaps import load_planner_kernels
from shardembed.system.linux import exit_with_parent
from shardembed.system.threads import start_thread

# For fewer hosts, a search takes less time than the imports of a new process.
MIN_PROCESS_HOST_COUNT = 64
PROCESS_NICENESS = 5

Result = TypeVar("Result")


class PlanSearch(Generic[Result]):
    """In its own process, a search holds no GIL of the agent, and its exit frees its memory."""

    def __init__(self, search: Callable[[], Result] | None, uses_process: bool) -> None:
        """`search` must be picklable. Without one, the process waits for `set_search`."""
        self._canceled: Future[None] = Future()
        self._search: Future[Callable[[], Result]] = Future()
        if search:
            self.set_search(search)
        run = self._run_process if uses_process else lambda: run_search(self._search.result())
        self.task: Future[Result] = start_thread("plan search", run)

    def set_search(self, search: Callable[[], Result]) -> None:
        self._search.set_result(search)

    def cancel(self) -> None:
        self._canceled.cancel()
        self._search.cancel()

    def _run_process(self) -> Result:
        command = [sys.executable, "-P", "-m", __name__, str(os.getpid())]
        pipe = subprocess.PIPE
        # In its own process group, it does not receive the Ctrl-C of the agent.
        with subprocess.Popen(command, stdin=pipe, stdout=pipe, process_group=0) as process:
            self._canceled.add_done_callback(lambda _: process.kill())
            output, _ = process.communicate(pickle.dumps(self._search.result()))
        if process.returncode:
            raise RecoverableError(f"the planner process exited with status {process.returncode}")
        if isinstance(result := pickle.loads(output), ShardembedError):
            raise result
        return result


def needs_process(host_count: int) -> bool:
    return host_count >= MIN_PROCESS_HOST_COUNT


def run_search(search: Callable[[], Result]) -> Result:
    reach_fault_point("cluster.plan_search")
    return search()


def main() -> None:
    exit_with_parent(int(sys.argv[1]))
    os.nice(PROCESS_NICENESS)
    # Both take a second, which may precede the arrival of the search.
    importlib.import_module("shardembed.planner.snapshot_buffer")
    load_planner_kernels()
    result: object
    try:
        result = run_search(pickle.load(sys.stdin.buffer))
    except ShardembedError as error:
        result = error
    pickle.dump(result, sys.stdout.buffer)
    sys.stdout.flush()
    os._exit(0)  # The coordinator waits for the exit, and the finalizers take 0.2 s.


if __name__ == "__main__":
    main()
