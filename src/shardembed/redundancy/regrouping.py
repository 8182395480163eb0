"""Keeps redundancy groups stable while hosts join and leave.

Each further set of hosts that shares a file is a further way for random losses to destroy a commit.
"""

from collections.abc import Collection, Sequence

from shardembed.redundancy.groups import Domains, RedundancyGroup, build_groups, get_loss_count
from shardembed.redundancy.policy import build_loss_policy


def update_groups(
    addresses: Collection[str], domains: Domains, previous_groups: Sequence[RedundancyGroup]
) -> list[RedundancyGroup]:
    """Keep the previous groups that are whole and still safe, and regroup the other hosts.

    If those give an unsafe group, more and more of the kept groups are regrouped with them.
    """
    policy, members = build_loss_policy(addresses, domains), set(addresses)

    def is_usable(group: RedundancyGroup) -> bool:
        # Any of its hosts can be the writer, so none counts as the holder of a full copy.
        size, holders = len(group.addresses), [set(), *({each} for each in group.addresses)]
        return (
            members.issuperset(group.addresses)
            and group.loss_count == get_loss_count(size)
            and policy.is_satisfied(size - group.loss_count, holders)
        )

    kept, released_count = list(filter(is_usable, previous_groups)), 1
    while len(kept) > 1:
        grouped = {address for group in kept for address in group.addresses}
        new_groups = build_groups([each for each in addresses if each not in grouped], domains)
        if all(map(is_usable, new_groups)):
            return kept + new_groups
        kept, released_count = kept[:-released_count], released_count + 1
    return build_groups(addresses, domains)
