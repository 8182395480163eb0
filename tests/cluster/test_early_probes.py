"""A large cluster probes its links while its last workers start."""

from dataclasses import replace

from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.observation import AgentView, Observation, Policy, ProbeResult
from shardembed.cluster.coordinator.rules.action import MIN_EARLY_PROBE_COUNT, decide_action

AGENT_IDS = tuple(f"{index:02}" for index in range(MIN_EARLY_PROBE_COUNT + 1))
POLICY = Policy(min_host_count=len(AGENT_IDS), coordinator_host_count=1)


def observe_launch(agent_ids, starting_id=None):
    agents = (
        AgentView(key, key, fingerprint=None if key == starting_id else "") for key in agent_ids
    )
    return Observation(agent_ids[0], tuple(agents))


def test_probe_of_the_next_members_begins_once_all_agents_have_connected():
    assert decide_action(observe_launch(AGENT_IDS[:-1], "05"), POLICY).probe_ids == ()
    decision = decide_action(observe_launch(AGENT_IDS, "05"), POLICY)
    assert decision == decisions.Wait("workers are starting", AGENT_IDS[1:])
    ready = replace(observe_launch(AGENT_IDS), probe=ProbeResult(frozenset(decision.probe_ids)))
    assert decide_action(ready, POLICY) == decisions.Start(AGENT_IDS[1:], is_restart=True)
