"""P4: any tables, data, cluster shape and plan give the reference's bits."""

import gc

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.training.optimizer import split_rows
from tests.support.hosts import ThreadCluster, draw_plan, train_reference
from tests.support.jobs import create_job

OPTIMIZERS = ["rowwise_adagrad", "adam", "rowwise_adagrad", "adagrad", "sgd"]
EXCHANGE_BITS = [None] * len(OPTIMIZERS) + [16, 12, 8, 5, 21]
# Of further jobs, in which most tables are block16.
BLOCK16_BITS = [None, None, 8, 21, 16]
DENSE_OPTIMIZERS = ["adam", "adamw", "sgd", "adagrad", "adam"]
PLANS_PER_JOB = 12


def draw_table(rng, index):
    names = [f"table_{index}_feature_{feature}" for feature in range(rng.integers(1, 4))]
    is_weighted = rng.integers(4) == 0
    return {
        "name": f"table_{index}",
        "num_embeddings": int(rng.choice([1, 2, 17, 300, 5000])),
        "embedding_dim": int(rng.choice([1, 3, 16, 33, 64, 100, 128])),
        "feature_names": names,
        "features": {names[0]: {"weight_column": f"weight_{index}"}} if is_weighted else None,
        "pooling": str(rng.choice(["sum", "mean"])),
        "frozen": bool(rng.integers(8) == 0),
    }


@pytest.mark.parametrize(("seed", "exchange_bits"), list(enumerate(EXCHANGE_BITS + BLOCK16_BITS)))
def test_random_plans_equal_the_reference(tmp_path, monkeypatch, seed, exchange_bits):
    monkeypatch.setattr(split_rows, "MIN_LATE_UPDATE_HOST_COUNT", 1 if seed % 4 else 8)
    rng = np.random.default_rng(seed)
    tables = [draw_table(rng, index) for index in range(6)]
    for table in tables[1:] if seed >= len(EXCHANGE_BITS) else ():
        table["weight_dtype"] = "block16"
    job = create_job(
        tmp_path,
        tables=tables,
        sample_counts=rng.integers(0, 120, 3).tolist(),
        max_bag_length=int(rng.choice([2, 12])),
        plan={"early_replies": seed >= 2},
        data={"shuffle": bool(seed % 2)},
        training={
            "batch_size": int(rng.integers(20, 70)),
            "micro_batch_size": int(rng.integers(1, 10)),
            "epochs": 2,
            "warmup_steps": seed,
            "lr_schedule": ["constant", "cosine", "linear"][seed % 3],
            "exchange_bits": exchange_bits,
        },
        optimizer={
            "sparse": {"name": OPTIMIZERS[seed % len(OPTIMIZERS)], "lr": 0.05},
            "dense": {
                "name": DENSE_OPTIMIZERS[seed % len(DENSE_OPTIMIZERS)],
                "lr": 0.01,
                "weight_decay": seed / 10,
            },
        },
    )
    gc.collect()  # The address space holds only 15 arenas, those of earlier tests included.
    with ThreadCluster(job, worker_counts=[1, 3, 2, 1]) as cluster:
        expected = train_reference(job)
        for index in range(PLANS_PER_JOB):
            plan = draw_plan(rng, cluster.layouts, host_count=1 + index % 4)
            if index % 3 == 1:
                weights = np.random.default_rng([seed, index]).permutation(plan.host_count + 1)
                plan = replace(plan, micro_batch_counts=(1, *weights[2:].tolist())[:: (-1) ** seed])
            assert cluster.train(plan) == expected, plan
