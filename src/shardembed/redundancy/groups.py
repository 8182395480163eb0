"""Redundancy groups: the hosts on which a member stores the pieces of a new file.

See journal/design/commit-redundancy.md.
"""

import functools
import ipaddress
import math
import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

MAX_MEAN_GROUP_SIZE = 24
MIN_LOSS_COUNT = 2
# A failure domain is not protected if that would send more bytes per byte of a file.
MAX_DOMAIN_OVERHEAD = 3

Domains = Mapping[str, str | None]  # The failure domain by address, where one is declared.


class RedundancyGroup(NamedTuple):
    addresses: tuple[str, ...]
    loss_count: int  # A file with a piece on each host must survive the loss of this many.

    def start_at(self, address: str) -> "RedundancyGroup":
        """Rotate `address` to the front, so that each writer prefers other hosts."""
        index = self.addresses.index(address)
        return self._replace(addresses=self.addresses[index:] + self.addresses[:index])


def get_loss_count(group_size: int) -> int:
    """Return how many lost hosts a group tolerates, unless a failure domain requires more."""
    return min(group_size - 1, max(MIN_LOSS_COUNT, math.ceil(group_size / 3)))


def get_address_key(address: str) -> list[tuple[str, int]]:
    """Order IP addresses, and the numbers in host names and ports, numerically."""
    host, _, port = address.rpartition(":")
    try:
        return [("", int(ipaddress.ip_address(host.strip("[]")))), (":", int(port))]
    except ValueError:
        return [(text, int(digits or 0)) for text, digits in re.findall(r"(\D*)(\d*)", address)]


def rank_hosts(addresses: Iterable[str], domains: Domains) -> dict[str, int]:
    """Number the hosts so that those which probably fail together are adjacent."""
    keys = sorted((domains.get(each) or "", get_address_key(each), each) for each in addresses)
    return {address: rank for rank, (*_, address) in enumerate(keys)}


def group_by_domain(addresses: Iterable[str], domains: Domains) -> dict[str, frozenset[str]]:
    """Return the hosts of each declared failure domain, in the order of the domains' names."""
    hosts: defaultdict[str, set[str]] = defaultdict(set)
    for address in addresses:
        if domain := domains.get(address):
            hosts[domain].add(address)
    return {domain: frozenset(hosts[domain]) for domain in sorted(hosts)}


def is_domain_protected(domain_size: int, host_count: int) -> bool:
    return max(1, host_count - 1) <= MAX_DOMAIN_OVERHEAD * (host_count - domain_size)


def list_protected_domains(addresses: Collection[str], domains: Domains) -> list[frozenset[str]]:
    """Return the hosts of each failure domain whose loss the files must survive."""
    return [
        hosts
        for hosts in group_by_domain(addresses, domains).values()
        if is_domain_protected(len(hosts), len(addresses))
    ]


def build_groups(addresses: Collection[str], domains: Domains) -> list[RedundancyGroup]:
    """Partition the hosts. Their order in `addresses` affects only the order within a group.

    The assignment of the sorted hosts repeats with a period of at least a third of them, so any
    third that is contiguous has at most the group's hosts of one period. The last period is short
    by at most two hosts per group, so those are a third of the group, rounded up.
    """
    group_count = math.ceil(len(addresses) / MAX_MEAN_GROUP_SIZE)
    period = (len(addresses) + 2 * group_count) // 3
    members: list[list[str]] = [[] for _ in range(group_count)]
    ranks = rank_hosts(addresses, domains)
    for address in addresses:
        members[ranks[address] % period % group_count].append(address)
    protected_domains = list_protected_domains(addresses, domains)
    groups = []
    for hosts in members:
        domain_sizes = (len(domain.intersection(hosts)) for domain in protected_domains)
        groups.append(
            RedundancyGroup(tuple(hosts), max([get_loss_count(len(hosts)), *domain_sizes]))
        )
    return groups


@functools.cache
def get_smallest_group_size(host_count: int) -> int:
    groups = build_groups([str(index) for index in range(host_count)], {})
    return min((len(group.addresses) for group in groups), default=1)


def get_cluster_loss_count(host_count: int) -> int:
    """Return how many of `host_count` members, of any choice, their commits survive at least."""
    return get_loss_count(get_smallest_group_size(host_count))


def get_traffic_factor(host_count: int, is_striped: bool) -> float:
    """Return the bytes sent per byte of a file, if no failure domain exceeds a third."""
    size, loss_count = get_smallest_group_size(host_count), get_cluster_loss_count(host_count)
    return (size - 1) / (size - loss_count) if is_striped else loss_count


def assign_groups(groups: Iterable[RedundancyGroup]) -> dict[str, RedundancyGroup]:
    """Return the group of each host, beginning with that host."""
    return {address: group.start_at(address) for group in groups for address in group.addresses}
