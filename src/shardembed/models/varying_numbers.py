"""Finds the numbers of a model that a later process would not reproduce, such as a start time.

A second call of the factory shows some. Those of the import are recognized by their values.
"""

import os
import re
import time
from collections.abc import Collection

import psutil
from torch import nn

from shardembed.models.attributes import collect_globals, is_definition, iterate_attributes
from shardembed.models.determinism import (
    create_synthetic_input,
    get_synthetic_sample_count,
    hash_array,
    hash_training_result,
)
from shardembed.models.inspection import Number, is_inspectable, iterate_leaves
from shardembed.models.replaced_numbers import affects_result, list_variable_bindings
from shardembed.models.runner import DenseRunner
from shardembed.models.synthetic_lengths import copy_synthetic_settings

# Evaluated at import, since a forked process inherits the modules of its parent.
INITIAL_PROCESS_ID = os.getpid()
PROCESS_START_TIME = psutil.Process().create_time() - 2  # It is imprecise, and times are rounded.
TICKS_PER_SECOND = (1, 10**3, 10**6, 10**9)
# Many constants are as large as a process ID or a monotonic time, so these also need such a name.
PROCESS_NAME_PATTERN = re.compile(r"(?<![a-z])(pid|process(_id)?)\b", re.IGNORECASE)
TIME_NAME_PATTERN = re.compile("time|start|begin|creat|now|t0", re.IGNORECASE)
MIN_TIME_LENGTH = 10  # In characters. A reading of a clock is no round number.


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


def select_different_paths(numbers: dict[str, str], others: dict[str, str]) -> set[str]:
    return {path for path, text in numbers.items() if others.get(path) != text}


def select_process_paths(numbers: dict[str, str]) -> set[str]:
    """Return the paths of the process's ID, and of the times at which it has run."""
    now, monotonic_now = time.time(), time.monotonic()
    process_ids = {str(each) for each in (INITIAL_PROCESS_ID, os.getpid())}

    def is_recent(text: str, clock_time: float) -> bool:
        ages = (clock_time - float(text) / ticks for ticks in TICKS_PER_SECOND)
        return any(0 <= age <= now - PROCESS_START_TIME for age in ages)

    paths = set()
    for path, text in numbers.items():
        if text in process_ids and PROCESS_NAME_PATTERN.search(path):
            paths.add(path)
        elif len(text) >= MIN_TIME_LENGTH and text[0].isdigit():
            is_monotonic = is_recent(text, monotonic_now) and TIME_NAME_PATTERN.search(path)
            if is_monotonic or is_recent(text, now):
                paths.add(path)
    return paths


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
    copy_synthetic_settings(runner.spec, repeated.spec)
    paths = select_different_paths(numbers, format_model_numbers(repeated))
    paths |= select_process_paths(numbers)
    if not (paths and affects_results(repeated, paths)):
        return paths, set()
    effective_paths = {path for path in paths if affects_results(repeated, {path})} or paths
    return paths - effective_paths, effective_paths
