"""Valid jobs whose models are not published. The README lists them as known issues."""

import shutil
import subprocess

import pytest

from tests.cluster.test_host_exclusions import UNSHARE_COMMAND
from tests.support.clusters import wait_until
from tests.support.nights import Nights


def test_return_to_earlier_settings_at_one_commit_url_is_published(harness, request):
    nights = Nights(harness.directory, commit={"url": str(harness.directory / "commits")})
    job_path = nights.write_job(sample_count=256)
    for job_index, seed in enumerate((1, 2, 1)):
        summary = harness.start_command(
            *("train", job_path, "--set", f"seed={seed}", "--workers-per-host", 1),
            *("--state-dir", harness.directory / f"state-{job_index}"),
            *("--output", nights.output_directory),
        ).get_summary()
    request.applymarker(pytest.mark.xfail(strict=True, reason="The third job resumes the first"))
    assert nights.read_published_digest() == summary["model_digest"]


def test_coordinator_without_the_warm_start_mount_is_replaced(harness, etcd, request):
    if not shutil.which("unshare") or subprocess.run([*UNSHARE_COMMAND, "true"]).returncode:
        pytest.skip("cannot create a mount namespace")
    nights = Nights(harness.directory, export={"max_log_loss_increase": "off"})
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
    wait_until(lambda: agents[0].process.poll() is not None, "the end of the job")
    if agents[0].process.returncode:
        assert agents[0].process.returncode == 3 and "not mounted" in agents[0].stderr
    request.applymarker(pytest.mark.xfail(strict=True, reason="Only the coordinator checks it"))
    agents[0].wait_for_exit()
