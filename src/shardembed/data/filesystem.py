"""File systems for paths and URLs."""

import os

import pyarrow as pa
from pyarrow import fs

from shardembed.config.local_paths import get_absolute_path
from shardembed.config.redaction import USER_INFO_PATTERN, redact_text
from shardembed.errors import InvalidJobError


def resolve_filesystem(url: str | os.PathLike[str]) -> tuple[fs.FileSystem, str]:
    """Return the file system of a local path or URL, and the path within it.

    That of `s3://` has only the methods that `file_operations` needs.
    """
    scheme, separator, path = os.fspath(url).partition("://")
    if not separator:
        return fs.LocalFileSystem(), get_absolute_path(url)
    if scheme == "s3" and USER_INFO_PATTERN.search(os.fspath(url)):
        # They would be sent as part of the bucket name, and repeated in error messages.
        raise InvalidJobError(
            f"The URL {redact_text(os.fspath(url))} contains credentials. Remove them, and set "
            "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."
        )
    try:
        if scheme != "s3":
            return fs.FileSystem.from_uri(os.fspath(url))
        from shardembed.data.s3.filesystem import S3FileSystem  # boto3 is slow to import.

        return S3FileSystem(), path.rstrip("/")
    except (pa.ArrowException, OSError) as error:
        raise InvalidJobError(redact_text(f"Cannot open {url}: {error}")) from None
