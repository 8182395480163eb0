"""Gradients of 1e30 that cancel change no bit of the model, under any plan."""

import os
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.training.optimizer import split_rows
from tests.support.hosts import ThreadCluster, build_plan, draw_plan, train_reference
from tests.support.inexact_sums import draw_cancelling_samples, draw_spread_weights
from tests.support.jobs import create_job, draw_samples

TABLES = [
    {"name": "user", "num_embeddings": 300, "embedding_dim": 128},
    {"name": "item", "num_embeddings": 40, "embedding_dim": 72, "feature_names": ["a", "b"]},
    {"name": "tag", "num_embeddings": 9, "embedding_dim": 5, "pooling": "mean"},
]
LOSS = {"loss": "tests.support.scaled_models:compute_linear_loss", "raw_outputs": ["label"]}
DEFERRED_MODEL = {"name": "dcn_v2", "cross_layer_count": 1, "hidden_sizes": [512, 512]}


def check_plans(job, expected, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    monkeypatch.setattr(split_rows, "MIN_LATE_UPDATE_HOST_COUNT", 1)
    rng = np.random.default_rng(job.seed)
    with ThreadCluster(job, [2, 1, 1, 1]) as cluster:
        plans = [draw_plan(rng, cluster.layouts, count) for count in (1, 2, 2, 3, 3, 4, 4)]
        for scheme in ("dedup", "pooled"):
            plan = build_plan(cluster.layouts, 4, 2, 2, {"scheme": scheme, "route": "grid"})
            plans.append(replace(plan, control_route="grid", round_count=2))
        options = {"table_options": {"is_relocated": True}, "relocation_pool_row_count": 500}
        for plan in (*plans, build_plan(cluster.layouts, 3, 3, **options)):
            assert cluster.train(plan) == expected, plan


@pytest.mark.parametrize(
    ("seed", "model", "training"),
    [(0, {"name": "mlp"}, {"exchange_bits": 12}), (1, DEFERRED_MODEL, {"max_gradient_norm": 0.01})],
)
def test_cancelling_gradients_change_no_bit(tmp_path, monkeypatch, seed, model, training):
    options = {"seed": seed, "tables": TABLES, "model": model | LOSS, "eval_sample_count": 0}
    options["training"] = training | {"batch_size": 72}
    schema = create_job(tmp_path / "schema", **options)
    job, job_without_large_gradients = (
        create_job(tmp_path / str(index), train_data=[columns], **options)
        for index, columns in enumerate(
            draw_cancelling_samples(schema, 5, np.random.default_rng(0))
        )
    )
    expected = train_reference(job_without_large_gradients)
    assert train_reference(job) == expected
    check_plans(job, expected, monkeypatch)


def test_compiled_tasks_equal_the_reference_with_inexact_additions(tmp_path, monkeypatch):
    options = {
        "tables": TABLES,
        "data": {"sample_weight": "weight"},
        "training": {"batch_size": 128},
    }
    rng = np.random.default_rng(0)
    columns = draw_samples(create_job(tmp_path / "schema", **options), 600, rng).to_pydict()
    columns["weight"] = draw_spread_weights(600, rng)
    job = create_job(tmp_path, train_data=[columns], **options)
    check_plans(job, train_reference(job), monkeypatch)
