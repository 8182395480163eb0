"""The listing: the input files of a job, fixed when the job starts."""

import itertools
import posixpath
from collections.abc import Callable, Sequence
from typing import Literal

import msgspec
import xxhash
from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.config.progress import FileOrder
from shardembed.config.table_source import InputSource, TableSource, list_sources
from shardembed.data.description import FileDescriber, FileEntry, get_file_version
from shardembed.data.input_files.files import InputFile
from shardembed.data.input_files.patterns import (
    get_sort_key,
)
from shardembed.data.sources import FileLocation, find_source_files, locate_file
from shardembed.errors import InvalidInputError

Split = Literal["train", "eval"]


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
    # The default is the order of the commits that lack this field.
    file_order: FileOrder = "lexicographic"

    @property
    def sample_count(self) -> int:
        return self.row_stop - self.row_start


def list_empty_files(*listings: Listing) -> list[str]:
    """Return the names of the files without rows. Both splits may have the same files."""
    files = {listing.source_key: listing.files for listing in listings}
    return [file.name for each in files.values() for file in each if not file.extent_runs]


def get_patterns(job: Job, source_key: Split) -> tuple[InputSource, ...]:
    return list_sources(getattr(job.data, source_key))


def get_source_key(job: Job, split: Split) -> Split:
    return "train" if job.data.eval_fraction else split


def locate_listed_file(job: Job, listing: Listing, file: InputFile) -> FileLocation:
    return locate_file(job, get_patterns(job, listing.source_key)[file.pattern_index], file.name)


def list_dataset(
    job: Job, split: Split, known: Listing | None = None, hashes_content: bool = False
) -> Listing:
    """Find the files of `split`, and check their columns.

    `known` is an earlier listing of the same job. Its unchanged files are not opened again, and the
    result has content checksums only if it has them, or with `hashes_content`.
    """
    source_key = get_source_key(job, split)
    known_files = known.files if known and known.source_key == source_key else ()
    files = list_files(job, get_patterns(job, source_key), True, known_files, hashes_content)
    return build_listing(job, split, files)


def build_listing(job: Job, split: Split, files: tuple[InputFile, ...]) -> Listing:
    """`files` are those of the source key of `split`, in natural order."""
    fraction, source_key = job.data.eval_fraction, get_source_key(job, split)
    patterns = get_patterns(job, source_key)
    start, stop = 0, sum(file.row_count for file in files)
    if fraction:
        boundary = stop - round(stop * fraction)
        start, stop = (0, boundary) if split == "train" else (boundary, stop)
    if patterns and start == stop:
        cause = f" with data.eval_fraction = {fraction}" if fraction else ": its files are empty"
        names = ", ".join(map(str, patterns))
        raise InvalidInputError(f"{names} has no {split} samples{cause}.")
    return Listing(source_key, files, start, stop, hash_listing(files, start, stop), "natural")


def remove_locations(files: Sequence[InputFile]) -> list[InputFile]:
    """Return the files with rows, named relative to the common path of those of their pattern.

    A name begins with that of the directory or file that the pattern names, such as a mount point.
    """
    results = []
    files = [file for file in files if file.extent_runs]
    for _, grouped_files in itertools.groupby(files, lambda file: file.pattern_index):
        group = list(grouped_files)
        prefix = posixpath.commonprefix([f"{file.name}/" for file in group])
        results += [replace(file, name=file.name[prefix.rfind("/") + 1 :]) for file in group]
    return results


def hash_listing(files: Sequence[InputFile], row_start: int, row_stop: int) -> str:
    return hash_files(remove_locations(files), row_start, row_stop)


def hash_files(files: Sequence[InputFile], row_start: int, row_stop: int) -> str:
    contents = [replace(file, change_time=0) for file in files if file.extent_runs]
    return xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode((contents, row_start, row_stop)))


def sort_listing(listing: Listing, order: FileOrder) -> Listing:
    if order == listing.file_order:
        return listing
    files = sorted(
        listing.files, key=lambda file: (file.pattern_index, get_sort_key(file.name, order))
    )
    fingerprint = hash_listing(files, listing.row_start, listing.row_stop)
    return replace(listing, files=tuple(files), fingerprint=fingerprint, file_order=order)


