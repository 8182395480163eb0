"""The graph's edges alone order a step: any delay of a task or of the agent gives the same bits."""

import functools
import gc
import os
import random
import time
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed import faults
from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.exchange import relay_parts
from shardembed.exchange.dense import routing as dense_routing
from shardembed.planner.options import divide_range
from shardembed.reference.trainer import ReferenceTrainer
from shardembed.training.hooks import CommitFlags
from shardembed.training.host.host_trainer import HostTrainer
from shardembed.training.optimizer import split_rows
from shardembed.transport.tuning import MeshTuning
from tests.support import host_delays, hosts, task_delays
from tests.support.jobs import create_job, draw_samples
from tests.support.mesh import connect_meshes

PLANS_PER_JOB = 3
SCHEMES = ("pooled", "dedup")
BATCH_SIZE = 48
STEP_COUNT = 20
TABLES = [
    {"name": "user", "num_embeddings": 2000, "embedding_dim": 64},
    {"name": "item", "num_embeddings": 150, "embedding_dim": 64, "feature_names": ["a", "b"]},
    {"name": "tag", "num_embeddings": 9, "embedding_dim": 64, "pooling": "mean"},
]
MODELS = [
    {"name": "mlp"},
    {"name": "dcn_v2", "cross_layer_count": 1, "cross_rank": 4},
    {"name": "deepfm"},
    {"name": "dlrm", "hidden_sizes": [512, 512]},  # Its largest product is deferred.
]


class DelayedHooks(hosts.RecordingHooks):
    def prepare_update(self, row_keys):
        """However late this call is, no row has been written before it was marked."""
        time.sleep(random.Random(int(row_keys.sum())).choice([0, 0, 0, 0.03]))
        for local, contents, is_marked in zip(
            self.store.held_shards, self.contents, self.is_marked, strict=True
        ):
            rows = np.hstack([local.weights, local.state]).view(np.uint32)
            assert ((rows == contents).all(axis=1) | is_marked).all()
        super().prepare_update(row_keys)


def create_job_with_inexact_additions(directory, seed, tables=TABLES):
    """Some steps have much larger sample weights, and every 13th micro-batch has tiny ones."""
    options = {
        "tables": tables,
        "data": {"sample_weight": "weight"},
        "model": MODELS[seed % len(MODELS)],
        "plan": {"early_replies": True},
        "evaluation": {"interval_steps": 7},
        "eval_sample_count": 3 * BATCH_SIZE,
        "training": {
            "batch_size": BATCH_SIZE,
            "micro_batch_size": 4,
            "max_gradient_norm": [None, 0.05, 0.05][seed % 3],
            "exchange_bits": [None, None, 12][seed % 3],
        },
    }
    job, rng = create_job(directory / "schema", **options), np.random.default_rng(seed)
    columns = draw_samples(job, STEP_COUNT * BATCH_SIZE, rng).to_pydict()
    columns["weight"] = np.repeat(rng.choice([1, 1, 1, 1e5], STEP_COUNT), BATCH_SIZE)
    columns["weight"].reshape(-1, 4)[::13] *= 1e-20
    return create_job(directory, train_data=[columns], **options)


def compute_reference(job):
    """Return the digests and the evaluations by step."""
    trainer, evaluations = ReferenceTrainer(job), {}
    digests = {0: trainer.get_digest()}
    for step, batch in enumerate(iterate_batches(job, list_dataset(job, "train"), "train"), 1):
        trainer.run_step(batch)
        digests[step] = trainer.get_digest()
        if step % job.evaluation.interval_steps == 0:
            batches = iterate_batches(job, list_dataset(job, "eval"), "eval")
            evaluations[step] = trainer.evaluate(batches)
    return digests, evaluations


def draw_random_plans(rng, layouts, seed):
    return [hosts.draw_plan(rng, layouts, 3 - i % 3) for i in range(PLANS_PER_JOB)]


