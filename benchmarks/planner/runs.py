"""Runs one case of accuracy.py. Needs root for the network namespaces.

Bytes are read from the hosts' network interfaces, times from the step trace, and memory from /proc.
"""

import collections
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
import pyarrow as pa
import pyarrow.parquet as pq

from shardembed.checkpoint.reader import open_commit
from shardembed.cluster.common.cluster_state import ClusterState
from shardembed.config.job import Job
from shardembed.config.tables import build_table_layouts
from shardembed.data.generator.synthetic import ROW_GROUP_SIZE, generate_workload
from shardembed.engine.monitor import TRACE_DIRECTORY_VARIABLE
from shardembed.planner.cluster import (
    ClusterDescription,
    HostDescription,
    LinkDescription,
    ModelConstants,
)
from shardembed.planner.cost.access_profile import AccessProfile
from shardembed.planner.cost.estimate import Estimate
from shardembed.planner.exchange_settings import estimate_plan
from shardembed.planner.statistics import Statistics
from shardembed.storage.plan import Plan

POLL_SECONDS = 0.05
MEMORY_POLL_SECONDS = 1.0
# The first steps load kernels and fault in buffers.
WARMUP_STEP_COUNT = 8
MEASURED_SECONDS = 3.0
MIN_STEP_COUNT = 8
# Of a case with commits.
COMMIT_INTERVAL_SECONDS, MEASURED_COMMIT_COUNT = 5, 3
MODEL_SPAN = "train_micro_batch"
# The tables in which one ID takes half of the lookups: a pooled and a deduplicated one.
DOMINATED_FEATURES = ("history_0", "entity_0")


class Case(NamedTuple):
    workload: str
    bandwidth: str  # "none" is the loopback interface.
    settings: tuple[str, ...] = ()  # Of [plan].
    host_count: int = 4
    worker_count: int = 4
    row_count: int = 4_000_000
    model_name: str = ""
    batch_size: int = 4096
    repeat_index: int = 0
    has_commits: bool = False  # Whether commits run during the measured steps.

    @property
    def group(self) -> str:
        """The name that all plans for one job and cluster share."""
        job = "/".join(filter(None, (self.workload, self.model_name)))
        shape = f"{self.host_count}x{self.worker_count}"
        return f"{job} {self.row_count // 10**6}M {self.batch_size} {shape} {self.bandwidth}"

    @property
    def name(self) -> str:
        suffix = f" repeat {self.repeat_index}" if self.repeat_index else ""
        suffix += " with commits" * self.has_commits
        return f"{self.group} {'+'.join(self.settings) or 'auto'}{suffix}"


class Record(msgspec.Struct):
    """The planner's inputs and plan, and the measurements. Lists have one entry per host."""

    job: Job
    dense_row_count: int
    statistics: Statistics
    hosts: tuple[HostDescription, ...]
    link: LinkDescription
    plan: Plan
    step_seconds: list[float]  # Of each measured step on the first host.
    sent_bytes: list[float]  # Per step, like the three below.
    agent_cpu_seconds: list[float]
    worker_cpu_seconds: list[float]
    span_seconds: list[dict[str, float]]  # By the name of a node of the task graph.
    peak_memory_bytes: list[int]
    count_imbalances: dict[str, float | bool]  # The fields of the event `load_measured`.
    launch_seconds: float

    @property
    def median_step_seconds(self) -> float:
        return float(np.median(self.step_seconds))

    @property
    def has_commits(self) -> bool:
        return self.job.commit.interval_seconds == COMMIT_INTERVAL_SECONDS

    def compare_step_seconds(self, estimate: Estimate) -> tuple[float, float]:
        """Return the measured and the predicted step: the mean with commits, or else the median."""
        if self.has_commits:
            return float(np.mean(self.step_seconds)), estimate.step_seconds
        return self.median_step_seconds, estimate.step_seconds - estimate.commit_seconds

    def predict(self, constants: ModelConstants | None = None) -> Estimate:
        """Return the prediction from what the job measured before its first step."""
        return estimate_plan(self.build_access_profile(constants), self.plan)

    def build_access_profile(self, constants: ModelConstants | None = None) -> AccessProfile:
        cluster = ClusterDescription(self.hosts, self.link, constants or ModelConstants())
        layouts = build_table_layouts(self.job, self.dense_row_count)
        return AccessProfile(self.job, layouts, self.statistics, cluster)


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

    def has_enough_steps(self, case: Case) -> bool:
        progress = self.read_latest_events().get("progress", {"step": 0})
        count = progress["step"] - WARMUP_STEP_COUNT
        commit_seconds = case.has_commits * COMMIT_INTERVAL_SECONDS * MEASURED_COMMIT_COUNT
        min_seconds = max(MEASURED_SECONDS, commit_seconds)
        return count >= MIN_STEP_COUNT and count * progress["step_seconds"] >= min_seconds

    def take_sample(self) -> None:
        if not self.processes:
            events = self.read_latest_events()
            if "training_started" not in events:
                return
            self.host_index = events["training_started"]["host_index"]
            agent = psutil.Process(events["agent_started"]["pid"])
            self.processes = [agent, *agent.children(recursive=True)]
        sent_bytes, now = read_sent_bytes(self.processes[0].pid), time.monotonic()
        agent_seconds, *worker_seconds = (sum(each.cpu_times()[:2]) for each in self.processes)
        self.samples.append((now, sent_bytes, agent_seconds, sum(worker_seconds)))
        if now - self.memory_time > MEMORY_POLL_SECONDS:
            self.memory_time = now
            self.peak_memory_bytes = max(self.peak_memory_bytes, read_memory_bytes(self.processes))

    def get_increases(self, start_time: float, stop_time: float) -> list[float]:
        times, *counters = np.array(self.samples).T
        return [np.diff(np.interp([start_time, stop_time], times, each))[0] for each in counters]


