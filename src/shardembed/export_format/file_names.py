"""The names of the files of an export."""

import re

# Only files that match this pattern, and markers of rollbacks, are ever deleted.
FILE_NAME_PATTERN = re.compile(
    r"export-([0-9a-f]{16})-[\w.-]+\.(?:safetensors|previous|withdrawn|pending|tombstone|attempt)"
)


def get_file_name(export_id: str, suffix: str) -> str:
    return f"export-{export_id}-{suffix}"


def get_export_id(file_name: str) -> str | None:
    match = FILE_NAME_PATTERN.fullmatch(file_name)
    return match[1] if match else None
