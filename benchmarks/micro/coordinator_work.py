"""Measure the coordinator's time and bytes per commit, adoption, decommission, recovery and repair.

    python -m benchmarks.micro.coordinator_work --hosts 64 500 1000 --segments 8

The coordinator's code and sockets are real. The agents are servers in another process that store
nothing, and each has `--segments` segments of `marketplace`. A recovery loses `--lost-fraction` of
the hosts. The times omit the planner, the manifest's transfer and the metadata store.
"""

import argparse
import contextlib
import gc
import multiprocessing
import os
import random
import tempfile
import time
import types
from collections import defaultdict
from pathlib import Path

import msgspec
import psutil

from shardembed.checkpoint import host as checkpoint_host
from shardembed.checkpoint.assignment import group_pieces
from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.format.names import FileName, get_job_tag
from shardembed.checkpoint.format.records import (
    HostCommit,
    Inventory,
    Piece,
    Segment,
    StoredFile,
    get_next_sequence,
)
from shardembed.checkpoint.redundancy.piece_copier import CopyResult
from shardembed.checkpoint.redundancy.remote import DiskResult
from shardembed.config.progress import TrainingProgress
from shardembed.config.tables import build_table_layouts
from shardembed.planner.search import create_plan
from shardembed.redundancy.groups import assign_groups
from shardembed.redundancy.regrouping import update_groups
from shardembed.replication import commands, events
from shardembed.replication.decommission import is_host_removable
from shardembed.replication.machine import apply_events
from shardembed.replication.state import ReplicationState
from shardembed.transport.call_tree import TreeRouter
from shardembed.transport.methods import register_method
from shardembed.transport.rpc import RpcClient
from shardembed.transport.server import Server
from tests.support.checkpoints import DENSE_LAYOUT
from tests.support.planning import DENSE_ROW_COUNT, build_cluster, draw_workload

JOB_ID = "benchmark"
SEGMENT_BYTES = 10**8
ROWS_PER_HOST = 3_500_000


def serve_agents(pipe, host_count, cores):
    async def accept_request(request):
        return DiskResult()

    os.sched_setaffinity(0, cores)
    servers = [Server("127.0.0.1:0", JOB_ID, None) for _ in range(host_count)]
    for server in servers:
        TreeRouter(server.methods, RpcClient(JOB_ID, None))
        for name in ("START_METHOD", "HEAD_METHOD", "VIEW_METHOD"):
            register_method(server, getattr(checkpoint_host, name), msgspec.Raw, accept_request)
    pipe.send([server.address for server in servers])
    pipe.recv()


def build_file(name, group, byte_count):
    addresses, stripe_count = group.addresses, len(group.addresses) - group.loss_count
    labels = ["full", *(f"{index}of{stripe_count}" for index in range(1, len(addresses)))]
    pieces = map(Piece, map(name.extend_uniquely, labels), addresses)
    return StoredFile(byte_count, 0, stripe_count, tuple(pieces), "cauchy")


class CountingClient(RpcClient):
    call_count = sent_bytes = 0

    async def _run_call(self, address, request, payload, *arguments, **options):
        self.call_count += 1
        self.sent_bytes += len(request.header) + len(payload)
        return await super()._run_call(address, request, payload, *arguments, **options)


