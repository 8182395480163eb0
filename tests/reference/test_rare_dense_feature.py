"""A dense feature that is 0 throughout some steps keeps its gradients beside a raw input."""

import copy
import os
from pathlib import Path

import numpy as np
import pytest
import torch
import torch.nn.functional as F

from shardembed.reference.trainer import ReferenceTrainer
from tests.reference.test_input_scales import TOLERANCE, compute_relative_error, run_steps
from tests.support.hosts import ThreadCluster, draw_plan, train_reference
from tests.support.jobs import create_job

BATCH_SIZE, STEP_COUNT, ROW_COUNT, LEARNING_RATE = 1024, 10, 200, 0.001


def create_rare_feature_job(directory, max_input, rare_value):
    """Return a job and its columns. `dense_1` is 0 throughout steps 0, 4 and 8."""
    rng, indices = np.random.default_rng(0), np.arange(BATCH_SIZE * STEP_COUNT)
    is_present = (indices % 256 == 0) & (indices // BATCH_SIZE % 4 > 0)
    columns = {
        "dense_0": np.float32(max_input * rng.uniform(0.1, 1.1, len(indices)).clip(max=1)),
        "dense_1": np.float32(is_present * rare_value * rng.uniform(1, 5, len(indices))),
        "item": rng.integers(ROW_COUNT, size=len(indices)),
        "label": rng.integers(2, size=len(indices)),
    }
    job = create_job(
        directory,
        tables=[{"name": "item", "num_embeddings": ROW_COUNT, "embedding_dim": 16}],
        train_data=[columns],
        row_group_size=BATCH_SIZE,
        eval_sample_count=0,
        data={"shuffle": False},
        model={"factory": "tests.support.scaled_models:WideAndDeepModel"},
        training={"batch_size": BATCH_SIZE, "micro_batch_size": 128},
        optimizer={
            "sparse": {"name": "sgd", "lr": LEARNING_RATE},
            "dense": {"name": "adam", "lr": LEARNING_RATE},
        },
    )
    return job, columns


def train_in_pytorch(trainer, columns, dtype):
    """Return the flattened parameters after training from the state of `trainer`."""
    module = copy.deepcopy(trainer.runner.module).to(dtype)
    rows = torch.tensor(trainer.tables[0].read_rows(np.arange(ROW_COUNT)), dtype=dtype)
    dense = torch.tensor(np.stack([columns["dense_0"], columns["dense_1"]], 1), dtype=dtype)
    labels = torch.tensor(columns["label"], dtype=dtype)
    optimizers = [
        torch.optim.SGD([rows.requires_grad_()], LEARNING_RATE),
        torch.optim.Adam(module.parameters(), LEARNING_RATE),
    ]
    for batch in torch.arange(len(labels)).split(BATCH_SIZE):
        logits = module.compute_logits(dense[batch], rows[columns["item"][batch]])
        F.binary_cross_entropy_with_logits(logits, labels[batch]).backward()
        for optimizer in optimizers:
            optimizer.step()
            optimizer.zero_grad()
    return np.concatenate([each.detach().numpy().ravel() for each in module.parameters()])


def read_parameters(trainer):
    tensors = {tensor.name: tensor for tensor in trainer.runner.layout.tensors}
    names = dict(trainer.runner.module.named_parameters())
    return np.concatenate([tensors[name].read(trainer.dense_values).ravel() for name in names])


def check_dense_error(directory, max_input, rare_value):
    job, columns = create_rare_feature_job(directory, max_input, rare_value)
    trainer = ReferenceTrainer(job)
    initial = read_parameters(trainer)
    expected = train_in_pytorch(trainer, columns, torch.float64)
    float32_result = train_in_pytorch(trainer, columns, torch.float32)
    run_steps(trainer)
    error = compute_relative_error(read_parameters(trainer), expected, initial)
    assert error < max(TOLERANCE, 4 * compute_relative_error(float32_result, expected, initial))


@pytest.mark.parametrize(("max_input", "rare_value"), [(1e9, 0.01), (1e6, 1e-4), (8192, 1e-6)])
def test_rare_feature_is_trained_beside_a_large_input(tmp_path, max_input, rare_value):
    check_dense_error(tmp_path, max_input, rare_value)


def test_rare_feature_is_trained_beside_an_input_below_8192(tmp_path):
    check_dense_error(tmp_path, 8191, 1e-6)


def test_rare_feature_has_the_same_bits_under_every_plan(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    job, rng = create_rare_feature_job(tmp_path, 1e9, 0.01)[0], np.random.default_rng(0)
    with ThreadCluster(job, [2, 1, 1]) as cluster:
        expected = train_reference(job)
        for host_count in (1, 2, 3):
            plan = draw_plan(rng, cluster.layouts, host_count)
            assert cluster.train(plan) == expected, plan
