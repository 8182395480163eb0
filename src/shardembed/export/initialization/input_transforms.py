"""Refuses a warm start whose transforms may give a table's rows to other values."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from shardembed.config.identity import format_value
from shardembed.config.job import Job, TableConfig
from shardembed.config.transforms import Transform
from shardembed.errors import InvalidJobError


class ColumnDefinition(NamedTuple):
    name: str
    steps: tuple = ()  # Empty for a column that is read from the input files.
    inputs: tuple["ColumnDefinition", ...] = ()


def define_column(transforms: Sequence[Transform], name: str) -> ColumnDefinition:
    """Omits `default`, which changes the ID of no value."""
    for index, each in enumerate(transforms):
        if each.name == name:
            inputs = tuple(define_column(transforms[:index], item) for item in each.input_names)
            if not (each.cross or each.boundaries or each.is_normalized):
                return inputs[0]
            steps = (len(each.cross), each.normalizer, each.mean, each.std, each.boundaries)
            return ColumnDefinition(name, steps, inputs)
    return ColumnDefinition(name)


def find_replaced_columns(column: ColumnDefinition, stored: ColumnDefinition) -> Iterator[str]:
    """Yield the columns whose values only the user can compare, since a job reads them from files.

    Raises InvalidJobError if both jobs compute a column, and by different steps.
    """
    if not (column.steps and stored.steps):
        if column != stored:
            yield column.name
    elif column.steps != stored.steps:
        raise InvalidJobError(
            f"the transforms of {column.name!r} differ, so its values would select other rows"
        )
    else:
        for inputs in zip(column.inputs, stored.inputs, strict=True):
            yield from find_replaced_columns(*inputs)


def pair_feature_names(table: TableConfig, stored: TableConfig) -> list[tuple[str, str]]:
    """Features match by name. New ones replace the removed ones in order."""
    names, stored_names = (each.feature_names or (each.name,) for each in (table, stored))
    added = [name for name in names if name not in stored_names]
    removed = [name for name in stored_names if name not in names]
    kept_pairs = [(name, name) for name in names if name in stored_names]
    return kept_pairs + list(zip(added, removed, strict=False))


def check_id_transforms(job: Job, stored_job: Job) -> None:
    assert job.warm_start is not None
    stored_tables = {table.name: table for table in stored_job.tables}
    columns = dict.fromkeys(job.warm_start.equivalent_columns)
    declared_count = len(columns)
    advice = "rename the table (keeping its feature_names) to train it from its initial values."
    for table in filter(lambda each: each.name in stored_tables, job.tables):
        for name, stored_name in pair_feature_names(table, stored_tables[table.name]):
            column = define_column(job.data.transforms, name)
            stored = define_column(stored_job.data.transforms, stored_name)
            if (column, stored) == (ColumnDefinition(name), ColumnDefinition(stored_name)):
                continue  # The job file itself assigns that column to the table.
            try:
                columns |= dict.fromkeys(find_replaced_columns(column, stored))
            except InvalidJobError as error:
                raise InvalidJobError(
                    f"warm_start: table {table.name!r}: {error}. Restore the setting, or {advice}"
                ) from None
    if undeclared := list(columns)[declared_count:]:
        raise InvalidJobError(
            f"warm_start: data.transforms gives {', '.join(map(repr, undeclared))} another source "
            "than in the export, so the values may select other rows. If they are the same, add "
            f"`equivalent_columns = {format_value(list(columns))}` to [warm_start]. "
            f"Otherwise {advice}"
        )
