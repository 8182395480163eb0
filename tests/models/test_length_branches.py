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
