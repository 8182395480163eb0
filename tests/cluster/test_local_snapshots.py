"""When all disks return, the job commits the newest local snapshot, and resumes from it."""

import os
import signal

import pytest

from tests.cluster import test_skipped_rows
from tests.cluster.test_commit_on_failure import RELOCATION, REPLICAS, list_start_steps
from tests.support.checkpoints import flip_byte

HOST_COUNT = 3
STEP_COUNT = 16
# A snapshot begins as soon as the previous one has ended. Only a fault causes a commit.
COMMIT = {"interval_steps": 100, "local_snapshot_seconds": 1e-6, "pre_images": False}


@pytest.fixture(autouse=True)
def await_restarts(harness):
    """These jobs are so short that no wait for a restart would be predicted to pay."""
    harness.faults.add_rule("wait", "cluster.control_loop", "await_restarts", is_repeated=True)


def start_job(harness, fault_step=10):
    """Return when training is blocked at `fault_step`, with two snapshots stored on each host."""
    harness.add_step_delay()
    harness.add_step_barrier(fault_step)
    command = harness.start_train(HOST_COUNT)
    for index in range(HOST_COUNT):
        harness.wait_for_event(
            "local_snapshot_ended",
            lambda event: event["step"] > min(list_snapshot_steps(harness)),
            host=f"host-{index}",
        )
    harness.faults.release("delay")
    harness.wait_for_fault("barrier")
    return command


def list_snapshot_steps(harness):
    """Return the steps of which all hosts have stored a snapshot."""
    steps = [event["step"] for event in harness.read_events("local_snapshot_ended", is_stored=True)]
    return [step for step in steps if steps.count(step) >= HOST_COUNT] or [STEP_COUNT]


def kill_agent(harness, name="host-1"):
    os.kill(harness.get_agent_pid(name), signal.SIGKILL)
    harness.faults.release("barrier")


def restart_job(harness, command, *options):
    command.kill()
    harness.faults.release("barrier")
    return harness.start_train(HOST_COUNT, *options)


@pytest.mark.parametrize("is_coordinator", [False, True])
def test_restarted_agent_resumes_from_the_committed_snapshot(harness, is_coordinator):
    plan = REPLICAS if is_coordinator else RELOCATION
    harness.write_job(STEP_COUNT, commit=COMMIT, plan=plan)
    command = start_job(harness)
    stored_step, coordinator = max(list_snapshot_steps(harness)), harness.get_coordinator_name()
    assert {event["step"] for event in harness.read_events("step_committed")} == {0}
    kill_agent(
        harness, coordinator if is_coordinator else min({"host-1", "host-2"} - {coordinator})
    )
    harness.check_result(command)
    assert list_start_steps(harness)[-1] >= stored_step
    assert len(harness.read_events("shards_restored", is_local_snapshot=True)) == HOST_COUNT
    assert not list(harness.state_directory.glob("*/snapshots/*"))


def test_restart_of_all_hosts_keeps_skipped_rows_and_evaluations_with_a_commit_url(harness):
    commit = COMMIT | {"url": str(harness.directory / "url")}
    test_skipped_rows.write_job(harness, 3, commit=commit, evaluation={"interval_steps": 20})
    command = start_job(harness, 30)
    stored_step = max(list_snapshot_steps(harness))
    summary, expected = harness.check_result(restart_job(harness, command)), harness.reference[0]
    assert list_start_steps(harness)[-1] >= stored_step
    assert {event["step"] for event in harness.read_events("evaluated")} == {20, 40, 48}
    assert summary["skipped_sample_count"] == expected["skipped_sample_count"] == 5
    assert summary["skipped_rows"] == expected["skipped_rows"]


def test_unconfirmed_commit_serves_as_a_snapshot(harness):
    test_skipped_rows.write_job(harness, 3, commit=COMMIT | {"interval_steps": 8})
    harness.faults.add_rule("step", "cluster.snapshot", "delay", step=32)
    harness.faults.add_rule("crash", "commit.create", "kill", path="manifest", after_rule="step")
    summary = harness.check_result(harness.start_train(HOST_COUNT))
    assert list_start_steps(harness) == [0, 32]
    assert summary["skipped_sample_count"] == 5


