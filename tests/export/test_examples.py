"""The Slurm script and the Kubernetes arguments start real agents."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest
import typer.main

from shardembed.cli.main import app
from shardembed.config.loader import load_job
from shardembed.errors import InvalidJobError, JobStoppedError
from shardembed.export_format.inspection import verify_export
from shardembed.reference.trainer import run_reference
from shardembed.telemetry.outcome import Outcome
from shardembed.telemetry.summary import Summary
from tests.support.etcd import reserve_addresses, start_etcd
from tests.support.jobs import write_job

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"
# The name of each node is its address.
SLURM_COMMANDS = {
    "sinfo": 'echo "${3#--nodes=}"',
    "srun": """
        while [[ $1 == --* ]]; do shift; done
        for node in $NODES; do SLURMD_NODENAME=$node "$@" & pids+=($!); done
        for pid in "${pids[@]}"; do wait "$pid" || status=$?; done
        exit "${status:-$OTHER_TASK_STATUS}"
    """,
    "shardembed": f'exec "{sys.executable}" -m shardembed "$@"',
}


@pytest.mark.parametrize("other_task_status", [0, 2])
def test_slurm_script_trains_on_every_node(tmp_path, other_task_status):
    job_path = write_job(tmp_path / "job with spaces")
    for name, script in SLURM_COMMANDS.items():
        (tmp_path / name).write_text(f"#!/usr/bin/env bash\n{script}\n")
        (tmp_path / name).chmod(0o755)
    with start_etcd(tmp_path / "etcd", 1) as etcd:
        environment = {
            "PATH": f"{tmp_path}:{os.environ['PATH']}",
            "NODES": " ".join(reserve_addresses(1)[0].split(":")[0] for _ in range(2)),
            "ETCD_URLS": etcd.urls[0],
            "STATE_ROOT": str(tmp_path / "state"),
            "OTHER_TASK_STATUS": str(other_task_status),
            "SLURM_JOB_ID": "7",
            "SLURM_JOB_NUM_NODES": "2",
            "SLURM_CPUS_PER_TASK": "3",
        }
        command = ["bash", EXAMPLES_DIRECTORY / "slurm/train.sbatch", job_path, tmp_path / "model"]
        output = subprocess.check_output(command, env=os.environ | environment, text=True)
        command[2] = tmp_path / "absent.toml"
        assert subprocess.run(command, env=os.environ | environment).returncode == 2
    expected_digest = run_reference(load_job(job_path))["model_digest"]
    assert [json.loads(line)["model_digest"] for line in output.splitlines()] == [
        expected_digest
    ] * 2
    assert verify_export(tmp_path / "model")["model_digest"] == expected_digest


def test_slurm_script_reports_a_withheld_model_although_a_node_was_lost(tmp_path):
    summary = Summary(stop_reason="completed")
    line = msgspec.json.encode(Outcome(exit_status=3, summary=summary).get_summary(0)).decode()
    # srun returns the highest status of its tasks, which is that of the killed one.
    (tmp_path / "srun").write_text(f"#!/usr/bin/env bash\necho '0: {line}'\nexit 137\n")
    (tmp_path / "srun").chmod(0o755)
    names = ("ETCD_URLS", "STATE_ROOT", "SLURM_JOB_ID", "SLURM_CPUS_PER_TASK")
    environment = dict.fromkeys(names, "1") | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    command = ["bash", EXAMPLES_DIRECTORY / "slurm/train.sbatch", "job.toml", "model"]
    assert subprocess.run(command, env=environment).returncode == 3


def test_kubernetes_arguments_are_those_of_the_agent_command():
    manifest = (EXAMPLES_DIRECTORY / "kubernetes" / "job.yaml").read_text()
    arguments = re.findall(r"^ +- (--\S+)$", manifest, re.MULTILINE)
    command = typer.main.get_command(app).commands["agent"]
    parameters = command.make_context("agent", ["job.toml", *arguments]).params
    assert parameters["min_hosts"] == int(re.search(r"parallelism: (\d+)", manifest)[1])


def test_kubernetes_job_fails_after_a_stop_but_not_for_one_refused_host():
    manifest = (EXAMPLES_DIRECTORY / "kubernetes" / "job.yaml").read_text()
    [values] = re.findall(r"action: FailJob.*?values: (\[.*?\])", manifest, re.DOTALL)
    assert JobStoppedError.exit_status in json.loads(values)
    assert InvalidJobError.exit_status not in json.loads(values)
    assert re.findall(r"backoffLimit\w*", manifest) == ["backoffLimitPerIndex"]
