"""The rules that keep failing hosts and links from being chosen again."""

import contextlib
import itertools
import random
import threading
import time
from dataclasses import replace
from types import SimpleNamespace

import pytest

from shardembed.cluster.agent import host_checks
from shardembed.cluster.agent.heartbeat_client import HeartbeatClient
from shardembed.cluster.common.job_metadata import GenerationRecord, JobMetadata, MemberRecord
from shardembed.cluster.common.membership import Membership
from shardembed.cluster.common.messages import Failure, Heartbeat, StorageCheck
from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.generation.generation_state import GenerationState
from shardembed.cluster.coordinator.hosts.agent_registry import AgentRegistry
from shardembed.cluster.coordinator.hosts.exclusions import Exclusions, find_storage_errors
from shardembed.cluster.coordinator.hosts.probes import MAX_PROBE_TARGET_COUNT, probe_agents
from shardembed.cluster.coordinator.observation import GenerationView, ProbeResult, RetryState
from shardembed.cluster.coordinator.plans.capacity import (
    UndersizedHostsError,
    find_undersized_hosts,
)
from shardembed.cluster.coordinator.rules.action import decide_action
from shardembed.cluster.coordinator.rules.adoption import decide_adoption
from shardembed.cluster.coordinator.rules.members import find_excluded
from shardembed.cluster.coordinator.state import CoordinatorState
from shardembed.cluster.coordinator.stragglers.straggler_detection import SlowdownMeasurement
from shardembed.cluster.coordinator.stragglers.straggler_tracker import (
    ChangeConditions,
    StragglerTracker,
)
from shardembed.cluster.coordinator.term import Term
from shardembed.errors import InvalidJobError, PeerError
from shardembed.metadata.embedded import EmbeddedStore
from shardembed.metadata.store import MetadataUnavailableError
from shardembed.planner.cluster import HostDescription
from tests.cluster.test_decisions import POLICY, observe
from tests.support.clusters import wait_until
from tests.support.control_network import InMemoryNetwork

UNAVAILABLE = RetryState("pieces are missing", 1, frozenset("abcd"), 2, True)


def build_member(name):
    return MemberRecord(name, name, name, name)


def build_heartbeat(name, memory_bytes=2**30, disk_bytes=2**30, **fields):
    description = HostDescription(1, memory_bytes, disk_bytes)
    return Heartbeat(member=build_member(name), worker_count=1, description=description, **fields)


def build_probe(names, *pairs):
    return ProbeResult(frozenset(names), broken_pairs=frozenset(map(tuple, pairs)))


def build_registry(names):
    clock = SimpleNamespace(time=0.0, get_time=lambda: clock.time)
    registry = AgentRegistry(clock)
    for name in names:
        registry.record_heartbeat(build_heartbeat(name), 0.0)
    return registry, clock


@pytest.mark.parametrize("host_count", [4, 5, 6, 7])
def test_three_connected_hosts_are_found_whenever_they_exist(host_count):
    rng, names = random.Random(host_count), "abcdefg"[:host_count]
    for _ in range(300):
        pairs = {pair for pair in itertools.combinations(names, 2) if rng.random() < 0.5}
        has_triangle = any(
            pairs.isdisjoint(itertools.combinations(group, 2))
            for group in itertools.combinations(names, 3)
        )
        excluded = find_excluded(build_probe(names, *pairs), rng.choice(names))
        remaining = sorted(set(names) - set(excluded))
        assert pairs.isdisjoint(itertools.combinations(remaining, 2))
        assert (len(remaining) >= 3) == has_triangle


def test_hosts_with_broken_links_can_return_for_one_probe():
    registry, clock = build_registry("abc")
    for name in "aaaab":
        registry.record_exclusion([name], build_probe("abc", (name, "c")), 2)
    registry.align_link_backoffs()
    views = registry.build_views("abc", {}, clock.time + 1.5)
    assert not any(view.is_backing_off for view in views)
    assert views[0].exclusion_reason == "its link to c is broken"


