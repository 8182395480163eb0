"""Checkpointers of several hosts in one process, with a model that they are compared against."""

import contextlib
import functools
import secrets
import shutil
from pathlib import Path

import numpy as np

from shardembed import faults
from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.host import HostCheckpointer
from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.reader import find_head, find_stores, open_commit
from shardembed.checkpoint.redundancy.retention import get_head_name
from shardembed.config.job import (
    CommitConfig,
    DataConfig,
    Job,
    OptimizerConfig,
    OptimizersConfig,
    TableConfig,
)
from shardembed.config.progress import TrainingProgress
from shardembed.config.tables import COLUMN_BLOCK_WIDTH, ROW_KEY_BITS, build_table_layouts
from shardembed.models.layout import DenseLayout, DenseTensor
from shardembed.numerics.digest import format_digest, hash_rows
from shardembed.numerics.row_format import round_block16
from shardembed.numerics.rows import choose_row_multiplier, initialize_rows
from shardembed.storage.plan import Plan, TablePlan
from shardembed.storage.shards import ShardStore
from shardembed.storage.slots import has_relocation
from shardembed.system.arena import Arena
from shardembed.system.threads import map_in_threads
from shardembed.transport.rpc import RpcClient
from shardembed.transport.server import Server
from tests.support.replication import repair_files

JOB_ID = "test-job"
DENSE_LAYOUT = DenseLayout((DenseTensor("weight", (5, 128), "float32", 0, 5),), 5, 5, 5)
DEFAULT_SHAPES = ((300, 64), (50, 3), (2, 96))


@contextlib.contextmanager
def inject_faults(handler):
    faults.fault_handlers.append(handler)
    try:
        yield
    finally:
        faults.fault_handlers.remove(handler)


@functools.cache
def get_shared_arena():
    """A process has address space for only a few arenas."""
    return Arena()


def build_job(
    shapes=DEFAULT_SHAPES, optimizer="rowwise_adagrad", weight_dtype="float32", **commit_options
):
    return Job(
        data=DataConfig(train="train.parquet"),
        tables=tuple(
            TableConfig(
                name=f"table_{index}",
                num_embeddings=row_count,
                embedding_dim=width,
                weight_dtype=weight_dtype,
            )
            for index, (row_count, width) in enumerate(shapes)
        ),
        optimizer=OptimizersConfig(sparse=OptimizerConfig(name=optimizer)),
        commit=CommitConfig(**commit_options),
    )


