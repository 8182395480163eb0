"""The files and environment variables that an eager model reads. Does not import torch.

Without a graph, they are part of the model's identity, beside its source and its arguments.
"""

import fnmatch
import json
import os
from collections.abc import Iterable, Mapping
from pathlib import Path

import xxhash

from shardembed.config.job import Job
from shardembed.models.layout import DenseLayout, InputDetails

VARIABLE_PREFIX = "$"
ABSENT = "absent"
READ_CHUNK_BYTES = 2**20


def hash_input(name: str, base_directory: str = "") -> str:
    """`name` is `$VARIABLE`, or the path of a file."""
    checksum = xxhash.xxh3_64()
    if name.startswith(VARIABLE_PREFIX):
        if (value := os.environb.get(os.fsencode(name[1:]))) is None:
            return ABSENT
        checksum.update(value)
        return checksum.hexdigest()
    try:
        with open(os.path.join(base_directory, name), "rb") as file:
            while chunk := file.read(READ_CHUNK_BYTES):
                checksum.update(chunk)
    except OSError:
        return ABSENT
    return checksum.hexdigest()


def list_data_files(directory: str, base_directory: str) -> list[str]:
    """Return the files below `directory` that are not hidden, unless it contains the job file."""
    root = Path(directory)
    if not os.path.isdir(directory) or Path(base_directory).resolve().is_relative_to(
        root.resolve()
    ):
        return []
    return [
        str(path)
        for path in sorted(root.rglob("*"))
        if not any(part.startswith((".", "__pycache__")) for part in path.relative_to(root).parts)
    ]


def shorten_input_name(name: str, base_directory: str) -> str:
    """A file in the job file's directory moves with the code."""
    path, directory = Path(name), Path(base_directory).resolve()
    return f"./{path.relative_to(directory)}" if path.is_relative_to(directory) else name


def remove_ignored_names(names: Iterable[str], job: Job) -> list[str]:
    patterns = job.model.ignored_constants
    return sorted(
        name
        for name in names
        if not any(name == each or fnmatch.fnmatchcase(name, each) for each in patterns)
    )


def find_changed_inputs(
    stored: Mapping[str, str], observed: Mapping[str, str], job: Job
) -> list[str]:
    """Return the changed, new and missing inputs. One that is not in `observed` is read now."""
    return [
        name
        for name in remove_ignored_names({*stored, *observed}, job)
        if stored.get(name) != (observed.get(name) or hash_input(name, job.base_directory))
    ]


def select_comparable_inputs(
    stored: DenseLayout, observed: Mapping[str, str], details: InputDetails | None
) -> dict[str, str]:
    """Omit the unchanged files that the stored run wrote, and those that it could not detect."""
    if stored.input_details:
        omitted_names = {
            name for name, _ in stored.input_details.written_files.items() & observed.items()
        }
    else:
        omitted_names = set(details.indirect_names if details else ())
    omitted_names.difference_update(stored.external_inputs or ())
    return {name: value for name, value in observed.items() if name not in omitted_names}


def describe_inputs(names: Iterable[str]) -> str:
    return " and ".join(
        f"the environment variable {name[1:]}"
        if name.startswith(VARIABLE_PREFIX)
        else f"the file {name}"
        for name in names
    )


def format_ignore_remedy(names: Iterable[str], job: Job) -> str:
    setting = json.dumps([*job.model.ignored_constants, *names], ensure_ascii=False)
    return f"If the difference changes no result, add `ignored_constants = {setting}` to [model]"
