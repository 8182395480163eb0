"""A paused coordinator continues its generation after its successor has committed."""

import os
import signal
import time

import pytest

from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.reader import open_commit
from shardembed.checkpoint.redundancy.retention import select_job_files
from tests.cluster.test_host_exclusions import SHORT_TIMEOUT


@pytest.mark.parametrize(("phase", "has_url"), [("restoring", True), ("training", False)])
def test_superseded_generation_leaves_the_commit_intact(harness, etcd, phase, has_url):
    url = harness.directory / "url"
    harness.write_job(300, commit={"interval_steps": 4} | ({"url": str(url)} if has_url else {}))
    harness.add_step_delay()
    harness.faults.add_rule("pause", "cluster.phase", "pause", phase=phase, skip_count=1)
    # No later commit can replace a file that the superseded generation deletes.
    harness.faults.add_rule(
        "barrier", "cluster.step", "block", skip_count=5, after_rule="pause", host_index=0
    )
    for name in "abc":
        harness.start_agent(name, etcd, 3, *SHORT_TIMEOUT)
    harness.wait_for_event("step_committed", lambda event: event["step"] > 0)
    harness.start_agent("d", etcd, 3, *SHORT_TIMEOUT)
    pid = harness.wait_for_fault("pause")
    harness.wait_for_fault("barrier")
    start = harness.read_events("training_started")[-1]
    commit = harness.wait_for_event("step_committed", lambda event: event["step"] > start["step"])

    def list_superseded_files():
        return {
            path
            for path in (*url.glob("*"), *harness.state_directory.glob("*/commits/*"))
            for name in select_job_files([path.name], None).values()
            if name.generation < start["generation"]
        }

    earlier_paths, resume_time = list_superseded_files(), time.time()
    os.kill(pid, signal.SIGCONT)
    harness.wait_for_event("stop_requested", lambda event: event["time"] > resume_time)  # Its join.
    assert list_superseded_files() <= earlier_paths
    locations = [url] if has_url else harness.state_directory.iterdir()
    with open_commit([*map(str, locations)]) as stored:
        assert stored.head.step >= commit["step"]
        assert not verify_commit(stored)["problems"]
    harness.faults.release("barrier")
    start = harness.wait_for_event(
        "training_started", lambda event: event["generation"] > start["generation"], host_count=4
    )
    harness.wait_for_event("step_committed", lambda event: event["step"] > start["step"])
    harness.check_history()
