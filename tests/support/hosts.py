"""Hosts as threads of the test process, with real workers and sockets but no agents."""

import gc
import itertools
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import ExitStack

import numpy as np
from msgspec.structs import replace

from shardembed.config.progress import TrainingProgress
from shardembed.config.tables import (
    COLUMN_BLOCK_WIDTH,
    KEY_TABLE_NAME,
    ROW_KEY_BITS,
    ROW_MASK,
    build_table_layouts,
    get_relocation_class,
)
from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.data.reading.schedule import StepSchedule
from shardembed.exchange.routing import list_routes
from shardembed.numerics.digest import format_digest, hash_rows
from shardembed.numerics.rows import choose_row_multiplier
from shardembed.planner.key_table import build_key_table
from shardembed.reference.trainer import ReferenceTrainer
from shardembed.storage.plan import Plan, TablePlan
from shardembed.storage.shards import LocalShard, ShardStore
from shardembed.system.arena import Arena
from shardembed.training.hooks import CommitFlags
from shardembed.training.host.host_trainer import HostTrainer
from shardembed.workers.pool import WorkerPool
from tests.support.mesh import connect_meshes

ROUTES = ("host", "direct", "grid")
EMPTY_SLOT = -1


class RecordingHooks:
    """Records each snapshot's digest, and checks that only marked rows changed before it."""

    def __init__(self, store, choose_commit_flags):
        self.store, self.choose_commit_flags = store, choose_commit_flags
        self.snapshots, self.reports = {}, []
        self.contents = [
            np.hstack([item.weights, item.state]).view(np.uint32) for item in store.held_shards
        ]
        self.is_marked = [np.zeros(len(rows), bool) for rows in self.contents]
        if store.slots:
            self.entries = store.slots.list_initial_entries()
            for index in range(len(store.shards), len(store.held_shards)):
                self.get_entries(index)[:], self.is_marked[index][:] = EMPTY_SLOT, True

    def get_entries(self, shard_index):
        start = self.store.slots.local_starts[shard_index]
        return self.entries[start : start + len(self.contents[shard_index])]

    def get_commit_flags(self):
        return self.choose_commit_flags(len(self.reports), max(self.snapshots, default=0))

    def record_moves(self, changes):
        self.prepare_update(changes.vacated_keys)
        assert (self.entries[changes.filled_slots] == EMPTY_SLOT).all()
        for key in changes.vacated_keys.tolist():
            self.get_entries(key >> ROW_KEY_BITS)[key & ROW_MASK] = EMPTY_SLOT
        self.entries[changes.filled_slots] = changes.filled_entries

    def prepare_update(self, row_keys):
        assert len(np.unique(row_keys)) == len(row_keys)
        for index, is_marked in enumerate(self.is_marked):
            is_marked[row_keys[row_keys >> ROW_KEY_BITS == index] & ROW_MASK] = True

    def take_snapshot(self, progress):
        slots, digest = self.store.slots, 0
        for index, local in enumerate(self.store.held_shards):
            contents = np.hstack([local.weights, local.state]).view(np.uint32)
            assert ((contents == self.contents[index]).all(axis=1) | self.is_marked[index]).all()
            self.contents[index], self.is_marked[index][:] = contents, False
            if slots and index in slots.local_starts:
                self.is_marked[index] = self.get_entries(index) == EMPTY_SLOT
                digest += self.hash_slots(index)
            else:
                digest += hash_held_rows(local, np.arange(len(contents)), local, slice(None))
        self.snapshots[progress.step] = digest

    def take_local_snapshot(self, progress):
        self.take_snapshot(progress)

    def hash_slots(self, shard_index):
        slots, entries, digest = self.store.slots, self.get_entries(shard_index), 0
        rows = np.flatnonzero(entries != EMPTY_SLOT)
        owner_slots = slots.get_owner_slots(slots.local_starts[shard_index] + rows, entries[rows])
        for item, start in zip(slots.ranges, slots.arrays.range_starts, strict=False):
            is_member = (owner_slots >= start) & (owner_slots < start + item.shard.row_count)
            if not is_member.any():  # Another class may have another state width.
                continue
            owner = LocalShard(item.shard, self.store.layouts[item.shard.table_index], None, None)
            held_shard = self.store.held_shards[shard_index]
            digest += hash_held_rows(
                owner, owner_slots[is_member] - start, held_shard, rows[is_member]
            )
        return digest

    def report_step(self, report):
        self.reports.append(report)


