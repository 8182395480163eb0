"""Errors that identify the listed file whose read failed, so that other hosts can repeat it."""

import contextlib
from collections.abc import Callable, Iterator
from typing import NamedTuple

from shardembed.data.input_files.files import InputUnavailableError
from shardembed.errors import InvalidInputError


class FileKey(NamedTuple):
    """Identifies a listed file on every host. Its URL depends on the host's mount path."""

    source_key: str
    pattern_index: int
    name: str
    # The rows whose decoding failed, although the file seemed unchanged. Otherwise empty.
    row_range: tuple[int, int] = (0, 0)

    def describe_file(self) -> str:
        start, stop = self.row_range
        rows = f", rows {start} to {stop}" if start < stop else ""
        return f"data.{self.source_key}[{self.pattern_index}] file {self.name}{rows}"


class FileReadError(Exception):
    file_key: FileKey


class InvalidFileError(FileReadError, InvalidInputError):
    """On this host, a listed file is missing, denied, corrupt or different from its listing."""


class UnavailableFileError(FileReadError, InputUnavailableError):
    """The storage of a listed file does not respond to this host."""


@contextlib.contextmanager
def attach_file_key(get_file_key: Callable[[], FileKey]) -> Iterator[None]:
    try:
        yield
    except (InvalidInputError, InputUnavailableError) as error:
        is_invalid = isinstance(error, InvalidInputError)
        file_error = (InvalidFileError if is_invalid else UnavailableFileError)(str(error))
        file_key = get_file_key()
        # Every host would download the rows, which an outage gives no reason for.
        file_error.file_key = file_key if is_invalid else file_key._replace(row_range=(0, 0))
        raise file_error from error
