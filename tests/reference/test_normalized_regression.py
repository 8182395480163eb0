"""Large labels beside normalized inputs give exact sums in one pass per micro-batch."""

import math
import os
from pathlib import Path

import numpy as np
import pytest

from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.models.compiled import compute_gradient_values
from shardembed.reference.trainer import ReferenceTrainer
from tests.support.hosts import (
    ThreadCluster,
    draw_plan,
    train_reference,
)
from tests.support.jobs import create_job


def create_regression_job(
    directory, batch_size, step_count, optimizer_name="adam", label_mean=60, **kwargs
):
    rng, sample_count = np.random.default_rng(0), batch_size * step_count
    columns = {
        "label": rng.exponential(label_mean, sample_count),
        "dense_0": rng.uniform(0, 20_000, sample_count),
        "item": rng.integers(2000, size=sample_count),
    }
    return create_job(
        directory,
        tables=[{"name": "item", "num_embeddings": 2000, "embedding_dim": 64}],
        train_data=[columns],
        row_group_size=4096,
        eval_sample_count=0,
        dense_feature_count=1,
        model={
            "factory": "tests.support.scaled_models:WatchTimeModel",
            "loss": "tests.support.scaled_models:compute_squared_error",
            "raw_outputs": ["label"],
            "kwargs": kwargs,
        },
        training={"batch_size": batch_size, "micro_batch_size": 128},
        optimizer={"dense": {"name": optimizer_name}, "sparse": {"name": "rowwise_adagrad"}},
    )


def check_single_exact_pass(job, monkeypatch):
    """Each micro-batch runs once, and each step applies `math.fsum` of their dense gradients."""
    trainer, gradients = ReferenceTrainer(job), []
    train_micro_batch = trainer.runner.train_micro_batch

    def record_gradients(*arguments, **options):
        result = train_micro_batch(*arguments, **options)
        gradients.append(np.concatenate([*map(compute_gradient_values, result.dense_gradients)]))
        return result

    monkeypatch.setattr(trainer.runner, "train_micro_batch", record_gradients)
    for batch in iterate_batches(job, list_dataset(job, "train"), "train"):
        gradients.clear()
        trainer.run_step(batch)
        assert len(gradients) == batch.sample_count // job.training.micro_batch_size
        sums = trainer._dense_sums.terms[0]
        actual = [tensor.get_stored_values(sums) for tensor in trainer.runner.layout.tensors]
        expected = [math.fsum(column) for column in np.transpose(gradients).tolist()]
        assert np.concatenate(actual).tolist() == expected


@pytest.mark.parametrize(
    ("optimizer_name", "kwargs"),
    [
        ("adam", {}),
        ("adagrad", {"uses_logarithm": True}),
        ("adam", {"has_bias": False}),
        ("adam", {"has_bias": False, "uses_logarithm": True}),
    ],
)
def test_normalized_inputs_need_one_exact_pass(tmp_path, monkeypatch, optimizer_name, kwargs):
    job = create_regression_job(tmp_path, 1024, 60, optimizer_name, **kwargs)
    check_single_exact_pass(job, monkeypatch)


def test_very_large_labels_need_one_exact_pass(tmp_path, monkeypatch):
    job = create_regression_job(tmp_path, 4096, 1, label_mean=60_000, uses_logarithm=True)
    check_single_exact_pass(job, monkeypatch)


def test_regression_on_a_percentage_needs_one_exact_pass(tmp_path, monkeypatch):
    rng, sample_count = np.random.default_rng(2), 4096
    columns = {
        "label": rng.exponential(1000, sample_count),
        "dense_0": rng.normal(size=sample_count),
        "dense_1": rng.uniform(0, 100, sample_count),
        "item": rng.integers(2000, size=sample_count),
    }
    job = create_job(
        tmp_path,
        tables=[{"name": "item", "num_embeddings": 2000, "embedding_dim": 16}],
        train_data=[columns],
        row_group_size=sample_count,
        eval_sample_count=0,
        model={
            "name": "dcn_v2",
            "hidden_sizes": [256, 128],
            "cross_layer_count": 3,
            "loss": "tests.support.scaled_models:compute_squared_error",
            "raw_outputs": ["label"],
        },
        training={"batch_size": sample_count, "micro_batch_size": 128},
        optimizer={"dense": {"name": "adagrad"}, "sparse": {"name": "rowwise_adagrad"}},
    )
    check_single_exact_pass(job, monkeypatch)


def test_regression_has_the_same_bits_under_every_plan(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    job, rng = create_regression_job(tmp_path, 384, 132, has_bias=False), np.random.default_rng(0)
    with ThreadCluster(job, [2, 1, 1]) as cluster:
        expected = train_reference(job)
        for host_count in (1, 3):
            plan = draw_plan(rng, cluster.layouts, host_count)
            assert cluster.train(plan) == expected, plan
