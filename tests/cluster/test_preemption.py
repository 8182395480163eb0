"""Hosts get SIGTERM, and their disks are deleted when their agents exit."""

import collections
import contextlib
import json
import os
import shutil
import signal

import pytest

from shardembed.launcher.control import fetch_status, read_directory_status
from shardembed.metadata.etcd import EtcdStore
from tests.support.checkpoints import flip_byte, read_latest_head
from tests.support.clusters import JOB_ID, TOKEN, wait_until

OPTIONS = ("--host-timeout", 4)


def start_job(harness, etcd, names, *options):
    """Return the agents once they have committed trained rows."""
    harness.write_job(300)
    harness.add_step_delay()
    agents = {name: harness.start_agent(name, etcd, len(names), *options) for name in names}
    harness.wait_for_event("step_committed", step=4)
    return agents


def send_notice(agents, names):
    leaving = {name: agents.pop(name) for name in names}
    for agent in leaving.values():
        agent.process.terminate()
    return leaving


def delete_disks(harness, leaving):
    """Delete each disk as soon as its agent has exited."""

    def delete_exited():
        for name in [name for name, agent in leaving.items() if agent.process.poll() is not None]:
            assert leaving.pop(name).get_summary(75)["stop_reason"] == "signal"
            shutil.rmtree(harness.state_directory / name / "commits", ignore_errors=True)
        return not leaving

    wait_until(delete_exited, "the exit of the leaving agents")


def destroy_host(harness, agents, name):
    agents.pop(name).kill()
    shutil.rmtree(harness.state_directory / name / "commits")


def finish_job(harness, etcd, agents, new_names=""):
    harness.faults.release("delay")
    agents |= {name: harness.start_agent(name, etcd, 3) for name in new_names}
    return [harness.check_result(agent) for agent in agents.values()][0]  # noqa: RUF015


def check_no_replay(harness):
    pauses = harness.read_events("training_paused")
    assert not any(pause["is_fault"] for pause in pauses)
    assert harness.read_events("training_started")[-1]["step"] == pauses[-1]["step"]


def list_others(harness, names):
    return [name for name in names if name != harness.get_coordinator_name()]


@pytest.mark.parametrize("is_coordinator_leaving", [True, False])
def test_commit_survives_three_of_five_leaving_and_then_one_more_loss(
    harness, etcd, is_coordinator_leaving
):
    agents = start_job(harness, etcd, "abcde")
    names = [harness.get_coordinator_name(), *list_others(harness, "abcde")]
    delete_disks(harness, send_notice(agents, names[:3] if is_coordinator_leaving else names[2:]))
    assert harness.read_events("files_handed_over")
    destroy_host(harness, agents, list_others(harness, agents)[0])
    finish_job(harness, etcd, agents, "fg")
    check_no_replay(harness)


def test_hosts_that_leave_one_after_another_end_at_an_agent_without_workers(harness, etcd):
    agents = start_job(harness, etcd, "abc")
    server = harness.start_agent("server", etcd, 3, "--workers", 0)
    status_path = harness.state_directory / "server" / "status.json"
    wait_until(
        lambda: status_path.exists() and json.loads(status_path.read_text())["spare_count"],
        "the agent without workers",
    )
    for name in "abc":
        delete_disks(harness, send_notice(agents, name))
    server.wait_for_exit(75)
    agents["server"] = harness.start_agent("server", etcd, 3, "--workers", 0)
    finish_job(harness, etcd, agents, "def")
    check_no_replay(harness)


def test_leaving_hosts_wait_for_the_files_of_restarting_ones(harness, etcd):
    agents = start_job(harness, etcd, "abcde", *OPTIONS)
    # The leaving hosts wait for 20 s, and on a loaded machine an agent's imports take longer.
    harness.faults.add_rule("imports", "agent.launched", "import_agent_modules", is_repeated=True)
    restarted = {}
    for name in list_others(harness, "abcde")[:2]:
        harness.faults.add_rule(name, "agent.launched", "block")
        restarted[name] = harness.start_agent(name, etcd, 5, *OPTIONS)
        assert harness.wait_for_fault(name) == restarted[name].process.pid
    harness.faults.release("imports")
    for name in restarted:
        agents.pop(name).kill()
    leaving = send_notice(agents, list(agents))
    harness.wait_for_event("waiting", lambda event: "absent member" in event["reason"])
    for name in restarted:
        harness.faults.release(name)
    delete_disks(harness, leaving)
    finish_job(harness, etcd, restarted, "f")


