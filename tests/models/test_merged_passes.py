import pytest

from tests.support.models import create_runner, draw_micro_batch

TABLES = [
    {"name": "user", "num_embeddings": 5, "embedding_dim": 201},
    {
        "name": "tags",
        "num_embeddings": 5,
        "embedding_dim": 130,
        "pooling": "mean",
        "features": {"tags": {"weight_column": "tag_weights"}},
    },
]


def get_bits(result):
    arrays = (result.vector_gradients, *result.dense_gradients)
    return result.loss_sum, [array.tobytes() for array in arrays]


@pytest.mark.parametrize("hidden_sizes", [[256, 333], [1], []])
@pytest.mark.parametrize("sample_counts", [[64] * 4, [128, 128], [64, 64, 37], [64, 1], [5]])
def test_results_have_the_bits_of_separate_passes(tmp_path, hidden_sizes, sample_counts):
    model = {"name": "dcn_v2", "cross_rank": 70, "hidden_sizes": hidden_sizes}
    runner = create_runner(tmp_path, tables=TABLES, model=model)
    inputs = [draw_micro_batch(runner, count, seed) for seed, count in enumerate(sample_counts)]
    expected = [get_bits(runner.train_micro_batch(*each, 0, 0)) for each in inputs]
    results = runner.train_merged_micro_batches(inputs, [])
    assert [get_bits(result) for result, _ in results] == expected
