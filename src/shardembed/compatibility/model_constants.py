"""Restores and compares the constants that releases 0.4.0 and 0.4.1 recorded by attribute path."""

import sys
from collections.abc import Callable, Collection
from types import SimpleNamespace

import numpy as np
import torch
import xxhash
from numpy.typing import NDArray
from torch import Tensor, nn

from shardembed.errors import InvalidJobError
from shardembed.models.checks.array_summaries import describe_array
from shardembed.models.checks.determinism import create_synthetic_input, hash_array
from shardembed.models.checks.probes import CONSTANT_REMEDY
from shardembed.models.checks.synthetic_lengths import call_with_accepted_lengths
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.layout import (
    LEGACY_PROBE_COUNT,
    PROBE_KEY,
    ModelConstants,
    describe_constant,
)
from shardembed.models.user_modules.external_inputs import remove_ignored_names
from shardembed.models.user_modules.inspection import (
    Number,
    format_key,
    is_setting,
    iterate_arrays,
    iterate_attributes,
    iterate_leaves,
    list_children,
    list_fields,
    list_items,
)

# Before the path of a value that the code does not read, or of which it reads only the length.
UNREAD_PREFIX, LENGTH_PREFIX = "unread ", "length "
MAX_SEPARATE_NUMBER_COUNT = 1024  # Of one attribute.
EMPTY_CHECKSUM = xxhash.xxh3_64_hexdigest(b"[]")  # Of an empty container, in `hash_numbers`.


def list_path_prefixes(path: str) -> list[str]:
    """Return the paths of the containers of a constant, outermost first, and then `path`."""
    return [path[:index] for index, character in enumerate(f"{path}.") if character in ".["]


def is_storable_number(layer: nn.Module, name: str, value: object) -> bool:
    return isinstance(value, int | float) and abs(value) < 2**53 and is_setting(layer, name)


def collect_values(module: nn.Module) -> dict[str, object]:
    """Return the attributes that may hold constants."""
    return {
        path: value
        for path, layer, name, value in iterate_attributes(module)
        if is_setting(layer, name) or callable(value) or any(iterate_arrays(path, value))
    }


def collect_arrays(values: dict[str, object]) -> dict[str, NDArray]:
    return {key: array for item in values.items() for key, array in iterate_arrays(*item)}


def hash_numbers(values: dict[str, object]) -> dict[str, str]:
    """Return a checksum for each value that is a number, has one, or is an empty container."""
    checksums = {}
    for path, value in values.items():
        numbers = sorted(
            (key, format_number(leaf))
            for key, leaf in iterate_leaves("", value)
            if isinstance(leaf, Number)
        )
        if numbers or list_children(value) == []:
            checksums[path] = xxhash.xxh3_64_hexdigest(repr(numbers).encode())
    return checksums


def format_number(value: Number) -> str:
    """The last digits of a float can differ between math libraries."""
    return f"{value:.12g}" if isinstance(value, float | np.floating) else str(int(value))


def collect_numbers(path: str, value: object) -> dict[str, object]:
    return {key: leaf for key, leaf in iterate_leaves(path, value) if isinstance(leaf, Number)}


def remove_numbers(values: dict[str, object], paths: set[str]) -> dict[str, object]:
    """Replace each value that has a number or an array at one of `paths` by its other leaves."""
    result = dict(values)
    for path, value in values.items() if paths else ():
        numbers, arrays = collect_numbers(path, value), dict(iterate_arrays(path, value))
        stable = {key: number for key, number in numbers.items() if key not in paths}
        if paths & {*numbers, *arrays}:
            del result[path]
            result |= {key: array for key, array in arrays.items() if key not in paths}
            result |= stable if len(stable) <= MAX_SEPARATE_NUMBER_COUNT else {f"{path}[*]": stable}
    return result


def remove_unread_children(
    path: str, value: object, unread_paths: Collection[str], parent_paths: Collection[str]
) -> object:
    """Return a copy of `value` in which the remaining values have the same paths."""
    if LENGTH_PREFIX + path in unread_paths:
        return len(list_items(value) or ())
    if UNREAD_PREFIX + path not in parent_paths and LENGTH_PREFIX + path not in parent_paths:
        return value
    if (items := list_items(value)) is not None:
        children = {key: (f"{path}[{format_key(key)}]", item) for key, item in items}
    elif (fields := list_fields(value)) is not None:
        children = {name: (f"{path}.{name}", item) for name, item in fields.items()}
    else:
        return value
    remaining: dict = {
        key: remove_unread_children(child_path, child, unread_paths, parent_paths)
        for key, (child_path, child) in children.items()
        if UNREAD_PREFIX + child_path not in unread_paths
    }
    return SimpleNamespace(**remaining) if items is None else remaining


def remove_unread_values(
    values: dict[str, object], unread_paths: Collection[str]
) -> dict[str, object]:
    parent_paths = {parent for path in unread_paths for parent in list_path_prefixes(path)[:-1]}
    return {
        path: remove_unread_children(path, value, unread_paths, parent_paths)
        for path, value in values.items()
        if UNREAD_PREFIX + path not in unread_paths
    }


