"""Models with hooks, buffers and constants train as in plain PyTorch, or are not compiled."""

import os
import random

import numpy as np
import pytest
import torch

from shardembed.config.loader import load_job
from shardembed.errors import InvalidJobError
from shardembed.models.checks.determinism import draw_synthetic_input
from shardembed.models.compilation import selection
from shardembed.models.compilation.program_check import EXAMPLE_KIND, create_input
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.programs import execution
from shardembed.reference.trainer import ReferenceTrainer, run_reference
from shardembed.system.forks import call_in_fork
from tests.models.compilation.test_updates import check_float64_updates
from tests.support.compiled_jobs import MICRO_BATCH_SIZE, get_job_options
from tests.support.jobs import allow_repeats
from tests.support.model_changes import change_setting
from tests.support.stateful_models import create_model_job

DEFINITIONS = """
import collections
SETTING = read_setting()
def fade_out(step, gradient): return gradient * (1 - step / 3).clamp(min=0)
def record_norm(norm, gradient): norm.add_(gradient.norm())
"""
LAYER = "self.layer = nn.Linear(2, 1)"
# The statements of the constructor and of the forward pass. Fixed inputs hide most of the effects.
COMPILED_PARTS = [
    (
        "self.register_buffer('step', torch.zeros(()))\nself.wide = nn.Linear(2, 1)\n"
        "self.wide.weight.register_hook(functools.partial(fade_out, self.step))",
        "if self.training: self.step += 1\nextra = extra + self.wide(dense)[:, 0]",
    ),
    (
        "self.register_buffer('norm', torch.zeros(()))\n"
        "self.head.bias.register_hook(functools.partial(record_norm, self.norm))",
        "extra = extra + self.norm / 100",
    ),
    (
        "self.register_buffer('mean', torch.zeros(2))",
        "if self.training: self.mean.data += 0.1 * (dense.mean(0) + 1 - self.mean)\n"
        "extra = extra + self.mean.sum()",
    ),
    (
        "self.buckets = nn.Embedding(8, 1)",
        "extra = extra + self.buckets((dense[:, 0].abs() // 0.5).long().clamp(max=7))[:, 0]",
    ),
    (
        "",
        "weights = torch.FloatTensor([1, SETTING]).clamp_(min=0.05)\n"
        "extra = extra + weights[(dense[:, 1] > 1).long()]",
    ),
    (
        "",
        "shifts = torch.tensor(collections.UserList([0.0, SETTING]) if self.training else [0, 0])\n"
        "extra = extra + shifts[(dense[:, 0] < 0).long()]",
    ),
    (
        "self.frozen = nn.Linear(2, 1).requires_grad_(False)",
        "extra = extra + self.frozen(dense)[:, 0]",
    ),
    (
        "self.clipped = nn.Linear(2, 1)",
        "hidden = self.clipped(dense)[:, 0]\nextra = extra + hidden\n"
        "if hidden.requires_grad: hidden.register_hook(lambda x: x.clamp(-0.3, 0.3))",
    ),
    (
        "self.tower = nn.Sequential(nn.Linear(2, 3), nn.Mish(), nn.Linear(3, 1))",
        "extra = extra + self.tower(dense)[:, 0]",
    ),
    (
        "self.normalization = nn.BatchNorm1d(2)",
        "extra = extra + self.normalization(dense)[:, 1] * (SETTING if self.training else 1)",
    ),
    (
        "self.anchor = nn.Linear(2, 2)",
        "if self.training: extra = extra + nn.functional.triplet_margin_with_distance_loss("
        "self.anchor(dense), dense, -dense, "
        "distance_function=lambda x, y: (x - y).abs().sum(1) * SETTING, "
        "reduction='none') / 10",
    ),
]
SEED_COUNT = 3
ACCUMULATOR = "self.node = self.head.bias.view(-1).grad_fn.next_functions[0][0]\n"
UNCOMPILABLE_PARTS = [
    ("", "dense.data = dense.data.clamp(-2, 2)", "assigns to `data`"),
    (
        "self.register_buffer('mean', torch.zeros(2))",
        "if self.training: self.mean.data = 0.999 * self.mean + 0.001 * dense.mean(0)",
        "assigns to `data`",
    ),
    (
        "def clip(parameter): parameter.grad.clamp_(-50, 50)\n"
        "self.head.bias.register_post_accumulate_grad_hook(clip)",
        "",
        "reads `grad`",
    ),
    (
        ACCUMULATOR + "self.node.register_prehook(lambda x: (x[0].clamp(-50, 50),))",
        "",
        "hook that calls `clamp`",
    ),
    (LAYER, "if self.training: (1e-6 * self.layer(dense).sum()).backward()", "calls `backward`"),
    (
        "",
        "if self.training: torch.manual_seed(1); extra = 1e-6 * torch.randn_like(dense)[:, 0]",
        "state of a random generator",
    ),
    (
        "self.rows = nn.Embedding(2, 1, sparse=True)",
        "extra = self.rows((dense[:, 0] > 0).long())[:, 0]",
        "sparse",
    ),
]


def create_job(directory, constructor, forward, execution="compiled", setting=0.5, **options):
    job_options = get_job_options("", **options)
    del job_options["model"]
    arguments = (directory, constructor, forward, DEFINITIONS)
    return create_model_job(
        *arguments, setting=setting, model={"execution": execution}, job_options=job_options
    )


