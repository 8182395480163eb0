"""The listing: the input files of a job, fixed when the job starts."""

import itertools
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Literal

import msgspec
import pyarrow as pa
import xxhash

from shardembed.config.job import Job
from shardembed.data.decode import check_schema
from shardembed.data.files import (
    InputFile,
    TextBlock,
    find_files,
    get_file_format,
    split_pattern,
    translate_read_errors,
)
from shardembed.data.parquet import ParquetSource
from shardembed.data.text import TextSource
from shardembed.errors import InvalidInputError

Split = Literal["train", "eval"]
# The pattern index, name and size of a file.
FileEntry = tuple[int, str, int]

LISTING_THREAD_COUNT = 8


class Listing(msgspec.Struct, frozen=True):
    """The samples of a split: rows `row_start` to `row_stop` of the concatenated files.

    It contains no absolute path, so it is valid on a host that mounts the data elsewhere.
    """

    # The key of [data] whose patterns the files match.
    source_key: Split
    files: tuple[InputFile, ...]
    row_start: int
    row_stop: int
    fingerprint: str

    @property
    def sample_count(self) -> int:
        return self.row_stop - self.row_start


def get_patterns(job: Job, source_key: Split) -> tuple[str, ...]:
    patterns = getattr(job.data, source_key) or ()
    return (patterns,) if isinstance(patterns, str) else patterns


def get_file_url(job: Job, pattern: str, name: str) -> str:
    return f"{split_pattern(pattern, job.base_directory)[0]}/{name}"


def list_dataset(job: Job, split: Split, known: Listing | None = None) -> Listing:
    """Find the files of `split`, and check their columns.

    A text file is read to count its rows, unless `known`, an earlier listing of the same job, has
    it with the same size. Reading it later still verifies the checksum of each block.
    """
    fraction = job.data.eval_fraction
    source_key: Split = "train" if fraction else split
    patterns = get_patterns(job, source_key)
    known_files = known.files if known and known.source_key == source_key else ()
    files = list_files(job, patterns, known_files=known_files)
    start, stop = 0, sum(file.row_count for file in files)
    if fraction:
        boundary = stop - round(stop * fraction)
        start, stop = (0, boundary) if split == "train" else (boundary, stop)
    if patterns and start == stop:
        cause = f" with data.eval_fraction = {fraction}" if fraction else ""
        raise InvalidInputError(f"{', '.join(patterns)} has no {split} samples{cause}.")
    fingerprint = xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode((files, start, stop)))
    return Listing(source_key, files, start, stop, fingerprint)


def list_files(
    job: Job,
    patterns: Sequence[str],
    has_labels: bool = True,
    known_files: Sequence[InputFile] = (),
) -> tuple[InputFile, ...]:
    """Return the files of each pattern in turn, sorted by name."""
    entries: dict[str, FileEntry] = {}
    for pattern_index, pattern in enumerate(patterns):
        for name, size in find_files(pattern, job.base_directory):
            if (url := get_file_url(job, pattern, name)) in entries:
                raise InvalidInputError(f"{url} is listed twice, the second time by {pattern}.")
            entries[url] = (pattern_index, name, size)
    known_text_files = {
        (file.pattern_index, file.name, file.size): file for file in known_files if file.text_blocks
    }
    column_names = job.get_column_names(has_labels)
    checked_schema = pa.schema([])

    def describe_file(url: str) -> InputFile:
        nonlocal checked_schema
        if entries[url] in known_text_files:
            return known_text_files[entries[url]]
        with translate_read_errors(url):
            if get_file_format(job.data, url) != "parquet":
                text = TextSource(url, job.data)
                return describe_text_file(entries[url], text, text.list_blocks(column_names))
            source = ParquetSource(url)
            row_counts = source.get_segment_row_counts()
            if row_counts and not (schema := source.get_schema()).equals(checked_schema):
                check_schema(job, schema, url, has_labels)
                checked_schema = schema
            return InputFile(*entries[url], source.checksum, encode_runs(row_counts))

    with ThreadPoolExecutor(LISTING_THREAD_COUNT, "listing") as executor:
        return tuple(executor.map(describe_file, entries))


def describe_text_file(entry: FileEntry, source: TextSource, blocks: list[TextBlock]) -> InputFile:
    row_counts = [block.row_count for block in blocks]
    return InputFile(
        *entry,
        checksum=xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(blocks)),
        segment_runs=encode_runs([sum(row_counts)] if source.compression else row_counts),
        text_blocks=tuple(blocks),
    )


def encode_runs(row_counts: list[int]) -> tuple[tuple[int, int], ...]:
    groups = itertools.groupby(filter(None, row_counts))
    return tuple((row_count, len(list(group))) for row_count, group in groups)


def check_same_listing(stored: Listing, current: Listing) -> None:
    """Raise InvalidInputError with the first file that differs between the two listings."""
    if stored.fingerprint == current.fingerprint:
        return
    old = {(file.pattern_index, file.name): file for file in stored.files}
    new = {(file.pattern_index, file.name): file for file in current.files}
    differences = [
        *(f"{key[1]} is missing" for key in old if key not in new),
        *(f"{key[1]} is new" for key in new if key not in old),
        *(f"{key[1]} has changed" for key in old if key in new and old[key] != new[key]),
    ] or ["data.eval_fraction has changed"]
    others = f", and {len(differences) - 1} more files differ" if len(differences) > 1 else ""
    raise InvalidInputError(
        f"The files of data.{current.source_key} differ from those that the job started with: "
        f"{differences[0]}{others}. Restore them, or use a new state directory."
    )
