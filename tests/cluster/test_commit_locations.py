"""`commit.url` that is new, missing on a host, or used by another run."""

import contextlib
import shutil
import subprocess
import time

import pytest
from msgspec.structs import replace

from shardembed.checkpoint.format.records import CommitHead, Piece, StoredFile
from shardembed.checkpoint.object_store import open_store
from shardembed.checkpoint.redundancy.retention import write_head
from shardembed.checkpoint.shared_location import LocationView
from shardembed.cluster.common.location_checks import LocationReport
from shardembed.cluster.coordinator.generation.location_survey import select_location_id
from shardembed.cluster.coordinator.hosts.exclusions import exclude_other_locations
from shardembed.cluster.coordinator.observation import AgentView, select_ready
from shardembed.config.loader import load_job
from shardembed.errors import InvalidInputError, InvalidJobError
from shardembed.export_format.index import InvalidExportError
from shardembed.launcher import job_ids
from shardembed.launcher.local_cluster import read_job_id
from shardembed.reference.trainer import run_reference
from shardembed.telemetry.status import read_latest_status
from tests.support.checkpoints import read_latest_head
from tests.support.clusters import JobHarness, wait_until
from tests.support.etcd import start_etcd

UNSHARE_COMMAND = ("unshare", "--map-root-user", "--mount")


@pytest.fixture
def url(tmp_path):
    return tmp_path / "shared"


@pytest.fixture
def other(tmp_path):
    with contextlib.closing(JobHarness(tmp_path / "other")) as harness:
        yield harness


@pytest.mark.parametrize(
    ("location_ids", "head_id", "expected"), [("xzzy", "", "z"), ("yyx", "x", "x"), ("yx", "", "y")]
)
def test_location_with_the_commits_or_with_most_hosts_is_used(location_ids, head_id, expected):
    reports = [LocationReport(key, key == head_id) for key in (None, None, None, *location_ids)]
    assert select_location_id(reports) == expected


@pytest.mark.parametrize(
    ("location_ids", "expected"), [("xy", "aef"), ("zy", "bcdef"), ("z", "abcdef")]
)
def test_hosts_without_the_recorded_id_are_left_out_if_one_has_it(location_ids, expected):
    views = {"a": ("x",), "b": ("y",), "c": ("y",), "d": (None, "x"), "e": ()}
    agents = [AgentView(agent_id=n, name=n, location=LocationView(*views[n])) for n in views]
    agents.append(
        AgentView(agent_id="f", name="f", location=LocationView("w"), fingerprint="other")
    )
    ready = select_ready(exclude_other_locations(agents, location_ids))
    assert "".join(agent.name for agent in ready) == expected


def test_host_without_the_mount_is_named_and_joins_once_it_has_it(harness, etcd, url, tmp_path):
    if not shutil.which("unshare") or subprocess.run([*UNSHARE_COMMAND, "true"]).returncode:
        pytest.skip("needs a mount namespace")
    harness.write_job(300, commit={"interval_steps": 4, "url": str(url)})
    harness.add_step_delay()
    first = harness.start_agent("a", etcd, 1)
    harness.wait_for_event("step_committed", step=4)
    # The directory is hidden from the agent until `trigger_path` exists.
    trigger_path = tmp_path / "unmount"
    script = (
        'mount -t tmpfs none "$1" || exit; '
        '(until [ -e "$2" ]; do sleep 0.1; done; umount -l "$1") & shift 2; exec "$@"'
    )
    prefix = (*UNSHARE_COMMAND, "sh", "-c", script, "sh", url, trigger_path)
    second = harness.start_agent("b", etcd, 1, command_prefix=prefix)
    event = harness.wait_for_event("waiting", lambda event: "b: commit.url" in event["reason"])
    harness.wait_for_event("step_committed", lambda commit: commit["time"] > event["time"])

    def is_host_named():
        hosts = read_latest_status([harness.state_directory / "a"]).hosts
        states = [(host.host_index, "commit.url" in host.waiting_for) for host in hosts]
        return states == [(0, False), (None, True)]

    wait_until(is_host_named, "the status file, which is written after the events")
    trigger_path.touch()
    harness.wait_for_event("training_started", host_count=2)
    harness.faults.release("delay")
    harness.check_result(first)
    harness.check_result(second)
    harness.start_command("verify", url).wait_for_exit()


