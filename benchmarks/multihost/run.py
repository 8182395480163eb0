"""Run one host's agent for each case, and record its events and resource use.

Run the same command on every machine, with its own --address:
    python -m benchmarks.multihost.run job.toml --result-directory results \\
        --state-directory /data \\
        --case auto --case grid,plan.route=grid \\
        -- --etcd http://etcd:2379 --address host3:7700 --workers 8 --min-hosts 64

A case is a job ID followed by job settings. The arguments after `--` go to `shardembed agent`.
report.py summarizes the files `CASE.json.gz` of all hosts.
"""

import argparse
import gzip
import json
import math
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import psutil

SAMPLE_INTERVAL_SECONDS = 1.0


def read_resources(interface: str) -> dict[str, float]:
    network, cpu = psutil.net_io_counters(pernic=True)[interface], psutil.cpu_times()
    memory = psutil.virtual_memory()
    return {
        "time": round(time.time(), 3),
        "sent_bytes": network.bytes_sent,
        "received_bytes": network.bytes_recv,
        "idle_seconds": round((cpu.idle + cpu.iowait) / psutil.cpu_count(), 2),
        "steal_seconds": round(cpu.steal / psutil.cpu_count(), 2),
        "memory_mib": (memory.total - memory.available) >> 20,
    }


def read_cpu_name() -> str:
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    fields = {key.strip(): value.strip() for key, _, value in (x.partition(":") for x in lines)}
    return f"{fields.get('model name')}, family {fields.get('cpu family')}"


def run_case(arguments: argparse.Namespace, case: str) -> int:
    job_id, *overrides = case.split(",")
    state_directory = arguments.state_directory / job_id
    command = [sys.executable, "-m", "shardembed", "agent", arguments.job, f"--job-id={job_id}"]
    command += [f"--state-dir={state_directory}", *arguments.agent_arguments]
    command += [f"--set={override}" for override in overrides]
    samples = [read_resources(arguments.interface)]
    with (
        (arguments.result_directory / f"{job_id}.log").open("a") as log,
        subprocess.Popen(command, stdout=log, stderr=log) as agent,
    ):
        while agent.poll() is None:
            time.sleep(SAMPLE_INTERVAL_SECONDS)
            samples.append(read_resources(arguments.interface))
            if samples[-1]["time"] > samples[0]["time"] + arguments.timeout:
                agent.kill()
    lines = (state_directory / "events.jsonl").read_text().splitlines()
    record = {
        "cpu": read_cpu_name(),
        "core_count": len(os.sched_getaffinity(0)),
        "exit_status": agent.returncode,
        "events": [json.loads(line) for line in lines],
        "resources": samples,
    }
    result_path = arguments.result_directory / f"{job_id}.json.gz"
    result_path.write_bytes(gzip.compress(json.dumps(record).encode()))
    if agent.returncode == 0:
        shutil.rmtree(state_directory)
    return agent.returncode


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_option = parser.add_argument
    add_option("job")
    add_option("--case", action="append", required=True, help="JOB_ID[,section.key=value...]")
    add_option("--state-directory", type=Path, required=True, help="gets one directory per case")
    add_option("--result-directory", type=Path, required=True)
    add_option("--interface", default="eth0", help="the interface that reaches the other hosts")
    add_option("--timeout", type=float, default=math.inf, help="seconds until a case is killed")
    add_option("agent_arguments", nargs="+")
    arguments = parser.parse_intermixed_args()
    arguments.result_directory.mkdir(parents=True, exist_ok=True)
    for case in arguments.case:
        if exit_status := run_case(arguments, case):
            sys.exit(f"case {case}: the agent's exit status is {exit_status}")


if __name__ == "__main__":
    main()
