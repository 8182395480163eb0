"""Model code that affects the processes from which workers are forked."""

import contextlib
import os
import signal

import psutil
import pytest

from tests.support.clusters import JobHarness, wait_until

ACCELERATOR_SOURCE = """
from torch.utils import backend_registration
from tests.support.mixing_models import ConfigurableModel, compute_squared_error

# Autograd treats this backend's one device like a GPU.
backend_registration._setup_privateuseone_for_python_backend()
"""
BLOCKING_SOURCE = """
import ctypes, os, pathlib

def block_forever(*arguments):
    pathlib.Path(__file__).with_name(f"{os.getpid()}.pid").touch()
    ctypes.PyDLL(None).pause()  # Holds the GIL.
"""


@pytest.fixture
def job_harness(tmp_path):
    with contextlib.closing(JobHarness(tmp_path)) as harness:
        yield harness


@pytest.mark.parametrize(
    "model",
    [
        {"factory": "ranker:ConfigurableModel"},
        {"loss": "ranker:compute_squared_error", "raw_outputs": ["label"]},
        {"loss": "ranker:compute_squared_error", "raw_outputs": ["label"], "name": "dlrm"}
        | {"execution": "compiled"},
    ],
)
def test_workers_run_backward_passes_with_an_accelerator_visible(job_harness, model):
    job_harness.write_job(step_count=4, model=model)
    job_harness.job_path.with_name("ranker.py").write_text(ACCELERATOR_SOURCE)
    reference = job_harness.start_command("reference", job_harness.job_path)
    summary = job_harness.start_train(1, worker_count=2).get_summary()
    assert summary["model_digest"] == reference.get_summary()["model_digest"]


@pytest.mark.parametrize("setting", ["factory", "loss"])
def test_process_in_model_code_exits_when_the_launcher_is_killed(job_harness, setting):
    job_harness.write_job(step_count=4, model={setting: "ranker:block_forever", "raw_outputs": []})
    directory = job_harness.job_path.parent
    (directory / "ranker.py").write_text(BLOCKING_SOURCE)
    command = job_harness.start_train(1)
    pid_path = wait_until(lambda: next(directory.glob("*.pid"), None), "the model code to block")
    process = psutil.Process(int(pid_path.stem))

    def has_exited():
        with contextlib.suppress(psutil.NoSuchProcess):
            return process.status() == psutil.STATUS_ZOMBIE
        return True

    os.kill(command.process.pid, signal.SIGKILL)
    try:
        assert wait_until(has_exited, "the blocked process to exit")
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
