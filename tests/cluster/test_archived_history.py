"""A host of a longer history returns after the only spare has archived its part of that history."""

import contextlib

from shardembed.launcher.control import fetch_status
from shardembed.metadata.etcd import EtcdStore
from tests.cluster.test_reported_steps import delete_records
from tests.support.clusters import JOB_ID, TOKEN, wait_until


def test_returning_host_resumes_with_the_archived_pieces_of_a_spare(harness, etcd):
    harness.write_job(24)
    for names, step_count in (("abcd", 16), ("e", 4)):
        options = (f"--set=training.max_steps={step_count}", "--output", harness.directory / names)
        for agent in [harness.start_agent(name, etcd, len(names), *options) for name in names]:
            agent.wait_for_exit()
        delete_records(etcd)
    election_count = len(harness.read_events("coordinator_elected"))
    leaving_agent = harness.start_agent("e", etcd, 2)
    spare = harness.start_agent("d", etcd, 1, "--workers=0")
    wait_until(lambda: harness.read_events("coordinator_elected")[election_count:], "an election")
    with contextlib.closing(EtcdStore(etcd.urls)) as store:
        wait_until(lambda: len(fetch_status(store, JOB_ID, TOKEN).hosts) == 2, "both heartbeats")
    leaving_agent.process.terminate()
    leaving_agent.wait_for_exit(75)
    assert harness.read_events("history_archived", host="d", step=16)
    spare.kill()
    harness.start_agent("d", etcd, 1, "--workers=0")
    harness.check_result(harness.start_agent("c", etcd, 1, "--wait-timeout=60"))
    assert harness.read_events("training_started")[-1]["step"] == 16
