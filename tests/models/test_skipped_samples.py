"""A skipped row has no effect on a model that mixes samples, keeps buffers or rejects zeros."""

import numpy as np
import pyarrow as pa
import pytest
import torch
from msgspec.structs import replace

import shardembed
from shardembed.config.job import ExportConfig, GateMetric
from shardembed.data.batch import concatenate_batches
from shardembed.data.reading.invalid_rows import create_placeholder
from shardembed.models.compiled import compute_gradient_values
from shardembed.models.evaluation.metric_functions import predict_with_metrics
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.preflight.description import describe_model
from shardembed.reference.trainer import run_reference
from tests.support.hosts import ThreadCluster, build_plan
from tests.support.models import draw_micro_batch
from tests.support.stateful_models import create_model_job

BATCH_NORM = ("self.norm = nn.BatchNorm1d(2)", "dense = self.norm(dense)")
IN_BATCH_LOSS = "def compute_loss(outputs, labels): return -outputs['label'].log_softmax(0)"


def list_results(runner, batch, vectors):
    vectors = vectors.copy()
    result = runner.train_micro_batch(batch, vectors, 0, 0, vectors)
    gradients = [compute_gradient_values(each).tolist() for each in result.dense_gradients]
    return [result.loss_sum, vectors.tolist(), gradients]


@pytest.mark.parametrize(
    ("statements", "model"),
    [
        (BATCH_NORM, {}),
        (("self.norm = nn.BatchNorm1d(2, track_running_stats=False)", BATCH_NORM[1]), {}),
        (
            ("self.register_buffer('mean', torch.zeros(2))", "self.mean.lerp_(dense.mean(0), 0.1)"),
            {},
        ),
        (("", "dense = dense.abs().log()"), {}),
        (("", "assert dense.all()"), {}),
        (("", "", IN_BATCH_LOSS), {"loss": "stateful_ranking:compute_loss", "raw_outputs": []}),
        (
            ("", "", IN_BATCH_LOSS),
            {
                "loss": "stateful_ranking:compute_loss",
                "raw_outputs": [],
                "factory": None,
                "name": "mlp",
            },
        ),
    ],
)
def test_placeholders_change_no_result(tmp_path, statements, model):
    export = ExportConfig(gate_metrics=(GateMetric(function=model["loss"]),) if model else ())
    runner = DenseRunner(
        replace(create_model_job(tmp_path, *statements, model=model), export=export)
    )
    describe_model(runner)
    batch, vectors = draw_micro_batch(runner, 6)
    batch = batch._replace(id_weights=batch.id_weights[:0])
    placeholder = create_placeholder(runner.job)
    padded = concatenate_batches([placeholder, batch, placeholder])
    assert list_results(runner, padded, vectors) == list_results(runner, batch, vectors)
    outputs = predict_with_metrics(runner, padded, vectors)
    assert np.isfinite(outputs).all()
    np.testing.assert_array_equal(outputs[1:-1], predict_with_metrics(runner, batch, vectors))
    assert list_results(runner, placeholder, vectors[:0]) == [0, [], []]
    assert np.isfinite(predict_with_metrics(runner, placeholder, vectors[:0])).all()


def test_running_statistics_are_those_of_the_valid_rows(tmp_path):
    rng = np.random.default_rng(0)
    dense, is_invalid = rng.normal(100, 1, (160, 2)).astype(np.float32), np.arange(160) % 7 == 0
    columns = {"dense_0": dense[:, 0], "dense_1": dense[:, 1], "item": rng.integers(9, size=160)}
    options = {
        "tables": [{"name": "item", "num_embeddings": 9, "embedding_dim": 4}],
        "train_data": [columns | {"label": pa.array(np.arange(160) % 2, mask=is_invalid)}],
        "data": {"max_invalid_rows": 100},
        "training": {"batch_size": 16, "micro_batch_size": 16},
        "eval_sample_count": 0,
    }
    job = create_model_job(tmp_path, *BATCH_NORM, job_options=options)
    digest = run_reference(job, tmp_path / "model")["model_digest"]
    expected = torch.nn.BatchNorm1d(2)
    for rows in np.split(np.arange(160), 10):
        expected(torch.tensor(dense[rows[~is_invalid[rows]]]))
    actual = shardembed.load_model(tmp_path / "model").dense_module.norm
    torch.testing.assert_close(actual.state_dict()["running_var"], expected.running_var)
    torch.testing.assert_close(actual.state_dict()["running_mean"], expected.running_mean)
    with ThreadCluster(job, [1, 1]) as cluster:
        assert cluster.train(build_plan(cluster.layouts, 2))[0] == digest


def test_micro_batch_without_valid_rows_does_not_slow_a_step_counter(tmp_path):
    positions = np.arange(160)
    # Step i has i % 4 micro-batches without a valid row.
    is_invalid = positions % 16 < positions // 16 % 4 * 4
    columns = {"dense_0": positions / 160, "dense_1": positions / 80, "item": positions % 9}
    options = {
        "tables": [{"name": "item", "num_embeddings": 9, "embedding_dim": 4}],
        "train_data": [columns | {"label": pa.array(positions % 2, mask=is_invalid)}],
        "data": {"max_invalid_rows": 100},
        "training": {"batch_size": 16, "micro_batch_size": 4},
        "eval_sample_count": 0,
    }
    statements = "self.register_buffer('count', torch.tensor(0))", "self.count += self.training"
    job = create_model_job(tmp_path, *statements, job_options=options)
    digest = run_reference(job, tmp_path / "model")["model_digest"]
    assert shardembed.load_model(tmp_path / "model").dense_module.count == 10
    with ThreadCluster(job, [1, 1]) as cluster:
        assert cluster.train(build_plan(cluster.layouts, 2))[0] == digest
