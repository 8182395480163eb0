"""Finds the hosts whose small memory or disk makes a plan infeasible that the others can run."""

import itertools
from collections.abc import Callable, Sequence

from shardembed.cluster.common.messages import Heartbeat
from shardembed.errors import RecoverableError
from shardembed.planner.cluster import format_byte_count
from shardembed.planner.feasibility import Resource

# Sizes that differ by less count as equal. A host is also tried again after it has grown by this.
MIN_SIZE_RATIO = 1.1
MAX_SEARCH_COUNT = 3


class UndersizedHostsError(RecoverableError):
    """No plan fits while `hosts` are members."""

    def __init__(self, hosts: Sequence[Heartbeat], resource: Resource) -> None:
        super().__init__(f"{hosts[0].member.name}: {describe_shortage(hosts[0], resource)}")
        self.hosts, self.resource = hosts, resource


def get_capacity(heartbeat: Heartbeat, resource: Resource) -> int:
    description = heartbeat.description
    assert description
    return description.memory_bytes if resource == "memory" else description.disk_bytes or 0


def describe_shortage(heartbeat: Heartbeat, resource: Resource) -> str:
    size = format_byte_count(get_capacity(heartbeat, resource))
    name = "memory" if resource == "memory" else "space on the disk of the state directory"
    return f"no plan fits with its {size} of {name}"


def list_size_limits(hosts: Sequence[Heartbeat], resource: Resource) -> list[int]:
    """Return the sizes below the largest gaps between those of `hosts`, in ascending order."""
    sizes = sorted(get_capacity(host, resource) for host in hosts)
    gaps = [(larger / max(size, 1), size) for size, larger in itertools.pairwise(sizes)]
    largest_gaps = sorted(gaps, reverse=True)[:MAX_SEARCH_COUNT]
    return sorted(size for ratio, size in largest_gaps if ratio >= MIN_SIZE_RATIO)


def select_smallest_hosts(hosts: Sequence[Heartbeat], resource: Resource) -> list[Heartbeat]:
    limits = list_size_limits(hosts, resource)
    return [host for host in hosts if not limits or get_capacity(host, resource) <= limits[0]]


def find_undersized_hosts(
    members: Sequence[Heartbeat],
    spares: Sequence[Heartbeat],
    resource: Resource,
    is_feasible: Callable[[Sequence[Heartbeat]], bool],
) -> list[Heartbeat]:
    """Return the smallest hosts, if the others have a plan. Otherwise no host is at fault."""
    hosts = [*members, *spares]
    for limit in list_size_limits(hosts, resource):
        has_member = any(get_capacity(member, resource) <= limit for member in members)
        if has_member and is_feasible([h for h in hosts if get_capacity(h, resource) > limit]):
            return [host for host in hosts if get_capacity(host, resource) <= limit]
    return []
