"""A stop request ends a run only when its coordinator knows the state of the job."""

import contextlib
import socket
from dataclasses import replace
from types import SimpleNamespace

import pytest

from shardembed.cluster.common.job_metadata import (
    GenerationRecord,
    JobMetadata,
    JobState,
    MemberRecord,
)
from shardembed.cluster.common.late_agents import keeps_stored_outcome
from shardembed.cluster.coordinator.decisions import End, Wait
from shardembed.cluster.coordinator.hosts.stop_confirmation import (
    StopConfirmation,
)
from shardembed.cluster.coordinator.rules.stopping import confirm_stop, decide_without_members
from shardembed.cluster.coordinator.store_watcher import StoreSnapshot
from shardembed.metadata.etcd import EtcdStore
from shardembed.telemetry.outcome import Outcome
from tests.cluster.test_decisions import POLICY, observe
from tests.cluster.test_run_outcomes import (
    MEMBER,
    fetch_phase,
    raise_generation,
    start_control_command,
)
from tests.support.clusters import JOB_ID, wait_until

STOP_END = End(75, "A stop was requested.", "stopped")


def decide_stop(confirmation, state, names):
    observation = observe(names, is_stop_requested=True, is_restorable=True)
    view = confirmation.build_view(StoreSnapshot(state, frozenset()), observation, POLICY, True, 0)
    return confirm_stop(STOP_END, replace(observation, stop=view), POLICY)


def wait_for_delayed_stop(harness, agent, reason):
    def is_delayed():
        assert agent.process.poll() is None, "the agent has ended the job"
        return any(reason in event["reason"] for event in harness.read_events("waiting"))

    wait_until(is_delayed, f"the wait for {reason}")


@pytest.mark.parametrize(("stored_hash", "is_kept"), [("same", True), ("", True), ("other", False)])
def test_outcome_of_other_settings_is_replaced(stored_hash, is_kept):
    stored = Outcome(exit_status=0, settings_hash=stored_hash)
    assert keeps_stored_outcome(Outcome(exit_status=75), stored, "same", False) == is_kept


@pytest.mark.parametrize(("is_port_open", "timeout"), [(True, 1800), (None, 30)])
def test_stop_is_unconfirmed_unless_the_member_port_is_closed(is_port_open, timeout):
    assert decide_without_members(STOP_END, False, 0, 1800) == STOP_END
    assert isinstance(decide_without_members(STOP_END, is_port_open, timeout - 1, 1800), Wait)
    end = decide_without_members(STOP_END, is_port_open, timeout, 1800)
    assert (end.exit_status, end.stop_reason) == (75, None)


def test_spare_does_not_end_a_job_whose_members_may_train(harness, etcd):
    harness.write_job(4)
    with contextlib.closing(EtcdStore(etcd.urls)) as store:
        metadata = JobMetadata(store, JOB_ID)
        with socket.create_server(("127.0.0.1", 0)) as member_port:
            assert metadata.elect_coordinator(metadata.read_state(), MEMBER, store.grant_lease(600))
            raise_generation(metadata, f"127.0.0.1:{member_port.getsockname()[1]}")
            metadata.resign_coordinator(metadata.read_state())
            spare = harness.start_agent("spare", etcd, 2)
            harness.wait_for_event("waiting")
            stop = start_control_command(harness, etcd, "stop")
            wait_for_delayed_stop(harness, spare, "may still train")
            assert metadata.read_state().outcome is None
    assert "The job has stopped" in stop.wait_for_exit().stderr
    spare.wait_for_exit(75)


@pytest.mark.parametrize("change", ["settings", "input", None])
def test_stop_of_a_starting_run_after_a_finished_one(harness, etcd, change):
    harness.write_job(4)
    options = ["--set=training.max_steps=2"]
    harness.start_agent("a", etcd, 1, *options).wait_for_exit()
    if change == "settings":
        options = ["--set=training.max_steps=3"]
    elif change == "input":
        path = max(harness.job_path.parent.glob("train/*.parquet"))
        path.with_name("z.parquet").write_bytes(path.read_bytes())
    harness.faults.add_rule("listing", "cluster.listing", "block", is_repeated=True)
    agent = harness.start_agent("b", etcd, 1, *options)
    harness.wait_for_event("waiting", host="b")
    stop = start_control_command(harness, etcd, "stop")
    if change != "settings":
        wait_for_delayed_stop(harness, agent, "the finished job has changed")
        harness.faults.release("listing")
    stop.wait_for_exit(0 if change else 1)
    agent.wait_for_exit(75 if change else 0)
    assert fetch_phase(harness, etcd) == ("stopped" if change else "finished")


@pytest.mark.parametrize("names", ["bcd", "d", "e"])
def test_restarted_member_confirms_the_stop_while_the_first_one_hangs(names):
    beats = [
        SimpleNamespace(member=MemberRecord(name, f"{name}:1", name, name), generation=None)
        for name in names
    ]
    confirmation = StopConfirmation(SimpleNamespace(get_heartbeats=lambda _: beats), "")
    with socket.create_server(("127.0.0.1", 0)) as hung_port:
        address = f"127.0.0.1:{hung_port.getsockname()[1]}"
        others = (address,) * 3 if names == "e" else ("b:1", "c:1", "d:1")
        state = JobState(
            None, GenerationRecord(1, "n", 4, 0, 0, address, others), None, None, {"stop": 1}
        )
        decision = decide_stop(confirmation, state, names)
    assert (decision == STOP_END) == (names != "e")  # That one is a spare.


def test_closed_port_of_any_member_confirms_the_stop():
    confirmation = StopConfirmation(SimpleNamespace(get_heartbeats=lambda _: ()), "")
    with socket.create_server(("127.0.0.1", 0)) as hung_port, socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        hung, closed = (f"127.0.0.1:{each.getsockname()[1]}" for each in (hung_port, closed_port))
        state = JobState(
            None, GenerationRecord(1, "n", 2, 0, 0, hung, (closed,)), None, None, {"stop": 1}
        )
        arguments = (confirmation, state, "e")
        wait_until(lambda: decide_stop(*arguments) == STOP_END, "the confirmation")
