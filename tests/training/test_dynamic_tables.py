"""Tables so small that most steps evict give the reference's bits in every snapshot."""

import functools
import gc
import random

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.exchange.keys import manager
from shardembed.numerics.key_directory.buckets import TableUsage
from shardembed.training.hooks import CommitFlags
from shardembed.training.optimizer import split_rows
from tests.support import hosts
from tests.support.dynamic_tables import create_keyed_job, draw_keyed_samples, list_tables
from tests.support.jobs import create_job
from tests.training import test_task_order, test_undo
from tests.training.test_random_plans import OPTIMIZERS, draw_table
from tests.training.test_undo import trigger_directory  # noqa: F401

# The last two follow the resets of a step, which must then be undone.
KILLED_TASKS = (
    "query_keys",
    "resolve_keys",
    "send_ways",
    "reset_rows",
    "receive_resets",
    "update_rows",
    "publish_replicas",
)
DYNAMIC_TABLES = [
    {"name": "user", "num_embeddings": 257, "embedding_dim": 64, "dynamic": True, "ttl_steps": 4},
    {
        "name": "item",
        "num_embeddings": 128,
        "embedding_dim": 64,
        "feature_names": ["a", "b"],
        "dynamic": True,
        "admission_threshold": 2,
    },
    {"name": "tag", "num_embeddings": 9, "embedding_dim": 64, "pooling": "mean"},
    {"name": "shop", "num_embeddings": 128, "embedding_dim": 64, "dynamic": True},
]


def draw_dynamic_table(rng, index):
    table = draw_table(rng, index)
    if index % 4 == 3:
        return table
    return table | {
        "dynamic": True,
        "num_embeddings": int(rng.choice([1, 128, 251, 383])),
        "admission_threshold": int(rng.choice([1, 1, 2, 3])) if index else 1,
        "eviction_policy": str(rng.choice(["lru", "lru", "lru", "none"])) if index else "lru",
        "ttl_steps": int(rng.choice([0, 0, 1, 3])) if index else 0,
        "frozen": table["frozen"] and index > 0,
        "initializer": str(rng.choice(["uniform", "normal", "constant"])),
    }


def sum_usage(job, stores):
    sums = np.sum([store.sum_key_usage(job) for store in stores], axis=0)
    return [TableUsage(*each) for each in sums.tolist()]


