"""`shardembed train` under faults. Each run must end with the reference's model."""

import contextlib
import os
import random
import shutil
import signal

import psutil
import pytest

from shardembed.cluster.common.job_metadata import JobMetadata
from shardembed.launcher.local_cluster import METADATA_FILE_NAME, read_job_id
from shardembed.metadata.embedded import EmbeddedStore
from tests.support.clusters import wait_until

SHORT_HOST_TIMEOUT = ("--host-timeout", 4)


def is_running(pid):
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def test_kill_all_and_resume_on_other_host_counts(harness):
    rng = random.Random(1)
    harness.write_job(60, commit={"interval_steps": 3})
    steps = sorted(rng.sample(range(1, 60), 4))
    for step in steps:
        harness.add_step_barrier(step, f"barrier-{step}")
    for step, host_count in zip(steps, (4, 2, 3, 1), strict=True):
        command = harness.start_train(host_count)
        harness.wait_for_fault(f"barrier-{step}")
        command.kill()
    harness.check_result(harness.start_train(3))


@pytest.mark.parametrize("action", ["kill", "block", "pause"])
def test_worker_fault_keeps_all_hosts(harness, action):
    harness.write_job()
    harness.faults.add_rule("fault", "worker.gradients", action, step=10)
    summary = harness.check_result(harness.start_train(3, *SHORT_HOST_TIMEOUT, worker_count=2))
    assert summary["recovery_count"] >= 1
    assert not is_running(harness.faults.get_pid("fault"))
    assert len(harness.read_events("agent_started")) == 3
    events = harness.read_events("training_paused")
    assert "worker" in events[0]["reason"]
    if action == "kill":
        assert ["ended with signal 9" in event["reason"] for event in events] == [True] * 3


def test_stray_write_of_a_crashed_worker_does_not_survive(harness):
    table = {"name": "item", "num_embeddings": 5000, "embedding_dim": 8}
    harness.write_job(tables=[table], plan={"sharding": "row_wise", "relocation": False})
    harness.faults.add_rule("fault", "worker.gradients", "corrupt_rows_and_crash", step=10)
    harness.check_result(harness.start_train(2))
    harness.start_command("verify", harness.output_directory).wait_for_exit()
    assert "ended with signal 11" in harness.read_events("training_paused")[0]["reason"]
    assert harness.read_events("training_started")[-1]["step"] <= 8


@pytest.mark.parametrize("is_coordinator", [False, True])
def test_dead_host_is_replaced_and_joins_at_a_commit(harness, is_coordinator):
    harness.write_job(200)
    harness.add_step_delay()
    command = harness.start_train(3)
    harness.wait_for_event("step_committed", step=4)
    coordinator = harness.get_coordinator_name()
    name = coordinator if is_coordinator else min({"host-0", "host-1"} - {coordinator})
    worker_pid = harness.read_events("worker_started", host=name)[0]["pid"]
    os.kill(harness.get_agent_pid(name), signal.SIGKILL)
    wait_until(lambda: not is_running(worker_pid), "the exit of the dead agent's worker")
    harness.wait_for_event("training_started", lambda e: e["generation"] > 1, host_count=3)
    harness.faults.release("delay")
    assert harness.check_result(command)["recovery_count"] == 1


@pytest.mark.parametrize("is_coordinator", [False, True])
def test_hung_host_is_excluded_and_joins_after_it_resumes(harness, is_coordinator):
    harness.write_job(200)
    harness.add_step_delay()
    command = harness.start_train(3, *SHORT_HOST_TIMEOUT)
    harness.wait_for_event("step_committed", step=4)
    coordinator = harness.get_coordinator_name()
    pid = harness.get_agent_pid(
        coordinator if is_coordinator else min({"host-0", "host-1"} - {coordinator})
    )
    os.kill(pid, signal.SIGSTOP)
    start = harness.wait_for_event("training_started", host_count=2)
    harness.wait_for_event("step_committed", lambda event: event["step"] > start["step"])
    os.kill(pid, signal.SIGCONT)
    harness.wait_for_event("training_started", lambda e: e["time"] > start["time"], host_count=3)
    harness.faults.release("delay")
    harness.check_result(command)


