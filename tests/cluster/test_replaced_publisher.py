"""A coordinator that freezes during the publication, and continues after a confirmed stop."""

import signal

import pytest

from tests.support.clusters import JOB_ID


def stop_with_frozen_coordinator(harness, etcd, fault_point, status):
    harness.write_job(4)
    harness.faults.add_rule("freeze", fault_point, "pause", file_name="*index.pending")
    agents = [harness.start_agent(name, etcd, 2, "--host-timeout", 6) for name in "ab"]
    frozen_pid = harness.wait_for_fault("freeze")
    successor, frozen = sorted(agents, key=lambda agent: agent.process.pid == frozen_pid)
    harness.start_command("stop", "--etcd", etcd.urls[0], "--job-id", JOB_ID).wait_for_exit(status)
    successor.wait_for_exit(75)
    frozen.process.send_signal(signal.SIGCONT)
    frozen.wait_for_exit(75)


@pytest.mark.parametrize(("fault_point", "status"), [("export.fsync", 0), ("export.rename", 1)])
def test_replaced_coordinator_does_not_publish_after_a_stop(harness, etcd, fault_point, status):
    """Once the swap of `model.json` has begun, `stop` must not exit with 0."""
    stop_with_frozen_coordinator(harness, etcd, fault_point, status)
    assert (harness.output_directory / "model.json").exists() == bool(status)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stop does not fence the swap")
def test_stopped_job_publishes_nothing_after_a_freeze_during_the_swap(harness, etcd):
    stop_with_frozen_coordinator(harness, etcd, "export.rename", 1)
    assert not (harness.output_directory / "model.json").exists()