def check_updates(job):
    module = DenseRunner(job).module
    for tensor in module.state_dict(keep_vars=True).values():  # Hooks keep their tensors.
        tensor.data = tensor.data.double() if tensor.is_floating_point() else tensor.data.clone()
    check_float64_updates(job, module, None, 4)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_updates_equal_those_of_pytorch_also_after_a_warm_start(tmp_path, seed):
    """Each part is in one of the models. The second night has the first one's cached program."""
    parts = random.Random(0).sample(COMPILED_PARTS, len(COMPILED_PARTS))[seed::SEED_COUNT]
    job = create_job(tmp_path, *map("\n".join, zip(*parts, strict=True)))
    check_updates(job)
    run_reference(job, tmp_path / "first")
    overrides = ["warm_start.path=first", "seed=9", *allow_repeats()]
    with pytest.MonkeyPatch.context() as patch:
        patch.setitem(os.environ, "CXX", "missing-compiler")
        check_updates(load_job(tmp_path / "job.toml", overrides))


@pytest.mark.parametrize(("constructor", "forward", "reason"), UNCOMPILABLE_PARTS)
def test_effect_that_a_capture_lacks_is_not_compiled(tmp_path, constructor, forward, reason):
    with pytest.raises(InvalidJobError, match=f"cannot be compiled: .*{reason}"):
        ReferenceTrainer(create_job(tmp_path, constructor, forward))
    job = load_job(tmp_path / "job.toml", ["model.execution=auto"])
    assert not ReferenceTrainer(job, sample_count=10**11).runner.program


def compute_key(job):
    runner = DenseRunner(job)
    runner.module.eval()  # As after the checks.
    return call_in_fork(
        selection.compute_key, runner, runner.layout, create_input(runner, EXAMPLE_KIND)
    )


@pytest.mark.parametrize(
    ("constructor", "forward"),
    [
        *(each for each in COMPILED_PARTS if "SETTING" in each[1]),
        (LAYER, "extra = self.layer(dense).sum(1)\nif SETTING > 1: extra.detach_()"),
        ("", "if self.training: extra = nn.functional.dropout(dense, SETTING / 4)[:, 0]"),
        ("", "if self.training and len(dense) > 1000 * SETTING: extra = 1"),
    ],
)
def test_key_covers_each_value_of_the_program(tmp_path, constructor, forward):
    job = create_job(tmp_path, constructor, forward)
    key = compute_key(job)
    assert key == compute_key(load_job(tmp_path / "job.toml", ["seed=9"]))
    change_setting(tmp_path, 2)
    assert key != compute_key(job)


def test_key_covers_the_tables_and_the_requests(tmp_path):
    tables = [
        {"name": name, "num_embeddings": 9, "embedding_dim": 4, "feature_names": ["item"]}
        for name in ("first", "second")
    ]
    forward = "extra = embeddings.get_feature('item', 'first').sum(1)"
    keys = [
        compute_key(create_model_job(tmp_path, "", forward, job_options=options))
        for options in (
            {"tables": tables},
            {"tables": tables[::-1]},
            {"tables": tables, "data": {"request_column": "item"}},
        )
    ]
    assert len(set(keys)) == 3


def test_sizes_at_which_the_condition_divides_by_zero_run_the_code(tmp_path):
    forward = (
        "tokens = embeddings.get_sequence('history')[0][:, :-1]\n"
        "heads = self.layer(tokens).view(*tokens.shape[:2], 2, 4).transpose(1, 2)\n"
        "heads = (heads @ heads.mT).softmax(-1) @ heads\n"
        "extra = self.layer(heads.transpose(1, 2).reshape(tokens.shape)).sum((1, 2))"
    )
    job = create_job(tmp_path, "self.layer = nn.Linear(8, 8)", forward, max_length=None)
    runner = ReferenceTrainer(job).runner
    program = runner.program
    for length in range(4):
        inputs = draw_synthetic_input(runner.spec, np.full((3, MICRO_BATCH_SIZE), length), 0, 1)
        losses = []
        for runner.program in (program, None):
            losses.append(runner.train_micro_batch(*inputs, 0, 0).loss_sum)
        assert losses[0] == pytest.approx(losses[1], rel=1e-5)


@pytest.mark.parametrize(
    "compute_factor",
    [
        lambda _: 1.01,
        lambda dense: 1.1 if dense.min() < 0 else 1,
        lambda dense: 1.1 if dense.max() > 1 and torch.equal(dense, dense.round()) else 1,
    ],
)
def test_launch_finds_a_small_error_or_one_for_other_values(tmp_path, monkeypatch, compute_factor):
    finish_pass = execution.ProgramRunner._finish_pass

    def finish_with_error(program, finished):
        dense = torch.from_numpy(finished.inputs.flat_vectors.batch.dense)
        finished.outputs[2].mul_(compute_factor(dense))
        return finish_pass(program, finished)

    monkeypatch.setattr(execution.ProgramRunner, "_finish_pass", finish_with_error)
    with pytest.raises(InvalidJobError, match=r"feature .user.* differs from that of"):
        ReferenceTrainer(create_job(tmp_path, "", ""))
