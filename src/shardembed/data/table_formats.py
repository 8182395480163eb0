"""Refuses the directories of table formats, whose log determines which files are current."""

import os
import posixpath
import re
from collections.abc import Sequence

from pyarrow import fs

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


class TableDetector:
    def __init__(self, filesystem: fs.FileSystem) -> None:
        self._filesystem = filesystem
        self._log_names: dict[str, set[str]] = {}

    def record_children(self, directory: str, children: list[fs.FileInfo]) -> None:
        """A recorded directory needs no further request."""
        self._log_names[directory] = LOG_DIRECTORY_FORMATS.keys() & {
            child.base_name for child in children
        }

    def check_files(self, paths: Sequence[str], pattern: str) -> None:
        """Raise InvalidInputError if one of `paths`, or its target, is below a table."""
        directories = {posixpath.normpath(posixpath.dirname(path)) for path in paths}
        if isinstance(self._filesystem, fs.LocalFileSystem):
            links = filter(os.path.islink, paths)
            directories |= {os.path.realpath(directory) for directory in directories}
            directories |= {os.path.dirname(os.path.realpath(link)) for link in links}
        checked: set[str] = set()
        for directory in sorted(directories):
            while directory and directory not in checked:
                checked.add(directory)
                for name in sorted(self._log_names.get(directory, LOG_DIRECTORY_FORMATS)):
                    if self._is_log(path := posixpath.join(directory, name)):
                        raise InvalidInputError(
                            f"{pattern} matches files of the {LOG_DIRECTORY_FORMATS[name]} table "
                            f"with the transaction log {path}. The log is not read, so deleted, "
                            "overwritten and uncommitted rows would be included. Write a snapshot "
                            "of the table as plain Parquet outside its directory. If the table has "
                            "no row-level deletes, you can instead list its current files by name."
                        )
                directory = posixpath.dirname(directory)

    def _is_log(self, path: str) -> bool:
        try:
            if self._filesystem.get_file_info(path).type != fs.FileType.Directory:
                return False
            file_pattern = LOG_FILE_PATTERNS.get(posixpath.basename(path))
            return file_pattern is None or any(
                child.is_file and file_pattern.fullmatch(child.base_name)
                for child in self._filesystem.get_file_info(fs.FileSelector(path))
            )
        except OSError as error:
            # The credentials may be valid only below the pattern's directory.
            if isinstance(error, PermissionError) or re.search("_DENIED|\\b403\\b", str(error)):
                return False
            raise
