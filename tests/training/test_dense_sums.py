"""Models that run in Python tasks give the reference's bits with one accumulator per host."""

import gc

import numpy as np
import pytest

from shardembed.models.execution.runner import DenseRunner
from shardembed.training.dense.deferred_products import select_deferred_tensors
from tests.support.hosts import ThreadCluster, draw_plan, train_reference
from tests.support.jobs import create_job

LOSS_SOURCE = """
def compute_loss(outputs, labels):
    return (outputs["label"] - labels["label"]) ** 2
"""


@pytest.mark.parametrize(
    ("model", "micro_batch_size", "deferred_count"),
    [
        ({"name": "dcn_v2", "cross_rank": 530, "cross_layer_count": 1}, 64, 4),
        ({"name": "dcn_v2", "cross_rank": 530, "cross_layer_count": 1}, 100, 4),
        ({"name": "dlrm", "execution": "traced"}, 100, 2),
        ({"name": "dlrm"}, 250, 2),
        ({"name": "mlp", "loss": "squared_error:compute_loss", "raw_outputs": ["label"]}, 64, 0),
    ],
)
def test_large_layers_equal_the_reference(tmp_path, model, micro_batch_size, deferred_count):
    (tmp_path / "squared_error.py").write_text(LOSS_SOURCE)
    job = create_job(
        tmp_path,
        tables=[{"name": name, "num_embeddings": 50, "embedding_dim": 260} for name in "ab"],
        sample_counts=[1500],
        training={"batch_size": 690, "micro_batch_size": micro_batch_size},
        model=model | {"hidden_sizes": [512, 520]},
        optimizer={"dense": {"name": "adam", "lr": 0.001}},
    )
    assert len(select_deferred_tensors(job, DenseRunner(job).layout)) == deferred_count
    rng = np.random.default_rng(0)
    gc.collect()  # The address space holds only 15 arenas, those of earlier tests included.
    with ThreadCluster(job, worker_counts=[1, 3]) as cluster:
        expected = train_reference(job)
        for host_count in (1, 2):
            assert cluster.train(draw_plan(rng, cluster.layouts, host_count)) == expected
