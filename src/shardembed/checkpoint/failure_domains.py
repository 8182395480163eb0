"""The failure domain of a state directory. A manifest cannot know that of later copies."""

import contextlib
from pathlib import Path

import msgspec
from msgspec import Struct

from shardembed.checkpoint.directory import open_private_file
from shardembed.storage.directory_names import DOMAIN_FILE_NAME
from shardembed.system.durability import create_directory, fsync_file


class DomainRecord(Struct, frozen=True):
    failure_domain: str | None  # None if the directory's latest agent has declared none.


def read_domain_record(state_directory: Path) -> DomainRecord | None:
    """Return None if the domain is unknown, as in a state directory of release 0.5.0."""
    try:
        content = (state_directory / DOMAIN_FILE_NAME).read_bytes()
        return msgspec.json.decode(content, type=DomainRecord)
    except (OSError, msgspec.DecodeError):
        return None


def store_domain_record(state_directory: Path, failure_domain: str | None) -> None:
    """A write that fails, as on a full disk, leaves the domain unknown."""
    if (record := DomainRecord(failure_domain)) != read_domain_record(state_directory):
        with contextlib.suppress(OSError):
            create_directory(state_directory)
            with open(state_directory / DOMAIN_FILE_NAME, "wb", opener=open_private_file) as file:
                file.write(msgspec.json.encode(record))
                fsync_file(file)
