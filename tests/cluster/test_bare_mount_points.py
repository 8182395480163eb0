"""Hosts that each have a bare mount point do not share one directory."""

import contextlib
import re
import shutil
import subprocess
from dataclasses import replace

import pytest

from shardembed.checkpoint.shared_location import LocationView
from shardembed.cluster.common.job_metadata import JobMetadata
from shardembed.cluster.common.messages import FENCE_CHECK_NAME, StorageCheck
from shardembed.cluster.coordinator.hosts.exclusions import Exclusions, exclude_other_locations
from shardembed.cluster.coordinator.state import CoordinatorState
from shardembed.cluster.coordinator.store_watcher import StoreSnapshot
from shardembed.metadata.embedded import EmbeddedStore
from tests.cluster.test_decisions import POLICY, observe
from tests.cluster.test_host_exclusions import SHORT_TIMEOUT, UNSHARE_COMMAND
from tests.cluster.test_member_choice import build_heartbeat, build_registry
from tests.support.clusters import wait_until
from tests.support.job_control import delete_records
from tests.support.nights import JobSequence


def test_majority_without_the_mount_of_commit_url_does_not_exclude_the_mounted_hosts():
    mounted_names, names = "ab", "abcde"
    location_ids = {name: "shared" if name in mounted_names else name for name in names}
    changes = {name: {"location": LocationView(location_ids[name])} for name in names}
    heartbeats = [
        build_heartbeat(
            name,
            fingerprint="job",
            storage_checks={
                "commit.url": StorageCheck("", 9),
                FENCE_CHECK_NAME: StorageCheck("" if name in mounted_names else "missing", 9),
            },
        )
        for name in names
    ]
    agents = exclude_other_locations(observe(names, changes).agents, ["shared"])
    agents = Exclusions().mark_agents(agents, heartbeats, replace(POLICY, required_host_count=1), 0)
    usable_names = [a.name for a in agents if not (a.has_other_location or a.is_backing_off)]
    assert usable_names == list(mounted_names)


def test_majority_without_the_mount_of_the_output_does_not_exclude_the_mounted_hosts(harness, etcd):
    def list_output_resignations():
        events = harness.read_events("coordinator_resigned")
        return [e for e in events if e["host"] in "ab" and "its --output" in e["reason"]]

    if not shutil.which("unshare") or subprocess.run([*UNSHARE_COMMAND, "true"]).returncode:
        pytest.skip("cannot create a mount namespace")
    harness.write_job(4, commit={"url": str(harness.directory / "commits")})
    harness.output_directory.mkdir()
    script = 'mount -t tmpfs none "$0" && exec "$@"'
    unmounted_prefix = (*UNSHARE_COMMAND, "sh", "-c", script, harness.output_directory)
    agents = []
    for name in "abcde":
        prefix = () if name in "ab" else unmounted_prefix
        agents.append(harness.start_agent(name, etcd, 5, *SHORT_TIMEOUT, command_prefix=prefix))
        harness.wait_for_event("coordinator_elected")
    wait_until(
        lambda: list_output_resignations() or agents[0].process.poll() is not None,
        "a resignation or the end of the job",
    )
    assert not list_output_resignations()
    harness.check_result(agents[0])


@pytest.mark.parametrize("name", ["model", "base", "commits"])
def test_first_coordinator_without_a_mount_does_not_create_the_run(harness, etcd, name):
    if not shutil.which("unshare") or subprocess.run([*UNSHARE_COMMAND, "true"]).returncode:
        pytest.skip("cannot create a mount namespace")
    nights = JobSequence(harness.directory, export={"max_log_loss_increase": "off"})
    nights.run_night(sample_count=256)
    shutil.copytree(harness.output_directory, harness.directory / "base")
    (url := harness.directory / "commits").mkdir()
    min_host_count = 3 if name == "commits" else 4  # Without that mount, a host cannot train.
    harness.job_path = nights.write_job(
        sample_count=256, warm_start={"path": "base"}, commit={"url": str(url)}
    )
    script = 'mount -t tmpfs none "$0" && exec "$@"'
    prefix = (*UNSHARE_COMMAND, "sh", "-c", script, harness.directory / name)
    harness.start_agent("a", etcd, min_host_count, *SHORT_TIMEOUT, command_prefix=prefix)
    harness.wait_for_event("coordinator_elected")
    agents = [harness.start_agent(each, etcd, min_host_count, *SHORT_TIMEOUT) for each in "bcd"]
    assert agents[0].get_summary()["model_digest"] == nights.read_published_digest()
    assert harness.read_events("coordinator_resigned", host="a")


def test_survey_of_only_bare_mount_points_does_not_exclude_later_hosts(harness, etcd):
    if not shutil.which("unshare") or subprocess.run([*UNSHARE_COMMAND, "true"]).returncode:
        pytest.skip("cannot create a mount namespace")
    (url := harness.directory / "commits").mkdir()
    harness.write_job(12, commit={"url": str(url), "interval_steps": 4})
    prefix = (*UNSHARE_COMMAND, "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', url)
    harness.start_agent("first", etcd, 1, "--set=training.max_steps=4").wait_for_exit()
    delete_records(etcd)
    for name in "ab":
        harness.start_agent(name, etcd, 2, *SHORT_TIMEOUT, command_prefix=prefix)
    harness.wait_for_event("waiting", lambda event: "same location as on" in event["reason"])
    agents = [harness.start_agent(name, etcd, 2, *SHORT_TIMEOUT) for name in "cd"]
    harness.check_result(agents[0])
    assert harness.read_events("training_started", host="c")[0]["step"] == 4


def test_rerun_of_a_trained_job_exports_nothing_below_a_bare_mount_point(harness):
    if not shutil.which("unshare") or subprocess.run([*UNSHARE_COMMAND, "true"]).returncode:
        pytest.skip("cannot create a mount namespace")
    harness.write_job(4)
    (output := harness.output_directory).mkdir()
    prefix = (*UNSHARE_COMMAND, "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', output)
    harness.start_train(1, command_prefix=prefix).wait_for_exit()
    rerun = harness.start_train(1)
    wait_until(lambda: "not mounted" in rerun.stderr or rerun.process.poll() is not None, "a wait")
    assert rerun.process.poll() is None and not (output / "model.json").exists()
    (output / "location.json").write_text(re.search(r'\{"location_id".*?\}', rerun.stderr)[0])
    harness.check_result(rerun)


def test_running_agents_identify_commit_url_for_an_emptied_store(tmp_path):
    registry, _ = build_registry("")
    views = {"a": LocationView("bare", expected_id="shared"), "b": LocationView("shared")}
    for name, view in views.items():
        registry.record_heartbeat(build_heartbeat(name, fingerprint="job", location=view), 0.0)
    state = CoordinatorState(registry, election_time=0.0, training_time=0.0)
    with contextlib.closing(EmbeddedStore(tmp_path / "metadata.sqlite")) as store:
        state.snapshot = StoreSnapshot(JobMetadata(store, "job").read_state(), frozenset(views))
    agents = state.observe_cluster("a", 0.0).agents
    assert [agent.name for agent in agents if agent.has_other_location] == ["a"]
