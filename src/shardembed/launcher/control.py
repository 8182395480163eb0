"""Inspects and stops a running job from outside."""

import contextlib
import time
from collections.abc import Iterable, Mapping
from pathlib import Path

import msgspec

from shardembed.cluster.agent.state_directory import describe_full_disk, describe_read_only_disk
from shardembed.cluster.common.job_metadata import (
    AgentRecord,
    JobMetadata,
    JobState,
    check_unpublished,
)
from shardembed.cluster.common.rpc import call_control_method
from shardembed.cluster.coordinator.port_probes import (
    SILENT_AGENT_SECONDS,
    combine_member_ports,
    probe_ports,
)
from shardembed.errors import InvalidJobError, RecoverableError, ShardembedError
from shardembed.launcher.local_cluster import METADATA_FILE_NAME, list_host_directories, read_job_id
from shardembed.launcher.stop_request import stop_launcher
from shardembed.metadata.embedded import EmbeddedStore
from shardembed.metadata.store import MetadataStore
from shardembed.telemetry.outcome import RESUME_ADVICE, Outcome
from shardembed.telemetry.status import (
    STATUS_FILE_NAME,
    DiskStatus,
    JobStatus,
    Phase,
    read_latest_status,
)
from shardembed.transport.rpc import RpcClient

STALE_STATUS_SECONDS = 15.0
STATUS_TIMEOUT_SECONDS = 10.0
POLL_SECONDS = 1.0
LAUNCHER_STATUS_SECONDS = 1.0
PORT_TIMEOUT_SECONDS = 2.0


def open_local_store(state_directory: Path) -> tuple[MetadataStore, str]:
    """Return the store and the job ID."""
    path = state_directory / METADATA_FILE_NAME
    if not path.exists() or (job_id := read_job_id(state_directory)) is None:
        raise InvalidJobError(
            f"{state_directory} is not the state directory of `shardembed train`. For a job of "
            "agents, pass --etcd and --job-id."
        )
    return EmbeddedStore(path), job_id


def read_directory_status(state_directory: Path) -> JobStatus:
    directories = [state_directory, *list_host_directories(state_directory)]
    try:
        status, own_status = read_latest_status(directories), read_latest_status(directories[:1])
    except OSError as error:
        raise InvalidJobError(f"Cannot read the status in {state_directory}: {error}") from error
    if status is None:
        raise InvalidJobError(f"No agent has written a status to {state_directory}.")
    if status.has_ended:
        return status
    # Only the launcher knows why an agent that the others wait for has exited.
    if own_status and status.phase == own_status.phase == "waiting":
        is_current = status.time - own_status.time < LAUNCHER_STATUS_SECONDS
        status = own_status.keep_latest_commit(status) if is_current else status
    if reason := describe_full_disk(state_directory):
        return msgspec.structs.replace(status, phase="waiting", waiting_for=reason)
    # An agent without a coordinator rewrites its file with an old `status.time`.
    paths = (directory / STATUS_FILE_NAME for directory in directories)
    age_seconds = time.time() - max(path.stat().st_mtime for path in paths if path.exists())
    if age_seconds < STALE_STATUS_SECONDS:
        return status
    message = f"No agent has reported for {age_seconds:.0f} s."
    if reason := describe_read_only_disk(state_directory):
        message += f" They need {reason}."
    return msgspec.structs.replace(
        status,
        phase="stopped",
        waiting_for=message,
        samples_per_second=0.0,
        remaining_seconds=None,
    )


def read_existing_state(metadata: JobMetadata) -> JobState:
    state = metadata.read_state()
    if not (any(state.revisions.values()) or metadata.list_agent_records()):
        raise InvalidJobError(f"etcd has no job with --job-id {metadata.job_id!r}.")
    return state


def describe_disks(records: Iterable[AgentRecord], job_message: str) -> tuple[DiskStatus, ...]:
    """Omit the agents that have only exited with the failure of the whole job."""
    return tuple(
        DiskStatus(
            name=each.name,
            commit_id=each.head.commit_id if each.head else None,
            step=each.head.step if each.head else None,
            commit_time=each.head.time if each.head else None,
            exit_status=each.exit_status,
            exit_reason=each.exit_reason,
        )
        for each in sorted(records, key=lambda each: each.name)
        if each.head or (each.has_failed and not job_message.startswith(each.exit_reason))
    )


