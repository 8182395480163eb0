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


def redact_query(match: re.Match[str]) -> str:
    return match[1] + QUERY_SECRET_PATTERN.sub(r"\1REDACTED", match[2] or "")


def redact_text(text: str) -> str:
    return QUERY_PATTERN.sub(redact_query, USER_INFO_PATTERN.sub("", text))


def encode_redacted_json(value: object) -> bytes:
    return redact_text(msgspec.json.encode(value).decode()).encode()


def redact_strings(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: redact_strings(item) for key, item in value.items()}
    if isinstance(value, list):
        return list(map(redact_strings, value))
    return redact_text(value) if isinstance(value, str) else value


def redact_job(job: Job) -> Job:
    model = replace(job.model, kwargs=redact_strings(job.model.kwargs))
    return replace(map_paths(job, redact_text), model=model)
