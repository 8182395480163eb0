"""Hosts that read other constants than the job was started with are refused."""

import contextlib
import shutil

from tests.support.clusters import JobHarness
from tests.support.stateful_models import write_model, write_setting

# No fixed sample of the model check reaches either cap.
TRAINED_CAP, LATER_CAP = 10**12, 10**10


def write_capped_job(harness, constructor, cap):
    forward = f"extra = dense[:, 0].clamp(max={cap})"
    write_model(harness.directory / "job", constructor, forward, setting=TRAINED_CAP)
    harness.write_job(model={"factory": "stateful_ranking:Model"})


def test_joining_host_with_another_constant_is_refused(tmp_path, etcd):
    with contextlib.closing(JobHarness(tmp_path)) as harness:
        write_capped_job(harness, "self.caps = [read_setting()]", "self.caps[0]")
        other_directory = shutil.copytree(tmp_path / "job", tmp_path / "other")
        write_setting(other_directory, LATER_CAP)
        harness.add_step_barrier(6)
        first = harness.start_agent("first", etcd, 1)
        harness.wait_for_fault("barrier")
        second = harness.start_agent("second", etcd, 1, job_path=other_directory / "job.toml")
        second.wait_for_exit(2)
        assert "clamp(max=self.caps[0])" in second.stderr
        harness.faults.release("barrier")
        harness.check_result(first)


def test_resume_needs_the_constants_of_the_commit(tmp_path):
    with contextlib.closing(JobHarness(tmp_path)) as harness:
        write_capped_job(harness, "self.cap = read_setting()", "self.cap")
        harness.start_train(1, "--set", "training.max_steps=3").get_summary()
        write_setting(tmp_path / "job", LATER_CAP)
        refused = harness.start_train(1)
        refused.wait_for_exit(2)
        assert "clamp(max=self.cap)" in refused.stderr
        write_setting(tmp_path / "job", TRAINED_CAP)
        harness.check_result(harness.start_train(1))