class SyntheticCluster:
    def __init__(self, directory, addresses):
        self.addresses, self.generation, self.head = addresses, 1, None
        host_count = len(addresses)
        self._job, self._statistics = draw_workload(
            "marketplace", ROWS_PER_HOST * host_count, 64 * host_count
        )
        self._layouts = build_table_layouts(self._job, DENSE_ROW_COUNT)
        self.plan = self._choose_plan()
        server, self._client = Server("127.0.0.1:0", JOB_ID, None), CountingClient(JOB_ID, None)
        self._checkpointer = checkpoint_host.HostCheckpointer(
            JOB_ID, self._job.commit, directory, server, self._client
        )
        self._checkpointer.files.create_writer = self._create_writer
        self._checkpointer.files.create_reader = lambda: types.SimpleNamespace(
            read_verified=lambda file, *_: self._contents[file.name]
        )
        self._contents, self._written_bytes = {}, 0
        self._disks, self._live_bytes = defaultdict(dict), defaultdict(dict)
        self.commits, self.coordinator = [], None

    @contextlib.contextmanager
    def measure_work(self, label):
        gc.collect()
        gc.freeze()  # The objects of the synthetic agents are not the coordinator's.
        self._client.call_count = self._client.sent_bytes = self._written_bytes = 0
        start_time, cpu_seconds = time.monotonic(), time.process_time()
        yield
        print(
            f"{len(self.addresses):5} hosts, {label:<12}",
            f"{time.process_time() - cpu_seconds:6.2f} s of CPU,",
            f"{time.monotonic() - start_time:6.2f} s, {self._client.call_count:5} calls,",
            f"{self._client.sent_bytes / 1e6:7.2f} MB in calls,",
            f"{self._written_bytes / 1e6:6.2f} MB of manifest,",
            f"{psutil.Process().memory_info().rss >> 20} MiB",
            flush=True,
        )

    def encode_inventories(self):
        return [msgspec.msgpack.encode(self._build_inventory(each)) for each in self.addresses]

    def create_coordinator(self, encoded_inventories):
        inventories = list(map(msgspec.msgpack.Decoder(Inventory).decode, encoded_inventories))
        self.coordinator = CommitCoordinator(self._checkpointer, self.head, inventories)
        return self.coordinator

    def write_segments(self):
        groups = assign_groups(update_groups(self.addresses, {}, ()))
        sequence, self.commits = get_next_sequence(self.head), []
        for index, address in enumerate(self.addresses):
            name = FileName(get_job_tag(JOB_ID), sequence, self.generation, f"h{index}")
            file = self._store_file(build_file(name, groups[address], SEGMENT_BYTES))
            live_bytes = {key: int(0.9 * size) for key, size in self._live_bytes[address].items()}
            self._live_bytes[address] = live_bytes | {file.name: SEGMENT_BYTES}
            sizes = (0, 0, SEGMENT_BYTES, SEGMENT_BYTES)
            commit = HostCommit(
                generation=self.generation,
                sequence=sequence,
                progress=TrainingProgress(step=sequence),
                digest=0,
                segment=Segment(file, sequence, self.generation, index, *sizes),
                live_bytes=live_bytes,
                corrupt_files=frozenset(),
            )
            self.commits.append(msgspec.msgpack.encode(commit))

    def decode_commits(self):
        return list(map(msgspec.msgpack.Decoder(HostCommit).decode, self.commits))

    def finish_commit(self):
        commits = self.decode_commits()
        self.head = self.coordinator.write_manifest(commits, self._job, DENSE_LAYOUT, b"", "run")
        self.coordinator.confirm_commit(self.head)

    def destroy_hosts(self, fraction):
        count = len(self.addresses)
        indices = sorted(random.Random(0).sample(range(count), round(count * (1 - fraction))))
        self.addresses = [self.addresses[index] for index in indices]
        self.plan, self.generation = self._choose_plan(self.plan, indices), self.generation + 1

    def repair_files(self):
        """Run the replication state machine. Return its longest pass, and the number of copies."""
        hosts = tuple(events.HostStatus(address, address) for address in self.addresses)
        generation = events.GenerationStatus(1, frozenset(self.addresses), is_redundant=False)
        cluster = events.ClusterObserved(hosts, self.head, generation=generation)
        files = tuple(
            file
            for file in self.coordinator.list_files()[1:]
            if any(piece.is_missing for piece in file.pieces)
        )
        request = events.RepairRequested(1, self.head, files, tuple(self.addresses))
        state, *results = self._run_replication(cluster, request)
        assert state.repair is None
        return results

    def decommission_hosts(self):
        """Like `repair_files`, while every second host leaves. The disks keep their contents."""
        hosts = tuple(
            events.HostStatus(address, address, is_leaving=index % 2 == 0)
            for index, address in enumerate(self.addresses)
        )
        disks, self._disks = self._disks, {key: dict(each) for key, each in self._disks.items()}
        cluster = events.ClusterObserved(hosts, self.head)
        state, *results = self._run_replication(cluster, events.DecommissionRequested())
        assert is_host_removable(state, self.addresses[0])
        self._disks = disks
        return results

    def _run_replication(self, cluster, request):
        state, replies, longest_seconds, copy_count = ReplicationState(), [request], 0.0, 0
        while replies:
            start_time = time.process_time()
            state, results = apply_events(state, [cluster, *replies], 0.0)
            longest_seconds, replies = max(longest_seconds, time.process_time() - start_time), []
            for command in results:
                match command:
                    case commands.FenceGeneration(request_id):
                        replies.append(events.GenerationFenced(request_id, self.head))
                    case commands.ReadManifest(head):
                        files = tuple(self.coordinator.list_files())
                        replies.append(events.ManifestRead(head, files))
                    case commands.FetchInventory(request_id, address):
                        inventory = self._build_inventory(address)
                        replies.append(events.InventoryReceived(request_id, address, inventory))
                    case commands.CopyPieces(request_id, address, request):
                        copies = request.copies + [e.build_copy(address) for e in request.rebuilds]
                        self._disks[address] |= {copy.name: copy.size for copy in copies}
                        copy_count += len(copies)
                        replies.append(events.CopyFinished(request_id, address, CopyResult()))
        return state, longest_seconds, copy_count

    def _choose_plan(self, *previous):
        cluster = build_cluster(len(self.addresses), 1, 2**32, gigabits=1)
        return create_plan(self._job, self._layouts, self._statistics, cluster, *previous).plan

    def _build_inventory(self, address):
        return Inventory(
            address=address,
            instance_id="",
            generation=self.generation,
            head=self.head,
            files=dict(self._disks[address]),
            corrupt_files=frozenset(),
        )

    def _store_file(self, file):
        for address, sizes in group_pieces([file]).items():
            self._disks[address] |= sizes
        return file

    def _create_writer(self, name, group, *_):
        def write_file(produce):
            blocks = []
            produce(blocks)
            content = b"".join(blocks)
            file = self._store_file(build_file(name, group, len(content)))
            self._contents[file.name] = content
            self._written_bytes += len(content)
            return file

        return types.SimpleNamespace(write_file=write_file)


