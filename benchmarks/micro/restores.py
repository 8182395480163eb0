"""Times one host's launch, rollback and restart with many rows, of which few are stored.

Usage: python -m benchmarks.micro.restores DIRECTORY ROW_COUNT [--relocation]
A second host in the same process has one row of each table.
"""

import argparse
import contextlib
import resource
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from shardembed.checkpoint.kernel_loading import load_checkpoint_kernels
from shardembed.config.progress import TrainingProgress
from shardembed.config.tables import ROW_KEY_BITS
from shardembed.exchange.relocation.location_table import RowLocationTable
from shardembed.system.arena import Scope
from tests.support import checkpoints

TABLE_COUNT, COMMIT_COUNT, UPDATED_FRACTION = 40, 3, 0.02


class EmptyModel:
    """The digests replace the comparison with a copy of all rows."""

    def __init__(self, layouts):
        self.copy = lambda: self


@contextlib.contextmanager
def report_time(name):
    start_time, before = time.monotonic(), resource.getrusage(resource.RUSAGE_SELF)
    yield
    seconds, after = time.monotonic() - start_time, resource.getrusage(resource.RUSAGE_SELF)
    print(
        f"{name}: {seconds:.2f} s, user {after.ru_utime - before.ru_utime:.2f} s, kernel "
        f"{after.ru_stime - before.ru_stime:.2f} s, {after.ru_nvcsw - before.ru_nvcsw} waits",
        flush=True,
    )


def update_rows(cluster):
    host = cluster.members[0]
    for index, local in enumerate(host.store.shards[:TABLE_COUNT]):
        count = int(UPDATED_FRACTION * local.shard.row_count)
        rows = np.unique(cluster.rng.integers(local.shard.row_count, size=count))
        host.checkpointer.rows.prepare_update(index << ROW_KEY_BITS | rows)
        local.state[rows] += 1
        local.write_weights(rows, local.read_weights(rows[::-1]))


def commit_rows(cluster, step):
    progress = TrainingProgress(step=step)
    futures = [host.checkpointer.rows.take_snapshot(progress, None, 0) for host in cluster.members]
    state = (checkpoints.DENSE_LAYOUT, cluster.cluster_state, cluster.run_id, cluster.listing)
    parts = [future.result() for future in futures]
    cluster.head = cluster.coordinator.write_manifest(parts, cluster.job, *state)
    cluster.coordinator.confirm_commit(cluster.head)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("row_count", type=int)
    parser.add_argument("--relocation", action="store_true")
    arguments = parser.parse_args()
    load_checkpoint_kernels()
    weights = 0.9 ** np.arange(TABLE_COUNT)
    shapes = [(int(arguments.row_count * weight / weights.sum()), 128) for weight in weights]
    checkpoints.Model, checkpoints.CheckpointCluster.check_rows = EmptyModel, lambda _: None
    job = checkpoints.build_job(shapes, weight_dtype="block16")
    with checkpoints.CheckpointCluster(arguments.directory, job) as cluster:
        plan = checkpoints.build_row_wise_plan(cluster.layouts, 2)
        tables = [
            replace(
                table, position_boundaries=(0, rows - 1, rows), is_relocated=arguments.relocation
            )
            for table, (rows, _) in zip(plan.tables, shapes, strict=False)
        ]
        plan = replace(plan, tables=(*tables, plan.dense_table), relocation_pool_row_count=1000)
        with report_time("launch"):
            cluster.begin_generation([0, 1], plan)
        if slots := cluster.members[0].store.slots:
            with Scope(cluster.members[0].store.arena) as scope, report_time("half of locations"):
                RowLocationTable(slots, scope)
        for step in range(COMMIT_COUNT):
            update_rows(cluster)
            commit_rows(cluster, step)
        for _ in range(2):
            update_rows(cluster)
            with report_time("rollback"):
                cluster.begin_generation([0, 1], plan)
        cluster.stop_hosts(0)
        with report_time("restart"):
            cluster.begin_generation([0, 1], plan)
        print(cluster.head.model_digest)


if __name__ == "__main__":
    main()
