"""A stop or a signal while the input storage or the disk of a member blocks the generation."""

import datetime
from dataclasses import replace

import pytest

from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.reader import open_commit
from shardembed.cluster.coordinator.decisions import Continue, Pause
from shardembed.cluster.coordinator.observation import GenerationView
from shardembed.cluster.coordinator.rules.action import decide_action
from tests.cluster.test_decisions import IDS, POLICY, observe
from tests.cluster.test_preemption import delete_disks, send_notice
from tests.support.clusters import JOB_ID, wait_until

# The progress timeout exceeds the tests' waits, so it cannot end the stalled generation.
OPTIONS = ("--host-timeout", 4, "--progress-timeout", 1000)
STALLED = GenerationView(IDS, is_stopping=True, stopping_seconds=9, stalled_seconds=9)
LEAVING, BLOCKED = {"is_leaving": True}, {"has_recent_disk_stall": True}


def start_members_and_spare(harness, etcd, names):
    """Return the agents once step 4 is committed. `names[0]` is the coordinator."""
    harness.add_step_delay()
    agents = {names[0]: harness.start_agent(names[0], etcd, len(names), *OPTIONS)}
    harness.wait_for_event("coordinator_elected")
    agents["spare"] = harness.start_agent("spare", etcd, 3, *OPTIONS, "--workers", 0)
    agents |= {name: harness.start_agent(name, etcd, len(names), *OPTIONS) for name in names[1:]}
    harness.wait_for_event("step_committed", step=4)
    return agents


def add_input_stall(harness):
    """The read of the second file blocks, so that 7 steps finish."""
    harness.write_job(sample_counts=(7 * 32, 200))
    harness.faults.add_rule("stall", "input.read", "block", is_repeated=True, step=7)


def test_stop_commits_the_finished_steps_during_an_input_stall(harness, etcd):
    add_input_stall(harness)
    harness.add_step_barrier(7)
    agents = [harness.start_agent(name, etcd, 2, *OPTIONS) for name in "ab"]
    harness.wait_for_fault("barrier")
    harness.faults.release("barrier")
    stop = harness.start_command("stop", "--job-id", JOB_ID, "--etcd", ",".join(etcd.urls))
    stop.wait_for_exit()
    assert [agent.get_summary(75)["committed_step"] for agent in agents] == [7, 7]
    harness.check_history()


@pytest.mark.parametrize(("storage", "expected_step"), [("input", 7), ("disk", 4)])
def test_leaving_members_hand_over_during_a_stall(harness, etcd, storage, expected_step):
    if storage == "input":
        add_input_stall(harness)
        harness.add_step_barrier(7, "last_step")
    else:
        harness.write_job()
        options = {"is_repeated": True, "path": "/state/d"}
        harness.faults.add_rule("last_step", "cluster.snapshot", "block", step=8)
        for name, point in (("stall", "commit.write"), ("status", "cluster.status_write")):
            harness.faults.add_rule(name, point, "block", after_rule="last_step", **options)
    agents = start_members_and_spare(harness, etcd, "abc" if storage == "input" else "abcd")
    harness.wait_for_fault("last_step")
    harness.faults.release("last_step")
    harness.wait_for_fault("stall")
    send_notice(agents, "abc")
    harness.wait_for_event("files_handed_over")
    harness.close()
    with open_commit([str(harness.state_directory / "spare")]) as commit:
        assert commit.head.step == expected_step
        # It raises an error unless this disk restores the rows.
        assert all(each.endswith("is missing") for each in verify_commit(commit)["problems"])
    harness.check_history()


@pytest.mark.parametrize(
    ("changes", "generation_changes", "expected_type"),
    [
        ({"b": LEAVING, "c": LEAVING}, {}, Pause),
        ({"b": LEAVING, "c": LEAVING}, {"stalled_seconds": 7}, Continue),
        ({"b": LEAVING, "c": LEAVING, "a": BLOCKED, "d": BLOCKED}, {}, Continue),
        (dict.fromkeys("bc", LEAVING | {"is_disk_expendable": True}), {}, Continue),
        ({"b": LEAVING}, {}, Continue),
        ({"b": LEAVING}, {"is_redundant": False}, Pause),
        ({"b": LEAVING}, {"is_input_wait_interruptible": True}, Pause),
        ({"b": LEAVING, "c": BLOCKED}, {"is_input_wait_interruptible": True}, Continue),
    ],
)
def test_stalled_stop_discards_steps_only_to_protect_the_commit(
    changes, generation_changes, expected_type
):
    observation = observe("abcd", changes, generation=replace(STALLED, **generation_changes))
    assert isinstance(decide_action(observation, POLICY), expected_type)


