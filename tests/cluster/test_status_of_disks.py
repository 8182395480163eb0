"""What `status` says about the commit while no generation runs."""

import json
import shutil

from tests.cluster.test_preemption import OPTIONS, destroy_host, list_others, start_job
from tests.cluster.test_reported_steps import read_committed_step
from tests.support.clusters import wait_until


def test_tolerance_omits_the_pieces_that_a_waiting_host_has_lost(harness, etcd):
    agents = start_job(harness, etcd, "abc", *OPTIONS)
    destroyed_name, failing_name = list_others(harness, "abc")
    status_path = harness.state_directory / harness.get_coordinator_name() / "status.json"
    directory = harness.state_directory / failing_name / "commits"

    def wait_for_tolerance(host_count):
        def has_tolerance():
            status = json.loads(status_path.read_text())
            tolerance = status["loss_tolerance"] or {}
            return status["phase"] == "waiting" and tolerance.get("host_count") == host_count

        wait_until(has_tolerance, f"a tolerance of {host_count}")

    destroy_host(harness, agents, destroyed_name)
    wait_for_tolerance(1)
    saved_directory = directory.rename(directory.with_name("saved"))
    directory.touch()  # The listing fails.
    wait_for_tolerance(0)
    directory.unlink()
    saved_directory.rename(directory)
    wait_for_tolerance(1)
    shutil.rmtree(directory)
    wait_for_tolerance(0)


def test_restarted_spare_keeps_the_commit_that_only_its_status_has(harness, etcd):
    harness.write_job(40)
    harness.add_step_barrier(6, "first")
    harness.add_step_barrier(14, "second")
    options = (1, "--max-hosts", 1, *OPTIONS)
    harness.start_agent("spare", etcd, *options, "--set=training.max_steps=4").wait_for_exit()
    spare = harness.start_agent("spare", etcd, *options, "--workers", 0)
    member = harness.start_agent("member", etcd, *options)
    harness.wait_for_fault("first")
    harness.wait_for_event("step_committed", host="member")
    spare.kill()
    spare = harness.start_agent("spare", etcd, *options, "--workers", 0)
    harness.faults.release("first")
    wait_until(lambda: read_committed_step(harness, "spare") == 12, "step 12 in the status")
    etcd.kill_member(0)
    spare.kill()
    member.kill()
    status_path = harness.state_directory / "spare" / "status.json"
    modification_time = status_path.stat().st_mtime_ns
    harness.start_agent("spare", etcd, *options, "--workers", 0)
    wait_until(lambda: status_path.stat().st_mtime_ns != modification_time, "a new status")
    assert read_committed_step(harness, "spare") == 12
