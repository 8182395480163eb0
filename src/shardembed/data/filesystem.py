"""PyArrow file systems for paths and URLs."""

import copy
import functools
import os
import weakref
from collections.abc import Callable
from typing import TypeVar

import pyarrow as pa
from pyarrow import fs

from shardembed.config.local_paths import get_absolute_path
from shardembed.config.redaction import USER_INFO_PATTERN, redact_text
from shardembed.errors import InvalidJobError

S3_CONNECT_TIMEOUT_SECONDS = 5
# The time without received data after which a request fails, not a limit on its duration.
S3_REQUEST_TIMEOUT_SECONDS = 20

Result = TypeVar("Result")

# By the ID of a result of `connect_s3`: its latest copy, and the change time of the keys' file.
current_s3_clients: dict[int, tuple[fs.FileSystem, int | None]] = {}


def resolve_filesystem(url: str | os.PathLike[str]) -> tuple[fs.FileSystem, str]:
    """Return the file system of a local path or URL, and the path within it.

    For `s3://`, the endpoint, region and credentials come from the AWS environment variables.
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
        ca_file = os.environ.get("AWS_CA_BUNDLE") or None
        if ca_file and not os.path.isfile(ca_file):
            raise OSError(f"AWS_CA_BUNDLE is {ca_file}, which is not a file")
        region = os.environ.get("AWS_REGION") or os.environ.get("AWS_DEFAULT_REGION")
        bucket, access_key = path.partition("/")[0], os.environ.get("AWS_ACCESS_KEY_ID")
        return connect_s3(bucket, get_s3_endpoint(), region, ca_file, access_key), path.rstrip("/")
    except (pa.ArrowException, OSError) as error:
        raise InvalidJobError(redact_text(f"Cannot open {url}: {error}")) from None


def get_s3_endpoint() -> str | None:
    """An endpoint without a scheme uses HTTPS."""
    endpoint = os.environ.get("AWS_ENDPOINT_URL_S3") or os.environ.get("AWS_ENDPOINT_URL")
    return f"https://{endpoint}" if endpoint and "://" not in endpoint else endpoint or None


@functools.cache
def connect_s3(
    bucket: str,
    endpoint: str | None,
    region: str | None,
    ca_file: str | None,
    access_key: str | None,
) -> fs.FileSystem:
    """Return a shared client. `access_key` is only a cache key: the AWS SDK reads credentials."""
    change_time = get_credentials_change_time()
    filesystem = fs.S3FileSystem(
        endpoint_override=endpoint,
        region=region or ("us-east-1" if endpoint else fs.resolve_s3_region(bucket)),
        tls_ca_file_path=ca_file,
        connect_timeout=S3_CONNECT_TIMEOUT_SECONDS,
        request_timeout=S3_REQUEST_TIMEOUT_SECONDS,
    )
    current_s3_clients[id(filesystem)] = (filesystem, change_time)
    weakref.finalize(filesystem, current_s3_clients.pop, id(filesystem))  # IDs are reused.
    return filesystem


def get_credentials_change_time() -> int | None:
    path = os.environ.get("AWS_SHARED_CREDENTIALS_FILE") or "~/.aws/credentials"
    try:
        return os.stat(os.path.expanduser(path)).st_ctime_ns
    except OSError:
        return None


def call_with_current_keys(
    filesystem: fs.FileSystem, request: Callable[[fs.FileSystem], Result]
) -> Result:
    """Repeat a failed idempotent `request` with a new client if the credentials file has changed.

    Arrow's S3 client keeps the keys of that file for minutes, and reports a denial in many ways.
    """
    if id(filesystem) not in current_s3_clients:
        return request(filesystem)
    client, previous_change_time = current_s3_clients[id(filesystem)]
    try:
        return request(client)
    except FileNotFoundError:
        raise
    except OSError:
        if (change_time := get_credentials_change_time()) in (None, previous_change_time):
            raise
    client = copy.copy(filesystem)  # It has the same options, and reads the credentials again.
    current_s3_clients[id(filesystem)] = (client, change_time)
    return request(client)
