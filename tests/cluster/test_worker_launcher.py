"""The worker template starts before the agent has read the input's schema."""

import contextlib
import threading
from unittest.mock import Mock

import psutil
import pytest
from msgspec.structs import replace

from shardembed.cluster.agent import worker_launcher
from shardembed.cluster.common.settings import AgentSettings
from shardembed.data import dense_vectors
from shardembed.data.input_files.files import InputUnavailableError
from shardembed.models.execution.runner import DenseRunner
from tests.support.clusters import wait_until
from tests.support.jobs import create_job


def list_templates():
    templates = set()
    for child in psutil.Process().children():
        with contextlib.suppress(psutil.NoSuchProcess):
            if "shardembed.training.template_main" in child.cmdline():
                templates.add(child)
    return templates


@pytest.fixture
def waiting_launcher(tmp_path, monkeypatch):
    """Yield a launcher whose first read of the schema has failed, its job and its template."""
    job, has_failed = create_job(tmp_path), threading.Event()

    def add_dense_feature(job, on_progress):
        if not has_failed.is_set():
            has_failed.set()
            raise InputUnavailableError("Cannot reach the input")
        names = (*job.data.dense_features, "added")
        return replace(job, data=replace(job.data, dense_features=names))

    monkeypatch.setattr(dense_vectors, "expand_dense_vectors", add_dense_feature)
    settings = AgentSettings(
        job_id="job",
        name="",
        address="",
        state_directory=str(tmp_path),
        worker_count=1,
        min_host_count=1,
    )
    other_templates = list_templates()
    with contextlib.closing(
        worker_launcher.WorkerLauncher(job, settings, Mock(), True)
    ) as launcher:
        with pytest.raises(InputUnavailableError):
            launcher.start_workers(job, lambda: None)
        # The command line of a process is empty until its `exec` has finished.
        (template,) = wait_until(lambda: list_templates() - other_templates, "the template")
        yield launcher, job, template


@pytest.mark.parametrize("is_killed", [False, True])
def test_template_builds_the_model_of_the_expanded_job(waiting_launcher, is_killed):
    launcher, job, template = waiting_launcher
    if is_killed:
        template.kill()
    expanded_job, workers = launcher.start_workers(job, lambda: None)
    model = workers.describe_model()
    assert expanded_job.data.dense_features == (*job.data.dense_features, "added")
    assert template.is_running() != is_killed
    assert model.layout.tensors == DenseRunner(expanded_job).layout.tensors
    assert model.layout.tensors != DenseRunner(job).layout.tensors


def test_closed_launcher_ends_the_waiting_template(waiting_launcher):
    launcher, _, template = waiting_launcher
    launcher.close()
    assert not template.is_running()
