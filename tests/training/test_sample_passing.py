"""Micro-batches that pass between hosts in every step give the reference's bits."""

import gc
import os
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from shardembed import faults
from shardembed.training.host.loop import TrainingLoop
from tests.support import host_delays
from tests.support.hosts import ThreadCluster, draw_plan, train_reference
from tests.support.jobs import create_job
from tests.support.sequence_groups import create_group_job, draw_rows

BATCH_SIZE = 83
SAMPLE_COUNT = 12 * BATCH_SIZE + 30
TABLES = [
    {"name": "user", "num_embeddings": 500, "embedding_dim": 64},
    {"name": "constant", "num_embeddings": 1, "embedding_dim": 64},
    {
        "name": "item",
        "num_embeddings": 90,
        "embedding_dim": 64,
        "features": {"item": {"weight_column": "item_weight"}},
    },
]
# The seed of dropout depends on the position of a micro-batch in its step.
FACTORY_SOURCE = """
import torch

class Model(torch.nn.Module):
    def __init__(self, spec):
        super().__init__()
        self.dropout = torch.nn.Dropout(0.5)
        self.head = torch.nn.Linear(spec.padded_width, spec.label_count)

    def forward(self, dense, embeddings):
        return self.head(self.dropout(embeddings.get_padded()))
"""
MODELS = [{"name": "deepfm"}, {"factory": "dropout_model:Model"}]


@pytest.mark.parametrize("seed", range(len(MODELS)))
def test_passed_samples_equal_the_reference(tmp_path, monkeypatch, seed):
    (tmp_path / "dropout_model.py").write_text(FACTORY_SOURCE)
    training = {"batch_size": BATCH_SIZE, "micro_batch_size": 4, "epochs": 3}
    job = create_job(
        tmp_path, tables=TABLES, sample_counts=[SAMPLE_COUNT], model=MODELS[seed], training=training
    )
    check_passed_samples(job, monkeypatch, seed)


def test_sequence_groups_are_passed(tmp_path, monkeypatch):
    overrides = [f"training.batch_size={BATCH_SIZE}", "training.micro_batch_size=4"]
    overrides += ["training.epochs=3", "optimizer.dense.lr=0.1"]
    job = create_group_job(tmp_path, overrides=overrides)
    pq.write_table(pa.Table.from_pylist(draw_rows(SAMPLE_COUNT)), job.data.train)
    check_passed_samples(job, monkeypatch, 0)


def check_passed_samples(job, monkeypatch, seed):
    faults.load_environment_handlers()  # It is cached, so only the workers get the handler.
    monkeypatch.setenv(faults.FAULT_HANDLER_VARIABLE, f"{host_delays.__name__}:report_random_delay")
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    changes, report_step = [], TrainingLoop._report_step

    def record_sample_counts(loop, request, *arguments):
        nodes = (loop._nodes.index.assembled, loop._nodes.index.batch)
        planned, trained = (loop._engine.get_result(node, request.iteration) for node in nodes)
        changes.append(trained.sample_count - planned.sample_count)
        report_step(loop, request, *arguments)

    monkeypatch.setattr(TrainingLoop, "_report_step", record_sample_counts)
    expected, rng = train_reference(job), np.random.default_rng(seed)
    gc.collect()  # The address space holds only 15 arenas, those of earlier tests included.
    with ThreadCluster(job, worker_counts=[2, 1, 1, 1]) as cluster:
        for weights in [(), (3, 0, 2, 2), (1, 1, 1, 0)]:
            plan = replace(draw_plan(rng, cluster.layouts, 4), micro_batch_counts=weights)
            changes.clear()
            assert cluster.train(plan) == expected, plan
            assert np.count_nonzero(changes) > 20
            lookup_counts = [report.lookup_count for report in cluster.hooks[1].reports]
            assert any(lookup_counts) == (weights[1:2] != (0,))
            passed_counts = np.array(
                [[each.passed_lookup_count for each in hooks.reports] for hooks in cluster.hooks]
            )
            assert np.count_nonzero(passed_counts) > 20
            assert not passed_counts.sum(axis=0).any()
