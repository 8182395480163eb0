"""A signal to the only agents that reach etcd does not end the job of the others."""

import contextlib
import json
import os
import shutil
import signal

from shardembed.cluster.common.job_metadata import JobMetadata
from shardembed.metadata.etcd import EtcdStore
from tests.support.clusters import JOB_ID, wait_until


def test_absent_member_continues_after_the_signal_of_a_coordinating_spare(harness, etcd):
    harness.write_job(300, commit={"interval_steps": 1000})
    harness.add_step_delay()
    harness.faults.add_rule("step", "cluster.step", "delay", step=3)
    member = harness.start_agent("member", etcd, 1, "--max-hosts=1")
    harness.wait_for_fault("step")
    harness.wait_for_event("step_committed")
    os.kill(member.process.pid, signal.SIGSTOP)
    # It must not begin a generation of its own.
    harness.faults.add_rule("start", "cluster.listing", "block", is_repeated=True)
    spare = harness.start_agent("spare", etcd, 1, "--max-hosts=1")
    path = harness.state_directory / "spare" / "status.json"
    wait_until(lambda: path.exists() and json.loads(path.read_text())["hosts"], "the election")
    # With a commit file, it exits only after its outcome is stored.
    piece_path = next(harness.state_directory.glob("member/commits/*-manifest-*"))
    shutil.copy(piece_path, harness.state_directory / "spare" / "commits")
    spare.process.terminate()
    assert "All hosts received a signal" in spare.wait_for_exit(75).stderr
    with contextlib.closing(EtcdStore(etcd.urls)) as store:
        assert JobMetadata(store, JOB_ID).read_state().outcome
    os.kill(member.process.pid, signal.SIGCONT)
    harness.faults.release("start")
    harness.faults.release("delay")
    harness.check_result(member)
    assert [event["step"] for event in harness.read_events("training_started")].count(0) == 1
