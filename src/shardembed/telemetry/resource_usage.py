"""What a host reports about its resources, and what the coordinator concludes from it."""

from typing import Literal

from msgspec import Struct

Resource = Literal["cpu", "link", "disk", "input"]

# Packet loss stalls one connection at a time, and the median must include several stalls.
LINK_AVERAGE_SECONDS = 4.0
# Healthy machines of one type differ by less than this. Such a host only gets less work.
MIN_DEGRADED_SLOWDOWN = 2.0
MIN_SPEED_FACTOR = 0.1
# A disk with this slowdown has finished almost no write, as during one long fsync.
MIN_STALLED_SLOWDOWN = 50.0


class ResourceUsage(Struct, frozen=True, array_like=True):
    """Moving averages over a few seconds. A fraction is a part of the elapsed time."""

    task_fraction: float = 0.0  # The mean over the workers.
    agent_cpu_fraction: float = 0.0  # Of one core.
    disk_fraction: float = 0.0
    # While the disk is busy: recently, and since the agent started.
    disk_bytes_per_second: float = 0.0
    usual_disk_bytes_per_second: float = 0.0
    # Whether commits, repairs or loads of any host have recently used much of this host's link.
    has_transfers: bool = False
    # The remaining fields describe the sampled connections to other hosts, while they are busy.
    connection_count: int = 0
    link_fraction: float = 0.0  # Summed over the connections.
    median_bytes_per_second: float = 0.0
    slowest_bytes_per_second: float = 0.0
    slowest_fraction: float = 0.0
    slowest_peer: int = 0  # A host index.
    peers: tuple[int, ...] = ()
    peer_bytes_per_second: tuple[int, ...] = ()  # To each of `peers`.
    peer_count: int = 0  # With the connections that are not sampled.
    # The time for which the hypervisor withheld the cores, and the factor by which that slows them.
    steal_fraction: float = 0.0
    steal_slowdown: float = 1.0


class Straggler(Struct, frozen=True, kw_only=True):
    """A host with a resource that is `slowdown` times slower than that of the other hosts."""

    agent_id: str
    name: str
    resource: Resource
    slowdown: float
    # Unix seconds until which it gets less work or none. None while it is only observed.
    expiry_time: float | None = None
    # The tables do not fit, or the commit is unreadable, without this host.
    is_required: bool = False
    # Its replacement or removal would not repay the pause, so it only gets less work.
    is_retained: bool = False

    @property
    def is_replaceable(self) -> bool:
        return self.is_degraded and not (self.is_required or self.is_retained)

    @property
    def is_degraded(self) -> bool:
        return self.slowdown >= MIN_DEGRADED_SLOWDOWN

    @property
    def delays_commits(self) -> bool:
        return self.resource in ("link", "disk")

    @property
    def may_have_stalled(self) -> bool:
        return self.resource == "disk" and self.slowdown >= MIN_STALLED_SLOWDOWN

    @property
    def speed_factor(self) -> float:
        """Its `HostDescription.speed_factor` while it is penalized."""
        return max(round(1 / self.slowdown, 2), MIN_SPEED_FACTOR) if self.resource == "cpu" else 1.0

    def describe_slowdown(self) -> str:
        return f"{self.name} ({self.resource}, {self.slowdown:.1f} times slower)"