@pytest.mark.parametrize("has_read_errors", [False, True])
def test_deadline_publishes_the_model_during_an_input_outage(harness, etcd, has_read_errors):
    add_input_stall(harness)
    harness.faults.add_rule("error", "input.read", "reply_503", is_repeated=True, step=7)
    for index in range(2):
        harness.faults.add_rule(f"step-{index}", "cluster.step", "delay", step=7, host_index=index)
    point = "cluster.pause" if has_read_errors else "cluster.control_loop"
    harness.faults.add_rule("deadline", point, "reach_deadline", after_rule="step-0")
    deadline = datetime.datetime.now(datetime.UTC) + datetime.timedelta(hours=1)
    text = deadline.isoformat(timespec="seconds")
    options = [
        "--set=training.stop_at_deadline=true",
        "--set=training.deadline_reserve_seconds=5",
        f'--set=training.deadline="{text}"',
    ]
    agents = [harness.start_agent(name, etcd, 2, *OPTIONS, *options) for name in "ab"]
    if has_read_errors:
        for index in range(2):  # An error undoes a step that only one host has finished.
            harness.wait_for_fault(f"step-{index}")
        harness.faults.release("stall")
    for agent in agents:
        summary = agent.get_summary()
        assert (summary["stop_reason"], summary["committed_step"]) == ("deadline", 7)
    expected_digest = harness.reference[1][7]
    assert expected_digest in (harness.output_directory / "model.json").read_text()
    harness.check_history()


@pytest.mark.parametrize("action", ["block", "reply_503"])
def test_deadline_ends_a_job_that_waits_for_its_first_samples(harness, action):
    harness.write_job(eval_sample_count=0)
    harness.faults.add_rule("stall", "input.read", action, is_repeated=True, step=0)
    harness.faults.add_rule(
        "deadline", "cluster.control_loop", "reach_deadline", after_rule="stall"
    )
    deadline = datetime.datetime.now(datetime.UTC) + datetime.timedelta(hours=1)
    settings = ("stop_at_deadline=true", "deadline_reserve_seconds=5", f'deadline="{deadline}"')
    options = [f"--set=training.{each}" for each in settings]
    command = harness.start_train(1, *OPTIONS, *options)
    wait_until(
        lambda: command.process.poll() or len(harness.read_events("training_started")) > 3,
        "the exit",
    )
    assert command.process.poll() == 3
    summary = command.get_summary(3)
    assert (summary["stop_reason"], summary["committed_step"]) == ("deadline", 0)
    assert not (harness.output_directory / "model.json").exists()


def test_leaving_members_hand_over_during_a_blocked_adoption(harness, etcd):
    harness.write_job(2000, commit={"interval_steps": 2000})
    harness.add_step_delay()
    harness.faults.add_rule("adoption", "cluster.adoption", "block", stage="announced")
    options = (*OPTIONS, "--coordinator-hosts", 2)
    agents = {name: harness.start_agent(name, etcd, 5, *options) for name in "abcde"}
    harness.wait_for_event("step_committed")
    wait_until(lambda: len(harness.read_events("training_started")) == 3, "3 members")
    member_names = [event["host"] for event in harness.read_events("training_started")]
    agents.pop(harness.get_coordinator_name()).kill()
    harness.wait_for_fault("adoption")
    delete_disks(harness, send_notice(agents, member_names))
    harness.close()
    with open_commit([str(harness.state_directory / name) for name in agents]) as commit:
        assert commit.head.step == harness.read_events("step_committed")[-1]["step"]
        assert all(each.endswith("is missing") for each in verify_commit(commit)["problems"])
    harness.check_history()
