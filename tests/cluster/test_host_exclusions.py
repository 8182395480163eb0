"""A real agent that cannot help is left out and named, and the others reach the reference."""

import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.s3 import start_s3
from tests.support.s3_outage import start_outage_proxy
from tests.support.scripted_s3 import start_scripted_s3

UNSHARE_COMMAND = ("unshare", "--map-root-user", "--mount")
# Its planned share of the commit files is far above the free space of the full disk.
LARGE_TABLE = {"name": "item", "num_embeddings": 200_000, "embedding_dim": 16}
SHORT_TIMEOUT = ("--host-timeout", 6)
OTHER_RELEASE_PROGRAM = """
import runpy, sys
from shardembed.transport import handshake
handshake.MAGIC = b"shardembed/0\\n"
sys.argv = sys.argv[3:]
runpy.run_module("shardembed", run_name="__main__")
"""


def wait_for_exclusion(harness, name, text):
    def is_exclusion(event):
        return event["reason"].startswith(f"{name}: ") and text in event["reason"]

    return harness.wait_for_event("waiting", is_exclusion)


def wait_for_commit_without(harness, name, after):
    """Return when a generation that lacks `name` has committed a new step."""

    def lacks_host(event):
        starts = harness.read_events("training_started", generation=event["generation"])
        hosts = {each["host"] for each in starts}
        return event["time"] > after and len(hosts) == event["host_count"] and name not in hosts

    start = harness.wait_for_event("training_started", lacks_host)
    harness.wait_for_event("step_committed", lambda event: event["step"] > start["step"])
    return start


def finish_with_all_hosts(harness, agents, after):
    harness.wait_for_event("training_started", lambda e: e["time"] > after, host_count=len(agents))
    harness.faults.release("delay")
    for agent in agents:
        harness.check_result(agent)


@pytest.mark.parametrize("is_first_start", [False, True])
def test_host_with_a_full_disk_is_left_out_until_it_has_space(harness, etcd, is_first_start):
    if not shutil.which("unshare") or subprocess.run([*UNSHARE_COMMAND, "true"]).returncode:
        pytest.skip("cannot create a mount namespace")
    harness.write_job(400, tables=[LARGE_TABLE], max_bag_length=16)
    harness.add_step_delay()
    names, min_host_count = ("abc", 4) if is_first_start else ("ab", 2)
    agents = [harness.start_agent(name, etcd, min_host_count, *SHORT_TIMEOUT) for name in names]
    if not is_first_start:
        harness.wait_for_event("step_committed", step=4)
    (disk := harness.directory / "disk").mkdir()
    script = 'mount -t tmpfs -o size=64m none "$0" && fallocate -l 65000k "$0/filler" && exec "$@"'
    agents.append(
        harness.start_agent(
            *("full", etcd, min_host_count, *SHORT_TIMEOUT, "--state-dir", disk / "state"),
            command_prefix=(*UNSHARE_COMMAND, "sh", "-c", script, disk),
        )
    )
    harness.wait_for_event("training_started", host_count=len(names))
    root = Path(f"/proc/{agents[-1].process.pid}/root") / disk.relative_to("/")
    (harness.state_directory / "full").mkdir()
    (harness.state_directory / "full/events.jsonl").symlink_to(root / "state/events.jsonl")
    exclusion = wait_for_exclusion(harness, "full", "space on the disk")
    harness.wait_for_event("step_committed", lambda event: event["time"] > exclusion["time"] + 1)
    assert not harness.read_events("stop_requested", reason="full can join")
    (root / "filler").unlink()
    finish_with_all_hosts(harness, agents, exclusion["time"])


@pytest.mark.parametrize("cause", ["different tokens", "protocol version"])
def test_second_run_with_another_token_or_release_is_refused(harness, etcd, cause):
    harness.write_job(400)
    harness.add_step_delay()
    member = harness.start_agent("member", etcd, 1, *SHORT_TIMEOUT)
    harness.wait_for_event("step_committed", step=4)
    prefix = ("env", "SHARDEMBED_TOKEN=another-token")
    if cause == "protocol version":
        prefix = (sys.executable, "-c", OTHER_RELEASE_PROGRAM)
    others = [harness.start_agent(n, etcd, 1, *SHORT_TIMEOUT, command_prefix=prefix) for n in "ab"]
    for agent in others:
        assert cause in agent.wait_for_exit(2).stderr.splitlines()[-1]
    harness.faults.release("delay")
    harness.check_result(member)
    assert {event["host"] for event in harness.read_events("coordinator_elected")} == {"member"}


def test_member_that_loses_its_input_is_left_out_until_it_returns(harness, etcd):
    harness.write_job(8, eval_sample_count=0, training={"epochs": 60})
    harness.add_step_delay()
    options = (*SHORT_TIMEOUT, "--set=data.train=s3://bucket/*.parquet")
    objects = {path.name: path.read_bytes() for path in harness.job_path.parent.glob("train/*")}
    with start_scripted_s3() as server:
        server.objects = objects
        agents = [harness.start_agent("a", etcd, 2, *options)]
        harness.wait_for_event("coordinator_elected")
        with start_scripted_s3() as failing_server:
            failing_server.objects = objects
            agents.append(harness.start_agent("b", etcd, 2, *options))
            harness.wait_for_event("step_committed", step=4)
            failing_server.alter_reply = lambda reply: reply.set_error(503, "SlowDown")
            # A new generation discards the hundreds of steps that the host has read ahead.
            os.kill(harness.read_events("worker_started", host="b")[-1]["pid"], signal.SIGKILL)
            exclusion = wait_for_exclusion(harness, "b", "cannot reach data.train")
            start = wait_for_commit_without(harness, "b", exclusion["time"])
            failing_server.alter_reply = lambda reply: None
            finish_with_all_hosts(harness, agents, start["time"])


def test_coordinator_that_loses_commit_url_resigns_and_is_left_out(harness, etcd, tmp_path):
    (tmp_path / "s3").mkdir()
    with start_s3(tmp_path / "s3") as url:
        harness.write_job(400, commit={"url": f"{url}/commits", "interval_steps": 4})
        harness.add_step_delay()
        second_arguments = ("b", etcd, 2, *SHORT_TIMEOUT)
        direct_prefix = ("env", *(f"{k}={v}" for k, v in os.environ.items() if "AWS_END" in k))
        with start_outage_proxy() as outage:
            agents = [harness.start_agent("a", etcd, 2, *SHORT_TIMEOUT)]
            harness.wait_for_event("coordinator_elected")
            agents.append(harness.start_agent(*second_arguments, command_prefix=direct_prefix))
            harness.wait_for_event("step_committed", step=4)
            outage.set()
            exclusion = wait_for_exclusion(harness, "a", "cannot reach commit.url")
            start = wait_for_commit_without(harness, "a", exclusion["time"])
            assert harness.get_coordinator_name() == "b"
            outage.clear()
            finish_with_all_hosts(harness, agents, start["time"])
