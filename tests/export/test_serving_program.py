"""The program of a serving export has no shared state, and needs only PyTorch."""

from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import numpy as np
import pytest
from torch.utils._python_dispatch import TorchDispatchMode

from shardembed import load_model
from shardembed.errors import InvalidJobError
from shardembed.export.serving.program_check import ProgramChecker
from shardembed.export.serving.serving_model import ServingModel
from shardembed.export.serving.writer import write_serving_export
from tests.export.test_serving_purity import MODEL_TEMPLATE, train_model

CUSTOM_OPERATOR = """
@torch.library.custom_op("serving_test::compress", mutates_args=())
def compress(values: torch.Tensor) -> torch.Tensor:
    return values.abs().sqrt()

compress.register_fake(lambda values: torch.empty_like(values))
"""


def extend_template(monkeypatch, attribute="", definitions=""):
    source = MODEL_TEMPLATE.replace("self.cached_length = 0", attribute) + definitions
    monkeypatch.setattr("tests.export.test_serving_purity.MODEL_TEMPLATE", source)


def export_model(directory):
    write_serving_export(directory / "model", directory / "serving")
    return ServingModel(directory / "serving")


class InterleavedRequests(TorchDispatchMode):
    """Runs another request after each operator that writes, as another thread could."""

    def __init__(self, run_request):
        super().__init__()
        self.run_request = run_request

    def __torch_dispatch__(self, function, types, arguments=(), keywords=None):
        result = function(*arguments, **keywords or {})
        if function._schema.is_mutable:
            self.run_request()
        return result


@pytest.mark.parametrize(
    ("attribute", "statement"),
    [
        ("self.scratch = torch.zeros(64, 2)", "scratch[:, 0] = dense[:, 0]"),
        (
            "self.scratch = torch.zeros(64, 2)",
            "with torch.no_grad(): scratch.copy_(dense)",
        ),
    ],
    ids=["view", "subgraph"],
)
def test_requests_share_no_scratch_tensor(tmp_path, monkeypatch, attribute, statement):
    extend_template(monkeypatch, attribute)
    statements = (
        f"scratch = self.scratch[: dense.shape[0]]\n{statement}\nhidden = hidden + scratch[:, :1]"
    )
    samples = train_model(tmp_path, statements, 4, execution="eager")
    served = export_model(tmp_path)
    with (
        ThreadPoolExecutor(1) as executor,
        InterleavedRequests(lambda: executor.submit(served.predict, samples[8:]).result()),
    ):
        scores = served.predict(samples[:8])
    expected = load_model(tmp_path / "model").predict(samples[:8])
    np.testing.assert_allclose(scores, expected, atol=1e-6)


def test_custom_operator_is_refused(tmp_path, monkeypatch):
    extend_template(monkeypatch, definitions=CUSTOM_OPERATOR)
    statement = "with torch.no_grad(): extra = compress(dense[:, :1])\nhidden = hidden + extra"
    train_model(tmp_path, statement, 4, execution="eager")
    with pytest.raises(InvalidJobError, match="operator serving_test::compress"):
        export_model(tmp_path)


@pytest.mark.parametrize(
    ("max_length", "length", "window_length"),
    [
        (None, "history.shape[1]", 20),
        (None, "history.shape[1]", 1000),
        (None, "history.shape[1]", 5000),
        (None, "history.shape[1]", 60000),
        (None, "history.shape[1]", 5000.0),
        (6000, "mask.sum(1).max()", 5000),
        (50, "mask.sum(1).max()", 45),
    ],
)
def test_dependence_on_a_long_sequence_is_refused(tmp_path, max_length, length, window_length):
    statements = (
        f"is_recent = torch.arange(history.shape[1]) >= {length} - {window_length}\n"
        "hidden = (history * is_recent[:, None]).sum(1)"
    )
    train_model(tmp_path, statements, max_length)
    with pytest.raises(InvalidJobError, match="other samples"):
        export_model(tmp_path)


@pytest.mark.parametrize(
    "attention",
    [
        "torch.nn.functional.scaled_dot_product_attention(*[history] * 3, mask[:, None])",
        "history @ history.mT @ history",
    ],
)
def test_attention_is_not_checked_at_a_length_that_exceeds_the_memory(tmp_path, attention):
    statements = f"hidden = (({attention}).nan_to_num() * mask[..., None]).sum(1).clamp(max=60000)"
    train_model(tmp_path, statements, None)
    lengths, compare_neighbors = [], ProgramChecker._compare_neighbors

    def record_length(*arguments, long_bag_length=9, **keywords):
        assert long_bag_length < 3000
        lengths.append(long_bag_length)
        compare_neighbors(*arguments, long_bag_length=long_bag_length, **keywords)

    with mock.patch.object(ProgramChecker, "_compare_neighbors", record_length):
        export_model(tmp_path)
    assert max(lengths) >= 513


def test_dependence_on_a_large_sample_count_is_refused(tmp_path):
    statement = "hidden = hidden + (torch.ones_like(dense[:, 0]).sum() > 20)"
    training = {"micro_batch_size": 32, "micro_batch_order": "consecutive"}
    train_model(tmp_path, statement, 4, training=training)
    with pytest.raises(InvalidJobError, match="other samples"):
        export_model(tmp_path)


def test_example_input_is_one_that_a_request_can_give(tmp_path):
    statements = (
        'vectors, indices, _ = embeddings.get_unpadded_sequence("history")\n'
        'queries = hidden.repeat_interleave(embeddings.get_lengths("history"), dim=0)\n'
        "assert (dense[:, 0] != 0).all()\n"
        "hidden = hidden.index_add(0, indices, vectors * queries)"
    )
    samples = train_model(tmp_path, statements, 6)
    expected = load_model(tmp_path / "model").predict(samples)
    np.testing.assert_allclose(export_model(tmp_path).predict(samples), expected, atol=1e-6)
