"""What the coordinator does next, as a pure function of what it observes.

No decision is needed for safety, which rests on `job_metadata`. A wrong one only costs time.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from shardembed.cluster.common.messages import Failure
from shardembed.cluster.coordinator.observation import (
    AgentView,
    GenerationView,
    Observation,
    Policy,
    ProbeResult,
    select_connected,
    select_ready,
    select_starting,
)
from shardembed.cluster.coordinator.straggler_policy import count_useful_hosts, is_commit_overdue
from shardembed.errors import RESUMABLE_EXIT_STATUS
from shardembed.telemetry.summary import StopReason

MAX_LISTED_NAME_COUNT = 5
# On a cluster that no other host can join, an attempt that failed this often cannot succeed.
MAX_BLOCKED_ATTEMPT_COUNT = 3
# A host fault that recurs this often at one step is caused by the job.
MAX_REPEATED_FAULT_COUNT = 10


@dataclass(frozen=True)
class Continue:
    pass


@dataclass(frozen=True)
class Wait:
    reason: str


@dataclass(frozen=True)
class Probe:
    agent_ids: tuple[str, ...]


@dataclass(frozen=True)
class SearchPlan:
    """These agents will probably form the next generation, so search for its plan now."""

    agent_ids: tuple[str, ...]


@dataclass(frozen=True)
class Preload:
    """Plan for these agents, and let those that are not members load their shards."""

    agent_ids: tuple[str, ...]


@dataclass(frozen=True)
class Exclude:
    """These agents failed a probe. They back off."""

    agent_ids: tuple[str, ...]


@dataclass(frozen=True)
class Start:
    agent_ids: tuple[str, ...]
    is_restart: bool


@dataclass(frozen=True)
class Pause:
    failure: Failure
    failed_host_ids: tuple[str, ...] = ()


@dataclass(frozen=True)
class Stop:
    """Commit and end the generation. Without `stop_reason`, another generation follows."""

    description: str
    stop_reason: StopReason | None = None


@dataclass(frozen=True)
class Refuse:
    agent_ids: tuple[str, ...]
    reference_id: str


@dataclass(frozen=True)
class Resign:
    reason: str


@dataclass(frozen=True)
class End:
    exit_status: int
    message: str
    stop_reason: StopReason | None = None


Decision = (
    Continue
    | Wait
    | Probe
    | SearchPlan
    | Preload
    | Exclude
    | Start
    | Pause
    | Stop
    | Refuse
    | Resign
    | End
)


def format_names(agents: Sequence[AgentView]) -> str:
    names = ", ".join(agent.name for agent in agents[:MAX_LISTED_NAME_COUNT])
    omitted_count = len(agents) - MAX_LISTED_NAME_COUNT
    return f"{names} and {omitted_count} more" if omitted_count > 0 else names


def describe_startup(agents: Iterable[AgentView]) -> str:
    reasons = (f"{a.name}: {a.waiting_for}" for a in select_starting(agents) if a.waiting_for)
    return next(reasons, "workers are starting")


def find_refusal(ready: Sequence[AgentView]) -> Refuse | None:
    """Hosts that have trained define the job, and otherwise the largest and oldest group does."""
    counts = Counter(agent.fingerprint for agent in ready)
    if len(counts) <= 1:
        return None
    reference = max(ready, key=lambda a: (a.has_trained, counts[a.fingerprint], a.age_seconds))
    refused = tuple(a.agent_id for a in ready if a.fingerprint != reference.fingerprint)
    return Refuse(refused, reference.agent_id)


def find_excluded(probe: ProbeResult, preferred_ids: Iterable[str]) -> tuple[str, ...]:
    """Return few agents without which all probed pairs can connect in both directions."""
    preferred = set(preferred_ids)
    excluded = set(probe.failed_ids)
    pairs = {frozenset(pair) for pair in probe.broken_pairs}
    while pairs := {pair for pair in pairs if not pair & excluded}:
        degrees = Counter(agent_id for pair in pairs for agent_id in pair)
        excluded.add(max(degrees, key=lambda key: (degrees[key], key not in preferred, key)))
    return tuple(sorted(excluded))


def verify_connectivity(
    observation: Observation, agent_ids: tuple[str, ...], preferred_ids: Iterable[str]
) -> Probe | Exclude | None:
    probe = observation.probe
    if probe is None or not probe.agent_ids.issuperset(agent_ids):
        return Probe(agent_ids)
    excluded = find_excluded(probe, preferred_ids)
    return Exclude(excluded) if excluded else None


def select_members(
    observation: Observation, policy: Policy, ready: Sequence[AgentView]
) -> tuple[str, ...]:
    """Return the members of the next generation, in the order of their host indices."""
    running_ids = set(observation.generation.agent_ids if observation.generation else ())
    candidates = [a for a in ready if not a.is_backing_off or a.agent_id in running_ids]
    dedicated_id = observation.coordinator_id if policy.coordinator_host_count else None
    # Members hold shards, so spares only join below the host limit, or replace stragglers and
    # failed disks.
    ranked = sorted(
        candidates,
        key=lambda agent: (
            agent.is_replaceable,
            agent.agent_id == dedicated_id,
            agent.agent_id not in running_ids,
            agent.has_failed_disk,
            not agent.is_commit_member,
            not agent.has_trained,
        ),
    )
    host_count = max(
        len(candidates) - policy.coordinator_host_count,
        # No shard moves only to create a standby.
        sum(agent.is_commit_member and agent.agent_id != dedicated_id for agent in candidates),
        policy.required_host_count,
    )
    stragglers = [agent.straggler for agent in candidates]
    host_count = min(host_count, count_useful_hosts(stragglers, policy.required_host_count))
    selected_ids = {agent.agent_id for agent in ranked[:host_count][: policy.max_host_count]}
    return tuple(agent.agent_id for agent in candidates if agent.agent_id in selected_ids)


def select_standby_ids(observation: Observation, policy: Policy) -> tuple[str, ...]:
    """Return agents that can replace a dedicated coordinator without a change of members."""
    if observation.generation is None:
        return ()
    used_ids = {observation.coordinator_id, *observation.generation.agent_ids}
    ready = select_ready(select_connected(observation, policy))
    agent_ids = [agent.agent_id for agent in ready if agent.agent_id not in used_ids]
    return tuple(agent_ids[: policy.coordinator_host_count])


def select_restarted(
    observation: Observation, policy: Policy, connected: Sequence[AgentView]
) -> list[AgentView]:
    """Return the restarted members that a recovery waits for. Their shards need not move."""
    # If the job could not run without an agent, the timeout begins with its return.
    is_blocked = observation.retry_state and observation.retry_state.exit_status
    return [
        agent
        for agent in connected
        if agent.is_commit_member and agent.worker_count
        if not (agent.has_trained or agent.is_backing_off or agent.is_leaving)
        if (agent.age_seconds if is_blocked else observation.idle_seconds)
        < policy.timeouts.restart_seconds
    ]


def decide_action(observation: Observation, policy: Policy) -> Decision:
    if observation.generation:
        return decide_during_generation(observation, observation.generation, policy)
    decision = decide_between_generations(observation, policy)
    if isinstance(decision, Wait) and observation.idle_seconds > policy.timeouts.wait_seconds:
        return End(
            RESUMABLE_EXIT_STATUS,
            f"Gave up after {policy.timeouts.wait_seconds:g} s of waiting: {decision.reason}",
        )
    return decision


def find_fault(
    observation: Observation, generation: GenerationView, policy: Policy
) -> Pause | End | None:
    for _, failure in generation.failures:
        if failure.kind == "fatal":
            return End(failure.exit_status, failure.message)
    if generation.failures:
        # The other hosts report a lost connection when one host has failed.
        agent_id, failure = min(generation.failures, key=lambda item: item[1].kind == "peer")
        return Pause(failure, (agent_id,) if agent_id and failure.kind == "host" else ())
    member_ids = set(generation.agent_ids)
    timeout = policy.timeouts.host_seconds
    expired = [
        agent
        for agent in observation.agents
        if agent.agent_id in member_ids
        and agent.heartbeat_age_seconds >= (timeout if agent.is_registered else timeout / 2)
    ]
    if expired:
        age_seconds = expired[0].heartbeat_age_seconds
        message = f"no heartbeat from {format_names(expired)} for {age_seconds:.1f} s"
        return Pause(Failure(kind="peer", message=message))
    if generation.stalled_seconds > policy.timeouts.progress_seconds * 2**observation.stall_count:
        message = f"no progress in {generation.phase} for {generation.stalled_seconds:.0f} s"
        return Pause(Failure(kind="stall", message=message))
    return None


def handle_stragglers(
    observation: Observation, generation: GenerationView, policy: Policy, ready: Sequence[AgentView]
) -> SearchPlan | Stop | Pause | None:
    """Training continues until the plan without the stragglers, or with their speeds, is known."""
    if not generation.has_outdated_speeds and not any(agent.straggler for agent in ready):
        return None
    agent_ids = select_members(observation, policy, ready)
    removed_ids = set(generation.agent_ids) - set(agent_ids)
    removed = [a.straggler for a in ready if a.straggler and a.agent_id in removed_ids]
    description = "the speed of a host has changed"
    if removed:
        description = f"{removed[0].describe_slowdown()} is degraded"
    elif not generation.has_outdated_speeds:
        return None
    if not generation.is_stopping:
        return Stop(description) if generation.planned_ids == agent_ids else SearchPlan(agent_ids)
    is_overdue = is_commit_overdue(generation.stopping_seconds, generation.uncommitted_seconds)
    if is_overdue and any(straggler.delays_commits for straggler in removed):
        return Pause(Failure(kind="peer", message=description))
    return None


def decide_during_generation(
    observation: Observation, generation: GenerationView, policy: Policy
) -> Decision:
    if fault := find_fault(observation, generation, policy):
        return fault
    connected = select_connected(observation, policy)
    ready = select_ready(connected)
    if refusal := find_refusal(ready):
        return refusal
    # A requested stop commits every step, however long that takes.
    is_ending = observation.is_stop_requested or generation.is_deadline_due
    is_ending = is_ending or any(agent.is_leaving for agent in connected)
    is_running = generation.phase == "training" and not is_ending
    if is_running and (change := handle_stragglers(observation, generation, policy, ready)):
        return change
    if generation.is_stopping or generation.phase not in ("planning", "restoring", "training"):
        return Continue()
    member_ids = set(generation.agent_ids)
    if observation.is_stop_requested:
        return Stop("a stop was requested", "stopped")
    if generation.is_deadline_due:
        return Stop("training.deadline is near", "deadline")
    if leaving := [a for a in connected if a.is_leaving and a.agent_id in member_ids]:
        return Stop(f"{format_names(leaving)} received a signal")

    if generation.phase == "planning" and (
        restarted := [
            agent
            for agent in select_restarted(observation, policy, connected)
            if agent.age_seconds < generation.age_seconds and agent.agent_id not in member_ids
        ]
    ):
        return Pause(Failure(kind="peer", message=f"{format_names(restarted)} restarted"))
    if generation.phase != "training":
        return Continue()
    agent_ids = select_members(observation, policy, ready)
    if not member_ids.issubset(agent.agent_id for agent in connected):
        return SearchPlan(agent_ids) if agent_ids else Continue()  # A member's timeout is running.
    if generation.has_proposal and not any(
        a.delays_commits for a in ready if a.agent_id in member_ids
    ):
        return Stop("another plan may be faster")
    joining_ids = set(agent_ids) - member_ids
    if len(agent_ids) <= len(member_ids):
        return Continue()
    if generation.is_repairing:  # A stop now would leave all hosts idle until it has finished.
        return Continue()
    # Hosts that start together join together.
    if any(
        agent.age_seconds < policy.timeouts.restart_seconds for agent in select_starting(connected)
    ):
        return Continue()
    if generation.preloaded_ids != agent_ids:
        return Preload(agent_ids)
    joining = [agent for agent in ready if agent.agent_id in joining_ids]
    check = verify_connectivity(observation, agent_ids, member_ids)
    return check or Stop(f"{format_names(joining)} can join")


def find_restart_delay(
    observation: Observation, connected: Sequence[AgentView], policy: Policy
) -> Wait | None:
    ready, starting = select_ready(connected), select_starting(connected)
    if policy.fixed_agent_count:
        expected_count, timeout = policy.fixed_agent_count, policy.timeouts.progress_seconds
    else:
        # Hosts that were lost before the previous generation are not expected back.
        expected_count = observation.previous_host_count or policy.min_host_count
        timeout = policy.timeouts.restart_seconds
    if not observation.has_head and len(ready) + len(starting) < policy.min_host_count:
        host_count = len(ready) + len(starting)
        return Wait(f"{host_count} of the {policy.min_host_count} hosts of --min-hosts have joined")
    is_gated = not observation.has_head and len(ready) < policy.min_host_count
    is_time_left = observation.ready_seconds < timeout
    if starting and (is_time_left or is_gated):
        return Wait(describe_startup(connected))
    if len(connected) < expected_count and is_time_left:
        return Wait(f"{len(connected)} of {expected_count} expected hosts have joined")
    return None


def decide_between_generations(observation: Observation, policy: Policy) -> Decision:
    connected = select_connected(observation, policy)
    if observation.is_stop_requested:
        return End(RESUMABLE_EXIT_STATUS, "A stop was requested.", "stopped")
    if observation.retry_state and observation.repeated_fault_count >= MAX_REPEATED_FAULT_COUNT:
        count, message = observation.repeated_fault_count, observation.retry_state.message
        return End(1, f"Training failed {count} times at the same step: {message}")
    # A coordinator that agents still connect to is overloaded, and so would its successor be.
    seconds_since_change = min(
        [observation.term_seconds, *(a.age_seconds for a in observation.agents)]
    )
    if observation.unconnected_agent_count and seconds_since_change < policy.timeouts.probe_seconds:
        return Wait("hosts are connecting to the coordinator")
    alive = [
        a
        for a in observation.agents
        if a.is_registered or a.heartbeat_age_seconds < policy.timeouts.host_seconds / 2
    ]
    leaving_flags = {agent.is_leaving for agent in alive if agent.worker_count}
    if leaving_flags == {True} and not observation.unconnected_agent_count:
        return End(RESUMABLE_EXIT_STATUS, "All hosts received a signal.", "signal")
    registered_count = observation.unconnected_agent_count + sum(
        a.is_registered for a in observation.agents
    )
    if 2 * len(connected) < registered_count:
        reason = f"only {len(connected)} of {registered_count} hosts reach the coordinator"
        return (
            Resign(reason) if seconds_since_change > policy.timeouts.host_seconds else Wait(reason)
        )
    if any(a.is_leaving and a.agent_id == observation.coordinator_id for a in connected):
        return Resign("the coordinator received a signal")

    is_restart = not any(agent.has_trained for agent in observation.agents)
    if is_restart and (delay := find_restart_delay(observation, connected, policy)):
        return delay
    ready = select_ready(connected)
    # The coordinator plans with the model description that its own workers report.
    if any(agent.agent_id == observation.coordinator_id for agent in select_starting(connected)):
        return (
            Resign("its workers are still starting") if ready else Wait(describe_startup(connected))
        )
    if observation.coordinator_id not in {agent.agent_id for agent in ready}:
        return Wait("the coordinator's own heartbeat")
    if refusal := find_refusal(ready):
        return refusal
    if select_starting(select_restarted(observation, policy, connected)):
        return Wait("the workers of restarted hosts")
    candidates = [agent for agent in ready if not agent.is_backing_off]
    if len(candidates) < policy.required_host_count:
        reason = (
            f"{len(candidates)} hosts can train, but the job needs {policy.required_host_count}"
        )
        if policy.required_host_count > 1:
            reason += " for the redundancy of its commits. Add hosts, or lower --min-hosts"
        if backing_off := [agent for agent in ready if agent.is_backing_off]:
            reason += f" ({format_names(backing_off)} failed recently and will be tried again)"
        return Wait(reason)
    retry_state = observation.retry_state
    if retry_state and retry_state.agent_ids.issuperset(agent.agent_id for agent in connected):
        is_complete = len(connected) == policy.fixed_agent_count and not select_starting(connected)
        is_final = is_complete and retry_state.attempt_count >= MAX_BLOCKED_ATTEMPT_COUNT
        if is_final and retry_state.exit_status:
            return End(retry_state.exit_status, retry_state.message)
        if not retry_state.is_retry_due:
            return Wait(retry_state.message)

    agent_ids = select_members(observation, policy, ready)
    if observation.coordinator_id not in agent_ids and any(
        agent.delays_commits for agent in ready if agent.agent_id == observation.coordinator_id
    ):
        return Resign("its link or disk is degraded")
    check = verify_connectivity(observation, agent_ids, [observation.coordinator_id])
    return check or Start(agent_ids, is_restart)
