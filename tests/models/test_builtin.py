import os
import subprocess
import sys

import numpy as np
import pytest
import torch

from shardembed.errors import InvalidJobError
from shardembed.models.execution import runner as runner_module
from shardembed.models.kernels.pairwise_sum import sum_pairwise
from shardembed.models.loss import compute_default_loss
from shardembed.models.preflight.description import describe_model
from tests.support.models import compute_gradients, create_runner, draw_micro_batch


@pytest.mark.parametrize("seed", range(24))
def test_kernels_equal_autograd_on_random_shapes(tmp_path, monkeypatch, seed):
    rng = np.random.default_rng(seed)
    name = ("deepfm", "mlp")[seed % 2]
    sizes = [1, 3, 15, 16, 17, 32, 33, 64, 65, 130]
    widths = rng.choice(sizes, rng.integers(1, 7)).tolist()
    options = {
        "tables": [
            {
                "name": f"table_{index}",
                "num_embeddings": 5,
                "embedding_dim": width if name == "mlp" else widths[0],
                "pooling": str(rng.choice(["sum", "mean"])),
            }
            for index, width in enumerate(widths)
        ],
        "model": {
            "name": name,
            "hidden_sizes": rng.choice(sizes, rng.integers(0, 4)).tolist(),
            "group_count": int(rng.integers(1, 9)),
        },
        "dense_feature_count": int(rng.choice([0, 1, 13, 70])),
        "data": {"label": ["a", "b", "c"][: rng.integers(1, 4)]},
    }
    compiled = create_runner(tmp_path, **options)
    monkeypatch.setattr(runner_module, "CompiledModel", lambda job: None)
    plain = runner_module.DenseRunner(compiled.job)
    for sample_count in (1, 7, 64, 75):
        inputs = draw_micro_batch(compiled, sample_count, seed)
        results = [
            (*compute_gradients(runner, *inputs), runner.predict_logits(*inputs))
            for runner in (compiled, plain)
        ]
        for actual, expected in zip(*results, strict=True):
            assert np.linalg.norm(actual - expected) <= 1e-5 * np.linalg.norm(expected)


@pytest.mark.parametrize(
    ("name", "widths", "sample_count", "expected"),
    [
        ("deepfm", [128] * 9, 64, "c0da14675112684a"),
        ("deepfm", [20] * 9, 200, "b79a662589bf2d2d"),
        ("mlp", [4, 8, 130, 3, 64, 64], 200, "91f44334634b3c52"),
    ],
)
def test_kernels_give_the_bits_of_release_0_2(tmp_path, name, widths, sample_count, expected):
    runner = create_runner(
        tmp_path,
        tables=[
            {"name": f"t{index}", "num_embeddings": 5, "embedding_dim": width}
            for index, width in enumerate(widths)
        ],
        model={"name": name, "hidden_sizes": [130, 9], "group_count": 4},
        training={"batch_size": sample_count, "micro_batch_size": sample_count},
    )
    assert describe_model(runner).fingerprint.startswith(expected)


@pytest.mark.parametrize("count", [1, 7, 8, 75, 128, 129, 300, 5001])
def test_pairwise_sum_equals_numpy(count):
    for values in np.random.default_rng(count).standard_normal((20, count), np.float32):
        assert sum_pairwise(values) == values.sum()


def test_kernels_give_the_same_bits_without_vector_instructions(tmp_path):
    """The generic CPU has neither AVX nor fused multiply-add instructions."""
    runner = create_runner(tmp_path, model={"name": "deepfm", "hidden_sizes": [70, 20]})
    script = (
        "import sys; from shardembed.config.loader import load_job;"
        "from shardembed.models.preflight.description import describe_model;"
        "from shardembed.models.execution.runner import DenseRunner;"
        "print(describe_model(DenseRunner(load_job(sys.argv[1]))).fingerprint)"
    )
    variables = {"NUMBA_CPU_NAME": "generic", "NUMBA_CPU_FEATURES": ""}
    command = [sys.executable, "-c", script, tmp_path / "job.toml"]
    output = subprocess.check_output(command, env=os.environ | variables, text=True)
    assert output.strip() == describe_model(runner).fingerprint


def test_default_loss_equals_pytorch_over_the_whole_range(tmp_path):
    logits = np.array([[-1e30, -200, -80, -20, -1, 0, 1e-9, 3, 17, 200, 1e30]], np.float32).T
    batch, _ = draw_micro_batch(create_runner(tmp_path), len(logits))
    leaf = torch.tensor(logits, dtype=torch.float64, requires_grad=True)
    labels, weights = torch.tensor(batch.labels).double(), torch.tensor(batch.sample_weights)
    expected = torch.nn.functional.binary_cross_entropy_with_logits(
        leaf, labels, weights[:, None], reduction="sum"
    )
    expected.backward()
    loss, gradients = compute_default_loss(logits, batch)
    assert loss == pytest.approx(expected.item(), rel=1e-12)
    np.testing.assert_allclose(gradients, leaf.grad, rtol=1e-7, atol=1e-45)


@pytest.mark.parametrize("name", ["deepfm", "dlrm"])
def test_mixed_dimensions_are_refused(tmp_path, name):
    tables = [
        {"name": f"t{width}", "num_embeddings": 5, "embedding_dim": width} for width in (4, 8)
    ]
    with pytest.raises(InvalidJobError, match="embedding_dim"):
        create_runner(tmp_path, tables=tables, model={"name": name})


@pytest.mark.parametrize("name", ["deepfm", "mlp", "dlrm", "dcn_v2"])
def test_sequences_are_refused(tmp_path, name):
    table = {"name": "t", "num_embeddings": 5, "embedding_dim": 4, "pooling": "none"}
    with pytest.raises(InvalidJobError, match=r"model\.factory"):
        create_runner(tmp_path, tables=[table | {"max_length": 4}], model={"name": name})


@pytest.mark.parametrize("name", ["deepfm", "mlp", "dlrm", "dcn_v2"])
def test_dense_features_are_optional(tmp_path, name):
    runner = create_runner(tmp_path, dense_feature_count=0, model={"name": name})
    assert compute_gradients(runner, *draw_micro_batch(runner))[1].any()
