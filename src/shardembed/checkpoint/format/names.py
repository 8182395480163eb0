"""The names of commit files. A name is never reused for other contents."""

import re
import secrets
from typing import NamedTuple

import xxhash

NAME_PATTERN = re.compile(r"([0-9a-f]{8})-c([0-9]{6,18})-g([0-9]{1,18})-([a-z0-9][a-z0-9.-]{0,99})")
HEAD_LABEL = "head"
MANIFEST_LABEL = "manifest"
LISTING_LABEL = "listing"
COPY_LABEL_PREFIX = "copy-"  # Of the files of a commit that was copied from another job.


class FileName(NamedTuple):
    job_tag: str
    sequence: int
    generation: int
    label: str

    def __str__(self) -> str:
        return f"{self.job_tag}-c{self.sequence:06}-g{self.generation}-{self.label}"

    def extend_uniquely(self, suffix: str) -> str:
        return f"{self}-{secrets.token_hex(4)}.{suffix}"


def get_job_tag(job_id: str) -> str:
    return xxhash.xxh32_hexdigest(job_id.encode())


def get_move_marker_name(job_tag: str) -> str:
    """The marker shows that a job's head is not lost, but has not reached `commit.url` yet."""
    return f"move-{job_tag}"


def parse_file_name(name: str) -> FileName | None:
    """Return None for a file that is not a commit file."""
    if match := NAME_PATTERN.fullmatch(name):
        return FileName(match[1], int(match[2]), int(match[3]), match[4])
    return None
