"""Measure snapshots, commits and restores by themselves, without a model or an exchange.

As root:
    python -m benchmarks.micro.commits --directory /data/scratch --hosts 4 \\
        --host-bytes 2GiB --link-bandwidth 5gbit

Each host is a process on its own cores. A step marks --rows-per-step random rows and sleeps for
the rest of --step-seconds. Host 0 prints one JSON line per phase.
"""

import argparse
import contextlib
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from concurrent.futures import Future
from pathlib import Path

import msgspec
import numpy as np

from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.format.records import HostCommit, Inventory
from shardembed.checkpoint.host import HostCheckpointer
from shardembed.config.job import CommitConfig, DataConfig, Job, TableConfig
from shardembed.config.progress import TrainingProgress
from shardembed.config.tables import ROW_KEY_BITS, build_table_layouts
from shardembed.launcher.namespaces import create_test_hosts
from shardembed.models.layout import DenseLayout
from shardembed.planner.cluster import parse_bandwidth, parse_byte_count
from shardembed.storage.plan import Plan, TablePlan
from shardembed.storage.shards import ShardStore
from shardembed.system.arena import Arena
from shardembed.transport.rpc import RpcClient
from shardembed.transport.server import Server

TABLES_PER_HOST = 100
WIDTH = 128
TOKEN = "commit-benchmark-token"


class Host:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments, self.index = arguments, arguments.host_index
        self.row_count = parse_byte_count(arguments.host_bytes) // (4 * WIDTH * TABLES_PER_HOST)
        tables = tuple(
            TableConfig(name=f"table_{index}", num_embeddings=self.row_count, embedding_dim=WIDTH)
            for index in range(TABLES_PER_HOST * arguments.hosts)
        )
        commit = CommitConfig(redundancy=arguments.redundancy)
        self.job = Job(data=DataConfig(train=""), tables=tables, commit=commit)
        self.store = ShardStore(Arena(), build_table_layouts(self.job, 1))
        self.server = Server(f"{arguments.address}:0", "benchmark", TOKEN)
        directory = Path(arguments.directory, f"host-{self.index}")
        self.checkpointer = HostCheckpointer(
            "benchmark", commit, directory, self.server, RpcClient("benchmark", TOKEN)
        )
        self.rng = np.random.default_rng(self.index)
        self.head, self.generation, self.gather_count = None, 0, 0

    def gather(self, value: object, value_type: type) -> list:
        """An all-gather through files, so that it does not use the measured links."""
        self.gather_count += 1
        paths = [
            Path(self.arguments.directory, f"value-{self.gather_count}-{index}")
            for index in range(self.arguments.hosts)
        ]
        paths[self.index].with_suffix(".tmp").write_bytes(msgspec.msgpack.encode(value))
        paths[self.index].with_suffix(".tmp").rename(paths[self.index])
        while not all(path.exists() for path in paths):
            time.sleep(0.002)
        return [msgspec.msgpack.decode(path.read_bytes(), type=value_type) for path in paths]

    @contextlib.contextmanager
    def measure(self, phase: str):
        self.gather(0, int)
        result = {}
        start_time, start = time.perf_counter(), resource.getrusage(resource.RUSAGE_SELF)
        sent_bytes = self.checkpointer.files.activity.sent_bytes
        yield result
        self.gather(0, int)
        stop = resource.getrusage(resource.RUSAGE_SELF)
        result |= {
            "seconds": round(time.perf_counter() - start_time, 2),
            "cpu_seconds": round(sum(stop[:2]) - sum(start[:2]), 2),
            "page_faults": stop.ru_minflt - start.ru_minflt,
            "sent_megabytes": (self.checkpointer.files.activity.sent_bytes - sent_bytes) // 10**6,
        }
        if self.index == 0:
            print(json.dumps({"phase": phase, **result}), flush=True)

    def restore_shards(self, host_count: int) -> None:
        """Restore on the first `host_count` hosts, without the files of the others."""
        self.generation += 1
        owners = [
            owner if owner < host_count else group % host_count
            for index in range(len(self.store.layouts))
            for group, owner in [divmod(index, self.arguments.hosts)]
        ]
        tables = tuple(
            TablePlan(
                position_boundaries=(0, layout.row_count),
                column_boundaries=(0, WIDTH),
                hosts=(owner,),
            )
            for layout, owner in zip(self.store.layouts, owners, strict=True)
        )
        plan = Plan(host_count=host_count, tables=tables)
        self.checkpointer.rows.fence_generation()
        inventories = self.gather(self.checkpointer.get_inventory(), Inventory)[:host_count]
        if self.index == 0:
            self.coordinator = CommitCoordinator(self.checkpointer, self.head, inventories)
            addresses = [inventory.address for inventory in inventories]
            self.coordinator.begin_generation(self.generation, plan, addresses)
        self.gather(0, int)
        digest = 0
        if self.index < host_count:
            digest = self.checkpointer.restorer.restore_shards(
                self.generation, self.store, plan, self.index
            )
        digests = self.gather(digest, int)
        if self.index == 0:
            self.coordinator.check_digests(digests)

    def change_all_rows(self) -> None:
        for index, local in enumerate(self.store.shards[:TABLES_PER_HOST]):
            self.checkpointer.rows.prepare_update(index << ROW_KEY_BITS | np.arange(self.row_count))
            units = self.rng.integers(-(2**21), 2**21, WIDTH)
            local.weights[...] += (units * local.layout.weight_quantization_step).astype(np.float32)
            local.state[...] += 1

    def draw_keys(self) -> np.ndarray:
        total_count = TABLES_PER_HOST * self.row_count
        rows = self.rng.choice(total_count, self.arguments.rows_per_step, replace=False)
        keys = rows // self.row_count << ROW_KEY_BITS | rows % self.row_count
        return keys[np.argsort(keys >> ROW_KEY_BITS, kind="stable")]

    def run_steps(self, steps: list[np.ndarray], future: Future | None) -> dict:
        milliseconds = []
        while not future.done() if future else len(milliseconds) < len(steps):
            start_time = time.perf_counter()
            self.checkpointer.rows.prepare_update(steps[len(milliseconds) % len(steps)])
            milliseconds.append(1000 * (time.perf_counter() - start_time))
            time.sleep(self.arguments.step_seconds)
        return {
            "prepare_update_median_ms": round(float(np.median(milliseconds)), 1),
            "prepare_update_highest_ms": [round(value) for value in sorted(milliseconds)[-8:]],
            "prepare_update_total_ms": round(sum(milliseconds)),
        }

    def finish_commit(self, future: Future) -> None:
        commits = self.gather(future.result(), HostCommit)
        if self.index == 0:
            dense_layout = DenseLayout((), 1, 1, 1)
            self.head = self.coordinator.write_manifest(commits, self.job, dense_layout, b"", "run")
            self.coordinator.confirm_commit(self.head)

    def run(self) -> None:
        arguments, checkpointer = self.arguments, self.checkpointer
        with self.measure("initialization"):
            self.restore_shards(arguments.hosts)
        steps = [self.draw_keys() for _ in range(40)]
        self.change_all_rows()
        with self.measure("steps without a commit") as result:
            result |= self.run_steps(steps[:10], None)
        with self.measure("commit without steps"):
            self.finish_commit(checkpointer.rows.take_snapshot(TrainingProgress(step=1)))
        self.change_all_rows()
        with self.measure("commit during steps") as result:
            future = checkpointer.rows.take_snapshot(TrainingProgress(step=2))
            result |= self.run_steps(steps, future)
            self.finish_commit(future)
        checkpointer.maintainer.wait_for_deletions()
        self.change_all_rows()
        with self.measure("rollback of all rows"):
            self.restore_shards(arguments.hosts)
        with self.measure("rollback of no row"):
            self.restore_shards(arguments.hosts)
        if arguments.hosts > 1:
            self.change_all_rows()
            with self.measure("rollback of all rows, and loss of a host"):
                self.restore_shards(arguments.hosts - 1)
        checkpointer.close()