def test_agents_that_get_the_notice_during_their_imports_hand_over_their_files(harness, etcd):
    agents = start_job(harness, etcd, "abcde", *OPTIONS)
    names = list_others(harness, "abcde")[:3]
    for name in names:
        agents.pop(name).kill()
    for name in names:
        harness.faults.add_rule(name, "agent.launched", "block")
        agents[name] = harness.start_agent(name, etcd, 5, *OPTIONS)
        assert harness.wait_for_fault(name) == agents[name].process.pid
    leaving = send_notice(agents, names)
    for name in names:
        harness.faults.release(name)
    delete_disks(harness, leaving)
    assert harness.read_events("files_handed_over")
    finish_job(harness, etcd, agents, "f")


def test_no_host_leaves_while_the_remaining_disk_is_full(harness, etcd):
    harness.faults.add_rule(
        "full", "commit.create", "fill_disk", path="state/d/commits", is_repeated=True
    )
    agents = start_job(harness, etcd, "abc")
    agents["d"] = harness.start_agent("d", etcd, 3, "--workers", 0)
    status_path = harness.state_directory / "d" / "status.json"
    wait_until(
        lambda: status_path.exists() and json.loads(status_path.read_text())["spare_count"],
        "the agent without workers",
    )
    leaving = send_notice(agents, "abc")
    harness.wait_for_event("waiting", lambda event: "No space left" in event["reason"])
    assert all(agent.process.poll() is None for agent in leaving.values())
    harness.faults.release("full")
    delete_disks(harness, leaving)
    agents.pop("d").wait_for_exit(75)
    finish_job(harness, etcd, agents, "def")


def test_hand_over_survives_its_coordinator_and_a_corrupt_piece(harness, etcd):
    harness.faults.add_rule("hand-over", "cluster.decommission", "pause")
    agents = start_job(harness, etcd, "abcde", *OPTIONS)
    coordinator_name, names = harness.get_coordinator_name(), list_others(harness, "abcde")
    leaving = send_notice(agents, names[:3])
    harness.wait_for_fault("hand-over")
    for path in (harness.state_directory / names[0] / "commits").glob("*.full"):
        flip_byte(path, 10)
    destroy_host(harness, agents, coordinator_name)
    delete_disks(harness, leaving)
    finish_job(harness, etcd, agents, "fg")
    check_no_replay(harness)


def test_files_are_handed_over_during_an_etcd_outage_but_no_host_is_released(harness, etcd):
    agents = start_job(harness, etcd, "abcde", *OPTIONS)
    etcd.kill_member(0)
    leaving = send_notice(agents, list_others(harness, "abcde")[:3])
    harness.wait_for_event("waiting", lambda event: "can take the files" in event["reason"])
    for name in list(leaving):  # The notice ends.
        assert leaving[name].process.poll() is None
        destroy_host(harness, leaving, name)
    etcd.start_member(0)
    finish_job(harness, etcd, agents, "f")


def test_signal_to_a_dedicated_coordinator_replays_nothing(harness, etcd):
    agents = start_job(harness, etcd, "abcd", "--coordinator-hosts", 1)
    delete_disks(harness, send_notice(agents, [harness.get_coordinator_name()]))
    assert finish_job(harness, etcd, agents)["recovery_count"] == 0
    assert not any(pause["is_fault"] for pause in harness.read_events("training_paused"))


@pytest.mark.parametrize("names", ["b", "abc"])
def test_signal_during_an_evaluation_commits_first_and_the_evaluation_is_repeated(
    harness, etcd, names
):
    harness.write_job(
        12, eval_sample_count=32_000, evaluation={"interval_steps": 7}, commit={"interval_steps": 5}
    )
    harness.faults.add_rule("delay", "evaluation.scored", "delay", is_repeated=True)
    agents = {name: harness.start_agent(name, etcd, 3) for name in "abc"}
    harness.wait_for_fault("delay")
    leaving = send_notice(agents, names)
    assert {agent.get_summary(75)["committed_step"] for agent in leaving.values()} == {7}
    assert not harness.read_events("evaluated")
    finish_job(harness, etcd, agents, names)
    assert harness.read_events("training_started")[-1]["step"] == 7
    assert harness.read_events("evaluated", step=7)


