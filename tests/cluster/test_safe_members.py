"""The members are chosen so that their commits tolerate what the connected agents could."""

import itertools
import random
from collections import Counter
from dataclasses import replace

import pytest

from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.hosts.failed_disks import FailedDisks
from shardembed.cluster.coordinator.observation import GenerationView, ProbeResult
from shardembed.cluster.coordinator.rules.action import decide_action
from shardembed.cluster.coordinator.rules.members import select_members
from shardembed.telemetry.resource_usage import Straggler
from tests.cluster.test_decisions import POLICY, observe
from tests.cluster.test_member_choice import build_probe, build_registry
from tests.support.clusters import wait_until

FULL = {"disk_error": "No space left on device"}


def observe_zones(zones, member_names="", changes=None, **fields):
    """`zones` has the failure domain of the agents a, b, c and so on."""
    names = "abcdefghij"[: len(zones)]
    changes = {
        name: {"failure_domain": zone, "is_commit_member": name in member_names}
        | (changes or {}).get(name, {})
        for name, zone in zip(names, zones, strict=True)
    }
    fields |= {"committed_host_count": len(member_names), "probe": ProbeResult(frozenset(names))}
    return observe(names, changes, **fields)


def select_names(observation, **policy_fields):
    policy = replace(POLICY, **policy_fields)
    return "".join(sorted(select_members(observation, policy, observation.agents)))


def is_protected(zones):
    """The hosts outside the largest zone have a whole file in at most 3 bytes per byte."""
    outside_count = len(zones) - max(Counter(zones).values())
    return outside_count > 0 and (len(zones) - 1) / outside_count <= 3


def test_members_survive_each_domain_whenever_that_many_agents_can():
    rng = random.Random(0)
    for _ in range(500):
        zones = rng.choices("xyz", [6, 2, 1], k=rng.randint(4, 10))
        names, max_count = "abcdefghij"[: len(zones)], rng.randint(3, len(zones))
        old_names = "".join(rng.sample(names, rng.randint(0, max_count)))
        selected = select_names(observe_zones(zones, old_names), max_host_count=max_count)
        assert len(selected) == max_count
        safe_sets = [
            {names[index] for index in indices}
            for indices in itertools.combinations(range(len(zones)), max_count)
            if is_protected([zones[index] for index in indices])
        ]
        assert not safe_sets or set(selected) in safe_sets
        kept_counts = [len(each.intersection(old_names)) for each in safe_sets]
        assert len(set(selected) & set(old_names)) == max(kept_counts, default=len(old_names))


def test_dedicated_coordinator_trains_if_it_is_alone_in_another_domain():
    assert select_names(observe_zones("yxxx"), coordinator_host_count=1) == "abcd"
    assert select_names(observe_zones("yxxy"), coordinator_host_count=1) == "bcd"


def test_dedicated_coordinator_replaces_a_member_if_its_join_protects_no_domain():
    for member_names in ("", "bcde", "abcd"):
        observation = observe_zones("yxxxx", member_names)
        assert select_names(observation, coordinator_host_count=1) == "abcd"


@pytest.mark.parametrize(("zones", "expected_names"), [("xxxy", "abcd"), ("xxyy", "abc")])
def test_straggler_stays_if_it_is_alone_in_another_domain(zones, expected_names):
    straggler = Straggler(name="d", agent_id="d", resource="link", slowdown=50, expiry_time=1e12)
    observation = observe_zones(zones, "abcd", {"d": {"straggler": straggler}})
    assert select_names(observation) == expected_names


def test_later_spare_of_another_domain_replaces_a_running_member():
    policy, generation = replace(POLICY, max_host_count=3), GenerationView(tuple("abc"))
    observation = observe_zones("xxxxy", "abc", generation=generation)
    assert decide_action(observation, policy) == decisions.Preload(tuple("abe"))
    preloaded = replace(generation, preloading_ids=tuple("abe"), preloaded_ids=tuple("abe"))
    stop = decide_action(replace(observation, generation=preloaded), policy)
    assert stop == decisions.Stop("e can join")
    assert decide_action(replace(observation, generation=None), policy).agent_ids == tuple("abe")
    for unchanged in (replace(policy, has_shared_storage=True), replace(policy, max_host_count=1)):
        assert decide_action(observation, unchanged) == decisions.Continue()


@pytest.mark.parametrize(
    ("zones", "links", "expected_names"),
    [
        ("xxxy", ["ad"], "bcd"),
        ("xxxy", ["db"], "acd"),
        ("xxxy", ["cd"], "abd"),
        ("xxxxy", ["be", "ce"], "ade"),
        ("xxxyy", ["ad", "bd", "cd"], "abe"),
        ("xxxy", ["bd", "cd"], "abd"),  # No connected set exists, so these links are probed again.
    ],
)
def test_spare_of_another_domain_replaces_the_members_it_cannot_reach(zones, links, expected_names):
    policy = replace(POLICY, max_host_count=3)
    observation = observe_zones(zones, "abc", broken_links=frozenset(map(tuple, links)))
    for generation in (GenerationView(tuple("abc")), None):
        decision = decide_action(replace(observation, generation=generation, probe=None), policy)
        assert decision == decisions.Probe(tuple(expected_names))


def test_two_spares_of_another_domain_replace_the_members_they_cannot_reach():
    links, generation = frozenset({("a", "f"), ("b", "g")}), GenerationView(tuple("abcde"))
    observation = observe_zones("xxxxxyy", "abcde", broken_links=links, generation=generation)
    decision = decide_action(replace(observation, probe=None), replace(POLICY, max_host_count=5))
    assert decision == decisions.Probe(tuple("cdefg"))


