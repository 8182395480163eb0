"""`shardembed agent` on a real etcd."""

import contextlib
import json
import os
import shutil
import signal

import httpx
import pytest

from shardembed.cluster.common.job_metadata import JobMetadata
from shardembed.metadata.etcd import EtcdStore
from tests.support.clusters import JOB_ID, wait_until
from tests.support.etcd import reserve_addresses, start_etcd
from tests.support.job_control import fetch_job_status

NAMES = ("a", "b", "c", "d")


def start_agents(harness, etcd, host_count, *options, min_host_count=None):
    return {
        name: harness.start_agent(name, etcd, min_host_count or host_count, *options)
        for name in NAMES[:host_count]
    }


def start_slow_job(harness, etcd, host_count, *options, min_host_count=None):
    harness.write_job(300)
    harness.add_step_delay()
    agents = start_agents(harness, etcd, host_count, *options, min_host_count=min_host_count)
    harness.wait_for_event("step_committed", step=4)
    return agents


def finish_job(harness, agents):
    harness.faults.release("delay")
    summaries = [harness.check_result(agent) for agent in agents.values()]
    return summaries[0]


def wait_for_next_generation(harness, previous, host_count):
    return harness.wait_for_event(
        "training_started",
        lambda e: e["generation"] > previous["generation"],
        host_count=host_count,
    )


def get_latest_start(harness):
    return harness.read_events("training_started")[-1]


def run_control_command(harness, etcd, *arguments):
    options = ("--etcd", ",".join(etcd.urls), "--job-id", JOB_ID)
    return harness.start_command(*arguments, *options).wait_for_exit()


def test_first_start_waits_for_min_hosts_and_a_late_host_gets_the_result(harness, etcd):
    harness.write_job()
    agents = {name: harness.start_agent(name, etcd, 3) for name in "ab"}
    harness.wait_for_event("waiting", lambda event: event["reason"].startswith("2 of the 3"))
    assert not harness.read_events("training_started")
    agents["c"] = harness.start_agent("c", etcd, 3)
    finish_job(harness, agents)
    harness.check_result(harness.start_agent("d", etcd, 3))
    assert {event["generation"] for event in harness.read_events("training_started")} == {1}
    status = json.loads(run_control_command(harness, etcd, "status", "--json").stdout)
    assert (status["phase"], status["committed_step"]) == ("finished", 24)


def test_restarted_agent_does_not_undo_a_rollback(harness, etcd):
    harness.write_job(4)
    output = harness.output_directory
    arguments = ("reference", harness.job_path, "--set=seed=2", "--output", output)
    expected_digest = harness.start_command(*arguments).get_summary()["model_digest"]
    harness.check_result(harness.start_agent("a", etcd, 1))
    harness.start_command("rollback", output).wait_for_exit()
    assert "rolled back" in harness.start_agent("a", etcd, 1).wait_for_exit(3).stderr
    assert len(harness.read_events("training_started")) == 1
    assert expected_digest in (output / "model.json").read_text()


def test_spare_replaces_a_destroyed_coordinator_or_member(harness, etcd):
    options = ("--max-hosts", 3, "--host-timeout", 4)
    agents = start_slow_job(harness, etcd, 4, *options, min_host_count=3)
    start = get_latest_start(harness)
    assert start["host_count"] == 3
    agents.pop(start["host"]).kill()
    shutil.rmtree(harness.state_directory / start["host"])
    wait_for_next_generation(harness, start, 3)
    assert finish_job(harness, agents)["recovery_count"] == 1


@pytest.mark.parametrize(("name", "is_signaled"), [("b", False), (None, False), (None, True)])
def test_too_few_hosts_wait_and_say_why(harness, etcd, name, is_signaled):
    agents = start_slow_job(harness, etcd, 3, "--host-timeout", 4)
    start = get_latest_start(harness)
    leaving = agents.pop(name or harness.get_coordinator_name())
    if is_signaled:
        leaving.process.terminate()
        leaving.wait_for_exit(75)
    leaving.kill()
    harness.wait_for_event("waiting", lambda event: "redundancy" in event["reason"])
    status = json.loads(run_control_command(harness, etcd, "status", "--json").stdout)
    assert status["phase"] == "waiting"
    assert "redundancy" in status["waiting_for"]
    assert get_latest_start(harness)["generation"] == start["generation"]
    agents["d"] = harness.start_agent("d", etcd, 3, "--host-timeout", 4)
    wait_for_next_generation(harness, start, 3)
    finish_job(harness, agents)


