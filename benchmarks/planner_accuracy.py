"""Compare the planner's predictions with measured runs. Needs root for the throttled links.

    planner_accuracy.py DIRECTORY                    run every case that has no record, then report
    planner_accuracy.py DIRECTORY --match multihot   only the cases whose name contains this text
    planner_accuracy.py DIRECTORY --report-only      predict again from the stored plans

DIRECTORY holds the generated workloads and one record per case. Bytes are read from the hosts'
network interfaces, step times from the step trace, and memory from /proc.
"""

import argparse
import json
import math
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
import psutil

from shardembed.checkpoint.reader import open_commit
from shardembed.cluster.planning import Attachment
from shardembed.config.job import Job
from shardembed.config.tables import build_table_layouts
from shardembed.data.synthetic import generate_workload
from shardembed.exchange.trace import TRACE_DIRECTORY_VARIABLE
from shardembed.planner.cluster import (
    ClusterDescription,
    HostDescription,
    KernelConstants,
    LinkDescription,
)
from shardembed.planner.demand import Demand
from shardembed.planner.estimate import Estimate, compute_imbalance
from shardembed.planner.exchange_settings import estimate_plan
from shardembed.planner.statistics import Statistics
from shardembed.storage.plan import Plan

POLL_SECONDS = 0.03
MEMORY_POLL_SECONDS = 0.5
# The first steps load kernels and fault in buffers.
WARMUP_STEP_COUNT = 6


class Case(NamedTuple):
    workload: str
    host_count: int
    worker_count: int
    bandwidth: str
    step_count: int
    plan_settings: tuple[str, ...] = ()
    row_count: int = 2_000_000

    @property
    def group(self) -> str:
        shape = f"{self.host_count}x{self.worker_count}"
        return f"{self.workload}-{self.row_count // 10**6}M-{shape}-{self.bandwidth}"

    @property
    def name(self) -> str:
        return f"{self.group}-{'+'.join(self.plan_settings) or 'auto'}"


def list_cases() -> list[Case]:
    # These are combined with relocation=false, so that each shows its own effect.
    stationary_forced = [
        "scheme=dedup", "scheme=pooled", "sharding=row_wise", "sharding=column_wise",
        "hot_rows=64", "route=direct", "route=grid", "packing=false",
    ]  # fmt: skip
    sparse_forced = [
        "round_count=1",
        "round_count=3",
        "relocation=false",
        *(f"relocation=false+{setting}" for setting in stationary_forced),
    ]
    long_forced = ["sharding=table_wise", "sharding=row_wise", "sharding=column_wise"]
    groups = [
        (Case("marketplace", 4, 4, "5gbit", 40, row_count=16_000_000), ["relocation=false"]),
        (Case("uniform", 4, 4, "5gbit", 30, row_count=16_000_000), ["relocation=false"]),
        (Case("multihot", 4, 4, "5gbit", 100, row_count=16_000_000), []),
        (Case("marketplace", 4, 2, "1gbit", 16), sparse_forced),
        (Case("multihot", 4, 2, "1gbit", 40), [*long_forced, "scheme=dedup", "scheme=pooled"]),
        (Case("multihot", 4, 2, "5gbit", 80), [*long_forced, "hot_rows=0", "round_count=2"]),
        (Case("long_bags", 4, 2, "2gbit", 30), long_forced),
        (Case("uniform", 3, 2, "2gbit", 18), ["scheme=pooled"]),
        (Case("mixed", 2, 2, "1gbit", 30), ["scheme=dedup"]),
        (Case("marketplace", 2, 2, "20gbit", 40), ["packing=false", "scheme=pooled"]),
        (Case("marketplace", 1, 2, "20gbit", 40), []),
        (Case("marketplace", 8, 1, "1gbit", 20), []),
        (Case("marketplace", 16, 1, "1gbit", 16), ["relocation=false"]),
        (Case("sorted", 16, 1, "1gbit", 16), ["relocation=false"]),
    ]
    return [
        base._replace(plan_settings=settings)
        for base, forced in groups
        for settings in [(), *(tuple(text.split("+")) for text in forced)]
    ]


class Record(msgspec.Struct):
    """The planner's inputs and plan, and the measurements. Lists have one entry per host."""

    job: Job
    dense_row_count: int
    statistics: Statistics
    link: LinkDescription | None
    plan: Plan
    step_seconds: list[float]  # Of each measured step on the first host.
    sent_bytes: list[float]  # Per step, like the two below.
    agent_cpu_seconds: list[float]
    worker_cpu_seconds: list[float]
    peak_memory_bytes: list[int]
    load_average: float


