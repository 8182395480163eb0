"""A served score depends only on its row and on the intact files of the export."""

import textwrap
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch

from shardembed import load_model
from shardembed.errors import InvalidJobError
from shardembed.export.serving.index import decode_index
from shardembed.export.serving.serving_model import ServingModel
from shardembed.export.serving.writer import write_serving_export
from shardembed.reference.trainer import run_reference
from tests.support.exports import write_sharded_export
from tests.support.jobs import DEFAULT_TABLES, create_job, draw_samples

MODEL_TEMPLATE = """
import torch

class Model(torch.nn.Module):
    def __init__(self, spec):
        super().__init__()
        self.normalization = torch.nn.BatchNorm1d(8, track_running_stats=False)
        self.register_buffer("step", torch.tensor(0))
        self.register_buffer("decay", torch.zeros(4), persistent=False)
        self.cached_length = 0
        self.output = torch.nn.Linear(8, 1)

    def forward(self, dense, embeddings):
        history, mask = embeddings.get_sequence("history")
        hidden = embeddings["item"] + history.sum(1)
{statements}
        return self.output(hidden)

def build_parallel_model(spec):
    return torch.nn.DataParallel(Model(spec))

SHARED_LAYER = torch.nn.Module()
SHARED_LAYER.register_buffer("scale", torch.zeros(8), persistent=False)
SHARED_LAYER.is_filled = False

def build_sharing_model(spec):
    model = Model(spec)
    model.shared = SHARED_LAYER
    return model
"""


def train_model(
    directory, statements, max_length=None, factory="Model", execution="auto", **sections
):
    name = f"ranker_{directory.name}"
    source = MODEL_TEMPLATE.format(statements=textwrap.indent(statements, " " * 8))
    (directory / f"{name}.py").write_text(source)
    user, item, _ = DEFAULT_TABLES
    item = item | {"features": {"history": {"pooling": "none", "max_length": max_length}}}
    job = create_job(
        directory,
        tables=[user, item],
        model={"factory": f"{name}:{factory}", "execution": execution},
        **sections,
    )
    run_reference(job, directory / "model")
    return draw_samples(job, 20, np.random.default_rng(0))


def test_mixing_is_refused_with_consecutive_micro_batches(tmp_path):
    training = {"micro_batch_order": "consecutive"}
    options = {"training": training, "sample_counts": (128,), "eval_sample_count": 0}
    train_model(tmp_path, "hidden = self.normalization(hidden)", 4, **options)
    with pytest.raises(InvalidJobError, match="other samples"):
        write_serving_export(tmp_path / "model", tmp_path / "serving")


@pytest.mark.parametrize(
    "statement",
    [
        "hidden = hidden + torch.where(dense == 0, dense.mean(0), dense)[:, :1]",
        "hidden = hidden + torch.where(dense < 0, dense.mean(0), dense)[:, :1]",
        "hidden = torch.where(mask.any(1, keepdim=True), hidden, hidden.mean(0))",
    ],
)
def test_imputation_from_the_batch_is_refused(tmp_path, statement):
    train_model(tmp_path, statement, 4)
    with pytest.raises(InvalidJobError, match="other samples"):
        write_serving_export(tmp_path / "model", tmp_path / "serving")


@pytest.mark.parametrize(
    "statement",
    [
        "hidden = history[:, : embeddings.get_lengths('history').max().item()].sum(1)",
        "hidden = hidden + torch.tensor([0.0, 1.0, 2.0])[dense[:1, :1].long().clamp(0, 2)]",
        "hidden = hidden + (dense[:1, :1] == 4711)",
        "hidden = hidden + (dense.max() - 50).relu().sign()",
    ],
)
def test_dependence_that_needs_a_null_or_a_category_is_refused(tmp_path, statement):
    train_model(tmp_path, statement, 4, training={"max_steps": 0})
    with pytest.raises(InvalidJobError, match="other samples"):
        write_serving_export(tmp_path / "model", tmp_path / "serving")


