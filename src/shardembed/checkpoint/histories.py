"""Keeps apart the commits of runs that did not know each other. See journal/commit-histories.md.

A history is a sequence of commits, each of which continues the previous one. A job gets a second
one if it starts, or resumes an old commit, while no copy of its latest head is reachable.
"""

import contextlib
import os
import secrets
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

from msgspec import Struct

from shardembed.checkpoint.directory import CommitDirectory, sync_directory
from shardembed.checkpoint.errors import (
    CommitUnavailableError,
    CorruptFileError,
    UnknownStartTimeError,
)
from shardembed.checkpoint.format.names import HEAD_LABEL, get_job_tag
from shardembed.checkpoint.format.records import (
    SHARED_ADDRESS,
    CommitHead,
    Inventory,
    Manifest,
    select_latest_head,
)
from shardembed.checkpoint.redundancy.retention import select_job_files
from shardembed.errors import InvalidJobError
from shardembed.export.provenance import decode_provenance
from shardembed.outages import is_outage
from shardembed.system.durability import create_directory

# Between two coordinators of one run. Times are compared only if a manifest of 0.4.0 is missing.
MAX_CLOCK_SKEW_SECONDS = 3600


class ArchiveRequest(Struct, frozen=True):
    """Tells a receiver of a hand-over to archive its history, if `head` is still its latest."""

    head: CommitHead
    is_unrelated: bool  # Whether it is of another job, whose steps are no lower bound for this one.


def create_history_id(origin_hash: str = "") -> str:
    """`origin_hash` covers the settings, input, model and warm start of the first commit."""
    return "-".join(filter(None, [secrets.token_hex(8), origin_hash]))


def get_origin_hash(head: CommitHead) -> str:
    return head.history_id.partition("-")[2]


def is_other_history(other: CommitHead | None, head: CommitHead | None) -> bool:
    """Return whether `other` is known to be neither a predecessor nor a successor of `head`."""
    if other is None or head is None:
        return False
    # Two histories that continue one commit have its ID. Within one, steps never decrease.
    is_later = (other.sequence, other.generation) > (head.sequence, head.generation)
    return other.history_id != head.history_id or (is_later and other.step < head.step)


def read_start_time(
    head: CommitHead, fetch_manifest: Callable[[CommitHead], Manifest]
) -> float | None:
    """Return None for a commit of a release before 0.4.0."""
    if head.start_time is not None:
        return head.start_time
    provenance = decode_provenance(fetch_manifest(head).cluster_state)
    return provenance.start_time if provenance else None


def has_other_start(
    other: CommitHead,
    head: CommitHead,
    fetch_manifest: Callable[[CommitHead], Manifest],
    requires_start_times: bool = False,
) -> bool:
    """Return whether two heads without a `history_id` are known to have different first commits.

    Since 0.4.0, each commit inherits `Provenance.start_time` from its predecessor. With
    `requires_start_times`, raise UnknownStartTimeError if a missing manifest leaves it unknown.
    """
    if other.history_id or head.history_id or other == head:
        return False
    earlier, later = sorted([other, head], key=lambda each: (each.sequence, each.generation))
    min_time = None
    try:
        min_time = read_start_time(later, fetch_manifest)
        return read_start_time(earlier, fetch_manifest) not in (None, min_time)
    except (CommitUnavailableError, CorruptFileError) as error:
        if is_outage(error):
            raise
        # A successor deletes the manifests of its predecessors, whose times are in this range.
        if min_time is None or not earlier.host_count:  # Commits before 0.4.0 precede `start_time`.
            min_time = earlier.time
        if max(min_time - earlier.time, earlier.time - later.time) > MAX_CLOCK_SKEW_SECONDS:
            return True
        if requires_start_times:
            raise UnknownStartTimeError(
                f"cannot verify that step {other.step} of the hosts or the metadata store and step "
                f"{head.step} at commit.url are of one run: {error}. Otherwise use another "
                "commit.url, or new state directories and no earlier metadata"
            ) from error
        return False


def has_other_start_at_url(
    own_head: CommitHead, shared_head: CommitHead, fetch_manifest: Callable[[CommitHead], Manifest]
) -> bool:
    """Like `has_other_start`. Only a commit at `commit.url` may lack its manifest."""
    is_at_url = own_head.manifest.pieces[-1].address == SHARED_ADDRESS
    is_at_url &= own_head.sequence <= shared_head.sequence + 1  # The URL gets each head last.
    return has_other_start(own_head, shared_head, fetch_manifest, not is_at_url)


def is_possible_predecessor(other: CommitHead, head: CommitHead) -> bool:
    """Return whether the step and time of `other` are known to be within the run of `head`."""
    is_in_range = head.start_time is not None and head.start_time <= other.time <= head.time
    return is_in_range and other.step <= head.step


