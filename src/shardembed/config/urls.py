"""The syntax of every argument and setting that is a path or a URL."""

import re
from pathlib import Path
from urllib.parse import unquote

from shardembed.config.redaction import USER_INFO_PATTERN, redact_text
from shardembed.errors import InvalidJobError

SCHEME_PATTERN = re.compile(r"[A-Za-z][A-Za-z0-9+.-]*")
# boto3's rule, which also accepts the names of old buckets and of other stores.
BUCKET_PATTERN = re.compile(r"[A-Za-z0-9._-]{1,255}")
# `pathlib.Path` and `os.path.normpath` turn a URL into such a relative path.
SINGLE_SLASH_PATTERN = re.compile(r"(s3|gs|gcs|hdfs|abfss?|file|https?):/(?!/)", re.IGNORECASE)


def find_url_error(location: str) -> str | None:
    scheme, separator, path = location.partition("://")
    if SINGLE_SLASH_PATTERN.match(location):
        return "needs two slashes after its scheme"
    if not separator:
        return None
    if not SCHEME_PATTERN.fullmatch(scheme) or not path:
        return "must have the form SCHEME://PATH, such as s3://bucket/prefix"
    try:
        if b"\0" in (path if scheme == "s3" else unquote(path, errors="strict")).encode():
            return "contains a null character"
    except UnicodeError:
        return "is not valid UTF-8"
    if scheme == "S3":  # Arrow would open it with a client of its own.
        return "must begin with s3:// in lower case"
    if scheme == "s3" and USER_INFO_PATTERN.search(location):
        # They would be sent as part of the bucket name, and repeated in error messages.
        return (
            "contains credentials. Remove them, and set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
        )
    if scheme == "s3" and not BUCKET_PATTERN.fullmatch(path.partition("/")[0]):
        return "needs a bucket name of letters, digits, '.', '_' and '-'"
    return None


def check_location(location: str) -> str:
    """Return `location` if it is a local path or a well-formed URL, or raise InvalidJobError."""
    if reason := find_url_error(location):
        printable = redact_text(location).encode(errors="backslashreplace").decode()
        raise InvalidJobError(f"The URL {printable} {reason}.")
    return location


def parse_local_path(location: str | Path) -> Path:
    """`Path` would turn a URL into a relative path."""
    if "://" in str(location) or SINGLE_SLASH_PATTERN.match(str(location)):
        raise InvalidJobError(f"{redact_text(str(location))!r} must be a local path, not a URL.")
    return Path(location)