def find_entries(
    job: Job, patterns: Sequence[InputSource], on_progress: Callable[[], None] = lambda: None
) -> list[FileEntry]:
    """Return the files of each pattern in turn, in natural order or that of their table."""
    entries, first_locations = [], dict[str, FileLocation]()
    for pattern_index, pattern in enumerate(patterns):
        for file in find_source_files(job, pattern, on_progress):
            location = locate_file(job, pattern, file.name)
            url, first = location.url, first_locations.get(file.real_path)
            entries.append(FileEntry(pattern, pattern_index, *file))
            # The statistics of a table cannot exclude every file without a matching row.
            if first and location.selects_no_rows(on_progress):
                continue
            first_url = first.url if first and not first.selects_no_rows(on_progress) else None
            if first_url == url:
                hint = "" if isinstance(pattern, str) else " Join its filters with OR in one entry."
                raise InvalidInputError(
                    f"{url} is listed twice, the second time by {pattern}.{hint}"
                )
            if first_url and file.size:
                raise InvalidInputError(
                    f"{first_url} is listed twice, the second time as {url} by {pattern}. Remove "
                    "the symbolic link, or use a pattern that matches only one of the names."
                )
            first_locations[file.real_path] = location
    return entries


def list_files(
    job: Job,
    patterns: Sequence[InputSource],
    has_labels: bool = True,
    known_files: Sequence[InputFile] = (),
    hashes_content: bool = False,
) -> tuple[InputFile, ...]:
    entries = find_entries(job, patterns)
    hashes_content |= any(file.content_checksum is not None for file in known_files)
    if job.data.column_defaults or any(isinstance(each, TableSource) for each in patterns):
        known_files = ()  # The rows of an unchanged file may differ.
    files = {get_file_version(file): file for file in known_files}
    new_entries = [entry for entry in entries if get_file_version(entry) not in files]
    new_files = FileDescriber(job, has_labels, hashes_content).describe_files(new_entries)
    files.update((get_file_version(file), file) for file in new_files)
    return tuple(files[get_file_version(entry)] for entry in entries)


def get_content_key(file: InputFile) -> tuple:
    """Return a value that is equal for files with the same samples, wherever they are."""
    return file.size, file.checksum, file.content_checksum, file.partition_values


def has_same_content(stored: InputFile, current: InputFile) -> bool:
    if stored.content_checksum is None or current.content_checksum is None:
        current = replace(current, content_checksum=stored.content_checksum)
    return stored == replace(current, name=stored.name, change_time=stored.change_time)


def list_differences(stored: Listing, current: Listing, ignores_location: bool) -> list[str]:
    def index_files(listing: Listing) -> dict[tuple[int, str], InputFile]:
        files = [file for file in listing.files if file.extent_runs]
        keys = remove_locations(files) if ignores_location else files
        return {(key.pattern_index, key.name): file for key, file in zip(keys, files, strict=True)}

    old, new = index_files(stored), index_files(current)
    differences = [
        *(f"{old[key].name} is missing" for key in old if key not in new),
        *(f"{new[key].name} is new" for key in new if key not in old),
        *(
            f"{new[key].name} has changed"
            for key in old
            if key in new and not has_same_content(old[key], new[key])
        ),
    ]
    # A table orders its files by its log, so equal names do not imply an equal order.
    reorderings = (
        f"{new[new_key].name} now precedes {new[old_key].name}"
        for old_key, new_key in zip(old, new, strict=True)
        if old_key != new_key
    )
    return differences or list(itertools.islice(reorderings, 1))


def check_same_listing(stored: Listing, current: Listing) -> None:
    """Raise InvalidInputError with the first file that differs between the two listings.

    Files without rows are ignored, and so is `file_order`: a job keeps that of its progress.
    """
    if stored.fingerprint == current.fingerprint:
        return
    current = sort_listing(current, stored.file_order)
    # An added or missing file can change the common path, and with it every relative name.
    differences = min((list_differences(stored, current, each) for each in (False, True)), key=len)
    if not differences:
        if (stored.row_start, stored.row_stop) == (current.row_start, current.row_stop):
            return
        differences = ["data.eval_fraction has changed"]
    others = f", and {len(differences) - 1} more files differ" if len(differences) > 1 else ""
    raise InvalidInputError(
        f"The files of data.{current.source_key} differ from those that the job started with: "
        f"{differences[0]}{others}. Restore them, or use a new state directory."
    )
