"""Each operator of a program has ATen's results and errors, also for unusual values."""

import functools
import inspect

import numpy as np
import pytest
import torch

from shardembed.config.loader import load_job
from shardembed.errors import InvalidJobError
from shardembed.models.checks.determinism import create_synthetic_input
from shardembed.models.compilation import operator_isolation, operator_lists
from shardembed.models.compilation.capture import capture_training
from shardembed.models.compilation.compiler_process import create_entry
from shardembed.models.compilation.program_check import EXAMPLE_KIND, create_input
from shardembed.models.compiled import compute_gradient_values
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.programs.execution import ProgramRunner
from shardembed.system.forks import call_in_fork
from tests.support import operator_models
from tests.support.jobs import write_job
from tests.support.operator_models import GROUPS, ROW_COUNT, SAMPLE_COUNT, OperatorModel

BOUNDARIES = [*np.arange(-20, 21) / 10, *np.arange(-6, 7) / 2]
LARGE_VALUES = [*2.0 ** np.arange(3, 34, 3), *10.0 ** np.arange(1, 9), 27, 125, 300, 2**24 + 2]
LARGE_VALUES += [3600 * 472_223, 3600 * 480_001, 2.0**52 + 2**30, 2.0**63, 1e30]
VALUE_SETS = {
    "boundary": BOUNDARIES,
    "positive": [each for each in BOUNDARIES if each > 0],
    "zero": [0],
    "large": [*LARGE_VALUES, *np.negative(LARGE_VALUES), *BOUNDARIES],
    "saturating": [-100, -30, -17, 17, 21, 30, 100],
    "non-finite": [np.nan, np.inf, -np.inf, *BOUNDARIES],
}


@pytest.fixture(scope="module")
def create_runner(tmp_path_factory):
    @functools.cache
    def create_runner(group):
        name = operator_models.__name__
        model = {"factory": f"{name}:OperatorModel", "kwargs": {"group": group}}
        model |= {"loss": f"{name}:get_output", "raw_outputs": []}
        training = {"batch_size": SAMPLE_COUNT, "micro_batch_size": SAMPLE_COUNT}
        directory = tmp_path_factory.mktemp(group)
        path = write_job(directory, model=model, training=training, dense_feature_count=3)
        return DenseRunner(load_job(path))

    return create_runner


def compile_model(runner):
    """Without the check at the launch, which would hide which operator differs."""
    entry = call_in_fork(create_entry, runner, create_input(runner, EXAMPLE_KIND))
    assert entry.program, entry.refusal
    runner.program = ProgramRunner(entry.program, runner.layout, SAMPLE_COUNT, "float32")


def run_pytorch(group, dense):
    module = OperatorModel(None, group)
    if (loss := module(torch.tensor(dense), None)[0]).requires_grad:
        loss.backward()
    gradients = {name: each.grad for name, each in module.named_parameters()}
    return {
        name: x for name, x in (gradients | dict(module.named_buffers())).items() if x is not None
    }


def run_program(runner, dense):
    batch, vectors = create_synthetic_input(runner.spec, SAMPLE_COUNT, 0)
    runner.program.has_accepted_input = False
    result = runner.train_micro_batch(batch._replace(dense=dense), vectors, 0, 0)
    gradients = map(compute_gradient_values, result.dense_gradients)
    return dict(zip(runner.layout.tensor_names, gradients, strict=True))


def list_differences(group, actual, expected, compares_rounded=True):
    differences = []
    for name, tensor in expected.items():
        case = GROUPS[group][int(name.replace("_", ".").partition(".")[2])]
        values, own = tensor.numpy().ravel(), actual[name]
        is_exact = group in ("exact", "buckets") and name.startswith("result")
        if not (is_exact or compares_rounded):
            continue
        scale = np.abs(values[np.isfinite(values)]).max(initial=1) * (not is_exact)
        is_equal = np.isclose(own, values, rtol=0, atol=2e-5 * scale, equal_nan=True)
        if not is_exact:  # The order of the operations selects between NaN and infinity.
            is_equal |= ~np.isfinite(own) & ~np.isfinite(values)
        if not is_equal.all():
            source = inspect.getsource(case).strip()
            differences.append(f"{name}, {source} {own[~is_equal][:3]}, {values[~is_equal][:3]}")
    return differences


def draw_dense(values, seed):
    return np.random.default_rng(seed).choice(values, (SAMPLE_COUNT, 3)).astype(np.float32)


@pytest.mark.parametrize("group", ["exact", "rounded", "buckets"])
def test_results_equal_those_of_aten(create_runner, group):
    compile_model(runner := create_runner(group))
    differences = {}
    for name, values in VALUE_SETS.items():
        for seed in range(3):
            actual = run_program(runner, dense := draw_dense(values, seed))
            assert runner.program.has_accepted_input
            # Sums of such values cancel, and their products overflow.
            compares_rounded = name != "large"
            lines = list_differences(group, actual, run_pytorch(group, dense), compares_rounded)
            differences |= {(name, line.partition(",")[0]): line for line in lines}
    assert not differences, "\n".join(f"{key[0]}: {x}" for key, x in differences.items())


def test_errors_equal_those_of_aten(create_runner):
    compile_model(runner := create_runner("ranges"))
    differences, error_counts = [], []
    for index, case in enumerate(GROUPS["ranges"]):
        error_counts.append(0)
        for value in (0, 1, 1.5, -1, -5, -100, 30, 2.0**32, np.nan, np.inf):
            dense = draw_dense(BOUNDARIES, index)
            dense[:, 2] = 0
            dense[index * ROW_COUNT + 2, 2] = value
            try:
                expected = run_pytorch("ranges", dense)
            except (RuntimeError, IndexError):
                error_counts[-1] += 1
                try:
                    run_program(runner, dense)
                    differences.append(f"{inspect.getsource(case).strip()} accepts {value}")
                except InvalidJobError:
                    runner.module.zero_grad()
                continue
            differences += list_differences("ranges", run_program(runner, dense), expected)
            assert runner.program.has_accepted_input or value != 0
    assert not differences, "\n".join(differences)
    assert all(error_counts[:-1])


def list_generated_names(runner):
    graph = capture_training(runner, create_input(runner, EXAMPLE_KIND)).module.graph
    nodes = (x for x in graph.nodes if getattr(x.target, "namespace", None) == "aten")
    return set(map(operator_isolation.get_name, nodes))


def test_each_listed_operator_has_a_case(create_runner):
    names = set().union(*(call_in_fork(list_generated_names, create_runner(x)) for x in GROUPS))
    listed = operator_lists.EXACT_NAMES | operator_lists.ROUNDED_NAMES
    # The capture replaces the first by `clone`.
    assert (listed | operator_lists.INTEGER_DIVISION_NAMES) - names == {"lift_fresh_copy"}