def test_signal_during_a_worker_crash_replays_nothing(harness, etcd):
    harness.write_job(40, commit={"interval_seconds": 600})
    harness.add_step_barrier(6)
    agents = {name: harness.start_agent(name, etcd, 4) for name in "abcd"}
    harness.wait_for_fault("barrier")
    leaving = send_notice(agents, "bcd")
    harness.wait_for_event("stop_requested")
    os.kill(harness.read_events("worker_started", host="b")[-1]["pid"], signal.SIGKILL)
    harness.wait_for_event("training_paused", host="a")
    harness.faults.release("barrier")
    delete_disks(harness, leaving)
    finish_job(harness, etcd, agents, "ef")
    assert harness.read_events("training_started")[-1]["step"] >= 6


def test_status_never_shows_an_older_commit_while_coordinators_change(harness, etcd):
    agents = start_job(harness, etcd, "abcd", "--coordinator-hosts", 1, *OPTIONS)
    steps = collections.defaultdict(list)

    def record_steps():
        statuses = {name: read_directory_status(harness.state_directory / name) for name in agents}
        statuses["etcd"] = fetch_status(store, JOB_ID, TOKEN)
        for name, status in statuses.items():
            steps[name].append(-1 if status.committed_step is None else status.committed_step)
        return statuses["etcd"]

    with contextlib.closing(EtcdStore(etcd.urls)) as store:
        for _ in range(2):
            name, step = harness.get_coordinator_name(), record_steps().committed_step
            agents[name].kill()
            agents[name] = harness.start_agent(name, etcd, 4, "--coordinator-hosts", 1, *OPTIONS)
            wait_until(
                lambda step=step: (record_steps().committed_step or 0) > step + 4, "two commits"
            )
    assert all(values == sorted(values) for values in steps.values())


def test_signal_to_all_agents_needs_no_hand_over_even_before_they_train(harness, etcd):
    agents = start_job(harness, etcd, "abc")
    steps = {a.get_summary(75)["committed_step"] for a in send_notice(agents, "abc").values()}
    assert steps == {harness.read_events("training_paused")[-1]["step"]}
    agents = {name: harness.start_agent(name, etcd, 3) for name in "abc"}
    wait_until(lambda: len(harness.read_events("agent_started")) == 6, "the restarted agents")
    for agent in send_notice(agents, "abc").values():
        agent.wait_for_exit(75)
    assert not any(event["copied_bytes"] for event in harness.read_events("files_handed_over"))
    finish_job(harness, etcd, agents, "abc")


def test_repair_precedes_the_first_step_after_a_failed_hand_over(harness, etcd):
    harness.faults.add_rule("hand-over", "cluster.decommission", "block")
    options = {"after_rule": "hand-over", "is_repeated": True}
    harness.faults.add_rule("full", "commit.create", "fill_disk", path="/state/a", **options)
    harness.faults.add_rule("planning", "cluster.phase", "block", phase="planning", **options)
    harness.write_job(300)
    harness.add_step_delay()
    agents = {"a": harness.start_agent("a", etcd, 1)}
    harness.wait_for_event("coordinator_elected")
    agents |= {name: harness.start_agent(name, etcd, 1) for name in "bcd"}
    step = harness.wait_for_event("training_started", host_count=4)["step"]
    harness.wait_for_event("step_committed", lambda event: event["step"] > step)
    leaving = send_notice(agents, "bcd")
    harness.wait_for_fault("hand-over")
    for path in harness.state_directory.glob("[bcd]/commits/*-h[0-9]*"):  # The earlier copies.
        (harness.state_directory / "a" / "commits" / path.name).unlink(missing_ok=True)
    harness.faults.release("hand-over")
    harness.wait_for_fault("planning")
    assert harness.faults.has_fired("full") and not harness.read_events("files_handed_over")
    head = read_latest_head(harness.state_directory / "a" / "commits")
    harness.faults.release("full")
    harness.faults.release("planning")
    delete_disks(harness, leaving)
    repaired_head = read_latest_head(harness.state_directory / "a" / "commits")
    periodic_commit_count = repaired_head.step // 4 - head.step // 4
    assert repaired_head.sequence == head.sequence + 1 + periodic_commit_count
    finish_job(harness, etcd, agents)
    steps = {event["step"] for event in harness.read_events("step_committed")}
    assert all(step % 4 == 0 for step in steps if step > head.step)
