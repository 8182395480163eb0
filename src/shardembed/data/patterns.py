"""The expansion of the patterns of `data.train` and `data.eval`, and the order of their files."""

import fnmatch
import posixpath
import re
from collections.abc import Callable, Iterator
from typing import NamedTuple
from urllib.parse import quote, unquote

from pyarrow import fs

from shardembed.config.progress import FileOrder
from shardembed.data.files import get_change_time, translate_read_errors
from shardembed.data.filesystem import resolve_filesystem
from shardembed.data.table_formats import TableDetector
from shardembed.errors import InvalidInputError

WILDCARD_PATTERN = re.compile(r"[*?[]")
NUMBER_PATTERN = re.compile(r"0*([0-9]+)")
# Writers such as Spark leave markers and checksums under these names: _SUCCESS, .part-0.crc.
HIDDEN_PREFIXES = (".", "_")
# Marker, schema, checksum and documentation files. Other JSON and text files may hold samples, so
# skipping them could drop rows.
SIDECAR_PATTERN = re.compile(
    r".*\.(avsc|crc|done|ini|ipynb|md|md5|metadata|ok|pbtxt|proto|py|ready|schema|sh|sha1|sha256"
    r"|sql|success|toml|ya?ml)"
    r"|(done|licen[cs]e|(check|md5|sha\d+)sums?|readme|ready|schema|success|.*manifest)(\.txt)?"
    r"|(.*[._-])?(info|manifest|metadata|schema|stats)\.json|thumbs\.db",
    re.IGNORECASE,
)
MAX_SIDECAR_BYTES = 1 << 20
# A smaller file cannot be Parquet with a label and a feature, so it need not be opened.
MIN_PARQUET_BYTES = 128


class FoundFile(NamedTuple):
    # Relative to the directory of `split_pattern`.
    name: str
    size: int
    change_time: int


def split_pattern(pattern: str, base_directory: str) -> tuple[str, str]:
    """Return the directory before the first wildcard or the last component, and the rest.

    Characters in `base_directory`, which the user did not write, are not wildcards.
    """
    pattern = pattern.rstrip("/")
    literal_length = len(posixpath.commonprefix([pattern, base_directory + "/"]))
    wildcard = WILDCARD_PATTERN.search(pattern, literal_length)
    index = pattern.rindex("/", 0, wildcard.start() if wildcard else None)
    if pattern[:index].endswith(":/"):  # The last component is a bucket.
        return pattern, "**"
    return pattern[:index], pattern[index + 1 :]


def is_percent_encoded(url: str) -> bool:
    """Local paths and S3 keys are literal. Arrow decodes the path of any other URL."""
    return "://" in url and not url.startswith("s3://")


def join_url(directory: str, name: str) -> str:
    return f"{directory}/{quote(name, safe='/=') if is_percent_encoded(directory) else name}"


def get_sort_key(name: str, order: FileOrder = "natural") -> tuple[str, ...]:
    """The natural order compares runs of digits as numbers, and all else by code point."""
    if order == "lexicographic":
        return (name,)
    return NUMBER_PATTERN.sub(lambda match: f"{len(match[1]):04}{match[1]}", name), name


def find_files(
    pattern: str, base_directory: str, on_progress: Callable[[], None]
) -> list[FoundFile]:
    """Return the files of `pattern` in natural order. Each directory calls `on_progress`."""
    directory, rest = split_pattern(pattern, base_directory)
    rest = unquote(rest) if is_percent_encoded(directory) else rest
    filesystem, root = resolve_filesystem(directory or "/")
    matcher = PatternMatcher(filesystem, on_progress)
    with translate_read_errors(pattern):
        files = {
            FoundFile(
                info.path[len(root) :].lstrip("/"), info.size, get_change_time(filesystem, info)
            )
            for info in matcher.match_components(root, rest.split("/"))
        }
        if not files:
            has_escape = is_percent_encoded(pattern) and "%" in pattern
            hint = " In this URL, write a % of a file name as %25." if has_escape else ""
            raise InvalidInputError(f"No input file matches {pattern}.{hint}")
        # A file that is named exactly is read even if it belongs to a table.
        if {file.name for file in files} != {rest}:
            paths = [posixpath.join(root, file.name) for file in files]
            matcher.table_detector.check_files(paths, pattern)
    return sorted(files, key=lambda file: get_sort_key(file.name))


class PatternMatcher:
    def __init__(self, filesystem: fs.FileSystem, on_progress: Callable[[], None]) -> None:
        self.filesystem = filesystem
        self.on_progress = on_progress
        self.table_detector = TableDetector(filesystem)

    def is_skipped(self, info: fs.FileInfo, component: str) -> bool:
        """Return whether the wildcards of `component` skip `info` although its name matches."""
        name = info.base_name
        if name.startswith(HIDDEN_PREFIXES) and not component.startswith(HIDDEN_PREFIXES):
            return True
        return component.endswith("*") and info.is_file and self.is_sidecar(info)

    def is_sidecar(self, info: fs.FileInfo) -> bool:
        """The name alone does not decide: clicks.md and part-0.ready may hold samples."""
        if info.size > MAX_SIDECAR_BYTES or not SIDECAR_PATTERN.fullmatch(info.base_name):
            return False
        if info.size < MIN_PARQUET_BYTES:
            return True
        with self.filesystem.open_input_file(info.path) as file:
            return file.read(4) != b"PAR1"

    def match_components(self, directory: str, components: list[str]) -> Iterator[fs.FileInfo]:
        """Yield the files that match `components`, and all files in matching directories."""
        self.on_progress()
        component, *rest = components or ["*"]
        if component == "**":
            yield from self.match_components(directory, rest)
            if not rest:
                return
            component, rest = "*", components
        entries = [self.filesystem.get_file_info(posixpath.join(directory, component))]
        if entries[0].type == fs.FileType.NotFound and WILDCARD_PATTERN.search(component):
            children = self.filesystem.get_file_info(
                fs.FileSelector(directory, allow_not_found=True)
            )
            self.table_detector.record_children(directory, children)
            entries = [
                entry
                for entry in children
                if fnmatch.fnmatchcase(entry.base_name, component)
                and not self.is_skipped(entry, component)
            ]
        for entry in entries:
            if entry.type == fs.FileType.Directory:
                yield from self.match_components(entry.path, rest)
            elif entry.is_file and not rest:
                yield entry
