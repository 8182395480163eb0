"""Finds the numbers of a model that a later process would not reproduce, such as a start time.

Only a new process repeats the import of the user's code without its side effects on this one.
"""

import os
import pickle
import subprocess
import sys
import tempfile
from collections.abc import Collection
from pathlib import Path

from torch import nn

from shardembed.config.job import Job
from shardembed.models.attributes import collect_globals, is_definition, iterate_attributes
from shardembed.models.determinism import (
    create_synthetic_input,
    get_synthetic_sample_count,
    hash_array,
    hash_training_result,
)
from shardembed.models.inspection import Number, is_inspectable, iterate_arrays, iterate_leaves
from shardembed.models.replaced_numbers import affects_result, list_variable_bindings
from shardembed.models.runner import DenseRunner
from shardembed.system.linux import exit_with_parent

# A time, a duration or a random number has at least this many significant digits.
MIN_IRREGULAR_DIGIT_COUNT = 6
PROCESS_TIMEOUT_SECONDS = 600


def collect_variables(runner: DenseRunner) -> dict[str, object]:
    return collect_globals(runner.module) | collect_loss_variables(runner)


def collect_loss_variables(runner: DenseRunner) -> dict[str, object]:
    """Return the variables that the loss names, and the loss itself, which may hold values."""
    if not (runner.job.model.loss and is_inspectable(loss := runner.loss_function)):
        return {}
    variables = collect_globals(nn.Module(), [loss] if loss else [])
    return variables if is_definition(loss) else variables | {runner.job.model.loss: loss}


def collect_numbers(path: str, value: object) -> dict[str, object]:
    return {key: leaf for key, leaf in iterate_leaves(path, value) if isinstance(leaf, Number)}


def format_numbers(values: dict[str, object]) -> dict[str, str]:
    return {
        key: str(number)
        for item in values.items()
        for key, number in collect_numbers(*item).items()
    }


def format_model_numbers(runner: DenseRunner) -> dict[str, str]:
    attributes = {path: value for path, _, _, value in iterate_attributes(runner.module)}
    return format_numbers(attributes | collect_variables(runner))


def hash_arrays(values: dict[str, object]) -> dict[str, str]:
    return {key: hash_array(each) for item in values.items() for key, each in iterate_arrays(*item)}


def read_numbers_in_new_process(job: Job) -> dict[str, str] | None:
    """Return None if the process fails, as for a factory that only this process can import."""
    try:
        with tempfile.NamedTemporaryFile() as reply:
            subprocess.run(
                [sys.executable, "-P", "-m", __name__, str(os.getpid()), reply.name],
                input=pickle.dumps((sys.path, job)),
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                check=True,
                timeout=PROCESS_TIMEOUT_SECONDS,
                process_group=0,  # Ctrl-C reaches only the caller.
            )
            numbers: dict[str, str] = pickle.load(reply)
    except (OSError, EOFError, subprocess.SubprocessError):
        return None
    return numbers


def select_different_paths(numbers: dict[str, str], others: dict[str, str]) -> set[str]:
    return {path for path, text in numbers.items() if others.get(path) != text}


def may_depend_on_process(text: str) -> bool:
    digits = text.partition("e")[0].replace(".", "").strip("-0")
    is_process_id = text in (str(os.getpid()), str(os.getppid()))
    return is_process_id or len(digits) >= MIN_IRREGULAR_DIGIT_COUNT


def find_varying_paths(repeated: DenseRunner, numbers: dict[str, str]) -> set[str]:
    """Return those of `numbers` that differ in the new model `repeated`, or in each process.

    A process takes seconds to start, so none is started for a model with only round numbers.
    """
    paths = select_different_paths(numbers, format_model_numbers(repeated))
    numbers = {path: text for path, text in numbers.items() if path not in paths}
    if not any(map(may_depend_on_process, numbers.values())):
        return paths
    return paths | classify_different_paths(repeated.job, numbers)[0]


def classify_different_paths(job: Job, numbers: dict[str, str]) -> tuple[set[str], set[str]]:
    """Return those of `numbers` that differ in a new process: the varying, and the outdated."""
    first = read_numbers_in_new_process(job)
    if first is None or not (paths := select_different_paths(numbers, first)):
        return set(), set()
    # Two new processes agree on a constant whose file has changed since this one read it.
    varying_paths = select_different_paths(first, read_numbers_in_new_process(job) or first)
    return paths & varying_paths, paths - varying_paths


def hash_results(runner: DenseRunner) -> tuple[dict[str, str], str]:
    synthetic = create_synthetic_input(runner.spec, get_synthetic_sample_count(runner.job), key=0)
    return hash_training_result(runner, synthetic), hash_array(runner.predict_logits(*synthetic))


def affects_results(runner: DenseRunner, paths: Collection[str]) -> bool:
    """Return whether setting the numbers at `paths` to 0 or 1 changes a gradient or an output."""
    variables = list_variable_bindings(collect_variables(runner))
    hash_results(runner)  # Fills the caches.
    bindings = [*iterate_attributes(runner.module), *variables]
    return affects_result(lambda: hash_results(runner), bindings, paths)


def classify_varying_numbers(
    runner: DenseRunner, values: dict[str, object]
) -> tuple[set[str], set[str]]:
    """Return the paths of the varying numbers in `values`: without an effect, and with one."""
    if not (numbers := format_numbers(values)):
        return set(), set()
    repeated = DenseRunner(runner.job)
    repeated.spec.length_pattern = runner.spec.length_pattern
    paths = find_varying_paths(repeated, numbers)
    if not (paths and affects_results(repeated, paths)):
        return paths, set()
    effective_paths = {path for path in paths if affects_results(repeated, {path})} or paths
    return paths - effective_paths, effective_paths


def find_unused_varying_arrays(runner: DenseRunner, variables: dict[str, object]) -> set[str]:
    """Return the paths of arrays without an effect that each import draws anew."""
    hashes = {path: hash_arrays({path: value}) for path, value in variables.items()}
    if not any(hashes.values()):
        return set()
    repeated = DenseRunner(runner.job)
    repeated.spec.length_pattern = runner.spec.length_pattern
    unused = {
        key: text
        for arrays in hashes.values()
        if arrays and not affects_results(repeated, arrays.keys())
        for key, text in arrays.items()
    }
    return classify_different_paths(runner.job, unused)[0] if unused else set()


def main() -> None:
    exit_with_parent(int(sys.argv[1]))
    sys.path[:], job = pickle.load(sys.stdin.buffer)
    runner = DenseRunner(job)
    numbers = format_model_numbers(runner) | hash_arrays(collect_variables(runner))
    Path(sys.argv[2]).write_bytes(pickle.dumps(numbers))
    os._exit(0)  # The user's code may have started threads.


if __name__ == "__main__":
    main()
