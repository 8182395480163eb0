"""Reading a job file: overrides, table defaults, name ranges and paths."""

import datetime
import math
import os
import re
import tomllib
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from shardembed.config.job import Job, OptimizersConfig, TableConfig
from shardembed.config.local_paths import get_absolute_path
from shardembed.config.model_arguments import encode_arguments
from shardembed.config.paths import map_paths
from shardembed.config.stored_job import REMOVED_SETTINGS, find_sections
from shardembed.config.suggestions import suggest_name
from shardembed.config.table_source import InputSource, TableSource, validate_table_source
from shardembed.config.urls import check_location
from shardembed.config.validation import (
    check_keys,
    check_round_trip,
    describe_schema_error,
    validate_job,
)
from shardembed.errors import InvalidJobError

NAME_RANGE_PATTERN = re.compile(r"\{(\d{1,9})\.\.(\d{1,9})\}")
DATE_RANGE_PATTERN = re.compile(r"\{(\d{4}-\d\d-\d\d)\.\.(\d{4}-\d\d-\d\d)\}")
MAX_EXPANDED_NAME_COUNT = 100_000
INLINE_TABLE_PATTERN = re.compile(r"\{.*=.*\}", re.DOTALL)
DEFAULTS_SECTION = "table_defaults"
# A dot that is not between double quotes.
KEY_SEPARATOR_PATTERN = re.compile(r'\.(?=(?:[^"]*"[^"]*")*[^"]*$)')
# Stored records cannot encode other integers, and TOML does not define them.
INTEGER_RANGE = range(-(2**63), 2**64)

Document = dict[str, Any]


