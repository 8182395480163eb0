"""The optimizer of each table and of each group of dense parameters, and the checks of them."""

from collections.abc import Sequence
from typing import TypeVar

from msgspec.structs import replace

from shardembed.config.job import (
    Job,
    OptimizerConfig,
    ParameterGroup,
    Section,
    TableConfig,
    TableOptimizer,
    TrainingConfig,
)
from shardembed.errors import InvalidJobError

SectionType = TypeVar("SectionType", bound=Section)

# The optimizers that read each of these settings.
SETTING_READERS = {
    "initial_accumulator_value": ("adagrad", "rowwise_adagrad", "ftrl"),
    "l1": ("ftrl",),
    "l2": ("ftrl",),
}


def override_settings(section: SectionType, overrides: Section) -> SectionType:
    """Return `section` with each of its settings that is not None in `overrides`."""
    values = {key: getattr(overrides, key, None) for key in section.__struct_fields__}
    return replace(section, **{key: value for key, value in values.items() if value is not None})


def get_table_overrides(table: TableConfig) -> TableOptimizer:
    if isinstance(table.optimizer, TableOptimizer):
        return table.optimizer
    return TableOptimizer(name=table.optimizer)


def resolve_table_optimizer(job: Job, table: TableConfig) -> OptimizerConfig:
    """The result lacks the settings that `optimizer.sparse` has only for other tables."""
    optimizer = job.optimizer.sparse
    if table.optimizer is not None:
        optimizer = override_settings(optimizer, get_table_overrides(table))
    unread = {key: 0.0 for key, names in SETTING_READERS.items() if optimizer.name not in names}
    return replace(optimizer, **unread)


def list_schedules(job: Job) -> list[TrainingConfig]:
    """Return `job.training`, followed by its variant for each of `optimizer.dense.groups`."""
    return [job.training, *(override_settings(job.training, x) for x in job.optimizer.dense.groups)]


def validate_optimizers(job: Job) -> None:
    sparse, dense = job.optimizer.sparse, job.optimizer.dense
    if dense.name == "rowwise_adagrad":
        raise InvalidJobError("optimizer.dense.name must be sgd, adagrad, ftrl, adam or adamw.")
    if sparse.name == "adamw" or sparse.weight_decay:
        raise InvalidJobError(
            "adamw and weight_decay apply only to optimizer.dense: as in torch.optim, weight decay "
            "is not defined for sparse gradients."
        )
    if sparse.groups:
        raise InvalidJobError(
            "groups apply only to optimizer.dense. Set `lr` or `optimizer` in [[tables]] instead."
        )
    table_names = [resolve_table_optimizer(job, table).name for table in job.tables]
    check_section(sparse, "optimizer.sparse", table_names)
    check_section(dense, "optimizer.dense", [dense.name])
    for table, name in zip(job.tables, table_names, strict=True):
        path, overrides = f"tables.{table.name}", get_table_overrides(table)
        check_section(overrides, f"{path}.optimizer", [name])
        if None not in (table.lr, overrides.lr):
            raise InvalidJobError(f"Set only one of {path}.lr and {path}.optimizer.lr.")
    for index, group in enumerate(dense.groups):
        check_section(group, f"optimizer.dense.groups.{index}", [dense.name])


def check_section(
    section: OptimizerConfig | TableOptimizer | ParameterGroup, path: str, names: Sequence[str]
) -> None:
    """`names` are the optimizers that take their settings from `section`."""
    if section.betas and not all(0 <= beta < 1 for beta in section.betas):
        raise InvalidJobError(
            f"{path}.betas = {list(section.betas)} must be at least 0 and less than 1."
        )
    for key, readers in SETTING_READERS.items():
        if (value := getattr(section, key, None)) and not set(names).intersection(readers):
            raise InvalidJobError(
                f"{path}.{key} = {value} applies only to {', '.join(readers)}, but the optimizer "
                f"is {' or '.join(dict.fromkeys(names))}. Remove it, or change the optimizer."
            )
