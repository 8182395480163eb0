"""The connected hosts that cannot help, each with the reason that `status` shows."""

from collections.abc import Collection, Sequence
from dataclasses import replace
from typing import NamedTuple

from shardembed.cluster.common.messages import (
    ATTEMPT_CHECK_NAME,
    FENCE_CHECK_NAME,
    PUBLICATION_CHECK_NAME,
    Heartbeat,
)
from shardembed.cluster.coordinator.observation import AgentView, Policy
from shardembed.cluster.coordinator.plans.capacity import (
    MIN_SIZE_RATIO,
    UndersizedHostsError,
    describe_shortage,
    get_capacity,
)
from shardembed.planner.feasibility import Resource

# A host's share of the tables shrinks when other hosts join.
UNDERSIZED_RETRY_SECONDS = 300.0
# Of the host timeout. Hosts notice the start and the end of a common outage at different times.
STORAGE_ERROR_TIMEOUT_COUNT = 2
# The checks that look for a file of the coordinator, each with the setting of its location.
LOCATION_SETTINGS = {FENCE_CHECK_NAME: "commit.url", ATTEMPT_CHECK_NAME: "--output"}


class Shortage(NamedTuple):
    heartbeat: Heartbeat
    resource: Resource
    time: float

    def is_current(self, heartbeat: Heartbeat, now: float) -> bool:
        limit = MIN_SIZE_RATIO * get_capacity(self.heartbeat, self.resource)
        has_grown = get_capacity(heartbeat, self.resource) > limit
        return not has_grown and now < self.time + UNDERSIZED_RETRY_SECONDS


def find_storage_errors(heartbeats: Sequence[Heartbeat], min_seconds: float) -> dict[str, str]:
    """Return, by agent ID, why a host cannot use a storage that another host reaches meanwhile."""
    checks = [
        (beat.member, name, check.error)
        for beat in heartbeats
        for name, check in beat.storage_checks.items()
        if check.seconds >= min_seconds and name not in (*LOCATION_SETTINGS, PUBLICATION_CHECK_NAME)
    ]
    working = {name: member for member, name, error in checks if not error}
    return {
        member.agent_id: f"it cannot reach {name}, although {working[name].name} can: {error}"
        for member, name, error in checks
        if error and name in working
    }


def find_unfit_coordinators(heartbeats: Sequence[Heartbeat], min_seconds: float) -> dict[str, str]:
    """Return, by agent ID, why a host cannot publish the model, if another one can."""
    errors = {
        beat.member.agent_id: check.error
        for beat in heartbeats
        if (check := beat.storage_checks.get(PUBLICATION_CHECK_NAME))
        if check.seconds >= min_seconds
    }
    reasons = {
        key: f"it cannot be the coordinator: {error}" for key, error in errors.items() if error
    }
    return reasons if len(reasons) < len(errors) else {}


def exclude_other_locations(
    agents: Sequence[AgentView], location_ids: Sequence[str | None]
) -> tuple[AgentView, ...]:
    """`commit.url` has the first of `location_ids` that a host reads. Others count as starting."""
    ready = [agent for agent in agents if agent.fingerprint is not None and agent.is_registered]
    matches = (
        a for key in filter(None, location_ids) for a in ready if a.location.location_id == key
    )
    if (match := next(matches, None)) is None:
        return tuple(agents)
    location_id = match.location.location_id
    other_ids = {
        agent.agent_id
        for agent in ready
        # An agent with other settings, which include the URL, is refused instead.
        if agent.fingerprint == match.fingerprint and agent.location.location_id != location_id
        # Otherwise its last read may precede the creation of the ID.
        if agent.location.location_id or agent.location.expected_id == location_id
    }
    reason = (
        f"commit.url is not the same location as on {match.name}. Mount the same directory, or "
        "use the same S3 endpoint"
    )
    return tuple(
        replace(
            agent,
            fingerprint=None,
            has_other_location=True,
            lacks_storage=True,
            waiting_for=reason,
            exclusion_reason=reason,
        )
        if agent.agent_id in other_ids
        else agent
        for agent in agents
    )


def find_copied_locations(
    heartbeats: Sequence[Heartbeat],
    check_name: str,
    member_ids: Collection[str],
    min_seconds: float,
) -> dict[str, str]:
    """Return, by agent ID, the hosts at another directory. The coordinator may be one.

    The job's location is that of most members of the last commit, or else that of most hosts.
    """
    setting = LOCATION_SETTINGS[check_name]
    groups: dict[bool, list[Heartbeat]] = {False: [], True: []}
    for beat in heartbeats:
        fence, probe = map(beat.storage_checks.get, (check_name, setting))
        if not (fence and probe) or probe.error:
            continue
        groups[not fence.error].append(beat)

    def rank_group(group: Sequence[Heartbeat]) -> tuple[int, int]:
        return sum(beat.member.agent_id in member_ids for beat in group), len(group)

    copied, expected = sorted(groups.values(), key=rank_group)
    is_settled = all(
        any(beat.storage_checks[check_name].seconds >= min_seconds for beat in group)
        for group in groups.values()
    )
    if not is_settled or rank_group(copied) == rank_group(expected):
        return {}
    reason = f"its {setting} is another directory than that of {expected[0].member.name}"
    return {
        beat.member.agent_id: f"{reason}, such as a copy or a bare mount point" for beat in copied
    }


