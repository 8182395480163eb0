"""The ID of an output, which distinguishes it from a bare mount point or another directory."""

import contextlib
import errno
import secrets
from pathlib import Path
from typing import NoReturn

import msgspec

from shardembed.errors import RESUMABLE_EXIT_STATUS
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.index import ExportError
from shardembed.system.mounts import find_mount_point

LOCATION_FILE_NAME = "location.json"
LOCATION_FILE_BYTES = len('{"location_id":"0123456789abcdef"}')


class LocationFile(msgspec.Struct, frozen=True):
    location_id: str


class LocationUnavailableError(ExportError):
    """This host does not find the location that the run has recorded. It counts as an outage."""

    exit_status = RESUMABLE_EXIT_STATUS


def raise_unavailable(message: str) -> NoReturn:
    raise LocationUnavailableError(message) from OSError(errno.ENOTCONN, "location is absent")


def encode_location_id(location_id: str | None = None) -> bytes:
    """Without `location_id`, the content has a new random one."""
    return msgspec.json.encode(LocationFile(location_id or secrets.token_hex(8)))


def decode_location_id(content: bytes | None) -> str | None:
    """Return None for an absent file, and for one whose writer was interrupted."""
    try:
        return msgspec.json.decode(content or b"", type=LocationFile).location_id
    except msgspec.DecodeError:
        return None


def read_location_id(directory: ExportDirectory) -> str | None:
    return decode_location_id(directory.read_file_if_exists(LOCATION_FILE_NAME))


def create_location_id(directory: ExportDirectory, location_id: str | None = None) -> str:
    """Return the ID of `directory`. One without an ID gets `location_id`, or a random one."""
    content = encode_location_id(location_id)
    while True:
        stored_content = directory.read_file_if_exists(LOCATION_FILE_NAME)
        if stored_id := decode_location_id(stored_content):
            return stored_id
        if directory.is_s3:
            directory.replace_object(LOCATION_FILE_NAME, content, stored_content)
            continue
        directory.create()
        if stored_content is not None:
            directory.delete(LOCATION_FILE_NAME)
        with contextlib.suppress(FileExistsError):  # Another run was faster.
            directory.write_file(LOCATION_FILE_NAME, content)
        directory.sync()


def measure_mount_depth(directory: ExportDirectory) -> int:
    """Return the number of components of its mount point, which falls if that is unmounted."""
    return len(Path(find_mount_point(directory.path)).parts) if directory.is_local else 0


def check_output_location(url: str, expected_id: str) -> None:
    if (location_id := read_location_id(ExportDirectory(url))) != expected_id:
        found = f"the location ID {location_id}" if location_id else f"no {LOCATION_FILE_NAME}"
        raise_unavailable(
            f"the run has recorded the location ID {expected_id}, but its --output is another "
            f"directory: {url} has {found}. It is not mounted, or was moved or deleted. Restore "
            f"it. If this directory replaces it, write {encode_location_id(expected_id).decode()} "
            f"to its {LOCATION_FILE_NAME}"
        )
