"""Matches `optimizer.dense.groups` to the rows of the dense table. Does not import torch."""

from fnmatch import fnmatchcase

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.optimizers import override_settings
from shardembed.config.suggestions import suggest_name
from shardembed.config.tables import TableLayout
from shardembed.errors import InvalidJobError
from shardembed.models.layout import DenseLayout


def assign_row_groups(job: Job, layout: DenseLayout) -> NDArray[np.int32]:
    """Return for each dense row 0, or 1 plus the index of the first group that matches its tensor.

    Raise InvalidJobError for a group without a parameter.
    """
    row_groups = np.zeros(layout.row_count, np.int32)
    parameters = [each for each in layout.tensors if each.row_start < layout.buffer_row_start]
    remaining = set(parameters)
    for index, group in enumerate(job.optimizer.dense.groups):
        matches = [
            tensor
            for tensor in parameters
            if any(fnmatchcase(name, group.pattern) for name in (tensor.name, *tensor.aliases))
        ]
        setting = f"optimizer.dense.groups.{index}.pattern = {group.pattern!r}"
        if not matches:
            hint = suggest_name(group.pattern, [tensor.name for tensor in parameters])
            raise InvalidJobError(
                f"{setting} matches no trained parameter of the model. It is a glob pattern for "
                f"whole names. {hint}"
            )
        if remaining.isdisjoint(matches):
            raise InvalidJobError(
                f"{setting} matches only parameters of earlier groups, such as "
                f"{matches[0].name!r}. The first matching group applies, so move this one up."
            )
        for tensor in remaining.intersection(matches):
            row_groups[tensor.row_start : tensor.row_stop] = index + 1
        remaining.difference_update(matches)
    return row_groups


def list_group_layouts(layout: TableLayout) -> list[TableLayout]:
    """Return the dense table's `layout` with the optimizer of each value of `assign_row_groups`."""
    optimizers = [override_settings(layout.optimizer, group) for group in layout.optimizer.groups]
    return [layout, *(replace(layout, optimizer=x, learning_rate=x.lr) for x in optimizers)]