def describe_shared_head(records: Mapping[AgentRecord, int], state: JobState) -> list[DiskStatus]:
    """Return the commit that an agent has last found at `commit.url` instead of the job's."""
    heads = {
        revision: each.shared_head
        for each, revision in records.items()
        # A disk that has accepted files since then shows that the job has continued.
        if each.shared_head or (each.has_commit_files and not each.head)
    }
    if not (heads and (head := heads[max(heads)])) or head == state.head:
        return []
    return [
        DiskStatus(
            name="commit.url",
            commit_id=head.commit_id,
            step=head.step,
            commit_time=head.time,
            exit_status=None,
            exit_reason="",
        )
    ]


def find_last_failure(records: Mapping[AgentRecord, int], state: JobState) -> AgentRecord | None:
    """Return the last agent to exit, if it has failed and the job has no final outcome."""
    if state.outcome and state.outcome.phase != "stopped":
        return None
    last = max(records, key=records.__getitem__, default=None)
    have_all_exited = all(each.exit_status is not None for each in records)
    return last if last and last.has_failed and have_all_exited else None


def fetch_status(store: MetadataStore, job_id: str, token: str | None) -> JobStatus:
    metadata = JobMetadata(store, job_id)
    records = metadata.list_agent_records()
    status = fetch_job_status(metadata, records, token)
    disks, shared = list(records), []
    if (state := metadata.read_state()).run:
        # An earlier commit, as of a restored backup, matters only if the run cannot continue.
        may_be_blocked = status.phase in ("waiting", "stopped", "failed")
        disks = [
            each
            if each.head != state.head and (each.has_failed or may_be_blocked)
            else msgspec.structs.replace(each, head=None)
            for each in disks
        ]
        shared = describe_shared_head(records, state) if may_be_blocked else []
    described = describe_disks(disks, status.waiting_for)
    return msgspec.structs.replace(status, disks=(*described, *shared))


def fetch_job_status(
    metadata: JobMetadata, records: Mapping[AgentRecord, int], token: str | None
) -> JobStatus:
    """Ask the coordinator. Without one, describe the job from its records."""
    job_id = metadata.job_id
    reasons = metadata.list_startup_waits()
    state = metadata.read_state() if reasons else read_existing_state(metadata)
    phase: Phase = "waiting"
    waiting_for = reasons[0] if reasons else "agents"
    if state.outcome and not reasons:
        phase, waiting_for = state.outcome.phase, state.outcome.message
    if not reasons and (agent := find_last_failure(records, state)):
        phase, waiting_for = "failed", f"{agent.name}: {agent.exit_reason}"
    if state.is_stop_requested and phase != "finished":
        phase, waiting_for = "stopped", f"The job was stopped. {RESUME_ADVICE}"
    exited_ids = {each.agent_id for each in records if each.exit_status is not None}
    if (coordinator := state.coordinator) and coordinator.agent_id not in exited_ids:
        try:
            with contextlib.closing(RpcClient(job_id, token)) as client:
                address = coordinator.address
                status = call_control_method(
                    client, address, "status", None, JobStatus, STATUS_TIMEOUT_SECONDS
                )
            if reasons and status.phase == "waiting":
                waiting_for = f"{status.waiting_for}. An agent cannot start, because {reasons[0]}"
                return msgspec.structs.replace(status, waiting_for=waiting_for)
            return status
        except RecoverableError as error:
            phase = "waiting"
            waiting_for = f"unknown, because the coordinator does not answer: {error}"
    status = build_stored_status(job_id, state)
    return msgspec.structs.replace(
        status, phase=phase, waiting_for=waiting_for, min_committed_step=status.committed_step or 0
    )


