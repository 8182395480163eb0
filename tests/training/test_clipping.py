"""`training.max_gradient_norm` limits one norm per step, with the same bits under every plan."""

import math

import numpy as np
import pytest

from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.numerics.clipping import compute_clipped_divisor, sum_dense_squares
from shardembed.reference.trainer import ReferenceTrainer
from tests.support.hosts import ThreadCluster, draw_plan, train_reference
from tests.support.jobs import create_job

MODEL_SOURCE = """
import torch
from torch import nn

class Model(nn.Sequential):
    def __init__(self, spec):
        width = 2 + sum(feature.embedding_dim for feature in spec.features)
        layers = nn.Linear(width, 600), nn.ReLU(), nn.Linear(600, 600), nn.Linear(600, 1)
        super().__init__(nn.BatchNorm1d(width), *layers)

    def forward(self, dense, embeddings):
        return super().forward(torch.cat([embeddings.get_padded(), dense], 1))
"""


def create_clipped_job(directory, max_norm):
    """The model has buffers, and enough dense rows for several tasks on one host."""
    (directory / "clipped_model.py").write_text(MODEL_SOURCE)
    return create_job(
        directory,
        sample_counts=(104,),
        model={"factory": "clipped_model:Model"},
        optimizer={"dense": {"name": "sgd", "lr": 1.0}},
        training={"max_gradient_norm": max_norm},
    )


@pytest.mark.parametrize("scale", [0, 1e-40, 1, 1e35])
def test_norm_is_accurate_and_independent_of_the_row_partition(scale):
    rng = np.random.default_rng(0)
    rows = scale * rng.normal(size=(300, DENSE_ROW_WIDTH)) * 10 ** rng.uniform(-8, 8, (300, 1))
    limbs = sum_dense_squares(rows)
    parts = np.split(rng.permutation(rows), [0, 7, 150])
    assert np.array_equal(sum(map(sum_dense_squares, parts)), limbs)
    norm = math.sqrt(math.fsum(rows.ravel() ** 2)) / 32
    assert compute_clipped_divisor(limbs, 32, 1e-7) == pytest.approx(32e7 * (norm + 1e-6), 1e-9)
    assert compute_clipped_divisor(limbs, 32, 2 * norm + 1) == 32


def test_only_the_update_of_dense_parameters_is_clipped(tmp_path):
    def run_first_step(max_norm):
        job = create_clipped_job(tmp_path, max_norm)
        trainer = ReferenceTrainer(job)
        initial_values, layout = trainer.dense_values.copy(), trainer.runner.layout
        trainer.run_step(next(iterate_batches(job, list_dataset(job, "train"), "train")))
        parameters, buffers = np.split(
            trainer.dense_values - initial_values, [layout.buffer_row_start]
        )
        return parameters, [buffers, *(table.get_chunk().weights for table in trainer.tables)]

    (unclipped, expected_others), (clipped, others) = run_first_step(None), run_first_step(0.1)
    assert np.linalg.norm(unclipped) > 0.2 and others[0].any()
    np.testing.assert_allclose(clipped, unclipped * 0.1 / np.linalg.norm(unclipped), 1e-4, 1e-7)
    np.testing.assert_equal(others, expected_others)


def test_limit_that_no_step_reaches_keeps_the_digest(tmp_path):
    jobs = [create_job(tmp_path, training={"max_gradient_norm": norm}) for norm in (None, 100.0)]
    assert train_reference(jobs[0]) == train_reference(jobs[1])


def test_random_plans_equal_the_clipped_reference(tmp_path):
    job, rng = create_clipped_job(tmp_path, 0.1), np.random.default_rng(0)
    with ThreadCluster(job, worker_counts=[3, 1, 2, 1]) as cluster:
        expected = train_reference(job)
        for index in range(8):
            plan = draw_plan(rng, cluster.layouts, host_count=1 + index % 4)
            assert cluster.train(plan) == expected, plan
