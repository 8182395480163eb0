"""A coordinator that loses its lease while it stores the job's outcome."""

import shutil

import pytest

from tests.support.etcd import start_etcd


@pytest.fixture
def etcd_cluster(tmp_path):
    if not shutil.which("etcd"):
        pytest.skip("etcd is not installed")
    with start_etcd(tmp_path / "etcd", 3) as cluster:
        yield cluster


def test_coordinator_that_cannot_store_the_outcome_is_replaced(harness, etcd_cluster):
    harness.write_job(4, commit={"url": str(harness.directory / "url")})
    harness.faults.add_rule("outcome", "metadata.before_write", "block", operation="outcome")
    harness.start_agent("a", etcd_cluster, 2, "--host-timeout", 6, "--etcd", etcd_cluster.urls[0])
    harness.wait_for_event("coordinator_elected", host="a")
    successor = harness.start_agent("b", etcd_cluster, 2, "--host-timeout", 6)
    harness.wait_for_fault("outcome")
    etcd_cluster.kill_member(0)
    harness.faults.release("outcome")
    successor.process.wait(120)
    harness.check_result(successor)
