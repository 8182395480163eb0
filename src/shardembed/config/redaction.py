"""Removes the credentials in URLs from text and jobs that are stored or printed."""

import functools
import hashlib
import re
from collections.abc import Callable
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
# The parameters among those that are certainly credentials, which a resume may change.
CREDENTIAL_PARAMETER_PATTERN = re.compile(
    r"""[?&](?:
        [\w-]*(?:secret|password|credential)[\w-]*
        | (?:x-[a-z]+-)?(?:sig|signature|token) | pass
        | (?:[\w-]*[_-])?(?:o?auth|authorization|jwt|passphrase|passwd|pwd|sas)
        | [\w-]*(?:access|account|api|auth|bearer|private|refresh|security|subscription)
            [_-]?(?:key|token)(?:[_-]?id)?
        | [\w-]*(?:sas|session)[_-]?token
    )=""",
    QUERY_SECRET_PATTERN.flags,
)
# Those that are certainly none.
PUBLIC_PARAMETER_PATTERN = re.compile(
    r"""[?&](?:[a-z0-9]+[_-])*(?:
        tokeni[sz](?:e|ed|er|ation) | design | signals? | sigma | sigmoid | assignment | unsigned
        | keywords? | keyspace | (?:max|min|num)[_-]?tokens
        | (?:partition|sort|primary|foreign|join|shard|row)[_-]?keys?
    )(?:[_-]?(?:name|path|type|version))?=""",
    QUERY_SECRET_PATTERN.flags,
)
HASHED_PARAMETER_PATTERN = re.compile(r"[?&][\w-]+=REDACTED-[0-9a-f]{16}")

# Returns the replacement of a match of QUERY_SECRET_PATTERN.
ParameterRedactor = Callable[[re.Match[str]], str]


def remove_parameter_value(match: re.Match[str]) -> str:
    return f"{match[1]}REDACTED"


@functools.cache
def hash_parameter_value(name: str, value: str) -> str:
    """The value may be a secret, so the hash is slow. All hosts must compute the same one."""
    salt, content = f"shardembed {name}".encode(), value.encode(errors="surrogatepass")
    return hashlib.scrypt(content, salt=salt, n=2**14, r=8, p=1, dklen=8).hex()


def redact_argument_parameter(match: re.Match[str]) -> str:
    """Keep a parameter comparable unless it is a credential. `key` may be one, so it is hashed."""
    parameter, prefix = match[0], match[1]
    if CREDENTIAL_PARAMETER_PATTERN.fullmatch(prefix):
        return remove_parameter_value(match)
    if PUBLIC_PARAMETER_PATTERN.fullmatch(prefix) or HASHED_PARAMETER_PATTERN.fullmatch(parameter):
        return parameter
    return f"{prefix}REDACTED-{hash_parameter_value(prefix[1:-1], parameter[len(prefix) :])}"


def remove_private_value(match: re.Match[str]) -> str:
    is_public = PUBLIC_PARAMETER_PATTERN.fullmatch(match[1])
    is_credential = CREDENTIAL_PARAMETER_PATTERN.fullmatch(match[1])
    return match[0] if is_public and not is_credential else remove_parameter_value(match)


def redact_text(text: str, redact_parameter: ParameterRedactor = remove_parameter_value) -> str:
    def redact_query(match: re.Match[str]) -> str:
        return match[1] + QUERY_SECRET_PATTERN.sub(redact_parameter, match[2] or "")

    return QUERY_PATTERN.sub(redact_query, USER_INFO_PATTERN.sub("", text))


def encode_redacted_json(value: object) -> bytes:
    return redact_text(msgspec.json.encode(value).decode()).encode()


def redact_strings(value: Any, redact_parameter: ParameterRedactor) -> Any:
    if isinstance(value, dict):
        return {key: redact_strings(item, redact_parameter) for key, item in value.items()}
    if isinstance(value, list):
        return [redact_strings(item, redact_parameter) for item in value]
    return redact_text(value, redact_parameter) if isinstance(value, str) else value


def redact_job(job: Job, redact_argument: ParameterRedactor = remove_parameter_value) -> Job:
    model = replace(job.model, kwargs=redact_strings(job.model.kwargs, redact_argument))
    return replace(map_paths(job, redact_text), model=model)


def redact_exported_job(job: Job) -> Job:
    """Keep the URL parameters of `model.kwargs` that are no credentials, for the factory."""
    return redact_job(job, remove_private_value)


def list_redacted_parameters(job: Job) -> list[str]:
    """Return the names of the URL parameters whose values `model.kwargs` has lost."""
    text = msgspec.json.encode(job.model.kwargs).decode()
    return list(dict.fromkeys(re.findall(r"[?&]([\w-]+)=REDACTED", text)))


def redact_committed_job(job: Job) -> Job:
    """Keep the URL parameters of `model.kwargs` that a resume compares, or their hashes."""
    return redact_job(job, redact_argument_parameter)
