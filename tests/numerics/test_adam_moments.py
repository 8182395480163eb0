"""Adam's second moment keeps a small squared gradient that follows a large one."""

import numpy as np
import pytest
import torch

from shardembed.config.tables import build_table_layouts
from shardembed.numerics.optimizers import apply_row_gradients
from tests.support.jobs import create_job


@pytest.mark.parametrize("beta2", [0.0, 0.001, 0.5, 0.999])
def test_dense_adam_agrees_with_pytorch_for_any_decay(tmp_path, beta2):
    optimizer = {"dense": {"name": "adam", "lr": 0.01, "betas": [0.5, beta2]}}
    layout = build_table_layouts(create_job(tmp_path, optimizer=optimizer), 1)[-1]
    weights, state = np.zeros((1, 128), np.float32), np.zeros((1, 256), np.float32)
    expected = torch.zeros(1, 128, dtype=torch.float64, requires_grad=True)
    adam = torch.optim.Adam([expected], 0.01, (0.5, beta2), layout.optimizer.eps)
    for step, scale in enumerate([1, 1e-4, 1e-2]):
        gradients = scale * np.random.default_rng(step).uniform(0.5, 1, (1, 128))
        apply_row_gradients(layout, step, 1, 1, weights, state, np.zeros(1, np.int64), gradients)
        expected.grad = torch.tensor(gradients)
        adam.step()
    np.testing.assert_allclose(weights, expected.detach(), rtol=1e-5)
