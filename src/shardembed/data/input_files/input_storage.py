"""Selects the classes that list and read the input on each kind of storage."""

from collections.abc import Callable

from pyarrow import fs

from shardembed.data.input_files.directories import DirectoryReader, LocalDirectoryReader
from shardembed.data.input_files.handles import InputHandle
from shardembed.filesystems.filesystem import resolve_filesystem


def create_directory_reader(filesystem: fs.FileSystem) -> DirectoryReader:
    if filesystem.type_name == "s3":
        from shardembed.data.input_files.s3_input import (
            S3DirectoryReader,  # boto3 is slow to import.
        )

        return S3DirectoryReader(filesystem)
    is_local = isinstance(filesystem, fs.LocalFileSystem)
    return LocalDirectoryReader(filesystem) if is_local else DirectoryReader(filesystem)


def create_handle(url: str, on_progress: Callable[[], None] = lambda: None) -> InputHandle:
    if resolve_filesystem(url)[0].type_name == "s3":
        from shardembed.data.input_files.s3_input import S3Handle

        return S3Handle(url, on_progress)
    return InputHandle(url, on_progress)
