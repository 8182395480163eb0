"""A host that alone cannot read `warm_start.path` is left out until the first commit."""

import shutil
import subprocess

import pytest

from tests.cluster.test_commit_locations import UNSHARE_COMMAND
from tests.support.jobs import REPEAT_OPTIONS
from tests.support.s3 import start_s3
from tests.support.s3_outage import start_outage_proxy


def test_host_without_the_warm_start_joins_after_the_first_commit(harness, etcd, tmp_path):
    (tmp_path / "s3").mkdir()
    with start_s3(tmp_path / "s3") as url:
        harness.write_job(400)
        earlier_options = ("--set=training.max_steps=2", "--output", f"{url}/earlier")
        harness.start_command("reference", harness.job_path, *earlier_options).wait_for_exit()
        harness.add_step_delay()
        harness.faults.add_rule("restore", "cluster.phase", "block", phase="restoring")
        options = ("--host-timeout", 6, f"--set=warm_start.path={url}/earlier", *REPEAT_OPTIONS)
        agents = [harness.start_agent(name, etcd, 4, *options) for name in "abc"]
        harness.wait_for_event("coordinator_elected")
        with start_outage_proxy() as outage:
            agents.append(harness.start_agent("d", etcd, 4, *options))
            harness.wait_for_fault("restore")
            outage.set()
            harness.faults.release("restore")
            expected = "d: it cannot reach warm_start.path"
            harness.wait_for_event("waiting", lambda event: event["reason"].startswith(expected))
            harness.wait_for_event("training_started", host="d")
            harness.faults.release("delay")
            assert len({agent.get_summary()["model_digest"] for agent in agents}) == 1


def test_host_without_the_warm_start_mount_does_not_end_the_job(harness, etcd, tmp_path):
    if not shutil.which("unshare") or subprocess.run([*UNSHARE_COMMAND, "true"]).returncode:
        pytest.skip("needs a mount namespace")
    harness.write_job(8)
    export_path = tmp_path / "volume" / "earlier"
    earlier_options = ("--set=training.max_steps=2", "--output", export_path)
    harness.start_command("reference", harness.job_path, *earlier_options).wait_for_exit()
    option = f"--set=warm_start.path={export_path}"
    agents = [harness.start_agent(name, etcd, 4, *REPEAT_OPTIONS, option) for name in "abc"]
    harness.wait_for_event("coordinator_elected")
    script = 'mount -t tmpfs none "$1" && shift && exec "$@"'
    prefix = (*UNSHARE_COMMAND, "sh", "-c", script, "sh", export_path.parent)
    harness.start_agent("d", etcd, 4, *REPEAT_OPTIONS, option, command_prefix=prefix)
    assert len({agent.get_summary()["model_digest"] for agent in agents}) == 1
