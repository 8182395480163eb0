"""Recognizes the outages of `shardembed.outages` in the errors of the table libraries."""

import errno
import re

from shardembed.outages import OUTAGE_HTTP_STATUSES, iterate_causes

CERTIFICATE_PATTERN = re.compile("CERTIFICATE_VERIFY_FAILED|invalid peer certificate")
# deltalake's errors have only text. "HTTP error" is a request without a complete reply.
REQUEST_FAILURE_PATTERN = re.compile(
    rf"status code\W+(?:{'|'.join(map(str, OUTAGE_HTTP_STATUSES))})\b|HTTP error\W|<Code>"
    "RequestTimeout<|(?:invalid|Error getting) list response"
)
# By name, since the clients of most catalogs are optional: requests, Thrift and botocore.
CONNECTION_ERROR_NAMES = {
    "ChunkedEncodingError",
    "ConnectionError",
    "HTTPClientError",
    "TTransportException",
    "Timeout",
    "TimeoutError",
}
# The drivers of SQL catalogs also raise OperationalError for a wrong password or path.
DATABASE_OUTAGE_PATTERN = re.compile(
    "is locked|connection (?:refused|reset)|(?:can't|could not) connect|lost connection|gone away|"
    "(?:closed the|terminating) connection|timed out|timeout|too many|starting up|shutting down",
    re.IGNORECASE,
)
THROTTLING_CODES = ("ThrottlingException", "OperationTimeoutException")  # Of Glue, with 400.


def format_delta_error(error: Exception) -> str:
    """deltalake prints each cause on a line of its own, after a colored arrow."""
    return re.sub(r"\s*(?:\x1b\[\d+m)*↳(?:\x1b\[\d+m)*", ":", str(error)).strip().rstrip(".")


def find_delta_error_number(error: Exception) -> int | None:
    """Return the `errno` that the product's own clients give this failure."""
    if CERTIFICATE_PATTERN.search(message := format_delta_error(error)):
        return None
    if REQUEST_FAILURE_PATTERN.search(message):
        return errno.EIO
    return int(match[1]) if (match := re.search(r"\(os error (\d+)\)", message)) else None


def is_transient_cause(error: BaseException) -> bool:
    type_names = {each.__name__ for each in type(error).__mro__}
    if "OperationalError" in type_names:
        return bool(DATABASE_OUTAGE_PATTERN.search(str(error)))
    response = getattr(error, "response", None)
    if isinstance(response, dict):  # Of botocore.
        status = response.get("ResponseMetadata", {}).get("HTTPStatusCode")
        is_throttled = response.get("Error", {}).get("Code") in THROTTLING_CODES
        return is_throttled or status in OUTAGE_HTTP_STATUSES
    status = getattr(response, "status_code", None)
    return status in OUTAGE_HTTP_STATUSES or not type_names.isdisjoint(CONNECTION_ERROR_NAMES)


def is_catalog_outage(error: Exception) -> bool:
    causes = iterate_causes(error)
    return not CERTIFICATE_PATTERN.search(str(error)) and any(map(is_transient_cause, causes))
