"""Which jobs are compiled, and what a program does with unusual micro-batches."""

import numpy as np
import pytest

from shardembed.config.loader import load_job
from shardembed.data.batch import concatenate_batches
from shardembed.data.reading.invalid_rows import create_placeholder
from shardembed.errors import InvalidJobError, NumericError
from shardembed.models.checks.determinism import create_synthetic_input, draw_synthetic_input
from shardembed.models.compilation import selection
from shardembed.reference.trainer import ReferenceTrainer
from tests.support.compiled_jobs import MICRO_BATCH_SIZE, create_ranker_job
from tests.support.jobs import write_job


def test_only_a_large_input_is_compiled(tmp_path, monkeypatch):
    job = create_ranker_job(tmp_path, "NoParameters", execution="auto")
    long_job = load_job(tmp_path / "job.toml", ["training.epochs=1000000000"])
    assert ReferenceTrainer(job, sample_count=10**11).runner.program
    monkeypatch.setenv("CXX", "missing-compiler")
    assert not ReferenceTrainer(long_job, sample_count=10**6).runner.program


@pytest.mark.parametrize("options", [{"name": "deepfm"}, {"name": "dlrm", "execution": "traced"}])
def test_other_models_need_no_compiler(tmp_path, monkeypatch, options):
    monkeypatch.setenv("CXX", "missing-compiler")
    job = load_job(write_job(tmp_path, model=options))
    assert not ReferenceTrainer(job, sample_count=10**15).runner.program


def test_uncompilable_model_is_traced_unless_the_job_requires_compilation(tmp_path, capsys):
    job = create_ranker_job(tmp_path, "PackedRecurrence", max_length=None)
    with pytest.raises(InvalidJobError, match=r'cannot be compiled.*`execution = "traced"`'):
        ReferenceTrainer(job)
    job = load_job(tmp_path / "job.toml", ["model.execution=auto"])
    assert not ReferenceTrainer(job, sample_count=10**11).runner.program
    assert "is not compiled" in capsys.readouterr().err


def test_program_with_other_gradients_is_refused(tmp_path, monkeypatch):
    from shardembed.models.programs import execution

    multiply = execution.multiply
    monkeypatch.setattr(execution, "multiply", lambda *x, **y: 1.1 * multiply(*x, **y))
    with pytest.raises(InvalidJobError, match="differs from that of eager execution"):
        ReferenceTrainer(create_ranker_job(tmp_path, "ReplacedBuffer"))


def test_failed_compiler_does_not_select_other_bits(tmp_path, monkeypatch):
    monkeypatch.setattr(selection, "compute_key", lambda *_: "never stored")
    monkeypatch.setenv("CXX", "false")
    job = create_ranker_job(tmp_path, "NoParameters", execution="auto")
    with pytest.raises(InvalidJobError, match=r'false.*`execution = "traced"`'):
        ReferenceTrainer(job, sample_count=10**11)


def test_failed_assertion_is_raised_by_the_code(tmp_path):
    runner = ReferenceTrainer(create_ranker_job(tmp_path, "TargetAttention", None, 20)).runner
    batch, vectors = create_synthetic_input(runner.spec, MICRO_BATCH_SIZE, 0)
    vectors[-1] = np.inf
    with pytest.raises(InvalidJobError, match=r"AssertionError.*architectures.py, line"):
        runner.train_micro_batch(batch, vectors, 0, 0)


def test_index_out_of_range_is_raised_by_the_code(tmp_path):
    runner = ReferenceTrainer(create_ranker_job(tmp_path, "BucketedFeatures")).runner
    lengths = np.full((3, MICRO_BATCH_SIZE), 4)
    lengths[0, 3] = 100
    with pytest.raises(InvalidJobError, match=r"IndexError.*architectures.py, line"):
        runner.train_micro_batch(*draw_synthetic_input(runner.spec, lengths, 0, 1), 0, 0)


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
def test_non_finite_logit_ends_the_job(tmp_path, value):
    trainer = ReferenceTrainer(create_ranker_job(tmp_path, "NoParameters"))
    batch, _ = create_synthetic_input(trainer.runner.spec, MICRO_BATCH_SIZE, 0)
    batch.dense[0, 0] = value
    with pytest.raises(NumericError, match="NaN"):
        trainer.run_step(batch)


@pytest.mark.parametrize("name", ["TargetAttention", "BatchNormalization"])
def test_skipped_rows_change_no_gradient(tmp_path, name):
    arguments = (None, 20) if name == "TargetAttention" else ("compute_focal_loss",)
    runner = ReferenceTrainer(job := create_ranker_job(tmp_path, name, *arguments)).runner
    runner.mixes_samples = name == "BatchNormalization"
    batch, vectors = create_synthetic_input(runner.spec, MICRO_BATCH_SIZE - 2, 0)
    expected = runner.train_micro_batch(batch, vectors, 0, 0).vector_gradients.copy()
    placeholder = create_placeholder(job)._replace(sequence_masks=None)
    padded = concatenate_batches([placeholder, batch, placeholder])
    for result in runner.train_micro_batches([(padded, vectors.copy()), (padded, vectors)], 0, 0):
        np.testing.assert_allclose(result.vector_gradients, expected, atol=1e-6)


def test_length_outside_the_assumed_range_runs_the_code(tmp_path):
    runner = ReferenceTrainer(create_ranker_job(tmp_path, "TrimmedAttention", None, 20)).runner
    inputs = draw_synthetic_input(runner.spec, np.ones((3, MICRO_BATCH_SIZE), int), 0, 1)
    gradients = runner.train_micro_batch(*inputs, 0, 0).vector_gradients.copy()
    runner.program = None
    assert np.array_equal(gradients, runner.train_micro_batch(*inputs, 0, 0).vector_gradients)
