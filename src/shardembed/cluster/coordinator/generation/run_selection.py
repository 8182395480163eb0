"""Which run a generation belongs to, and from which of its commits it starts."""

import dataclasses
import secrets
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.format.ancestry import (
    build_run_record,
    is_head_of_run,
    is_obsolete,
    select_latest_head,
)
from shardembed.checkpoint.format.names import HEAD_LABEL
from shardembed.checkpoint.format.records import CommitHead, Inventory, collect_reported_steps
from shardembed.cluster.common.job_metadata import FencedError, JobState
from shardembed.config.run_record import RunRecord
from shardembed.errors import InvalidJobError
from shardembed.replication.heads import select_restored_head
from shardembed.replication.runs import (
    FROM_COMMIT_COMMAND,
    KnownRun,
    find_disk_refusal,
    find_longer_run,
    find_superseding_run,
    find_unique_run,
)


class RunSelection(NamedTuple):
    run: RunRecord
    head: CommitHead | None
    inventories: list[Inventory]  # Without those of `refusals`.
    refusals: dict[str, str]  # By address, why the run cannot use a disk.


def has_commit(run: RunRecord, inventories: Sequence[Inventory], shared_head: CommitHead) -> bool:
    heads = filter(None, [shared_head, *(each.head for each in inventories)])
    return any(is_head_of_run(head, run) for head in heads) or any(
        each.reported_run_id == run.run_id and each.reported_step >= 0 for each in inventories
    )


def replace_superseded_run(stored: JobState, inventories: Sequence[Inventory]) -> JobState:
    """Return `stored` without its run, if running agents have one that replaces it."""
    runs = [KnownRun(each.run, each.reported_step) if each.run else None for each in inventories]
    members = (
        (known, each.head.host_count)
        for known, each in zip(runs, inventories, strict=True)
        if each.run and each.head and is_head_of_run(each.head, each.run)
        if not all(name.endswith(HEAD_LABEL) for name in each.files)
    )
    run, step = stored.run, stored.head.step if stored.head else -1
    if run and (
        known := find_superseding_run(run, step, runs) or find_longer_run(run, step, members)
    ):
        return dataclasses.replace(stored, run=known.run, head=None, reported_head=None)
    return stored


def find_run(
    stored: JobState,
    inventories: Sequence[Inventory],
    shared_head: CommitHead | None,
    has_all_disks: bool,
) -> RunRecord:
    """Create a run only if nothing knows the job. Some of its disks cannot show its last commit."""
    run = stored.run or find_unique_run(each.run for each in inventories)
    # A run that ended before its first commit, as for a mistyped URL, hides no run at the URL.
    if run and (not shared_head or stored.head or has_commit(run, inventories, shared_head)):
        return run
    disk_head = select_latest_head(each.head for each in inventories)
    if disk_head and has_all_disks:
        return build_run_record(disk_head)
    if shared_head:
        return build_run_record(shared_head)
    if disk_head:
        raise CommitUnavailableError(
            "etcd has no record of this job, but the state directories have commits, the latest "
            f"{disk_head.commit_id} of step {disk_head.step}. An absent host may have a later "
            f"one. `shardembed status` lists them. To continue one, run {FROM_COMMIT_COMMAND}. "
            "For a new job, use empty state directories"
        )
    check_reported_steps(inventories, None)
    return RunRecord(run_id=secrets.token_hex(8))


def check_reported_steps(inventories: Sequence[Inventory], head: CommitHead | None) -> None:
    """A spare may have seen a commit reported without having its head."""
    latest = max(inventories, key=lambda each: each.reported_step, default=None)
    if latest and latest.reported_step > (head.step if head else 0):
        raise CommitUnavailableError(
            f"the agent at {latest.address} has seen step {latest.reported_step} reported as "
            "committed, but no reachable host has the head of that commit. Bring back a host that "
            "has it. To give up that commit, stop that agent and delete the status.json in its "
            "state directory"
        )


def select_run(
    stored: JobState,
    inventories: Sequence[Inventory],
    shared_head: CommitHead | None,
    url: str,
    has_all_disks: bool,
) -> RunSelection:
    """`shared_head` is the latest head at `url`. Only `train` `has_all_disks` of its job."""
    stored = replace_superseded_run(stored, inventories)
    run = find_run(stored, inventories, shared_head, has_all_disks)
    if has_all_disks:
        run = replace(run, includes_unidentified_heads=True)
    stored_step = stored.reported_head.step if stored.reported_head else -1
    reported_steps = collect_reported_steps(inventories, shared_head)
    head = select_restored_head(run, stored.head, stored_step, reported_steps)
    own_head = stored.head or select_latest_head(each.head for each in inventories)
    if shared_head:
        is_related = head is not None and is_obsolete(shared_head, head, shared_head.step)
        if own_head and not stored.head:  # The URL may be a mistake, rather than every disk.
            disks = (each for each in inventories if each.head)
            is_related &= any(find_disk_refusal(each, run, head) is None for each in disks)
        if not is_related:
            raise InvalidJobError(
                f"commit.url {url} has step {shared_head.step} of another run with the job ID "
                f"{shared_head.job_id!r}, while the hosts or the metadata store have step "
                f"{own_head.step if own_head else 0}. Neither is known to continue the other. Use "
                "another commit.url or, to resume the run at this one, new state directories and "
                "no earlier metadata."
            )
    refusals = {
        each.address: refusal
        for each in inventories
        if (refusal := find_disk_refusal(each, run, head))
    }
    accepted = [each for each in inventories if each.address not in refusals]
    check_reported_steps([each for each in accepted if each.reported_run_id == run.run_id], head)
    return RunSelection(run, head, accepted, refusals)


def check_adoptable(selection: RunSelection, head: CommitHead | None, number: int) -> None:
    """`head` and the generation `number` are from the metadata store, which may be a backup."""
    if selection.head != head or any(each.generation > number for each in selection.inventories):
        raise FencedError("the hosts have a newer head or generation than the metadata store")
