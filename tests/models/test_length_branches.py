"""A model that branches on the lengths of its sequences gets a graph for each combination."""

import itertools

import numpy as np
import pytest

import shardembed
from shardembed.errors import InvalidJobError
from shardembed.reference.trainer import run_reference
from tests.support.stateful_models import create_model_job

FORWARD = """
for index, feature in enumerate(embeddings.spec.features[1:]):
    vectors, mask = embeddings.get_sequence(feature.name)
    vectors = vectors[:, : mask.sum(1).max()]
    for threshold in {thresholds}:
        if vectors.size(1) > threshold:
            extra += 0.125 * 2**index
"""
RETURN = "return 0 * self.head(torch.cat([embeddings.get_padded(), dense], dim=1))[:, 0] + extra"


def export_model(directory, names, max_length, forward):
    table = {"num_embeddings": 50, "embedding_dim": 4}
    tables = [table | {"name": x, "pooling": "none", "max_length": max_length} for x in names]
    options = {"tables": [table | {"name": "item"}, *tables], "training": {"max_steps": 0}}
    job = create_model_job(directory, "", f"{forward}\n{RETURN}", job_options=options)
    run_reference(job, directory / "model")
    return shardembed.load_model(directory / "model")


@pytest.mark.parametrize(
    ("names", "max_length", "thresholds"),
    [("a", 50, (5, 20)), ("ab", 50, (5, 20)), ("ab", None, (5, 20)), ("abc", None, (20,))],
)
def test_each_combination_of_lengths_is_scored(tmp_path, names, max_length, thresholds):
    model = export_model(tmp_path, names, max_length, FORWARD.format(thresholds=thresholds))
    for lengths in itertools.product((2, 12, 40), repeat=len(names)):
        request = {name: [[1] * length] for name, length in zip(names, lengths, strict=True)}
        request |= {"item": [1], "dense_0": [0.0], "dense_1": [0.0]}
        logit = 0.125 * np.greater.outer(lengths, thresholds).sum(1) @ 2 ** np.arange(len(names))
        np.testing.assert_allclose(model.predict(request), [1 / (1 + np.exp(-logit))], atol=1e-6)


def test_too_many_combinations_are_refused_before_training(tmp_path):
    with pytest.raises(InvalidJobError, match=r"cannot be traced.*another path"):
        export_model(tmp_path, "abcde", None, FORWARD.format(thresholds=(20,)))


def test_threshold_in_a_slice_is_traced(tmp_path):
    forward = "if embeddings.get_sequence('a').vectors[:, :-100].size(1): extra = 1"
    model = export_model(tmp_path, "a", None, forward)
    request = {"a": [[1] * 101], "item": [1], "dense_0": [0.0], "dense_1": [0.0]}
    np.testing.assert_allclose(model.predict(request), [1 / (1 + np.exp(-1))], atol=1e-6)


def test_loop_over_chunks_of_an_unbounded_sequence_is_refused_before_training(tmp_path):
    forward = "for chunk in embeddings.get_sequence('a').vectors.split(50, 1): extra += 1"
    with pytest.raises(InvalidJobError, match=r"cannot be traced.*Set max_length"):
        export_model(tmp_path, "a", None, forward)


def score_length(model, length, sample_count=1):
    request = {"a": [[1] * length], "item": [1], "dense_0": [0.0], "dense_1": [0.0]}
    scores = model.predict({name: values * sample_count for name, values in request.items()})
    return np.log(scores[0] / (1 - scores[0]))


READ_SEQUENCE = "vectors, mask = embeddings.get_sequence('a')\n"
TRIM = "vectors = vectors[:, : mask.sum(1).max()]\n"
RECURRENCE = (
    "states = torch.zeros(1, len(dense), 4), [torch.ones(4, 4)] * 2\n"
    "vectors = torch.rnn_tanh(vectors, *states, False, 1, 0.0, False, False, True)[0]\n"
)
ATTENTION = "vectors = (vectors @ vectors.mT).softmax(-1) @ vectors\n"


@pytest.mark.parametrize(
    "forward",
    [
        "if vectors.size(1) > 5000: extra = 1",
        "if vectors.size(1) == 70000: extra = 1",
        "if vectors[:, :-3000].size(1): extra = 1",
        "if vectors.numel() > 10**7: extra = 1",
        "if len(dense) * vectors.size(1) > 10**6: extra = 1",
        "extra = len(vectors.split(300, 1))",
        f"{TRIM}extra = len(vectors.split(100000, 1))",
        f"{RECURRENCE}{ATTENTION}extra = len(vectors.split(4096, 1))",
        "extra = len((vectors + torch.ones(500, 4)[: vectors.size(1)]).split(400, 1))",
        "extra = len(nn.functional.pad(vectors, (0, 0, 0, -vectors.size(1) % 512)).split(128, 1))",
        "if dense[dense[:, 0] > 100].T.size(1): extra = 1",
        "assert dense.max() < 100 or dense.min() > -100",
    ],
)
def test_path_that_no_fixed_input_reaches_is_refused_before_training(tmp_path, forward):
    with pytest.raises(InvalidJobError, match=r'model.*`max_length = 200`.*`execution = "eager"`'):
        export_model(tmp_path, "a", None, READ_SEQUENCE + forward)


@pytest.mark.parametrize(
    ("forward", "max_length", "length", "sample_count", "expected"),
    [
        ("if vectors.size(1) ** 2 > 1e5: extra = 1", None, 3000, 1, 1),
        ("if vectors.size(1) // 7 == 100: extra = 1", None, 703, 1, 1),
        ("if len(dense) ** 2 == 49: extra = 1", None, 3, 7, 1),
        ("if vectors.size(1) > 5000: extra = 1", 200, 6000, 1, 0),
        (f"{TRIM}if vectors.size(1) > 5000: extra = 1", 200, 6000, 1, 0),
        ("if vectors[:, -50:].size(1) > 100 or not vectors.numel(): extra = 1", None, 3000, 2, 0),
        ("if vectors.size(1) > 5000: raise ValueError(vectors.shape)", None, 3000, 1, 0),
        (f"{RECURRENCE}{ATTENTION}extra = int(vectors.size(-1)) / 4", None, 600, 1, 1),
        (f"{TRIM}extra = len(vectors.chunk(2, -1)) / 2", None, 3000, 1, 1),
    ],
)
def test_accepted_model_scores_every_length(
    tmp_path, forward, max_length, length, sample_count, expected
):
    model = export_model(tmp_path, "a", max_length, READ_SEQUENCE + forward)
    assert score_length(model, length, sample_count) == pytest.approx(expected, abs=1e-5)
