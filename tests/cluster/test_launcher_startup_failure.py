"""`train` ends at an agent's start-up error, even if it reads that agent's status first."""

import pytest

from shardembed import load_job, train
from shardembed.errors import InvalidInputError
from shardembed.launcher.local_cluster import Launcher


def test_failed_status_does_not_count_as_training(harness, monkeypatch):
    supervise_host = Launcher._supervise_host

    def read_status_before_exit(launcher, host):
        if host.process:
            host.process.wait()
            launcher._update_status()
            assert launcher.status.phase == "waiting"  # Other phases reset the wait timeout.
        assert host.start_count <= 1
        return supervise_host(launcher, host)

    monkeypatch.setattr(Launcher, "_supervise_host", read_status_before_exit)
    harness.write_job(4)
    job = load_job(harness.job_path, ["data.eval=absent.parquet"])
    with pytest.raises(InvalidInputError, match="No input file matches"):
        train(job, state_dir=harness.state_directory)