def test_finished_job_stores_its_whole_commit_at_a_new_url(harness, url):
    harness.write_job(8)
    harness.start_train(1).wait_for_exit()
    harness.check_result(harness.start_train(1, f"--set=commit.url={url}"))
    shutil.rmtree(harness.state_directory)
    harness.start_command("verify", url).wait_for_exit()
    assert read_latest_head(url).model_digest == harness.reference[0]["model_digest"]


def test_verify_reads_the_url_to_which_a_finished_job_was_copied(harness, url, tmp_path):
    harness.write_job(4, commit={"url": str(old_url := tmp_path / "old")})
    harness.start_train(1).wait_for_exit()
    shutil.copytree(old_url, url, dirs_exist_ok=True)
    harness.check_result(harness.start_train(1, f"--set=commit.url={url}"))
    shutil.rmtree(old_url)
    harness.start_command("verify", harness.state_directory).wait_for_exit()
    max(url.glob("*-h0-*")).unlink()
    harness.start_command("verify", harness.state_directory).wait_for_exit(1)


def test_status_omits_a_head_that_has_not_reached_the_url(harness, url):
    harness.write_job(12, commit={"interval_steps": 4, "url": str(url)})
    harness.faults.add_rule("head", "metadata.after_write", "delay", operation="head", skip_count=2)
    options = {"path": "-head", "is_repeated": True, "after_rule": "head"}
    harness.faults.add_rule("outage", "commit.rename", "reply_503", **options)
    command = harness.start_train(1)
    harness.wait_for_event(
        "phase_started", lambda _: len(harness.read_events("phase_started", phase="planning")) > 3
    )
    status = read_latest_status([harness.state_directory / "host-0"])
    assert status.committed_step == read_latest_head(url).step == 4
    harness.faults.release("outage")
    harness.check_result(command)


def test_url_of_another_run_with_the_same_id_is_refused(harness, other, url):
    harness.write_job(12, commit={"interval_steps": 12})
    for job in (harness, other):
        job.use_released_job_id()
    other.job_path, url_option = harness.job_path, f"--set=commit.url={url}"
    other.start_train(
        1, "--set=training.max_steps=4", "--set=commit.interval_steps=1"
    ).get_summary()
    other.start_train(1, "--set=training.max_steps=5", url_option).get_summary()
    harness.start_train(1).wait_for_exit()
    assert "of another run" in harness.start_train(1, url_option).wait_for_exit(2).stderr
    assert read_latest_head(url).step == 5
    harness.check_result(harness.start_train(1))
    assert harness.read_events("training_started")[-1]["step"] == 12


def test_jobs_that_end_at_other_steps_keep_their_own_commits(harness, other, url):
    harness.write_job(12, commit={"interval_steps": 4, "url": str(url)})
    other.job_path = harness.job_path
    harness.start_train(2, "--set=training.max_steps=8").wait_for_exit()
    other.check_result(other.start_train(1))
    assert other.read_events("training_started")[0]["step"] == 8
    expected_ids = [read_job_id(each.state_directory) for each in (harness, other)]
    assert [read_latest_head(url, job_id).step for job_id in expected_ids] == [8, 12]
    harness.start_command("verify", url, "--job-id", expected_ids[0]).wait_for_exit()
    chosen_ids = [
        job_ids.choose_job_id(load_job(harness.job_path, overrides), str(url))
        for overrides in (["training.max_steps=8"], [], ["training.max_steps=4"])
    ]
    assert chosen_ids[:2] == expected_ids and read_latest_head(url, chosen_ids[2]) is None


def test_copy_without_later_commits_is_resumed_only_by_its_own_job(harness, url):
    harness.write_job(12, commit={"url": str(url)})
    harness.start_train(1, "--set=training.max_steps=8").wait_for_exit()

    def choose_job_id(max_steps):
        job = load_job(harness.job_path, [f"training.max_steps={max_steps}"])
        return job_ids.choose_job_id(job, str(url))

    expected_ids = [read_job_id(harness.state_directory), choose_job_id(9), choose_job_id(10)]
    assert len(set(expected_ids)) == 3
    named_job = load_job(harness.job_path, ["training.max_steps=8", "training.run_name=other"])
    assert read_latest_head(url, job_ids.choose_job_id(named_job, str(url))) is None
    assert [choose_job_id(max_steps) for max_steps in (8, 9, 10)] == expected_ids


