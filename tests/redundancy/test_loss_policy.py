"""Groups, tolerances and repair plans, compared with an enumeration of the losses."""

import functools
import itertools
import math
import random

import numpy as np
import pytest

from shardembed.redundancy.groups import assign_groups, build_groups, rank_hosts
from shardembed.redundancy.policy import build_loss_policy, measure_tolerance
from shardembed.redundancy.regrouping import update_groups
from shardembed.redundancy.repair import list_group_additions, plan_repair
from shardembed.redundancy.tolerance import count_tolerated_losses


def list_addresses(host_count):
    return [f"10.0.{index // 200}.{index % 200}:7700" for index in range(host_count)]


def build_file(group):
    return len(group.addresses) - group.loss_count, [{address} for address in group.addresses]


def survives_loss(data_stripe_count, holders, lost_addresses):
    is_present = [bool(addresses - set(lost_addresses)) for addresses in holders]
    return is_present[0] or sum(is_present) >= data_stripe_count


def enumerate_tolerance(data_stripe_count, holders):
    addresses = set().union(*holders)
    for count in itertools.count():
        losses = itertools.combinations(addresses, count)
        if not all(survives_loss(data_stripe_count, holders, loss) for loss in losses):
            return count - 1


def apply_repair(data_stripe_count, holders, members, domains):
    holders = [addresses & set(members) for addresses in holders]
    policy = build_loss_policy(members, domains)
    additions = plan_repair(data_stripe_count, holders, members, policy)
    for piece_index, receiver in additions:
        holders[piece_index].add(receiver)
    return holders, additions


def test_tolerance_is_exact_for_any_copies():
    rng = random.Random(0)
    for _ in range(1500):
        addresses, stripe_count = list_addresses(rng.randint(3, 8)), rng.randint(1, 7)
        holders = [
            set(rng.sample(addresses, rng.choice([0, 1, 1, 1, 2, 2, 3])))
            for _ in range(stripe_count + 1)
        ]
        file = rng.randint(1, stripe_count), holders
        assert count_tolerated_losses(*file) == enumerate_tolerance(*file), file


def test_groups_tolerate_a_contiguous_third_at_a_cost_of_at_most_one_and_a_half():
    for host_count in [*range(4, 150), 999, 1000, 1001]:
        addresses, third = list_addresses(host_count), math.ceil(host_count / 3)
        groups, policy = build_groups(addresses[::-1], {}), build_loss_policy(addresses, {})
        assert sorted(each for group in groups for each in group.addresses) == sorted(addresses)
        assert host_count > 24 or groups == [(tuple(addresses[::-1]), max(2, third))]
        thirds = [set(addresses[start : start + third]) for start in range(host_count)]
        for group in groups:
            data_stripe_count, holders = build_file(group)
            assert len(holders) <= 26 and len(holders) - 1 <= 1.5 * data_stripe_count
            assert max(len(each & set(group.addresses)) for each in thirds) <= group.loss_count
            assert policy.is_satisfied(data_stripe_count, holders)


@pytest.mark.parametrize("pattern", ["abc", "ab", "aabc", "baa", "abcdefg"])
def test_groups_tolerate_each_declared_domain(pattern):
    for host_count in range(4, 100):
        domains = dict(zip(list_addresses(host_count), itertools.cycle(pattern)))
        policy = build_loss_policy(domains, domains)
        for group in build_groups(domains, domains):
            data_stripe_count, holders = build_file(group)
            for name in set(pattern):
                loss = [address for address in domains if domains[address] == name]
                assert survives_loss(data_stripe_count, holders, loss)
                assert len(set(loss) & set(group.addresses)) <= group.loss_count
            assert data_stripe_count >= 1 and policy.is_satisfied(data_stripe_count, holders)
            if pattern.startswith("abc"):
                assert len(holders) - 1 <= 1.5 * data_stripe_count


@pytest.mark.parametrize(
    ("pattern", "expected_text"),
    [
        ("abcabcabcabc", "any 4 hosts, any 1 failure domain"),
        ("aaaaaabbbbbb", "any 6 hosts, any 1 failure domain"),
        ("aabbccddeeff", "any 4 hosts, any 2 failure domains"),
        ("aaaaaaaaaaaa", "any 4 hosts, no failure domain"),
        ("aaaaaaaaaaab", "any 4 hosts, no failure domain"),
    ],
)
def test_tolerance_counts_hosts_and_domains(pattern, expected_text):
    domains = dict(zip(list_addresses(12), pattern, strict=True))
    files = map(build_file, assign_groups(build_groups(domains, domains)).values())
    assert str(measure_tolerance(files, domains)) == expected_text


@pytest.mark.parametrize(
    "addresses",
    [
        ["10.0.0.9:1", "10.0.0.10:1", "10.0.1.2:1"],
        ["127.0.0.1:999", "127.0.0.1:1000"],
        ["[fd00::9]:1", "[fd00::a]:1", "[fd00::10]:1"],
        ["node2.example:1", "node10.example:1"],
    ],
)
def test_addresses_are_sorted_numerically(addresses):
    assert list(rank_hosts(addresses[::-1], {})) == addresses


