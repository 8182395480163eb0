"""A host joins a relocating job whose commits are predicted to be slow, with and without faults."""

import signal

import pytest

from tests.cluster.test_relocated_recovery import write_relocating_job
from tests.support.clusters import wait_until


def start_join(harness, etcd, *options):
    """Three hosts have trained for longer than a stop may take to commit, and a fourth starts."""
    write_relocating_job(harness, 300, commit={"interval_seconds": 600})
    harness.add_step_delay()
    harness.faults.add_rule(
        "cost", "cluster.control_loop", "predict_slow_transfers", is_repeated=True
    )
    options = ("--host-timeout", 4, *options)
    agents = {name: harness.start_agent(name, etcd, 3, *options) for name in "abc"}
    harness.wait_for_event("progress", lambda event: event["step"] > 6)
    return agents | {"d": harness.start_agent("d", etcd, 3, *options)}


def finish_job(harness, agents):
    harness.faults.release("delay")
    summaries = [harness.check_result(agent) for agent in agents.values()]
    return summaries[0]


def test_steps_are_committed_and_preloaded_before_the_stop(harness, etcd):
    agents = start_join(harness, etcd)
    stop = harness.wait_for_event("stop_requested")
    commits = [e for e in harness.read_events("step_committed") if e["time"] < stop["time"]]
    assert commits[-1]["step"] > 6
    harness.wait_for_event("training_started", host_count=4)
    assert (
        sum(event["time"] < stop["time"] for event in harness.read_events("shards_preloaded")) > 1
    )
    assert finish_job(harness, agents)["recovery_count"] == 0


def test_generation_lets_a_preload_finish_while_the_other_hosts_restore(harness, etcd):
    harness.faults.add_rule("preload", "cluster.preload", "block")
    harness.faults.add_rule("wait", "cluster.preload_wait", "delay")
    agents = start_join(harness, etcd, "--max-hosts", 3)
    name = min(set("abc") - {harness.get_coordinator_name()})
    agents[name].process.send_signal(signal.SIGSTOP)
    harness.wait_for_fault("preload")
    agents.pop(name).kill()
    harness.wait_for_fault("wait")
    paused = harness.read_events("training_paused")[0]

    def list_restored_hosts():
        return {
            e["host"] for e in harness.read_events("shards_restored") if e["time"] > paused["time"]
        }

    wait_until(lambda: list_restored_hosts() == agents.keys() - {"d"}, "the others' restore")
    harness.faults.release("preload")
    harness.wait_for_event("shards_preloaded")
    assert finish_job(harness, agents)["recovery_count"] == 1


@pytest.mark.parametrize(
    ("point", "options"),
    [
        ("cluster.preload", {"skip_count": 1}),
        ("cluster.snapshot", {"after_rule": "joined"}),
        ("commit.early_segment", {}),
        ("restore.permuted", {}),
        ("restore.prepared", {"after_rule": "joined"}),
    ],
)
def test_host_that_is_killed_during_a_join_changes_no_result(harness, etcd, point, options):
    harness.faults.add_rule("joined", "cluster.preload", "delay")
    harness.faults.add_rule("kill", point, "kill", **options)
    agents = start_join(harness, etcd)
    harness.wait_for_fault("kill")

    def find_killed_host():
        return next((key for key, each in agents.items() if each.process.poll() is not None), None)

    del agents[wait_until(find_killed_host, "the exit of an agent")]
    finish_job(harness, agents)
