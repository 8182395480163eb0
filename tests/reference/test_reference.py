import json
import subprocess
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import torch

from shardembed.config.loader import load_job
from shardembed.config.progress import TrainingProgress
from shardembed.data.decoding.decode import decode_table
from shardembed.errors import InvalidJobError, NumericError
from shardembed.export.inference.model import load_model
from shardembed.reference.trainer import ReferenceTrainer, run_reference
from tests.support.jobs import allow_repeats, create_job, draw_samples, write_job
from tests.support.models import get_tensor

NORMALIZED_MODEL = {"factory": "tests.support.models:NormalizedModel"}


def create_single_table_trainer(directory, table=None, **options):
    tables = [{"name": "item", "num_embeddings": 10, "embedding_dim": 4} | (table or {})]
    return ReferenceTrainer(create_job(directory, tables=tables, dense_feature_count=0, **options))


def decode_bags(trainer, bags):
    columns = {"item": pa.array(bags, pa.list_(pa.int64())), "label": [1] * len(bags)}
    return decode_table(trainer.job, pa.table(columns))


def test_model_learns_and_summary_is_repeatable(tmp_path):
    job = create_job(tmp_path, sample_counts=(3000, 0, 1, 7), eval_sample_count=500)
    steps = []
    summary = run_reference(job, on_step=lambda trainer: steps.append(trainer.progress.step))
    assert steps == list(range(1, 95))
    assert (summary["committed_samples"], summary["eval_sample_count"]) == (3008, 500)
    assert summary["eval_auc"] > 0.75 and summary["stop_reason"] == "completed"
    assert run_reference(job)["model_digest"] == summary["model_digest"]


@pytest.mark.parametrize("position", [0, 100, 149])
def test_dropping_or_doubling_a_sample_changes_the_digest(tmp_path, position):
    samples = draw_samples(create_job(tmp_path / "schema"), 150, np.random.default_rng(0))
    digests = set()
    for count in (0, 1, 2):
        indices = [*range(position), *[position] * count, *range(position + 1, 150)]
        job = create_job(tmp_path / str(count), train_data=[samples.take(indices)])
        digests.add(run_reference(job)["model_digest"])
    assert len(digests) == 3


@pytest.mark.parametrize("name", ["deepfm", "mlp", "dlrm", "dcn_v2"])
def test_unnormalized_dense_features_train(tmp_path, name):
    job = create_job(tmp_path, dense_scale=1e4, model={"name": name}, training={"epochs": 5})
    summary = run_reference(job)
    assert summary["committed_step"] == 40 and np.isfinite(summary["train_loss"])


def test_stored_exponents_of_earlier_releases_have_no_effect(tmp_path):
    job = create_job(tmp_path, model=NORMALIZED_MODEL)
    batch = decode_table(job, draw_samples(job, 32, np.random.default_rng(0)))
    results = set()
    for exponent in ((), (-90,), (20,)):
        trainer = ReferenceTrainer(job)
        exponents = exponent * (1 + len(trainer.runner.layout.tensors))
        trainer.progress = TrainingProgress(gradient_exponents=exponents, exponent_limits=exponents)
        trainer.run_step(batch)
        results.add((trainer.get_digest(), trainer.progress))
    assert len(results) == 1


def test_divergence_names_the_step(tmp_path):
    optimizer = {"dense": {"name": "sgd", "lr": 1e30}}
    with pytest.raises(NumericError, match=r"step 1\b"):
        run_reference(create_job(tmp_path, optimizer=optimizer))


def test_four_billion_rows_allocate_only_touched_rows(tmp_path):
    table = {"num_embeddings": 4 * 10**9, "embedding_dim": 128}
    trainer = create_single_table_trainer(tmp_path, table)
    rows = np.array([4 * 10**9 - 1, 2**31, 0])
    before = trainer.tables[0].read_rows(rows)
    trainer.run_step(decode_bags(trainer, [[rows[0]], [rows[1]]]))
    assert (trainer.tables[0].read_rows(rows) != before).any(axis=1).tolist() == [True, True, False]
    assert trainer.tables[0].weights.nbytes < 2**20


@pytest.mark.parametrize(
    ("pooling", "expected"), [("sum", [0, 2, 0, 2, 6]), ("mean", [0, 2, 0, 2, 2])]
)
def test_empty_and_null_bags_pool_to_zeros(tmp_path, pooling, expected):
    table = {"pooling": pooling, "initializer": "constant", "initializer_scale": 2.0}
    trainer = create_single_table_trainer(tmp_path, table, model={"hidden_sizes": []})
    trainer.dense_values[:] = 0
    get_tensor(trainer.runner, "mlp.0.weight").write(trainer.dense_values, np.eye(1, 4))
    batch = decode_bags(trainer, [[], [1], None, [None, 2], [0, 9, 9]])
    assert trainer.predict_logits(batch)[:, 0].tolist() == expected
    trainer.run_step(batch)
    trainer.run_step(decode_bags(trainer, [[], None]))
    assert np.isfinite(trainer.dense_values).all()


