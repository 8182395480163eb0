"""The short form of the simulation. Its exit status covers P1 and P5."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not installed")


def run_simulation(directory, *faults):
    command = [sys.executable, "-m", "tests.simulation", directory, "--agents=16", "--seed=1"]
    command += ["--coordinator-hosts=3", "--step-seconds=0.25", "--commit-seconds=2"]
    result = subprocess.run(
        [*command, "--faults", *faults],
        cwd=Path(__file__).parents[2],
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    _, *reports = map(json.loads, result.stdout.splitlines())
    assert len(reports) == len(faults)
    return reports


def test_one_generation_outlives_its_coordinators_and_their_links(tmp_path):
    faults = ("isolate-standby+coordinator", "coordinator-links", "suspend-coordinator")
    reports = run_simulation(tmp_path, *faults)
    assert [len(report["elected"]) for report in reports] == [1, 0, 1]
    assert not any(each["new_generation_count"] or each["replayed_step_count"] for each in reports)


def test_training_resumes_with_broken_links_between_members(tmp_path):
    first, _ = run_simulation(tmp_path, "member-links", "destroy+planning+coordinator")
    assert first["host_count"] == 11  # One host of each broken pair is left out.


def test_training_resumes_after_each_fault_of_a_random_schedule(tmp_path):
    run_simulation(tmp_path, "power", "sigterm", "random", "random")
