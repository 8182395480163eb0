"""A return to earlier settings, and a coordinator that cannot publish."""

import shutil
import subprocess

import pytest

from tests.cluster.test_host_exclusions import UNSHARE_COMMAND
from tests.support.candidates import (
    read_index,
)
from tests.support.clusters import wait_until
from tests.support.nights import JobSequence


def test_return_to_earlier_settings_at_one_commit_url_needs_a_name(harness):
    nights = JobSequence(harness.directory, commit={"url": str(harness.directory / "commits")})
    harness.job_path = nights.write_job(sample_count=256)

    def start_job(state_name, seed, *options):
        harness.state_directory = harness.directory / state_name
        return harness.start_train(1, f"--set=seed={seed}", *options)

    first, second = (start_job(f"{seed}", seed).get_summary()["model_digest"] for seed in (1, 2))
    command = start_job("unnamed", 1)
    assert 'run_name = "' in command.wait_for_exit(3).stderr
    assert nights.read_published_digest() == second
    start_job("named", 1, "--set=training.run_name=again").wait_for_exit()
    assert nights.read_published_digest() == first


def test_coordinator_without_the_warm_start_mount_is_replaced(harness, etcd):
    if not shutil.which("unshare") or subprocess.run([*UNSHARE_COMMAND, "true"]).returncode:
        pytest.skip("cannot create a mount namespace")
    nights = JobSequence(harness.directory, export={"max_log_loss_increase": "off"})
    nights.output_directory = harness.directory / "production"
    for _ in range(2):
        nights.run_night(sample_count=256, warm_start=None)
    harness.job_path = nights.write_job(sample_count=256, warm_start={"path": "production"})
    for agent in [
        harness.start_agent(name, etcd, 3, "--set=training.max_steps=1") for name in "abc"
    ]:
        agent.wait_for_exit()

    def count_elections():
        return len(harness.read_events("coordinator_elected"))

    election_count = count_elections()
    script = 'mount -t tmpfs none "$0" && exec "$@"'
    unmounted_prefix = (*UNSHARE_COMMAND, "sh", "-c", script, nights.output_directory)
    harness.start_agent("a", etcd, 2, command_prefix=unmounted_prefix)
    wait_until(lambda: count_elections() > election_count, "the election of agent a")
    agents = [harness.start_agent(name, etcd, 2) for name in "bc"]
    digest = agents[0].get_summary()["model_digest"]
    assert read_index(harness.output_directory).model_digest == digest
    (event,) = harness.read_events("coordinator_resigned", host="a")
    assert "not mounted" in event["reason"]
