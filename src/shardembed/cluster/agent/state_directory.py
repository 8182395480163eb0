"""The lock and the identity of a state directory."""

import contextlib
import errno
import fcntl
import secrets
import stat
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
from msgspec import Struct

from shardembed.errors import InvalidJobError
from shardembed.storage.directory_names import COMMIT_DIRECTORY_NAME, IDENTITY_FILE_NAME
from shardembed.system.durability import fsync_file
from shardembed.telemetry.events import EVENT_FILE_NAME

# The prefix of the IDs of `train` jobs. Before release 0.5.0, the ID of all without `commit.url`.
LOCAL_JOB_ID = "local"
LOCK_FILE_NAME = "lock"
# The processes of a run that was just killed may still be exiting.
LOCK_TIMEOUT_SECONDS = 3.0
LOCK_POLL_SECONDS = 0.05


class DiskIdentity(Struct, frozen=True):
    job_id: str
    disk_id: str


def create_local_job_id() -> str:
    return f"{LOCAL_JOB_ID}-{secrets.token_hex(6)}"


def create_private_directory(directory: Path) -> None:
    """An existing directory keeps its group's access. A sticky one such as /tmp is unchanged."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    mode = stat.S_IMODE(directory.stat().st_mode)
    if mode & stat.S_IRWXO and not mode & stat.S_ISVTX:
        # Another user may own a mounted volume. The commit files in it are still private.
        with contextlib.suppress(PermissionError):
            directory.chmod(mode & ~stat.S_IRWXO)


@contextlib.contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Create `directory` and hold its lock. The lock ends with the process."""
    try:
        create_private_directory(directory)
        lock_file = (directory / LOCK_FILE_NAME).open("ab")
    except OSError as error:
        raise InvalidJobError(f"Cannot use the state directory {directory}: {error}") from error
    with lock_file:
        deadline = time.monotonic() + LOCK_TIMEOUT_SECONDS
        while True:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                if time.monotonic() > deadline:
                    raise InvalidJobError(
                        f"The state directory {directory} is locked by another process."
                    ) from None
                time.sleep(LOCK_POLL_SECONDS)
        yield


def read_identity(directory: Path) -> DiskIdentity | None:
    try:
        return msgspec.json.decode((directory / IDENTITY_FILE_NAME).read_bytes(), type=DiskIdentity)
    except (FileNotFoundError, msgspec.DecodeError):
        return None


def load_disk_id(directory: Path, job_id: str) -> str:
    """Return the random ID of the locked `directory`, which is created on its first use."""
    path = directory / IDENTITY_FILE_NAME
    if (identity := read_identity(directory)) is None:
        # Commit files carry the job ID too, so a lost identity file loses no safety.
        identity = DiskIdentity(job_id, secrets.token_hex(8))
        try:
            with path.open("wb", buffering=0) as file:
                file.write(msgspec.json.encode(identity))
                fsync_file(file)
        except OSError as error:
            raise InvalidJobError(f"Cannot write {path}: {error}") from error
    if identity.job_id != job_id:
        raise InvalidJobError(
            f"The state directory {directory} belongs to the job {identity.job_id!r}, not to "
            f"{job_id!r}. Pass that --job-id, or use a new state directory."
        )
    return identity.disk_id


def check_directory_kind(directory: Path, is_of_agent: bool) -> None:
    """An agent and `train` keep their commits at different depths, and would miss each other's."""
    if is_of_agent and any(directory.glob(f"host-0/{COMMIT_DIRECTORY_NAME}/*")):
        raise InvalidJobError(
            f"{directory} has the state directories of several hosts, as that of `train` "
            f"does. Give each agent one of them, such as {directory / 'host-0'}, and then run "
            "`shardembed resume --from-commit`."
        )
    has_agent_commits = any(directory.glob(f"{COMMIT_DIRECTORY_NAME}/*-head"))
    if not is_of_agent and has_agent_commits and (directory / EVENT_FILE_NAME).exists():
        raise InvalidJobError(
            f"{directory} is the state directory of an agent. To resume its job, move it to "
            "NEW/host-0, those of other agents to NEW/host-1 and so on, and pass --state-dir NEW."
        )


def describe_full_disk(directory: Path) -> str | None:
    """Return what a job waits for if no file can be written in `directory` for lack of space."""
    try:
        with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
            file.write(b"\0")
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT):
            return f"free space in the state directory {directory}: {error.strerror}"
    return None


def describe_read_only_disk(directory: Path) -> str | None:
    """The kernel remounts a file system read-only after an I/O error."""
    try:
        tempfile.TemporaryFile(dir=directory).close()
    except OSError as error:
        if error.errno in (errno.EROFS, errno.EIO):
            return f"a writable state directory {directory}: {error.strerror}"
    return None
