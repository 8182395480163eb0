"""Large labels beside normalized inputs cause neither repeated steps nor other rounding."""

import os
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.data.listing import list_dataset
from shardembed.reference.trainer import ReferenceTrainer
from shardembed.training.hooks import CommitFlags
from tests.reference.test_input_scales import run_steps
from tests.support.hosts import (
    ThreadCluster,
    build_plan,
    connect_meshes,
    draw_plan,
    list_routes,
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


def check_shared_exponents(job, monkeypatch, max_measurement_count):
    """Compare the job with a run that never measures element scales."""
    trainer, expected = ReferenceTrainer(job), ReferenceTrainer(job)
    run_steps(trainer)
    monkeypatch.setattr("shardembed.models.element_scales.MIN_RAW_INPUT", np.inf)
    run_steps(expected)
    assert trainer.redo_count <= expected.redo_count + max_measurement_count
    assert trainer.get_digest() == expected.get_digest()


@pytest.mark.parametrize(
    ("optimizer_name", "kwargs", "max_measurement_count"),
    [
        ("adam", {}, 0),
        ("adagrad", {"uses_logarithm": True}, 0),
        ("adam", {"has_bias": False}, 4),
    ],
)
def test_normalized_inputs_keep_the_shared_exponents(
    tmp_path, monkeypatch, optimizer_name, kwargs, max_measurement_count
):
    job = create_regression_job(tmp_path, 1024, 60, optimizer_name, **kwargs)
    check_shared_exponents(job, monkeypatch, max_measurement_count)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the error is overestimated")
def test_very_large_labels_keep_the_shared_exponents(tmp_path, monkeypatch):
    job = create_regression_job(tmp_path, 4096, 1, label_mean=60_000, uses_logarithm=True)
    check_shared_exponents(job, monkeypatch, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the error is overestimated")
def test_precise_regression_on_a_percentage_keeps_the_shared_exponents(tmp_path, monkeypatch):
    # With this seed, the updates with and without element scales differ by 5.2e-6.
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
    check_shared_exponents(job, monkeypatch, 1)


def test_measuring_every_step_keeps_the_shared_exponents(tmp_path, monkeypatch):
    job = create_regression_job(tmp_path, 1024, 60, has_bias=False, uses_logarithm=True)
    check_shared_exponents(job, monkeypatch, 60)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="inputs from 8,192 on are measured")
def test_logarithm_before_a_layer_without_bias_repeats_few_steps(tmp_path, monkeypatch):
    job = create_regression_job(tmp_path, 1024, 20, has_bias=False, uses_logarithm=True)
    check_shared_exponents(job, monkeypatch, 4)


def test_exponent_limits_are_the_same_under_every_plan(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    job, rng = create_regression_job(tmp_path, 384, 132, has_bias=False), np.random.default_rng(0)
    with ThreadCluster(job, [2, 1, 1]) as cluster:
        expected = train_reference(job)
        assert expected[1].exponent_limits
        for host_count in (1, 3):
            plan = draw_plan(rng, cluster.layouts, host_count)
            assert cluster.train(plan) == expected, plan


def test_a_new_trainer_continues_with_the_stored_exponent_limits(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    job = create_regression_job(tmp_path, 384, 12, has_bias=False)
    with ThreadCluster(job, [1]) as cluster:
        plan = build_plan(cluster.layouts, 1)
        progress = cluster.train(plan, lambda step, _: CommitFlags(requires_stop=step == 5))[1]
        assert progress.step == 6
        # No measurement gives these limits, so only the stored ones can reach the result.
        limits = tuple(limit + 20 for limit in progress.exponent_limits)
        with (
            connect_meshes(1, list_routes(plan)) as meshes,
            closing(cluster.create_trainer(plan, 0, meshes[0])) as trainer,
        ):
            progress = replace(progress, exponent_limits=limits)
            progress = trainer.train(list_dataset(job, "train"), progress)
    assert (progress.step, progress.exponent_limits) == (12, limits)
