"""Tables and dense parameters with different optimizers give the reference's bits."""

import gc
import random

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.training.optimizer import split_rows
from tests.support import hosts
from tests.support.jobs import create_job
from tests.support.optimizers import build_grouped_optimizer, list_mixed_tables
from tests.training import test_undo
from tests.training.test_undo import trigger_directory  # noqa: F401


def relocate_tables(plan):
    tables = [hosts.relocate_table(table, plan.relocation_route) for table in plan.tables[:4]]
    return replace(plan, tables=(*tables, *plan.tables[4:]), relocation_pool_row_count=500)


@pytest.mark.parametrize(
    ("width", "dense", "settings"),
    [
        (128, "adamw", {}),
        (70, "ftrl", {"weight_dtype": "block16"}),
        (40, "sgd", {"dynamic": True, "ttl_steps": 2}),
        (128, "adagrad", {"dynamic": True, "weight_dtype": "block16"}),
    ],
)
def test_random_plans_equal_the_reference(tmp_path, monkeypatch, width, dense, settings):
    monkeypatch.setattr(split_rows, "MIN_LATE_UPDATE_HOST_COUNT", 3)
    job = create_job(
        tmp_path,
        tables=list_mixed_tables(width, **settings),
        optimizer=build_grouped_optimizer(dense),
        training={"max_gradient_norm": 0.1 if dense == "sgd" else None},
    )
    gc.collect()  # The address space holds only 15 arenas, those of earlier tests included.
    with hosts.ThreadCluster(job, worker_counts=[1, 3, 2, 1]) as cluster:
        expected, rng = hosts.train_reference(job), np.random.default_rng([width, len(dense)])
        for index in range(8):
            plan = hosts.draw_plan(rng, cluster.layouts, host_count=1 + index % 4)
            plan = relocate_tables(plan) if index > 4 else plan
            assert cluster.train(plan) == expected, plan


def test_crash_in_an_update_is_undone(tmp_path, trigger_directory):  # noqa: F811
    job = create_job(
        tmp_path,
        tables=list_mixed_tables(64, dynamic=True, ttl_steps=2),
        optimizer=build_grouped_optimizer(),
        sample_counts=[32 * 24],
        commit={"pre_images": True},
    )
    expected_digests = hosts.list_reference_digests(job)
    with hosts.ThreadCluster(job, worker_counts=[2, 2, 1]) as cluster:
        plan = relocate_tables(hosts.draw_plan(np.random.default_rng(0), cluster.layouts, 3))
        run = test_undo.CrashingRun(cluster, plan, trigger_directory, random.Random(0))
        for name in ("update_rows", "reset_rows", "publish_replicas"):
            digest = run.undo_steps(run.run_generation(lambda _, name=name: name))
            assert 0 < run.progress.step < 24
            assert digest == expected_digests[run.progress.step], plan