def test_trimming_to_the_last_id_is_served(tmp_path):
    length = "(mask * torch.arange(1, mask.shape[1] + 1)).max().item()"
    train_model(tmp_path, f"hidden = history[:, : {length}].sum(1)", 4, training={"max_steps": 0})
    write_serving_export(tmp_path / "model", tmp_path / "serving")
    request = {"user": [1, 1], "item": [1, 1], "history": [[None, 3], [3]]}
    request |= {"dense_0": [0.0, 0.0], "dense_1": [0.0, 0.0]}
    model = ServingModel(tmp_path / "serving")
    alone = model.predict({name: values[:1] for name, values in request.items()})
    np.testing.assert_allclose(model.predict(request), [alone[0]] * 2, atol=1e-6)


@pytest.mark.parametrize(
    ("is_hashed", "separator", "version"), [(True, None, 3), (False, ",", 3), (False, None, 2)]
)
def test_newer_id_rules_have_a_format_that_earlier_loaders_refuse(
    tmp_path, is_hashed, separator, version
):
    table = {"name": "item", "num_embeddings": 97, "embedding_dim": 4, "hash": is_hashed}
    job = create_job(tmp_path, tables=[table], data={"list_separator": separator})
    write_sharded_export(tmp_path / "model", job)
    write_serving_export(tmp_path / "model", tmp_path / "serving")
    assert ServingModel(tmp_path / "serving").index["format"] == f"shardembed-serving-{version}"


@pytest.mark.parametrize("max_length", [None, 4])
def test_dependence_on_the_padded_length_needs_max_length(tmp_path, max_length):
    samples = train_model(tmp_path, "hidden = hidden + history.mean(1)", max_length)
    if max_length is None:
        with pytest.raises(InvalidJobError, match="max_length"):
            write_serving_export(tmp_path / "model", tmp_path / "serving")
        return
    write_serving_export(tmp_path / "model", tmp_path / "serving")
    served = ServingModel(tmp_path / "serving")
    scores = [served.predict(samples[index : index + 1]).item() for index in range(len(samples))]
    np.testing.assert_allclose(scores, load_model(tmp_path / "model").predict(samples), atol=1e-6)


@pytest.mark.parametrize("update", ["self.step += 1", "self.step = self.step + 1"])
def test_buffer_that_changes_in_evaluation_is_reset_for_each_request(tmp_path, update):
    samples = train_model(tmp_path, f"{update}\nhidden = hidden + self.step / 10000")
    write_serving_export(tmp_path / "model", tmp_path / "serving")
    served, expected = ServingModel(tmp_path / "serving"), load_model(tmp_path / "model")
    for _ in range(20):
        np.testing.assert_allclose(served.predict(samples), expected.predict(samples), atol=1e-6)


@pytest.mark.parametrize(
    ("update", "max_length"),
    [("self.decay.copy_(decay)", 4), ("self.decay = decay", 6), ("self.decay = decay", None)],
)
def test_buffer_that_the_first_call_fills_is_served(tmp_path, update, max_length):
    statements = f"""
if history.shape[1] > self.cached_length:
    self.cached_length = history.shape[1]
    decay = 100 / (1 + torch.arange(history.shape[1]))
    {update}
hidden = hidden + (history * self.decay[: history.shape[1], None]).sum(1)"""
    samples = train_model(tmp_path, statements, max_length)
    write_serving_export(tmp_path / "model", tmp_path / "serving")
    served, expected = ServingModel(tmp_path / "serving"), load_model(tmp_path / "model")
    for _ in range(2):
        np.testing.assert_allclose(served.predict(samples), expected.predict(samples), atol=1e-6)


@pytest.mark.parametrize("update", ["pass", "self.step += 1"])
def test_data_parallel_wrapper_is_served(tmp_path, update):
    statements = f"{update}\nhidden = hidden + self.step / 10000"
    samples = train_model(tmp_path, statements, factory="build_parallel_model")
    write_serving_export(tmp_path / "model", tmp_path / "serving")
    served, expected = ServingModel(tmp_path / "serving"), load_model(tmp_path / "model")
    for _ in range(20):
        np.testing.assert_allclose(served.predict(samples), expected.predict(samples), atol=1e-6)


