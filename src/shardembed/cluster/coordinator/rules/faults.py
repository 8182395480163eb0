"""Which observations end a running generation as a fault."""

from shardembed.cluster.common.messages import Failure
from shardembed.cluster.coordinator.decisions import (
    End,
    Pause,
)
from shardembed.cluster.coordinator.observation import (
    GenerationView,
    Observation,
    Policy,
    format_names,
    select_connected,
    select_ready,
)
from shardembed.cluster.coordinator.rules.returning import (
    select_lost_members,
)
from shardembed.errors import RESUMABLE_EXIT_STATUS, InvalidJobError


def find_refused_fingerprints(
    observation: Observation, generation: GenerationView, failure: Failure, policy: Policy
) -> tuple[str, ...]:
    """Planning compares the coordinator's job with the commit, whose own hosts may be absent."""
    is_refusal = failure.exit_status == InvalidJobError.exit_status
    if not is_refusal or generation.phase != "planning" or policy.fixed_agent_count:
        return ()
    fingerprints = {a.fingerprint for a in observation.agents if a.agent_id in generation.agent_ids}
    return failure.refused_fingerprints or tuple(filter(None, fingerprints))


def can_omit_host(observation: Observation, policy: Policy) -> bool:
    """The hosts of `train` share their mounts and quotas."""
    ready = select_ready(select_connected(observation, policy))
    return len(ready) > policy.required_host_count and not policy.fixed_agent_count


def find_fault(
    observation: Observation, generation: GenerationView, policy: Policy
) -> Pause | End | None:
    for _, failure in generation.failures:
        if failure.is_output_full and not can_omit_host(observation, policy):
            return End(failure.exit_status, failure.message)
        # The hosts of `train` share their mounts, so an input error of one is that of all.
        if failure.kind == "fatal" or (failure.is_input_error and policy.fixed_agent_count):
            fingerprints = find_refused_fingerprints(observation, generation, failure, policy)
            return End(
                failure.exit_status, failure.message, None, failure.is_input_error, fingerprints
            )
    if observation.is_run_superseded:
        return Pause(Failure(kind="peer", message="a running agent has the job's earlier run"))
    if generation.failures:
        # The other hosts report a lost connection when one host has failed.
        agent_id, failure = min(generation.failures, key=lambda item: item[1].kind == "peer")
        if failure.file_key:
            return Pause(failure, reader_id=agent_id or observation.coordinator_id)
        is_host_fault = failure.kind == "host" or failure.is_output_full
        return Pause(failure, (agent_id,) if agent_id and is_host_fault else ())
    if expired := select_lost_members(observation, policy):
        age_seconds = expired[0].heartbeat_age_seconds
        message = f"no heartbeat from {format_names(expired)} for {age_seconds:.1f} s"
        return Pause(Failure(kind="peer", message=message))
    if generation.blocked_seconds > (timeout := policy.timeouts.wait_seconds):
        message = f"Gave up after {timeout:g} s of waiting for the metadata store."
        return End(RESUMABLE_EXIT_STATUS, message)
    if generation.stalled_seconds > policy.timeouts.progress_seconds * 2**observation.stall_count:
        message = f"no progress in {generation.phase} for {generation.stalled_seconds:.0f} s"
        if generation.phase == "exporting":  # The timeouts of its requests may not have ended yet.
            message += ", which waits for the storage of the output"
        if generation.is_url_stall:
            message += ", which waits for commit.url"
        return Pause(Failure(kind="stall", message=message, is_url_stall=generation.is_url_stall))
    return None
