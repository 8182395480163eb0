"""The actions that the functions in `rules` choose from, and that the control loop applies."""

from dataclasses import dataclass, field

from shardembed.cluster.common.messages import Failure
from shardembed.cluster.coordinator.observation import AgentView
from shardembed.telemetry.summary import StopReason


@dataclass(frozen=True)
class Continue:
    pass


@dataclass(frozen=True)
class Wait:
    reason: str
    # The probable members of the next generation, whose links are probed meanwhile.
    probe_ids: tuple[str, ...] = ()
    # Members of the latest commit that load it meanwhile. A restart has ended their live state.
    preloading_agents: tuple[AgentView, ...] = field(default=(), compare=False)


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
    reader_id: str | None = None  # The agent that could not read `failure.file_key`.


@dataclass(frozen=True)
class Stop:
    """Commit and end the generation. Without `stop_reason`, another generation follows."""

    description: str
    stop_reason: StopReason | None = None


@dataclass(frozen=True)
class Decommission:
    """Copy to the remaining agents what the latest commit needs from the leaving ones."""


@dataclass(frozen=True)
class Refuse:
    agent_ids: tuple[str, ...]
    reference_id: str


@dataclass(frozen=True)
class Resign:
    reason: str
    yields_to_minority: bool = False  # See `Observation.may_yield`.


@dataclass(frozen=True)
class End:
    exit_status: int
    message: str
    stop_reason: StopReason | None = None
    is_input_error: bool = False
    refused_fingerprints: tuple[str, ...] = ()  # See `Outcome`.


@dataclass(frozen=True)
class PublishOutcome:
    """Store and deliver the outcome of an `End`, or that of the last generation."""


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
    | Decommission
    | Refuse
    | Resign
    | End
    | PublishOutcome
)