def test_status_counts_no_pieces_on_an_empty_disk_at_a_lost_address(harness, etcd):
    agents = start_slow_job(harness, etcd, 3, "--host-timeout", 4)
    status = fetch_job_status(etcd)
    assert status.loss_tolerance.host_count == 2
    lost = next(host for host in status.hosts if host.name != status.coordinator)
    agents[lost.name].kill()
    harness.wait_for_event("waiting", lambda event: "redundancy" in event["reason"])
    harness.start_agent("d", etcd, 3, "--address", lost.address, "--workers", 0)

    def fetch_status_with_replacement():
        status = fetch_job_status(etcd)
        return status if "d" in [host.name for host in status.hosts] else None

    status = wait_until(fetch_status_with_replacement, "a status with the agent d")
    assert status.loss_tolerance.host_count == 1


@pytest.mark.parametrize("remedy", ["repair", "spare"])
def test_three_hosts_with_a_full_disk_wait_and_say_why(harness, etcd, remedy):
    harness.write_job()
    harness.faults.add_rule(
        "full", "commit.write", "fill_disk", path="state/b/", skip_count=10, is_repeated=True
    )
    agents = start_agents(harness, etcd, 3, "--max-hosts", 3)
    harness.wait_for_event("waiting", lambda event: "working disk" in event["reason"])
    step = harness.read_events("step_committed")[-1]["step"]
    status = json.loads(run_control_command(harness, etcd, "status", "--json").stdout)
    address = next(host["address"] for host in status["hosts"] if host["name"] == "b")
    assert address in status["waiting_for"]
    assert "No space left" in status["waiting_for"]
    assert status["committed_step"] == step < 24
    if remedy == "repair":
        harness.faults.release("full")
    else:
        agents["d"] = harness.start_agent("d", etcd, 3, "--max-hosts", 3)
    finish_job(harness, agents)


def test_unreachable_commit_waits_for_an_agent_that_has_its_files(harness, etcd):
    harness.write_job(8)
    harness.start_agent("a", etcd, 1, "--set", "training.max_steps=4").wait_for_exit()
    agents = {"b": harness.start_agent("b", etcd, 1)}
    harness.wait_for_event("waiting", lambda event: "step 4" in event["reason"], host="b")
    assert not harness.read_events("training_started", host="b")
    agents["a"] = harness.start_agent("a", etcd, 1, "--workers", 0)
    finish_job(harness, agents)
    assert get_latest_start(harness)["step"] == 4


def test_wait_for_hosts_has_a_timeout(harness, etcd):
    harness.write_job()
    command = harness.start_agent("a", etcd, 2, "--wait-timeout", 2).wait_for_exit(75)
    assert "Gave up" in command.stderr


def test_signal_to_one_host_commits_and_the_others_continue(harness, etcd):
    agents = start_slow_job(harness, etcd, 3, min_host_count=2)
    start = harness.wait_for_event("training_started", host_count=3)
    leaving = agents.pop(harness.get_coordinator_name())
    leaving.process.terminate()
    assert leaving.get_summary(75)["stop_reason"] == "signal"
    restart = wait_for_next_generation(harness, start, 2)
    assert restart["step"] == harness.read_events("training_paused")[-1]["step"]
    assert finish_job(harness, agents)["recovery_count"] == 0


@pytest.mark.parametrize(
    "is_coordinator",
    [
        False,
        pytest.param(
            True, marks=pytest.mark.xfail(raises=AssertionError, strict=True, reason="README.md")
        ),
    ],
)
def test_host_that_is_lost_during_a_join_counts_as_a_recovery(harness, etcd, is_coordinator):
    options = {"command": "Restore", "is_repeated": True, "after_rule": "join"}
    harness.faults.add_rule("restore", "cluster.command", "block", **options)
    agents = start_slow_job(harness, etcd, 2)
    harness.faults.mark_fired("join")
    harness.start_agent("c", etcd, 2)
    harness.wait_for_fault("restore")
    (name,) = (name for name in "ab" if (name == harness.get_coordinator_name()) == is_coordinator)
    agents[name].kill()
    harness.faults.release("restore")
    generation = harness.wait_for_event("training_started", host="c")["generation"]

    def fetch_later_status():
        status = fetch_job_status(etcd)
        return status if status.generation >= generation else None

    assert wait_until(fetch_later_status, "the next generation's status").recovery_count == 1