def test_pause_of_the_whole_cluster_is_not_a_fault(harness):
    harness.write_job(200)
    harness.add_step_delay()
    command = harness.start_train(2, *SHORT_HOST_TIMEOUT)
    harness.wait_for_event("step_committed", step=4)
    os.killpg(command.process.pid, signal.SIGSTOP)
    with contextlib.closing(EmbeddedStore(harness.state_directory / METADATA_FILE_NAME)) as store:
        metadata = JobMetadata(store, read_job_id(harness.state_directory))
        wait_until(lambda: not metadata.list_members(), "the expiry of all leases")
    os.killpg(command.process.pid, signal.SIGCONT)
    harness.faults.release("delay")
    assert harness.check_result(command)["recovery_count"] == 0


@pytest.mark.parametrize("point", ["metadata.before_write", "metadata.after_write"])
@pytest.mark.parametrize(
    ("operation", "skip_count"),
    [("election", 0), ("generation", 0), ("head", 0), ("head", 2), ("head", 3), ("outcome", 0)],
)
def test_crash_at_each_metadata_write(harness, point, operation, skip_count):
    harness.write_job(12)
    harness.faults.add_rule("crash", point, "kill", operation=operation, skip_count=skip_count)
    harness.check_result(harness.start_train(3))
    assert harness.faults.has_fired("crash")


def test_every_metadata_write_loses_its_reply(harness):
    harness.write_job(12)
    harness.faults.add_rule("lost", "metadata.after_write", "lose_reply", is_repeated=True)
    assert harness.check_result(harness.start_train(2))["recovery_count"] == 0
    assert {event["generation"] for event in harness.read_events("training_started")} == {1}


@pytest.mark.parametrize("command_name", ["Begin", "MeasureLink", "Restore", "Evaluate", "Export"])
def test_host_crash_in_each_phase(harness, command_name):
    harness.write_job(12)
    harness.faults.add_rule("crash", "cluster.command", "kill", command=command_name, host_index=1)
    harness.check_result(harness.start_train(3))
    assert harness.faults.has_fired("crash")


def test_crash_during_a_recovery(harness):
    harness.write_job()
    harness.faults.add_rule("worker", "worker.gradients", "kill", step=10)
    harness.faults.add_rule("host", "cluster.command", "kill", command="Restore", skip_count=1)
    harness.check_result(harness.start_train(4))
    assert harness.faults.has_fired("host")


def test_crash_before_the_export_index_is_published(harness):
    harness.write_job(8)
    harness.faults.add_rule("crash", "export.rename", "kill")
    harness.check_result(harness.start_train(3))
    assert harness.faults.has_fired("crash")
    harness.start_command("verify", harness.output_directory).wait_for_exit()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="README.md")
def test_complete_parts_of_an_export_are_not_written_again(harness):
    harness.write_job(4)
    harness.faults.add_rule("crash", "export.rename", "kill", file_name="*index.pending")
    harness.faults.add_rule(
        "rewrite", "export.write", "delay", file_name="*.safetensors", after_rule="crash"
    )
    harness.start_train(2).wait_for_exit()
    assert harness.faults.has_fired("crash") and not harness.faults.has_fired("rewrite")


def test_two_lost_disks_are_survived_and_three_are_reported(harness):
    harness.write_job(16)
    harness.start_train(4, "--set", "training.max_steps=6").wait_for_exit()
    for name in ("host-0", "host-2"):
        shutil.rmtree(harness.state_directory / name)
    harness.start_train(4, "--set", "training.max_steps=12").wait_for_exit()
    assert harness.read_events("training_started")[-1]["step"] == 6
    for name in ("host-0", "host-1", "host-3"):
        (harness.state_directory / name).rename(harness.directory / name)
    command = harness.start_train(4).wait_for_exit(1)
    assert "cannot be restored" in command.stderr.splitlines()[-1]
    assert harness.read_events("training_started")[-1]["step"] == 6
    for name in ("host-0", "host-1", "host-3"):
        shutil.rmtree(harness.state_directory / name)
        (harness.directory / name).rename(harness.state_directory / name)
    harness.check_result(harness.start_train(4))


