"""Finds the numbers of a model that a later process would not reproduce, such as a start time.

Only a new process repeats the import of the user's code without its side effects on this one.
"""

import contextlib
import os
import pickle
import subprocess
import sys
import tempfile
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any

from shardembed.config.job import Job
from shardembed.errors import InvalidJobError
from shardembed.models.attributes import (
    Number,
    collect_globals,
    find_variable_owner,
    iterate_attributes,
    iterate_leaves,
    replace_leaves,
)
from shardembed.models.determinism import (
    create_synthetic_input,
    get_synthetic_sample_count,
    hash_array,
    hash_training_result,
)
from shardembed.models.runner import DenseRunner
from shardembed.system.linux import exit_with_parent

# A time, a duration or a random number has at least this many significant digits.
MIN_IRREGULAR_DIGIT_COUNT = 6
PROCESS_TIMEOUT_SECONDS = 600


def collect_variables(runner: DenseRunner) -> dict[str, object]:
    return collect_globals(runner.module, [runner.loss_function] if runner.loss_function else [])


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
    first = read_numbers_in_new_process(repeated.job)
    if first is None or not (different_paths := select_different_paths(numbers, first)):
        return paths
    # Two new processes agree on a constant whose file has changed since this one read it.
    second = read_numbers_in_new_process(repeated.job) or first
    return paths | (different_paths & select_different_paths(first, second))


def iterate_owners(runner: DenseRunner) -> Iterator[tuple[str, object, str, object]]:
    """Yield the path, owner, name and value of each attribute and variable."""
    yield from iterate_attributes(runner.module)
    for path, value in collect_variables(runner).items():
        if found := find_variable_owner(path):
            yield path, *found, value


def hash_results(runner: DenseRunner) -> tuple[dict[str, str], str]:
    synthetic = create_synthetic_input(runner.spec, get_synthetic_sample_count(runner.job), key=0)
    return hash_training_result(runner, synthetic), hash_array(runner.predict_logits(*synthetic))


def affects_results(runner: DenseRunner, paths: Collection[str]) -> bool:
    """Return whether setting the numbers at `paths` to 0 or 1 changes a gradient or an output."""
    expected = hash_results(runner)
    for replacement in (0, 1):
        with contextlib.ExitStack() as stack:
            for path, owner, name, value in list(iterate_owners(runner)):
                numbers: dict[str, Any] = collect_numbers(path, value)
                keys = numbers.keys() & paths
                if leaves := {key: type(numbers[key])(replacement) for key in keys}:
                    stack.callback(setattr, owner, name, value)
                    setattr(owner, name, replace_leaves(path, value, leaves, stack))
            with contextlib.suppress(InvalidJobError):  # The model does not accept this value.
                if hash_results(runner) != expected:
                    return True
    return False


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


def main() -> None:
    exit_with_parent(int(sys.argv[1]))
    sys.path[:], job = pickle.load(sys.stdin.buffer)
    Path(sys.argv[2]).write_bytes(pickle.dumps(format_model_numbers(DenseRunner(job))))
    os._exit(0)  # The user's code may have started threads.


if __name__ == "__main__":
    main()