def test_members_survive_each_domain_whenever_that_many_connected_agents_can():
    rng = random.Random(0)
    for _ in range(1000):
        member_count = rng.randint(3, 6)
        zones = ["x"] * member_count + rng.choices("xyz", [1, 3, 1], k=rng.randint(1, 4))
        zones_by_name = dict(zip("abcdefghij", zones, strict=False))
        old_names = "abcdef"[:member_count]
        pairs = [
            pair for pair in itertools.combinations(zones_by_name, 2) if pair[1] > old_names[-1]
        ]
        links = frozenset(pair for pair in pairs if rng.random() < 0.2)
        safe_sets = [
            set(names)
            for names in itertools.combinations(zones_by_name, member_count)
            if is_protected([zones_by_name[name] for name in names])
            if not any(map(set(names).issuperset, links))
        ]
        observation = observe_zones(zones, old_names, broken_links=links)
        selected = select_names(observation, max_host_count=member_count)
        assert not safe_sets or set(selected) in safe_sets, (zones, links)


@pytest.mark.parametrize("blocked_name", "abc")
def test_broken_link_below_the_host_limit_excludes_a_host_of_the_large_domain(blocked_name):
    probe = build_probe("abcd", (blocked_name, "d"))
    exclusion = decisions.Exclude((blocked_name,))
    observation = replace(observe_zones("xxxy", "abc"), probe=probe)
    assert decide_action(observation, POLICY) == exclusion
    running = replace(observation, generation=GenerationView(tuple("abc")))
    assert isinstance(decide_action(running, POLICY), decisions.Stop)
    has_url = replace(POLICY, has_shared_storage=True)
    assert decide_action(running, has_url) == decisions.Exclude(("d",))
    names = "abcd".replace(blocked_name, "")
    exchanged = observe_zones("xxxy", names, generation=GenerationView(tuple(names)))
    assert decide_action(replace(exchanged, probe=probe), POLICY) == exclusion


def test_link_counts_as_broken_until_a_probe_of_both_agents_succeeds():
    registry, _ = build_registry("abcd")
    registry.record_broken_pairs(build_probe("abd", "bd"))
    registry.record_broken_pairs(build_probe("acd", "cd"))
    assert registry.broken_links == {("b", "d"), ("c", "d")}
    registry.record_broken_pairs(build_probe("abd"))
    assert registry.broken_links == {("c", "d")}


def mark_disks(disks, observation, now):
    return replace(observation, agents=disks.mark_agents(observation.agents, (), now))


def test_members_with_failed_disks_are_left_out_if_the_others_suffice():
    disks, changes = FailedDisks(), dict.fromkeys("cdef", FULL)
    observation = observe_zones([None] * 7, "abcdefg", changes)
    assert select_names(mark_disks(disks, observation, 0)) == "abcdefg"  # No commit has failed.
    disks.record_failure("c", "cdef", 0)
    assert select_names(mark_disks(disks, observation, 1000)) == "abg"
    assert select_names(mark_disks(disks, observation, 1), coordinator_host_count=1) == "abg"
    recovered = observe_zones([None] * 7, "abg")
    assert select_names(mark_disks(disks, recovered, 1)) == "abdefg"
    assert select_names(mark_disks(disks, recovered, 31)) == "abcdefg"
    disks.record_failure("c", "", 40)
    assert "c" not in select_names(mark_disks(disks, recovered, 99))


def test_host_that_cannot_write_does_not_become_a_member():
    observation = observe_zones([None] * 5, changes={"b": FULL})
    assert select_names(observation, max_host_count=3) == "acd"
    assert select_names(observation) == "acde"
    assert select_names(observation, has_shared_storage=True) == "abcde"


def test_spare_whose_disk_failed_earlier_replaces_the_latest_failed_disk():
    disks = FailedDisks()
    disks.record_failure("c", "", 0)
    disks.record_failure("d", "", 5)
    observation = mark_disks(disks, observe_zones([None] * 4, "abd"), 6)
    assert select_names(observation, max_host_count=3) == "abc"
    disks.record_commit("abc")
    observation = mark_disks(disks, observe_zones([None] * 4, "abc"), 7)
    assert [agent.name for agent in observation.agents if agent.has_failed_disk] == ["d"]


def test_job_keeps_its_domains_and_leaves_out_a_full_disk(harness, etcd):
    def start_agent(name):
        return harness.start_agent(name, etcd, 4, "--max-hosts", 4, "--failure-domain", name[0])

    def wait_for_commit(*names):
        def has_commit():
            start = harness.read_events("training_started")[-1]
            starts = harness.read_events("training_started", generation=start["generation"])
            step = harness.read_events("step_committed")[-1]["step"]
            return {each["host"] for each in starts} == set(names) and step > start["step"]

        wait_until(has_commit, f"a commit of {names}")

    harness.write_job(400)
    harness.add_step_delay()
    rule = {"path": "state/x2/", "is_repeated": True, "after_rule": "armed"}
    harness.faults.add_rule("full", "commit.write", "fill_disk", **rule)
    agents = {name: start_agent(name) for name in ("x1", "x2", "x3", "x4")}
    harness.wait_for_event("step_committed", step=4)
    agents["y1"] = start_agent("y1")
    removed_name = max({"x3", "x4"} - {harness.get_coordinator_name()})
    member_names = agents.keys() - {removed_name}
    wait_for_commit(*member_names)
    agents.pop(removed_name).kill()
    harness.faults.mark_fired("armed")
    wait_for_commit(*member_names - {"x2"})
    harness.faults.release("full")
    harness.faults.release("delay")
    for agent in agents.values():
        harness.check_result(agent)