@pytest.mark.parametrize(
    ("pairs", "expected"),
    [
        (["eb", "fb"], decisions.Exclude(("e", "f"))),
        (["be", "cd"], decisions.Exclude(("e",))),
        (["ef"], decisions.Exclude(("f",))),
        (["bd"], decisions.Stop("e, f, g can join, and the link between b and d is broken")),
    ],
)
def test_broken_link_before_a_join_never_selects_a_running_member(pairs, expected):
    probe = build_probe("abcdefg", *pairs)
    observation = observe("abcdefg", generation=GenerationView(tuple("abcd")), probe=probe)
    assert decide_action(observation, POLICY) == expected


@pytest.mark.parametrize("member_name", "ab")
def test_member_that_keeps_out_most_hosts_is_replaced_by_them(member_name):
    probe = build_probe("abcdef", *(member_name + name for name in "cdef"))
    observation = observe("abcdef", generation=GenerationView(tuple("ab")), probe=probe)
    reason = f"more hosts can train without {member_name}, whose links fail"
    assert decide_action(observation, POLICY) == decisions.Stop(reason)
    expected = {
        "a": decisions.Resign("most of its links are broken"),
        "b": decisions.Exclude(("b",)),
    }
    assert decide_action(observe("abcdef", probe=probe), POLICY) == expected[member_name]


def test_join_does_not_cost_more_members_than_it_adds():
    probe = build_probe("abcde", "ab", "cd")
    observation = observe("abcde", generation=GenerationView(tuple("abcd")), probe=probe)
    assert decide_action(observation, POLICY) == decisions.Exclude(("e",))


def test_probe_finds_a_host_that_receives_only_small_packets():
    network = InMemoryNetwork(4)
    table = network.tables["3"]
    run_handler = table.run_handler

    async def drop_large_request(request, payload, *arguments):
        if len(payload) > 1400:
            raise PeerError("timeout")
        return await run_handler(request, payload, *arguments)

    table.run_handler = drop_large_request
    probe = probe_agents(network.control_clients["0"], {key: key for key in "0123"}, {}, 10)
    assert find_excluded(probe, "0") == ("3",)


def test_coordinator_with_mostly_broken_links_resigns():
    observation = observe(probe=build_probe("abcd", "ba", "ca", "da"))
    assert isinstance(decide_action(observation, POLICY), decisions.Resign)


def test_coordinator_that_cannot_store_its_resignation_lets_its_lease_expire(tmp_path):
    member, coordinators = build_member("0"), []

    def fail_read():
        raise MetadataUnavailableError("the reply is too large for the link")

    with contextlib.closing(EmbeddedStore(tmp_path / "metadata.sqlite")) as store:
        metadata = JobMetadata(store, "job")
        callbacks = (lambda: not coordinators, lambda: True, coordinators.append, print)
        control_rpc = InMemoryNetwork(1).control_clients["0"]
        with contextlib.closing(Membership(metadata, member, control_rpc, 4, 1, *callbacks)) as own:
            own.start(None)
            wait_until(lambda: coordinators, "the election")
            closed = threading.Event()
            term = SimpleNamespace(
                metadata=SimpleNamespace(read_state=fail_read), membership=own, close=closed.set
            )
            Term.resign(term)
            assert closed.is_set()
            wait_until(lambda: metadata.read_state().coordinator is None, "the lease's expiry")
            wait_until(lambda: member in metadata.list_members(), "the new registration")


def test_suspected_pairs_that_work_again_make_room_for_others():
    names = [f"{index:03}" for index in range(2 * MAX_PROBE_TARGET_COUNT)]
    registry, _ = build_registry(names)
    registry.record_broken_pairs(build_probe(names, *(("000", name) for name in names[1:])))
    for _ in range(2):
        registry.record_broken_pairs(build_probe(names, ("000", names[-1])))
    assert registry.suspected_addresses["000"] == {names[-1]}


@pytest.mark.parametrize("holder_field", ["is_commit_member", "has_head"])
def test_coordinator_of_the_commits_hosts_stays_although_more_spares_are_cut_off(holder_field):
    changes = {name: {holder_field: True} for name in "abc"}
    fields = {"unconnected_agent_count": 4, "probe": build_probe("abc")}
    observation = observe("abc", changes, committed_host_count=3, **fields)
    assert decide_action(observation, POLICY) == decisions.Start(("a", "b", "c"), False)
    for blocked in ({"committed_host_count": 6}, {"retry_state": UNAVAILABLE}):
        assert isinstance(decide_action(replace(observation, **blocked), POLICY), decisions.Resign)


