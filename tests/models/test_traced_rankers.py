"""The stored graph of a ranker has the bits of its plain PyTorch module, for any input shape."""

import numpy as np
import pytest
import safetensors.torch
import torch

import shardembed
from shardembed.errors import InvalidJobError
from shardembed.export.inference.requests import RequestDecoder
from shardembed.export.serving.serving_model import ServingModel
from shardembed.export.serving.writer import write_serving_export
from shardembed.models.execution.attention import disable_attention_fast_path
from shardembed.models.user_modules.thread_limit import limit_thread_count
from shardembed.reference.trainer import run_reference
from tests.support import rankers
from tests.support.jobs import create_job

GENERAL_RANKERS = [
    "DeepInterestNetwork",
    "MixtureOfExperts",
    "SparseExperts",
    "Transformer",
    "RecurrentNetwork",
    "Autocast",
    "LengthBranches",
]


class PlainEmbeddings(dict):
    def get_sequence(self, name):
        return self[name]


def train_ranker(
    directory, name, max_length=None, sample_count=128, eval_sample_count=33, **options
):
    table = {"num_embeddings": 50, "embedding_dim": rankers.WIDTH, "initializer_scale": 1.0}
    tables = [table | {"name": each} for each in ("user", "item", "history")]
    tables[-1] |= {"pooling": "none", "max_length": max_length}
    job = create_job(
        directory,
        tables=tables,
        model={"factory": f"{rankers.__name__}:{name}", **options},
        training={"batch_size": 64, "micro_batch_size": 32},
        sample_counts=(sample_count,),
        eval_sample_count=eval_sample_count,
    )
    run_reference(job, directory / "model")
    return shardembed.load_model(directory / "model")


def draw_request(sample_count, max_length):
    rng = np.random.default_rng(sample_count + max_length)
    lengths = [max_length, *rng.integers(0, max_length + 1, sample_count - 1)]
    request = {name: rng.integers(50, size=sample_count) for name in ("user", "item")}
    request |= {f"dense_{i}": rng.standard_normal(sample_count, np.float32) for i in range(2)}
    return request | {"history": [rng.integers(50, size=length).tolist() for length in lengths]}


def compute_plain_logits(directory, name, model, request):
    module = getattr(rankers, name)(None).eval()
    (path,) = directory.glob("model/*dense.safetensors")
    module.load_state_dict(safetensors.torch.load_file(path))
    lengths = torch.tensor(list(map(len, request["history"])))
    mask = torch.arange(max(1, lengths.max())) < lengths[:, None]
    history = torch.zeros(*mask.shape, rankers.WIDTH)
    ids = [each for ids in request["history"] for each in ids]
    history[mask] = torch.tensor(model.read_rows("history", ids))
    pooled = {x: torch.tensor(model.read_rows(x, request[x])) for x in ("user", "item")}
    dense = torch.tensor(np.stack([request["dense_0"], request["dense_1"]], axis=1))
    with torch.no_grad(), disable_attention_fast_path(), limit_thread_count():
        outputs = module(dense, PlainEmbeddings(pooled, history=(history, mask)))
    return (outputs["label"] if isinstance(outputs, dict) else outputs).numpy()


def predict_logits(model, request):
    (batch,) = RequestDecoder(model.job).decode_request(request)
    return model.predict_logits(batch)


@pytest.mark.parametrize("name", [*GENERAL_RANKERS, "PackedRecurrentNetwork", "SampleLoop"])
def test_graph_has_the_logits_of_the_module(tmp_path, name):
    model = train_ranker(tmp_path, name)
    tolerance = 0 if name in GENERAL_RANKERS else 1e-5  # Padding changes the order of sums.
    for shape in [(32, 3), (1, 0), (1, 1), (7, 2), (19, 30), (5, 31), (32, 70)]:
        request = draw_request(*shape)
        expected = compute_plain_logits(tmp_path, name, model, request)
        np.testing.assert_allclose(predict_logits(model, request), expected, 0, tolerance)


@pytest.mark.parametrize(
    "name",
    [
        "DeepInterestNetwork",
        "Transformer",
        "RecurrentNetwork",
        "Autocast",
        "PackedRecurrentNetwork",
        "PackedBidirectionalNetwork",
    ],
)
def test_graph_can_be_served(tmp_path, name):
    model = train_ranker(tmp_path, name, max_length=6)
    write_serving_export(tmp_path / "model", tmp_path / "serving")
    served = ServingModel(tmp_path / "serving")
    for request in (draw_request(1, 1), draw_request(40, 9)):
        np.testing.assert_allclose(served.predict(request), model.predict(request), atol=1e-6)


def test_eager_model_with_packed_sequences_can_be_served(tmp_path):
    model = train_ranker(tmp_path, "PackedBidirectionalNetwork", max_length=6, execution="eager")
    write_serving_export(tmp_path / "model", tmp_path / "serving", code_directory=tmp_path)
    request = draw_request(40, 4)
    scores = ServingModel(tmp_path / "serving").predict(request)
    np.testing.assert_allclose(scores, model.predict(request), atol=1e-6)


def test_serving_export_of_packed_sequences_requires_max_length(tmp_path):
    train_ranker(tmp_path, "PackedRecurrentNetwork")
    with pytest.raises(InvalidJobError, match="max_length"):
        write_serving_export(tmp_path / "model", tmp_path / "serving")


@pytest.mark.parametrize("name", ["SqueezedCrossNetwork", "FixedSampleCount"])
def test_model_needs_to_accept_only_the_micro_batches_of_training(tmp_path, name):
    model, request = train_ranker(tmp_path, name), draw_request(32, 4)
    expected = compute_plain_logits(tmp_path, name, model, request)[:1]
    first_row = {column: values[:1] for column, values in request.items()}
    np.testing.assert_allclose(predict_logits(model, first_row), expected, atol=1e-6)
    write_serving_export(tmp_path / "model", tmp_path / "serving")
    scores = ServingModel(tmp_path / "serving").predict(first_row)
    np.testing.assert_allclose(scores, model.predict(first_row), atol=1e-6)


@pytest.mark.parametrize(("name", "count"), [("SqueezedCrossNetwork", 1), ("FixedSampleCount", 21)])
def test_rejected_last_micro_batch_is_reported_before_training(tmp_path, name, count):
    with pytest.raises(InvalidJobError, match=rf"micro-batch of size {count}.*rankers.py, line"):
        train_ranker(tmp_path, name, sample_count=128 + count)
