"""When every host's memory survives a fault, the job commits the last step that all finished."""

import contextlib
import os
import signal

import pytest

from tests.cluster import test_skipped_rows

RELOCATION = {"relocation": True, "scheme": "dedup", "sharding": "row_wise", "hot_rows": 0}
REPLICAS = {"sharding": "replicated"}
HOST_COUNT = 3
STEP_COUNT = 16
FAULT_STEP = 10


def write_job(harness, plan=RELOCATION, pre_images=True, **options):
    """Only a fault causes a commit between the first step and the last."""
    commit = {"interval_steps": 100, "pre_images": pre_images}
    harness.write_job(STEP_COUNT, commit=commit, plan=plan, **options)


def block_worker_before_updates(harness, step=FAULT_STEP):
    harness.faults.add_rule("worker", "worker.gradients", "block", step=step)
    for host in range(HOST_COUNT):
        harness.faults.add_rule(f"host-{host}", "cluster.step", "delay", step=step, host_index=host)
    return [f"host-{host}" for host in range(HOST_COUNT)]


def block_worker_in_updates(harness, point="worker.task"):
    """No replacement can resume a task at the default point."""
    harness.faults.add_rule("worker", point, "block", task="update_rows", skip_count=9)
    return []


def kill_blocked_worker(harness, rule_names, *options):
    """Start the job, and kill the worker once step 0 is committed and `rule_names` have fired."""
    command = harness.start_train(HOST_COUNT, *options, worker_count=2)
    harness.wait_for_event("step_committed", step=0)
    harness.faults.mark_fired("first-commit")
    for name in rule_names:
        harness.wait_for_fault(name)
    os.kill(harness.wait_for_fault("worker"), signal.SIGKILL)
    return command


def list_start_steps(harness):
    """Return the first step of each generation. A host starts only from a confirmed commit."""
    events = harness.read_events("training_started")
    for event in events:
        commits = harness.read_events("step_committed", host=event["host"], step=event["step"])
        assert event["step"] == 0 or commits[0]["time"] < event["time"]
    return list({event["generation"]: event["step"] for event in events}.values())


def watch_restore_reads(harness):
    """Return the rule names. A running commit may read its own file, so only later reads count."""
    options = {"operation": "head", "skip_count": 1}
    harness.faults.add_rule("second-commit", "metadata.after_write", "delay", **options)
    rules = {"read-first": ("-g1-h0", "first-commit"), "read-second": ("-g2-h0", "second-commit")}
    for name, (path, after_rule) in rules.items():
        harness.faults.add_rule(name, "commit.read", "delay", path=path, after_rule=after_rule)
    return list(rules)


def count_resumed_hosts(harness):
    return len(harness.read_events("shards_restored", is_resumed=True))


@pytest.mark.parametrize("pre_images", [True, False])
def test_fault_before_the_updates_loses_no_finished_step(harness, pre_images):
    write_job(harness, pre_images=pre_images)
    read_rule_names = watch_restore_reads(harness)
    harness.add_step_barrier(FAULT_STEP + 1)
    command = kill_blocked_worker(harness, block_worker_before_updates(harness))
    harness.wait_for_fault("barrier")
    assert harness.faults.has_fired("second-commit")
    assert not any(map(harness.faults.has_fired, read_rule_names))
    harness.faults.release("barrier")
    assert harness.check_result(command)["recovery_count"] == 1
    assert list_start_steps(harness) == [0, FAULT_STEP]
    assert count_resumed_hosts(harness) == HOST_COUNT


@pytest.mark.parametrize(
    ("plan", "pre_images"),
    [(RELOCATION, True), (REPLICAS, True), (RELOCATION, False)],
    ids=["relocation", "replicas", "no pre-images"],
)
def test_fault_in_the_updates_is_undone_or_rolled_back(harness, plan, pre_images):
    write_job(harness, plan, pre_images)
    harness.check_result(kill_blocked_worker(harness, block_worker_in_updates(harness)))
    assert (list_start_steps(harness)[1] > 0) == pre_images
    assert count_resumed_hosts(harness) == HOST_COUNT * pre_images


@pytest.mark.parametrize("plan", [RELOCATION, REPLICAS], ids=["relocation", "replicas"])
def test_replacement_of_a_killed_worker_finishes_the_updates(harness, plan):
    write_job(harness, plan, pre_images=False)
    rule_names = block_worker_in_updates(harness, "worker.task_claimed")
    command = kill_blocked_worker(harness, rule_names, "--host-timeout", 40)
    assert harness.check_result(command)["recovery_count"] == 1
    assert list_start_steps(harness)[1] > 0
    assert count_resumed_hosts(harness) == HOST_COUNT


