"""The status of `train` when an agent restarts just as the job ends."""

import time
from types import SimpleNamespace
from unittest.mock import Mock

from shardembed.launcher.local_cluster import Launcher, LocalCluster
from shardembed.telemetry.status import JobStatus, write_status


def test_status_of_the_ended_job_outranks_that_of_a_restarted_agent(tmp_path):
    hosts = [SimpleNamespace(name=name, directory=tmp_path / name, process=None) for name in "ab"]
    cluster = LocalCluster(host_count=2, worker_count=1, state_directory=tmp_path)
    launcher = Launcher(cluster, hosts, Mock(job_id="job"), lambda _: None)
    statuses = [
        JobStatus(job_id="job", time=time.time() + 1, phase="finished", recovery_count=1),
        JobStatus(job_id="job", time=time.time() + 2, waiting_for="workers are starting"),
    ]
    for host, status in zip(hosts, statuses, strict=True):
        host.directory.mkdir()
        write_status(host.directory, status)
    launcher._update_status()
    assert (launcher.status.phase, launcher.status.recovery_count) == ("finished", 1)
