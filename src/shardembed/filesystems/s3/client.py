"""The client of all S3 requests, which therefore share their endpoint, proxy and credentials.

See journal/design/s3-client.md.
"""

import contextlib
import errno
import functools
import os
import ssl
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple, TypeVar

import botocore
import botocore.config
import botocore.exceptions
import botocore.parsers

from shardembed.filesystems.s3.session import create_session, register_key_reload
from shardembed.outages import OUTAGE_HTTP_STATUSES

CONNECT_TIMEOUT_SECONDS = 5
# The time without received data after which a request fails, not a limit on its duration.
REQUEST_TIMEOUT_SECONDS = 20
# boto3 follows the redirection to a bucket's own region, and remembers it.
DEFAULT_REGION = "us-east-1"
MAX_CONNECTION_COUNT = 64
MAX_REQUEST_ATTEMPT_COUNT = 3

Reply = TypeVar("Reply")


class TruncatedReplyError(Exception):
    """A reply without Content-Length has ended early."""


TRUNCATION_ERRORS = (
    TruncatedReplyError,
    botocore.exceptions.IncompleteReadError,
    botocore.exceptions.ResponseStreamingError,
    botocore.parsers.ResponseParserError,
)


def get_endpoint_variable() -> str | None:
    """An endpoint without a scheme uses HTTPS. For None, boto3 uses that of the profile."""
    endpoint = os.environ.get("AWS_ENDPOINT_URL_S3") or os.environ.get("AWS_ENDPOINT_URL")
    return f"https://{endpoint}" if endpoint and "://" not in endpoint else endpoint or None


def explain_anonymous_denial(http_response: Any, parsed: dict[str, Any], **_: object) -> None:
    if http_response.status_code == 403:
        error = parsed["Error"]
        error["Message"] = f"{error.get('Message', '')} (no AWS credentials were found)"


@functools.cache
def create_client(environment: frozenset[tuple[str, str]], is_brief: bool) -> Any:
    """`environment` is only a cache key. Without credentials, requests are anonymous."""
    session = create_session()
    is_anonymous = session.get_credentials() is None
    config = botocore.config.Config(
        connect_timeout=CONNECT_TIMEOUT_SECONDS,
        read_timeout=CONNECT_TIMEOUT_SECONDS if is_brief else REQUEST_TIMEOUT_SECONDS,
        retries={"mode": "standard"} | ({"total_max_attempts": 1} if is_brief else {}),
        max_pool_connections=MAX_CONNECTION_COUNT,
        request_checksum_calculation="when_required",
        # Some stores send the checksum of the whole object with a range of it.
        response_checksum_validation="when_required",
        signature_version=botocore.UNSIGNED if is_anonymous else None,
    )
    ca_file = session._session.get_config_variable("ca_bundle")
    if ca_file and not os.path.isfile(ca_file):
        raise OSError(f"AWS_CA_BUNDLE or the profile's ca_bundle is {ca_file}, which is not a file")
    try:
        client = session.client(
            "s3",
            os.environ.get("AWS_REGION") or session.region_name or DEFAULT_REGION,
            endpoint_url=get_endpoint_variable(),
            verify=ca_file or ssl.get_default_verify_paths().cafile,
            config=config,
        )
    except ValueError as error:  # The endpoint is not a valid URL.
        raise OSError(str(error)) from error
    if is_anonymous:
        client.meta.events.register("after-call.s3", explain_anonymous_denial)
    return register_key_reload(session, client)


# A child process must not share the connections of its parent.
os.register_at_fork(after_in_child=create_client.cache_clear)


def get_client(is_brief: bool = False) -> Any:
    """With `is_brief`, a request is sent once and has a short timeout."""
    environment = frozenset(
        (name, value)
        for name, value in os.environ.items()
        if name.startswith("AWS_") or name.lower().endswith("_proxy")
    )
    return create_client(environment, is_brief)


class Connection(NamedTuple):
    endpoint_url: str | None  # None for AWS itself.
    region: str
    keys: Any  # None for anonymous requests.
    ca_file: str | None


def describe_connection(bucket: str) -> Connection:
    """Return the settings for a library that cannot use this client."""
    with translate_client_errors():
        session, client = create_session(), get_client()
        credentials = session.get_credentials()
        keys = credentials and credentials.get_frozen_credentials()
    url, ca_file = client.meta.endpoint_url, session._session.get_config_variable("ca_bundle")
    if not url.endswith(".amazonaws.com") or url.endswith(".vpce.amazonaws.com"):
        return Connection(url, client.meta.region_name, keys, ca_file)
    reply = send_request(lambda client: client.head_bucket(Bucket=bucket))
    return Connection(None, reply.get("BucketRegion", client.meta.region_name), keys, ca_file)


def split_path(path: str) -> dict[str, str]:
    bucket, _, key = path.partition("/")
    return {"Bucket": bucket, "Key": key}


@contextlib.contextmanager
def translate_client_errors() -> Iterator[None]:
    """Raise OSError. A transient failure has the error number EIO, which `is_outage` accepts."""
    try:
        yield
    except (botocore.exceptions.ConnectionError, botocore.exceptions.HTTPClientError) as error:
        if "CERTIFICATE_VERIFY_FAILED" in str(error):
            raise OSError(f"{error}. Set AWS_CA_BUNDLE for a private CA") from error
        raise OSError(errno.EIO, f"AWS Error: {error}") from error
    except botocore.exceptions.ClientError as error:
        if error.response["Error"].get("Code") == "NoSuchKey":
            raise FileNotFoundError(str(error)) from error
        status = error.response["ResponseMetadata"]["HTTPStatusCode"]
        is_timeout = error.response["Error"].get("Code") == "RequestTimeout"
        if status in OUTAGE_HTTP_STATUSES or is_timeout:
            raise OSError(errno.EIO, f"AWS Error: {error}") from error
        raise OSError(str(error)) from error
    except botocore.exceptions.BotoCoreError as error:
        raise OSError(str(error)) from error


@translate_client_errors()
def send_request(request: Callable[[Any], Reply]) -> Reply:
    """Call `request` with the client. boto3 retries other failures, but not a truncated body."""
    for _ in range(MAX_REQUEST_ATTEMPT_COUNT):
        try:
            return request(get_client())
        except TRUNCATION_ERRORS as error:
            message = f"AWS Error: the reply is truncated: {error}"
    raise OSError(errno.EIO, message)