def delay_suspect_joins(
    agents: Sequence[AgentView], connected: Sequence[Heartbeat], running_ids: Collection[str]
) -> tuple[AgentView, ...]:
    """No host joins while one of its checks is pending, or fails without failing on a member."""
    failed_names = {
        beat.member.agent_id: {name for name, check in beat.storage_checks.items() if check.error}
        for beat in connected
    }
    common_names = {PUBLICATION_CHECK_NAME}.union(
        *(failed_names.get(key, ()) for key in running_ids)
    )
    suspect_ids = {key for key, names in failed_names.items() if names - common_names}
    suspect_ids.update(beat.member.agent_id for beat in connected if beat.has_pending_check)
    if any(beat.location.location_id for beat in connected if beat.member.agent_id in running_ids):
        suspect_ids.update(
            b.member.agent_id for b in connected if b.fingerprint and not b.location.location_id
        )
    return tuple(
        replace(agent, is_backing_off=True)
        if agent.agent_id in suspect_ids and agent.agent_id not in running_ids
        else agent
        for agent in agents
    )


class Exclusions:
    """An excluded agent backs off for as long as the cause lasts, and still serves its files."""

    def __init__(self) -> None:
        self._shortages: dict[str, Shortage] = {}
        # By agent ID, the latest time at which a write of its status file was overdue.
        self._disk_stall_times: dict[str, float] = {}

    def record_shortage(self, error: UndersizedHostsError, now: float) -> None:
        for beat in error.hosts:
            self._shortages[beat.member.agent_id] = Shortage(beat, error.resource, now)

    def clear_shortages(self) -> None:
        self._shortages.clear()

    def _mark_disk_stalls(
        self,
        agents: Sequence[AgentView],
        connected: Sequence[Heartbeat],
        host_seconds: float,
        now: float,
    ) -> list[AgentView]:
        min_time = now - STORAGE_ERROR_TIMEOUT_COUNT * host_seconds
        times = {key: time for key, time in self._disk_stall_times.items() if time > min_time}
        for beat in connected:
            if beat.disk_blocked_seconds > host_seconds / 2:
                times[beat.member.agent_id] = now
        self._disk_stall_times = times
        return [
            replace(agent, has_recent_disk_stall=True) if agent.agent_id in times else agent
            for agent in agents
        ]

    def mark_agents(
        self,
        agents: Sequence[AgentView],
        connected: Sequence[Heartbeat],
        policy: Policy,
        now: float,
    ) -> tuple[AgentView, ...]:
        host_seconds = policy.timeouts.host_seconds
        min_seconds = STORAGE_ERROR_TIMEOUT_COUNT * host_seconds
        member_ids = {agent.agent_id for agent in agents if agent.is_commit_member}
        errors = find_storage_errors(connected, min_seconds)
        # These are left out already. Each may have its own bare mount point, so they are no group.
        other_location_ids = {agent.agent_id for agent in agents if agent.has_other_location}
        located = [beat for beat in connected if beat.member.agent_id not in other_location_ids]
        for check_name in LOCATION_SETTINGS:
            errors |= find_copied_locations(located, check_name, member_ids, min_seconds)
        ready_ids = {b.member.agent_id for b in connected if b.fingerprint and not b.is_leaving}
        if len(ready_ids.difference(errors)) < policy.required_host_count:
            errors = {}  # The job may not need that storage yet, and names it if it does.
        reasons = {
            beat.member.agent_id: describe_shortage(shortage.heartbeat, shortage.resource)
            for beat in connected
            if (shortage := self._shortages.get(beat.member.agent_id))
            if shortage.is_current(beat, now)
        } | errors
        unfit_reasons = find_unfit_coordinators(connected, min_seconds)
        agents = [
            replace(agent, exclusion_reason=unfit_reasons[agent.agent_id], lacks_storage=True)
            if agent.agent_id in unfit_reasons
            else agent
            for agent in agents
        ]
        return tuple(
            replace(
                agent,
                is_backing_off=True,
                exclusion_reason=reason,
                lacks_storage=agent.agent_id in errors,
            )
            if (reason := reasons.get(agent.agent_id))
            else agent
            for agent in self._mark_disk_stalls(agents, connected, host_seconds, now)
        )