def read_sent_bytes(pid: int) -> int:
    """Return the bytes sent by all interfaces but loopback in the network namespace of `pid`."""
    rows = [line.split() for line in Path(f"/proc/{pid}/net/dev").read_text().splitlines()[2:]]
    return sum(int(row[9]) for row in rows if row[0] != "lo:")


def read_memory_bytes(processes: list[psutil.Process]) -> int:
    """Count shared pages once. Mapped files count in full, as on a machine with one host."""
    private_kilobytes, file_kilobytes = 0, 0
    for process in processes:
        text = "".join(
            Path(f"/proc/{process.pid}/{name}").read_text() for name in ("smaps_rollup", "status")
        )
        rows = [line.split() for line in text.splitlines() if line.endswith(" kB")]
        sizes = {row[0]: int(row[1]) for row in rows}
        private_kilobytes += sizes.get("Pss_Anon:", 0)
        file_kilobytes = max(file_kilobytes, sizes.get("RssFile:", 0))
    descriptors = Path(f"/proc/{processes[1].pid}/fd").iterdir()
    arenas = [path.stat() for path in descriptors if "memfd:shardembed" in os.readlink(path)]
    arena_bytes = 512 * max((arena.st_blocks for arena in arenas), default=0)
    return arena_bytes + 1024 * (private_kilobytes + file_kilobytes)


class HostMonitor:
    """Samples the counters of one host from the time that it starts to train."""

    def __init__(self, directory: Path) -> None:
        self.events_path = directory / "events.jsonl"
        self.processes: list[psutil.Process] = []
        self.samples: list[tuple[float, ...]] = []
        self.peak_memory_bytes = 0
        self.memory_time = 0.0
        self.host_index = -1

    def read_latest_events(self) -> dict[str, dict[str, Any]]:
        text = self.events_path.read_text() if self.events_path.exists() else ""
        return {event["event"]: event for event in map(json.loads, text.split("\n")[:-1])}

    def read_step(self) -> int:
        return self.read_latest_events().get("progress", {}).get("step", 0)

    def take_sample(self) -> None:
        if not self.processes:
            events = self.read_latest_events()
            if "training_started" not in events:
                return
            self.host_index = events["training_started"]["host_index"]
            agent = psutil.Process(events["agent_started"]["pid"])
            self.processes = [agent, *agent.children(recursive=True)]
        sent_bytes, now = read_sent_bytes(self.processes[0].pid), time.time()
        agent_seconds, *worker_seconds = (sum(each.cpu_times()[:2]) for each in self.processes)
        self.samples.append((now, sent_bytes, agent_seconds, sum(worker_seconds)))
        if now - self.memory_time > MEMORY_POLL_SECONDS:
            self.memory_time = now
            self.peak_memory_bytes = max(self.peak_memory_bytes, read_memory_bytes(self.processes))

    def get_increases(self, start_time: float, stop_time: float) -> list[float]:
        times, *counters = np.array(self.samples).T
        return [np.diff(np.interp([start_time, stop_time], times, each))[0] for each in counters]


def prepare_workload(directory: Path, case: Case) -> Path:
    output_directory = directory / f"{case.workload}-{case.row_count}"
    if (job_path := output_directory / "job.toml").exists():
        return job_path
    is_sorted = case.workload == "sorted"
    name = "marketplace" if is_sorted else case.workload
    sizes = {"rows": case.row_count, "files": 8, "samples_per_file": 16384}
    return generate_workload(name, output_directory, sorted_ids=is_sorted, **sizes)


