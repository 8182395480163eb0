"""Keeps apart the `train` jobs that share a `commit.url`. They have no common metadata store."""

import contextlib
import re
import secrets
import socket
import threading
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from shardembed.checkpoint.fencing import RunToken, acquire_run_token
from shardembed.checkpoint.files import ManagedFileStore
from shardembed.checkpoint.format.names import get_job_tag
from shardembed.checkpoint.format.records import CommitHead, select_latest_head
from shardembed.checkpoint.object_store import open_store
from shardembed.checkpoint.reader import (
    ALL_SEQUENCES,
    CommitPin,
    StoredCommit,
    find_stores,
    list_heads,
    list_store,
)
from shardembed.checkpoint.redundancy.retention import get_proven_sequence, select_job_files
from shardembed.cluster.agent.state_directory import LOCAL_JOB_ID
from shardembed.cluster.common.cluster_state import decode_cluster_state
from shardembed.cluster.common.identity import hash_value
from shardembed.cluster.common.resume import check_same_warm_start, get_resumed_arithmetic
from shardembed.config.identity import check_same_arithmetic, describe_arithmetic
from shardembed.config.job import Job
from shardembed.data.listing import check_same_listing, list_dataset
from shardembed.errors import InvalidInputError, InvalidJobError
from shardembed.outages import is_outage

# The fields are the job's tag, the Unix time of the expiry, and the hash of the state directory.
LEASE_PATTERN = re.compile(r"lease-([0-9a-f]{8})-t([0-9]+)-([0-9a-f]+)")
LEASE_SECONDS = 12
LEASE_POLL_SECONDS = 0.5


def list_latest_heads(stores: list[ManagedFileStore]) -> dict[str, CommitHead]:
    """Return the latest head of each `train` job, by job ID."""
    heads = [head for store in stores for head in list_heads(store, None)]
    job_ids = {head.job_id for head in heads if re.fullmatch(r"local(-[0-9a-f]{12})?", head.job_id)}
    return {
        job_id: latest
        for job_id in job_ids
        if (latest := select_latest_head(head for head in heads if head.job_id == job_id))
    }


def find_difference(job: Job, stores: list[ManagedFileStore], head: CommitHead) -> str | None:
    """Return why `job` trains another model than the job of `head`."""
    manifest = StoredCommit(stores, head).manifest
    cluster_state = decode_cluster_state(manifest)
    identity = cluster_state.identity
    try:
        check_same_arithmetic(get_resumed_arithmetic(identity, job), describe_arithmetic(job))
        check_same_warm_start(manifest.job, cluster_state.warm_start_id, job)
    except InvalidJobError as error:
        if is_outage(error):
            raise
        return str(error)
    listing = list_dataset(job, "train", identity.listing)
    try:
        check_same_listing(identity.listing, listing)
    except InvalidInputError as error:
        return str(error)
    return None


def check_heads_exist(store: ManagedFileStore, names: Iterable[str]) -> None:
    """A job that has commits in `names` but no intact head may be the one to resume."""
    job_tags = {get_job_tag(head.job_id) for head in list_heads(store, None)}
    for name in select_job_files(names, None).values():
        if name.job_tag not in job_tags and get_proven_sequence([name]) >= 0:
            raise InvalidInputError(
                f"commit.url {store.location} has commits whose head file is missing or corrupt. "
                "Resume their job with its state directory, or, to start at step 0, delete the "
                f"files {name.job_tag}-* or use another commit.url."
            )