def select_restored_head(
    stored_head: CommitHead | None,
    reported_head: CommitHead | None,
    inventories: Sequence[Inventory],
    shared_head: CommitHead | None,
    url: str = "",
    is_other_run: Callable[[CommitHead, CommitHead], bool] = lambda other, head: False,
) -> CommitHead | None:
    """Return the head from which the next generation starts, which has every reported step.

    The first two heads are those of the metadata store. `shared_head` is the latest one at `url`.
    `is_other_run` compares a head with `shared_head`, as `has_other_start_at_url` does.
    """
    reports = {f"the agent at {each.address}": each.reported_step for each in inventories}
    for source, known_head in (("the metadata store", reported_head), (url, shared_head)):
        reports[source] = known_head.step if known_head else -1
    source, reported_step = max(reports.items(), key=lambda item: item[1])
    own_heads = list(filter(None, [stored_head, *(each.head for each in inventories)]))
    head = select_latest_head(
        each for each in (*own_heads, shared_head) if each and each.step >= reported_step
    )
    if head is None and reported_step > 0:
        raise CommitUnavailableError(
            f"{source} has seen step {reported_step} reported as committed, but no reachable host "
            "has the head of that commit. Bring back a host that has it. To give up that commit, "
            "stop that agent and delete its state directory, or only restart it if it has taken "
            "the files of leaving hosts"
        )
    if head and shared_head:
        own_heads.sort(key=lambda each: -each.sequence)  # A stale head may have no manifest.
        try:
            is_unrelated = (
                bool(own_heads)
                and head not in own_heads
                and all(
                    each.history_id != head.history_id or is_other_run(each, shared_head)
                    for each in dict.fromkeys(own_heads)
                )
            )
        except UnknownStartTimeError:
            # After the loss of all hosts, a backup may have a head from before the move to `url`.
            has_host_head = any(each.head for each in inventories)
            if has_host_head or not is_possible_predecessor(own_heads[0], shared_head):
                raise
            is_unrelated = False
        if is_unrelated or is_other_history(shared_head, head) or is_other_run(head, shared_head):
            raise InvalidJobError(
                f"commit.url {url} has step {shared_head.step} of another run with the job ID "
                f"{head.job_id!r}, while the hosts or the metadata store have step "
                f"{max(each.step for each in own_heads)}. Neither continues the other. Use another "
                "commit.url or, to resume the run at this one, new state directories and no "
                "earlier metadata."
            )
    return head


def archive_history(directory: CommitDirectory, head: CommitHead) -> Path:
    """Move the job's files, whose latest head is `head`, to a subdirectory without deletions."""
    target = directory.path / f"history-{head.history_id}-c{head.sequence}-g{head.generation}"
    create_directory(target, sync_directory)
    names = select_job_files(directory.list_files(), get_job_tag(head.job_id))
    # The heads go last, so that the next generation completes an interrupted move.
    for is_head in (False, True):
        for name in sorted(names):
            if (names[name].label == HEAD_LABEL) == is_head:
                os.rename(directory.path / name, target / name)
                # `rename` keeps both names if `link_archived_files` has linked them.
                (directory.path / name).unlink(missing_ok=True)
        sync_directory(target)
        sync_directory(directory.path)
    return target


class ArchivingDirectory(CommitDirectory):
    """An agent's directory. Reads also find the pieces that `archive_history` has moved.

    The names of pieces are unique across histories, unlike those of heads.
    """

    def list_archived_files(self, job_tag: str) -> dict[str, int]:
        sizes: dict[str, int] = {}
        for archive in self._list_archives():
            with contextlib.suppress(OSError):
                sizes |= archive.list_files()
        names = select_job_files(sizes, job_tag)
        return {name: sizes[name] for name in names if names[name].label != HEAD_LABEL}

    def link_archived_files(self, names: Iterable[str]) -> None:
        """Hard links keep the archive complete. `FileMaintainer` reports a link that has failed."""
        for name in names:
            for archive in self._list_archives():
                with contextlib.suppress(OSError):
                    os.link(archive.path / name, self.path / name)
                    sync_directory(self.path)

    def read_range(self, name: str, offset: int, byte_count: int) -> memoryview:
        try:
            return super().read_range(name, offset, byte_count)
        except FileNotFoundError:
            if not name.endswith(HEAD_LABEL):
                for archive in self._list_archives():
                    with contextlib.suppress(OSError):
                        return archive.read_range(name, offset, byte_count)
            raise

    def _list_archives(self) -> list[CommitDirectory]:
        with contextlib.suppress(OSError):
            return [CommitDirectory(path) for path in sorted(self.path.glob("history-*"))]
        return []
