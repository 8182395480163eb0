"""`model.precision = "bfloat16"` changes the updates slightly, and alike on every cluster."""

import gc

import numpy as np
import pytest

from shardembed.errors import InvalidJobError
from shardembed.models.compilation import program_check
from shardembed.models.kernels.tiles import HAS_BFLOAT16
from shardembed.models.products import gradients
from shardembed.reference.trainer import run_reference
from tests.models.compilation import test_updates
from tests.support.compiled_jobs import create_ranker_job
from tests.support.hosts import ThreadCluster, draw_plan, train_reference
from tests.support.jobs import create_job

requires_bfloat16 = pytest.mark.skipif(not HAS_BFLOAT16, reason="No AVX512-BF16")
BFLOAT16 = {"precision": "bfloat16"}


@requires_bfloat16
def test_updates_are_close_to_those_of_float32(tmp_path, monkeypatch):
    """The job is too small for "auto" to compile it in float32."""
    for name in ("TOLERANCE", "BFLOAT16_TOLERANCE"):  # The launch's comparison does not round.
        monkeypatch.setattr(program_check, name, 1e-3)
    jobs = [
        create_ranker_job(tmp_path, "GatedSequentialUnit", None, 17, "auto", precision=each)
        for each in ("bfloat16", "float32")
    ]
    (rounded, initial), (plain, _) = map(test_updates.train_reference, jobs)
    updates = [
        np.concatenate([(values - initial[name]).ravel() for name, values in model.items()])
        for model in map(test_updates.read_model, (rounded, plain))
    ]
    assert 1e-4 < np.linalg.norm(updates[0] - updates[1]) / np.linalg.norm(updates[1]) < 0.05


@pytest.mark.parametrize(
    ("precision", "micro_batch_size"),
    [("float32", 300), ("float32", 30), pytest.param("bfloat16", 75, marks=requires_bfloat16)],
)
def test_deferred_gradients_have_the_bits_of_the_reference(tmp_path, precision, micro_batch_size):
    """Some micro-batches exceed the limit of stored operands or one chain, or are partial."""
    model = {"name": "dcn_v2", "cross_rank": 260, "cross_layer_count": 1, "hidden_sizes": [270]}
    job = create_job(
        tmp_path,
        tables=[{"name": name, "num_embeddings": 50, "embedding_dim": 260} for name in "ab"],
        sample_counts=[1600],
        training={"batch_size": 900, "micro_batch_size": micro_batch_size},
        model=model | {"execution": "compiled", "precision": precision},
        optimizer={"dense": {"name": "adam", "lr": 0.001}},
    )
    rng = np.random.default_rng(0)
    gc.collect()  # The address space holds only 15 arenas, those of earlier tests included.
    with ThreadCluster(job, worker_counts=[1, 3]) as cluster:
        expected = train_reference(job)
        for host_count in (1, 2):
            assert cluster.train(draw_plan(rng, cluster.layouts, host_count)) == expected


@pytest.mark.parametrize(
    ("model", "training"),
    [
        ({"name": "deepfm"}, {}),
        ({"name": "dlrm", "execution": "traced"}, {}),
        ({"name": "dlrm"}, {"portable_arithmetic": True}),
    ],
)
def test_job_that_cannot_use_bfloat16_is_refused(tmp_path, model, training):
    with pytest.raises(InvalidJobError, match='`precision = "float32"`'):
        create_job(tmp_path, model=model | BFLOAT16, training=training)


def test_host_without_the_instructions_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(gradients, "HAS_BFLOAT16", False)
    with pytest.raises(InvalidJobError, match="AVX512-BF16"):
        run_reference(create_ranker_job(tmp_path, "TwoTowers", **BFLOAT16))
