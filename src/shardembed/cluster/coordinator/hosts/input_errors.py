"""Decides whether an input file that a host cannot read is at fault, or that host."""

from collections.abc import Sequence
from typing import NamedTuple

from shardembed.cluster.common.messages import Failure, Heartbeat
from shardembed.cluster.coordinator.hosts.exclusions import STORAGE_ERROR_TIMEOUT_COUNT
from shardembed.cluster.coordinator.observation import AgentView, InputErrorView
from shardembed.data.input_files.read_errors import FileKey

MAX_CHECKED_FILE_COUNT = 4
# A mount may be absent for a moment, and a check reads only the start of an unchanged file.
MAX_COMMON_ERROR_COUNT = 3
# Of the host timeout: the first result of a check takes up to one, and an exclusion follows.
COMPARISON_TIMEOUT_COUNT = STORAGE_ERROR_TIMEOUT_COUNT + 2


class Report(NamedTuple):
    agent_id: str
    failure: Failure
    time: float


class InputErrors:
    """The failed reads of listed files since the last commit of a new step."""

    def __init__(self) -> None:
        self._latest: Report | None = None
        self._is_comparing = False
        # Those that the checks did not attribute to the reporting host.
        self._common_error_count = 0

    def record_failure(self, agent_id: str, failure: Failure, now: float) -> None:
        self._latest = Report(agent_id, failure, now)
        self._is_comparing = failure.is_input_error  # An outage never ends the job.

    def list_checked_files(self, connected: Sequence[Heartbeat]) -> tuple[FileKey, ...]:
        """A host that is left out needs the results of the others, under a new coordinator too."""
        latest_key = self._latest.failure.file_key if self._latest else None
        failing_keys = sorted({key for beat in connected for key in beat.unreadable_files})
        keys = dict.fromkeys(filter(None, [latest_key, *failing_keys]))
        return tuple(keys)[:MAX_CHECKED_FILE_COUNT]

    def compare_hosts(
        self,
        agents: Sequence[AgentView],
        connected: Sequence[Heartbeat],
        host_seconds: float,
        now: float,
    ) -> InputErrorView | None:
        if (report := self._latest) is None or not report.failure.is_input_error:
            return None
        if self._is_comparing:
            own_result, other_results = collect_results(report, connected)
            is_excluded = any(a.lacks_storage and a.agent_id == report.agent_id for a in agents)
            is_unanimous = own_result is not None and other_results <= {own_result}
            is_overdue = now - report.time > COMPARISON_TIMEOUT_COUNT * host_seconds
            if is_unanimous or is_overdue or is_excluded:
                self._is_comparing = False
                is_local = is_excluded or (own_result is not True and True in other_results)
                self._common_error_count = 0 if is_local else self._common_error_count + 1
        is_final = self._common_error_count >= MAX_COMMON_ERROR_COUNT
        return InputErrorView(report.failure, self._is_comparing, is_final)


def collect_results(
    report: Report, connected: Sequence[Heartbeat]
) -> tuple[bool | None, set[bool | None]]:
    """Return whether the reporter and the other hosts can read the file. None is no result yet."""
    assert report.failure.file_key
    name, results = report.failure.file_key.describe_file(), {}
    for beat in connected:
        if beat.fingerprint:
            check = beat.storage_checks.get(name)
            results[beat.member.agent_id] = not check.error if check else None
    return results.pop(report.agent_id, None), set(results.values())