@pytest.mark.parametrize("point", ["worker.replaced", "worker.task"])
def test_host_or_replacement_is_killed_while_the_step_is_finished(harness, point):
    write_job(harness, pre_images=False)
    context = {"task": "run_engine"} if point == "worker.task" else {}
    harness.faults.add_rule("second", point, "kill", after_rule="worker", **context)
    rule_names = block_worker_in_updates(harness, "worker.task_claimed")
    harness.check_result(kill_blocked_worker(harness, rule_names))
    assert harness.faults.has_fired("second")


@pytest.mark.parametrize(
    ("point", "context", "is_committed"),
    [
        ("undo.started", {"host_index": 1}, False),
        ("undo.block", {}, False),
        ("undo.finished", {"host_index": 1}, False),
        ("commit.write", {"path": "-g2-h1"}, False),
        ("commit.synced", {"path": "-g2-h1"}, False),
        ("metadata.before_write", {"operation": "head", "skip_count": 1}, False),
        ("metadata.after_write", {"operation": "head", "skip_count": 1}, True),
        ("cluster.command", {"command": "Train", "host_index": 1, "skip_count": 1}, True),
    ],
)
def test_host_crash_in_each_phase_of_the_recovery(harness, point, context, is_committed):
    write_job(harness)
    harness.faults.add_rule("crash", point, "kill", **context)
    harness.check_result(kill_blocked_worker(harness, block_worker_in_updates(harness)))
    assert harness.faults.has_fired("crash")
    assert (list_start_steps(harness)[1] > 0) == is_committed


@pytest.mark.parametrize(
    ("point", "action", "context"),
    [
        ("worker.task", "kill", {"task": "list_replicated_rows"}),
        ("commit.write", "fill_disk", {"path": "-g2-h1"}),
        ("commit.fsync", "fill_disk", {"path": "-g2-manifest"}),
    ],
)
def test_second_fault_during_the_commit_loses_no_step(harness, point, action, context):
    write_job(harness)
    harness.faults.add_rule("second", point, action, after_rule="worker", **context)
    harness.check_result(kill_blocked_worker(harness, block_worker_before_updates(harness)))
    assert harness.faults.has_fired("second")
    assert list_start_steps(harness) == [0, FAULT_STEP]


def test_corrupt_replica_prevents_the_commit(harness):
    write_job(harness, REPLICAS)
    harness.faults.add_rule("corrupt", "step.applied", "corrupt_replicas", step=FAULT_STEP - 3)
    harness.check_result(kill_blocked_worker(harness, block_worker_before_updates(harness)))
    assert list_start_steps(harness) == [0, 0]


def test_interrupted_evaluation_is_repeated_and_skipped_rows_count_once(harness):
    test_skipped_rows.write_job(
        harness, 3, commit={"interval_steps": 100}, evaluation={"interval_steps": 20}
    )
    harness.faults.add_rule("evaluation", "evaluation.scored", "block", step=0, host_index=1)
    command = harness.start_train(HOST_COUNT)
    harness.wait_for_fault("evaluation")
    harness.wait_for_event("step_committed", step=0)
    os.kill(harness.read_events("worker_started", host="host-1")[0]["pid"], signal.SIGKILL)
    harness.faults.release("evaluation")
    summary, expected = harness.check_result(command), harness.reference[0]
    assert list_start_steps(harness)[1] in (19, 20)
    assert {event["step"] for event in harness.read_events("evaluated")} == {20, 40, 48}
    assert summary["skipped_sample_count"] == expected["skipped_sample_count"] == 5
    assert summary["skipped_rows"] == expected["skipped_rows"]


def test_stopped_worker_loses_no_finished_step(harness):
    write_job(harness)
    rule_names = block_worker_before_updates(harness)
    command = harness.start_train(HOST_COUNT, "--host-timeout", 6, worker_count=2)
    harness.wait_for_event("step_committed", step=0)
    for name in rule_names:
        harness.wait_for_fault(name)
    with contextlib.suppress(ProcessLookupError):  # Its blocked task may have been noticed first.
        os.kill(harness.wait_for_fault("worker"), signal.SIGSTOP)
    harness.check_result(command)
    assert list_start_steps(harness)[:2] == [0, FAULT_STEP]


def test_broken_connection_loses_no_finished_step(harness):
    write_job(harness)
    harness.add_step_barrier(1)
    harness.faults.add_rule("fault", "cluster.step", "break_connection", step=FAULT_STEP)
    command = harness.start_train(HOST_COUNT)
    harness.wait_for_event("step_committed", step=0)
    harness.faults.release("barrier")
    assert harness.check_result(command)["recovery_count"] == 1
    assert list_start_steps(harness) in ([0, FAULT_STEP - 1], [0, FAULT_STEP])