def launch_hosts(arguments: argparse.Namespace) -> None:
    bandwidth = arguments.link_bandwidth and 8 * parse_bandwidth(arguments.link_bandwidth)
    core_sets = np.array_split(sorted(os.sched_getaffinity(0)), arguments.hosts)
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
        create_test_hosts(arguments.hosts, bandwidth) as hosts,
        contextlib.ExitStack() as stack,
    ):
        processes = []
        for index, (host, cores) in enumerate(zip(hosts, core_sets, strict=True)):
            command = [
                *(*host.command_prefix, "taskset", "-c", ",".join(map(str, cores))),
                *(sys.executable, *sys.argv, f"--directory={directory}"),
                *(f"--host-index={index}", f"--address={host.address}"),
            ]
            processes.append(stack.enter_context(subprocess.Popen(command)))
            stack.callback(processes[-1].kill)
        while None in (codes := [process.poll() for process in processes]) and not any(codes):
            time.sleep(0.1)
        sys.exit(any(codes))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", required=True)
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--host-bytes", default="2GiB")
    parser.add_argument("--link-bandwidth")
    parser.add_argument("--redundancy", choices=["copies", "parity"], default="parity")
    parser.add_argument("--rows-per-step", type=int, default=250_000)
    parser.add_argument("--step-seconds", type=float, default=0.13)
    parser.add_argument("--host-index", type=int, help=argparse.SUPPRESS)
    parser.add_argument("--address", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.host_index is None:
        launch_hosts(arguments)
    else:
        Host(arguments).run()


if __name__ == "__main__":
    main()
