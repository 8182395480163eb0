"""Replicas are filled in parts of bounded size."""

import numpy as np

from shardembed.training.host import replicas
from tests.support.hosts import ThreadCluster, build_plan, draw_plan, train_reference
from tests.support.jobs import create_job

PART_BYTES, ROW_COUNT, WIDTH = 2**16, 3000, 64


def test_fill_in_bounded_parts_equals_the_reference(tmp_path, monkeypatch):
    part_bytes, split_copies = [], replicas.split_copies

    def record_parts(rows, part_count):
        for part in split_copies(rows, part_count):
            part_bytes.append(4 * part.float_count)
            yield part

    monkeypatch.setattr(replicas, "MAX_FILL_PART_BYTES", PART_BYTES)
    monkeypatch.setattr(replicas, "split_copies", record_parts)
    tables = [
        {"name": "item", "num_embeddings": ROW_COUNT, "embedding_dim": WIDTH, "frozen": True},
        {"name": "user", "num_embeddings": 500, "embedding_dim": 3},
    ]
    job, rng = create_job(tmp_path, tables=tables), np.random.default_rng(0)
    with ThreadCluster(job, [1, 2, 1]) as cluster:
        expected = train_reference(job)
        plan = build_plan(cluster.layouts, 3, table_options={"is_replicated": True})
        assert cluster.train(plan) == expected
        assert sum(part_bytes) > 4 * ROW_COUNT * WIDTH
        assert 3 * max(part_bytes) <= PART_BYTES + 3 * 4 * 128  # One copy for each host.
        for host_count in (1, 2, 3, 3):
            plan = draw_plan(rng, cluster.layouts, host_count)
            assert cluster.train(plan) == expected, plan
