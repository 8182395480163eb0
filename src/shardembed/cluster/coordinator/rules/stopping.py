"""Delays the end of a stopped job until `stop` can report it, and no absent disk is needed."""

from shardembed.cluster.coordinator.decisions import End, Wait
from shardembed.cluster.coordinator.observation import (
    Observation,
    Policy,
    SilentAgent,
    select_connected,
)
from shardembed.cluster.coordinator.port_probes import SILENT_AGENT_SECONDS
from shardembed.cluster.coordinator.rules.leaving import (
    MAX_OPTIONAL_STAY_SECONDS,
    is_return_expected,
)


def decide_without_members(
    end: End, is_port_open: bool | None, elapsed_seconds: float, timeout: float
) -> End | Wait:
    """Members train without etcd and a coordinator. Only a closed port proves that they do not."""
    if is_port_open is False:
        return end
    if elapsed_seconds < (timeout if is_port_open else min(timeout, SILENT_AGENT_SECONDS)):
        return Wait("the members of the last generation, which may still train, to stop")
    # Without a summary, `stop` fails.
    message = "No member has confirmed it. Members that are cut off train until they reach etcd."
    return End(end.exit_status, f"{end.message} {message}")


def select_expected_agents(observation: Observation, policy: Policy) -> list[SilentAgent]:
    """Return the absent agents that may have a signal of which no running coordinator has heard.

    Such an agent exits when it reads the outcome, so the others must stay to take its files.
    """
    agents = observation.stop.absent_agents
    return [agent for agent in agents if is_return_expected(agent, agent.silent_seconds, policy)]


def confirm_stop(end: End, observation: Observation, policy: Policy) -> End | Wait:
    """Return `end`, which a stop request has caused, or the decision that replaces it."""
    stop, timeouts = observation.stop, policy.timeouts
    may_wait = observation.idle_seconds < timeouts.wait_seconds
    if stop.may_be_finished and may_wait and not any(a.is_leaving for a in observation.agents):
        return Wait("the input listing, which shows whether the finished job has changed")
    # Members return one by one, and only all together can commit their finished steps.
    if stop.returned_seconds < 2 * timeouts.host_seconds:
        return Wait("the members of the running generation")
    decision: End | Wait = end
    if stop.member_probe:
        is_leaving = all(agent.is_leaving for agent in select_connected(observation, policy))
        timeout = MAX_OPTIONAL_STAY_SECONDS if is_leaving else timeouts.wait_seconds
        decision = decide_without_members(end, *stop.member_probe, timeout)
    expected = select_expected_agents(observation, policy)
    if isinstance(decision, End) and expected and not observation.is_restorable:
        return Wait(f"the absent host {expected[0].name}, which may have to hand over its files")
    return decision