def test_deleted_metadata_file_never_restarts_from_step_0(harness):
    harness.write_job(12)
    harness.start_train(3, "--set", "training.max_steps=6").wait_for_exit()
    for path in harness.state_directory.glob(f"{METADATA_FILE_NAME}*"):
        path.unlink()
    harness.check_result(harness.start_train(2))
    start = harness.read_events("training_started")[-1]
    assert (start["step"], start["generation"] > 1) == (6, True)


def test_full_disk_moves_the_copies_to_other_hosts(harness):
    harness.write_job()
    harness.faults.add_rule(
        "full", "commit.write", "fill_disk", path="host-2", skip_count=6, is_repeated=True
    )
    harness.check_result(harness.start_train(4))
    assert harness.faults.has_fired("full")


def test_corrupt_replica_is_rolled_back_and_reported(harness):
    harness.write_job(plan={"sharding": "replicated"})
    harness.faults.add_rule("corrupt", "step.applied", "corrupt_replicas", step=9)
    assert harness.check_result(harness.start_train(2))["recovery_count"] == 1
    assert any("replica" in event["reason"] for event in harness.read_events("training_paused"))


def test_nan_ends_the_job_before_it_is_committed(harness):
    harness.write_job()
    harness.faults.add_rule("nan", "worker.gradients", "corrupt_gradients", step=10)
    assert "step 10" in harness.start_train(2).wait_for_exit(1).stderr.splitlines()[-1]
    assert {event["generation"] for event in harness.read_events("training_started")} == {1}
    assert harness.read_events("step_committed")[-1]["step"] <= 8
    harness.check_result(harness.start_train(2))


def test_crash_that_repeats_at_one_step_ends_the_job(harness):
    harness.write_job()
    harness.faults.add_rule("crash", "worker.gradients", "kill", step=10, is_repeated=True)
    message = " ".join(harness.start_train(1, "--wait-timeout=60").wait_for_exit(75).stderr.split())
    assert "ended with signal 9" in message.partition("Gave up after 60 s")[2]
    harness.check_history()


@pytest.mark.parametrize(
    ("point", "context"),
    [
        ("cluster.control_loop", {"skip_count": 20}),
        ("cluster.phase", {"phase": "evaluating"}),
        ("metadata.before_write", {"operation": "head", "skip_count": 1}),
    ],
)
def test_coordinator_without_progress_is_replaced(harness, point, context):
    harness.write_job(12)
    harness.faults.add_rule("hang", point, "block", **context)
    command = harness.start_train(3, "--progress-timeout", 10)
    harness.wait_for_fault("hang")
    wait_until(lambda: len(harness.read_events("coordinator_elected")) > 1, "a new coordinator")
    harness.faults.release("hang")
    harness.check_result(command)
    assert len({event["host"] for event in harness.read_events("coordinator_elected")}) > 1


def test_host_with_a_hung_thread_is_left_out_and_restarted(harness):
    harness.write_job(200)
    harness.add_step_barrier(6)
    harness.faults.add_rule("delay", "cluster.step", "delay", is_repeated=True, host_index=1)
    command = harness.start_train(3, "--progress-timeout", 16)
    harness.wait_for_event("training_started", lambda e: e["host"] != "host-0", host_count=2)
    harness.wait_for_event("training_started", lambda e: e["generation"] > 1, host_count=3)
    harness.faults.release("delay")
    harness.check_result(command)
    assert len(harness.read_events("agent_started", host="host-0")) == 2


def test_agents_exit_with_their_launcher_and_the_directory_is_locked(harness):
    harness.write_job()
    harness.add_step_barrier(6)
    command = harness.start_train(2)
    harness.wait_for_fault("barrier")
    assert "locked" in harness.start_train(2).wait_for_exit(2).stderr
    command.process.kill()
    events = harness.read_events("agent_started") + harness.read_events("worker_started")
    wait_until(lambda: not any(is_running(event["pid"]) for event in events), "the agents' exit")
    harness.check_result(harness.start_train(2))


def test_first_step_waits_for_the_replicas(harness):
    harness.write_job()
    harness.faults.add_rule("slow", "worker.task", "delay", task="install_replicas")
    assert harness.check_result(harness.start_train(2, worker_count=2))["recovery_count"] == 0
    assert harness.faults.has_fired("slow")