@pytest.mark.parametrize("host_count", range(3, 11))
def test_repair_reaches_the_tolerance_of_the_new_members(host_count):
    addresses = list_addresses(host_count + 3)
    groups = assign_groups(build_groups(addresses[:host_count], {}))
    for lost_count, new_count in itertools.product(range(3), range(4)):
        members = addresses[lost_count : host_count + new_count]
        expected_count = min(len(members) - 1, max(2, math.ceil(len(members) / 3)))
        for writer in (addresses[0], addresses[host_count - 1]):
            data_stripe_count, holders = build_file(groups[writer])
            holders, _ = apply_repair(data_stripe_count, holders, members, {})
            assert enumerate_tolerance(data_stripe_count, holders) >= expected_count


@pytest.mark.parametrize(("host_count", "spare_count"), [(12, 1), (24, 1), (48, 0), (200, 1)])
def test_loss_of_one_host_moves_only_its_pieces(host_count, spare_count):
    addresses = list_addresses(host_count + spare_count)
    members = addresses[:5] + addresses[6:]
    for group in assign_groups(build_groups(addresses[:host_count], {})).values():
        _, additions = apply_repair(*build_file(group), members, {})
        lost_indices = [i for i, address in enumerate(group.addresses) if address == addresses[5]]
        assert [addition.piece_index for addition in additions] == lost_indices


@pytest.mark.parametrize(("host_count", "new_count"), [(4, 2), (10, 2), (100, 5), (1000, 60)])
def test_join_within_the_tolerance_moves_no_piece(host_count, new_count):
    addresses = list_addresses(host_count + new_count)
    policy = build_loss_policy(addresses, {})
    for group in build_groups(addresses[:host_count], {}):
        assert policy.is_satisfied(*build_file(group))


@pytest.mark.parametrize("pattern", [[None], "abc", "ab"])
def test_groups_remain_safe_and_disjoint_after_any_joins_and_losses(pattern):
    rng, pool = random.Random(0), list_addresses(200)
    domains, members, groups = dict(zip(pool, itertools.cycle(pattern))), set(pool[:4]), []
    for _ in range(150):
        members = set(pool[:4]) | members ^ set(rng.sample(pool, rng.choice([1, 1, 2, 5])))
        groups = update_groups(sorted(members), domains, groups)
        assert sorted(each for group in groups for each in group.addresses) == sorted(members)
        ordered, third = list(rank_hosts(members, domains)), math.ceil(len(members) / 3)
        losses = [set(ordered[start : start + third]) for start in range(len(members))]
        losses += [{each for each in members if name and domains[each] == name} for name in pattern]
        for group in groups:
            assert max(len(loss & set(group.addresses)) for loss in losses) <= group.loss_count


def test_loss_or_join_keeps_most_groups():
    *addresses, new_address = list_addresses(1001)
    groups = build_groups(addresses, {})
    assert update_groups(addresses[::-1], {}, groups) == groups
    for members in (addresses[1:], [*addresses, new_address]):
        assert len(set(update_groups(members, {}, groups)) & set(groups)) > len(groups) / 2


@functools.cache
def measure_fatal_fraction(seed, replacement_count):
    """Return how often 13 random losses of 64 hosts destroy a file of any generation."""
    rng = random.Random(seed)
    pool = rng.sample(list_addresses(5000), 64 + replacement_count)
    members, groups, files = pool[:64], [], []
    for address in (None, *pool[64:]):
        if address:
            members[rng.randrange(64)] = address
        groups, policy = update_groups(members, {}, groups), build_loss_policy(members, {})
        for count, holders in files:
            holders[:] = [addresses.intersection(members) for addresses in holders]
            has_vacancy = list_group_additions(count, holders, members, groups)
            if has_vacancy or not policy.is_satisfied(count, holders):
                for index, receiver in plan_repair(count, holders, members, policy, {}, groups):
                    holders[index].add(receiver)
        files += map(build_file, assign_groups(groups).values())
    is_alive = np.random.default_rng(seed).random((5000, 64)).argsort(axis=1) >= 13
    is_fatal = np.zeros(len(is_alive), bool)
    for count, holders in files:
        is_present = np.array([is_alive[:, [*map(members.index, h)]].any(axis=1) for h in holders])
        is_fatal |= ~is_present[0] & (is_present.sum(axis=0) < count)
    return is_fatal.mean()


def test_replacements_do_not_erode_the_tolerance():
    initial, replaced = (
        np.mean([measure_fatal_fraction(seed, count) for seed in range(2)]) for count in (0, 8)
    )
    assert replaced < 1.25 * initial


def test_repair_covers_domains_that_are_declared_later():
    domains = dict(zip(list_addresses(8), "aaaabbbb", strict=True))
    for group in assign_groups(build_groups(domains, {})).values():
        data_stripe_count, holders = build_file(group)
        holders, _ = apply_repair(data_stripe_count, holders, list(domains), domains)
        for loss in (list(domains)[:4], list(domains)[4:]):
            assert survives_loss(data_stripe_count, holders, loss)


def test_repair_fails_without_pieces_or_receivers():
    policy = build_loss_policy("abcd", {})
    assert plan_repair(2, [set(), {"b"}, set(), set()], "abcd", policy) is None
    holders = [{"a"}, {"b"}, {"c"}, set()]
    assert plan_repair(2, holders, "ab", policy) is None
    assert plan_repair(2, holders, "abcd", policy) == [(3, "d")]
