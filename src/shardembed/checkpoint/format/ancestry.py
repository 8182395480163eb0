"""Which heads continue each other. See journal/design/commit-histories.md."""

from collections.abc import Iterable
from typing import Protocol, TypeVar

from shardembed.config.run_record import RunRecord

# For each coordinator's series of commits, oldest first: its nonce and its last sequence.
Ancestry = tuple[tuple[str, int], ...]

MAX_ANCESTRY_LENGTH = 32


class Head(Protocol):
    """The part of `CommitHead` that identifies and orders commits."""

    @property
    def run_id(self) -> str: ...
    @property
    def commit_id(self) -> str: ...
    @property
    def ancestry(self) -> Ancestry: ...
    @property
    def sequence(self) -> int: ...
    @property
    def generation(self) -> int: ...
    @property
    def step(self) -> int: ...


HeadType = TypeVar("HeadType", bound=Head)


def get_ancestry(head: Head) -> Ancestry:
    """A head before release 0.5.0 lists none. Without a `run_id`, it matches only itself."""
    return head.ancestry or ((head.run_id or head.commit_id, head.sequence),)


def extend_ancestry(parent: Head | None, nonce: str) -> Ancestry:
    """Return the ancestry of the commit that the coordinator with `nonce` makes after `parent`."""
    if parent is None:
        return ((nonce, 0),)
    entries = [entry for entry in get_ancestry(parent) if entry[0] != nonce]
    if len(entries) >= MAX_ANCESTRY_LENGTH:
        # The `run_id` matches any head of the run. Training is deterministic within one.
        entries[:2] = [(parent.run_id, entries[1][1])]
    return (*entries, (nonce, parent.sequence + 1))


def find_nonce(head: Head, sequence: int) -> str | None:
    """Return the nonce of the commit with `sequence` among `head` and its ancestors."""
    return next((nonce for nonce, last in get_ancestry(head) if sequence <= last), None)


def get_position(head: Head) -> tuple[int, int]:
    return head.sequence, head.generation


def is_ordered(earlier: Head, later: Head) -> bool:
    return get_position(earlier) <= get_position(later) and earlier.step <= later.step


def has_common_commit(other: Head, head: Head, sequence: int) -> bool:
    nonce = find_nonce(head, sequence)
    return nonce is not None and nonce in (find_nonce(other, sequence), other.run_id)


def is_ancestor(other: Head, head: Head) -> bool:
    """Return whether `head` is or continues `other`."""
    return is_ordered(other, head) and has_common_commit(other, head, other.sequence)


def is_obsolete(other: Head, head: Head, reported_step: int = -1) -> bool:
    """Return whether `head` replaces `other`, whose location has reported `reported_step`.

    A location stores a head before it is reported, so its last commit may have been abandoned.
    """
    has_common_parent = (
        has_common_commit(other, head, other.sequence - 1)
        if other.sequence
        else other.run_id == head.run_id != ""
    )
    is_abandoned = has_common_parent and get_position(other) < get_position(head)
    return is_ancestor(other, head) or (is_abandoned and reported_step <= head.step)


def is_conflicting(other: Head | None, head: Head | None) -> bool:
    """Return whether neither replaces the other. Heads without a `run_id` have only an order."""
    if other is None or head is None:
        return False
    return not any(
        is_obsolete(first, second) or (not first.run_id and is_ordered(first, second))
        for first, second in ((other, head), (head, other))
    )


def build_run_record(head: Head) -> RunRecord:
    """Return the record of the run that has made `head`."""
    if head.run_id:
        return RunRecord(run_id=head.run_id)
    return RunRecord(run_id=head.commit_id, base_commit_id=head.commit_id)


def is_head_of_run(head: Head, run: RunRecord) -> bool:
    return head.run_id == run.run_id or head.commit_id == run.base_commit_id


def is_location_usable(
    other: Head | None, reported_step: int, run: RunRecord, head: Head | None
) -> bool:
    """Return whether `run`, which is at `head`, may change a location whose head is `other`."""
    if other is None:
        return True
    if head is None:
        return is_head_of_run(other, run)
    return (
        is_obsolete(other, head, reported_step)
        or (is_head_of_run(other, run) and is_obsolete(head, other, head.step))
        or (run.includes_unidentified_heads and not other.run_id and is_ordered(other, head))
    )


def select_latest_head(heads: Iterable[HeadType | None]) -> HeadType | None:
    """Sequences order only the heads of one run. Of several runs, the highest step counts."""
    runs: dict[str, list[HeadType]] = {}
    for head in filter(None, heads):
        runs.setdefault(head.run_id, []).append(head)
    latest_heads = (max(run_heads, key=get_position) for run_heads in runs.values())
    return max(latest_heads, key=lambda head: (head.step, head.sequence), default=None)
