"""The agents on whose disk a commit has failed, until that disk may work again."""

from collections.abc import Collection, Iterable, Sequence
from dataclasses import replace
from typing import NamedTuple

from shardembed.cluster.coordinator.observation import AgentView

# A disk may have space for the status file, but not for a commit. Only a commit shows that.
MIN_RETRY_SECONDS = 30.0
MAX_RETRY_SECONDS = 600.0


class DiskFailure(NamedTuple):
    time: float
    retry_seconds: float


class FailedDisks:
    def __init__(self) -> None:
        self._failures: dict[str, DiskFailure] = {}  # By agent ID.

    def record_failure(self, agent_id: str, unwritable_ids: Iterable[str], now: float) -> None:
        """A commit names only one disk. `unwritable_ids` are the other members with disk errors."""
        previous = self._failures.get(agent_id, DiskFailure(now, 0.0))
        seconds = min(max(MIN_RETRY_SECONDS, 2 * previous.retry_seconds), MAX_RETRY_SECONDS)
        self._failures = dict.fromkeys(unwritable_ids, DiskFailure(now, 0.0)) | self._failures
        self._failures[agent_id] = DiskFailure(now, seconds)

    def record_commit(self, member_ids: Iterable[str]) -> None:
        for agent_id in member_ids:
            self._failures.pop(agent_id, None)

    def mark_agents(
        self, agents: Sequence[AgentView], running_ids: Collection[str], now: float
    ) -> tuple[AgentView, ...]:
        """`running_ids` are the members of the running generation, if there is one."""

        def mark_agent(agent: AgentView) -> AgentView:
            failure, reason = self._failures.get(agent.agent_id), agent.disk_error
            if failure and (reason or now < failure.time + failure.retry_seconds):
                agent = replace(agent, disk_failure_time=failure.time)
                reason = reason or "a commit has failed on its disk"
            if reason and running_ids and agent.agent_id not in running_ids:
                agent = replace(agent, exclusion_reason=agent.exclusion_reason or reason)
            return agent

        return tuple(map(mark_agent, agents))