def test_majority_without_the_commit_yields_once():
    fields = {"unconnected_agent_count": 3, "committed_host_count": 3, "retry_state": UNAVAILABLE}
    observation = observe(may_yield=True, **fields)
    assert isinstance(decide_action(observation, POLICY), decisions.Resign)
    for change in ({"may_yield": False}, {"unconnected_agent_count": 2}):
        assert isinstance(decide_action(replace(observation, **change), POLICY), decisions.Probe)


def test_minority_with_commit_files_elects_a_coordinator_if_nobody_else_does(tmp_path):
    network, coordinators = InMemoryNetwork(7, is_silent=False), []
    network.blocked_pairs.update(("0", peer) for peer in "3456")
    with contextlib.closing(EmbeddedStore(tmp_path / "metadata.sqlite")) as store:
        metadata = JobMetadata(store, "job")
        for name in "123456":
            metadata.register_member(build_member(name), store.grant_lease(600))
        read_state, head = metadata.read_state, SimpleNamespace(host_count=3)
        metadata.read_state = lambda: replace(read_state(), head=head)
        callbacks = (lambda: True, lambda: True, coordinators.append, print)
        control_rpc = network.control_clients["0"]
        membership = Membership(metadata, build_member("0"), control_rpc, 2, 0.5, *callbacks)
        membership.has_head, start_time = True, time.monotonic()
        with contextlib.closing(membership):
            membership.start(None)
            wait_until(lambda: build_member("0") in coordinators, "the election")
    assert time.monotonic() - start_time > 2  # Those that a majority reaches come first.


def test_coordinator_with_another_job_is_refused_before_it_resumes_the_members():
    changes = {"a": {"fingerprint": "other", "has_trained": False}}
    observation = observe(changes=changes, live_ids=tuple("bcd"), probe=build_probe("abcd"))
    assert decide_action(observation, POLICY) == decisions.Refuse(("a",), "b")


def test_older_host_with_another_job_does_not_refuse_the_others_one_by_one():
    changes = {"a": {"fingerprint": "other", "age_seconds": 500}}
    fields = {"has_trained": False, "ready_seconds": 500}
    decision = decide_action(observe("ab", changes, **fields), POLICY)
    assert "settings, data or model code of b differ from those of a" in decision.reason
    assert decide_action(observe("abcd", changes, **fields), POLICY).agent_ids == ("a",)


def test_host_that_has_only_failed_to_restore_does_not_define_the_job():
    changes = {"a": {"fingerprint": "other", "has_trained": True}, "b": {"has_head": True}}
    observation = observe("ab", changes, has_trained=False, retry_state=UNAVAILABLE)
    decision = decide_action(observation, replace(POLICY, required_host_count=1))
    assert decision == decisions.Refuse(("a",), "b")


def test_refused_agent_exits_although_it_cannot_fetch_the_difference():
    def fail_call(*arguments):
        raise PeerError("no progress")

    host = SimpleNamespace(control_rpc=SimpleNamespace(call=fail_call), timeouts=POLICY.timeouts)
    with pytest.raises(InvalidJobError, match="its job differs from that at b:1"):
        HeartbeatClient._raise_conflict(SimpleNamespace(_host=host), "b:1")


def test_dedicated_coordinator_with_a_local_snapshot_is_a_member_after_a_restart():
    snapshot = {"is_commit_member": True, "snapshot_generation": 3, "snapshot_seconds": 60}
    changes = {name: snapshot | {"commit_index": index} for index, name in enumerate("bcad")}
    fields = {"committed_host_count": 4, "ready_seconds": 100, "probe": build_probe("abcde")}
    observation = observe("abcde", changes, has_trained=False, **fields)
    policy = replace(POLICY, coordinator_host_count=1)
    assert decide_action(observation, policy) == decisions.Start(tuple("bcad"), True)


def test_standbys_get_shards_if_the_members_lack_memory():
    observation = observe("abcde", probe=build_probe("abcde"))
    policy = replace(POLICY, coordinator_host_count=2)
    for count in (3, 4, 5):
        decision = decide_action(replace(observation, min_member_count=count), policy)
        assert len(decision.agent_ids) == count