def build_stored_status(job_id: str, state: JobState) -> JobStatus:
    """After a restore of the store, only the summary of a stopped run may have the last commit."""
    head = state.reported_head
    status = JobStatus(
        job_id=job_id,
        run_id=state.run.run_id if state.run else "",
        time=time.time(),
        generation=state.generation.number if state.generation else 0,
        step=head.step if head else 0,
        sample_count=head.sample_count if head else 0,
        committed_step=head.step if head else None,
        commit_time=head.time if head else None,
        model_digest=head.model_digest if head else None,
    )
    if state.outcome and state.outcome.phase == "stopped" and (summary := state.outcome.summary):
        step, digest = summary.committed_step, summary.model_digest
        return status.keep_latest_commit(
            msgspec.structs.replace(
                status, committed_step=step, commit_time=None, model_digest=digest
            )
        )
    return status


def stop_job(
    store: MetadataStore, job_id: str, timeout: float, requires_agents: bool
) -> int | None:
    """Request a commit and a stop, wait until the run has ended, and return the committed step.

    Unless `requires_agents`, an unfinished job is also stopped before or between its agents.
    """
    metadata = JobMetadata(store, job_id)
    state = metadata.read_state()
    previous_outcome = state.outcome
    is_finished = previous_outcome is not None and previous_outcome.has_finished_training
    # An agent that has waited since before the job finished begins no new run.
    min_revision = state.revisions["outcome"] if is_finished else 0
    has_agents = bool(metadata.list_startup_waits(min_revision) or metadata.list_members())
    if (is_finished or requires_agents) and not has_agents:
        raise ShardembedError(f"The job {job_id!r} has no running agent.")
    metadata.request_stop()
    # With a mistyped ID, the intended job still trains. `stop` and `resume` write these records.
    record_names = {name for name, revision in state.revisions.items() if revision}
    if record_names <= {"stop", "superseded"} and not (has_agents or metadata.list_agent_records()):
        raise ShardembedError(
            f"The job {job_id!r} has no running agent, and etcd has no earlier run of it. Check "
            "--job-id. The stop is stored: agents with this ID exit with status 4 until "
            "`shardembed resume`."
        )
    # A restored backup can have the outcome of an earlier run than the one that now trains.
    ended_generation = state.generation if previous_outcome else None
    unconfirmed_addresses = ended_generation.member_addresses if ended_generation else ()
    start_time = contact_time = time.monotonic()
    while True:
        # In this order, since agents store the outcome before they exit.
        revision, members = store.get_revision(), metadata.list_members()
        state = metadata.read_state()
        if any(member.address in unconfirmed_addresses for member in members):
            unconfirmed_addresses = ()
        if state.outcome and ((is_new := state.outcome != previous_outcome) or not members):
            if is_new or not metadata.list_startup_waits():  # Those agents will read the request.
                check_stopped(state.outcome, is_new)
            if not are_members_cut_off(metadata, unconfirmed_addresses):
                return build_stored_status(job_id, state).committed_step
        is_running = True if members else is_generation_running(metadata, state)
        now = time.monotonic()
        contact_time = now if is_running else contact_time
        is_overdue = now - start_time >= timeout or now - contact_time >= SILENT_AGENT_SECONDS
        if is_running is False and (is_overdue or not is_agent_listening(metadata)):
            return build_stored_status(job_id, state).committed_step
        if is_overdue:
            if members:
                raise ShardembedError(f"The job {job_id!r} has not stopped after {timeout:g} s.")
            raise RecoverableError(
                f"The stop is stored, but no agent of the job {job_id!r} is registered to confirm "
                "it. Agents that are cut off from etcd continue to train until they reach it."
            )
        store.wait_for_change(metadata.state_prefix, revision, POLL_SECONDS)


def stop_local_job(state_directory: Path, timeout: float) -> int | None:
    """Stop the run of `train`, also before or between its agents. Return the committed step."""
    has_agents = False
    with contextlib.suppress(InvalidJobError):  # A new directory has no store yet.
        store, job_id = open_local_store(state_directory)
        has_agents = bool(JobMetadata(store, job_id).list_members())
    if has_agents or not stop_launcher(state_directory, timeout):
        store, job_id = open_local_store(state_directory)
        metadata = JobMetadata(store, job_id)
        previous_outcome = metadata.read_state().outcome
        step = stop_job(store, job_id, timeout, requires_agents=True)
        has_failed = metadata.read_state().outcome == previous_outcome
        if has_failed or step is None:
            stop_launcher(state_directory, timeout)
        if step is not None:  # Otherwise the launcher may know a commit at `commit.url`.
            return step
    status = read_latest_status([state_directory, *list_host_directories(state_directory)])
    if status and status.phase in ("finished", "failed"):
        message = f"The job {status.phase} before the stop took effect. {status.waiting_for}"
        raise ShardembedError(message.strip())
    with contextlib.suppress(InvalidJobError):
        check_unpublished(JobMetadata(*open_local_store(state_directory)).read_state())
    return status.committed_step if status else None


