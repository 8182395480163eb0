"""File systems for paths and URLs."""

import os

import pyarrow as pa
from pyarrow import fs

from shardembed.config.local_paths import get_absolute_path
from shardembed.config.redaction import redact_text
from shardembed.config.urls import check_location
from shardembed.errors import InvalidJobError


def resolve_filesystem(url: str | os.PathLike[str]) -> tuple[fs.FileSystem, str]:
    """Return the file system of a local path or URL, and the path within it.

    That of `s3://` has only the methods that `file_operations` needs.
    """
    check_location(os.fspath(url))
    scheme, separator, path = os.fspath(url).partition("://")
    if not separator:
        return fs.LocalFileSystem(), get_absolute_path(url)
    try:
        if scheme != "s3":
            return fs.FileSystem.from_uri(os.fspath(url))
        from shardembed.filesystems.s3.filesystem import S3FileSystem  # boto3 is slow to import.

        return S3FileSystem(), path.rstrip("/")
    except (pa.ArrowException, OSError) as error:
        raise InvalidJobError(redact_text(f"Cannot open {url}: {error}")) from None
