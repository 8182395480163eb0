"""The fault injection's checks report each kind of wrong record."""

import json

import pytest

from tests.fault_injection.record import SUMMARY_KEYS, Record, check_record
from tests.fault_injection.workload import Reference

SUMMARY = dict.fromkeys(SUMMARY_KEYS, 1)
REFERENCE = Reference({4: ("aa", 40), 8: ("bb", 80)}, SUMMARY)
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
    for time, event in enumerate(events, 1):
        (directory := tmp_path / HOST_NAMES[time - 1]).mkdir(exist_ok=True)
        with (directory / "events.jsonl").open("a") as file:
            print(json.dumps(event | {"time": time}), file=file)
    violations = check_record(Record(tmp_path), REFERENCE)
    assert {violation.promise for violation in violations} == expected_promises
