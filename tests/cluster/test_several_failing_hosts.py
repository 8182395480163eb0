"""Hosts whose faults add up at one step are left out before that ends the job."""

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
