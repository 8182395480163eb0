"""Removes the credentials in URLs from text and jobs that are stored or printed."""

import re
from typing import Any

import msgspec
from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.config.paths import map_paths

# No match contains a quote or a backslash, so redacted JSON stays valid.
USER_INFO_PATTERN = re.compile(
    r"""(?<=://)(?:
        [^\s"\\/:@\[]* : (?![0-9]+[/,]) [^\s"\\@]* (?:@[^\s"\\/@,]*)*  # Passwords may have / or @.
        | (?<!abfs://) (?<!abfss://) [^\s"\\/:@]+  # A token, but not an Azure container.
    )@""",
    re.VERBOSE,
)
# A URL up to the start of its query, and the query. Its path may contain spaces.
QUERY_PATTERN = re.compile(r"""(://[^"\\\n?]*)(\?[^\s"'\\]*)?""")
# The short names must be whole words, so that `author` and `bypass` keep their values.
QUERY_SECRET_PATTERN = re.compile(
    r"""([?&](?:
        [\w-]*(?:sig|token|key|secret|password|credential)[\w-]*
        | (?:[\w-]*[_-])?(?:o?auth|authorization|jwt|pass|passphrase|passwd|pwd|sas)
    )=)[^\s"'\\&]+""",
    re.IGNORECASE | re.VERBOSE,
)
# The same without the names that only resemble a credential's. An unknown name counts as one.
ARGUMENT_SECRET_PATTERN = re.compile(
    r"""(?![?&](?![\w-]*(?:secret|password|credential))(?:[a-z0-9]+[_-])*(?:
        tokeni[sz](?:e|ed|er|ation) | design | signals? | sigma | sigmoid | assignment | unsigned
        | keywords? | keyspace | (?:max|min|num)[_-]?tokens
        | (?:partition|sort|primary|foreign|join|shard|row)[_-]?keys?
    )(?:[_-]?(?:name|path|type|version))?=)"""
    + QUERY_SECRET_PATTERN.pattern,
    QUERY_SECRET_PATTERN.flags,
)


def redact_text(text: str, secret_pattern: re.Pattern[str] = QUERY_SECRET_PATTERN) -> str:
    def redact_query(match: re.Match[str]) -> str:
        return match[1] + secret_pattern.sub(r"\1REDACTED", match[2] or "")

    return QUERY_PATTERN.sub(redact_query, USER_INFO_PATTERN.sub("", text))


def encode_redacted_json(value: object) -> bytes:
    return redact_text(msgspec.json.encode(value).decode()).encode()


def redact_strings(value: Any, secret_pattern: re.Pattern[str]) -> Any:
    if isinstance(value, dict):
        return {key: redact_strings(item, secret_pattern) for key, item in value.items()}
    if isinstance(value, list):
        return [redact_strings(item, secret_pattern) for item in value]
    return redact_text(value, secret_pattern) if isinstance(value, str) else value


def redact_job(job: Job, kwargs_pattern: re.Pattern[str] = QUERY_SECRET_PATTERN) -> Job:
    model = replace(job.model, kwargs=redact_strings(job.model.kwargs, kwargs_pattern))
    return replace(map_paths(job, redact_text), model=model)


def redact_committed_job(job: Job) -> Job:
    """Keep the URL parameters of `model.kwargs` that a resume compares, such as `tokenizer`."""
    return redact_job(job, ARGUMENT_SECRET_PATTERN)