def test_duplicate_ids_are_summed_and_adagrad_steps_once(tmp_path):
    table = {"initializer": "constant", "initializer_scale": 0.0}
    options = {"model": {"hidden_sizes": []}, "training": {"micro_batch_size": 1}}
    trainer = create_single_table_trainer(tmp_path, table, **options)
    trainer.dense_values[:] = 0
    get_tensor(trainer.runner, "mlp.0.weight").write(trainer.dense_values, np.ones((1, 4)))
    trainer.run_step(decode_bags(trainer, [[0, 1, 1, 3, 3], [0, 1, 2, 2, 3]]))
    chunk = trainer.tables[0].get_chunk()
    gradients = -0.5 * np.array([2, 3, 2, 3]) / 2
    assert chunk.state[np.argsort(chunk.row_ids), 0].tolist() == (gradients**2).tolist()
    np.testing.assert_allclose(chunk.weights, 0.05, rtol=1e-6)


def test_last_batch_of_one_sample_is_averaged_over_that_sample(tmp_path):
    optimizer = {"dense": {"name": "sgd", "lr": 1.0}}
    trainer = create_single_table_trainer(tmp_path, model={"hidden_sizes": []}, optimizer=optimizer)
    trainer.dense_values[:] = 0
    trainer.run_step(decode_bags(trainer, [[1]]))
    assert get_tensor(trainer.runner, "mlp.0.bias").read(trainer.dense_values) == 0.5
    assert trainer.progress.train_loss == pytest.approx(np.log(2), abs=1e-6)


def test_buffers_become_the_mean_over_micro_batches(tmp_path):
    job = create_job(tmp_path, model=NORMALIZED_MODEL)
    trainer, means = ReferenceTrainer(job), []
    batch = decode_table(job, draw_samples(job, 32, np.random.default_rng(0)))
    trainer.runner.module.first.register_forward_hook(
        lambda module, inputs, output: means.append(output.detach().mean(0))
    )
    trainer.run_step(batch)
    mean, count = (
        get_tensor(trainer.runner, f"normalization.{name}").read(trainer.dense_values)
        for name in ("running_mean", "num_batches_tracked")
    )
    np.testing.assert_allclose(mean, 0.1 * torch.stack(means[-4:]).mean(0), atol=1e-7)
    assert count == 1


@pytest.mark.parametrize("factory", ["NormalizedModel", "MixedTensorsModel"])
def test_export_predicts_as_the_trainer_does(tmp_path, factory):
    model = {"factory": f"tests.support.models:{factory}"}
    job, trainers = create_job(tmp_path, model=model, sample_counts=(65,)), []
    run_reference(job, tmp_path / "model", trainers.append)
    samples = pq.read_table(tmp_path / "eval")
    expected = torch.tensor(trainers[-1].predict_logits(decode_table(job, samples))).sigmoid()
    actual = load_model(str(tmp_path / "model")).predict(samples)
    np.testing.assert_allclose(actual, expected[:, 0], rtol=1e-5)


@pytest.mark.parametrize("optimizer", ["rowwise_adagrad", "adam"])
def test_warm_start_continues_with_the_optimizer_state(tmp_path, optimizer):
    path = write_job(tmp_path, optimizer={"sparse": {"name": optimizer}})
    first = run_reference(load_job(path), tmp_path / "model")
    warm_start = f"warm_start.path={tmp_path / 'model'}"
    loaded = run_reference(load_job(path, [warm_start, "training.max_steps=0"]))
    assert (loaded["model_digest"], loaded["stop_reason"]) == (first["model_digest"], "max_steps")
    continued = run_reference(load_job(path, [warm_start, *allow_repeats()]))
    uninterrupted = run_reference(load_job(path, ["training.epochs=2"]))
    assert continued["model_digest"] == uninterrupted["model_digest"]


def test_portable_arithmetic_is_applied_or_refused(tmp_path):
    training = {"portable_arithmetic": True}
    path = write_job(tmp_path, model={"name": "dcn_v2"}, training=training, eval_sample_count=0)
    with pytest.raises(InvalidJobError, match="MKL_CBWR=COMPATIBLE"):
        run_reference(load_job(path))
    script = (
        "import sys, json; from shardembed.config.loader import load_job;"
        "from shardembed.reference.trainer import run_reference;"
        "summary = run_reference(load_job(sys.argv[1])); import torch;"
        "print(json.dumps([summary['committed_step'], torch.backends.cpu.get_cpu_capability()]))"
    )
    step, capability = json.loads(subprocess.check_output([sys.executable, "-c", script, path]))
    assert step == 8 and capability != "AVX512"
