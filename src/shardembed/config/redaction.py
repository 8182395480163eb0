"""Removes the credentials in URLs from text and jobs that are stored or printed."""

import re

import msgspec

from shardembed.config.job import Job

# No match contains a quote or a backslash, so redacted JSON stays valid.
USER_INFO_PATTERN = re.compile(
    r"""(?<=://)(?:
        [^\s"\\/:@\[]* : (?![0-9]+[/,]) [^\s"\\@]* (?:@[^\s"\\/@,]*)*  # Passwords may have / or @.
        | (?<!abfs://) (?<!abfss://) [^\s"\\/:@]+  # A token, but not an Azure container.
    )@""",
    re.VERBOSE,
)
QUERY_SECRET_PATTERN = re.compile(
    r"""([?&][\w-]*(?:sig|token|key|secret|password|credential)[\w-]*=)[^\s"'\\&]+""", re.IGNORECASE
)


def redact_text(text: str) -> str:
    return QUERY_SECRET_PATTERN.sub(r"\1REDACTED", USER_INFO_PATTERN.sub("", text))


def encode_redacted_json(value: object) -> bytes:
    return redact_text(msgspec.json.encode(value).decode()).encode()


def redact_job(job: Job) -> Job:
    """`[model]` is kept as it is, because its `kwargs` are needed to build the model again."""
    redacted = msgspec.json.decode(encode_redacted_json(job), type=Job)
    return msgspec.structs.replace(redacted, model=job.model)