def test_restart_after_stop_does_not_need_min_hosts(harness, etcd):
    agents = start_slow_job(harness, etcd, 4)
    run_control_command(harness, etcd, "stop")
    steps = {agent.get_summary(75)["committed_step"] for agent in agents.values()}
    run_control_command(harness, etcd, "resume")
    agents = start_agents(harness, etcd, 3, min_host_count=4)
    start = harness.wait_for_event("training_started", host_count=3)
    assert {start["step"]} == steps
    agents["d"] = harness.start_agent("d", etcd, 4)
    wait_for_next_generation(harness, start, 4)
    assert finish_job(harness, agents)["recovery_count"] == 0


@pytest.mark.parametrize("action", ["block", "kill", "lose_reply"])
def test_training_continues_during_a_preload_and_after_its_failure(harness, etcd, action):
    harness.faults.add_rule("preload", "cluster.preload", action)
    agents = start_slow_job(harness, etcd, 2)
    start, joining = get_latest_start(harness), harness.start_agent("c", etcd, 2)
    harness.wait_for_fault("preload")
    step = harness.read_events("step_committed")[-1]["step"]
    harness.wait_for_event("step_committed", lambda event: event["step"] > step)
    harness.faults.release("preload")
    if action != "kill":
        agents["c"] = joining
        wait_for_next_generation(harness, start, 3)
    if action == "block":
        (stop,) = harness.read_events("stop_requested")
        assert harness.read_events("shards_preloaded")[-1]["time"] < stop["time"]
    assert finish_job(harness, agents)["recovery_count"] == 0


def test_worker_that_stops_before_its_first_task_is_replaced(harness, etcd):
    harness.faults.add_rule("stop", "worker.task", "pause", task="run_engine", worker_index=1)
    agents = start_slow_job(harness, etcd, 1, "--workers", 2, "--host-timeout", 4)
    pid = harness.wait_for_fault("stop")
    assert f"{pid} has been stopped" in harness.wait_for_event("training_paused")["reason"]
    assert finish_job(harness, agents)["recovery_count"] == 1


def test_loss_of_the_etcd_leader_causes_no_recovery(harness, tmp_path):
    if not shutil.which("etcd"):
        pytest.skip("etcd is not installed")
    with start_etcd(tmp_path / "etcd", 3) as etcd:
        agents = start_slow_job(harness, etcd, 3)
        etcd.kill_member(etcd.get_leader_index())
        assert finish_job(harness, agents)["recovery_count"] == 0


@pytest.mark.parametrize("corruption", ["emptied", "restored", "deleted keys"])
def test_etcd_that_loses_its_records_loses_no_commit(harness, etcd, tmp_path, corruption):
    agents = start_slow_job(harness, etcd, 3)
    data_directory, backup_directory = etcd.directory / "member0", tmp_path / "backup"
    etcd.kill_member(0)
    shutil.copytree(data_directory, backup_directory)
    etcd.start_member(0)
    harness.wait_for_event("step_committed", step=12)
    start = get_latest_start(harness)
    if corruption == "deleted keys":
        with contextlib.closing(EtcdStore(etcd.urls)) as store:
            store.transact({}, {}, list(store.list_prefix(JobMetadata(store, JOB_ID).prefix)))
    else:
        etcd.kill_member(0)
        shutil.rmtree(data_directory)
        if corruption == "restored":
            backup_directory.rename(data_directory)
        etcd.start_member(0)
    assert wait_for_next_generation(harness, start, 3)["step"] >= 12
    finish_job(harness, agents)


