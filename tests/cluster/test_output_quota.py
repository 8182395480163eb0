"""The shared output is full for one host only, as with a quota per client."""

import pytest

from tests.support.cluster_faults import FaultRules


@pytest.mark.parametrize("file_name", ["*", "*.safetensors"])
def test_other_hosts_export_if_the_output_is_full_for_one_host(harness, etcd, file_name):
    """In the second case, the small file of a storage check still fits."""
    harness.write_job(4, commit={"url": str(harness.directory / "commits")})
    agent = harness.start_agent("a", etcd, 2)
    harness.wait_for_event("coordinator_elected")
    harness.faults = faults = FaultRules(harness.directory / "quota-faults")
    faults.add_rule("step", "cluster.step", "delay")
    faults.add_rule(
        "quota",
        "export.write",
        "fill_disk",
        is_repeated=True,
        after_rule="step",
        file_name=file_name,
    )
    harness.start_agent("b", etcd, 2)
    harness.check_result(agent)
