"""The losses that every file of a commit must survive, and those that a commit does survive.

The policy does not refer to groups. A file that satisfies it stays where it is, whichever hosts
join or leave.
"""

import math
from bisect import bisect_left
from collections.abc import Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass, field

from shardembed.redundancy.groups import (
    Domains,
    build_groups,
    get_loss_count,
    group_by_domain,
    list_protected_domains,
    sort_hosts,
)
from shardembed.redundancy.tolerance import (
    Holders,
    count_tolerated_losses,
    find_smallest_fatal_loss,
    is_readable,
)


@dataclass(frozen=True)
class LossPolicy:
    """Any `loss_count` hosts, any one of `domains`, or any contiguous third may be lost."""

    loss_count: int
    domains: tuple[frozenset[str], ...] = ()
    ranks: Mapping[str, int] = field(default_factory=dict)  # The indices from `sort_hosts`.

    def is_satisfied(self, data_stripe_count: int, holders: Holders) -> bool:
        return self.find_fatal_loss(data_stripe_count, holders) is None

    def find_fatal_loss(self, data_stripe_count: int, holders: Holders) -> frozenset[str] | None:
        """Return hosts whose loss the file must survive, but does not."""
        smallest_loss = find_smallest_fatal_loss(data_stripe_count, holders)
        addresses = frozenset[str]().union(*holders)

        def is_fatal(loss: Collection[str]) -> bool:
            is_large = len(loss) >= len(smallest_loss)
            return is_large and not is_readable(data_stripe_count, holders, loss)

        for domain in self.domains:
            if is_fatal(domain & addresses):
                return domain
        for ranks, loss in self.iterate_thirds(addresses):
            if is_fatal(loss):
                return frozenset(address for address, rank in self.ranks.items() if rank in ranks)
        return smallest_loss if len(smallest_loss) <= self.loss_count else None

    def iterate_thirds(self, addresses: Iterable[str]) -> Iterator[tuple[range, list[str]]]:
        """Yield the ranks of each third that begins or ends at one of `addresses`, and its part."""
        if (size := math.ceil(len(self.ranks) / 3)) > self.loss_count > 0:
            hosts = sorted(self.ranks.keys() & addresses, key=self.ranks.__getitem__)
            ranks = [self.ranks[address] for address in hosts]
            for start in [*ranks, *(rank + 1 - size for rank in ranks)]:
                part = hosts[bisect_left(ranks, start) : bisect_left(ranks, start + size)]
                yield range(max(0, start), min(len(self.ranks), start + size)), part


def build_loss_policy(addresses: Collection[str], domains: Domains) -> LossPolicy:
    """Return the policy that each file satisfies which the hosts `addresses` write now."""
    sizes = [len(group.addresses) for group in build_groups(addresses, domains)]
    return LossPolicy(
        get_loss_count(min(sizes, default=1)),
        tuple(list_protected_domains(addresses, domains)),
        {address: rank for rank, address in enumerate(sort_hosts(addresses, domains))},
    )


@dataclass(frozen=True)
class LossTolerance:
    """A commit survives the loss of any `host_count` hosts, or of one of `tolerated_domains`."""

    host_count: int  # -1 if a file is unreadable.
    tolerated_domains: tuple[str, ...] = ()
    required_domains: tuple[str, ...] = ()  # The other declared failure domains.


def measure_tolerance(files: Iterable[tuple[int, Holders]], domains: Domains) -> LossTolerance:
    """`files` has the data stripe count and the holders of at least one file."""
    domain_hosts, required_domains, counts = group_by_domain(domains, domains), set[str](), set()
    for data_stripe_count, holders in files:
        counts.add(count := count_tolerated_losses(data_stripe_count, holders))
        addresses = frozenset[str]().union(*holders)
        required_domains.update(
            domain
            for domain, hosts in domain_hosts.items()
            if len(hosts & addresses) > count and not is_readable(data_stripe_count, holders, hosts)
        )
    tolerated_domains = tuple(domain for domain in domain_hosts if domain not in required_domains)
    return LossTolerance(min(counts), tolerated_domains, tuple(sorted(required_domains)))


def describe_tolerance(tolerance: LossTolerance) -> str:
    """Complete the sentence "The commit survives the loss of"."""
    count = tolerance.host_count
    text = f"any {count} host{'s' * (count > 1)}" if count > 0 else "no host"
    if required := tolerance.required_domains:
        return (
            f"{text}; it needs the failure domain{'s' * (len(required) > 1)} {', '.join(required)}"
        )
    if tolerated := tolerance.tolerated_domains:
        return f"{text}, or any 1 of {len(tolerated)} failure domains"
    return text
