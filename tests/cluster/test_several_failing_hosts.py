"""Hosts with repeated faults are left out. Only the wait timeout ends the job."""

from shardembed.cluster.common.messages import Failure
from shardembed.cluster.coordinator.decisions import End
from shardembed.cluster.coordinator.generation.failure_history import FailureHistory
from shardembed.cluster.coordinator.rules.action import decide_action
from tests.cluster.test_decisions import POLICY, observe
from tests.support.cluster_faults import DIRECTORY_VARIABLE, FaultRules


def test_two_failing_hosts_do_not_end_the_job(harness, etcd):
    harness.write_job(12, commit={"interval_steps": 4, "url": str(harness.directory / "url")})
    healthy = harness.start_agent("a", etcd, 3)
    harness.wait_for_event("coordinator_elected", host="a")
    for host_index, name in enumerate("bc"):
        faults = FaultRules(harness.directory / f"faults-{name}")
        # The hosts fail alternately. A rule that raises an error hides the match from later rules.
        for index in range(10):
            options = {"command": "Restore", "skip_count": index + host_index}
            faults.add_rule(f"fault-{index}", "cluster.command", "fail_io", **options)
        prefix = ("env", f"{DIRECTORY_VARIABLE}={faults.directory}")
        harness.start_agent(name, etcd, 3, command_prefix=prefix)
    harness.check_result(healthy)


def test_ten_hosts_with_one_fault_each_do_not_end_the_job():
    history, agent_ids = FailureHistory(), "abcdefghijklmn"
    for agent_id in agent_ids[4:]:
        failure = Failure(kind="host", message="a worker was killed")
        history.record_failure(failure, 4, frozenset(agent_ids), 0.0, (agent_id,))
    observation = observe(
        agent_ids,
        {agent_id: {"is_backing_off": True} for agent_id in history.faulty_ids},
        repeated_fault_count=history.repeated_fault_count,
        retry_state=history.get_retry_state(60.0),
    )
    assert not isinstance(decide_action(observation, POLICY), End)


def test_fault_on_every_host_ends_the_job_at_the_wait_timeout(harness):
    harness.write_job(12)
    harness.faults.add_rule(
        "fault", "cluster.command", "fail_io", command="Train", is_repeated=True
    )
    message = " ".join(harness.start_train(2, "--wait-timeout=20").wait_for_exit(75).stderr.split())
    assert "Input/output error" in message.partition("Gave up after 20 s")[2]
