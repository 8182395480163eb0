"""Buffers and weights agree with plain PyTorch if inputs differ in scale, or bags in length."""

import copy
import os
from fractions import Fraction
from pathlib import Path

import numpy as np
import pytest
import torch
import torch.nn.functional as F
from msgspec.structs import replace

from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.numerics.progress import round_loss
from shardembed.reference.trainer import ReferenceTrainer
from tests.reference.test_float64_agreement import TABLES, measure_errors
from tests.support.hosts import ThreadCluster, draw_plan, train_reference
from tests.support.jobs import create_job, draw_samples

TOLERANCE = 1e-5
FEATURE_COUNT, ROW_COUNT, STEP_COUNT = 12, 50, 10
SPARSE_RATE, DENSE_RATE = 1.0, 0.5
# Its second layer is large enough for `DeferredProducts`.
DEFERRED_MODEL = {"name": "dcn_v2", "cross_layer_count": 1, "hidden_sizes": [512, 512]}
STATEFUL_MODEL = {"factory": "tests.support.scaled_models:UnnormalizedModel"}


def create_scaled_job(directory, seed):
    """Return a job and its columns. The features' scales span nine orders of magnitude."""
    rng = np.random.default_rng(seed)
    micro_batch_size, micro_batch_count = int(rng.integers(8, 24)), int(rng.integers(1, 7))
    batch_size = micro_batch_size * micro_batch_count
    shape = (STEP_COUNT * batch_size, FEATURE_COUNT)
    exponents = rng.permutation([0, 9, *rng.uniform(0, 9, FEATURE_COUNT - 2)]) - rng.uniform(0, 4)
    values = rng.normal(rng.choice([0, 2], FEATURE_COUNT), 1, shape)
    # Some features are zero in most micro-batches, so their changes differ within a step.
    values[:, :3] *= rng.random((shape[0], 3)) < 1 / batch_size
    dense = (values * 10.0**exponents).astype(np.float32)
    ids, labels = rng.integers(ROW_COUNT, size=shape[0]), rng.integers(2, size=shape[0])
    columns = {f"dense_{index}": dense[:, index] for index in range(FEATURE_COUNT)}
    job = create_job(
        directory,
        seed=seed,
        tables=[{"name": "item", "num_embeddings": ROW_COUNT, "embedding_dim": 4}],
        train_data=[columns | {"item": ids, "label": labels}],
        eval_sample_count=0,
        dense_feature_count=FEATURE_COUNT,
        model={"factory": "tests.support.scaled_models:RawInputModel"},
        training={
            "batch_size": batch_size,
            "micro_batch_size": micro_batch_size,
            "micro_batch_order": "consecutive",
        },
        optimizer={
            "sparse": {"name": "sgd", "lr": SPARSE_RATE},
            "dense": {"name": "sgd", "lr": DENSE_RATE},
        },
    )
    return job, dense, ids, labels


def train_scaled_model(job, module, rows, dense, ids, labels):
    """Train in float64. Each step gives a buffer the mean of its micro-batches' results."""
    dense, labels = torch.tensor(dense).double(), torch.tensor(labels).double()
    rows = torch.tensor(rows).double().requires_grad_()
    groups = [{"params": [rows], "lr": SPARSE_RATE}, {"params": module.parameters()}]
    optimizer = torch.optim.SGD(groups, lr=DENSE_RATE)
    for batch in torch.arange(len(ids)).split(job.training.batch_size):
        optimizer.zero_grad()
        initial, results = copy.deepcopy(dict(module.named_buffers())), []
        for part in batch.split(job.training.micro_batch_size):
            module.load_state_dict(initial, strict=False)
            logits = module.compute_logits(dense[part], rows[ids[part]])
            loss = F.binary_cross_entropy_with_logits(logits, labels[part], reduction="sum")
            (loss / len(batch)).backward()
            results.append(copy.deepcopy(dict(module.named_buffers())))
        means = {name: sum(each[name] for each in results) / len(results) for name in initial}
        module.load_state_dict(means, strict=False)
        optimizer.step()
    return rows.detach().numpy()


def run_steps(trainer):
    for batch in iterate_batches(trainer.job, list_dataset(trainer.job, "train"), "train"):
        trainer.run_step(batch)


