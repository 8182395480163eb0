"""Moves a built-in model's weights to the new indices of their inputs, for a warm start."""

import difflib
import itertools
import re
from collections.abc import Iterator, Sequence
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.tables import DENSE_TABLE_NAME
from shardembed.export.initialization.input_order import build_order_error

Key = TypeVar("Key")


class InputMapping(NamedTuple):
    axis: int
    # Per input, its index in the export, or -1 for a new input.
    stored_indices: NDArray[np.int64]
    # New inputs that start at zero. With zero weights too, neither would ever get a gradient.
    is_zero_input: NDArray[np.bool_]

    def map_values(self, stored: NDArray[np.float32], is_weight: bool) -> NDArray[np.float32]:
        """New inputs get zeros, or other inputs' weights, so that they do not change the output."""
        is_new = self.stored_indices < 0
        indices = np.where(is_new, np.arange(len(is_new)), self.stored_indices)
        values = stored.take(indices, self.axis, mode="wrap")
        values.swapaxes(0, self.axis)[is_new & ~(self.is_zero_input & is_weight)] = 0
        return values


class InputColumns(NamedTuple):
    dense: list[str]
    features: list[tuple[str, str]]  # The names of the table and of the feature.


def list_columns(job: Job) -> InputColumns:
    features = [(job.tables[feature.table_index].name, feature.name) for feature in job.features]
    return InputColumns(list(job.data.dense_features), features)


def iterate_replacements(
    stored: Sequence[Key], current: Sequence[Key]
) -> Iterator[tuple[Key, Key]]:
    """Yield each removed key with the added key that has taken its position in the order."""
    matcher = difflib.SequenceMatcher(None, stored, current, autojunk=False)
    for _, stored_start, stored_stop, start, stop in matcher.get_opcodes():
        removed = [key for key in stored[stored_start:stored_stop] if key not in current]
        added = [key for key in current[start:stop] if key not in stored]
        yield from zip(removed, added, strict=False)


def rename_columns(stored: InputColumns, current: InputColumns) -> InputColumns:
    """Give each replaced column of `stored` its name in `current`. A feature keeps its table."""
    dense_names = dict(iterate_replacements(stored.dense, current.dense))
    feature_keys: dict[tuple[str, str], tuple[str, str]] = {}
    for table in {table for table, _ in set(stored.features) - set(current.features)}:
        keys = ([key for key in each.features if key[0] == table] for each in (stored, current))
        feature_keys |= dict(iterate_replacements(*keys))
    return InputColumns(
        [dense_names.get(name, name) for name in stored.dense],
        [feature_keys.get(key, key) for key in stored.features],
    )


def list_inputs(job: Job, input_columns: InputColumns, tensor_name: str) -> list[tuple]:
    """Return a key for each input of the layer, in the order of `models/builtin.py`."""
    dense: list[tuple] = [("dense", name) for name in input_columns.dense]
    features, columns = input_columns.features, range(job.features[0].embedding_dim)
    if tensor_name.startswith("bottom."):
        return dense
    if job.model.name == "dlrm":
        pairs = itertools.combinations(
            [*[(DENSE_TABLE_NAME, "bottom")] * bool(dense), *features], 2
        )
        bottom = [("bottom", column) for column in columns if dense]
        return [*bottom, *(("product", frozenset(pair)) for pair in pairs)]
    if job.model.name in (None, "deepfm"):
        return [*itertools.product(["group"], range(job.model.group_count), columns), *dense]
    return [
        ("vector", frozenset([key]), column)
        for key, feature in zip(features, job.features, strict=True)
        for column in range(feature.embedding_dim)
    ] + dense


def has_same_groups(job: Job, stored_job: Job) -> bool:
    groups, stored = (
        {key: i % each.model.group_count for i, key in enumerate(list_columns(each).features)}
        for each in (job, stored_job)
    )
    return all(stored.get(key, group) == group for key, group in groups.items())


def describe_replacement(stored: InputColumns, renamed: InputColumns) -> str:
    old_names, new_names = (
        [*each.dense, *(name for _, name in each.features)] for each in (stored, renamed)
    )
    old, new = next(pair for pair in zip(old_names, new_names, strict=True) if pair[0] != pair[1])
    return f"feature {new!r} replaces {old!r} of the export"


def find_input_mapping(
    job: Job, stored_job: Job, name: str, shape: tuple[int, ...], stored_shape: tuple[int, ...]
) -> InputMapping | None:
    """Return None unless the two shapes of tensor `name` differ only because its inputs do.

    Unless `warm_start.dense_tensors` is "load", refuse inputs that their names do not identify.
    """
    model, stored_model = (each.model.name or "deepfm" for each in (job, stored_job))
    match = re.fullmatch(r"(?:mlp|bottom)\.0\.weight|cross_layers\.\d+\.([01])\.\w+", name)
    if job.model.factory or stored_job.model.factory or model != stored_model or not match:
        return None
    axis = 0 if match[1] == "1" else 1
    if np.delete(shape, axis).tolist() != np.delete(stored_shape, axis).tolist():
        return None
    is_regrouped = model == "deepfm" and not has_same_groups(job, stored_job)
    if is_regrouped and job.model.group_count != stored_job.model.group_count:
        return None
    columns, stored_columns = list_columns(job), list_columns(stored_job)
    renamed_columns = rename_columns(stored_columns, columns)
    inputs = list_inputs(job, columns, name)
    stored_inputs = list_inputs(stored_job, renamed_columns, name)
    if job.warm_start and job.warm_start.dense_tensors == "auto":
        if is_regrouped:
            raise build_order_error("a sparse feature has moved to another group of the model")
        if stored_inputs != list_inputs(stored_job, stored_columns, name):
            raise build_order_error(describe_replacement(stored_columns, renamed_columns))
    stored = {key: index for index, key in enumerate(stored_inputs)}
    indices = np.array([stored.get(key, -1) for key in inputs])
    zero_tables = {table.name for table in job.tables if not table.initializer_scale}
    zero_tables -= {table.name for table in stored_job.tables}
    is_zero_input = [
        key[0] in ("vector", "product") and any(table in zero_tables for table, _ in key[1])
        for key in inputs
    ]
    return InputMapping(axis, indices, np.array(is_zero_input)) if indices.max() >= 0 else None
