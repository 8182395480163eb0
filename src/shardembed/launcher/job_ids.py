"""Keeps apart the `train` jobs that share a `commit.url`. They have no common metadata store."""

import contextlib
import os
import re
import socket
import threading
import time
from collections.abc import Collection, Iterable, Iterator, Sequence
from pathlib import Path

from shardembed.checkpoint.branching import copy_commit
from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.fencing import RunToken, acquire_run_token
from shardembed.checkpoint.files import ManagedFileStore
from shardembed.checkpoint.format.ancestry import select_latest_head
from shardembed.checkpoint.format.names import HEAD_LABEL, get_job_tag
from shardembed.checkpoint.format.records import CommitHead, Manifest
from shardembed.checkpoint.object_store import open_store
from shardembed.checkpoint.reader import (
    ALL_SEQUENCES,
    CommitPin,
    StoredCommit,
    find_stores,
    list_heads,
    list_store,
)
from shardembed.checkpoint.redundancy.retention import list_committed_job_tags, select_job_files
from shardembed.checkpoint.shared_location import is_multi_user_directory
from shardembed.cluster.agent.state_directory import create_local_job_id
from shardembed.cluster.common.cluster_state import decode_cluster_state
from shardembed.cluster.common.identity import hash_value
from shardembed.cluster.common.resume import (
    check_recorded_constants,
    check_same_constants,
    check_same_definition,
    check_same_warm_start,
    get_resumed_arithmetic,
    migrate_baseline,
)
from shardembed.config.identity import check_same_arithmetic, describe_arithmetic
from shardembed.config.job import Job
from shardembed.config.snapshot_pins import get_snapshot_pins, list_table_sources
from shardembed.data.dense_vectors import expand_dense_vectors
from shardembed.data.listing import (
    check_same_listing,
    find_entries,
    get_patterns,
    list_dataset,
    sort_listing,
)
from shardembed.data.reading.schedule import StepSchedule
from shardembed.data.warehouse.tables import pin_snapshots
from shardembed.errors import InvalidInputError, InvalidJobError
from shardembed.export.gate.quality_gate import describe_inactive_gate
from shardembed.export.lineage.run import read_published_index
from shardembed.export.lineage.run_outcome import find_run_outcome
from shardembed.export.publishing.history import list_unreplaced_ids, read_output_state
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.index import InvalidExportError
from shardembed.outages import is_transient_error
from shardembed.system.arena import Arena
from shardembed.workers.pool import WorkerPool

# The fields are the job's tag, a Unix time that differs with each renewal, and the hash of the
# state directory. Clocks may differ, so the time is never compared.
LEASE_PATTERN = re.compile(r"lease-([0-9a-f]{8})-t([0-9]+)-([0-9a-f]+)")
LEASE_SECONDS = 12
LEASE_POLL_SECONDS = 0.5


def list_accessible_files(store: ManagedFileStore) -> dict[str, int]:
    """Omit the private jobs of other users, in a directory that is meant for several users."""
    sizes = list_store(store)
    if not (isinstance(store, CommitDirectory) and is_multi_user_directory(store)):
        return sizes
    names, private_tags = select_job_files(sizes, None), set()
    for name, parsed in names.items():
        path = store.path / name
        with contextlib.suppress(FileNotFoundError):
            if not os.access(path, os.R_OK) and path.stat().st_uid != os.geteuid():
                private_tags.add(parsed.job_tag)
    return {
        name: sizes[name]
        for name in sizes
        if name not in names or names[name].job_tag not in private_tags
    }


def list_accessible_heads(store: ManagedFileStore) -> list[CommitHead]:
    return list_heads(store, None, list_accessible_files(store))


def list_latest_heads(stores: list[ManagedFileStore]) -> dict[str, CommitHead]:
    """Return the latest head of each `train` job, by job ID."""
    heads = [head for store in stores for head in list_accessible_heads(store)]
    job_ids = {head.job_id for head in heads if re.fullmatch(r"local(-[0-9a-f]{12})?", head.job_id)}
    return {
        job_id: latest
        for job_id in sorted(job_ids)
        if (latest := select_latest_head(head for head in heads if head.job_id == job_id))
    }


def list_shared_heads(store: ManagedFileStore) -> dict[str, CommitHead]:
    """Omit the heads that releases up to 0.4.0 stored at a new URL before any of their files."""
    heads = list_latest_heads([store])
    names = select_job_files(list_store(store), None).values()
    job_tags = {name.job_tag for name in names if name.label != HEAD_LABEL}
    return {
        job_id: head
        for job_id, head in heads.items()
        if head.run_id or get_job_tag(job_id) in job_tags
    }


def find_difference(job: Job, manifest: Manifest) -> str | None:
    """Return why `job` trains another model than the job of `manifest`."""
    cluster_state = decode_cluster_state(manifest)
    identity = cluster_state.identity
    try:
        check_same_arithmetic(get_resumed_arithmetic(identity, job), describe_arithmetic(job))
        check_same_warm_start(manifest.job, cluster_state.warm_start_id, job)
    except InvalidJobError as error:
        if is_transient_error(error):
            raise
        return str(error)
    listing = list_dataset(job, "train", identity.listing)
    try:
        check_same_listing(identity.listing, listing)
    except InvalidInputError as error:
        return str(error)
    return None


