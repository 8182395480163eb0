"""The agreement to continue from the hosts' memory or from their local snapshots.

See journal/design/commit-on-failure.md and journal/design/local-snapshots.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec import Struct

from shardembed.checkpoint.format.records import CommitHead
from shardembed.checkpoint.local_snapshots import SnapshotContext, get_model_id
from shardembed.config.progress import TrainingProgress
from shardembed.storage.plan import Plan


class LiveStateOffer(Struct, frozen=True, kw_only=True):
    """Describes rows in a host's memory that nothing suggests to be corrupt."""

    generation_id: str  # Of the generation that trained them last.
    host_index: int
    plan: Plan | None  # Only host 0 sends it.
    # The generation and sequence of the host's confirmed commit, and of a later one if it began.
    commit_ids: tuple[tuple[int, int], ...]
    finished_step_count: int
    reachable_progress: tuple[TrainingProgress, ...]


class SnapshotOffer(Struct, frozen=True):
    base_id: tuple[int, str]
    context: SnapshotContext


class BeginResult(Struct, frozen=True):
    live_state: LiveStateOffer | None
    snapshots: tuple[SnapshotOffer, ...] = ()


class LiveState(NamedTuple):
    """A state that the members commit before they train, unless the head has it."""

    plan: Plan
    progress: TrainingProgress
    snapshot_nonce: str | None = None  # Set if they load it from their local snapshots.


def find_local_snapshot(
    offers: Sequence[Sequence[SnapshotOffer]], head: CommitHead | None
) -> LiveState | None:
    """Return the newest snapshot of which each member has the part of its host index."""
    if head is None:
        return None
    parts = [
        {
            (context.progress.step, context.generation_nonce): context
            for offer in host_offers
            if offer.base_id == get_model_id(head)
            if (context := offer.context).host_index == host_index
        }
        for host_index, host_offers in enumerate(offers)
    ]
    for key in sorted(set(parts[0]).intersection(*parts), reverse=True):
        context = parts[0][key]
        if context.plan and context.plan.host_count == len(offers):
            return LiveState(context.plan, context.progress, context.generation_nonce)
    return None


def find_live_state(
    offers: Sequence[LiveStateOffer | None], head: CommitHead | None
) -> LiveState | None:
    """Return the state after the last step that all members have finished, if all can reach it.

    `offers` are in the order of the host indices. None means a rollback to `head`.
    """
    present = [offer for offer in offers if offer]
    plan = present[0].plan if present else None
    if not (head and plan and len(present) == len(offers) == plan.host_count):
        return None
    step = min(offer.finished_step_count for offer in present)
    candidates = [
        progress
        for host_index, offer in enumerate(present)
        if (offer.generation_id, offer.host_index) == (present[0].generation_id, host_index)
        if (head.generation, head.sequence) in offer.commit_ids
        for progress in offer.reachable_progress
        if progress.step == step
    ]
    if len(candidates) < len(offers) or step < head.step:
        return None
    return LiveState(plan, max(candidates, key=lambda progress: progress.is_evaluation_due))
