"""Planner inputs from samples that are drawn in memory, and checks of plans."""

import functools
import itertools

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from shardembed.config.job import (
    DataConfig,
    Job,
    ModelConfig,
    PlanConfig,
    TableConfig,
    TrainingConfig,
)
from shardembed.config.tables import COLUMN_BLOCK_WIDTH, build_table_layouts
from shardembed.data.decoding.decode import decode_table
from shardembed.data.generator.synthetic import draw_samples
from shardembed.data.generator.workloads import WORKLOADS, SyntheticTable, solve_skew_exponent
from shardembed.numerics.rows import choose_row_multiplier
from shardembed.planner.cluster import ClusterDescription, HostDescription, LinkDescription
from shardembed.planner.cost.access_profile import AccessProfile
from shardembed.planner.search import create_plan
from shardembed.planner.statistics import compute_statistics

GIB = 2**30
DENSE_ROW_COUNT = 2340
EPOCH_SAMPLE_COUNT = 10**7
SMALL_TABLES = (
    SyntheticTable("history", 400_000, presence=0.9, mean_length=8, max_length=100),
    SyntheticTable("item", 300_000),
    SyntheticTable("user", 100_000),
    SyntheticTable("country", 20),
)


def build_job(tables, batch_size=4096, width=128):
    return Job(
        data=DataConfig(train="unused"),
        model=ModelConfig(name="deepfm"),
        training=TrainingConfig(batch_size=batch_size),
        tables=tuple(
            TableConfig(name=table.name, num_embeddings=table.row_count, embedding_dim=width)
            for table in tables
        ),
    )


def draw_batch(tables, sample_count, exponent=0.7, is_sorted=False, dominated_table=None, seed=0):
    """In the table named `dominated_table`, row 0 takes half of the lookups."""
    rng = np.random.default_rng(seed)
    samples = draw_samples(WORKLOADS["demo"], tables, exponent, is_sorted, sample_count, rng)
    if dominated_table:
        bags = samples[dominated_table].combine_chunks()
        ids = bags.values.to_numpy() * rng.integers(0, 2, len(bags.values))
        index = samples.column_names.index(dominated_table)
        column = pa.ListArray.from_arrays(bags.offsets, ids)
        samples = samples.set_column(index, dominated_table, column)
    return decode_table(build_job(tables), samples)


@functools.cache
def draw_statistics(tables, sample_count=4096, **options):
    batch = draw_batch(tables, sample_count, **options)
    return compute_statistics(build_job(tables), batch, EPOCH_SAMPLE_COUNT)


def draw_workload(name, row_count, batch_size=4096, **options):
    """Return the job and the statistics of a synthetic workload."""
    tables = tuple(WORKLOADS[name].build_tables(row_count))
    exponent = solve_skew_exponent(tables, WORKLOADS[name].hot_lookup_fraction)
    return build_job(tables, batch_size), draw_statistics(tables, exponent=exponent, **options)


def build_cluster(host_count, worker_count=4, memory_bytes=64 * GIB, gigabits=5, disk_bytes=None):
    host = HostDescription(worker_count, int(memory_bytes), disk_bytes)
    return ClusterDescription((host,) * host_count, LinkDescription(gigabits * 1e9 / 8))


def build_access_profile(job, statistics, cluster):
    return AccessProfile(job, build_table_layouts(job, DENSE_ROW_COUNT), statistics, cluster)


def force_settings(job, **settings):
    return replace(job, plan=PlanConfig(**settings))


def change_table(job, table_index, **settings):
    tables = list(job.tables)
    tables[table_index] = replace(tables[table_index], **settings)
    return replace(job, tables=tuple(tables))


def create_checked_plan(job, statistics, cluster, *previous):
    layouts = build_table_layouts(job, DENSE_ROW_COUNT)
    result = create_plan(job, layouts, statistics, cluster, *previous)
    check_plan(result.plan, layouts, cluster.host_count)
    for estimate, host in zip(result.estimate.hosts, cluster.hosts, strict=True):
        assert estimate.memory_bytes <= host.memory_bytes + 1
    return result


def check_plan(plan, layouts, host_count):
    """Assert every invariant that `storage.plan` states."""
    assert plan.host_count == host_count
    for table, layout in zip(plan.tables, layouts, strict=True):
        rows, columns = table.position_boundaries, table.column_boundaries
        assert (rows[0], rows[-1], columns[0], columns[-1]) == (
            0,
            layout.row_count,
            0,
            layout.width,
        )
        assert all(0 < stop - start < 2**31 for start, stop in itertools.pairwise(rows))
        assert all(start < stop for start, stop in itertools.pairwise(columns))
        assert all(column % COLUMN_BLOCK_WIDTH == 0 for column in columns[:-1])
        assert len(table.hosts) == (len(rows) - 1) * (len(columns) - 1)
        assert all(type(host) is int and 0 <= host < host_count for host in table.hosts)
        assert list(table.hot_rows) == sorted(set(table.hot_rows))
        assert all(0 <= row < layout.row_count for row in table.hot_rows)
        assert not (table.hot_rows and table.is_replicated)
        is_dense = layout is layouts[-1]
        assert table.row_multiplier == (1 if is_dense else choose_row_multiplier(layout.row_count))
    dense = plan.dense_table
    assert dense.is_replicated and dense.column_block_count == 1
    assert len(set(dense.hosts)) == len(dense.hosts)
