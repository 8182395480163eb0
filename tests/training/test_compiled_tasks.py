"""The task kernels of `mlp` and `deepfm` give the reference's bits on large micro-batches."""

import gc

import numpy as np
import pytest

from shardembed.config.tables import COLUMN_BLOCK_WIDTH
from tests.support.hosts import ThreadCluster, draw_plan, train_reference
from tests.support.jobs import create_job


@pytest.mark.parametrize(
    ("name", "widths", "pooling", "micro_batch_size"),
    [
        ("deepfm", [512, 512], "sum", 150),  # Its gradients are factored.
        ("deepfm", [20, 20], "mean", 64),
        ("mlp", [4, 8, 200], "sum", 100),
        ("mlp", [1024, 1024, 300], "sum", 64),  # Large enough for merged micro-batches.
    ],
)
def test_compiled_tasks_equal_the_reference(tmp_path, name, widths, pooling, micro_batch_size):
    tables = [
        {
            "name": f"table_{index}",
            "num_embeddings": 300,
            "embedding_dim": width,
            "feature_names": [f"feature_{index}_{feature}" for feature in range(7)],
            "pooling": pooling,
        }
        for index, width in enumerate(widths)
    ]
    job = create_job(
        tmp_path,
        tables=tables,
        sample_counts=[1190],
        data={"label": ["click", "purchase"]},
        training={"batch_size": 520, "micro_batch_size": micro_batch_size},
        model={"name": name, "hidden_sizes": [130, 9], "group_count": 3},
    )
    rng = np.random.default_rng(0)
    gc.collect()  # The address space holds only 15 arenas, those of earlier tests included.
    with ThreadCluster(job, worker_counts=[3, 1]) as cluster:
        expected = train_reference(job)
        plans = [draw_plan(rng, cluster.layouts, host_count=1 + index % 2) for index in range(60)]
        plans.sort(key=lambda plan: max(table.column_block_count for table in plan.tables))
        assert all(table.column_block_count == 1 for table in plans[3].tables)
        assert any(table.column_block_count > 1 for table in plans[-3].tables) == (
            max(widths) > COLUMN_BLOCK_WIDTH
        )
        for plan in plans[:4] + plans[-3:]:
            assert cluster.train(plan) == expected, plan
