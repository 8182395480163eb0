"""A paused coordinator continues its generation after its successor has committed."""

import os
import signal
import time

import pytest

from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.reader import open_commit
from shardembed.checkpoint.redundancy.retention import create_pin, select_job_files
from tests.cluster.test_host_exclusions import SHORT_TIMEOUT


@pytest.mark.parametrize(
    ("point", "context", "has_url"),
    [
        ("cluster.phase", {"phase": "restoring"}, True),
        # Only a start that the members have accepted deletes abandoned files at the URL.
        ("commit.generation_started", {}, True),
        ("cluster.phase", {"phase": "training"}, False),
    ],
)
def test_superseded_generation_leaves_the_commit_intact(harness, etcd, point, context, has_url):
    url = harness.directory / "url"
    harness.write_job(300, commit={"interval_steps": 4} | ({"url": str(url)} if has_url else {}))
    harness.add_step_delay()
    harness.faults.add_rule("pause", point, "pause", skip_count=1, **context)
    # No later commit can replace a file that the superseded generation deletes.
    harness.faults.add_rule(
        "barrier", "cluster.step", "block", skip_count=5, after_rule="pause", host_index=0
    )
    for name in "abc":
        harness.start_agent(name, etcd, 3, *SHORT_TIMEOUT)
    harness.wait_for_event("step_committed", lambda event: event["step"] > 0)
    harness.start_agent("d", etcd, 3, *SHORT_TIMEOUT)
    pid = harness.wait_for_fault("pause")
    if is_pinned := point == "commit.generation_started":
        # Otherwise the successor itself deletes its first commit, which is the one at risk.
        create_pin(CommitDirectory(url), sequence=1000)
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

    url_files = select_job_files((path.name for path in url.glob("*")), None)
    sequences = {n: f.sequence for n, f in url_files.items() if f.generation >= start["generation"]}
    first_names = {n for n, sequence in sequences.items() if sequence == min(sequences.values())}
    earlier_paths, resume_time = list_superseded_files(), time.time()
    os.kill(pid, signal.SIGCONT)
    harness.wait_for_event("stop_requested", lambda event: event["time"] > resume_time)  # Its join.
    assert list_superseded_files() <= earlier_paths
    if is_pinned:
        assert first_names and first_names <= {path.name for path in url.iterdir()}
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