def draw_mixed_plans(rng, layouts, seed):
    plans = draw_random_plans(rng, layouts, seed)
    # Without replicas, the updates of column shards can be late.
    return [*plans, hosts.build_plan(layouts, 3, 2, 2, {"scheme": SCHEMES[seed % 2]})]


def draw_grid_plans(rng, layouts, seed):
    """Both grids are incomplete. Of 7 hosts, the last is a relay for no other and owns no row."""
    plans = [replace(hosts.draw_plan(rng, layouts, n), control_route="grid") for n in (5, 7)]
    dense_table = replace(
        plans[1].dense_table,
        position_boundaries=divide_range(layouts[-1].row_count, 6),
        hosts=tuple(rng.permutation(6).tolist()),
    )
    tables = (*plans[1].tables[:-1], dense_table)
    pooled = hosts.build_plan(layouts, 5, 3, 2, {"scheme": "pooled", "route": "grid"})
    return [
        plans[0],
        replace(plans[1], tables=tables, micro_batch_counts=(3, 0, 2, 3, 4, 0, 0)),
        replace(pooled, control_route="grid", round_count=3),
    ]


def use_large_cluster_settings(monkeypatch):
    tuning = MeshTuning(background_bytes=1, min_background_bytes=1)  # One frame at a time.
    monkeypatch.setattr(hosts, "connect_meshes", functools.partial(connect_meshes, tuning=tuning))
    monkeypatch.setattr(split_rows, "MIN_LATE_UPDATE_HOST_COUNT", 1)
    monkeypatch.setattr(split_rows, "HOSTS_PER_STRIPE", 1)
    monkeypatch.setattr(relay_parts, "MIN_PART_BYTES", 1)
    monkeypatch.setattr(dense_routing, "MIN_PART_ROW_COUNT", 1)


CASES = [
    (seed, [3, 4, 2], draw_plans)
    for seed in range(len(MODELS))
    for draw_plans in (draw_random_plans, draw_mixed_plans)
]
# A compiled model, and one in PyTorch with clipping.
CASES += [(seed, [2, 1, 2, 1, 1, 1, 1], draw_grid_plans) for seed in (0, 1)]


def choose_commit_flags(step, _):
    return CommitFlags(requests_commit=step % 10 == 2, requests_local_snapshot=step % 10 == 7)


@pytest.mark.parametrize(("seed", "worker_counts", "draw_plans"), CASES)
def test_delayed_tasks_equal_the_reference(tmp_path, monkeypatch, seed, worker_counts, draw_plans):
    job, rng = create_job_with_inexact_additions(tmp_path, seed), np.random.default_rng(seed)
    expected_digests, expected_evaluations = compute_reference(job)
    evaluations, train = {}, HostTrainer.train

    def train_and_evaluate(trainer, listing, progress):
        def evaluate_model(progress):
            evaluations[progress.step] = trainer.evaluate(list_dataset(job, "eval"))

        return train(trainer, listing, progress, evaluate_model=evaluate_model)

    faults.load_environment_handlers()  # It is cached, so only the workers get the handler.
    monkeypatch.setenv(faults.FAULT_HANDLER_VARIABLE, host_delays.HANDLER_REFERENCE)
    monkeypatch.setenv(task_delays.SEED_VARIABLE, str(seed))
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    monkeypatch.setattr(hosts, "RecordingHooks", DelayedHooks)
    if draw_plans is not draw_random_plans:  # Those keep the defaults of a small cluster.
        use_large_cluster_settings(monkeypatch)
    monkeypatch.setattr(HostTrainer, "train", train_and_evaluate)
    gc.collect()  # The address space holds only 15 arenas, those of earlier tests included.
    with hosts.ThreadCluster(job, worker_counts) as cluster:
        for plan in draw_plans(rng, cluster.layouts, seed):
            evaluations.clear()
            cluster.train(plan, choose_commit_flags)
            assert {3, 8} <= cluster.get_snapshot_digests().keys()
            assert cluster.get_snapshot_digests().items() <= expected_digests.items(), plan
            assert evaluations == expected_evaluations, plan
