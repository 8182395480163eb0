"""What happens to hosts that received a signal: commit, hand over their files, and release them.

Their disks may be deleted when they exit. See journal/design/replication.md.
"""

from collections.abc import Iterable, Sequence

from shardembed.cluster.common.messages import Failure, FailureKind
from shardembed.cluster.coordinator.decisions import (
    Continue,
    Decision,
    Decommission,
    Pause,
    Resign,
    Stop,
    Wait,
)
from shardembed.cluster.coordinator.observation import (
    AgentView,
    GenerationView,
    Observation,
    Policy,
    SilentAgent,
    format_names,
    select_connected,
)
from shardembed.cluster.coordinator.rules.live_state import (
    MAX_WAIT_SECONDS,
    interrupt_evaluation,
    retry_blocked_commit,
)
from shardembed.replication.state import DecommissionState

# After its copies, a host still adds redundancy until the others have restored theirs. It stays
# for that until this long after its signal, since two of three large clouds give 30 s of notice.
MAX_OPTIONAL_STAY_SECONDS = 20.0
# With longer transfers, a commit, a restore and a repair do not end in that time.
MAX_QUICK_TRANSFER_SECONDS = MAX_OPTIONAL_STAY_SECONDS / 5


def select_leaving(connected: Sequence[AgentView]) -> list[AgentView]:
    """Return the agents that wait for their release. One without commit files exits at once."""
    return [agent for agent in connected if agent.is_leaving and agent.needs_release]


def select_holders(agents: Iterable[AgentView]) -> list[AgentView]:
    """Return the leaving agents whose disks may have the only copies of commit files."""
    return [agent for agent in select_leaving(list(agents)) if not agent.is_disk_expendable]


def get_silence_timeout(policy: Policy) -> float:
    """Return how long a paused or cut-off agent may take to return. Most notices are shorter."""
    return max(policy.timeouts.progress_seconds, MAX_OPTIONAL_STAY_SECONDS)


def find_current_decommission(
    observation: Observation, connected: Sequence[AgentView]
) -> DecommissionState | None:
    """Return the last decommission, unless another host is leaving or a remaining one is lost."""
    decommission = observation.decommission
    leaving_ids = frozenset(agent.agent_id for agent in select_leaving(connected))
    remaining_ids = frozenset(agent.agent_id for agent in connected if not agent.is_leaving)
    is_current = decommission and decommission.is_current(leaving_ids, remaining_ids)
    return decommission if is_current else None


def handle_leaving_hosts(
    observation: Observation, generation: GenerationView, policy: Policy
) -> Stop | Pause | Resign | Continue | None:
    """End `generation` if it depends on a leaving host, or its commit may."""
    if error := observation.pending_head_error:
        return Pause(Failure(kind="peer", message=f"the last commit needs leaving hosts: {error}"))
    connected = select_connected(observation, policy)
    leaving = select_leaving(connected)
    required_ids = {observation.coordinator_id, *generation.agent_ids}
    is_protected = generation.is_redundant or find_current_decommission(observation, connected)
    if is_protected and not any(agent.agent_id in required_ids for agent in leaving):
        return None
    if not leaving or generation.phase == "finished":
        return None
    description = f"{format_names(leaving)} received a signal"
    if generation.phase != "training" and not generation.has_live_state:
        return Pause(Failure(kind="peer", message=description))  # Every step is committed.
    if not generation.is_stopping:
        has_leaving_member = any(agent.agent_id in generation.agent_ids for agent in leaving)
        if generation.is_redundant and generation.phase == "training" and not has_leaving_member:
            return Resign("the coordinator received a signal")  # Its successor adopts `generation`.
        return Stop(description)
    # The last steps are worth less than the earlier ones, which one leaving host cannot endanger.
    is_endangered = len(leaving) > 1 or not generation.is_redundant
    has_receiver = not all(agent.is_leaving for agent in connected)
    if has_receiver:
        is_overdue = is_endangered and generation.store_seconds > policy.timeouts.host_seconds
    else:  # No decommission is delayed, but the agents must exit long before the wait timeout.
        is_overdue = generation.store_seconds > policy.timeouts.progress_seconds
    if is_overdue:
        return Pause(Failure(kind="peer", message=f"{description}, and the metadata store is down"))
    is_stalled = generation.stalled_seconds > 2 * policy.timeouts.host_seconds
    is_stalled &= generation.stopping_seconds > MAX_WAIT_SECONDS
    has_writable_receiver = not all(a.is_leaving or a.has_recent_disk_stall for a in connected)
    if is_endangered and is_stalled and has_writable_receiver and select_holders(connected):
        # After a storage failure, `retry_blocked_commit` commits the steps once the URL answers.
        kind: FailureKind = "storage" if policy.has_shared_storage else "peer"
        return Pause(Failure(kind=kind, message=f"{description}, and the last commit stalled"))
    return interrupt_evaluation(generation) or Continue()


