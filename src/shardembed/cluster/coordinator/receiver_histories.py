"""Frees the receivers of a hand-over from other histories, since a host holds only one.

No generation can do it while too few hosts remain. Files are archived, never deleted.
"""

from collections.abc import Collection, Sequence

from msgspec.structs import replace

from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.format.records import CommitHead, Inventory, select_latest_head
from shardembed.checkpoint.histories import is_other_history
from shardembed.checkpoint.host import HostCheckpointer
from shardembed.checkpoint.piece_transfer import PieceTransfer, list_piece_keys
from shardembed.cluster.coordinator.unrelated_histories import has_same_origin
from shardembed.system.cancellation import Cancellation


def has_all_files(
    checkpointer: HostCheckpointer, head: CommitHead | None, inventories: Sequence[Inventory]
) -> bool:
    try:
        CommitCoordinator(checkpointer, head, inventories)
    except CommitUnavailableError:
        return False
    return True


def resembles_successor(head: CommitHead, job_head: CommitHead) -> bool:
    """Histories that 0.4.0 began have no ID, so their sequences may be of two histories."""
    is_later = (head.sequence, head.generation) >= (job_head.sequence, job_head.generation)
    return not (head.history_id or job_head.history_id) and is_later and head != job_head


def find_competing_heads(
    checkpointer: HostCheckpointer, job_head: CommitHead, inventories: Sequence[Inventory]
) -> dict[CommitHead, bool]:
    """Return the heads that refuse copies of `job_head` or would displace it.

    The value tells whether a head is known to be of another job.
    """
    competing_heads = {}
    for head in {each.head for each in inventories if each.head}:
        is_longer = is_other_history(head, job_head) and head.step > job_head.step
        if is_longer or resembles_successor(head, job_head):
            is_unrelated = has_same_origin(checkpointer, head, job_head, inventories) is False
            if is_longer or is_unrelated or head.time < job_head.time:
                competing_heads[head] = is_unrelated
    return competing_heads


def select_holder_inventories(
    inventories: Sequence[Inventory], heads: Collection[CommitHead]
) -> list[Inventory]:
    """Return the inventories with one of `heads`, and only the archived pieces of the others."""
    return [
        each if each.head in heads else replace(each, head=None, files={})
        for each in inventories
        if each.head in heads or each.archived_files
    ]


def protect_archived_pieces(
    checkpointer: HostCheckpointer,
    transfer: PieceTransfer,
    job_head: CommitHead,
    timeout: float,
    cancellation: Cancellation,
) -> bool:
    """Complete a longer history on its remaining hosts if it needs the archives of leaving hosts.

    Return False if it still needs them. A history that the connected hosts cannot restore does not.
    """
    inventories, remaining = list(transfer.inventories.values()), transfer.remaining_addresses
    archives = [each.archived_files for each in inventories if each.address not in remaining]
    if not any(archives):
        return True
    competing_heads = find_competing_heads(checkpointer, job_head, inventories)
    related_heads = [head for head, is_unrelated in competing_heads.items() if not is_unrelated]
    head = select_latest_head(each for each in related_heads if each.step > job_head.step)
    holders = select_holder_inventories(inventories, related_heads)
    remaining_holders = [each for each in holders if each.address in remaining]
    receivers = [each.address for each in remaining_holders if each.head == head]
    if head is None or not receivers or has_all_files(checkpointer, head, remaining_holders):
        return True
    try:
        files = CommitCoordinator(checkpointer, head, holders, None, cancellation).list_files()
    except CommitUnavailableError:
        return True
    if list_piece_keys(files).isdisjoint(key for sizes in archives for key in sizes.items()):
        return True
    sources = [each.address for each in holders if each.address not in receivers]
    archive_transfer = PieceTransfer(checkpointer, receivers, sources, timeout, cancellation)
    archive_transfer.collect_inventories()
    is_protected = archive_transfer.protect_files(files, False, head, head.sequence)
    transfer.collect_inventories()
    return is_protected


def select_incomplete_history(
    checkpointer: HostCheckpointer,
    inventories: Sequence[Inventory],
    competing_heads: Collection[CommitHead],
    blocked_heads: dict[str, CommitHead],
) -> dict[str, CommitHead]:
    """Return one of `blocked_heads`, unless a competing commit is complete or `commit.url` has one.

    That history may be this job's. If its other hosts return, it tolerates the loss of this one.
    """
    others = select_holder_inventories(inventories, competing_heads)
    if checkpointer.read_shared_head():
        return {}
    if any(has_all_files(checkpointer, head, others) for head in competing_heads):
        return {}
    return dict([min(blocked_heads.items(), key=lambda item: item[1].step)])


def separate_histories(
    checkpointer: HostCheckpointer,
    transfer: PieceTransfer,
    job_head: CommitHead,
    is_head_stored: bool,
    remaining_addresses: Collection[str],
) -> list[str]:
    """Archive what blocks the copies of `job_head`, and omit the hosts that would displace it.

    Return the addresses of those hosts. A more recent history may be the job's, unless `job_head`
    is complete and the metadata store names its history.
    """
    inventories = list(transfer.inventories.values())
    competing_heads = find_competing_heads(checkpointer, job_head, inventories)
    if not competing_heads:
        return []
    own_inventories = [each for each in inventories if each.head not in competing_heads]
    is_complete = has_all_files(checkpointer, job_head, own_inventories)
    receivers = [each for each in inventories if each.address in remaining_addresses]
    blocked_heads = {
        each.address: each.head
        for each in receivers
        if each.head and each.head in competing_heads
        if (is_head_stored and is_complete) or each.head.time < job_head.time
    }
    if heads := {address: head for address, head in blocked_heads.items() if competing_heads[head]}:
        transfer.archive_histories(heads, is_unrelated=True)
    elif heads := {a: head for a, head in blocked_heads.items() if head.step < job_head.step}:
        transfer.archive_histories(heads, is_unrelated=False)  # No successor has fewer steps.
    elif is_complete and blocked_heads and all(each.head in competing_heads for each in receivers):
        heads = select_incomplete_history(checkpointer, inventories, competing_heads, blocked_heads)
        transfer.archive_histories(heads, is_unrelated=False)
    omitted_addresses = [
        address
        for address, each in transfer.inventories.items()
        if each.head and each.head in competing_heads and resembles_successor(each.head, job_head)
    ]
    for address in omitted_addresses:
        transfer.omit_agent(address, f"{address} has the commits of another history of this job")
    return omitted_addresses