@pytest.mark.parametrize("resource", ["memory", "disk"])
@pytest.mark.parametrize(
    ("member_sizes", "spare_sizes", "expected_sizes"),
    [
        ([100, 101, 2, 102, 3, 9000], [], [2, 3]),
        ([100, 100, 2], [100, 1], [2, 1]),
        ([100, 100, 2], [], []),
        ([40, 40, 40], [], []),
    ],
)
def test_small_hosts_are_at_fault_only_if_the_job_fits_without_them(
    resource, member_sizes, spare_sizes, expected_sizes
):
    def get_size(host):
        return getattr(host.description, f"{resource}_bytes")

    members, spares = (
        [build_heartbeat(str(size), **{f"{resource}_bytes": size}) for size in sizes]
        for sizes in (member_sizes, spare_sizes)
    )
    hosts = find_undersized_hosts(
        members, spares, resource, lambda hosts: len(hosts) * min(map(get_size, hosts)) >= 300
    )
    assert list(map(get_size, hosts)) == expected_sizes


@pytest.mark.parametrize(("disk_bytes", "now"), [(2**21, 1), (2**20, 301)])
def test_undersized_host_is_tried_again_with_more_space_or_later(disk_bytes, now):
    exclusions, small = Exclusions(), build_heartbeat("e", disk_bytes=2**20)
    exclusions.record_shortage(UndersizedHostsError([small], "disk"), 0)
    observation = observe("abcde", generation=GenerationView(tuple("abcd")))
    agents = exclusions.mark_agents(observation.agents, [small], POLICY, 1)
    assert decide_action(replace(observation, agents=agents), POLICY) == decisions.Continue()
    assert "1.0 MiB of space on the disk" in agents[-1].exclusion_reason
    later = [build_heartbeat("e", disk_bytes=disk_bytes)]
    assert exclusions.mark_agents(observation.agents, later, POLICY, now) == observation.agents


@pytest.mark.parametrize(
    ("own_check", "other_check", "is_excluded"),
    [
        (("503", 9), ("", 9), True),
        (("503", 9), ("503", 9), False),  # A common outage.
        (("503", 1), ("", 9), False),  # Its start.
        (("503", 90), ("", 1), False),  # Its end.
    ],
)
def test_storage_error_excludes_a_host_only_while_another_has_none(
    own_check, other_check, is_excluded
):
    heartbeats = [
        build_heartbeat(name, storage_checks={"commit.url": StorageCheck(*check)})
        for name, check in (("a", own_check), ("b", other_check))
    ]
    assert list(find_storage_errors(heartbeats, 8)) == ["a"] * is_excluded


@pytest.mark.parametrize("names", ["abc", "abcd"])
def test_storage_error_excludes_no_host_that_the_job_needs(names):
    heartbeats = [
        build_heartbeat(
            name, fingerprint="job", storage_checks={"--output": StorageCheck(error, 9)}
        )
        for name, error in itertools.zip_longest(names, ["503"], fillvalue="")
    ]
    agents = Exclusions().mark_agents(observe(names).agents, heartbeats, POLICY, 0)
    assert [agent.name for agent in agents if agent.is_backing_off] == ["a"] * (len(names) > 3)


def test_storage_that_never_replies_fails_its_check():
    replied = threading.Event()
    check = host_checks.PeriodicCheck(replied.wait, 1)
    assert [check.advance(now, 4) for now in (0, 3)] == [None, None]
    assert [check.advance(now, 4) for now in (5, 15)][1] == ("no reply for 4 s", 10)
    replied.set()
    wait_until(lambda: check.advance(16, 4).error == "", "the reply")


@pytest.mark.parametrize(
    ("slowdown", "is_disk_fast", "has_returned"),
    [(1000, True, True), (1000, False, False), (10, True, False)],
)
def test_penalty_ends_early_for_a_disk_that_only_stalled(slowdown, is_disk_fast, has_returned):
    tracker, heartbeat = StragglerTracker(), build_heartbeat("b", is_disk_fast=is_disk_fast)
    for start_time, penalty_seconds in ((0, 30), (1000, 60)):
        tracker.remove_expired(start_time)
        members = [build_heartbeat(name).member for name in "abcd"]
        tracker.record_measurements(members, [SlowdownMeasurement(1, "disk", slowdown, 1.0)], 20)
        tracker.penalize_hosts(members, ChangeConditions(), start_time)
        tracker.remove_recovered([heartbeat], start_time + penalty_seconds - 1)
        assert "b" in tracker.penalized
        tracker.remove_recovered([heartbeat], start_time + penalty_seconds + 1)
        assert ("b" not in tracker.penalized) == has_returned