def measure_case(directory: Path, case: Case) -> Record:
    state_directory = directory / "state"
    shutil.rmtree(state_directory, ignore_errors=True)
    settings = [
        "training.epochs=100",
        "commit.interval_seconds=100000",
        *(f"plan.{setting}" for setting in case.plan_settings),
    ]
    command = [
        *(sys.executable, "-m", "shardembed", "train", prepare_workload(directory, case)),
        f"--hosts={case.host_count}",
        f"--workers-per-host={case.worker_count}",
        f"--link-bandwidth={case.bandwidth}",
        f"--state-dir={state_directory}",
        "--pin-cores",
        *(f"--set={setting}" for setting in settings),
    ]
    environment = os.environ | {TRACE_DIRECTORY_VARIABLE: str(state_directory / "trace")}
    monitors = [HostMonitor(state_directory / f"host-{index}") for index in range(case.host_count)]
    stop_time = math.inf
    log_path = directory / "train.log"
    with (
        log_path.open("w") as log,
        subprocess.Popen(command, env=environment, stdout=log, stderr=log) as process,
    ):
        while process.poll() is None:
            time.sleep(POLL_SECONDS)
            try:
                for monitor in monitors:
                    monitor.take_sample()
            except (psutil.NoSuchProcess, FileNotFoundError, ProcessLookupError):
                process.wait()
            # A run that reaches its last step would first return its relocated rows.
            if stop_time == math.inf and monitors[0].read_step() >= case.step_count:
                stop_time = time.time()
                process.terminate()
    if stop_time == math.inf or json.loads(log_path.read_text().splitlines()[-1])["recovery_count"]:
        raise RuntimeError(f"{case.name} failed or had a recovery: see {log_path}")

    spans = json.loads((state_directory / "trace/host-0.json").read_text())
    steps = [span for span in spans if span["tid"].startswith("steps")]
    steps = [step for step in steps[WARMUP_STEP_COUNT:] if step["ts"] / 1e6 < stop_time][:-1]
    window = (steps[0]["ts"] / 1e6, (steps[-1]["ts"] + steps[-1]["dur"]) / 1e6)
    monitors.sort(key=lambda monitor: monitor.host_index)
    increases = np.array([monitor.get_increases(*window) for monitor in monitors]) / len(steps)
    with open_commit([str(state_directory)]) as commit:
        manifest = commit.manifest
    shutil.rmtree(state_directory)
    attachment = msgspec.msgpack.decode(manifest.attachment, type=Attachment)
    return Record(
        manifest.job,
        manifest.dense_layout.row_count,
        attachment.statistics,
        attachment.link,
        manifest.plan,
        [span["dur"] / 1e6 for span in steps],
        *increases.T.tolist(),
        [monitor.peak_memory_bytes for monitor in monitors],
        os.getloadavg()[0],
    )


def predict_case(case: Case, record: Record, kernels: KernelConstants) -> Estimate:
    hosts = (HostDescription(case.worker_count),) * case.host_count
    cluster = ClusterDescription(hosts, record.link or LinkDescription(), kernels)
    layouts = build_table_layouts(record.job, record.dense_row_count)
    return estimate_plan(Demand(record.job, layouts, record.statistics, cluster), record.plan)


def format_comparison(measured: float, predicted: float, unit: float) -> str:
    error = predicted / measured - 1 if measured > unit / 100 else 0
    return f"{measured / unit:.1f} ({error:+.1%})"


def print_report(records: dict[Case, Record]) -> None:
    """Print a Markdown table of the measurements, with the error of each prediction."""
    print("| Case | kB per sample | Median step, ms | Peak memory, GiB | Busiest link | Load |")
    print("|---|---|---|---|---|---|")
    for case, record in records.items():
        estimate = predict_case(case, record, KernelConstants())
        measured_bytes = sum(record.sent_bytes) / estimate.batch_size
        cells = [
            case.name,
            format_comparison(measured_bytes, estimate.exchange_bytes_per_sample, 1e3),
            format_comparison(float(np.median(record.step_seconds)), estimate.step_seconds, 1e-3),
            format_comparison(max(record.peak_memory_bytes), estimate.max_host_memory_bytes, 2**30),
            f"{compute_imbalance(np.array(record.sent_bytes)):.3f}",
            f"{record.load_average:.0f}",
        ]
        print(f"| {' | '.join(cells)} |")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("--match", default="", help="text that the name of a case must contain")
    parser.add_argument("--report-only", action="store_true", help="run no case")
    arguments = parser.parse_args()
    directory = arguments.directory.absolute()
    (directory / "records").mkdir(parents=True, exist_ok=True)
    records = {}
    for case in (case for case in list_cases() if arguments.match in case.name):
        path = directory / f"records/{case.name}.msgpack"
        if not path.exists() and not arguments.report_only:
            print(f"Running {case.name}", file=sys.stderr)
            path.write_bytes(msgspec.msgpack.encode(measure_case(directory, case)))
        if path.exists():
            records[case] = msgspec.msgpack.decode(path.read_bytes(), type=Record)
    print_report(records)


if __name__ == "__main__":
    main()