def concentrate_lookups(path: Path) -> None:
    """Replace half of the IDs of DOMINATED_FEATURES in a Parquet file by the ID 0."""
    table, rng = pq.read_table(path), np.random.default_rng(0)
    for name in DOMINATED_FEATURES:
        bags = table[name].combine_chunks()
        ids = bags.values.to_numpy() * rng.integers(0, 2, len(bags.values))
        column = pa.ListArray.from_arrays(bags.offsets, ids)
        table = table.set_column(table.column_names.index(name), name, column)
    pq.write_table(table, path, row_group_size=ROW_GROUP_SIZE, use_dictionary=False)


def prepare_workload(directory: Path, case: Case) -> Path:
    """The workloads `sorted` and `dominated` are `marketplace` with other IDs."""
    output_directory = directory / f"{case.workload}-{case.row_count}"
    if (job_path := output_directory / "job.toml").exists():
        return job_path
    name = "marketplace" if case.workload in ("sorted", "dominated") else case.workload
    sizes = {"rows": case.row_count, "files": 8, "samples_per_file": 16384}
    generate_workload(name, output_directory, sorted_ids=case.workload == "sorted", **sizes)
    for path in output_directory.glob("train/*.parquet") if case.workload == "dominated" else ():
        concentrate_lookups(path)
    return job_path


def build_command(directory: Path, case: Case) -> list[str]:
    settings = [
        "training.epochs=1000",
        f"training.batch_size={case.batch_size}",
        f"commit.interval_seconds={COMMIT_INTERVAL_SECONDS if case.has_commits else 60}",
        *([f"model.name={case.model_name}"] if case.model_name else []),
        *(f"plan.{setting}" for setting in case.settings),
    ]
    has_enough_cores = case.host_count * case.worker_count <= len(os.sched_getaffinity(0))
    return [
        *(sys.executable, "-m", "shardembed", "train", str(prepare_workload(directory, case))),
        f"--hosts={case.host_count}",
        f"--workers-per-host={case.worker_count}",
        f"--state-dir={directory / 'state'}",
        *([] if case.bandwidth == "none" else [f"--link-bandwidth={case.bandwidth}"]),
        *(["--pin-cores"] if has_enough_cores else []),
        *(f"--set={setting}" for setting in settings),
    ]


def run_job(directory: Path, case: Case, monitors: list[HostMonitor]) -> tuple[float, float]:
    """Train until there are enough steps, and commit. Return the times of the launch and stop."""
    environment = os.environ | {TRACE_DIRECTORY_VARIABLE: str(directory / "state/trace")}
    command, log_path = build_command(directory, case), directory / "train.log"
    launch_time, stop_time = time.monotonic(), math.inf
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
            if stop_time == math.inf and monitors[0].has_enough_steps(case):
                stop_time = time.monotonic()
                process.terminate()
    if stop_time == math.inf or json.loads(log_path.read_text().splitlines()[-1])["recovery_count"]:
        raise RuntimeError(f"{case.name} failed or had a recovery: see {log_path}")
    return launch_time, stop_time


def sum_spans(spans: list[dict[str, Any]], window: list[float], count: int) -> dict[str, float]:
    totals = collections.defaultdict[str, float](float)
    for span in spans:
        if window[0] <= span["ts"] / 1e6 < window[1]:
            totals[span["name"]] += span["dur"] / 1e6 / count
    return dict(totals)


def list_step_times(spans: list[dict[str, Any]]) -> list[float]:
    """Return the time at which the last micro-batch of each step finished."""
    model_spans = (span for span in spans if span["name"] == MODEL_SPAN)
    times = {span["args"]["iteration"]: (span["ts"] + span["dur"]) / 1e6 for span in model_spans}
    return sorted(times.values())


def measure_case(directory: Path, case: Case) -> Record:
    state_directory, hosts = directory / "state", range(case.host_count)
    shutil.rmtree(state_directory, ignore_errors=True)
    monitors = [HostMonitor(state_directory / f"host-{index}") for index in hosts]
    launch_time, stop_time = run_job(directory, case, monitors)
    monitors.sort(key=lambda monitor: monitor.host_index)
    events = collections.ChainMap(*(monitor.read_latest_events() for monitor in monitors))
    traces = [json.loads((state_directory / f"trace/host-{i}.json").read_text()) for i in hosts]
    step_times = list_step_times(traces[0])
    first_step_time = step_times[0]
    step_times = [each for each in step_times[WARMUP_STEP_COUNT:] if each < stop_time]
    steps, window = np.diff(step_times), [step_times[0], step_times[-1]]
    increases = np.array([monitor.get_increases(*window) for monitor in monitors]) / len(steps)
    with open_commit([str(state_directory)]) as commit:
        manifest = commit.manifest
    shutil.rmtree(state_directory)
    cluster_state = msgspec.msgpack.decode(manifest.cluster_state, type=ClusterState)
    host = HostDescription(case.worker_count, core_count=events["plan_chosen"]["core_count"])
    times = map(cluster_state.kernel_times.get, cluster_state.disk_ids)
    return Record(
        manifest.job,
        manifest.dense_layout.row_count,
        cluster_state.statistics,
        tuple(msgspec.structs.replace(host, kernel_times=each) for each in times),
        cluster_state.link or LinkDescription(),
        manifest.plan,
        steps.tolist(),
        *increases.T.tolist(),
        [sum_spans(spans, window, len(steps)) for spans in traces],
        [monitor.peak_memory_bytes for monitor in monitors],
        {
            key: value
            for key, value in events["load_measured"].items()
            if key.endswith(("imbalance", "drifted"))
        },
        first_step_time - launch_time,
    )
