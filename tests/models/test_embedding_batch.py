import numpy as np
import pytest
import torch

from shardembed.errors import InvalidJobError
from shardembed.models.embedding_batch import EmbeddingBatch
from shardembed.models.vectors import PooledVectors, ReusableBuffer
from tests.support.models import create_runner, draw_micro_batch

SEQUENCE = {"pooling": "none", "max_length": 4}
TABLES = [
    {"name": "first", "num_embeddings": 5, "embedding_dim": 3, "feature_names": ["user", "item"]},
    {
        "name": "second",
        "num_embeddings": 5,
        "embedding_dim": 18,
        "feature_names": ["history", "item", "tags", "scored_history"],
        "pooling": "mean",
        "features": {
            "history": SEQUENCE,
            "tags": {"weight_column": "tag_weights"},
            "scored_history": SEQUENCE | {"weight_column": "scores"},
        },
    },
]


def create_embeddings(directory, seed=0):
    runner = create_runner(directory, "LinearModel", tables=TABLES)
    batch, vectors = draw_micro_batch(runner, 6, seed)
    gradients = np.full_like(vectors, np.nan)
    pooled = PooledVectors(runner.spec, batch, vectors, gradients, ReusableBuffer())
    return EmbeddingBatch(pooled), batch, vectors, gradients


def build_expected_features(features, batch, vectors):
    """Return [sample, width] for each pooled feature and [sample, 4, width] for each sequence."""
    results, bag = [], 0
    for feature in features:
        samples = []
        for _ in range(batch.sample_count):
            start, stop = batch.offsets[bag : bag + 2]
            count = stop - start if feature.is_per_id else min(stop - start, 1)
            rows = vectors[: count * feature.embedding_dim].view(count, feature.embedding_dim)
            vectors, bag = vectors[rows.numel() :], bag + 1
            if feature.weight_column:
                rows = rows * torch.tensor(batch.id_weights[start:stop, None])
            if feature.pooling == "none":
                samples.append(torch.nn.functional.pad(rows, (0, 0, 0, 4 - count)))
            else:
                samples.append(
                    rows.sum(0) / (max(stop - start, 1) if feature.pooling == "mean" else 1)
                )
        results.append(torch.stack(samples))
    return results


@pytest.mark.parametrize("seed", range(4))
def test_every_accessor_and_its_gradient_equal_plain_pytorch(tmp_path, seed):
    embeddings, batch, vectors, gradients = create_embeddings(tmp_path, seed)
    leaf = torch.tensor(vectors, requires_grad=True)
    expected = build_expected_features(embeddings.spec.features, batch, leaf)
    lengths = torch.tensor(np.diff(batch.offsets).reshape(6, 6))
    history, bags = embeddings.get_sequence("history"), embeddings.get_bags(18)
    features, samples = lengths[3:5].nonzero(as_tuple=True)
    assert torch.equal(history.mask, torch.arange(4) < lengths[2, :, None])
    assert embeddings.get_lengths("tags").tolist() == lengths[4].tolist()
    assert torch.equal(bags.feature_indices, features + 3)
    assert torch.equal(bags.sample_indices, samples)
    unpadded = embeddings.get_unpadded_sequence("scored_history")
    indices = (torch.arange(4) < lengths[5, :, None]).nonzero(as_tuple=True)
    assert torch.equal(torch.stack(unpadded[1:]), torch.stack(indices))
    pairs = [
        (unpadded.vectors, expected[5][indices]),
        (embeddings["user"], expected[0]),
        (embeddings["user"].mul_(2), expected[0] * 2),
        (embeddings.get_feature("item", table="second"), expected[3]),
        (embeddings.get_padded(), torch.cat([expected[index] for index in (0, 1, 3, 4)], 1)),
        (history.vectors, expected[2]),
        (embeddings.get_sequence("scored_history").vectors, expected[5]),
        (bags.vectors, torch.stack(expected[3:5])[features, samples]),
    ]
    for pair in pairs:
        torch.testing.assert_close(*pair)
    for tensors in zip(*pairs, strict=True):
        sum((tensor + index).sin().sum() for index, tensor in enumerate(tensors)).backward()
    embeddings.flat_vectors.finish_gradients()
    np.testing.assert_allclose(gradients, leaf.grad, atol=1e-5)


def test_unread_features_have_zero_gradients(tmp_path):
    embeddings, _, _, gradients = create_embeddings(tmp_path)
    embeddings["user"].sum().backward()
    embeddings.flat_vectors.finish_gradients()
    count = 3 * int(embeddings.get_lengths("user").count_nonzero())
    assert gradients.tolist() == [1] * count + [0] * (len(gradients) - count)


@pytest.mark.parametrize(
    ("method", "arguments", "message"),
    [
        ("get_feature", ["usr"], "'usr'.*user"),
        ("get_feature", ["item"], "'first', 'second'"),
        ("get_feature", ["history"], "get_sequence"),
        ("get_sequence", ["user"], "get_feature"),
        ("get_unpadded_sequence", ["user"], "get_feature"),
        ("get_bags", [], r"\[3, 18\]"),
    ],
)
def test_invalid_access_names_the_alternatives(tmp_path, method, arguments, message):
    with pytest.raises(InvalidJobError, match=message):
        getattr(create_embeddings(tmp_path)[0], method)(*arguments)