def choose_job_id(job: Job, url: str, state_directory: Path, stored_job_id: str | None) -> str:
    """A new state directory continues the commits of the same settings and input at `url`."""
    local_stores, shared_store = find_stores(state_directory), open_store(url)
    stores = [*local_stores, shared_store]
    # Commit files name their job too, in case the identity files are lost.
    job_id = stored_job_id or next(iter(list_latest_heads(local_stores)), None)
    if job_id not in (None, LOCAL_JOB_ID):
        return job_id
    with contextlib.closing(CommitPin([shared_store], ALL_SEQUENCES)):  # Other jobs may be running.
        names = list_store(shared_store)  # Before the heads, which another job may be writing.
        heads = list_latest_heads([shared_store])
        if job_id is None:
            for head in sorted(heads.values(), key=lambda head: head.step, reverse=True):
                if find_difference(job, stores, head) is None:
                    return head.job_id
            check_heads_exist(shared_store, names)
            return f"{LOCAL_JOB_ID}-{secrets.token_hex(6)}"
        if job_id in heads and (difference := find_difference(job, stores, heads[job_id])):
            raise InvalidJobError(
                f"commit.url {url} has commits with the ID {job_id!r} of {state_directory}, but of "
                f"other settings or input. Restore those, or use another commit.url. {difference}"
            )
    return job_id


class JobLease:
    """A file at `commit.url` that shows which state directory is running a job.

    It only keeps a second run from superseding a live one. Safety rests on the run token.
    """

    def __init__(self, url: str, job_id: str, state_directory: Path) -> None:
        self._store = open_store(url)
        self._job_id = job_id
        self._job_tag = get_job_tag(job_id)
        # The lock of the state directory excludes a second live process with this value.
        self._owner = hash_value((socket.gethostname(), str(state_directory.resolve())))[:16]
        self._is_released = threading.Event()

    @contextlib.contextmanager
    def acquire_lease(self) -> Iterator[RunToken]:
        """Raise InvalidJobError if another state directory keeps renewing its lease."""
        thread = threading.Thread(target=self._renew_periodically, name="lease", daemon=True)
        try:
            self._wait_for_other_leases()
            self._renew_lease()
            # Of two runs that start together, at least one sees the lease of the other.
            if self._list_other_leases():
                self._raise_conflict()
            token = acquire_run_token(self._store, self._job_id)
        except OSError as error:
            raise InvalidJobError(
                f"Cannot use commit.url {self._store.location}: {error}"
            ) from error
        thread.start()
        try:
            yield token
        finally:
            self._is_released.set()
            thread.join()
            with contextlib.suppress(OSError):  # It expires.
                self._delete_leases()

    def _list_leases(self) -> list[re.Match[str]]:
        matches = map(LEASE_PATTERN.fullmatch, self._store.list_files())
        return [match for match in matches if match and match[1] == self._job_tag]

    def _list_other_leases(self) -> set[str]:
        leases = (lease for lease in self._list_leases() if lease[3] != self._owner)
        return {lease[0] for lease in leases if int(lease[2]) > time.time()}

    def _wait_for_other_leases(self) -> None:
        """The lease of a run that was killed expires. That of a live run is renewed."""
        first_names = names = self._list_other_leases()
        while names:
            time.sleep(LEASE_POLL_SECONDS)
            if (names := self._list_other_leases()) - first_names:
                self._raise_conflict()

    def _raise_conflict(self) -> None:
        raise InvalidJobError(
            f"The job {self._job_id!r} at commit.url {self._store.location} is running with "
            "another state directory. Stop that run, or use another commit.url."
        )

    def _renew_lease(self) -> None:
        name = f"lease-{self._job_tag}-t{int(time.time()) + LEASE_SECONDS}-{self._owner}"
        self._store.publish_file(name, b"")
        self._delete_leases(kept_name=name)

    def _delete_leases(self, kept_name: str = "") -> None:
        for lease in self._list_leases():
            if lease[0] != kept_name and (lease[3] == self._owner or int(lease[2]) < time.time()):
                self._store.delete_file(lease[0])

    def _renew_periodically(self) -> None:
        while not self._is_released.wait(LEASE_SECONDS / 4):
            with contextlib.suppress(OSError):  # Commits fail too, and report it.
                self._renew_lease()
