"""The product passes fixed schedules, and fails others with each reintroduced bug."""

from collections import Counter

import pytest

from shardembed.cluster.coordinator.rules.adoption import Adoption
from tests.replication.simulator.injected_bugs import (
    ADOPTION_BUGS,
    BUGS,
    EXTENDED_BUGS,
    MEMBERSHIP_BUGS,
    inject_bug,
)
from tests.replication.simulator.schedules import (
    Fault,
    Schedule,
    generate_adoption_schedule,
    generate_extended_schedule,
    generate_membership_schedule,
    generate_schedule,
)
from tests.replication.simulator.simulation import (
    describe_failure,
    find_bug,
    minimize_failure,
    run_schedule,
)

BATCH_SIZE = 300


@pytest.mark.parametrize("first_seed", range(0, 5 * BATCH_SIZE, BATCH_SIZE))
def test_schedules_violate_no_promise(first_seed):
    recovered_count = 0
    for schedule in map(generate_schedule, range(first_seed, first_seed + BATCH_SIZE)):
        result = run_schedule(schedule)
        assert result.error_message is None, describe_failure(schedule)
        recovered_count += result.outcome == "recovered"
    assert recovered_count > 0.9 * BATCH_SIZE


def test_schedules_with_urls_snapshots_and_two_coordinators_violate_no_promise():
    results = [run_schedule(generate_extended_schedule(seed)) for seed in range(2 * BATCH_SIZE)]
    assert [seed for seed, result in enumerate(results) if result.error_message] == []
    assert sum(result.outcome == "recovered" for result in results) > 0.9 * len(results)


@pytest.mark.parametrize("seed", [11150, 22857])
def test_failed_copies_to_a_peer_that_has_the_stored_commit_publish_no_head(seed):
    assert run_schedule(generate_extended_schedule(seed)).error_message is None


@pytest.mark.parametrize("seed", [550188, 514018, 4159061, 4712926, 7034031])
def test_schedules_that_once_failed_violate_no_promise(seed):
    assert run_schedule(generate_schedule(seed)).error_message is None


def test_schedules_with_adoption_uneven_racks_and_two_groups_violate_no_promise():
    counts = Counter()
    for schedule in map(generate_membership_schedule, range(BATCH_SIZE)):
        result = run_schedule(schedule, trace := [])
        assert result.error_message is None, describe_failure(schedule)
        if result.outcome == "recovered":
            counts["adoption"] += any(isinstance(entry, Adoption) for _, entry in trace)
            counts["groups"] += schedule.member_count > 24
    assert counts["adoption"] > BATCH_SIZE / 4 and counts["groups"] > BATCH_SIZE / 20


def test_coordinator_whose_only_receiver_has_a_blocked_disk_copies_to_other_agents():
    faults = (
        Fault("cut_store_routes", (1, 3, 5, 6, 7), 120),
        Fault("block_disks", (6,), 30),
        Fault("restart_hosts", (1, 3, 5, 7), 120, "generation"),
    )
    assert run_schedule(Schedule(7956, 6, 3, faults=faults)).outcome == "recovered"


@pytest.mark.parametrize("seed", [20397, 22843])
def test_membership_schedules_that_once_failed_violate_no_promise(seed):
    assert run_schedule(generate_membership_schedule(seed)).outcome == "recovered"


def test_faults_during_adoptions_violate_no_promise():
    for schedule in map(generate_adoption_schedule, range(BATCH_SIZE // 2)):
        assert run_schedule(schedule).outcome == "recovered", describe_failure(schedule)


def test_comparison_of_heads_alone_refuses_the_adoption_of_a_backup():
    bug = ADOPTION_BUGS["adoption-of-outdated-head"]
    with inject_bug(bug.prerequisite):
        assert run_schedule(generate_adoption_schedule(bug.first_seed)).outcome == "recovered"


@pytest.mark.parametrize("name", BUGS | EXTENDED_BUGS | MEMBERSHIP_BUGS | ADOPTION_BUGS)
def test_reintroduced_bug_is_found_and_minimized(name):
    bug = (BUGS | EXTENDED_BUGS | MEMBERSHIP_BUGS | ADOPTION_BUGS)[name]
    generate = generate_schedule if name in BUGS else generate_extended_schedule
    generate = generate_membership_schedule if name in MEMBERSHIP_BUGS else generate
    generate = generate_adoption_schedule if name in ADOPTION_BUGS else generate
    schedule = find_bug(bug, range(bug.first_seed, bug.first_seed + BATCH_SIZE), generate)
    assert schedule, f"`find_bug` needs another first_seed for {name}, or a check no longer fails"
    with inject_bug(bug):
        minimal = minimize_failure(schedule)
        assert run_schedule(minimal).outcome == bug.promise
        for index in range(len(minimal.faults)):
            faults = minimal.faults[:index] + minimal.faults[index + 1 :]
            assert run_schedule(minimal._replace(faults=faults)).outcome != bug.promise
    assert minimal.faults or name in ("members-in-one-domain", "round-robin-groups")
    assert run_schedule(minimal).error_message is None


def test_printed_schedule_replays_the_same_trace():
    for schedule in map(generate_schedule, range(20)):
        copy = eval(repr(schedule), {"Schedule": Schedule, "Fault": Fault})
        trace, replayed_trace = [], []
        assert run_schedule(schedule, trace) == run_schedule(copy, replayed_trace)
        assert trace and repr(trace) == repr(replayed_trace)
