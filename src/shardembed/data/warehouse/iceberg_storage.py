"""Gives pyiceberg the storage of all other input, with its settings and its errors."""

import io
import re
from typing import NoReturn

from pyiceberg.io import FileIO, InputFile, InputStream

from shardembed.data.input_files.files import translate_read_errors
from shardembed.data.input_files.input_storage import create_handle


def convert_location(location: str) -> str:
    """Iceberg does not percent-encode its locations, and keeps the schemes of Hadoop."""
    return re.sub(r"^s3[an]://", "s3://", re.sub(r"^file:(//)?", "", location))


class StorageInputFile(InputFile):
    def __len__(self) -> int:
        return create_handle(convert_location(self.location)).size

    def exists(self) -> bool:
        raise NotImplementedError("A scan opens its files without testing for them.")

    def open(self, seekable: bool = True) -> InputStream:
        url = convert_location(self.location)
        with translate_read_errors(url), create_handle(url).open_file() as file:
            return io.BytesIO(file.read())


class StorageFileIO(FileIO):
    def new_input(self, location: str) -> InputFile:
        return StorageInputFile(location)

    def new_output(self, location: str) -> NoReturn:
        raise NotImplementedError("Input tables are read-only.")

    def delete(self, location: object) -> NoReturn:
        raise NotImplementedError("Input tables are read-only.")
