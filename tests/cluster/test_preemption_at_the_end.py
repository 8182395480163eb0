"""Hosts get SIGTERM while something else would end the job, and lose their disks at their exit."""

import json
import os
import shutil
import signal

import pytest

from shardembed.checkpoint.format.names import get_job_tag
from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.reader import open_commit
from shardembed.cluster.agent.state_directory import LOCAL_JOB_ID
from tests.cluster.test_preemption import OPTIONS, list_others, send_notice, start_job
from tests.support.clusters import HOST_TIMEOUT_SECONDS, JOB_ID, wait_until


def start_agent(harness, etcd, name, *options):
    return harness.start_command(
        *("agent", harness.job_path, "--job-id", JOB_ID, "--name", name, "--workers", 1),
        *("--etcd", ",".join(etcd.urls), "--address", "127.0.0.1:0", "--min-hosts", 1),
        *("--state-dir", harness.state_directory / name, "--host-timeout", HOST_TIMEOUT_SECONDS),
        *options,
    )


def start_receiver(harness, etcd, *options):
    agent = start_agent(harness, etcd, "receiver", "--workers", 0, *options)
    path = harness.state_directory / "receiver" / "status.json"
    wait_until(lambda: path.exists() and json.loads(path.read_text())["spare_count"], "the spare")
    return agent


def check_receiver_has_commit(harness, leaving, exit_status, receiver_name="receiver"):
    for name, agent in leaving.items():
        agent.wait_for_exit(exit_status)
        shutil.rmtree(harness.state_directory / name / "commits")
    step = harness.read_events("step_committed")[-1]["step"]
    with open_commit([str(harness.state_directory / receiver_name)]) as commit:
        assert verify_commit(commit)["model_digest"] == harness.reference[1][step]
    return step


def wait_for_reason(harness, text, leaving):
    def find_event():
        assert all(agent.process.poll() is None for agent in leaving.values())
        return any(text in event["reason"] for event in harness.read_events("waiting"))

    wait_until(find_event, text)


def test_leaving_hosts_wait_for_a_paused_agent(harness, etcd):
    agents = start_job(harness, etcd, "ab", *OPTIONS)
    receiver = start_receiver(harness, etcd, *OPTIONS)
    os.kill(receiver.process.pid, signal.SIGSTOP)
    leaving = send_notice(agents, "ab")
    wait_for_reason(harness, "the silent host receiver", leaving)
    os.kill(receiver.process.pid, signal.SIGCONT)
    check_receiver_has_commit(harness, leaving, 75)


def test_stop_does_not_end_a_failed_hand_over(harness, etcd):
    path = "state/receiver/commits"
    harness.faults.add_rule("full", "commit.create", "fill_disk", path=path, is_repeated=True)
    agents = start_job(harness, etcd, "a")
    start_receiver(harness, etcd)
    leaving = send_notice(agents, "a")
    wait_for_reason(harness, "No space left", leaving)
    stop = harness.start_command(
        "stop", "--etcd", ",".join(etcd.urls), "--job-id", JOB_ID, "--timeout", 2
    )
    assert stop.process.wait() != 0 and leaving["a"].process.poll() is None
    harness.faults.release("full")
    check_receiver_has_commit(harness, leaving, 75)


def test_agent_that_starts_after_a_stop_takes_the_files_of_leaving_hosts(harness, etcd):
    path = "state/receiver/commits"
    harness.faults.add_rule("full", "commit.create", "fill_disk", path=path, is_repeated=True)
    agents = start_job(harness, etcd, "a")
    start_receiver(harness, etcd)
    leaving = send_notice(agents, "a")
    wait_for_reason(harness, "No space left", leaving)
    harness.start_command(
        "stop", "--etcd", ",".join(etcd.urls), "--job-id", JOB_ID, "--timeout", 2
    ).process.wait()
    added = start_agent(harness, etcd, "added", "--workers", 0)
    assert "shardembed resume" in added.wait_for_exit(4).stderr
    check_receiver_has_commit(harness, leaving, 75, "added")


@pytest.mark.parametrize("operation", ["head", "outcome"])
def test_finished_job_hands_over_its_last_commit(harness, etcd, operation):
    harness.write_job(8, eval_sample_count=0, commit={"interval_steps": 8})
    harness.add_step_barrier(2)
    harness.faults.add_rule(  # The first head is that of step 0.
        "end", "metadata.before_write", "block", operation=operation, skip_count=operation == "head"
    )
    harness.faults.add_rule("heard", "cluster.signal_announced", "delay")
    # Without evaluation data and an output, the commit is the job's only result.
    agents = {"a": start_agent(harness, etcd, "a")}
    harness.wait_for_fault("barrier")
    harness.wait_for_event("step_committed", step=0)
    start_receiver(harness, etcd)
    harness.faults.release("barrier")
    harness.wait_for_fault("end")
    leaving = send_notice(agents, "a")
    harness.wait_for_fault("heard")
    harness.faults.release("end")
    assert check_receiver_has_commit(harness, leaving, 0) == 8


@pytest.mark.parametrize("method", ["stop", "SIGTERM"])
def test_last_commit_before_an_exit_avoids_a_full_disk(harness, method):
    harness.write_job(300, commit={"interval_seconds": 600})
    harness.faults.add_rule("step 3", "cluster.step", "delay", step=3, host_index=0)
    harness.add_step_delay()
    harness.use_released_job_id()
    path = f"host-3/commits/{get_job_tag(LOCAL_JOB_ID)}-c000001-"
    harness.faults.add_rule("full", "commit.write", "fill_disk", path=path, is_repeated=True)
    command = harness.start_train(4)
    harness.wait_for_fault("step 3")
    if method == "stop":
        harness.start_command("stop", "--state-dir", harness.state_directory).wait_for_exit()
    else:
        command.process.terminate()
    assert command.get_summary(75)["committed_step"] >= 3
    assert harness.faults.has_fired("full")
    harness.check_history()


def test_hand_over_after_the_export_is_not_logged_as_a_fault(harness, etcd):
    harness.write_job(8)
    harness.faults.add_rule("end", "metadata.before_write", "block", operation="outcome")
    harness.faults.add_rule("heard", "cluster.signal_announced", "delay")
    harness.faults.add_rule("hand-over", "cluster.decommission", "block")
    agents = {name: harness.start_agent(name, etcd, 3) for name in "abc"}
    harness.wait_for_fault("end")
    leaving_name, remaining_name = list_others(harness, agents)
    agents[leaving_name].process.terminate()
    harness.wait_for_fault("heard")
    harness.faults.release("end")
    # The heartbeat response with this status also ends the member's generation.
    path = harness.state_directory / remaining_name / "status.json"
    wait_until(lambda: "hand-over" in json.loads(path.read_text())["waiting_for"], "the hand-over")
    harness.faults.release("hand-over")
    for agent in agents.values():
        assert harness.check_result(agent)["recovery_count"] == 0
    assert harness.read_events("files_handed_over")
    assert not harness.read_events("training_paused")