def decide_decommission(
    observation: Observation, policy: Policy, is_blocked: bool
) -> Decommission | Wait | None:
    """Between generations. A failed decommission is repeated only while the job `is_blocked`."""
    connected = select_connected(observation, policy)
    leaving = select_leaving(connected)
    if not leaving or all(agent.is_leaving for agent in connected):
        return None
    decommission = find_current_decommission(observation, connected)
    if decommission is None or (is_blocked and decommission.is_retry_due):
        return Decommission()
    if decommission.is_running:
        return Wait(f"the hand-over of the commit files of {format_names(leaving)}")
    if is_blocked and decommission.error_message:
        names = format_names(leaving)
        return Wait(f"a host that can take the files of {names}: {decommission.error_message}")
    return None


def decide_before_departure(observation: Observation, policy: Policy) -> Decision | None:
    """The last commit needs the leaving members. Only the last copies of files are more urgent."""
    connected = select_connected(observation, policy)
    is_needed = any(a.agent_id in observation.uncommitted_ids for a in select_leaving(connected))
    retry = retry_blocked_commit(observation, policy) if is_needed else None
    if retry and not select_holders(connected):
        return retry
    return decide_decommission(observation, policy, is_blocked=False) or retry


def find_exit_delay(observation: Observation, policy: Policy) -> Decommission | Wait | None:
    """Return None if the job may end: no leaving host has a last copy that an agent can take."""
    connected = select_connected(observation, policy)
    holders = select_holders(connected)
    if not all(agent.is_leaving for agent in connected):
        for agent in observation.silent_agents:
            if agent.is_leaving and is_return_expected(agent, agent.silent_seconds, policy):
                return Wait(f"the silent host {agent.name}, which has to hand over its files")
        decommission = find_current_decommission(observation, connected)
        if holders and not (decommission and decommission.has_copied_all):
            return decide_decommission(observation, policy, is_blocked=True)
    if not holders or not observation.has_head:
        return None
    if receiver := describe_expected_receiver(observation, policy):
        return Wait(f"{receiver}, which could take the files of the leaving hosts")
    if observation.awaits_peer_copies:
        return Wait("the hand-over to any host that does not reach this coordinator")
    return None


def is_return_expected(agent: SilentAgent, signal_seconds: float, policy: Policy) -> bool:
    """The wait starts at the later of the signal, `signal_seconds` ago, and the silence."""
    timeout = get_silence_timeout(policy)
    waited_seconds = min(signal_seconds, agent.silent_seconds)
    if agent.is_port_open:
        return waited_seconds < timeout
    if agent.is_leaving:  # Its notice has probably ended.
        return agent.is_port_open is None and waited_seconds < MAX_OPTIONAL_STAY_SECONDS
    was_recently_heard = agent.silent_seconds - signal_seconds < timeout
    # A refused connection shows that the agent has exited. It may restart.
    wait_seconds = timeout if agent.is_port_open is None else MAX_OPTIONAL_STAY_SECONDS
    return was_recently_heard and waited_seconds < wait_seconds


def describe_expected_receiver(observation: Observation, policy: Policy) -> str | None:
    """Return an agent that is not connected now, but may be before the notice ends."""
    leaving = [agent for agent in observation.agents if agent.is_leaving]
    seconds = min(agent.leaving_seconds + agent.heartbeat_age_seconds for agent in leaving)
    is_member_absent = len(leaving) < observation.committed_host_count or any(
        agent.is_commit_member and not (agent.is_leaving or agent.is_replaced)
        for agent in observation.agents
    )
    if is_member_absent and seconds < MAX_OPTIONAL_STAY_SECONDS:
        return "an absent member"
    for agent in observation.silent_agents:
        if not agent.is_leaving and is_return_expected(agent, seconds, policy):
            return f"the silent host {agent.name}"
    if observation.unconnected_agent_count and seconds < get_silence_timeout(policy):
        return "a host that has not connected to the coordinator"
    return None


def select_released_ids(
    observation: Observation, policy: Policy, decision: Decision
) -> frozenset[str]:
    """Return the removable agents that have no other reason to stay. A coordinator resigns."""
    if observation.has_outcome:  # They exit with it.
        return frozenset()
    agent_ids = observation.removable_ids - {observation.coordinator_id}
    if agent_ids and retry_blocked_commit(observation, policy):
        agent_ids = agent_ids.difference(observation.uncommitted_ids)
    is_redundant = observation.generation and observation.generation.is_redundant
    # A host that exits at once may be back before the others have restored the commit.
    is_repair_quick = observation.transfer_seconds < MAX_QUICK_TRANSFER_SECONDS
    if is_repair_quick and not (is_redundant or isinstance(decision, Wait)):
        agent_ids = agent_ids.intersection(
            a.agent_id for a in observation.agents if a.leaving_seconds > MAX_OPTIONAL_STAY_SECONDS
        )
    # The other agents may be the only routes on which these receive their release.
    routed_ids = agent_ids.intersection(
        a.agent_id
        for a in select_connected(observation, policy)
        if a.has_detour and a.is_registered
    )
    return routed_ids or agent_ids
