"""Moves a built-in model's weights to the new indices of their inputs, for a warm start."""

import itertools
import re
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.tables import DENSE_TABLE_NAME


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


def list_features(job: Job) -> list[tuple[str, str]]:
    return [(job.tables[feature.table_index].name, feature.name) for feature in job.features]


def list_inputs(job: Job, tensor_name: str) -> list[tuple]:
    """Return a key for each input of the layer, in the order of `models/builtin.py`."""
    dense: list[tuple] = [("dense", name) for name in job.data.dense_features]
    features, columns = list_features(job), range(job.features[0].embedding_dim)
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
        {key: index % each.model.group_count for index, key in enumerate(list_features(each))}
        for each in (job, stored_job)
    )
    return all(stored.get(key, group) == group for key, group in groups.items())


def find_input_mapping(
    job: Job, stored_job: Job, name: str, shape: tuple[int, ...], stored_shape: tuple[int, ...]
) -> InputMapping | None:
    """Return None unless the two shapes of tensor `name` differ only because its inputs do."""
    model, stored_model = (each.model.name or "deepfm" for each in (job, stored_job))
    match = re.fullmatch(r"(?:mlp|bottom)\.0\.weight|cross_layers\.\d+\.([01])\.\w+", name)
    if job.model.factory or stored_job.model.factory or model != stored_model or not match:
        return None
    axis = 0 if match[1] == "1" else 1
    if np.delete(shape, axis).tolist() != np.delete(stored_shape, axis).tolist():
        return None
    if model == "deepfm" and not has_same_groups(job, stored_job):
        return None
    stored = {key: index for index, key in enumerate(list_inputs(stored_job, name))}
    inputs = list_inputs(job, name)
    indices = np.array([stored.get(key, -1) for key in inputs])
    zero_tables = {table.name for table in job.tables if not table.initializer_scale}
    zero_tables -= {table.name for table in stored_job.tables}
    is_zero_input = [
        key[0] in ("vector", "product") and any(table in zero_tables for table, _ in key[1])
        for key in inputs
    ]
    return InputMapping(axis, indices, np.array(is_zero_input)) if indices.max() >= 0 else None