def load_job(path: str | os.PathLike[str], overrides: Sequence[str] = ()) -> Job:
    """Read and validate a job file. Each of `overrides` has the form `section.key=value`."""
    try:
        document = tomllib.loads(Path(path).read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise InvalidJobError(f"Cannot read the job file {path}: {error.strerror}.") from None
    except ValueError as error:
        raise InvalidJobError(f"{path} is not a valid TOML file in UTF-8: {error}.") from None
    try:
        return build_job(document, os.path.dirname(get_absolute_path(path)), overrides)
    except InvalidJobError as error:
        raise InvalidJobError(f"{path}: {error}") from None


def build_job(document: Document, base_directory: str, overrides: Sequence[str] = ()) -> Job:
    """Convert a parsed job file, which is modified in place, to a validated job."""
    expand_tables(document)
    for override in overrides:
        apply_override(document, override)
    drop_removed_settings(document)
    check_keys(document, Job, extra_keys={DEFAULTS_SECTION: TableConfig})
    check_integers(document, "")
    expand_column_names(document)
    expand_input_ranges(document)
    apply_defaults(document)
    format_nonfinite_defaults(document)
    try:
        job = msgspec.convert(document, Job)
    except msgspec.ValidationError as error:
        raise InvalidJobError(describe_schema_error(error, document)) from None
    if job.data.id_notations == "unrecorded":
        raise InvalidJobError("data.id_notations cannot be set: only a stored job records it.")
    if not job.data.has_current_cell_rules or job.data.list_columns is not None:
        name = "list_columns" if job.data.has_current_cell_rules else "cell_rules"
        raise InvalidJobError(f"data.{name} cannot be set: only a stored job records it.")
    if job.data.sequence_nulls == "unrecorded":
        raise InvalidJobError('data.sequence_nulls is "unrecorded"; expected "keep" or "drop".')
    validate_job(job)
    resolved = resolve_paths(job, resolve_path(job.base_directory, base_directory))
    check_round_trip(job)  # After the checks of the URLs, whose errors are more specific.
    return resolved


def drop_removed_settings(document: Document) -> None:
    """Ignore the settings of earlier releases that never affected the model."""
    for key, supported_values in REMOVED_SETTINGS.items():
        for section, name in find_sections(document, key) if supported_values is None else ():
            section.pop(name, None)


def check_integers(value: Any, path: str) -> None:
    if isinstance(value, dict):
        for key, item in value.items():
            check_integers(item, f"{path}.{key}" if path else key)
    elif isinstance(value, list):
        for item in value:
            name = item.get("name") if isinstance(item, dict) else None
            check_integers(item, f"{path}.{name}" if name else path)
    elif isinstance(value, int) and value not in INTEGER_RANGE:
        raise InvalidJobError(f"{path} = {value} exceeds the limit of 64 bits.")


def check_name_count(name_count: int, subject: str) -> None:
    if name_count > MAX_EXPANDED_NAME_COUNT:
        raise InvalidJobError(f"{subject} expands to more than {MAX_EXPANDED_NAME_COUNT} names.")


def expand_names(names: Any) -> Any:
    """Replace `C{1..3}` by `C1`, `C2`, `C3`. Other types are left for the schema check."""
    if not isinstance(names, list):
        return names
    expanded = []
    for name in names:
        if not isinstance(name, str) or not (match := NAME_RANGE_PATTERN.search(name)):
            expanded.append(name)
            continue
        numbers = range(int(match[1]), int(match[2]) + 1)
        if not 0 < len(numbers) <= MAX_EXPANDED_NAME_COUNT:
            raise InvalidJobError(
                f"The range in {name!r} must contain 1 to {MAX_EXPANDED_NAME_COUNT} numbers."
            )
        prefix, suffix = name[: match.start()], name[match.end() :]
        if NAME_RANGE_PATTERN.search(f"{prefix}0{suffix}"):
            raise InvalidJobError(f"The name {name!r} must not contain more than one range.")
        check_name_count(len(expanded) + len(numbers), f"The list that contains {name!r}")
        expanded += [f"{prefix}{number:0{len(match[1])}}{suffix}" for number in numbers]
    return expanded


def get_table_entries(document: Document) -> list[Document]:
    tables = document.get("tables", [])
    if not isinstance(tables, list) or not all(isinstance(table, dict) for table in tables):
        raise InvalidJobError("Each table needs a section with double brackets: [[tables]].")
    return tables


def expand_tables(document: Document) -> None:
    """Replace each entry whose `name` is a list or contains a range by one entry per name."""
    tables = []
    for table in get_table_entries(document):
        name = table.get("name")
        if name is None:
            tables.append(table)
        else:
            names = expand_names(name if isinstance(name, list) else [name])
            check_name_count(len(tables) + len(names), "tables.name, over all tables,")
            tables += [{**table, "name": expanded_name} for expanded_name in names]
    document["tables"] = tables


def expand_column_names(document: Document) -> None:
    defaults, feature_count = document.get(DEFAULTS_SECTION), 0
    default_names = defaults.get("feature_names") if isinstance(defaults, dict) else None
    for table in document["tables"]:
        names = expand_names(table.get("feature_names", default_names))
        feature_count += len(names) if isinstance(names, list) else 1
        check_name_count(feature_count, "feature_names, over all tables,")
    data = document.get("data")
    for section in (data, defaults, *document["tables"]):
        for key in ("label", "dense_features", "column_names", "feature_names"):
            if isinstance(section, dict) and key in section:
                section[key] = expand_names(section[key])
    groups = data.get("sequences") if isinstance(data, dict) else None
    for group in groups if isinstance(groups, list) else ():
        for key in ("features", "dense_features"):
            if isinstance(group, dict) and key in group:
                group[key] = expand_names(group[key])


def expand_date_range(path: Any) -> list[Any]:
    """Replace `{2027-01-30..2027-02-01}` by each of its three days."""
    if not isinstance(path, str) or not (match := DATE_RANGE_PATTERN.search(path)):
        return [path]
    try:
        first, last = (datetime.date.fromisoformat(text).toordinal() for text in match.groups())
    except ValueError as error:
        raise InvalidJobError(f"The range in {path!r} has an invalid date: {error}.") from None
    if first > last:
        raise InvalidJobError(f"The range in {path!r} ends before it begins.")
    check_name_count(last - first, f"The range in {path!r}")
    days = map(datetime.date.fromordinal, range(first, last + 1))
    return [f"{path[: match.start()]}{day}{path[match.end() :]}" for day in days]


def expand_paths(paths: list[Any]) -> list[Any]:
    return expand_names([each for path in paths for each in expand_date_range(path)])


def expand_input_ranges(document: Document) -> None:
    for key in ("data.train", "data.eval"):
        for section, name in find_sections(document, key):
            paths = section.get(name)
            paths = paths if isinstance(paths, list) else [paths]
            if (expanded := expand_paths(paths)) != paths:
                section[name] = expanded


def expand_optimizer(value: Any) -> Any:
    """Return the section for which the name of a table's optimizer stands."""
    return {"name": value} if isinstance(value, str) else value


def merge_table_defaults(defaults: Document, table: Document) -> Document:
    """An `optimizer` section without a name changes single keys of the default optimizer."""
    merged, own = defaults | table, table.get("optimizer")
    inherited = expand_optimizer(defaults.get("optimizer"))
    if isinstance(own, dict) and "name" not in own and isinstance(inherited, dict):
        merged["optimizer"] = inherited | own
    return merged


def format_nonfinite_defaults(document: Document) -> None:
    """JSON has no infinity or NaN. The decoders read their text as they do the numbers."""
    keys = ("data.column_defaults", "data.transforms.*.default")
    for section, name in (each for key in keys for each in find_sections(document, key)):
        is_table = isinstance(section.get(name), dict)
        values, names = (section[name], section[name]) if is_table else (section, [name])
        for each in names:
            if isinstance(value := values.get(each), float) and not math.isfinite(value):
                values[each] = str(value)


def apply_defaults(document: Document) -> None:
    defaults = document.pop(DEFAULTS_SECTION, {})
    if not isinstance(defaults, dict):
        raise InvalidJobError(f"{DEFAULTS_SECTION} must be a section: [{DEFAULTS_SECTION}].")
    document["tables"] = [merge_table_defaults(defaults, x) for x in get_table_entries(document)]
    if isinstance(optimizers := document.get("optimizer"), dict):
        for key, optimizer in optimizers.items():
            if isinstance(optimizer, dict):
                optimizer.setdefault("name", getattr(OptimizersConfig(), key).name)
    for section, name in find_sections(document, "model.kwargs"):
        section[name] = encode_arguments(section.get(name, {}))
    training = document.get("training")
    if isinstance(training, dict) and isinstance(
        deadline := training.get("deadline"), datetime.date | datetime.time
    ):
        training["deadline"] = deadline.isoformat()
    if isinstance(training, dict) and isinstance(date := training.get("run_name"), datetime.date):
        training["run_name"] = date.isoformat()


def apply_override(document: Document, override: str) -> None:
    """Apply `section.key=value`. A value that is not valid TOML is a string."""
    dotted_key, separator, text = override.partition("=")
    keys = [key.strip('"') for key in KEY_SEPARATOR_PATTERN.split(dotted_key.strip())]
    if not separator or not all(keys):
        raise InvalidJobError(f"--set {override!r} must have the form section.key=value.")
    try:
        value = tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        value = text
    if keys == ["training", "run_name"] and not isinstance(value, str):  # Such as a date.
        value = text
    sections = [document]
    if keys[0] == "tables":
        if len(keys) < 3:
            raise InvalidJobError(f"--set {override!r} must have the form tables.NAME.key=value.")
        # The name of a table may contain dots, like the struct field that it reads.
        names = [".".join(keys[1:stop]) for stop in range(len(keys) - 1, 1, -1)]
        table_names = [table.get("name") for table in document["tables"]]
        name = next((name for name in names if name in table_names), keys[1])
        sections, keys = select_tables(document, name), keys[len(names) + 1 - (names.index(name)) :]
        if keys[0] == "features" and len(keys) > 3:
            keys = [keys[0], ".".join(keys[1:-1]), keys[-1]]
    for section in sections:
        for key in keys[:-1]:
            child = section.get(key, {})
            child = expand_optimizer(child) if key == "optimizer" else child
            if not isinstance(child, dict):
                raise InvalidJobError(f"--set {override!r}: {key} is not a section.")
            # Tables expanded from one entry share their subsections.
            section[key] = dict(child)
            section = section[key]
        section[keys[-1]] = value


def select_tables(document: Document, name: str) -> list[Document]:
    tables = document["tables"]
    if selected := [table for table in tables if name in ("*", table.get("name"))]:
        return selected
    hint = suggest_name(name, (str(table.get("name")) for table in tables))
    raise InvalidJobError(f"--set names the unknown table {name!r}. {hint}")


def resolve_path(path: str, base_directory: str) -> str:
    """Return a URL unchanged, and a local path as an absolute one."""
    check_location(path)
    if "://" in path:
        return path
    return get_absolute_path(os.path.join(base_directory, os.path.expanduser(path)))


def parse_input_arguments(arguments: Sequence[str], base_directory: str) -> list[InputSource]:
    """Each argument is a pattern, or a table in the notation of the job file."""
    sources: list[InputSource] = []
    for argument in arguments:
        if not INLINE_TABLE_PATTERN.fullmatch(argument):
            sources += [resolve_path(path, base_directory) for path in expand_paths([argument])]
            continue
        try:
            source = msgspec.convert(tomllib.loads(f"table = {argument}")["table"], TableSource)
        except (tomllib.TOMLDecodeError, msgspec.ValidationError) as error:
            raise InvalidJobError(f"The input table {argument} is invalid: {error}.") from None
        validate_table_source(source, "INPUT")
        sources.append(replace(source, url=source.url and resolve_path(source.url, base_directory)))
    return sources


def resolve_paths(job: Job, base_directory: str) -> Job:
    job = replace(job, base_directory=base_directory)
    return map_paths(job, lambda path: resolve_path(path, base_directory))
