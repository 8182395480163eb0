"""What the coordinator does next, as a pure function of what it observes."""

from shardembed.cluster.coordinator.decisions import (
    Decision,
    End,
    Wait,
)
from shardembed.cluster.coordinator.observation import (
    Observation,
    Policy,
)
from shardembed.cluster.coordinator.rules.idle import (
    decide_between_generations,
)
from shardembed.cluster.coordinator.rules.leaving import decide_hand_over
from shardembed.cluster.coordinator.rules.running import decide_during_generation
from shardembed.errors import RESUMABLE_EXIT_STATUS


def decide_action(observation: Observation, policy: Policy) -> Decision:
    if observation.generation:
        return decide_during_generation(observation, observation.generation, policy)
    decision = decide_between_generations(observation, policy)
    if isinstance(decision, Wait) and observation.idle_seconds > policy.timeouts.wait_seconds:
        return End(
            RESUMABLE_EXIT_STATUS,
            f"Gave up after {policy.timeouts.wait_seconds:g} s of waiting: {decision.reason}",
        )
    if isinstance(decision, Wait) and observation.hand_over:
        return decide_hand_over(observation, policy, is_blocked=True) or decision
    return decision