def measure_replication(cluster, label, run_machine):
    with cluster.measure_work(label):
        seconds, copy_count = run_machine()
    print(f"      {copy_count} copies, and a longest pass of {seconds:.2f} s of CPU")


def measure_cluster(cluster, arguments):
    cluster.create_coordinator(cluster.encode_inventories())
    with cluster.measure_work("launch"):
        cluster.coordinator.begin_generation(cluster.generation, cluster.plan, cluster.addresses)
    for index in range(1, arguments.segments + 1):
        cluster.write_segments()
        is_measured = index in (1, arguments.segments)
        with cluster.measure_work(f"commit {index}") if is_measured else contextlib.nullcontext():
            cluster.finish_commit()
    inventories = cluster.encode_inventories()
    print(f"      inventories: {sum(map(len, inventories)) / 1e6:.2f} MB")
    with cluster.measure_work("adoption"):
        cluster.create_coordinator(inventories).adopt_generation(
            cluster.generation, cluster.plan, cluster.addresses, cluster.decode_commits()
        )
    measure_replication(cluster, "decommission", cluster.decommission_hosts)
    cluster.destroy_hosts(arguments.lost_fraction)
    inventories = cluster.encode_inventories()
    with cluster.measure_work("recovery"):
        cluster.create_coordinator(inventories).begin_generation(
            cluster.generation, cluster.plan, cluster.addresses
        )
    measure_replication(cluster, "repair", cluster.repair_files)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, nargs="+", default=[64, 500, 1000])
    parser.add_argument("--segments", type=int, default=8, help="per host")
    parser.add_argument("--lost-fraction", type=float, default=0.1)
    arguments = parser.parse_args()
    coordinator_core, *agent_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, {coordinator_core})
    context = multiprocessing.get_context("spawn")
    for host_count in arguments.hosts:
        pipe, agent_pipe = context.Pipe()
        agents = context.Process(
            target=serve_agents, args=(agent_pipe, host_count, agent_cores), daemon=True
        )
        agents.start()
        with tempfile.TemporaryDirectory() as directory:
            measure_cluster(SyntheticCluster(Path(directory), pipe.recv()), arguments)
        agents.kill()


if __name__ == "__main__":
    main()