def compute_relative_error(actual, expected, initial):
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected - initial)


@pytest.mark.parametrize("seed", range(12))
def test_buffers_and_weights_agree_with_pytorch_at_any_scale(tmp_path, seed):
    job, dense, ids, labels = create_scaled_job(tmp_path, seed)
    trainer = ReferenceTrainer(job)
    module = type(trainer.runner.module)(trainer.runner.spec).double()
    tensors = trainer.runner.layout.tensors
    initial = {tensor.name: tensor.read(trainer.dense_values) for tensor in tensors}
    module.load_state_dict({name: torch.tensor(array) for name, array in initial.items()})
    initial_rows = trainer.tables[0].read_rows(np.arange(ROW_COUNT))
    expected_rows = train_scaled_model(job, module, initial_rows, dense, ids, labels)
    run_steps(trainer)

    rows = trainer.tables[0].read_rows(np.arange(ROW_COUNT))
    assert compute_relative_error(rows, expected_rows, initial_rows) < TOLERANCE
    actual = {tensor.name: tensor.read(trainer.dense_values) for tensor in tensors}
    expected = {name: tensor.numpy() for name, tensor in module.state_dict().items()}
    parameters = (
        np.concatenate([values[name].ravel() for name, _ in module.named_parameters()])
        for values in (actual, expected, initial)
    )
    assert compute_relative_error(*parameters) < TOLERANCE
    for name in ("normalization.running_var", "tracker.mean_square", "tracker.maximum"):
        np.testing.assert_allclose(actual[name], expected[name], rtol=TOLERANCE, err_msg=name)
    name = "normalization.running_mean"  # It can be near zero, so the feature gives its scale.
    assert (np.abs(actual[name] - expected[name]) <= TOLERANCE * np.abs(dense).mean(0)).all()
    assert actual["normalization.num_batches_tracked"] == STEP_COUNT


@pytest.mark.parametrize("seed", [0, 1])
def test_scaled_buffers_have_the_same_bits_under_every_plan(tmp_path, monkeypatch, seed):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    job, rng = create_scaled_job(tmp_path, seed)[0], np.random.default_rng(seed)
    assert job.training.batch_size > 2 * job.training.micro_batch_size
    with ThreadCluster(job, [2, 1, 1, 1]) as cluster:
        expected = train_reference(job)
        for host_count in (1, 2, 3, 4, 4):
            plan = draw_plan(rng, cluster.layouts, host_count)
            plan = replace(plan, control_route="grid") if host_count == 4 else plan
            assert cluster.train(plan) == expected, plan


def create_raw_input_samples(directory, seed, exponent):
    """Two dense features, one of them of scale `10**exponent`, for the default tables."""
    job, rng = create_job(directory / "schema", tables=TABLES), np.random.default_rng(seed)
    columns = draw_samples(job, 1250, rng).to_pydict()
    return [columns | {"dense_1": np.float32(10.0**exponent) * np.float32(columns["dense_1"])}]


@pytest.mark.parametrize("exponent", [3, 4.5, 6, 9])
@pytest.mark.parametrize(
    ("name", "dense"), [("mlp", "adam"), ("deepfm", "adagrad"), ("dlrm", "adam")]
)
def test_weights_of_unnormalized_inputs_agree_with_pytorch(tmp_path, name, dense, exponent):
    """The error is within the tolerance, or near that of plain float32 where that is higher."""
    errors = [
        measure_errors(
            tmp_path / str(seed),
            dense=dense,
            model={"name": name},
            seed=seed,
            train_data=create_raw_input_samples(tmp_path, seed, exponent),
        )
        for seed in range(3)
    ]
    own_errors, float32_errors = np.median(errors, axis=0)
    assert (own_errors < np.maximum(TOLERANCE, 4 * float32_errors)).all(), errors


