"""The losses that every file of a commit must survive, and those that a commit does survive.

The policy does not refer to groups. A file that satisfies it stays where it is, whichever hosts
join or leave.
"""

import functools
import math
from bisect import bisect_left
from collections.abc import Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass, field

from shardembed.redundancy.groups import (
    Domains,
    get_cluster_loss_count,
    list_protected_domains,
    rank_hosts,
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
    ranks: Mapping[str, int] = field(default_factory=dict)  # From `rank_hosts`.

    @functools.cached_property
    def _ranked_addresses(self) -> list[str]:
        return sorted(self.ranks, key=self.ranks.__getitem__)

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
                return frozenset(self._ranked_addresses[ranks.start : ranks.stop])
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
    return LossPolicy(
        get_cluster_loss_count(len(addresses)),
        tuple(list_protected_domains(addresses, domains)),
        rank_hosts(addresses, domains),
    )


@dataclass(frozen=True)
class LossTolerance:
    """A commit survives the loss of any `host_count` hosts, or of any `domain_count` domains."""

    host_count: int
    domain_count: int | None = None  # None if no host declares a failure domain.

    def __str__(self) -> str:
        counts = {"host": self.host_count, "failure domain": self.domain_count}
        return ", ".join(
            f"any {count} {noun}{'s' * (count > 1)}" if count else f"no {noun}"
            for noun, count in counts.items()
            if count is not None
        )


def measure_tolerance(
    files: Iterable[tuple[int, Holders]], domains: Domains
) -> LossTolerance | None:
    """Return None if one of `files`, which are data stripe counts and holders, is unreadable.

    `domains` has every host. One that declares no failure domain counts as a domain by itself.
    """
    labels = {address: domain or address for address, domain in domains.items()}
    has_domains = any(domains.values())
    host_count, domain_count = len(labels), len(set(labels.values()))
    for stripe_count, holders in files:
        host_count = min(host_count, count_tolerated_losses(stripe_count, holders))
        if has_domains:
            holding_domains = [{labels[each] for each in addresses} for addresses in holders]
            domain_count = min(domain_count, count_tolerated_losses(stripe_count, holding_domains))
    if host_count < 0:
        return None
    return LossTolerance(host_count, domain_count if has_domains else None)
