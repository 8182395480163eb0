"""Refuses the directories of table formats, whose log determines which files are current."""

import posixpath
import re
from collections.abc import Sequence

from shardembed.data.input_files.directories import DirectoryEntry, DirectoryReader
from shardembed.errors import InvalidInputError

LOG_DIRECTORY_FORMATS = {
    "_delta_log": "Delta Lake",
    ".hoodie": "Hudi",
    "_spark_metadata": "Spark Structured Streaming",
    "metadata": "Iceberg",
    "snapshot": "Paimon",
}
# A directory with a common name is a log only if it has such a file.
LOG_FILE_PATTERNS = {
    "metadata": re.compile(r"(v\d+|\d+-[0-9a-f-]+)(\.gz)?\.metadata\.json(\.gz)?"),
    "snapshot": re.compile(r"snapshot-\d+"),
}
TABLE_REMEDIES = {
    "_delta_log": 'Name the table instead: { format = "delta", url = "URL" }.',
    "metadata": 'Name the table instead: { format = "iceberg", catalog = "NAME", table = "NAME" }.',
}
SNAPSHOT_REMEDY = (
    "Write a snapshot of the table as plain Parquet outside its directory. If the table has no "
    "row-level deletes, you can instead list its current files by name."
)
DENIAL_PATTERN = re.compile(r"_DENIED|AccessDenied|\b403\b")
# The log of a transactional Hive table is in the metastore. Its directories are named by write IDs.
HIVE_DIRECTORY_PATTERN = re.compile(r"(base|(delete_)?delta_\d{7})_\d{7}(_\d{4})?(_v\d+)?")


class TableDetector:
    def __init__(self, reader: DirectoryReader, is_plain: bool) -> None:
        """With `is_plain`, only a log identifies a table, and not the names of directories."""
        self._reader, self._is_plain = reader, is_plain
        self._log_names: dict[str, set[str]] = {}

    def record_children(self, directory: str, children: list[DirectoryEntry]) -> None:
        """A recorded directory needs no further request."""
        self._log_names[directory] = LOG_DIRECTORY_FORMATS.keys() & {
            child.name for child in children
        }

    def check_files(self, files: Sequence[DirectoryEntry], pattern: str) -> None:
        """Raise InvalidInputError if one of `files`, or its target, is below a table."""
        real_directories = {posixpath.dirname(file.real_path) for file in files}
        if not self._is_plain:
            check_hive_directories(real_directories, pattern)
        directories = real_directories | {posixpath.dirname(file.path) for file in files}
        checked: set[str] = set()
        for directory in sorted(directories):
            while directory and directory not in checked:
                checked.add(directory)
                for name in sorted(self._log_names.get(directory, LOG_DIRECTORY_FORMATS)):
                    if self._is_log(path := posixpath.join(directory, name)):
                        raise InvalidInputError(
                            f"{pattern} matches files of the {LOG_DIRECTORY_FORMATS[name]} table "
                            f"with the transaction log {path}. The log is not read, so deleted, "
                            "overwritten and uncommitted rows would be included. "
                            + TABLE_REMEDIES.get(name, SNAPSHOT_REMEDY)
                        )
                directory = posixpath.dirname(directory)

    def _is_log(self, path: str) -> bool:
        try:
            if all(entry.kind != "directory" for entry in self._reader.find_entries(path)):
                return False
            file_pattern = LOG_FILE_PATTERNS.get(posixpath.basename(path))
            return file_pattern is None or any(
                child.kind == "file" and file_pattern.fullmatch(child.name)
                for child in self._reader.list_children(path)
            )
        except OSError as error:
            # The credentials may be valid only below the pattern's directory.
            if isinstance(error, PermissionError) or DENIAL_PATTERN.search(str(error)):
                return False
            raise


def check_hive_directories(directories: set[str], pattern: str) -> None:
    """A compaction copies rows to a new directory, and deletes the old ones only later."""
    versions: dict[str, str] = {}
    for parent, name in map(posixpath.split, sorted(directories)):
        if HIVE_DIRECTORY_PATTERN.fullmatch(name) and versions.setdefault(parent, name) != name:
            raise InvalidInputError(
                f"{pattern} matches both {versions[parent]} and {name} in {parent}, which may be a "
                "transactional Hive table. The metastore is not read, so compacted, deleted and "
                "uncommitted rows would be included. Write a snapshot of the table as plain "
                "Parquet, or list its current directories by name. If it is not a Hive table, add "
                '`directory_format = "plain"` to [data].'
            )
