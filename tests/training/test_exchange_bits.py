"""`training.exchange_bits`. test_random_plans.py checks that it does not depend on the plan."""

import numpy as np
import pyarrow.parquet as pq
import pytest

import shardembed
from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.errors import InvalidJobError
from shardembed.reference.trainer import run_reference
from tests.support.hosts import ThreadCluster, build_plan
from tests.support.jobs import create_job

WIDE_TABLES = [
    {"name": f"table_{index}", "num_embeddings": 5000, "embedding_dim": 128} for index in range(8)
]


def measure_sent_bytes(directory, exchange_bits):
    job = create_job(
        directory,
        tables=WIDE_TABLES,
        model={"hidden_sizes": [1], "group_count": 1},
        training={"batch_size": 250, "exchange_bits": exchange_bits},
    )
    byte_counts = []
    with ThreadCluster(job, worker_counts=[1, 1]) as cluster:
        for scheme in ("dedup", "pooled"):
            cluster.train(build_plan(cluster.layouts, 2, table_options={"scheme": scheme}))
            byte_counts.append(cluster.sent_bytes)
    return np.array(byte_counts)


def test_traffic_is_proportional_to_the_bit_count(tmp_path):
    ratios = measure_sent_bytes(tmp_path / "8", 8) / measure_sent_bytes(tmp_path / "16", 16)
    assert ((ratios > 0.5) & (ratios < 0.58)).all(), ratios


def test_scoring_rounds_as_training_does_and_the_export_keeps_full_weights(tmp_path):
    job, trainers = create_job(tmp_path, training={"exchange_bits": 4}), []
    run_reference(job, tmp_path / "model", trainers.append)
    batches = iterate_batches(job, list_dataset(job, "eval"), "eval")
    logits = np.concatenate([trainers[-1].predict_logits(batch) for batch in batches])[:, 0]
    model = shardembed.load_model(tmp_path / "model")
    predictions = model.predict(pq.read_table(tmp_path / "eval"))
    np.testing.assert_allclose(predictions, 1 / (1 + np.exp(-logits)), rtol=1e-6)
    expected_rows = trainers[-1].tables[0].read_rows(np.arange(50))
    np.testing.assert_array_equal(model.read_rows("user", np.arange(50)), expected_rows)


@pytest.mark.parametrize("exchange_bits", [0, 3, 24, 16.5, True])
def test_unsupported_bit_count_is_refused(tmp_path, exchange_bits):
    with pytest.raises(InvalidJobError, match=r"training\.exchange_bits"):
        create_job(tmp_path, training={"exchange_bits": exchange_bits})