def build_row_wise_plan(layouts, host_count):
    tables = []
    for layout in layouts:
        count = min(host_count, layout.row_count)
        tables.append(
            TablePlan(
                position_boundaries=tuple(layout.row_count * i // count for i in range(count + 1)),
                column_boundaries=(0, layout.width),
                hosts=tuple(range(count)),
                row_multiplier=choose_row_multiplier(layout.row_count)
                if layout.weight_quantization_step
                else 1,
            )
        )
    return Plan(host_count=host_count, tables=tuple(tables))


def draw_plan(layouts, host_count, rng):
    """Return a plan with random row blocks, column blocks, multipliers and owners."""

    def draw_boundaries(stop, step):
        cuts = np.arange(step, stop, step)
        return (0, *sorted(rng.permutation(cuts)[: rng.integers(4)].tolist()), stop)

    tables = []
    for layout in layouts:
        is_dense = layout is layouts[-1]
        rows = draw_boundaries(layout.row_count, 1)
        columns = draw_boundaries(layout.width, layout.width if is_dense else COLUMN_BLOCK_WIDTH)
        hosts = rng.integers(host_count, size=(len(rows) - 1) * (len(columns) - 1))
        is_permuted = not is_dense and rng.random() < 0.7
        tables.append(
            TablePlan(
                position_boundaries=rows,
                column_boundaries=columns,
                hosts=tuple(hosts.tolist()),
                row_multiplier=choose_row_multiplier(layout.row_count) if is_permuted else 1,
            )
        )
    return Plan(host_count=host_count, tables=tuple(tables))


class Model:
    """Whole tables in plain arrays."""

    def __init__(self, layouts):
        self.layouts = layouts
        self.weights = [np.empty((item.row_count, item.width), np.float32) for item in layouts]
        self.state = [
            np.zeros((item.row_count, item.get_state_width(item.width)), np.float32)
            for item in layouts
        ]
        for layout, weights in zip(layouts, self.weights, strict=True):
            initialize_rows(layout, np.arange(layout.row_count), 0, weights)

    def copy(self):
        model = Model(self.layouts)
        model.weights = [array.copy() for array in self.weights]
        model.state = [array.copy() for array in self.state]
        return model

    def get_digest(self):
        tables = enumerate(zip(self.layouts, self.weights, self.state, strict=True))
        return format_digest(
            sum(
                int(hash_rows(layout, index, np.arange(layout.row_count), 0, weights, state).sum())
                for index, (layout, weights, state) in tables
            )
        )

    def read_shard(self, local, rows):
        shard, row_ids = local.shard, local.get_row_ids(rows)
        columns = slice(shard.column_start, shard.column_stop)
        state = self.state[shard.table_index][row_ids]
        if local.layout.optimizer.name != "rowwise_adagrad":
            slots = state.reshape(len(rows), local.layout.get_state_width(1), local.layout.width)
            state = slots[:, :, columns].reshape(len(rows), local.state.shape[1])
        return self.weights[shard.table_index][row_ids, columns], state


class Host:
    def __init__(self, job, layouts, directory, failure_domain=None):
        self.directory = directory
        self.server = Server("127.0.0.1:0", JOB_ID, None)
        self.client = RpcClient(JOB_ID, None)
        self.checkpointer = HostCheckpointer(
            JOB_ID, job.commit, directory, self.server, self.client, failure_domain=failure_domain
        )
        self.store = ShardStore(get_shared_arena(), layouts)

    def close(self):
        self.checkpointer.close()
        self.client.close()
        self.server.close()
        self.store.apply_plan(Plan(host_count=1, tables=()), 0)


class CheckpointCluster:
    """Plays the cluster package. `head` stands for the record in the metadata store."""

    def __init__(self, directory, job=None, seed=0):
        self.directory = Path(directory)
        self.job = job or build_job()
        self.layouts = build_table_layouts(self.job, DENSE_LAYOUT.row_count)
        self.rng = np.random.default_rng(seed)
        self.hosts = {}
        self.domains = {}  # By host number.
        self.members = []
        self.leaving_numbers = set()
        self.head = None
        self.generation = 0
        self.fence = None
        self.cluster_state, self.run_id = b"attachment", secrets.token_hex(8)
        self.listing = b""
        self.step = 0
        self.model = Model(self.layouts)
        self.committed_model = self.model.copy()
        self.models = {}

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.stop_hosts(*self.hosts)

    def stop_hosts(self, *numbers):
        for number in numbers:
            self.hosts.pop(number).close()

    def signal_hosts(self, *numbers):
        self.leaving_numbers.update(numbers)
        for number in numbers:
            self.hosts[number].checkpointer.piece_copier.close()

    def destroy_hosts(self, *numbers):
        self.stop_hosts(*(number for number in numbers if number in self.hosts))
        for number in numbers:
            shutil.rmtree(self.directory / f"host-{number}")

    def list_files(self, pattern="*", host="*"):
        for running in self.hosts.values():
            running.checkpointer.maintainer.wait_for_deletions()
        return sorted(self.directory.glob(f"host-{host}/commits/{pattern}"))

    def list_unreferenced_files(self):
        files = [self.head.manifest, *self.coordinator.manifest.list_files()]
        referenced = {piece.name for file in files for piece in file.pieces}
        names = {path.name for path in self.list_files()}
        return sorted(names - referenced - {get_head_name(self.head)})

    def begin_generation(self, numbers, plan=None, spares=(), is_full=False):
        """Restore `head` on the hosts `numbers`, starting those that are not running."""
        for number in (*numbers, *spares):
            if number not in self.hosts:
                directory, domain = self.directory / f"host-{number}", self.domains.get(number)
                self.hosts[number] = Host(self.job, self.layouts, directory, domain)
        for host in self.hosts.values():
            host.checkpointer.rows.fence_generation()
        self.members = [self.hosts[number] for number in numbers]
        self.generation += 1
        plan = plan or build_row_wise_plan(self.layouts, len(numbers))
        inventories = [host.checkpointer.get_inventory() for host in self.hosts.values()]
        self.coordinator = CommitCoordinator(
            self.members[0].checkpointer,
            self.head,
            inventories,
            self.fence,
            repair_files=functools.partial(repair_files, self),
        )
        addresses = [host.server.address for host in self.members]
        self.coordinator.begin_generation(self.generation, plan, addresses)

        def restore_host(index):
            host = self.members[index]
            return host.checkpointer.restorer.restore_shards(
                self.generation, host.store, plan, index, is_full
            )

        thread_count = len(numbers) if has_relocation(plan) else 1
        digests = map_in_threads(restore_host, range(len(numbers)), thread_count)
        self.coordinator.check_digests(digests)
        self.model = self.committed_model.copy()
        self.step = self.head.step if self.head else 0
        self.check_rows()

    def check_rows(self):
        for host in self.members:
            for local in host.store.shards:
                weights, state = self.model.read_shard(local, np.arange(local.shard.row_count))
                assert local.read_weights(slice(None)).tobytes() == weights.tobytes(), local.shard
                assert local.state.tobytes() == state.tobytes(), local.shard

    def update_rows(self, fraction=0.3):
        """Run a step that gives random values to about `fraction` of each table's rows."""
        changed = []
        for index, layout in enumerate(self.layouts):
            row_ids = np.flatnonzero(self.rng.random(layout.row_count) < fraction)
            units = self.rng.integers(-(2**25), 2**25, (len(row_ids), layout.width))
            self.model.weights[index][row_ids] = units * (layout.weight_quantization_step or 1e-9)
            if layout.is_block16:
                round_block16(layout, self.model.weights[index])
            state = self.model.state[index]
            state[row_ids] = self.rng.random((len(row_ids), state.shape[1]))
            changed.append(row_ids)
        for host in self.members:
            shard_rows = []
            for local in host.store.shards:
                rows = local.get_local_rows(changed[local.shard.table_index])
                shard_rows.append(rows[(rows >= 0) & (rows < local.shard.row_count)])
            keys = [index << ROW_KEY_BITS | rows for index, rows in enumerate(shard_rows)]
            host.checkpointer.rows.prepare_update(np.concatenate([np.zeros(0, np.int64), *keys]))
            for local, rows in zip(host.store.shards, shard_rows, strict=True):
                weights, local.state[rows] = self.model.read_shard(local, rows)
                local.write_weights(rows, weights)
        self.step += 1

    def take_snapshot(self, helper_count=0):
        self.snapshot_model = self.model.copy()
        progress = TrainingProgress(step=self.step, sample_count=10 * self.step)
        self.futures = [
            host.checkpointer.rows.take_snapshot(progress, None, helper_count)
            for host in self.members
        ]

    def swap_head(self):
        """Wait for the snapshot's files, write the manifest and pass the commit point."""
        self.host_commits = [future.result() for future in self.futures]
        self.run_id = self.head.run_id if self.head else self.run_id
        self.head = self.coordinator.write_manifest(
            self.host_commits, self.job, DENSE_LAYOUT, self.cluster_state, self.run_id, self.listing
        )
        self.committed_model = self.models[self.head] = self.snapshot_model
        assert self.head.model_digest == self.committed_model.get_digest()

    def finish_commit(self):
        self.swap_head()
        self.coordinator.confirm_commit(self.head)

    def commit(self):
        self.take_snapshot()
        self.finish_commit()

    def train(self, commit_count=1, fraction=0.3):
        for _ in range(commit_count):
            self.update_rows(fraction)
            self.commit()

    @property
    def needs_commit(self):
        return any(host.checkpointer.rows.needs_commit for host in self.members)


def flip_byte(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 0x10
    path.write_bytes(content)


def read_latest_head(location, job_id=None):
    return find_head(find_stores(location), job_id)


def check_commit(directories, head):
    with open_commit(list(map(str, directories))) as commit:
        assert (commit.head, verify_commit(commit)["model_digest"]) == (head, head.model_digest)


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}
