"""The inputs of the coordinator's decision."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from shardembed.checkpoint.format.records import CommitHead
from shardembed.checkpoint.redundancy.locations import REDUNDANT_HOST_COUNT
from shardembed.checkpoint.shared_location import LocationView
from shardembed.cluster.common.messages import Failure
from shardembed.cluster.common.settings import AgentSettings, Timeouts
from shardembed.config.job import Job
from shardembed.planner.cost.memory import HOSTS_PER_COORDINATOR_HOST
from shardembed.replication.state import DecommissionState
from shardembed.telemetry.resource_usage import Straggler
from shardembed.telemetry.status import Phase

MAX_COORDINATOR_HOST_COUNT = 3
MAX_LISTED_NAME_COUNT = 5


@dataclass(frozen=True)
class AgentView:
    """An agent that has sent a heartbeat to this coordinator."""

    agent_id: str
    name: str
    worker_count: int = 1
    # None while the agent is starting.
    fingerprint: str | None = ""
    heartbeat_age_seconds: float = 0.0
    # Since the first heartbeat.
    age_seconds: float = 0.0
    # Since the first heartbeat after the latest silence.
    returned_seconds: float = math.inf
    # Whether the machine of a silent agent accepts connections. None if it does not answer.
    is_port_open: bool | None = None
    # Whether it is silent although its agent may not have exited.
    is_unresponsive: bool = False
    # See `Heartbeat`.
    snapshot_generation: int = 0
    snapshot_seconds: float = 0.0
    is_registered: bool = True
    # Whether a later agent runs with the same disk.
    is_replaced: bool = False
    is_leaving: bool = False
    leaving_seconds: float = 0.0
    needs_release: bool = True
    has_detour: bool = False  # See `Heartbeat`.
    is_disk_expendable: bool = False
    has_trained: bool = False
    has_head: bool = False  # On its disk.
    # Whether its disk is that of a member of the latest commit.
    is_commit_member: bool = False
    commit_index: int | None = None  # Its host index in that commit.
    is_backing_off: bool = False
    exclusion_reason: str = ""  # Why it is no member, unless it is only a spare.
    lacks_storage: bool = False  # Other hosts reach a storage of the job that it does not.
    # Whether it failed a probe and has not been a member since.
    is_unreachable: bool = False
    # When a commit has failed on its disk, unless the disk may work again. See `FailedDisks`.
    disk_failure_time: float = -math.inf
    disk_error: str = ""  # See `Heartbeat`.
    failure_domain: str | None = None
    has_recent_disk_stall: bool = False  # Set before the agent itself reports a blocked disk.
    location: LocationView = field(default_factory=LocationView)
    has_other_location: bool = False  # Than the run's `commit.url`.
    straggler: Straggler | None = None  # Set while it is penalized.
    cpu_slowdown: float = 1.0  # See `StragglerTracker.estimate_slowdowns`.
    start_slowdown: float = 1.0  # See `compute_start_slowdowns`.
    waiting_for: str = ""
    address: str = ""
    disk_blocked_seconds: float = 0.0

    @property
    def has_failed_disk(self) -> bool:
        return self.disk_failure_time > -math.inf

    @property
    def is_replaceable(self) -> bool:
        return bool(self.straggler and self.straggler.is_replaceable)

    @property
    def delays_commits(self) -> bool:
        return bool(self.straggler and self.straggler.delays_commits)


@dataclass(frozen=True)
class GenerationView:
    agent_ids: tuple[str, ...]
    phase: Phase = "training"
    # With the ID of the agent that reported it, or None if the coordinator found it.
    failures: tuple[tuple[str | None, Failure], ...] = ()
    is_adopting: bool = False
    stalled_seconds: float = 0.0
    is_url_stall: bool = False  # Whether `commit.url`, and no worker, causes `stalled_seconds`.
    # The agents for which a background search has found the next plan.
    planned_ids: tuple[str, ...] = ()
    is_stopping: bool = False
    # Whether it has yet to commit the finished steps of its predecessor, if there are any.
    has_live_state: bool = False
    # Whether an evaluation between two steps is running, and ending it would lose no step.
    is_evaluation_interruptible: bool = False
    # Whether all members wait for samples, no commit runs, and a pause would lose no step.
    is_input_wait_interruptible: bool = False
    stopping_seconds: float = 0.0
    # The predicted time of the steps after the last commit.
    uncommitted_seconds: float = 0.0
    replay_seconds: float = 0.0  # The same at the measured rate.
    is_deadline_due: bool = False
    # Until then. It includes no time for a recovery.
    deadline_seconds: float = math.inf
    # Whether the confirmed commit has its full redundancy on the members alone.
    is_redundant: bool = True
    # The duration of the running call of the metadata store.
    store_seconds: float = 0.0
    # The part of it in which no host has advanced. It is no stall: a recovery needs the store too.
    blocked_seconds: float = 0.0
    is_publishing: bool = False
    # Whether a review of the running plan has found a better one.
    has_proposal: bool = False
    age_seconds: float = 0.0
    # The members of a next generation whose joining hosts have begun to load their shards.
    preloading_ids: tuple[str, ...] = ()
    # The same, once those hosts have loaded enough for training to stop.
    preloaded_ids: tuple[str, ...] = ()
    # See `GenerationStatus`.
    key: int = 0
    pending_head: CommitHead | None = None


@dataclass(frozen=True)
class SilentAgent:
    """One that could take the files of leaving hosts, or that `is_leaving` without a release."""

    name: str
    silent_seconds: float  # Since its last heartbeat, or its exit if a probe saw that later.
    is_port_open: bool | None = None  # See `AgentView`.
    is_leaving: bool = False


@dataclass(frozen=True)
class StopView:
    """What the end of a job with a stop request depends on."""

    # Whether the previous run has finished the job, and no agent has compared the input yet.
    may_be_finished: bool = False
    # While no member of the last generation is connected: `is_port_open`, and the probes' age.
    member_probe: tuple[bool | None, float] | None = None
    returned_seconds: float = math.inf  # Since that has ended.
    absent_agents: tuple[SilentAgent, ...] = ()  # Those that are not known to have exited.


@dataclass(frozen=True)
class ProbeResult:
    agent_ids: frozenset[str]
    # The agents that did not answer the coordinator.
    failed_ids: frozenset[str] = frozenset()
    broken_pairs: frozenset[tuple[str, str]] = frozenset()


@dataclass(frozen=True)
class RetryState:
    """Why the last generation could not run on the agents that were connected."""

    message: str
    # None if the cause may be temporary.
    exit_status: int | None
    agent_ids: frozenset[str]
    attempt_count: int
    is_retry_due: bool


@dataclass(frozen=True)
class InputErrorView:
    """A host has found a listed file missing, denied, corrupt or changed."""

    failure: Failure
    # Whether the checks have yet to show if other hosts can read the file.
    is_comparing: bool
    # Whether it has recurred without being a fault of the reporting host.
    is_final: bool


@dataclass(frozen=True)
class Policy:
    min_host_count: int = 1
    max_host_count: int | None = None
    # The hosts that the redundancy of commits needs.
    required_host_count: int = 1
    # The hosts that get no shards: the coordinator and its standbys.
    coordinator_host_count: int = 0
    # Of a step. Set unless the user has chosen the standbys, which may then become members.
    micro_batch_count: int | None = None
    # Set if no other agents than this many exist.
    fixed_agent_count: int | None = None
    has_shared_storage: bool = False
    timeouts: Timeouts = field(default_factory=Timeouts)


@dataclass(frozen=True)
class Observation:
    coordinator_id: str
    # In the order of their host indices.
    agents: tuple[AgentView, ...]
    # Agents that hold a lease but have sent no heartbeat to this coordinator.
    unconnected_agent_count: int = 0
    generation: GenerationView | None = None
    has_head: bool = False
    # The members of the latest generation, and of the latest commit.
    previous_host_count: int = 0
    committed_host_count: int = 0
    # No plan was found for fewer members, so standbys get shards too.
    min_member_count: int = 0
    # Whether the coordinator has yet to resign in favor of a minority at the current head.
    may_yield: bool = False
    # Whether a minority has elected it at the current head, which it cannot do again.
    is_elected_by_minority: bool = False
    probe: ProbeResult | None = None
    # The pairs of agent IDs that failed the latest probe of both agents.
    broken_links: frozenset[tuple[str, str]] = frozenset()
    # If the previous coordinator was a member: the cost of replacing it, and `is_port_open`.
    predecessor: tuple[float, bool | None] | None = None
    # See `ClusterObserved`.
    head: CommitHead | None = None
    proposed_head: CommitHead | None = None
    # From `ReplicationState`.
    decommission: DecommissionState | None = None
    removable_ids: frozenset[str] = frozenset()
    pending_head_error: str | None = None
    is_repairing: bool = False
    is_restorable: bool = False
    awaits_peer_copies: bool = False  # See `PeerCopies.delays_exit`.
    is_head_missing_at_url: bool = False  # Whether `commit.url` is set, but is new or lacks files.
    stop: StopView = StopView()
    # The agents that cannot reach the coordinator, and have found that they could be elected.
    candidate_ids: frozenset[str] = frozenset()
    # Whether another agent can read the metadata store, and the coordinator cannot.
    is_store_unreadable: bool = False
    store_return_seconds: float = math.inf  # See `Membership.store_return_time`.
    is_run_superseded: bool = False  # That of `generation`. See `find_superseding_run`.
    # For this long, heartbeat responses have told the agents to let a minority elect first.
    deferral_seconds: float = math.inf
    # Empty unless a host is leaving. They include agents that only a previous coordinator heard.
    silent_agents: tuple[SilentAgent, ...] = ()
    # Whether the job's outcome has been determined, and the agents have yet to receive it.
    has_outcome: bool = False
    # The members of the interrupted generation, if they may still commit its finished steps.
    live_ids: tuple[str, ...] = ()
    # The same after any number of attempts, if it is storage that keeps them from committing.
    uncommitted_ids: tuple[str, ...] = ()
    holder_ids: tuple[str, ...] = ()  # The same, whatever keeps them from committing.
    # The members of the latest `Preload` decision, until the next generation begins.
    prepared_ids: frozenset[str] = frozenset()
    retry_state: RetryState | None = None
    input_error: InputErrorView | None = None
    is_stop_requested: bool = False
    # Since the election.
    term_seconds: float = 0.0
    # Since the first agent was ready to train.
    ready_seconds: float = 0.0
    # Since the election or the last step, whichever is later.
    idle_seconds: float = 0.0
    # The part of it in which the longest generation restored, evaluated or exported.
    work_seconds: float = 0.0
    # How long earlier terms have waited since the last step, and for what.
    inherited_wait: tuple[float, str] = (0.0, "")
    is_driver_stuck: bool = False  # That of a stalled generation, such as in a call of a mount.
    # Since the election or the last step of a generation with all members of the latest commit.
    absence_seconds: float = 0.0
    # The predicted time for which one host loads or rewrites its committed rows.
    transfer_seconds: float = 0.0
    link_bytes_per_second: float = 0.0  # Of commit files. 0 until a generation has measured it.
    # The number of consecutive generations that stalled, which doubles the progress timeout.
    stall_count: int = 0
    # The number of consecutive host faults at the same step.
    repeated_fault_count: int = 0
    # Whether several generations have failed since the last commit of a new step.
    is_failing_repeatedly: bool = False

    @property
    def waiting_seconds(self) -> float:
        """The time that counts toward the wait timeout."""
        return self.inherited_wait[0] + self.idle_seconds - self.work_seconds


def build_policy(job: Job, settings: AgentSettings, observation: Observation) -> Policy:
    registered_count = sum(agent.is_registered for agent in observation.agents)
    agent_count = max(registered_count, settings.min_host_count)
    # Hosts on one machine share its disks, and commit.url has its own redundancy.
    is_redundant = (
        settings.min_host_count >= REDUNDANT_HOST_COUNT
        and not settings.local_agent_count
        and not job.commit.url
    )
    return Policy(
        min_host_count=settings.min_host_count,
        max_host_count=settings.max_host_count,
        required_host_count=REDUNDANT_HOST_COUNT if is_redundant else 1,
        coordinator_host_count=settings.coordinator_host_count
        or min(agent_count // HOSTS_PER_COORDINATOR_HOST, MAX_COORDINATOR_HOST_COUNT),
        micro_batch_count=None
        if settings.coordinator_host_count
        else math.ceil(job.training.batch_size / job.training.micro_batch_size),
        fixed_agent_count=settings.local_agent_count,
        has_shared_storage=bool(job.commit.url),
        timeouts=settings.timeouts.scale_to_cluster(max(len(observation.agents), agent_count)),
    )


def is_commit_at_url(observation: Observation, policy: Policy) -> bool:
    return policy.has_shared_storage and not observation.is_head_missing_at_url


def select_connected(observation: Observation, policy: Policy) -> list[AgentView]:
    """Return the agents to build on. Ending a generation takes twice the heartbeat age."""
    return [
        a for a in observation.agents if a.heartbeat_age_seconds < policy.timeouts.host_seconds / 2
    ]


def select_ready(agents: Iterable[AgentView]) -> list[AgentView]:
    return [a for a in agents if a.worker_count and a.fingerprint is not None and not a.is_leaving]


def select_starting(agents: Iterable[AgentView]) -> list[AgentView]:
    return [a for a in agents if a.worker_count and a.fingerprint is None and not a.is_leaving]


def format_names(agents: Sequence[AgentView]) -> str:
    names = ", ".join(agent.name for agent in agents[:MAX_LISTED_NAME_COUNT])
    omitted_count = len(agents) - MAX_LISTED_NAME_COUNT
    return f"{names} and {omitted_count} more" if omitted_count > 0 else names
