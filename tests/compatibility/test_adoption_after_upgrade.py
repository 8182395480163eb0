"""A standby that adopts a generation keeps the ID rules of a commit of an earlier release."""

import contextlib
import shutil
import signal
import tarfile
from pathlib import Path

import pytest

from shardembed.checkpoint.reader import open_commit
from shardembed.export_format.directory import ExportDirectory
from tests.compatibility.test_released_lineage import extract_release
from tests.support.checkpoints import read_latest_head
from tests.support.clusters import JobHarness, wait_until
from tests.support.etcd import start_etcd
from tests.support.jobs import allow_repeats


@pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not installed")
def test_standby_stores_the_unrecorded_settings(tmp_path):
    with tarfile.open(Path(__file__).with_name("release-0.2.0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    with contextlib.closing(JobHarness(tmp_path)) as harness, start_etcd(tmp_path / "etcd") as etcd:
        harness.job_path = tmp_path / "job.toml"
        shutil.rmtree(harness.output_directory)
        harness.faults.add_rule("crash", "commit.confirmation", "kill")
        options = ("--job-id", "local", "--coordinator-hosts", 2, "--host-timeout", 4)
        options += ("--set=training.epochs=50", "--set=commit.interval_steps=4")
        harness.add_step_delay()
        agents = [harness.start_agent(f"host-{index}", etcd, 5, *options) for index in range(5)]
        harness.wait_for_event("waiting", lambda event: "--from-commit" in event["reason"])
        options = (
            "--job-id",
            "local",
            "--from-commit",
            read_latest_head(harness.state_directory).commit_id,
        )
        harness.start_command("resume", "--etcd", etcd.urls[0], *options).wait_for_exit()
        harness.wait_for_event("generation_adopted")
        harness.faults.release("delay")
        wait_until(lambda: all(agent.process.poll() is not None for agent in agents), "the exits")
        assert sorted(agent.process.returncode for agent in agents) == [-signal.SIGKILL, 0, 0, 0, 0]
    with open_commit([str(path) for path in harness.state_directory.glob("host-*")]) as commit:
        jobs = [commit.manifest.job, ExportDirectory(harness.output_directory).read_index().job]
    for job in jobs:
        assert (job.data.na_is_null, job.tables[0].verbatim_ids) == ("unrecorded", "unrecorded")


@pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not installed")
def test_standby_keeps_the_id_notations_of_a_warm_start_before_its_first_commit(tmp_path):
    with contextlib.closing(JobHarness(tmp_path)) as harness, start_etcd(tmp_path / "etcd") as etcd:
        harness.job_path = extract_release("0.4.0", tmp_path)
        shutil.rmtree(harness.state_directory)
        harness.output_directory.rename(tmp_path / "base")
        harness.faults.add_rule("crash", "metadata.before_write", "kill", operation="head")
        overrides = ["warm_start.path=base", "training.max_steps=8", *allow_repeats()]
        options = ("--coordinator-hosts", 2, "--host-timeout", 4)
        options += tuple(f"--set={each}" for each in overrides)
        agents = [harness.start_agent(f"host-{index}", etcd, 5, *options) for index in range(5)]
        wait_until(lambda: all(agent.process.poll() is not None for agent in agents), "the exits")
        assert sorted(agent.process.returncode for agent in agents) == [-signal.SIGKILL, 0, 0, 0, 0]
        assert harness.read_events("generation_adopted")
    index = ExportDirectory(harness.output_directory).read_index()
    assert index.job.data.id_notations == "unrecorded"
