"""The expansion of the patterns of `data.train` and `data.eval`, and the order of their files."""

import fnmatch
import posixpath
import re
from collections.abc import Callable, Iterator
from typing import NamedTuple
from urllib.parse import quote, unquote

from shardembed.config.job import Job
from shardembed.config.progress import FileOrder
from shardembed.data.input_files.directories import DirectoryEntry
from shardembed.data.input_files.files import translate_read_errors
from shardembed.data.input_files.input_storage import create_directory_reader
from shardembed.data.input_files.sidecars import is_sidecar
from shardembed.data.input_files.table_formats import TableDetector
from shardembed.errors import InvalidInputError
from shardembed.filesystems.filesystem import resolve_filesystem

WILDCARD_PATTERN = re.compile(r"[*?[]")
NUMBER_PATTERN = re.compile(r"0*([0-9]+)")
# Python decodes the bytes of a file name that are not UTF-8 to these code points.
SURROGATE_PATTERN = re.compile(r"[\udc80-\udcff]")
# Writers such as Spark leave markers and checksums under these names: _SUCCESS, .part-0.crc.
HIDDEN_PREFIXES = (".", "_")
# Any other broken link may be a directory of input files, even `site=example.com` or `clicks.db`.
NON_DIRECTORY_PATTERN = re.compile(r"[^=]*\.(err|json|lock|log|out|pid|sock|txt)([.-][\d-]+)?")


class FoundFile(NamedTuple):
    # Relative to the directory of `split_pattern`.
    name: str
    size: int
    change_time: int
    # Without symbolic links.
    real_path: str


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


def find_files(job: Job, pattern: str, on_progress: Callable[[], None]) -> list[FoundFile]:
    """Return the files of `pattern` in natural order. Each directory calls `on_progress`."""
    directory, rest = split_pattern(pattern, job.base_directory)
    rest = unquote(rest) if is_percent_encoded(directory) else rest
    with translate_read_errors(pattern):
        matcher = PatternMatcher(job, directory, on_progress)
        entries = {
            entry.path: entry for entry in matcher.match_components(matcher.root, rest.split("/"))
        }
        files = [
            FoundFile(matcher.get_name(entry), entry.size, entry.change_time, entry.real_path)
            for entry in entries.values()
        ]
        if not files:
            has_escape = is_percent_encoded(pattern) and "%" in pattern
            hint = " In this URL, write a % of a file name as %25." if has_escape else ""
            raise InvalidInputError(f"No input file matches {pattern}.{hint}")
        # A file that is named exactly is read even if it belongs to a table.
        if {file.name for file in files} != {rest}:
            matcher.table_detector.check_files(list(entries.values()), pattern)
    return sorted(files, key=lambda file: get_sort_key(file.name))


def can_be_directory(entry: DirectoryEntry) -> bool:
    if entry.kind == "broken_link":
        return not NON_DIRECTORY_PATTERN.fullmatch(entry.name)
    return entry.kind != "file"


class PatternMatcher:
    """Finds files below the path or URL `directory`."""

    def __init__(self, job: Job, directory: str, on_progress: Callable[[], None]) -> None:
        self.job = job
        self.directory = directory
        self.on_progress = on_progress
        filesystem, root = resolve_filesystem(directory or "/")
        # A slash at the end of `directory` is part of S3 keys.
        self.root = directory[5:] if directory.startswith("s3://") else root.rstrip("/")
        self.reader = create_directory_reader(filesystem)
        self.table_detector = TableDetector(self.reader, job.data.directory_format == "plain")
        # The real path and the remaining components of each directory that is being searched.
        self.ancestors: list[tuple[str, list[str]]] = []

    def get_name(self, entry: DirectoryEntry) -> str:
        name = entry.path[len(self.root) + 1 :]
        if SURROGATE_PATTERN.search(name):
            raise InvalidInputError(
                f"The file name {name!r} in {self.directory} is not valid UTF-8. Rename it."
            )
        return name

    def get_url(self, entry: DirectoryEntry) -> str:
        return join_url(self.directory, self.get_name(entry))

    def is_skipped(self, entry: DirectoryEntry, component: str) -> bool:
        """Return whether the wildcards of `component` skip `entry` although its name matches."""
        if entry.name.startswith(HIDDEN_PREFIXES) and not component.startswith(HIDDEN_PREFIXES):
            return True
        is_candidate = component.endswith("*") and entry.kind == "file"
        return is_candidate and is_sidecar(self.job, self.get_url(entry), entry.name, entry.size)

    def match_components(self, directory: str, components: list[str]) -> Iterator[DirectoryEntry]:
        """Yield the files that match `components`, and all files in matching directories."""
        self.on_progress()
        component, *rest = components or ["*"]
        if component == "**":
            yield from self.match_components(directory, rest)
            if not rest:
                return
            component, rest = "*", components
        elif "**" in component:
            prefix, _, suffix = component.partition("**")
            prefix, suffix = f"{prefix}*", f"*{suffix.lstrip('*')}"
            yield from self.match_components(directory, [prefix + suffix[1:], *rest])
            component, rest = prefix, ["**", suffix, *rest]
        entries = []
        if "*" not in component:
            entries = self.reader.find_entries(f"{directory}/{component}", bool(rest))
        if not entries and WILDCARD_PATTERN.search(component):
            children = self.reader.list_children(directory)
            self.table_detector.record_children(directory, children)
            for entry in children:
                if not entry.name:  # In an S3 key, as in a local path, `a//b` is in `a`.
                    yield from self.match_components(entry.path, [component, *rest])
                elif (
                    (not rest or can_be_directory(entry))
                    and (entry.name == component or fnmatch.fnmatchcase(entry.name, component))
                    and not self.is_skipped(entry, component)
                ):
                    entries.append(entry)
        for entry in entries:
            yield from self.match_entry(entry, rest)

    def match_entry(self, entry: DirectoryEntry, components: list[str]) -> Iterator[DirectoryEntry]:
        if entry.kind == "broken_link":
            raise InvalidInputError(
                f"{self.get_url(entry)} is a symbolic link to {entry.real_path}, which does not "
                "exist. Restore or mount the target, or remove the link."
            )
        if entry.kind == "directory":
            # A link to an ancestor leads only to files that are found without it.
            if (search := (entry.real_path, components)) not in self.ancestors:
                self.ancestors.append(search)
                yield from self.match_components(entry.path, components)
                self.ancestors.pop()
        elif not components:
            if entry.kind == "special_file":
                raise InvalidInputError(
                    f"{self.get_url(entry)} is a pipe, socket or device. Input is read more than "
                    "once: write it to a regular file, or exclude it with a pattern."
                )
            yield entry