def hash_held_rows(owner, owner_rows, held_shard, held_rows):
    """Return the digest of rows of the shard `owner`, whose values are in `held_shard`."""
    shard, row_ids = owner.shard, owner.get_row_ids(owner_rows)
    values = (held_shard.read_weights(held_rows), held_shard.state[held_rows])
    hashes = hash_rows(owner.layout, shard.table_index, row_ids, shard.column_start, *values)
    return int(hashes.sum())


class ThreadCluster:
    """Runs any number of plans of one job. A plan may use fewer hosts than there are."""

    def __init__(self, job, worker_counts):
        gc.collect()  # The address space holds 15 arenas, and those of earlier tests are in cycles.
        self.job = job
        self.pools = [WorkerPool(job, Arena(), count, lambda pid: None) for count in worker_counts]
        self.dense_layout = self.pools[0].describe_model().layout
        for pool in self.pools:
            pool.select_execution(0)
        self.layouts = build_table_layouts(job, self.dense_layout.row_count)
        self.stores = [ShardStore(pool.arena, self.layouts) for pool in self.pools]
        self.hooks, self.sent_bytes = [], 0

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        for pool in self.pools:
            pool.close()

    def load_initial_values(self, plan):
        """Return the stores of the plan's hosts."""
        hosts = range(plan.host_count)
        dense_values = self.pools[0].get_initial_dense_values()
        for host in hosts:
            store = self.stores[host]
            self.pools[host].fence_workers()
            store.apply_plan(plan, host)
            for local in store.shards:
                if local.layout is self.layouts[-1]:
                    start, stop = local.shard.position_start, local.shard.position_stop
                    local.weights[:] = dense_values[start:stop]
        return self.stores[: plan.host_count]

    def train(self, plan, choose_commit_flags=lambda step, snapshot_step: CommitFlags()):
        """Train from the initial values. Return the digest, the progress and the evaluation."""
        hosts, stores = range(plan.host_count), self.load_initial_values(plan)
        self.hooks = [RecordingHooks(store, choose_commit_flags) for store in stores]
        with (
            ExitStack() as stack,
            connect_meshes(
                len(hosts), list_routes(plan), excluded_relays=plan.excluded_relays
            ) as meshes,
        ):
            trainers = [self.create_trainer(plan, host, meshes[host]) for host in hosts]
            for trainer in trainers:
                stack.callback(trainer.close)
            results = self.run_trainers(trainers)
            self.sent_bytes = sum(trainer.get_counters().sent_bytes for trainer in trainers)
        assert all(result == results[0] for result in results)
        return self.get_snapshot_digests()[results[0][0].step], *results[0]

    def create_trainer(self, plan, host, mesh):
        resources = (self.stores[host], self.pools[host], mesh)
        return HostTrainer(self.job, plan, host, *resources, self.dense_layout, self.hooks[host])

    def run_trainers(self, trainers):
        listings = [list_dataset(self.job, split) for split in ("train", "eval")]

        def run(trainer):
            return trainer.train(listings[0], TrainingProgress()), trainer.evaluate(listings[1])

        with ThreadPoolExecutor(len(trainers)) as executor:
            futures = [executor.submit(run, trainer) for trainer in trainers]
            try:
                return [future.result() for future in as_completed(futures)]
            finally:
                for trainer in trainers:
                    trainer.abort()

    def get_snapshot_digests(self):
        """Return the digest of each snapshot of the latest run, by step."""
        return {
            step: format_digest(sum(hooks.snapshots[step] for hooks in self.hooks) % 2**64)
            for step in self.hooks[0].snapshots
        }


def list_reference_digests(job):
    """Return the digest after 0, 1, 2, ... steps."""
    batches = list(iterate_batches(job, list_dataset(job, "train"), "train"))
    trainer = ReferenceTrainer(job, step_count=len(batches))
    digests = [trainer.get_digest()]
    for batch in batches:
        trainer.run_step(batch)
        digests.append(trainer.get_digest())
    return digests


def train_reference(job):
    """Return what `ThreadCluster.train` must return for every plan."""
    listing = list_dataset(job, "train")
    trainer = ReferenceTrainer(job, StepSchedule(job, listing, "train").step_count)
    for batch in iterate_batches(job, listing, "train"):
        trainer.run_step(batch)
    evaluation = trainer.evaluate(iterate_batches(job, list_dataset(job, "eval"), "eval"))
    return trainer.get_digest(), trainer.progress, evaluation


