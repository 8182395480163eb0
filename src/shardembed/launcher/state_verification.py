"""Checks that the metadata file of a `train` state directory names a commit that it contains."""

import contextlib
import shutil
import tempfile
from pathlib import Path

from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.format.records import CommitHead
from shardembed.checkpoint.reader import StoredCommit, check_readable
from shardembed.cluster.common.job_metadata import JobMetadata
from shardembed.errors import ShardembedError
from shardembed.launcher.local_cluster import METADATA_FILE_NAME
from shardembed.metadata.embedded import EmbeddedStore
from shardembed.outages import is_process_error, suppress_file_errors


def read_database_head(path: Path, job_id: str) -> CommitHead | None:
    """Read a copy, because SQLite writes to a database even to read it."""
    # `train` itself names an unreadable database, and its remedy.
    with suppress_file_errors(OSError, ShardembedError), tempfile.TemporaryDirectory() as directory:
        for source in (path, *path.parent.glob(f"{path.name}-wal")):
            shutil.copyfile(source, Path(directory, source.name))
        with contextlib.closing(EmbeddedStore(Path(directory, path.name))) as store:
            return JobMetadata(store, job_id).read_state().head
    return None


def check_database_head(location: str, commit: StoredCommit) -> None:
    """`train` resumes from the database's head if that is later than those of the hosts."""
    path = Path(location, METADATA_FILE_NAME)
    head = read_database_head(path, commit.head.job_id)
    if head is None or head.sequence <= commit.head.sequence:
        return
    try:
        later_commit = StoredCommit(list(commit.stores.values()), head)
        check_readable(head, later_commit.files)
    except CommitUnavailableError as error:
        if is_process_error(error):
            raise
        if not commit.is_replaced():
            raise ShardembedError(
                f"{path} names the commit of step {head.step}, whose files are not in {location}, "
                "so `train` cannot resume. If this is a copy of a running job, delete "
                f"{path}* to resume from step {commit.head.step}."
            ) from None
