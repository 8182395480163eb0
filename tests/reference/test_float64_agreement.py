"""The reference against an independent float64 trainer, after 10 steps."""

import numpy as np
import pytest
import torch

from shardembed.config.loader import load_job
from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.reference.trainer import ReferenceTrainer
from tests.support.float64_trainer import train_plain_pytorch
from tests.support.jobs import write_job

TOLERANCE = 1e-5
LEARNING_RATES = {"sgd": 1.0, "adagrad": 0.003, "rowwise_adagrad": 0.003, "adam": 0.001}


def create_table(name, row_count, width=32, **settings):
    return {"name": name, "num_embeddings": row_count, "embedding_dim": width, **settings}


TABLES = (
    create_table("user", 300),
    create_table("item", 1000, feature_names=["item", "history"]),
    create_table("tag", 7, pooling="mean"),
)


def read_model(trainer):
    tables = [table.read_rows(np.arange(table.layout.row_count)) for table in trainer.tables]
    tensors = trainer.runner.layout.tensors
    return tables, {tensor.name: tensor.read(trainer.dense_values) for tensor in tensors}


def flatten_model(model):
    """Return all embedding values and all dense values."""
    return [np.concatenate([*map(np.ravel, part)]) for part in (model[0], model[1].values())]


def measure_errors(directory, sparse="rowwise_adagrad", dense="adam", **options):
    """Return error norm over update norm as [reference, plain float32][embeddings, dense]."""
    defaults = {
        "tables": TABLES,
        "sample_counts": (700, 550),
        "eval_sample_count": 0,
        "optimizer": {
            "sparse": {"name": sparse, "lr": LEARNING_RATES[sparse]},
            "dense": {"name": dense, "lr": LEARNING_RATES[dense]},
        },
    }
    training = {"batch_size": 128, "micro_batch_size": 24} | options.pop("training", {})
    model = {"name": "deepfm", "hidden_sizes": [40, 20]} | options.pop("model", {})
    path = write_job(directory, training=training, model=model, **defaults | options)
    job = load_job(path)
    trainer = ReferenceTrainer(job, step_count=10)
    initial = read_model(trainer)
    for batch in iterate_batches(job, list_dataset(job, "train"), "train"):
        trainer.run_step(batch)
    assert trainer.progress.step == 10
    expected = flatten_model(train_plain_pytorch(path, *initial, torch.float64))
    return [
        [
            np.linalg.norm(actual - exact) / np.linalg.norm(exact - start)
            for actual, exact, start in zip(
                flatten_model(result), expected, flatten_model(initial), strict=True
            )
        ]
        for result in (read_model(trainer), train_plain_pytorch(path, *initial, torch.float32))
    ]


def check_agreement(directory, **options):
    """Require TOLERANCE on every seed on which plain float32 meets it, which most seeds must."""
    errors = [
        measure_errors(directory / str(seed), seed=seed, data_seed=seed, **options)
        for seed in range(3)
    ]
    reference_errors, float32_errors = np.median(errors, axis=0)
    assert max(float32_errors) < TOLERANCE, "the learning rates do not suit this comparison"
    assert max(reference_errors) < TOLERANCE
    assert np.max(errors) < 10 * TOLERANCE
    assert all(max(ours) < TOLERANCE for ours, plain in errors if max(plain) < TOLERANCE), errors


@pytest.mark.parametrize("sparse", ["sgd", "adagrad", "rowwise_adagrad", "adam"])
@pytest.mark.parametrize("dense", ["sgd", "adagrad", "adam"])
def test_each_optimizer_agrees(tmp_path, sparse, dense):
    check_agreement(tmp_path, sparse=sparse, dense=dense)


@pytest.mark.parametrize("name", ["mlp", "dlrm", "dcn_v2"])
def test_each_model_agrees(tmp_path, name):
    check_agreement(tmp_path, model={"name": name, "cross_layer_count": 2, "cross_rank": 8})


@pytest.mark.parametrize("max_norm", [0.05, 1000.0])
def test_clipping_agrees_with_one_norm_over_the_dense_parameters(tmp_path, max_norm):
    check_agreement(tmp_path, sparse="sgd", dense="sgd", training={"max_gradient_norm": max_norm})


