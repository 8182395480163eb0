"""A host with the state directory of another job with the same job ID joins a running job."""

import contextlib
import json

import pytest

from shardembed.cluster.common.job_metadata import JobMetadata
from shardembed.config.loader import load_job
from shardembed.metadata.etcd import EtcdStore
from shardembed.reference.trainer import run_reference
from shardembed.telemetry.status import read_latest_status
from tests.cluster.test_reported_steps import delete_records
from tests.support.checkpoints import read_latest_head
from tests.support.clusters import JOB_ID, wait_until


@pytest.mark.parametrize("difference", ["warm_start", "seed", "no_manifest", "max_steps"])
def test_host_of_another_job_joins_and_keeps_its_files(harness, etcd, difference):
    harness.write_job(24)
    base, stale_directory = str(harness.directory / "base"), harness.state_directory / "stale"
    settings = ["training.max_steps=16", f"warm_start.path={base}"]
    options = [f"--set={setting}" for setting in settings]
    stale_setting = {"seed": "seed=9", "max_steps": "training.max_steps=20"}.get(difference)
    run_reference(load_job(harness.job_path, ["seed=2"]), base)
    stale_options = [*options, "--output", harness.directory / "stale-output"]
    stale_options += [f"--set={stale_setting}"] if stale_setting else []
    harness.start_agent("stale", etcd, 1, *stale_options).wait_for_exit()
    stale_head = read_latest_head(stale_directory)
    if difference == "no_manifest":
        for piece in stale_head.manifest.pieces:
            (stale_directory / "commits" / piece.name).unlink()
    stale_names = {path.name for path in (stale_directory / "commits").glob("*-c*")}
    if not stale_setting:
        run_reference(load_job(harness.job_path, ["seed=3"]), base)
    expected_directory = harness.directory / "expected"
    run_reference(load_job(harness.job_path, settings), str(expected_directory))
    expected_digest = json.loads((expected_directory / "model.json").read_text())["summary"][
        "model_digest"
    ]

    delete_records(etcd)
    harness.faults.add_rule("barrier", "cluster.step", "block", step=6, is_repeated=True)
    member = harness.start_agent("member", etcd, 1, *options)
    harness.wait_for_event("step_committed", host="member", step=4)
    member.kill()
    # The next generation has both hosts.
    harness.faults.add_rule("start", "cluster.control_loop", "block", is_repeated=True)
    agents = [harness.start_agent(name, etcd, 2, *options) for name in ("stale", "member")]
    with contextlib.closing(EtcdStore(etcd.urls)) as store:
        wait_until(lambda: len(JobMetadata(store, JOB_ID).list_members()) >= 2, "both agents")
    harness.faults.release("start")
    harness.wait_for_event("history_archived")
    (event,) = harness.read_events("history_archived")
    assert (event["host"], event["step"]) == ("stale", stale_head.step)
    # The commit that adds the new host's redundancy can have any step up to the barrier.
    own_steps = (4, 5, 6)
    wait_until(lambda: read_latest_status([stale_directory]).committed_step in own_steps, "status")

    # The step that the other job has reported is no lower bound, in any later generation.
    agents[1].kill()
    harness.faults.release("barrier")
    agents[1] = harness.start_agent("member", etcd, 2, *options)
    for agent in agents:
        assert agent.get_summary()["model_digest"] == expected_digest
    assert stale_names <= {path.name for path in stale_directory.glob("commits/history-*/*")}