@pytest.mark.parametrize("name", ["mlp", "deepfm", "dlrm", "dcn_v2"])
@pytest.mark.parametrize("scaled_input", ["features", "sample_weights"])
def test_scales_that_differ_by_1e12_keep_the_error_of_float32(tmp_path, name, scaled_input):
    """The optimizers normalize each gradient, so the small ones must be as precise as the large."""
    errors, optimizer = [], {"lr": 0.001, "eps": 1e-15}
    for seed in range(3):
        (columns,), rng = create_raw_input_samples(tmp_path, seed, 0), np.random.default_rng(seed)
        columns["weight"] = np.ones(len(columns["label"]))
        if scaled_input == "features":
            columns["dense_0"] = np.float32(1e-9) * np.float32(columns["dense_0"])
            columns["dense_1"] = np.float32(1e3) * columns["dense_1"]
        else:
            columns["weight"] *= np.where(rng.random(len(columns["label"])) < 0.05, 2**20, 2**-20)
        errors.append(
            measure_errors(
                tmp_path / str(seed),
                model={"name": name, "cross_layer_count": 1, "cross_rank": 8},
                seed=seed,
                train_data=[columns],
                data={"sample_weight": "weight"},
                optimizer={
                    "sparse": optimizer | {"name": "rowwise_adagrad"},
                    "dense": optimizer | {"name": "adam"},
                },
            )
        )
    own_errors, float32_errors = np.median(errors, axis=0)
    assert (own_errors < 3 * float32_errors).all(), errors


