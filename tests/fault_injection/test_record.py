"""The fault injection's checks report each kind of wrong record."""

import json

import psutil
import pytest

from tests.fault_injection.record import SUMMARY_KEYS, Record, check_progress_timeouts, check_record
from tests.fault_injection.testbed import select_reported_processes
from tests.fault_injection.workload import Reference

SUMMARY = dict.fromkeys(SUMMARY_KEYS, 1)
TABLES, LATER_TABLES = {"user": {"key_count": 1}}, {"user": {"key_count": 2}}
REFERENCE = Reference(
    {4: ("aa", 40), 8: ("bb", 80)}, SUMMARY, dynamic_tables={4: TABLES, 8: LATER_TABLES}
)
# The host that reports each event of `create_events`.
HOST_NAMES = "aaababa"


def create_events():
    start = {"event": "training_started", "host_count": 2}
    return [
        start | {"generation": 1, "step": 0, "host_index": 0},
        {"event": "step_committed", "step": 4, "model_digest": "aa", "sample_count": 40},
        start | {"generation": 2, "step": 4, "host_index": 0},
        start | {"generation": 2, "step": 4, "host_index": 1},
        {"event": "step_committed", "step": 8, "model_digest": "bb", "sample_count": 80},
        # A paused host reports the start of an old generation late.
        start | {"generation": 1, "step": 0, "host_index": 1},
        {"event": "job_finished", "summary": SUMMARY},
    ]


def write_record(directory, host_names, events):
    for time, event in enumerate(events, 1):
        (host_directory := directory / host_names[time - 1]).mkdir(exist_ok=True)
        with (host_directory / "events.jsonl").open("a") as file:
            print(json.dumps(event | {"time": time}), file=file)
    return Record(directory)


def list_violated_promises(directory, host_names, events):
    record = write_record(directory, host_names, events)
    return {violation.promise for violation in check_record(record, REFERENCE)}


@pytest.mark.parametrize(
    ("index", "change", "expected_promises"),
    [
        (0, {}, set()),
        (4, {"model_digest": "aa"}, {"P4"}),
        (4, {"sample_count": 79}, {"P2"}),
        (5, {"generation": 3, "step": 4}, {"P1"}),
        (5, {"generation": 3, "step": 9}, {"P5"}),
        (5, {"generation": 2, "step": 8}, {"fencing"}),
        (2, {"generation": 1, "step": 0}, {"P1", "fencing"}),
        (3, {"host_index": 0}, {"P5"}),
        (6, {"summary": SUMMARY | {"committed_samples": 2}}, {"P2"}),
        (6, {"summary": SUMMARY | {"eval_auc": 0.5}}, {"P4"}),
    ],
)
def test_record_is_checked(tmp_path, index, change, expected_promises):
    events = create_events()
    events[index] |= change
    assert list_violated_promises(tmp_path, HOST_NAMES, events) == expected_promises


@pytest.mark.parametrize(
    ("late_host_name", "change", "has_finished_step", "expected_promises"),
    [
        ("c", {}, False, set()),
        ("c", {}, True, {"P1", "fencing"}),
        ("c", {"host_count": 1}, False, {"P1", "fencing"}),
        ("a", {}, False, {"P1", "fencing"}),
        ("c", {"step": 0}, False, {"P1"}),
        ("c", {"step": 8}, False, {"P5"}),
        ("c", {"generation": 1}, False, {"fencing"}),
    ],
)
def test_superseded_generation_may_start_late_but_not_train(
    tmp_path, late_host_name, change, has_finished_step, expected_promises
):
    first_start, first_commit, start, _, second_commit, *_ = create_events()
    events = [first_start, first_commit, start | {"generation": 3}, second_commit, start | change]
    events += [{"event": "first_step_finished"}] * has_finished_step
    host_names = "aaaa" + 2 * late_host_name
    assert list_violated_promises(tmp_path, host_names, events) == expected_promises


@pytest.mark.parametrize(
    ("start_step", "head_step", "change_time", "expected_promises"),
    [
        (9, 9, 5.5, []),
        (8, 9, 5.5, []),
        (9, 9, 6.5, ["P5"]),  # The generation starts at time 6.
        (10, 9, 5.5, ["P5"]),
        (9, 10, 5.5, ["P5"]),
        (4, 4, 5.5, ["P1"]),
    ],
)
def test_only_the_head_at_a_change_of_commit_url_may_be_resumed_without_a_report(
    tmp_path, start_step, head_step, change_time, expected_promises
):
    events = create_events()
    events[5] |= {"generation": 3, "step": start_step}
    record = write_record(tmp_path, HOST_NAMES, events)
    record.url_change_times[head_step] = change_time
    assert [each.promise for each in check_record(record, REFERENCE)] == expected_promises


@pytest.mark.parametrize(
    ("reason", "hang_intervals", "violation_count"),
    [
        ("no progress in training for 20 s", [], 2),
        ("no progress in exporting for 40 s, which waits for the storage of the output", [], 2),
        ("no progress in the control loop", [], 2),
        ("the call of inventory on a:1 failed: no progress for 20 s", [], 2),
        ("a: no connection to host 1 at b:1: no handshake within 20 s", [], 2),
        ("no progress in training for 20 s", [(0.5, 1.5)], 1),
        ("no progress in training for 20 s", [(1.5, 2.5)], 1),
        ("no progress in training for 20 s", [(0.5, 1.5), (1.6, 2.5)], 0),
        ("the call of command on a:1 failed: no progress for 8 s", [], 0),
        ("a: no connection to host 1 at b:1: Connection refused", [], 0),
        ("no heartbeat from a for 4.0 s", [], 0),
    ],
)
def test_progress_timeout_is_a_violation_outside_of_injected_hangs(
    tmp_path, reason, hang_intervals, violation_count
):
    record = write_record(tmp_path, "ab", [{"event": "generation_failed", "reason": reason}] * 2)
    violations = check_progress_timeouts(record, 20, hang_intervals)
    assert [violation.promise for violation in violations] == ["detection"] * violation_count


def create_status_event(step, digest, **fields):
    output = json.dumps({"committed_step": step, "model_digest": digest} | fields)
    return {"event": "command_run", "arguments": ["status"], "output": output, "error": ""}


@pytest.mark.parametrize(
    ("status_events", "expected_promises"),
    [
        ([create_status_event(4, "aa", dynamic_tables=TABLES)], set()),
        ([create_status_event(4, "bb")], {"P4"}),
        ([create_status_event(8, "bb")], {"P1"}),
        ([create_status_event(4, "aa", dynamic_tables=LATER_TABLES)], {"P4"}),
        ([create_status_event(4, "aa"), create_status_event(0, "")], {"P1"}),
        ([create_status_event(4, "aa"), create_status_event(0, "", min_committed_step=0)], set()),
    ],
)
def test_status_must_report_a_commit_that_is_never_undone(
    tmp_path, status_events, expected_promises
):
    events = create_events()[:4]
    events[2:2] = status_events
    host_names = f"aa{'c' * len(status_events)}ab"
    assert list_violated_promises(tmp_path, host_names, events) == expected_promises


def test_process_with_the_reused_pid_of_a_worker_is_no_worker():
    process = psutil.Process()
    earlier = {"pid": process.pid, "time": process.create_time() - 60}
    assert select_reported_processes([process], [earlier]) == []
    later = {"pid": process.pid, "time": process.create_time() + 1}
    assert select_reported_processes([process], [earlier, later]) == [process]
