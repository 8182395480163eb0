"""A view or a cache of an untrained tensor never hides the values that a job loads or trains."""

import numpy as np
import pytest

from shardembed.config.loader import load_job
from shardembed.errors import InvalidJobError
from shardembed.export.initialization.torchrec import build_dense_table
from shardembed.models.compilation import selection
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.preflight.description import describe_model
from shardembed.reference.trainer import ReferenceTrainer, run_reference
from tests.support.jobs import allow_repeats
from tests.support.stateful_models import create_model_job

FROZEN = "self.tower = nn.Linear(2, 2).requires_grad_(False)\nself.cache = None"
BUFFER = "self.register_buffer('scale', torch.rand(2))\nself.cache = None"
CACHE = "if self.cache is None: self.cache = {}\nextra = (dense * self.cache).sum(1)"
CLEARING_METHOD = (
    "def train(self, mode=True):\n    self.cache = None\n    return super().train(mode)"
)


@pytest.mark.parametrize(
    ("constructor", "forward", "name"),
    [
        (FROZEN, CACHE.format("self.tower(torch.ones(2))"), "tower.weight"),
        (FROZEN, CACHE.format("self.tower.weight[0]"), "tower.weight"),
        (
            FROZEN + "\nself.view = self.tower.weight.T",
            "extra = dense @ self.view[0]",
            "tower.weight",
        ),
        (BUFFER, CACHE.format("1 / self.scale"), "scale"),
        (BUFFER + "\nself.view = self.scale[:1]", "extra = dense[:, 0] * self.view", "scale"),
    ],
)
def test_only_other_loaded_values_are_refused(tmp_path, constructor, forward, name):
    job = create_model_job(tmp_path, constructor, forward)
    run_reference(job, tmp_path / "model")
    overrides = ["warm_start.path=model", *allow_repeats()]
    ReferenceTrainer(load_job(tmp_path / "job.toml", overrides))
    with pytest.raises(InvalidJobError, match=f"initial value of '{name}', but the warm start"):
        ReferenceTrainer(load_job(tmp_path / "job.toml", [*overrides, "seed=9"]))
    runner = DenseRunner(job)
    arrays = {name: np.ones(runner.module.state_dict()[name].shape, np.float32)}
    with pytest.raises(InvalidJobError, match=f"initial value of '{name}', but the checkpoint"):
        build_dense_table(runner, arrays)


def test_cache_that_each_evaluation_fills_again_is_accepted(tmp_path):
    forward = "if self.training: self.cache = None\n" + CACHE.format("self.tower(torch.ones(2))")
    job = create_model_job(tmp_path, FROZEN, forward, methods=CLEARING_METHOD)
    assert not describe_model(DenseRunner(job)).layout.retained_hashes


def test_frozen_cache_that_train_clears_has_the_loaded_values(tmp_path, monkeypatch, capsys):
    digests, expression = [], "self.tower(torch.ones(2))"
    for forward in (f"extra = (dense * {expression}).sum(1)", CACHE.format(expression)):
        (directory := tmp_path / str(len(digests))).mkdir()
        job = create_model_job(directory, FROZEN, forward, methods=CLEARING_METHOD)
        run_reference(job, directory / "model")
        overrides = ["warm_start.path=model", "seed=9", *allow_repeats()]
        digests.append(run_reference(load_job(directory / "job.toml", overrides))["model_digest"])
    assert digests[0] == digests[1]
    with pytest.raises(InvalidJobError, match=r"initial value of 'tower\."):
        compiled_job = load_job(directory / "job.toml", [*overrides, "model.execution=compiled"])
        describe_model(DenseRunner(compiled_job)).layout.check_retained_values(
            (runner := DenseRunner(job)).get_initial_values(), runner.layout.tensors, "the test"
        )
    monkeypatch.setattr(selection, "MIN_COMPILED_SAMPLE_COUNT", 0)
    monkeypatch.setattr(selection, "MIN_COMPILED_OPERATION_COUNT", 0)
    large_job = load_job(directory / "job.toml", [*overrides, "model.execution=auto"])
    assert run_reference(large_job)["model_digest"] == digests[0]
    assert "not compiled, because it caches a result of 'tower." in capsys.readouterr().err


@pytest.mark.parametrize("condition", ["1", "(dense.min() < 0)"])
def test_cache_of_a_changing_buffer_is_refused(tmp_path, condition):
    """The fixed micro-batches have no negative value."""
    forward = CACHE.format("1 / self.scale") + f"\nif self.training: self.scale += {condition}"
    with pytest.raises(InvalidJobError, match="initial value of 'scale', but training changes it"):
        run_reference(create_model_job(tmp_path, BUFFER, forward))


FIRST_PASS = "if self.cache is None:\n    self.cache = 1\n    {}\nif self.training: self.scale += 1"
CACHED_PROPERTY = "@functools.cached_property\ndef inverse(self): return 1 / self.scale"


def test_read_for_a_first_message_is_no_cache(tmp_path):
    statements = (
        "logging.warning('%.3f %s', self.scale.mean().item(), self.scale); print(self.scale); "
        "largest = float(self.scale.max()); print(f'{largest} {self.scale[0]:.3f}')"
    )
    forward, model = FIRST_PASS.format(statements), {"execution": "eager"}
    job = create_model_job(tmp_path, BUFFER, forward, "import logging", model=model)
    assert not describe_model(DenseRunner(job)).layout.retained_hashes


@pytest.mark.parametrize(
    "forward",
    [
        FIRST_PASS.format("value = self.scale.sum().item(); print(value); self.cache = value"),
        FIRST_PASS.format("print(self.inverse)") + "\nextra = dense @ self.inverse",
    ],
)
def test_printed_cache_is_refused(tmp_path, forward):
    job = create_model_job(tmp_path, BUFFER, forward, methods=CACHED_PROPERTY)
    with pytest.raises(InvalidJobError, match="initial value of 'scale', but training changes it"):
        describe_model(DenseRunner(job))


def test_cache_of_a_trained_weight_between_steps_is_refused(tmp_path):
    forward = CACHE.format("self.head.weight[0, :2].detach() * 2")
    job = create_model_job(tmp_path, "self.cache = None", forward, methods=CLEARING_METHOD)
    with pytest.raises(InvalidJobError, match="hidden state: attribute 'cache'"):
        describe_model(DenseRunner(job))
