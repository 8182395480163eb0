"""The shared output is full for one host only, as with a quota per client."""

import pytest

from tests.support.cluster_faults import FaultRules


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a full output ends the run on every host"
)
def test_other_hosts_export_if_the_output_is_full_for_one_host(harness, etcd):
    harness.write_job(4, commit={"url": str(harness.directory / "commits")})
    agent = harness.start_agent("a", etcd, 2)
    harness.wait_for_event("coordinator_elected")
    harness.faults = faults = FaultRules(harness.directory / "quota-faults")
    faults.add_rule("step", "cluster.step", "delay")
    faults.add_rule("quota", "export.write", "fill_disk", is_repeated=True, after_rule="step")
    harness.start_agent("b", etcd, 2)
    harness.check_result(agent)