@pytest.mark.parametrize("defect", ["corrupt file", "other settings"])
def test_unusable_snapshot_falls_back_to_the_commit(harness, defect):
    harness.write_job(STEP_COUNT, commit=COMMIT, plan=RELOCATION)
    command, options = start_job(harness), ()
    command.kill()
    if defect == "corrupt file":
        for path in harness.state_directory.glob("host-1/snapshots/*.full"):
            if path.stat().st_size:
                flip_byte(path, -30)
    else:
        options = ("--set", f"training.max_steps={STEP_COUNT + 1}")
    harness.check_result(restart_job(harness, command, *options))
    assert list_start_steps(harness) == [0, 0]


@pytest.mark.parametrize(
    ("point", "context"),
    [
        ("local_snapshot.begin", {"host_index": 1, "skip_count": 2}),
        ("local_snapshot.swept", {"skip_count": 2}),
        ("commit.rename", {"path": "host-1/snapshots", "skip_count": 2}),
        ("local_snapshot.stored", {"host_index": 1, "skip_count": 2}),
    ],
)
def test_crash_in_each_phase_of_a_snapshot_keeps_the_previous_one(harness, point, context):
    harness.write_job(STEP_COUNT, commit=COMMIT, plan=RELOCATION)
    harness.add_step_delay()
    harness.faults.add_rule("crash", point, "kill", **context)
    command = harness.start_train(HOST_COUNT)
    harness.wait_for_fault("crash")
    harness.faults.release("delay")
    harness.check_result(command)
    assert list_start_steps(harness)[-1] >= sorted(set(list_snapshot_steps(harness)))[1]


@pytest.mark.parametrize(
    ("point", "context"),
    [
        ("local_snapshot.loading", {"host_index": 2}),
        ("local_snapshot.loaded", {"host_index": 2}),
        ("commit.synced", {"path": "-h2"}),
        ("metadata.before_write", {"operation": "head"}),
        ("metadata.after_write", {"operation": "head"}),
    ],
)
def test_crash_in_each_phase_of_the_recovery_keeps_the_snapshot(harness, point, context):
    harness.write_job(STEP_COUNT, commit=COMMIT, plan=RELOCATION)
    harness.faults.add_rule("load", "local_snapshot.loading", "delay")
    harness.faults.add_rule("crash", point, "kill", after_rule="load", **context)
    # The restart timeout counts from the last step, so both restarts would have to fit into it.
    options = {"after_rule": "load", "is_repeated": True}
    harness.faults.add_rule("timeout", "cluster.control_loop", "extend_restart_timeout", **options)
    command = start_job(harness)
    stored_step = max(list_snapshot_steps(harness))
    kill_agent(harness)
    harness.check_result(command)
    assert harness.faults.has_fired("crash")
    assert list_start_steps(harness)[-1] >= stored_step


@pytest.mark.xfail(strict=True, reason="README.md")
def test_local_snapshots_continue_while_a_commit_waits_for_a_repair(harness, etcd):
    tables = [{"name": name, "num_embeddings": 20_000, "embedding_dim": 64} for name in "abc"]
    commit = {"interval_steps": 30, "local_snapshot_seconds": 1e-6}
    harness.write_job(56, tables=tables, commit=commit, plan={"relocation": False})
    harness.add_step_barrier(32)
    harness.add_step_barrier(52, "end")
    harness.faults.add_rule(
        "repair", "commit.pieces_copied", "block", is_repeated=True, after_rule="barrier"
    )
    harness.faults.add_rule("delay", "cluster.step", "delay", is_repeated=True, after_rule="repair")
    agents = {name: harness.start_agent(name, etcd, 4) for name in "abcd"}
    harness.wait_for_fault("barrier")
    harness.wait_for_event("step_committed", step=30)
    agents[min(agents.keys() - {harness.get_coordinator_name()})].kill()
    harness.faults.release("barrier")
    harness.wait_for_fault("end")
    assert harness.read_events("local_snapshot_ended", is_stored=True)[-1]["step"] > 42
    assert max(event["step"] for event in harness.read_events("step_committed")) == 30