def build_plan(layouts, host_count, row_blocks=1, column_blocks=1, table_options=None, **options):
    """Return a plan that cuts every table evenly and deals the shards to the hosts in turn."""
    tables, hosts = [], itertools.cycle(range(host_count))
    has_key_table = layouts[-2].name == KEY_TABLE_NAME
    for layout in layouts[: -1 - has_key_table]:
        positions = np.unique(np.linspace(0, layout.row_count, row_blocks + 1).astype(int)).tolist()
        columns = (*range(0, layout.width, COLUMN_BLOCK_WIDTH)[:column_blocks], layout.width)
        table = TablePlan(
            position_boundaries=tuple(positions),
            column_boundaries=columns,
            hosts=tuple(itertools.islice(hosts, (len(positions) - 1) * (len(columns) - 1))),
            **table_options or {},
        )
        tables.append(table)
    if has_key_table:
        tables.append(build_key_table(layouts[-2], host_count))
        options["has_key_table"] = True
    dense_plan = TablePlan(
        position_boundaries=(0, layouts[-1].row_count),
        column_boundaries=(0, layouts[-1].width),
        hosts=(0,),
        is_replicated=True,
    )
    return Plan(host_count=host_count, tables=(*tables, dense_plan), **options)


def draw_boundaries(rng, size, step, max_count):
    candidates = np.arange(step, size, step)
    count = rng.integers(0, min(len(candidates), max_count - 1) + 1)
    return (0, *sorted(rng.choice(candidates, count, replace=False).tolist()), size)


def draw_table_plan(rng, layout, host_count):
    positions = draw_boundaries(rng, layout.row_count, 1, 4)
    columns = draw_boundaries(rng, layout.width, COLUMN_BLOCK_WIDTH, 3)
    replication = rng.choice(["none", "none", "hot", "all"])
    hot_rows = np.unique(rng.integers(0, min(layout.row_count, 20), 5)).tolist()
    return TablePlan(
        position_boundaries=positions,
        column_boundaries=columns,
        hosts=tuple(
            rng.integers(0, host_count, (len(positions) - 1) * (len(columns) - 1)).tolist()
        ),
        row_multiplier=choose_row_multiplier(layout.row_count),
        scheme=str(rng.choice(["dedup", "pooled"])),
        route=str(rng.choice(ROUTES)),
        is_replicated=bool(replication == "all"),
        hot_rows=tuple(hot_rows) if replication == "hot" else (),
    )


def relocate_table(table, route):
    return TablePlan(
        position_boundaries=table.position_boundaries,
        column_boundaries=(0, table.column_boundaries[-1]),
        hosts=table.hosts[:: table.column_block_count],
        row_multiplier=table.row_multiplier,
        route=route,
        is_relocated=True,
    )


def draw_plan(rng, layouts, host_count):
    """Return a valid plan with arbitrary boundaries, owners and exchanges."""
    positions = draw_boundaries(rng, layouts[-1].row_count, 1, host_count)
    dense_plan = TablePlan(
        position_boundaries=positions,
        column_boundaries=(0, layouts[-1].width),
        hosts=tuple(rng.permutation(host_count)[: len(positions) - 1].tolist()),
        is_replicated=True,
    )
    has_key_table = layouts[-2].name == KEY_TABLE_NAME
    embedding_layouts = layouts[: -1 - has_key_table]
    tables = [draw_table_plan(rng, layout, host_count) for layout in embedding_layouts]
    control_route, relocation_route = rng.choice(ROUTES, 2).tolist()
    relocated_fraction = rng.random()
    for index, layout in enumerate(embedding_layouts):
        is_movable = get_relocation_class(layout) and not layout.is_frozen
        if is_movable and rng.random() < relocated_fraction:
            tables[index] = relocate_table(tables[index], relocation_route)
    if has_key_table:
        positions = draw_boundaries(rng, layouts[-2].row_count, 1, 2 * host_count)
        hosts = tuple(rng.integers(0, host_count, len(positions) - 1).tolist())
        table = build_key_table(layouts[-2], host_count)
        tables.append(replace(table, position_boundaries=positions, hosts=hosts))
    return Plan(
        has_key_table=has_key_table,
        host_count=host_count,
        tables=(*tables, dense_plan),
        relocation_pool_row_count=int(rng.choice([0, 5, 2000, 2000])),
        round_count=int(rng.integers(1, 5)),
        is_packed=bool(rng.integers(4)),
        control_route=control_route,
    )