def test_disk_probe_fails_a_slow_write_and_leaves_no_file(tmp_path, monkeypatch):
    (tmp_path / host_checks.PROBE_FILE_NAME).touch()
    monkeypatch.setattr(host_checks, "MAX_PROBE_SECONDS", 600)
    host_checks.probe_disk(tmp_path)
    monkeypatch.setattr(host_checks, "MAX_PROBE_SECONDS", 0)
    with pytest.raises(TimeoutError):
        host_checks.probe_disk(tmp_path)
    assert not list(tmp_path.iterdir())


def test_worker_fault_after_a_long_link_fault_leaves_no_host_out():
    registry, _ = build_registry("ab")
    for _ in range(20):
        registry.record_exclusion(["a"], build_probe("ab", "ab"), 2)
    for fault_count in range(1, 8):
        registry.count_worker_fault("a", 5)
        assert registry.build_views("ab", {}, 0.5)[0].is_backing_off == (fault_count > 5)


@pytest.mark.parametrize(
    ("failure", "is_repeated"),
    [
        (Failure(kind="host", message="a worker was killed"), True),
        (Failure(kind="peer", message="reset", peer_address="b"), True),
        (Failure(kind="peer", message="the call of checkpoint.file on b failed"), True),
        (Failure(kind="peer", message="b received a signal, and the last commit stalled"), False),
        (Failure(kind="corruption", message="a replica differs"), False),
    ],
)
def test_join_waits_for_a_second_attempt_to_commit_the_finished_steps(failure, is_repeated):
    registry, _ = build_registry("d")
    for name in "abc":
        fields = {"has_live_state": True, "is_leaving": "signal" in failure.message}
        registry.record_heartbeat(build_heartbeat(name, **fields), 0.0)
    state = CoordinatorState(registry, 0.0, 0.0)
    driver = SimpleNamespace(agent_ids=tuple("abc"))
    state.last_monitor = SimpleNamespace(driver=driver, state=GenerationState(phase="restoring"))
    for failure_count in range(1, 5):
        state.history.record_failure(failure, None, frozenset("abcd"), 0.0)
        assert state._list_live_ids() == tuple("abc") * (is_repeated and failure_count < 3)


def test_join_never_discards_the_steps_that_an_outage_keeps_from_a_commit():
    outage = RetryState("503", None, frozenset("abc"), 20, True)
    fields = {"holder_ids": tuple("cab"), "probe": build_probe("abcd"), "retry_state": outage}
    observation = observe(**fields)
    assert decide_action(observation, POLICY).agent_ids == tuple("cab")
    infeasible = replace(observation, retry_state=UNAVAILABLE)
    assert decide_action(infeasible, POLICY).agent_ids == tuple("abcd")
    excluded = observe(changes={"b": {"is_backing_off": True}}, **fields)
    assert decide_action(excluded, POLICY).agent_ids == tuple("acd")


@pytest.mark.parametrize(
    ("step_age_seconds", "term_seconds", "is_awaited"),
    [(0.1, 30, True), (5, 30, False), (0.1, 121, False)],
)
def test_adoption_awaits_a_member_without_which_no_step_could_finish(
    step_age_seconds, term_seconds, is_awaited
):
    record = GenerationRecord(1, "nonce", 3, 0)
    fields = {"generation": record, "step_age_seconds": step_age_seconds}
    beats = [build_heartbeat(name, training_index=i, **fields) for i, name in enumerate("ab")]
    decision = decide_adoption(observe("ab", term_seconds=term_seconds), POLICY, record, beats)
    assert (decision is not None) == is_awaited


def test_member_without_the_storage_does_not_block_a_commit_on_failure():
    changes = {"b": {"lacks_storage": True, "is_backing_off": True}}
    for phase, expected_type in (("restoring", decisions.Pause), ("training", decisions.Continue)):
        generation = GenerationView(tuple("abcd"), phase, stalled_seconds=9)
        decision = decide_action(observe(changes=changes, generation=generation), POLICY)
        assert isinstance(decision, expected_type)