def test_job_is_resumed_only_while_its_warm_start_or_result_is_at_the_path(harness, url):
    harness.write_job(8, commit={"url": str(url)})
    base = str(harness.directory / "base")
    run_reference(load_job(harness.job_path, ["seed=2", "training.max_steps=0"]), base)
    harness.start_train(1, f"--set=warm_start.path={base}").wait_for_exit()
    job = load_job(harness.job_path, [f"warm_start.path={base}"])

    def is_resumed():
        job_id = job_ids.choose_job_id(job, str(url))
        return job_id == read_job_id(harness.state_directory)

    assert is_resumed()
    index_path = harness.directory / "base/model.json"
    content = index_path.read_bytes()
    index_path.write_bytes(content[:100])
    assert is_resumed()
    index_path.write_bytes(content)
    run_reference(load_job(harness.job_path, ["seed=3", "training.max_steps=0"]), base)
    assert not is_resumed()
    index_path.write_bytes(content[:100])
    with pytest.raises(InvalidExportError, match="not a valid export index"):
        is_resumed()
    shutil.rmtree(base)
    assert is_resumed()
    shutil.copytree(harness.output_directory, base)
    assert is_resumed()


def test_head_without_files_of_an_earlier_release_blocks_no_job(harness, url):
    harness.write_job(8, commit={"url": str(url)})
    head = CommitHead(
        job_id="local",
        sequence=3,
        generation=1,
        step=4,
        sample_count=128,
        model_digest="",
        time=0,
        manifest=StoredFile(1, 0, 0, (Piece("manifest", "127.0.0.1:1"),)),
    )
    write_head(open_store(str(url)), head)
    arguments = (load_job(harness.job_path), str(url))
    assert job_ids.choose_job_id(*arguments).startswith("local-")
    # This release stores no head before its files, so these have been lost.
    write_head(open_store(str(url)), replace(head, run_id="a"))
    with pytest.raises(InvalidInputError, match="manifest is missing"):
        job_ids.choose_job_id(*arguments)


@pytest.mark.parametrize("clock_offset_seconds", [-3600, 3600])
def test_lease_does_not_depend_on_the_holders_clock(url, monkeypatch, clock_offset_seconds):
    store = open_store(str(url))
    expiry_time = int(time.time()) + clock_offset_seconds
    name_prefix = f"lease-{job_ids.get_job_tag('job')}-t"
    store.publish_file(f"{name_prefix}{expiry_time}-00", b"")

    def renew_lease(seconds):
        store.publish_file(f"{name_prefix}{expiry_time + 3}-00", b"")

    with monkeypatch.context() as patch, contextlib.ExitStack() as stack:
        patch.setattr(job_ids.time, "sleep", renew_lease)
        with pytest.raises(InvalidJobError, match="is running with another state directory"):
            stack.enter_context(job_ids.JobLease(str(url), "job", url).acquire_lease())
    monkeypatch.setattr(job_ids, "LEASE_SECONDS", 1)
    with job_ids.JobLease(str(url), "job", url).acquire_lease():
        assert not list(url.glob("lease-*-00"))


def test_refused_agent_of_a_second_etcd_cluster_fences_nobody(harness, other, etcd, url, tmp_path):
    harness.write_job(16, commit={"interval_steps": 4, "url": str(url)})
    other.job_path = harness.job_path
    harness.add_step_barrier(6)
    first = harness.start_agent("a", etcd, 1)
    harness.wait_for_event("step_committed", step=4)
    with start_etcd(tmp_path / "other-etcd") as other_etcd:
        assert (
            "seed" in other.start_agent("b", other_etcd, 1, "--set=seed=2").wait_for_exit(2).stderr
        )
    harness.faults.release("barrier")
    harness.check_result(first)


def test_agents_of_a_second_etcd_cluster_fence_the_first(harness, other, etcd, url, tmp_path):
    harness.write_job(16, commit={"interval_steps": 4, "url": str(url)})
    other.job_path = harness.job_path
    harness.add_step_barrier(6)
    first = harness.start_agent("a", etcd, 1)
    harness.wait_for_event("step_committed", step=4)
    # The second run has written no commit file that would reveal it.
    other.faults.add_rule("restore", "cluster.phase", "block", phase="restoring")
    with start_etcd(tmp_path / "other-etcd") as other_etcd:
        second = other.start_agent("b", other_etcd, 1)
        other.wait_for_fault("restore")
        harness.faults.release("barrier")
        assert "A later run has resumed the job" in first.wait_for_exit(2).stderr
        assert harness.read_events("step_committed")[-1]["step"] == 4
        other.faults.release("restore")
        other.check_result(second)
    harness.check_result(harness.start_agent("c", etcd, 1))
    harness.start_command("verify", url).wait_for_exit()
