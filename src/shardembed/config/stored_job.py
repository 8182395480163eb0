"""Migrates the job in a commit or an export to the current settings. See docs/commit-format.md.

Keys are dotted paths in which `*` is every table or feature, as in `tables.*.features.*.pooling`.
A new setting whose default is the earlier behavior needs no entry.
"""

from collections.abc import Iterator
from typing import Any

import msgspec

from shardembed.config.job import CommitConfig, EvaluationConfig, ExportConfig, PlanConfig
from shardembed.config.model_arguments import encode_arguments

# The new name within the same section, by the old key. Applied in order, before the other rules.
RENAMED_SETTINGS: dict[str, str] = {}
# The value that selects the earlier behavior, for a setting that was added with another default.
ADDED_SETTINGS: dict[str, Any] = {
    "data.cell_rules": "unrecorded",
    "data.id_notations": "unrecorded",
    "data.na_is_null": "unrecorded",
    "data.sequence_nulls": "unrecorded",
    "plan.early_replies": False,
    "tables.*.verbatim_ids": "unrecorded",
}
# The stored values that this release still implements. None if the value never affected the model.
REMOVED_SETTINGS: dict[str, tuple[Any, ...] | None] = {"commit.undo_fraction": None}

# No reader needs these sections, so one that is no longer valid is replaced by its defaults.
RUN_SECTIONS = {
    "commit": CommitConfig,
    "evaluation": EvaluationConfig,
    "export": ExportConfig,
    "plan": PlanConfig,
}


def find_sections(value: Any, key: str) -> Iterator[tuple[dict[str, Any], str]]:
    """Yield each section of `value` that can contain `key`, and the last component of `key`."""
    name, _, remainder = key.partition(".")
    if name == "*" and isinstance(value, dict | list):
        for item in value.values() if isinstance(value, dict) else value:
            yield from find_sections(item, remainder)
    elif isinstance(value, dict) and remainder:
        yield from find_sections(value.get(name), remainder)
    elif isinstance(value, dict):
        yield value, name


def migrate_job(record: Any) -> None:
    """Update `record["job"]` in place. `record` is a manifest or an export index, in builtin types.

    A setting of a later release remains and fails validation, since it may change the model.
    """
    for key, new_name in RENAMED_SETTINGS.items():
        for section, name in find_sections(record, f"job.{key}"):
            if name in section:
                section[new_name] = section.pop(name)
    for key, supported_values in REMOVED_SETTINGS.items():
        for section, name in find_sections(record, f"job.{key}"):
            if supported_values and name in section and section[name] not in supported_values:
                raise msgspec.ValidationError(
                    f"this release no longer supports {key} = {section[name]!r}"
                )
            section.pop(name, None)
    for key, value in ADDED_SETTINGS.items():
        for section, name in find_sections(record, f"job.{key}"):
            section.setdefault(name, value)
    for section, name in find_sections(record, "job.model.kwargs"):
        section[name] = encode_arguments(section.get(name, {}))
    for key, section_type in RUN_SECTIONS.items():
        for job, name in find_sections(record, f"job.{key}"):
            try:
                msgspec.convert(job.get(name, {}), section_type)
            except msgspec.ValidationError:
                del job[name]
