"""Hosts as threads of the test process, with real workers and sockets but no agents."""

from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import ExitStack

import numpy as np

from shardembed.config.progress import TrainingProgress
from shardembed.config.tables import COLUMN_BLOCK_WIDTH, build_table_layouts
from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.exchange.routing import list_routes
from shardembed.kernels.digest import format_digest, hash_rows
from shardembed.kernels.rows import choose_row_multiplier
from shardembed.storage.arena import Arena
from shardembed.storage.plan import Plan, TablePlan
from shardembed.storage.shards import ShardStore
from shardembed.training.hooks import Vote
from shardembed.training.host_trainer import HostTrainer
from shardembed.training.pool import WorkerPool
from shardembed.training.reference import ReferenceTrainer
from tests.support.mesh import connect_meshes

ROUTES = ("host", "direct", "grid")


class RecordingHooks:
    def __init__(self):
        self.snapshots, self.reports = [], []

    def get_vote(self):
        return Vote()

    def prepare_update(self, row_keys):
        assert len(np.unique(row_keys)) == len(row_keys)

    def take_snapshot(self, progress):
        self.snapshots.append(progress)

    def report_step(self, report):
        self.reports.append(report)


class ThreadCluster:
    """Runs any number of plans of one job. A plan may use fewer hosts than there are."""

    def __init__(self, job, worker_counts):
        self.job = job
        self.pools = [WorkerPool(job, Arena(), count, lambda pid: None) for count in worker_counts]
        self.dense_layout = self.pools[0].describe_model().layout
        self.layouts = build_table_layouts(job, self.dense_layout.row_count)
        self.stores = [ShardStore(pool.arena, self.layouts) for pool in self.pools]
        self.hooks, self.sent_bytes = [], 0

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        for pool in self.pools:
            pool.close()

    def train(self, plan):
        """Train from the initial values. Return the digest, the progress and the evaluation."""
        hosts = range(plan.host_count)
        self.hooks = [RecordingHooks() for _ in hosts]
        dense_values = self.pools[0].get_initial_dense_values()
        for host in hosts:
            store = self.stores[host]
            self.pools[host].fence()
            store.apply_plan(plan, host)
            store.initialize_shards(store.shards)
            for local in store.shards:
                if local.layout is self.layouts[-1]:
                    start, stop = local.shard.position_start, local.shard.position_stop
                    local.weights[:] = dense_values[start:stop]
        arenas = [self.pools[host].arena for host in hosts]
        with ExitStack() as stack, connect_meshes(arenas, list_routes(plan), 2) as meshes:
            trainers = [self.create_trainer(plan, host, meshes[host]) for host in hosts]
            for host, trainer in enumerate(trainers):
                stack.callback(trainer.close)
                stack.callback(self.pools[host].fence)
            results = self.run_trainers(trainers)
            self.sent_bytes = sum(mesh.get_counters().sent_bytes for mesh in meshes)
        assert all(result == results[0] for result in results)
        return self.compute_digest(plan), *results[0]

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

    def compute_digest(self, plan):
        total = 0
        for store in self.stores[: plan.host_count]:
            for local in store.shards:
                shard = local.shard
                row_ids = local.get_row_ids(np.arange(shard.row_count))
                rows = (row_ids, shard.column_start, local.weights, local.state)
                total += int(hash_rows(local.layout, shard.table_index, *rows).sum())
        return format_digest(total % 2**64)


def train_reference(job):
    """Return what `ThreadCluster.train` must return for every plan."""
    trainer = ReferenceTrainer(job)
    for batch in iterate_batches(job, list_dataset(job, "train"), "train"):
        trainer.run_step(batch)
    evaluation = trainer.evaluate(iterate_batches(job, list_dataset(job, "eval"), "eval"))
    return trainer.get_digest(), trainer.progress, evaluation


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


def draw_plan(rng, layouts, host_count):
    """Return a valid plan with arbitrary boundaries, owners and exchanges."""
    positions = draw_boundaries(rng, layouts[-1].row_count, 1, host_count)
    dense_plan = TablePlan(
        position_boundaries=positions,
        column_boundaries=(0, layouts[-1].width),
        hosts=tuple(rng.permutation(host_count)[: len(positions) - 1].tolist()),
        is_replicated=True,
    )
    return Plan(
        host_count=host_count,
        tables=(*(draw_table_plan(rng, layout, host_count) for layout in layouts[:-1]), dense_plan),
        round_count=int(rng.integers(1, 5)),
        is_packed=bool(rng.integers(4)),
        control_route=str(rng.choice(ROUTES)),
    )
