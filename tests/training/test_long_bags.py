"""Bags that are too long for a sum that is exact in any order."""

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.reference.trainer import ReferenceTrainer
from tests.support.hosts import ThreadCluster, build_plan, draw_plan, train_reference
from tests.support.jobs import create_job

ROW_COUNT = 3000


def create_bag_job(directory, bags, **table_settings):
    return create_job(
        directory,
        tables=[
            {"name": "item", "num_embeddings": ROW_COUNT, "embedding_dim": 40, **table_settings}
        ],
        train_data=[{"label": np.arange(len(bags)) % 2, "item": bags}],
        dense_feature_count=0,
        training={"batch_size": 3, "micro_batch_size": 1},
    )


@pytest.mark.parametrize("pooling", ["sum", "mean"])
def test_long_bags_equal_the_reference_under_random_plans(tmp_path, pooling):
    rng = np.random.default_rng(0)
    lengths = [3, 100_000, 0, 16_384, 16_385, 2, 70_000, 65_536]
    bags = [rng.integers(ROW_COUNT, size=length) for length in lengths]
    job = create_bag_job(tmp_path, bags, pooling=pooling)
    with ThreadCluster(job, [1, 2, 1]) as cluster:
        expected = train_reference(job)
        plans = [draw_plan(rng, cluster.layouts, 1 + index % 3) for index in range(9)]
        for plan in [*plans, build_plan(cluster.layouts, 3, 3, 2, {"scheme": "pooled"})]:
            assert cluster.train(plan) == expected, plan


def test_sum_beyond_float64_precision_does_not_depend_on_the_plan(tmp_path, monkeypatch):
    """In input order, rows of one quantization step are lost. Sums per shard would keep them."""
    weights = np.full((ROW_COUNT, 40), 2.0**-31, np.float32)
    weights[0], weights[1] = 250, -250
    job = create_bag_job(tmp_path, [np.repeat([0, ROW_COUNT - 1, 1], 50_000)])
    reference = ReferenceTrainer(job)
    slots = reference.tables[0].find_slots(np.arange(ROW_COUNT))
    reference.tables[0].weights[slots] = weights
    reference.run_step(next(iterate_batches(job, list_dataset(job, "train"), "train")))
    with ThreadCluster(job, [1, 1]) as cluster:
        run_trainers = cluster.run_trainers

        def run_trainers_from_weights(trainers):
            for store, hooks in zip(cluster.stores, cluster.hooks, strict=True):
                local = store.shards[0]
                local.weights[:] = weights[local.get_row_ids(np.arange(local.shard.row_count))]
                hooks.contents[0] = np.hstack([local.weights, local.state]).view(np.uint32)
            return run_trainers(trainers)

        monkeypatch.setattr(cluster, "run_trainers", run_trainers_from_weights)
        for scheme in ("pooled", "dedup"):
            plan = build_plan(cluster.layouts, 2, 2, table_options={"scheme": scheme})
            first, dense = plan.tables
            for hosts in [(0, 1), (1, 0)]:
                plan = replace(plan, tables=(replace(first, hosts=hosts), dense))
                assert cluster.train(plan)[0] == reference.get_digest(), plan
