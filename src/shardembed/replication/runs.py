"""Which run the running agents know, and the refusal of a disk with the commits of another."""

from collections.abc import Iterable
from typing import NamedTuple

from shardembed.checkpoint.format.ancestry import is_location_usable
from shardembed.checkpoint.format.records import CommitHead, Inventory
from shardembed.checkpoint.redundancy.locations import REDUNDANT_HOST_COUNT
from shardembed.config.run_record import RunRecord
from shardembed.redundancy.groups import get_cluster_loss_count

REFUSAL_METHOD = "refuse_disk"
FROM_COMMIT_COMMAND = "`shardembed resume --from-commit COMMIT_ID`"


class KnownRun(NamedTuple):
    """While the metadata store has no run, heartbeats carry this to every connected agent."""

    run: RunRecord
    reported_step: int  # The highest that an agent has seen reported in `run`, or -1.


def find_unique_run(runs: Iterable[RunRecord | None]) -> RunRecord | None:
    """Return None if `runs` have no run ID, or several."""
    runs_by_id = {run.run_id: run for run in runs if run}
    return runs_by_id.popitem()[1] if len(runs_by_id) == 1 else None


def find_superseding_run(
    run: RunRecord, step: int, others: Iterable[KnownRun | None]
) -> KnownRun | None:
    """Return the trained run among `others` that replaces `run`, which has committed `step`.

    Agents with empty disks cannot tell an emptied store from a new job. The run that they create,
    the only kind with a `job_fingerprint`, yields until it has committed a trained step.
    """
    if step > 0 or not run.job_fingerprint:
        return None
    trained = (each for each in others if each and each.reported_step > 0)
    latest = max(trained, key=lambda each: each.reported_step, default=None)
    return latest if latest and latest.run.run_id != run.run_id else None


def is_longer_run(other: KnownRun | None, run: RunRecord, step: int) -> bool:
    """Return whether `other` is another run of the same job and initial model, past `step`."""
    if other is None or other.run.run_id == run.run_id or other.reported_step <= step:
        return False
    has_same_start = other.run.initial_model_hash == run.initial_model_hash
    return has_same_start and other.run.job_fingerprint == run.job_fingerprint != ""


def find_longer_run(
    run: RunRecord, step: int, members: Iterable[tuple[KnownRun | None, int]]
) -> KnownRun | None:
    """Return the run that replaces the trained `run`, since enough `members` can continue it.

    They are running agents with commit files, each with the number of members of its own run.
    Training is deterministic, so the longer run has every step of `run`.
    """
    longer = [
        (known, count) for known, count in members if known and is_longer_run(known, run, step)
    ]
    if step <= 0 or not longer:
        return None
    latest, host_count = max(longer, key=lambda each: each[0].reported_step)
    min_count = max(
        host_count - get_cluster_loss_count(host_count), min(host_count, REDUNDANT_HOST_COUNT)
    )
    count = sum(known.run.run_id == latest.run.run_id for known, _ in longer)
    return latest if count >= min_count else None


def merge_known_runs(own: KnownRun | None, others: Iterable[KnownRun | None]) -> KnownRun | None:
    """Return what a coordinator that knows `own` learns from the heartbeats of `others`."""
    known = [each for each in (own, *others) if each]
    if (run := own.run if own else find_unique_run(each.run for each in known)) is None:
        return None
    return KnownRun(run, max(step for other, step in known if other.run_id == run.run_id))


def find_disk_refusal(inventory: Inventory, run: RunRecord, head: CommitHead | None) -> str | None:
    """Return why `run`, which is at `head`, must not use the disk of `inventory`."""
    disk_head = inventory.head
    if disk_head is None or is_location_usable(disk_head, inventory.max_reported_step, run, head):
        return None
    position = (
        f"is at commit {head.commit_id} of step {head.step}, which is not known to continue it"
        if head
        else "has no commit"
    )
    return (
        f"has commit {disk_head.commit_id} of step {disk_head.step} of another run with this job "
        f"ID, and is unchanged. The job {position}. "
        "To join it, use an empty state directory. To continue the directory's commit instead, "
        f"stop all agents and run {FROM_COMMIT_COMMAND}."
    )
