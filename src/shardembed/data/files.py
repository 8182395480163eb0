"""Input files: their records in a listing, their formats, and the expansion of patterns."""

import contextlib
import errno
import fnmatch
import posixpath
import re
from collections.abc import Iterator
from typing import Literal

import pyarrow as pa
from msgspec import Struct
from pyarrow import fs

from shardembed.config.job import DataConfig
from shardembed.data.filesystem import resolve_filesystem
from shardembed.errors import InvalidInputError, RecoverableError

FileFormat = Literal["parquet", "csv", "tsv"]

WILDCARD_PATTERN = re.compile(r"[*?[]")
# Writers such as Spark leave markers and checksums under these names: _SUCCESS, .part-0.crc.
HIDDEN_PREFIXES = (".", "_")
COMPRESSIONS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd", ".lz4": "lz4"}
TEXT_FORMATS: dict[str, FileFormat] = {".csv": "csv", ".tsv": "tsv", ".tab": "tsv"}
TRANSIENT_ERROR_NUMBERS = (errno.EIO, errno.ESTALE, errno.ETIMEDOUT)
TRANSIENT_S3_ERROR_PATTERN = re.compile(
    r"AWS Error (NETWORK_CONNECTION|REQUEST_TIMEOUT|SLOW_DOWN|THROTTLING|SERVICE_UNAVAILABLE"
    r"|INTERNAL_FAILURE|UNKNOWN \(HTTP status (5\d\d|429)\))"
)


class InputUnavailableError(RecoverableError):
    """The storage that holds an input file does not respond."""


class TextBlock(Struct, frozen=True, array_like=True):
    """Complete records that follow the previous block in the decompressed file."""

    byte_count: int
    line_count: int
    row_count: int
    checksum: int


class InputFile(Struct, frozen=True, array_like=True):
    """A file of a listing.

    A segment is a range of rows that can be decoded without decoding the rows before it.
    """

    pattern_index: int
    # Relative to the directory before the first wildcard of the pattern.
    name: str
    size: int
    # Of the footer of a Parquet file, or of the blocks of a text file.
    checksum: int
    # Run-length encoded: (rows per segment, number of consecutive segments).
    segment_runs: tuple[tuple[int, int], ...]
    # Block 0 is the header, which may be empty.
    text_blocks: tuple[TextBlock, ...] = ()

    @property
    def row_count(self) -> int:
        return sum(row_count * repeat_count for row_count, repeat_count in self.segment_runs)


@contextlib.contextmanager
def translate_read_errors(url: str) -> Iterator[None]:
    try:
        yield
    except (OSError, UnicodeDecodeError, pa.ArrowException) as error:
        is_transient = getattr(error, "errno", None) in TRANSIENT_ERROR_NUMBERS
        if is_transient or TRANSIENT_S3_ERROR_PATTERN.search(str(error)):
            raise InputUnavailableError(f"Cannot reach {url}: {error}") from None
        raise InvalidInputError(f"Cannot read {url}: {error}") from None


def create_changed_file_error(url: str) -> InvalidInputError:
    return InvalidInputError(
        f"{url} has changed since the job started. Restore it, or use a new state directory."
    )


def get_compression(url: str) -> str | None:
    return COMPRESSIONS.get(posixpath.splitext(url)[1].lower())


def get_file_format(data: DataConfig, url: str) -> FileFormat:
    if data.format != "auto":
        return data.format
    stem = posixpath.splitext(url)[0] if get_compression(url) else url
    extension = posixpath.splitext(stem)[1].lower()
    is_text = (data.delimiter or data.column_names) and extension != ".parquet"
    return TEXT_FORMATS.get(extension, "csv" if is_text else "parquet")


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


def find_files(pattern: str, base_directory: str) -> list[tuple[str, int]]:
    """Return the sorted names, relative to the pattern's directory, and sizes of its files."""
    directory, rest = split_pattern(pattern, base_directory)
    filesystem, root = resolve_filesystem(directory or "/")
    with translate_read_errors(pattern):
        entries = list(match_components(filesystem, root, rest.split("/")))
    if not entries:
        raise InvalidInputError(f"No input file matches {pattern}.")
    return sorted({(entry.path[len(root) :].lstrip("/"), entry.size) for entry in entries})


def match_components(
    filesystem: fs.FileSystem, directory: str, components: list[str]
) -> Iterator[fs.FileInfo]:
    """Yield the files that match `components`, and all files in matching directories."""
    component, *rest = components or ["*"]
    if component == "**":
        yield from match_components(filesystem, directory, rest)
        if not rest:
            return
        component, rest = "*", components
    entries = [filesystem.get_file_info(posixpath.join(directory, component))]
    if entries[0].type == fs.FileType.NotFound and WILDCARD_PATTERN.search(component):
        entries = [
            entry
            for entry in filesystem.get_file_info(fs.FileSelector(directory, allow_not_found=True))
            if fnmatch.fnmatchcase(entry.base_name, component)
            and (entry.base_name[0] not in HIDDEN_PREFIXES or component[0] in HIDDEN_PREFIXES)
        ]
    for entry in entries:
        if entry.type == fs.FileType.Directory:
            yield from match_components(filesystem, entry.path, rest)
        elif entry.is_file and not rest:
            yield entry
