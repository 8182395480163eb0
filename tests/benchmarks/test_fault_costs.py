"""The split of a fault's cost, on event logs whose losses are known."""

import json

import pytest

from benchmarks.multihost.fault_costs import Window, compute_fault_cost, format_costs
from benchmarks.multihost.reference_digests import compute_digest
from shardembed.reference.trainer import run_reference
from tests.fault_injection.record import Record
from tests.support.dynamic_tables import create_keyed_job, draw_keyed_samples


def build_progress(time, step, step_seconds=0.5):
    return {"event": "progress", "time": time, "step": step, "step_seconds": step_seconds}


def list_restart_events(time, step, host_count, step_seconds):
    """Planning begins at `time`, and the restore takes 3 s."""
    start = {"event": "training_started", "generation": time, "host_count": host_count}
    return [
        {"event": "phase_started", "time": time, "phase": "planning"},
        start | {"time": time + 3, "step": step},
        {"event": "first_step_finished", "time": time + 3 + step_seconds},
    ]


@pytest.mark.parametrize(("host_count", "step_seconds"), [(4, 0.5), (3, 0.625)])
def test_parts_of_a_lost_host(tmp_path, host_count, step_seconds):
    """At 2 steps/s, a host is lost at 60 s. The commit has step 100, and a repair costs 2 s."""
    quiet = [build_progress(time, 2 * time) for time in range(20, 61, 2)]
    later = [
        build_progress(69 + count * step_seconds, 100 + count, step_seconds) for count in (8, 48)
    ]
    events = [*list_restart_events(1, 0, 4, 0.5), *quiet, *later]
    events += list_restart_events(64, 100, host_count, step_seconds)
    events += [
        {"event": "step_committed", "time": time, "step": step}
        for time, step in [(68, 100), (75, 104)]
    ]
    (tmp_path / "host").mkdir()
    (tmp_path / "host/events.jsonl").write_text("".join(f"{json.dumps(e)}\n" for e in events))
    record, window = Record(tmp_path), Window("destroy", quiet[-1], later[-1])
    _, parts = compute_fault_cost(record, window, {4: 2.0, host_count: 1 / step_seconds})
    expected = {"detection": 4, "restore": 3, "replay": 10, "other": 2, "lost": 19}
    assert parts == pytest.approx(expected)
    lines = list(format_costs(record, [Window("quiet", quiet[0], quiet[-1]), window]))
    assert lines[1].endswith("other 2.0, lost 19.0 s (19.0)")
    assert lines[2] == "  first commit after 8.0 s"


def test_incremental_digests_equal_those_of_all_rows(tmp_path):
    hashers, pairs = [], []
    run_reference(
        create_keyed_job(tmp_path, draw_keyed_samples(8)),
        None,
        lambda trainer: pairs.append((compute_digest(trainer, hashers), trainer.get_digest())),
    )
    assert len(set(pairs)) == 8 and all(actual == expected for actual, expected in pairs)
