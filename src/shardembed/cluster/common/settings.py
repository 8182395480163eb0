"""The settings of one agent and the timeouts that derive from them."""

from msgspec import Struct

# An agent multiplies no matrices, and the threads of NumPy's BLAS would spin after its import.
# Arrow's allocator would return its pages between two row groups, and fault them in again.
AGENT_ENVIRONMENT = {"OPENBLAS_NUM_THREADS": "1", "MIMALLOC_PURGE_DELAY": "5000"}

# The coordinator judges heartbeats by its own host timeout, which may be shorter than the agent's.
MAX_HEARTBEAT_INTERVAL_SECONDS = 0.6


class Timeouts(Struct, frozen=True, kw_only=True):
    """See journal/design/failure-detection.md."""

    # A host that sends no heartbeat for this long is lost. It is also the duration of a lease.
    host_seconds: float = 4.0
    # A generation in which no host makes progress for this long is replaced.
    progress_seconds: float = 120.0
    # A restart waits this long for the members of the previous run.
    restart_seconds: float = 20.0
    # The job ends with exit status 75 if it cannot train for this long.
    wait_seconds: float = 1800.0

    @property
    def heartbeat_interval_seconds(self) -> float:
        return min(self.host_seconds / 20, MAX_HEARTBEAT_INTERVAL_SECONDS)

    @property
    def probe_seconds(self) -> float:
        return self.host_seconds / 2

    @property
    def command_seconds(self) -> float:
        """For one hop of a command, which a host only has to queue."""
        return 2 * self.host_seconds

    @property
    def relay_seconds(self) -> float:
        """An agent whose relay fails reaches the coordinator before it counts as disconnected."""
        return self.host_seconds / 8

    @property
    def abort_seconds(self) -> float:
        """A host whose aborted generation has not ended in this time cannot join the next."""
        return self.progress_seconds / 8

    def scale_to_cluster(self, host_count: int) -> "Timeouts":
        """Return the timeouts of a cluster of `host_count` hosts, which has longer pauses."""
        factor = max(1.0, 0.875 + host_count / 512)
        return Timeouts(
            host_seconds=self.host_seconds * factor,
            progress_seconds=self.progress_seconds * factor,
            restart_seconds=self.restart_seconds * factor,
            wait_seconds=self.wait_seconds,
        )

    def get_heartbeat_interval(self, host_count: int) -> float:
        """Return an interval at which a coordinator gets at most 500 direct heartbeats a second."""
        return max(self.heartbeat_interval_seconds, host_count / 500)

    def get_watch_interval(self, host_count: int) -> float:
        """Return a duration of watches at which the store gets at most 100 new ones a second."""
        return max(self.host_seconds / 4, host_count / 100)


DEFAULT_TIMEOUTS = Timeouts()


class AgentSettings(Struct, frozen=True, kw_only=True):
    job_id: str
    # Identifies the host in messages and in `status`. Empty selects its address.
    name: str
    address: str
    state_directory: str
    # 0 for an agent that only serves the commit files in its state directory.
    worker_count: int
    min_host_count: int = 1
    # Hosts beyond this count are spares.
    max_host_count: int | None = None
    # The hosts without shards: the coordinator and its standbys. None depends on the host count.
    coordinator_host_count: int | None = None
    # The rack or zone, whose hosts may fail together.
    failure_domain: str | None = None
    output: str | None = None
    token: str | None = None
    metrics_address: str | None = None
    timeouts: Timeouts = Timeouts()
    # Set by the local launcher: the number of agents on this machine. No other agent will join.
    local_agent_count: int | None = None
    # Set by the local launcher with `commit.url`: a `checkpoint.fencing.RunToken`.
    run_token: tuple[int, str] | None = None
    # Replaces the measured bandwidth of the links.
    link_bytes_per_second: float | None = None