def count_steps(job: Job, manifest: Manifest) -> int:
    """Return the last step of `job`, which has the input of `manifest`."""
    return StepSchedule(job, decode_cluster_state(manifest).identity.listing, "train").step_count


def has_same_warm_start(job: Job, commit: StoredCommit) -> bool:
    """Return False if `warm_start.path` now has neither the loaded export nor the job's result."""
    if job.warm_start is None:
        return True
    cluster_state = decode_cluster_state(commit.manifest)
    try:
        index = read_published_index(job.warm_start.path)
    except InvalidExportError as error:
        if isinstance(error.__cause__, OSError):
            raise
        # The index is damaged, but the other files may show that the loaded export is the latest.
        with contextlib.suppress(OSError):
            directory = ExportDirectory(job.warm_start.path)
            if list_unreplaced_ids(directory) == {cluster_state.warm_start_id}:
                return True
        raise
    if index is None:
        return True
    if cluster_state.warm_start_id is None:  # Early releases did not record it.
        return commit.head.step < count_steps(commit.manifest.job, commit.manifest)
    own, published = cluster_state.provenance, index.provenance
    is_result = own and published and own.start_time == published.start_time
    return bool(index.export_id == cluster_state.warm_start_id or is_result)


def has_same_baseline(job: Job, manifest: Manifest) -> bool:
    """Return False if the quality gate of `job` needs another `data.eval` than the commit has."""
    cluster_state = decode_cluster_state(manifest)
    if cluster_state.baseline is None:
        is_gated = describe_inactive_gate(job, has_baseline=bool(job.data.eval)) is None
        # With `data.eval`, the stored job predates the gate or got that setting at a resume.
        return not is_gated or (bool(manifest.job.data.eval) and has_same_end(job, manifest))
    listing = list_dataset(job, "eval", hashes_content=True)
    listing = sort_listing(listing, cluster_state.identity.listing.file_order)
    baseline = migrate_baseline(cluster_state.baseline, manifest.job, listing)
    try:
        baseline.check_listing(job, listing.fingerprint)
    except InvalidJobError:
        return False
    return True


@contextlib.contextmanager
def start_worker_template(job: Job, cores: Sequence[int]) -> Iterator[WorkerPool]:
    """Only a worker template builds the model as the hosts do, and outside the caller's process."""
    with contextlib.ExitStack() as stack:
        if cores:  # The template inherits the affinity of this thread.
            stack.callback(os.sched_setaffinity, 0, os.sched_getaffinity(0))
            os.sched_setaffinity(0, cores)
        yield stack.enter_context(contextlib.closing(WorkerPool(job, Arena(), 0, lambda _: None)))


def select_same_model_code(
    job: Job, commits: list[StoredCommit], cores: Sequence[int]
) -> list[StoredCommit]:
    """Keep commits that differ only in rounding, as on another CPU: their refusal has a remedy."""
    if not commits or not (job.model.factory or job.model.loss):
        return commits

    def has_same_code(manifest: Manifest, pool: WorkerPool) -> bool:
        model = pool.describe_model()
        is_portable = manifest.job.training.portable_arithmetic
        has_same_arithmetic = is_portable == job.training.portable_arithmetic
        try:
            if decode_cluster_state(manifest).identity.model_fingerprint != model.fingerprint:
                check_same_definition(manifest.dense_layout, model.layout)
            check_same_constants(manifest.dense_layout, model.layout, has_same_arithmetic)
            check_recorded_constants(manifest, job, pool)
        except InvalidJobError:
            return False
        return True

    with start_worker_template(job, cores) as pool:
        return [commit for commit in commits if has_same_code(commit.manifest, pool)]


def has_run_ended(commit: StoredCommit, output: str | None) -> bool:
    """Only a name shows that a command after the deadline is a retry, and not the next night."""
    stored_job, cluster_state = commit.manifest.job, decode_cluster_state(commit.manifest)
    provenance, deadline = cluster_state.provenance, cluster_state.deadline
    if commit.head.step >= count_steps(stored_job, commit.manifest):
        return True
    if provenance and provenance.run_name and output:
        state, run = read_output_state(ExportDirectory(output)), provenance.get_identity()
        return find_run_outcome(run, state.list_accepted_lineage(), state.publication) is not None
    is_overdue = stored_job.training.stop_at_deadline and deadline and deadline.time <= time.time()
    return bool(is_overdue or (provenance and provenance.end_reason))


