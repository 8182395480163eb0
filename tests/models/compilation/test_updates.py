"""Compiled training has the updates of plain PyTorch."""

from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest
import torch
import torch._inductor.compile_fx  # Each compilation would import it in its own fork.

from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.reference.trainer import ReferenceTrainer
from tests.reference.test_float64_agreement import measure_errors
from tests.support import architectures
from tests.support.compiled_jobs import BATCH_SIZE, MICRO_BATCH_SIZE, create_ranker_job
from tests.support.module_trainer import run_step

# The model, its loss, and the `max_length` of the history.
CASES = [
    ("WideCrossNetwork", None, 4),
    ("StackedExperts", None, 4),
    ("BatchNormalization", "compute_focal_loss", 4),
    ("ReplacedBuffer", None, 4),
    ("TiedAndFrozenParameters", None, 4),
    ("GradientHooks", "compute_huber_loss", 4),
    ("TargetAttention", None, 20),
    ("TargetAttention", None, None),
    ("TrimmedAttention", None, 20),
    ("CausalTransformer", None, 6),
    ("GatedSequentialUnit", None, 17),
    ("GatedRecurrence", None, 4),
    ("PackedRecurrence", None, 4),
    ("ConvolutionalSequence", None, 5),
    ("CompressedInteraction", None, 4),
    ("TopExperts", None, 4),
    ("BucketedFeatures", None, 4),
    ("ModifiedInputs", None, 4),
    ("UnpaddedAttention", None, None),
    ("NonEmptyBags", None, 4),
    ("MaskedSelection", None, 4),
    ("TwoTowers", "compute_in_batch_loss", 4),
    ("NoParameters", None, 4),
]


def read_model(trainer):
    tables = {
        table.name: rows.read_rows(np.arange(table.num_embeddings))
        for table, rows in zip(trainer.job.tables, trainer.tables, strict=True)
    }
    tensors = trainer.runner.layout.tensors
    return tables | {x.name: x.read(trainer.dense_values) for x in tensors}


def train_reference(job):
    """Return the trainer and its initial values."""
    trainer = ReferenceTrainer(job)
    initial, eager_sample_counts = read_model(trainer), []
    trainer.runner.module.register_forward_pre_hook(
        lambda _, arguments: eager_sample_counts.append(len(arguments[0]))
    )
    for batch in iterate_batches(job, list_dataset(job, "train"), "train"):
        trainer.run_step(batch)
    if job.model.execution == "compiled":
        assert eager_sample_counts == [5]  # Only the partial micro-batch.
    return trainer, initial


def check_updates(initial, actual, expected, tolerance):
    largest = max(np.abs(expected[name] - initial[name]).max() for name in actual)
    assert largest > 1e-3
    for name, values in actual.items():
        scale = np.abs(expected[name] - initial[name]).max() + 0.01 * largest
        np.testing.assert_allclose(values, expected[name], 3e-7, tolerance * scale, err_msg=name)


def check_float64_updates(job, module, loss_function, max_length):
    """Return the trainer."""
    trainer, initial = train_reference(job)
    tensors = {key: torch.tensor(values) for key, values in initial.items()}
    tables = {x.name: tensors.pop(x.name).double().requires_grad_() for x in job.tables}
    module.double().load_state_dict(tensors, strict=False)
    samples = pq.read_table(Path(job.base_directory, "train"))
    for start in range(0, len(samples), BATCH_SIZE):
        batch = samples.slice(start, BATCH_SIZE)
        run_step(module, loss_function, tables, batch, MICRO_BATCH_SIZE, max_length)
    expected = {key: x.detach().numpy() for key, x in (tables | module.state_dict()).items()}
    check_updates(initial, read_model(trainer), expected, 1e-4)
    return trainer


@pytest.mark.parametrize(("name", "loss_name", "max_length"), CASES)
def test_updates_equal_those_of_float64(tmp_path, name, loss_name, max_length):
    job = create_ranker_job(tmp_path, name, loss_name, max_length)
    loss_function = loss_name and getattr(architectures, loss_name)
    check_float64_updates(job, getattr(architectures, name)(None), loss_function, max_length)


@pytest.mark.parametrize(
    ("name", "loss_name"),
    [("WideDropoutNetwork", "compute_focal_loss"), ("DropoutTransformer", None)],
)
def test_random_numbers_equal_those_of_the_code(tmp_path, name, loss_name):
    jobs = (
        create_ranker_job(tmp_path, name, loss_name, execution=x) for x in ("compiled", "traced")
    )
    (compiled, initial), (traced, _) = map(train_reference, jobs)
    check_updates(initial, read_model(compiled), read_model(traced), 1e-3)


@pytest.mark.parametrize(
    ("name", "execution", "hidden_sizes"),
    [
        ("dlrm", "compiled", [40, 20]),
        ("dcn_v2", "compiled", [40, 20]),
        ("dcn_v2", "traced", [370, 360]),
    ],
)
def test_builtin_model_has_the_updates_of_float64(tmp_path, name, execution, hidden_sizes):
    model = {"name": name, "execution": execution, "cross_layer_count": 2}
    model["hidden_sizes"] = hidden_sizes
    errors = measure_errors(tmp_path, "sgd", "sgd", model=model)
    assert max(errors[0]) < 1e-5