@pytest.mark.parametrize("model", [{"name": "deepfm"}, DEFERRED_MODEL, STATEFUL_MODEL], ids=str)
def test_unnormalized_inputs_have_the_same_bits_under_every_plan(tmp_path, monkeypatch, model):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    rng = np.random.default_rng(0)
    columns = draw_samples(create_job(tmp_path / "schema"), 300, rng).to_pydict()
    # Steps with large inputs alternate with others, and only some micro-batches have one.
    is_large = (np.arange(300) // 64 % 2 == 0) & (rng.random(300) < 0.1)
    columns["dense_1"] = np.where(is_large, 1e6, 1) * columns["dense_1"]
    job = create_job(tmp_path, train_data=[columns], model=model)
    with ThreadCluster(job, [2, 1, 1, 1]) as cluster:
        expected = train_reference(job)
        for host_count in (1, 2, 3, 4, 4):
            plan = draw_plan(rng, cluster.layouts, host_count)
            plan = replace(plan, control_route="grid") if host_count == 4 else plan
            assert cluster.train(plan) == expected, plan


def create_long_bag_job(directory, batch_size, length):
    """The first bag of each step is long, and no other bag has one of its rows."""
    rng = np.random.default_rng(0)
    bags = [
        rng.integers(100, size=4) if index % batch_size else rng.integers(100, 2000, length)
        for index in range(3 * batch_size)
    ]
    labels = rng.integers(2, size=len(bags))
    job = create_job(
        directory,
        tables=[{"name": "item", "num_embeddings": 2000, "embedding_dim": 8, "pooling": "mean"}],
        train_data=[{"item": bags, "label": labels}],
        row_group_size=batch_size,
        eval_sample_count=0,
        dense_feature_count=0,
        model={"hidden_sizes": []},  # A ReLU near zero can flip in float32.
        training={"batch_size": batch_size, "micro_batch_size": 128},
        optimizer={
            "sparse": {"name": "rowwise_adagrad", "lr": 0.001, "eps": 1e-10},
            "dense": {"name": "sgd", "lr": 0.05},
        },
    )
    return job, bags, labels


@pytest.mark.parametrize(("batch_size", "length"), [(2048, 1_000_000), (16_384, 100_000)])
def test_long_mean_bags_agree_with_pytorch(tmp_path, batch_size, length):
    job, bags, labels = create_long_bag_job(tmp_path, batch_size, length)
    trainer = ReferenceTrainer(job)
    mlp = copy.deepcopy(trainer.runner.module.mlp).double()
    initial_rows = trainer.tables[0].read_rows(np.arange(2000))
    rows, square_sums = torch.tensor(initial_rows).double().requires_grad_(), 0
    for start in range(0, len(bags), batch_size):
        long_bag, *short_bags = bags[start : start + batch_size]
        pooled = torch.cat([rows[long_bag].mean(0)[None], rows[np.stack(short_bags)].mean(1)])
        targets = torch.tensor(labels[start : start + batch_size]).double()
        loss = F.binary_cross_entropy_with_logits(mlp(pooled)[:, 0], targets)
        row_gradients, *gradients = torch.autograd.grad(loss, [rows, *mlp.parameters()])
        with torch.no_grad():
            square_sums = square_sums + row_gradients.square().mean(1, keepdim=True)
            rows -= 0.001 * row_gradients / (square_sums.sqrt() + 1e-10)
            for parameter, gradient in zip(mlp.parameters(), gradients, strict=True):
                parameter -= 0.05 * gradient
    run_steps(trainer)
    actual = trainer.tables[0].read_rows(np.arange(2000))
    assert compute_relative_error(actual, rows.detach().numpy(), initial_rows) < TOLERANCE


def test_long_mean_bags_have_the_same_bits_under_every_plan(tmp_path):
    job, rng = create_long_bag_job(tmp_path, 2048, 100_000)[0], np.random.default_rng(0)
    with ThreadCluster(job, [1, 2, 1]) as cluster:
        expected = train_reference(job)
        for host_count in (1, 2, 3, 3):
            plan = draw_plan(rng, cluster.layouts, host_count)
            assert cluster.train(plan) == expected, plan


def test_large_loss_sums_have_the_same_bits_under_every_plan(tmp_path):
    rng, sample_count = np.random.default_rng(0), 2048
    columns = {
        "item": rng.integers(ROW_COUNT, size=sample_count),
        "label": rng.integers(2, size=sample_count),
        # Each micro-batch has its own scale, so a float64 sum of their losses is rounded.
        "weight": np.repeat(10.0 ** rng.uniform(-2, 12, sample_count // 16), 16),
    }
    job = create_job(
        tmp_path,
        tables=[{"name": "item", "num_embeddings": ROW_COUNT, "embedding_dim": 4}],
        train_data=[columns],
        eval_sample_count=0,
        dense_feature_count=0,
        data={"sample_weight": "weight", "shuffle": False},
        training={"batch_size": 256, "micro_batch_size": 16},
    )
    with ThreadCluster(job, [1, 2, 1]) as cluster:
        expected = train_reference(job)
        assert expected[1].train_loss * 256 > 2**33
        for host_count in (1, 2, 3):
            plan = draw_plan(rng, cluster.layouts, host_count)
            assert cluster.train(plan) == expected, plan


@pytest.mark.parametrize("model", [{}, {"loss": "signed_loss:compute_loss", "raw_outputs": []}])
def test_loss_sum_equals_the_exact_sum_of_the_micro_batches(tmp_path, monkeypatch, model):
    """With `signed_loss`, the large losses cancel, so a rounded sum omits the small ones."""
    (tmp_path / "signed_loss.py").write_text(
        "def compute_loss(outputs, labels):\n"
        "    return 0 * outputs['label'] + 2 * labels['label'] - 1\n"
    )
    weights = 2.0 ** np.array([100, 0, 45, 1, 100, -15, 45, 2])
    columns = {
        "item": np.arange(128) % ROW_COUNT,
        "label": np.repeat([1, 1, 1, 1, 0, 1, 0, 1], 16),
        "weight": np.repeat(weights if model else np.sqrt(weights), 16),
    }
    job = create_job(
        tmp_path,
        tables=[{"name": "item", "num_embeddings": ROW_COUNT, "embedding_dim": 4}],
        train_data=[columns],
        eval_sample_count=0,
        dense_feature_count=0,
        data={"sample_weight": "weight", "shuffle": False},
        training={"batch_size": 128, "micro_batch_size": 16},
        model=model,
    )
    losses = []

    def record_loss(loss_sum):
        losses.append(Fraction(round(loss_sum * 2**20), 2**20))
        return round_loss(loss_sum)

    monkeypatch.setattr("shardembed.reference.trainer.round_loss", record_loss)
    expected, rng = train_reference(job), np.random.default_rng(0)
    assert expected[1].train_loss == ((7 + 2**-15) / 8 if model else float(sum(losses) / 128))
    with ThreadCluster(job, [2, 1, 1, 1]) as cluster:
        for host_count, route in ((1, "host"), (3, "host"), (4, "grid")):
            plan = replace(draw_plan(rng, cluster.layouts, host_count), control_route=route)
            assert cluster.train(plan) == expected, plan
