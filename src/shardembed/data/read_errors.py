"""Errors that identify the listed file whose read failed, so that other hosts can repeat it."""

import contextlib
from collections.abc import Iterator
from typing import NamedTuple

from shardembed.data.files import InputUnavailableError
from shardembed.errors import InvalidInputError


class FileKey(NamedTuple):
    """Identifies a listed file on every host. Its URL depends on the host's mount path."""

    source_key: str
    pattern_index: int
    name: str

    def describe_file(self) -> str:
        return f"data.{self.source_key}[{self.pattern_index}] file {self.name}"


class FileReadError(Exception):
    file_key: FileKey


class InvalidFileError(FileReadError, InvalidInputError):
    """On this host, a listed file is missing, denied, corrupt or different from its listing."""


class UnavailableFileError(FileReadError, InputUnavailableError):
    """The storage of a listed file does not respond to this host."""


@contextlib.contextmanager
def attach_file_key(file_key: FileKey) -> Iterator[None]:
    try:
        yield
    except (InvalidInputError, InputUnavailableError) as error:
        is_invalid = isinstance(error, InvalidInputError)
        file_error = (InvalidFileError if is_invalid else UnavailableFileError)(str(error))
        file_error.file_key = file_key
        raise file_error from error
