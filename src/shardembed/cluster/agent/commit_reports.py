"""What an agent knows and says about the commits that its state directory had at its start."""

import logging
from collections.abc import Mapping
from pathlib import Path

from msgspec.structs import replace

from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.format.records import CommitHead
from shardembed.checkpoint.histories import is_possible_predecessor, read_start_time
from shardembed.checkpoint.reader import StoredCommit
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.summary import ReportedCommit, get_reported_commit
from shardembed.errors import ShardembedError
from shardembed.storage.directory_names import COMMIT_DIRECTORY_NAME
from shardembed.telemetry.events import EventLog, HistoryArchivedEvent, StepCommittedEvent
from shardembed.telemetry.status import JobStatus, read_latest_status

logger = logging.getLogger(__name__)


def read_status_commit(directory: Path) -> StepCommittedEvent | None:
    """A spare that arrived during a generation has only the job's status as its record.

    A step without `commit_time` is that of another job's export, which a retry found published.
    """
    status = read_latest_status([directory])
    if status is None or status.committed_step is None or status.commit_time is None:
        return None
    digest = status.model_digest or ""
    return StepCommittedEvent(status.committed_step, digest, time=status.commit_time)


def read_logged_commits(events: EventLog) -> list[StepCommittedEvent]:
    """The commits that were logged before an archive are of another history."""
    archive_time = max((e.time for e in events.read_events(HistoryArchivedEvent)), default=0)
    return [e for e in events.read_events(StepCommittedEvent) if e.time >= archive_time]


def load_start_time(head: CommitHead | None, state_directory: Path) -> CommitHead | None:
    """Return `head` with a `start_time` if it or its manifest in `state_directory` has one."""
    if head is None or head.history_id:
        return head
    stores = [CommitDirectory(state_directory / COMMIT_DIRECTORY_NAME)]
    try:
        start_time = read_start_time(head, lambda each: StoredCommit(stores, each).manifest)
    except (ShardembedError, OSError):
        return head
    return replace(head, start_time=start_time)


def select_job_commit(
    status: JobStatus, head: CommitHead | None, host: Host
) -> ReportedCommit | None:
    """Return the commit in `status`, unless it may be from a disk whose `head` is another job's."""
    commit = get_reported_commit(status)
    if commit and head and head.settings_hash not in ("", host.fixed_settings_hash):
        return commit if commit.step > head.step else None
    return commit


def is_same_run(
    head: CommitHead, stored_head: CommitHead, logged_digests: Mapping[int, str]
) -> bool:
    """Return whether `head` is known to be of the run of `stored_head`, without their manifests.

    `logged_digests` has the model digests in the event log of the host of `head`, by step.
    """
    if head.history_id or stored_head.history_id:
        return head.history_id == stored_head.history_id
    if head.start_time and stored_head.start_time:
        return head.start_time == stored_head.start_time
    # Runs with different input can have the same model at step 0.
    if stored_head.step and stored_head.step in logged_digests:
        return logged_digests[stored_head.step] == stored_head.model_digest
    return is_possible_predecessor(stored_head, head)


def load_reported_commit(host: Host) -> StepCommittedEvent | None:
    """Tell the checkpointer what earlier agents here saw reported. Return their last commit.

    The directory's head is stored before it is reported, so it proves no report.
    """
    checkpointer = host.checkpointer
    if (head := checkpointer.get_inventory().head) is None:
        event = read_status_commit(host.directory)
        checkpointer.reported_step = event.step if event else -1
        return event
    event = max(read_logged_commits(host.events), key=lambda e: e.step, default=None)
    if event and event.step > head.step:  # In a copy of a running job's directory.
        event = StepCommittedEvent(head.step, head.model_digest, time=head.time)
    checkpointer.logged_step = event.step if event else -1
    return event


def report_archive(events: EventLog, head: CommitHead, path: Path) -> None:
    events.append(HistoryArchivedEvent(step=head.step, path=str(path)))
    logger.warning(
        "The state directory had step %d of another run with this job ID, which has no more steps "
        "than the job, or other settings, input or warm start, or is incomplete and blocked a "
        "hand-over. The unused files are now in %s.",
        head.step,
        path,
    )