def list_other_job_addresses(metadata: JobMetadata) -> set[str]:
    """No agent of this job listens there. In this order, one that registers is not among them."""
    with contextlib.suppress(ShardembedError):  # The etcd user may read only this job's keys.
        addresses = metadata.list_registered_addresses()
        return addresses - {member.address for member in metadata.list_members()}
    return set()


def is_generation_running(metadata: JobMetadata, state: JobState) -> bool | None:
    """Agents train without etcd, so expired leases prove nothing. Return None if it is unknown."""
    if state.generation is None:
        return False
    addresses = state.generation.member_addresses
    is_running = combine_member_ports(list(probe_ports(addresses, PORT_TIMEOUT_SECONDS)))
    return is_running and list_other_job_addresses(metadata).isdisjoint(addresses)


def are_members_cut_off(metadata: JobMetadata, addresses: tuple[str, ...]) -> bool:
    """Return whether all `addresses` have an open port, and none an agent with a lease."""
    if not (addresses and all(probe_ports(addresses, PORT_TIMEOUT_SECONDS))):
        return False
    with contextlib.suppress(ShardembedError):  # The etcd user may read only this job's keys.
        return metadata.list_registered_addresses().isdisjoint(addresses)
    return True


def is_agent_listening(metadata: JobMetadata) -> bool:
    """An agent without a lease may be paused, and have yet to hand over its files."""
    addresses = {agent.address for agent in metadata.list_recorded_agents()}
    addresses -= list_other_job_addresses(metadata) if addresses else set()
    return any(probe_ports(sorted(addresses), PORT_TIMEOUT_SECONDS))


def check_stopped(outcome: Outcome, is_new: bool) -> None:
    """Raise an error if the run has ended in another way, and may have published a model."""
    if outcome.phase == "finished" or (is_new and outcome.phase == "failed"):
        message = f"The job {outcome.phase} before the stop took effect. {outcome.message}"
        raise ShardembedError(message.strip())
    if is_new and outcome.summary is None:
        raise RecoverableError(f"The job has ended without a last commit. {outcome.message}")


def resume_job(store: MetadataStore, job_id: str) -> bool:
    """Delete the stop request, and return whether there was one."""
    metadata = JobMetadata(store, job_id)
    if is_stopped := read_existing_state(metadata).is_stop_requested:
        metadata.clear_stop_request()
    return is_stopped


def is_stop_confirmed(store: MetadataStore, job_id: str) -> bool:
    """Return whether a coordinator of the job's run has answered the stop request."""
    state = JobMetadata(store, job_id).read_state()
    return state.run is not None and state.revisions["outcome"] > state.revisions["stop"]


def resume_from_commit(store: MetadataStore, job_id: str, commit_id: str) -> int:
    """Continue the commit of a disk or of `commit.url` in a new run, and return its step."""
    metadata = JobMetadata(store, job_id)
    while True:
        state = read_existing_state(metadata)
        records = metadata.list_agent_records()
        heads = [state.head, *(head for each in records for head in (each.head, each.shared_head))]
        head = next((each for each in heads if each and each.commit_id == commit_id), None)
        if head is None:
            raise InvalidJobError(
                f"No agent of the job {job_id!r} has reported the commit {commit_id!r}. Start an "
                "agent with its state directory or commit.url. `shardembed status` then lists it."
            )
        if state.run and metadata.list_members():
            raise InvalidJobError(
                f"The job {job_id!r} has a run with running agents. Run `shardembed stop` first."
            )
        if metadata.replace_run(state, head):
            return head.step
