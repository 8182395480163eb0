"""What the model does with the result of each transform, which decides how its input is read."""

from collections import defaultdict
from typing import NamedTuple

from shardembed.config.job import Job, TableConfig
from shardembed.config.transforms import Transform, resolve_transforms, validate_transform
from shardembed.errors import InvalidJobError

# The rules by which the inputs of a cross are read.
CROSS_TABLE = TableConfig(name="cross", num_embeddings=1, embedding_dim=1, hash=True)


class ColumnUse(NamedTuple):
    tables: list[TableConfig]  # Those that look it up.
    number_users: list[str]  # The settings that read it as numbers.
    scalar_users: list[str]  # Those of them that accept no list.
    sequence_groups: list[str]  # Those in which an empty list must remain empty.


def has_id_input(transform: Transform, use: ColumnUse) -> bool:
    return bool(transform.cross or (use.tables and not transform.boundaries))


def find_transform_uses(job: Job) -> dict[str, ColumnUse]:
    """Return the use of each transform's result, by its name."""
    uses = defaultdict[str, ColumnUse](lambda: ColumnUse([], [], [], []))
    for key, names in {
        "data.label": job.data.label_names,
        "data.sample_weight": filter(None, [job.data.sample_weight]),
        "data.dense_features": job.data.dense_features,
    }.items():
        for name in names:
            uses[name].number_users.append(key)
            uses[name].scalar_users.append(key)
    for feature in job.features:
        uses[feature.name].tables.append(job.tables[feature.table_index])
        if feature.weight_column:
            uses[feature.weight_column].number_users.append("a weight_column")
    for group in job.data.sequences:
        for name in group.column_names:
            uses[name].sequence_groups.append(group.name)
        for name in group.dense_features:
            uses[name].number_users.append(f"data.sequences.{group.name}.dense_features")
    results = {}
    for transform in reversed(job.data.transforms):
        results[transform.name] = use = uses.pop(transform.name, ColumnUse([], [], [], []))
        for input_use in map(uses.__getitem__, transform.input_names):
            if not transform.cross or job.data.has_current_cell_rules:
                input_use.sequence_groups.extend(use.sequence_groups)
            if has_id_input(transform, use):
                input_use.tables.extend([CROSS_TABLE] if transform.cross else use.tables)
            else:
                input_use.number_users.append(f"the transform {transform.name!r}")
                input_use.scalar_users.extend(use.scalar_users)
    return results


def find_use_error(transform: Transform, use: ColumnUse) -> str | None:
    if not (use.tables or use.number_users):
        return "no feature, label or later transform uses it"
    if transform.boundaries:
        bucket_count = len(transform.boundaries) + 1
        for table in use.tables:
            if not table.has_keys and table.num_embeddings < bucket_count:
                return f"it has {bucket_count} buckets: raise num_embeddings of {table.name!r}"
    if not has_id_input(transform, use):
        is_text = isinstance(transform.default, str) and transform.default not in ("inf", "-inf")
        return "default must be a number other than NaN" if is_text else None
    if use.number_users:
        return f"its result is an ID, but {use.number_users[0]} reads it as a number"
    if transform.is_normalized:
        return f"table {use.tables[0].name!r} needs IDs: add boundaries"
    if transform.cross:
        plain_names = [table.name for table in use.tables if not table.has_keys]
        return f"set hash or dynamic for table {plain_names[0]!r}" if plain_names else None
    if len({(table.has_keys, bool(table.verbatim_ids)) for table in use.tables}) > 1:
        return "its users read IDs by different rules: give each its own transform"
    return None


def validate_transforms(job: Job) -> None:
    transforms, names = job.data.transforms, set[str]()
    for transform in transforms:
        validate_transform(transform)
        if transform.name in names:
            raise InvalidJobError(f"data.transforms has the name {transform.name!r} twice.")
        names.add(transform.name)
    uses = find_transform_uses(job)
    for transform in transforms:
        if error := find_use_error(transform, uses[transform.name]):
            raise InvalidJobError(f"data.transforms.{transform.name}: {error}.")
    needed, input_names = resolve_transforms(transforms, job.get_model_column_names(False))
    for label in job.data.label_names:
        if label in input_names or any(each.name == label for each in needed):
            raise InvalidJobError(f"The label {label!r} is also the input of a feature.")
