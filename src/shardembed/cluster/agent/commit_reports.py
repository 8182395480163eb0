"""What an agent knows and says about the commits that its state directory had at its start."""

from pathlib import Path

from shardembed.checkpoint.format.ancestry import build_run_record
from shardembed.cluster.common.host import Host
from shardembed.telemetry.events import EventLog, HistoryArchivedEvent, StepCommittedEvent
from shardembed.telemetry.status import read_latest_status


def read_status_commit(directory: Path) -> StepCommittedEvent | None:
    """A spare that started during a generation has only the job's status as its record.

    A step without `commit_time` is that of another job's export, which a retry found published.
    """
    status = read_latest_status([directory])
    if status is None or status.committed_step is None or status.commit_time is None:
        return None
    digest = status.model_digest or ""
    return StepCommittedEvent(status.committed_step, digest, time=status.commit_time)


def read_logged_commits(events: EventLog) -> list[StepCommittedEvent]:
    """The commits that were logged before release 0.4.1 archived them are of another run."""
    archive_time = max((e.time for e in events.read_events(HistoryArchivedEvent)), default=0)
    return [e for e in events.read_events(StepCommittedEvent) if e.time >= archive_time]


def load_reported_commit(host: Host) -> StepCommittedEvent | None:
    """Tell the checkpointer what earlier agents here saw reported. Return their last commit.

    The directory's head is stored before it is reported, so it proves no report.
    """
    checkpointer, status = host.checkpointer, read_latest_status([host.directory])
    if (head := checkpointer.get_inventory().head) is None:
        event = read_status_commit(host.directory)
        checkpointer.reported_step = event.step if event else -1
        if status:
            checkpointer.reported_run_id = status.run_id
        return event
    event = max(read_logged_commits(host.events), key=lambda e: e.step, default=None)
    is_copy = event is not None and event.step > head.step  # Of a running job's directory.
    if is_copy:
        event = StepCommittedEvent(head.step, head.model_digest, time=head.time)
    checkpointer.reported_run_id = run_id = build_run_record(head).run_id
    checkpointer.logged_step = event.step if event else -1
    # `train` has all disks, so a later step in its status is that of a copy too.
    if is_copy or host.settings.local_agent_count or not (status and status.run_id == run_id):
        return event
    if (later := read_status_commit(host.directory)) and later.step > checkpointer.logged_step:
        checkpointer.reported_step = later.step
        return later
    return event