@pytest.mark.parametrize("seed", range(len(OPTIMIZERS) + 1))
def test_each_snapshot_of_random_plans_equals_the_reference(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(split_rows, "MIN_LATE_UPDATE_HOST_COUNT", 1 if seed % 2 else 8)
    rng = np.random.default_rng(seed)
    weight_format = {"weight_dtype": "block16" if seed == len(OPTIMIZERS) else "float32"}
    job = create_job(
        tmp_path,
        tables=[draw_dynamic_table(rng, index) | weight_format for index in range(5)],
        sample_counts=rng.integers(100, 200, 3).tolist(),
        max_bag_length=int(rng.choice([4, 8])),
        plan={"early_replies": seed >= 2},
        training={
            "batch_size": int(rng.integers(20, 50)),
            "micro_batch_size": int(rng.integers(2, 16)),
            "exchange_bits": [None, None, 8][seed % 3],
        },
        optimizer={"sparse": {"name": OPTIMIZERS[seed % len(OPTIMIZERS)], "lr": 0.05}},
    )
    gc.collect()  # The address space holds only 15 arenas, those of earlier tests included.
    with hosts.ThreadCluster(job, worker_counts=[1, 3, 2, 1]) as cluster:
        expected, digests = (
            hosts.train_reference(job),
            dict(enumerate(hosts.list_reference_digests(job))),
        )
        for index in range(8):
            plan, interval = (
                hosts.draw_plan(rng, cluster.layouts, 1 + index % 4),
                1 + index // 3 * 2,
            )
            if index == 7:  # Managers without samples.
                plan = replace(plan, micro_batch_counts=(0, 2, 1, 0))
            result = cluster.train(plan, lambda step, _, n=interval: CommitFlags(step % n == 0))
            assert cluster.get_snapshot_digests().items() <= digests.items(), plan
            assert result == expected, plan
            usage = sum_usage(job, cluster.stores[: plan.host_count])[0]
            assert usage.eviction_count > result[1].step
            assert usage.key_count == usage.admission_count - usage.eviction_count


def test_step_with_many_tasks_equals_the_reference(tmp_path):
    tables = [
        {"name": "a", "num_embeddings": 20_000, "embedding_dim": 4, "dynamic": True},
        {
            "name": "b",
            "num_embeddings": 30_000,
            "embedding_dim": 4,
            "dynamic": True,
            "ttl_steps": 2,
        },
    ]
    training = {"batch_size": 2048, "micro_batch_size": 256}
    job = create_job(
        tmp_path,
        tables=tables,
        sample_counts=[5 * 2048],
        max_bag_length=64,
        training=training,
        row_group_size=2048,
    )
    gc.collect()
    with hosts.ThreadCluster(job, worker_counts=[3, 2]) as cluster:
        plan = hosts.build_plan(cluster.layouts, 2, 2)
        assert cluster.train(plan) == hosts.train_reference(job)
        usage = sum_usage(job, cluster.stores)
        query_count = sum(each.admission_count + each.deferral_count for each in usage)
        assert query_count > 5 * 2 * manager.TASK_QUERY_COUNT


def test_ids_without_rows_in_sequences_and_weighted_bags_equal_the_reference(tmp_path):
    tables = list_tables(has_sequence=True, admission_threshold=2)
    job = create_keyed_job(tmp_path, draw_keyed_samples(12), tables, data={"eval_fraction": 0.2})
    expected, rng = hosts.train_reference(job), np.random.default_rng(0)
    assert expected[2].unseen_id_count
    gc.collect()
    with hosts.ThreadCluster(job, worker_counts=[1, 2, 1]) as cluster:
        for host_count in (3, 2, 3):
            plan = hosts.draw_plan(rng, cluster.layouts, host_count)
            assert cluster.train(plan) == expected, plan


@pytest.fixture
def dynamic_tables(monkeypatch):
    function = functools.partial(
        test_task_order.create_job_with_inexact_additions, tables=DYNAMIC_TABLES
    )
    for module in (test_task_order, test_undo):
        monkeypatch.setattr(module, "create_job_with_inexact_additions", function)


@pytest.mark.parametrize(
    ("seed", "worker_counts", "draw_plans"),
    [
        (0, [3, 4, 2], test_task_order.draw_mixed_plans),
        (2, [2, 1, 2, 1, 1, 1, 1], test_task_order.draw_grid_plans),
    ],
)
@pytest.mark.usefixtures("dynamic_tables")
def test_delayed_tasks_equal_the_reference(tmp_path, monkeypatch, seed, worker_counts, draw_plans):
    arguments = (tmp_path, monkeypatch, seed, worker_counts, draw_plans)
    test_task_order.test_delayed_tasks_equal_the_reference(*arguments)


@pytest.mark.usefixtures("dynamic_tables")
def test_crash_in_each_task_is_undone(tmp_path, monkeypatch, trigger_directory):  # noqa: F811
    test_undo.test_crash_in_each_task_is_undone(tmp_path, monkeypatch, trigger_directory, 0, True)


@pytest.mark.parametrize("is_relocating", [False, True])
@pytest.mark.usefixtures("dynamic_tables")
def test_crash_in_a_key_task_is_undone(tmp_path, trigger_directory, is_relocating):  # noqa: F811
    job, rng = test_undo.create_job_with_inexact_additions(tmp_path, 0), np.random.default_rng(0)
    job = replace(job, commit=replace(job.commit, pre_images=True))
    expected_digests, expected_evaluations = test_task_order.compute_reference(job)
    with hosts.ThreadCluster(job, worker_counts=[2, 2, 1]) as cluster:
        plan = test_undo.draw_plan(rng, cluster.layouts, is_relocating)
        run = test_undo.CrashingRun(cluster, plan, trigger_directory, random.Random(0))
        for name in KILLED_TASKS:
            assert run.progress.step < test_task_order.STEP_COUNT
            digest = run.undo_steps(run.run_generation(lambda _, name=name: name))
            assert digest == expected_digests[run.progress.step], plan
        assert cluster.get_snapshot_digests().items() <= expected_digests.items(), plan
        assert run.evaluations and run.evaluations.items() <= expected_evaluations.items(), plan