def select_input_job(
    job: Job, current_job: Job, commit: StoredCommit, output: str | None
) -> Job | None:
    """A run of the same selections keeps its snapshots until it has ended.

    Return None if they have expired, because the agents of that commit's job would read them.
    """
    stored_job = commit.manifest.job
    selections, stored_selections = (
        [(key, source.table_id, source.filter) for key, source in list_table_sources(each)]
        for each in (current_job, stored_job)
    )
    if not selections:
        return current_job
    try:
        pinned_job = expand_dense_vectors(pin_snapshots(job, get_snapshot_pins(stored_job)))
        find_entries(pinned_job, get_patterns(pinned_job, "train"))
    except InvalidInputError as error:
        if is_transient_error(error):
            raise
        return None
    is_continued = selections == stored_selections and not has_run_ended(commit, output)
    return pinned_job if is_continued else current_job


def find_resumable_commit(
    job: Job, commits: Iterable[StoredCommit], cores: Sequence[int], output: str | None
) -> StoredCommit | None:
    """Prefer the commit of the same job to that of one that ends at another step."""
    unpinned_job = job
    if list_table_sources(job):
        job = expand_dense_vectors(pin_snapshots(job))
    candidates = [
        commit
        for commit in commits
        if commit.manifest.job.training.run_name == job.training.run_name
        if (input_job := select_input_job(unpinned_job, job, commit, output))
        if find_difference(input_job, commit.manifest) is None
        if commit.head.step <= count_steps(job, commit.manifest)
        if has_same_warm_start(job, commit)
        if has_same_baseline(input_job, commit.manifest)
    ]
    candidates = select_same_model_code(job, candidates, cores)
    return max(candidates, key=lambda c: (has_same_end(job, c.manifest), c.head.step), default=None)


def has_same_end(job: Job, manifest: Manifest) -> bool:
    return count_steps(job, manifest) == count_steps(manifest.job, manifest)


def build_incomplete_job_error(store: ManagedFileStore, job_tag: str, defect: str) -> Exception:
    return InvalidInputError(
        f"commit.url {store.location} has commits whose {defect}. Resume their job with its state "
        f"directory, or, to start at step 0, delete the files {job_tag}-* or use another "
        "commit.url."
    )


def check_heads_exist(store: ManagedFileStore, names: Collection[str]) -> None:
    """A job that has commits in `names` but no intact head may be the one to resume."""
    job_tags = {get_job_tag(head.job_id) for head in list_accessible_heads(store)}
    if missing_tags := list_committed_job_tags(names) - job_tags:
        defect = "head file is missing or corrupt"
        raise build_incomplete_job_error(store, min(missing_tags), defect)


def read_intact_commits(
    stores: Sequence[ManagedFileStore], heads: Iterable[CommitHead]
) -> dict[str, StoredCommit]:
    """Return the commits by job ID, without those whose manifest is missing or corrupt."""
    commits = {}
    for head in heads:
        try:
            commits[head.job_id] = StoredCommit(stores, head)
        except CommitUnavailableError as error:
            if is_transient_error(error):
                raise
    return commits


def list_committed_job_ids(location: str | Path) -> list[str]:
    """Commit files name their job too, in case the identity files are lost."""
    return list(list_latest_heads(find_stores(location)))


def choose_job_id(job: Job, url: str, cores: Sequence[int] = (), output: str | None = None) -> str:
    """A new state directory continues the commits of the same settings, input and code.

    `cores` are those of a pinned host.
    """
    store = open_store(url)
    with contextlib.closing(CommitPin([store], ALL_SEQUENCES)):  # Other jobs may be running.
        names = list_accessible_files(store)  # Before the heads, which another job may be writing.
        heads = list_shared_heads(store)
        commits = read_intact_commits([store], heads.values())
        commit = find_resumable_commit(job, commits.values(), cores, output)
        if commit and has_same_end(job, commit.manifest):
            return commit.head.job_id
        # Only its manifest shows whether a job is the one to resume.
        if lost_ids := heads.keys() - commits.keys():
            job_tag, defect = get_job_tag(min(lost_ids)), "manifest is missing or unreadable"
            raise build_incomplete_job_error(store, job_tag, defect)
        check_heads_exist(store, names)
        job_id = create_local_job_id()
        if commit:
            copy_commit(commit, store, job_id, job)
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
            expired_names = self._wait_for_other_leases()
            self._renew_lease()
            # Of two runs that start together, at least one sees the lease of the other.
            if self._list_other_leases() - expired_names:
                self._raise_conflict()
            for name in expired_names:
                with contextlib.suppress(OSError):  # Another user may own it.
                    self._store.delete_file(name)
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
        return {lease[0] for lease in self._list_leases() if lease[3] != self._owner}

    def _wait_for_other_leases(self) -> set[str]:
        """Return the leases that were not renewed for LEASE_SECONDS, such as a killed run's."""
        first_names = names = self._list_other_leases()
        deadline = time.monotonic() + LEASE_SECONDS
        while names and time.monotonic() < deadline:
            time.sleep(LEASE_POLL_SECONDS)
            if (names := self._list_other_leases()) - first_names:
                self._raise_conflict()
        return names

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
            if lease[0] != kept_name and lease[3] == self._owner:
                self._store.delete_file(lease[0])

    def _renew_periodically(self) -> None:
        while not self._is_released.wait(LEASE_SECONDS / 4):
            with contextlib.suppress(OSError):  # Commits fail too, and report it.
                self._renew_lease()