@pytest.mark.parametrize("update", ["scale = torch.ones(8)", "scale.fill_(1)"])
def test_buffer_that_a_module_level_layer_fills_is_served(tmp_path, update):
    statements = f"""
if not self.shared.is_filled:
    self.shared.{update}
    self.shared.is_filled = True
hidden = hidden + self.shared.scale"""
    samples = train_model(tmp_path, statements, factory="build_sharing_model")
    write_serving_export(tmp_path / "model", tmp_path / "serving")
    served, expected = ServingModel(tmp_path / "serving"), load_model(tmp_path / "model")
    np.testing.assert_allclose(served.predict(samples), expected.predict(samples), atol=1e-6)


@pytest.mark.parametrize("execution", ["traced", "eager"])
@pytest.mark.parametrize(
    "statement",
    [
        "hidden = hidden * torch.randn(dense.shape[0], 8).softmax(1)",
        "hidden = torch.nn.functional.dropout(hidden)",
        "hidden = hidden + torch.where(dense == 0, torch.randn_like(dense), dense)[:, :1]",
    ],
)
def test_refusal_names_random_numbers(tmp_path, statement, execution):
    train_model(tmp_path, statement, 4, execution=execution)
    with pytest.raises(InvalidJobError, match="random numbers"):
        write_serving_export(tmp_path / "model", tmp_path / "serving")


@pytest.mark.parametrize(
    "statement",
    [
        "hidden = hidden + torch.randn_like(hidden) * self.training",
        "assert hidden.isfinite().all()",
    ],
)
def test_draws_and_assertions_without_an_effect_are_served(tmp_path, statement):
    samples = train_model(tmp_path, statement, 4)
    write_serving_export(tmp_path / "model", tmp_path / "serving")
    served, expected = ServingModel(tmp_path / "serving"), load_model(tmp_path / "model")
    np.testing.assert_allclose(served.predict(samples), expected.predict(samples), atol=1e-6)


def test_no_flipped_bit_changes_an_accepted_index(tmp_path):
    write_sharded_export(tmp_path / "model", create_job(tmp_path))
    write_serving_export(tmp_path / "model", tmp_path / "serving")
    content = (tmp_path / "serving/serving.json").read_bytes()
    expected, refused_count = decode_index(content, "serving"), 0
    for bit_index in range(8 * len(content)):
        corrupt = bytearray(content)
        corrupt[bit_index // 8] ^= 1 << bit_index % 8
        try:
            assert decode_index(bytes(corrupt), "serving") == expected
        except ValueError:
            refused_count += 1
    assert refused_count > 7 * len(content)


def test_two_models_are_not_deserialized_at_the_same_time(tmp_path, monkeypatch):
    """The deserializer of PyTorch is a global variable."""
    write_sharded_export(tmp_path / "model", create_job(tmp_path))
    write_serving_export(tmp_path / "model", tmp_path / "serving")
    models = [ServingModel(tmp_path / "serving") for _ in range(2)]
    barrier, load_program = threading.Barrier(2), torch.export.load

    def load_beside_other_thread(file):
        with pytest.raises(threading.BrokenBarrierError):
            barrier.wait(1)
        return load_program(file)

    monkeypatch.setattr(torch.export, "load", load_beside_other_thread)
    with ThreadPoolExecutor(2) as executor:
        list(executor.map(lambda model: model.apply_update(tmp_path / "serving"), models))


@pytest.mark.parametrize("function", ["amax", "amin"])
@pytest.mark.parametrize("column", range(4))
def test_unmasked_extremum_of_a_sequence_is_refused(tmp_path, function, column):
    train_model(tmp_path, f"hidden = hidden + history.{function}(1)[:, {column}, None]")
    with pytest.raises(InvalidJobError, match="other samples"):
        write_serving_export(tmp_path / "model", tmp_path / "serving")