@pytest.mark.parametrize("name", ["mlp", "dcn_v2"])
def test_mixed_dimensions_agree(tmp_path, name):
    tables = [create_table(f"table_{width}", 40, width) for width in (1, 3, 1280)]
    model = {"name": name, "cross_layer_count": 1, "cross_rank": 8}
    check_agreement(tmp_path, tables=tables, model=model)


@pytest.mark.parametrize("name", ["deepfm", "mlp", "dlrm"])
def test_labels_weights_warmup_and_table_settings_agree(tmp_path, name):
    weighted = {"weight_column": "history_weight"}
    tables = [
        create_table("user", 300, frozen=True),
        create_table("item", 90, feature_names=["item", "history"], features={"history": weighted}),
        create_table("second", 90, feature_names=["item"], lr=0.01, initializer="normal"),
        create_table("tag", 7, pooling="mean", features={"tag": {"weight_column": "tag_weight"}}),
    ]
    check_agreement(
        tmp_path,
        tables=tables,
        model={"name": name},
        data={"label": ["click", "purchase"], "sample_weight": "weight"},
        training={"warmup_steps": 4},
    )


@pytest.mark.parametrize(
    ("dense", "training"),
    [
        ({"name": "adamw", "lr": 0.001}, {}),
        (
            {"name": "adamw", "lr": 0.003, "weight_decay": 0.5},
            {"lr_schedule": "cosine", "warmup_steps": 3},
        ),
        (
            {"name": "adam", "lr": 0.003, "weight_decay": 0.1},
            {"lr_schedule": "linear", "warmup_steps": 3},
        ),
        ({"name": "adagrad", "lr": 0.003, "weight_decay": 0.1}, {"lr_schedule": "cosine"}),
        (
            {"name": "sgd", "lr": 1.0, "weight_decay": 0.1},
            {"lr_schedule": "linear", "max_gradient_norm": 0.05},
        ),
    ],
)
def test_weight_decay_and_schedules_agree(tmp_path, dense, training):
    optimizer = {"sparse": {"name": "rowwise_adagrad", "lr": 0.003}, "dense": dense}
    check_agreement(tmp_path, optimizer=optimizer, training=training)


def test_optimizers_of_single_tables_agree(tmp_path):
    optimizers = [
        "adam",
        {"name": "sgd", "lr": 1.0},
        {"name": "adam", "betas": [0.5, 0.9]},
        {"lr": 0.01, "initial_accumulator_value": 1e-5},
        {"name": "adagrad", "lr": 0.01, "initial_accumulator_value": 1e-5},
        "ftrl",
        None,
    ]
    tables = [create_table(f"t{i}", 200, optimizer=each) for i, each in enumerate(optimizers)]
    check_agreement(tmp_path, tables=tables, model={"name": "mlp"})


@pytest.mark.parametrize("training", [{}, {"lr_schedule": "cosine", "warmup_steps": 3}])
def test_regularized_ftrl_agrees(tmp_path, training):
    ftrl = {"name": "ftrl", "lr": 0.01, "initial_accumulator_value": 1e-6, "l1": 3e-4, "l2": 0.02}
    check_agreement(tmp_path, optimizer={"sparse": ftrl, "dense": ftrl}, training=training)


@pytest.mark.parametrize(
    "dense", [{"name": "adamw"}, {"name": "adagrad", "initial_accumulator_value": 1e-5}]
)
def test_dense_parameter_groups_agree(tmp_path, dense):
    groups = [
        {"pattern": "mlp.0.*", "lr": 0.002, "lr_schedule": "constant", "warmup_steps": 0},
        {"pattern": "*.bias", "weight_decay": 0.0, "eps": 1e-4},
        {"pattern": "mlp.[4-9].weight", "lr": 0.001, "lr_schedule": "cosine", "warmup_steps": 5},
    ]
    optimizer = {
        "sparse": {"name": "rowwise_adagrad", "lr": 0.003},
        "dense": dense | {"lr": 0.003, "weight_decay": 0.1, "groups": groups},
    }
    training = {"lr_schedule": "linear", "warmup_steps": 2}
    check_agreement(tmp_path, optimizer=optimizer, training=training)
