"""Decides when the restarts of a local cluster's agents are no longer a recovery."""

from typing import NamedTuple

from shardembed.errors import RESUMABLE_EXIT_STATUS, InvalidInputError
from shardembed.launcher.oom_kills import OutOfMemoryOutcome
from shardembed.telemetry.outcome import Outcome
from shardembed.telemetry.status import JobStatus

# Agents renew their status several times in this interval.
STALE_SECONDS = 1.0
# This many exits of one agent are a loop, if the job reaches no new step meanwhile.
MAX_EXIT_COUNT = 5
# A restart frees all of an agent's memory, so after a second such kill it would not help.
MAX_OOM_KILL_COUNT = 2


class AgentExit(NamedTuple):
    outcome: Outcome | None  # None if a signal ended the agent.
    status_time: float  # That of the job's status at the exit.


class AgentFailures:
    """The `now` of all methods is a monotonic time."""

    def __init__(self, wait_seconds: float, now: float) -> None:
        self._wait_seconds = wait_seconds
        self._exits: dict[str, AgentExit] = {}  # Of the hosts that have not joined again.
        self._exit_counts: dict[str, int] = {}  # Since `_progress_time`.
        self._oom_outcomes: dict[str, list[Outcome]] = {}  # Likewise.
        self._member_names: set[str] = set()
        self._status_time = 0.0
        self._max_steps = (-1, -1)
        self._is_waiting = True
        self._report_time = self._active_time = self._progress_time = now

    def record_exit(self, name: str, outcome: Outcome | None) -> None:
        self._exits.pop(name, None)
        self._exits[name] = AgentExit(outcome, self._status_time)
        if isinstance(outcome, OutOfMemoryOutcome):
            self._oom_outcomes.setdefault(name, []).append(outcome)
        if outcome is None or name in self._member_names:  # Otherwise it interrupted no work.
            self._exit_counts[name] = self._exit_counts.get(name, 0) + 1

    def record_status(self, status: JobStatus, running_names: set[str], now: float) -> None:
        """`running_names` are the hosts that have an agent process."""
        self._is_waiting = status.phase == "waiting"
        self._member_names = {host.name for host in status.hosts if host.host_index is not None}
        if status.time != self._status_time:
            self._status_time, self._report_time = status.time, now
            self._active_time = self._active_time if self._is_waiting else now
        if (steps := (status.committed_step or 0, status.step)) > self._max_steps:
            self._max_steps, self._progress_time, self._exit_counts = steps, now, {}
            self._oom_outcomes = {}
        # An agent that cannot start may be listed for a moment, so only work ends its failure.
        for name in running_names & {host.name for host in status.hosts} & self._exits.keys():
            if not self._is_waiting and status.time != self._exits[name].status_time:
                del self._exits[name]

    def describe_wait(self, now: float) -> str | None:
        """Return the failure that the job waits for. It may also continue without that agent."""
        if not self._exits or not (self._is_waiting or now - self._report_time > STALE_SECONDS):
            return None
        name, (outcome, _) = self._get_latest_exit()
        cause = f"exited: {outcome.message.rstrip('.')}" if outcome else "a signal ended"
        return f"a restart of the agent of {name}, which {cause}"

    def find_outcome(self, is_restarting: bool, now: float) -> Outcome | None:
        """Unless `is_restarting`, all agents run, and apply the wait timeout themselves."""
        for outcomes in self._oom_outcomes.values():
            if len(outcomes) >= MAX_OOM_KILL_COUNT:
                return outcomes[-1]
        if not (is_restarting and (reason := self.describe_wait(now))):
            return None
        name, (outcome, _) = self._get_latest_exit()
        is_looping = self._exit_counts.get(name, 0) >= MAX_EXIT_COUNT
        if not (outcome or is_looping):
            return None
        start_time = self._progress_time if is_looping else self._active_time
        if now - start_time <= self._wait_seconds:
            return None
        is_input_error = bool(
            outcome
            and outcome.is_input_error
            and outcome.exit_status == InvalidInputError.exit_status
        )
        return Outcome(
            exit_status=InvalidInputError.exit_status if is_input_error else RESUMABLE_EXIT_STATUS,
            message=f"Gave up after {self._wait_seconds:g} s of waiting for {reason}.",
            is_input_error=is_input_error,
        )

    def _get_latest_exit(self) -> tuple[str, AgentExit]:
        return next(reversed(self._exits.items()))
