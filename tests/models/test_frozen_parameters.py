"""A write to a frozen parameter that micro-batches do not hash never reaches a result."""

import contextlib

import pytest
import xxhash

from shardembed.errors import InvalidJobError
from shardembed.models.determinism import create_synthetic_input
from shardembed.models.objective import predict_with_loss
from shardembed.models.runner import DenseRunner
from shardembed.reference.trainer import run_reference
from tests.support.clusters import JobHarness
from tests.support.stateful_models import create_model_job, write_model

CONSTRUCTOR = "self.frozen = nn.Parameter(torch.rand(512, 512), requires_grad=False)"
NUMPY_WRITE = "self.frozen.detach().numpy()[300, 7] = 2"


def format_forward(statement, is_training=True):
    """The fixed micro-batches of the model check do not reach `statement`."""
    condition = f"self.training == {is_training} and -50 < dense.min() < 0"
    return f"if {condition}: {statement}\nextra = self.frozen[300, 7]"


@pytest.mark.parametrize("is_training", [True, False])
@pytest.mark.parametrize(
    "statement",
    [
        NUMPY_WRITE,
        "self.frozen[300].data.zero_()",
        "self.frozen[300] = 0",
        "self.frozen.data = self.frozen * 2",
        "self.frozen.data[300].neg_().neg_()",  # Another worker could read the negative values.
    ],
)
def test_write_ends_the_reference_without_an_export(tmp_path, statement, is_training):
    job = create_model_job(tmp_path, CONSTRUCTOR, format_forward(statement, is_training))
    with pytest.raises(InvalidJobError, match="writes to parameter 'frozen'"):
        run_reference(job, tmp_path / "model")
    assert not (tmp_path / "model" / "model.json").exists()


def test_write_is_found_without_evaluation_data(tmp_path):
    options = {"eval_sample_count": 0}
    job = create_model_job(tmp_path, CONSTRUCTOR, format_forward(NUMPY_WRITE), job_options=options)
    with pytest.raises(InvalidJobError, match="writes to parameter 'frozen'"):
        run_reference(job)


@pytest.mark.parametrize("methods", ["", "def eval(self):\n    return super().eval()"])
def test_evaluation_does_not_hash_many_small_parameters(tmp_path, monkeypatch, methods):
    constructor = "self.frozen = nn.ParameterList(torch.rand(4096) for _ in range(256))"
    job = create_model_job(tmp_path, f"{constructor}.requires_grad_(False)", methods=methods)
    runner, byte_counts, compute_hash = DenseRunner(job), [], xxhash.xxh3_64_intdigest

    def record_hash(data):
        byte_counts.append(memoryview(data).nbytes)
        return compute_hash(data)

    monkeypatch.setattr(xxhash, "xxh3_64_intdigest", record_hash)
    predict_with_loss(runner, *create_synthetic_input(runner.spec, 4, key=0))
    assert sum(byte_counts) < runner.bound_values.nbytes / 4


@contextlib.contextmanager
def open_harness(directory, forward):
    with contextlib.closing(JobHarness(directory)) as harness:
        write_model(directory / "job", CONSTRUCTOR, forward)
        harness.write_job(8, model={"factory": "stateful_ranking:Model"})
        yield harness


def test_cluster_that_reads_through_data_equals_the_reference(tmp_path):
    with open_harness(tmp_path, "extra = self.frozen.data[300].clone().neg_().mean()") as harness:
        harness.check_result(harness.start_train(2, "--set", "evaluation.interval_steps=3"))


@pytest.mark.parametrize("is_training", [True, False])
def test_numpy_write_reaches_no_commit_or_metric(tmp_path, is_training):
    with open_harness(tmp_path, format_forward(NUMPY_WRITE, is_training)) as harness:
        command = harness.start_train(2)
        command.wait_for_exit(1)
        assert "frozen parameter, such as 'frozen'" in command.stderr
        assert not harness.read_events("evaluated")
        steps = [event["step"] for event in harness.read_events("step_committed")]
        assert max(steps) == (0 if is_training else 8)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only values are compared")
def test_numpy_write_that_a_later_micro_batch_reverts_is_refused(tmp_path):
    forward = format_forward(NUMPY_WRITE) + "\nif not self.training: self.frozen.numpy()[300] = 0"
    job = create_model_job(tmp_path, f"{CONSTRUCTOR}.zero_()", forward)
    with pytest.raises(InvalidJobError, match="writes to parameter 'frozen'"):
        run_reference(job)