def restore_constants(runner: DenseRunner, constants: ModelConstants) -> None:
    """Give the new `runner` the stored constants of training.

    Attributes are replaced and not overwritten, since other modules may share their values.
    """
    numbers = constants.numbers | constants.varying_numbers
    for path, layer, name, value in list(iterate_attributes(runner.module)):
        if path in numbers and is_storable_number(layer, name, value):
            if value != numbers[path]:
                setattr(layer, name, numbers[path])
        elif (stored := constants.arrays.get(path)) and stored.content is not None:
            current = dict(iterate_arrays(path, value)).get(path)
            if current is not None and describe_array(current, is_stored=True) != stored:
                array = np.frombuffer(stored.content, stored.dtype).reshape(stored.shape).copy()
                is_tensor = isinstance(value, Tensor)
                setattr(layer, name, torch.tensor(array).to(value) if is_tensor else array)  # type: ignore[call-overload]


def collect_variables(paths: Collection[str]) -> dict[str, object]:
    """Return the module and class variables that `paths` begin with."""
    variables = {}
    for path in paths:
        module_name, _, qualified_name = path.partition("[")[0].partition(":")
        names, value = qualified_name.split("."), sys.modules.get(module_name)
        for count, name in enumerate(names if qualified_name and value else (), 1):
            value = vars(value).get(name)
            if not issubclass(type(value), type):
                variables[f"{module_name}:{'.'.join(names[:count])}"] = value
                break
    return dict[str, object](variables)


def select_compared_values(values: dict[str, object], ignored_paths: set[str]) -> dict[str, object]:
    return remove_numbers(remove_unread_values(values, ignored_paths), ignored_paths)


def find_changed_constants(module: nn.Module, constants: ModelConstants) -> list[str]:
    """Return the paths that both the new `module` and `constants` have, with different values."""
    if not constants.get_paths():
        return []
    numbers = {
        path: value
        for path, layer, name, value in iterate_attributes(module)
        if isinstance(value, int | float) and is_setting(layer, name)
    }
    values = collect_values(module) | collect_variables(constants.get_paths())
    values = select_compared_values(values, set(constants.varying_numbers))
    arrays = collect_arrays(values)
    described = {path: describe_array(arrays[path]) for path in arrays if path in constants.arrays}
    current = ModelConstants(numbers, described, (), hash_numbers(values))
    return list(constants.iterate_differences(current))


def hash_values(values: dict[str, object]) -> dict[str, str]:
    """Return the `constant_hashes` of release 0.4.1, for the values that have numbers or arrays."""
    checksums, hashes = hash_numbers(values), {}
    for path, value in values.items():
        arrays = sorted((key, x.shape, hash_array(x)) for key, x in iterate_arrays("", value))
        if arrays or path in checksums:
            hashes[path] = xxhash.xxh3_64_hexdigest(repr((checksums.get(path), arrays)).encode())
    return hashes


def compare_commit_constants(
    runner: DenseRunner, constants: ModelConstants | None, stored_hashes: dict[str, str]
) -> list[str]:
    """Return the paths of the changed, missing and new constants of the new `runner`.

    Only commits of 0.4.1 have `stored_hashes`, and only those cover the loss.
    """
    constants = constants or ModelConstants({}, {}, ())
    paths = set(find_changed_constants(runner.module, constants))
    if stored_hashes:
        stored_paths, job = stored_hashes.keys() - {PROBE_KEY}, runner.job
        ignored_paths = set(constants.varying_numbers)
        variables = collect_variables(stored_paths)
        if (loss := job.model.loss) and loss not in stored_paths and loss in variables:
            children = list_children(variables.pop(loss)) or ()
            variables |= {loss + suffix: child for suffix, child in children}
        attributes = collect_values(runner.module) if job.model.factory else {}
        attributes = select_compared_values(attributes, ignored_paths)
        hashes = hash_values(attributes | select_compared_values(variables, ignored_paths))
        paths |= stored_paths - hashes.keys() | (hashes.keys() & attributes.keys()) - stored_paths
        # `constants` allows for the rounding of another CPU, so it decides what it covers.
        covered_paths = {x for path in constants.get_paths() for x in list_path_prefixes(path)}
        paths |= {x for x in stored_paths - covered_paths if hashes.get(x) != stored_hashes[x]}
        arrays = collect_arrays(attributes)
        paths |= {x for x in arrays.keys() ^ constants.arrays.keys() if ":" not in x.split("[")[0]}
    return remove_ignored_names(paths, runner.job)


def find_missing_numbers(module: nn.Module, constants: ModelConstants) -> list[str]:
    if len(constants.probe_logits) == LEGACY_PROBE_COUNT:  # Release 0.4.0 recorded other paths.
        return []
    values = collect_values(module) | collect_variables(constants.get_paths())
    paths = hash_numbers(select_compared_values(values, set(constants.varying_numbers)))
    nested_paths = {path for path, each in constants.nested.items() if each != EMPTY_CHECKSUM}
    return sorted({*constants.numbers, *nested_paths} - paths.keys())


def check_constants(
    runner: DenseRunner, constants: ModelConstants, create_runner: Callable[[], DenseRunner]
) -> None:
    """Raise InvalidJobError if a constant of `runner` differs after `restore_constants`."""
    paths = find_changed_constants(runner.module, constants)
    if not paths and find_missing_numbers(runner.module, constants):
        # The recorded instance was built after passes, and may have copied a value from a cache.
        used_runner, spec = create_runner(), runner.spec

        def run_passes() -> None:
            synthetic = create_synthetic_input(spec, spec.get_synthetic_sample_count(), key=0)
            used_runner.train_micro_batch(*synthetic, 0, 0)
            used_runner.predict_logits(*synthetic)

        call_with_accepted_lengths(spec, run_passes)
        paths = find_missing_numbers(create_runner().module, constants)
    if paths:
        raise InvalidJobError(
            f"{describe_constant(paths[0])} differs from its value in training. {CONSTANT_REMEDY}."
        )