def test_coordinator_that_resumes_after_its_replacement_cannot_commit(harness, etcd):
    harness.write_job(300)
    harness.add_step_delay()
    harness.faults.add_rule(
        "pause", "metadata.before_write", "pause", operation="head", skip_count=2
    )
    agents = start_agents(harness, etcd, 4, "--host-timeout", 4)
    pid = harness.wait_for_fault("pause")
    start = wait_for_next_generation(harness, get_latest_start(harness), 3)
    assert start["step"] == 4
    harness.wait_for_event("step_committed", step=12)
    os.kill(pid, signal.SIGCONT)
    assert wait_for_next_generation(harness, start, 4)["step"] >= 12
    finish_job(harness, agents)


def test_hosts_that_reply_to_a_hung_coordinator_join_the_next_generation(harness, etcd):
    harness.write_job()
    harness.faults.add_rule("reply", "cluster.command", "block", is_repeated=True, command="Begin")
    agents = start_agents(harness, etcd, 4, "--host-timeout", 4)
    harness.wait_for_fault("reply")
    coordinator = agents.pop(harness.get_coordinator_name())
    coordinator.process.send_signal(signal.SIGSTOP)
    harness.faults.release("reply")
    agents["e"] = harness.start_agent("e", etcd, 4, "--host-timeout", 4)
    assert harness.wait_for_event("training_started")["host_count"] >= 3
    reasons = [event["reason"] for event in harness.read_events("training_paused")]
    assert not any("has not ended" in reason for reason in reasons)
    finish_job(harness, agents)


def test_hosts_of_another_job_are_refused(harness, etcd, tmp_path):
    agents = start_slow_job(harness, etcd, 2, "--host-timeout", 4)
    shutil.copytree(
        harness.state_directory / "a",
        harness.state_directory / "copy",
        ignore=shutil.ignore_patterns("commits", "*.jsonl", "status*"),
    )
    (harness.state_directory / "other").mkdir()
    (harness.state_directory / "other" / "identity.json").write_text(
        '{"job_id":"old","disk_id":"0"}'
    )
    other_data = shutil.copytree(harness.job_path.parent, tmp_path / "other-data")
    (other_data / "train" / "part-00001.parquet").unlink()
    refused = {
        "optimizer.dense.lr": harness.start_agent("lr", etcd, 2, "--set", "optimizer.dense.lr=0.5"),
        "training.max_steps": harness.start_agent(
            "steps", etcd, 2, "--set", "training.max_steps=9"
        ),
        "part-00001.parquet": harness.start_agent(
            "data", etcd, 2, job_path=other_data / "job.toml"
        ),
        "disk identity": harness.start_agent("copy", etcd, 2, "--host-timeout", 4),
        "belongs to the job 'old'": harness.start_agent("other", etcd, 2),
        "locked": harness.start_agent("a", etcd, 2),
    }
    for expected_text, command in refused.items():
        assert expected_text in command.wait_for_exit(2).stderr.splitlines()[-1]
    assert {event["host"] for event in harness.read_events("training_started")} == {"a", "b"}
    finish_job(harness, agents)


MODEL_SOURCE = """
import torch

class Model(torch.nn.Module):
    def __init__(self, spec):
        super().__init__()
        self.linear = torch.nn.Linear(spec.padded_width, 1)

    def forward(self, dense, embeddings):
        return SCALE * self.linear(embeddings.get_padded()).squeeze(1)
"""


def test_host_with_other_model_code_is_refused(harness, etcd, tmp_path):
    harness.write_job(300, model={"factory": "user_model:Model"})
    other_directory = shutil.copytree(harness.job_path.parent, tmp_path / "other")
    (harness.job_path.parent / "user_model.py").write_text(f"SCALE = 1.0{MODEL_SOURCE}")
    (other_directory / "user_model.py").write_text(f"SCALE = 1.5{MODEL_SOURCE}")
    harness.add_step_delay()
    agents = start_agents(harness, etcd, 1)
    harness.wait_for_event("training_started")
    command = harness.start_agent("b", etcd, 1, job_path=other_directory / "job.toml")
    assert "model code" in command.wait_for_exit(2).stderr
    finish_job(harness, agents)


def test_metrics_and_health(harness, etcd):
    [address] = reserve_addresses(1)
    agents = start_slow_job(harness, etcd, 1, "--metrics-address", address)
    with httpx.Client(base_url=f"http://{address}", trust_env=False) as client:
        assert client.get("/healthz").status_code == 200
        assert "committed_step" in client.get("/metrics").text
    finish_job(harness, agents)
