"""Finds the degraded files of a commit, and chooses between copies and a rewrite of their rows.

See journal/design/piece-repair.md.
"""

import functools
from collections import defaultdict
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from shardembed.checkpoint.assignment import group_pieces
from shardembed.checkpoint.errors import CommitWriteError
from shardembed.checkpoint.format.records import (
    SHARED_ADDRESS,
    CommitHead,
    Manifest,
    Segment,
    StoredFile,
)
from shardembed.checkpoint.host import HostCheckpointer
from shardembed.checkpoint.redundancy.copy_planning import CopyPlanner
from shardembed.checkpoint.redundancy.stripes import get_piece_size
from shardembed.checkpoint.redundancy.tolerance import (
    FileLayout,
    drop_surplus_copies,
    get_layout,
    has_full_redundancy,
    has_vacancy,
)
from shardembed.redundancy.groups import Domains, RedundancyGroup, get_traffic_factor
from shardembed.redundancy.policy import build_loss_policy

# See `RepairRequested` and `CompleteRepair`. The arguments are the head, files and corrupt names.
RepairFunction = Callable[
    [CommitHead, tuple[StoredFile, ...], frozenset[str]], Sequence[StoredFile]
]


class DegradedFiles:
    """For the members of one generation. The caller adds to `corrupt_names`; a repair removes."""

    def __init__(
        self,
        checkpointer: HostCheckpointer,
        member_addresses: Sequence[str],
        domains: Domains,
        corrupt_names: set[str],
        repair_files: RepairFunction,
        groups: Sequence[RedundancyGroup] = (),
    ) -> None:
        self._checkpointer = checkpointer
        self._members, self._member_set = member_addresses, set(member_addresses)
        self._domains = domains
        self.policy = policy = build_loss_policy(member_addresses, domains)
        self._has_full_redundancy = functools.cache(
            functools.partial(has_full_redundancy, member_addresses=self._member_set, policy=policy)
        )
        self._has_vacancy = functools.cache(
            functools.partial(has_vacancy, member_addresses=self._member_set, groups=groups)
        )
        self._corrupt_names = corrupt_names
        self._repair_files = repair_files
        self._is_shared = checkpointer.locations.shared_store is not None
        self._has_peers = not self._is_shared and len(member_addresses) > 1

    def is_degraded(self, file: StoredFile) -> bool:
        if self._is_shared:  # The full copy is only a cache. See `select_uncached_segments`.
            intact = (piece for piece in file.pieces if piece.name not in self._corrupt_names)
            return not any(SHARED_ADDRESS in piece.addresses for piece in intact)
        return self._has_corrupt_piece(file) or not self._has_full_redundancy(get_layout(file))

    def select_uncached_segments(self, segments: Sequence[Segment]) -> frozenset[str]:
        """Return those at `commit.url` that no member has. A move to another URL needs them."""
        return frozenset(
            segment.name
            for segment in segments
            if self._is_shared and self._member_set.isdisjoint(segment.file.pieces[0].addresses)
        )

    def drop_surplus_copies(self, manifest: Manifest) -> Manifest:
        segments = (self._trim_segment(item, item.file) for item in manifest.segments)
        return replace(manifest, segments=tuple(segments))

    def select_rewritten_segments(self, manifest: Manifest, head: CommitHead) -> set[str]:
        """Return the degraded segments whose copies have failed, or send more than a rewrite."""
        degraded = [segment for segment in manifest.segments if self.is_degraded(segment.file)]
        if not self._has_peers or head == self._checkpointer.unrepairable_head:
            return {segment.name for segment in degraded}
        names = {segment.name for segment in degraded if self._has_corrupt_piece(segment.file)}
        # The copies of files with one layout are in proportion to their sizes.
        layouts: defaultdict[tuple[FileLayout, str], list[Segment]] = defaultdict(list)
        for segment in degraded:
            if segment.name not in names:
                layouts[get_layout(segment.file), segment.file.code].append(segment)
        listings = group_pieces(segments[0].file for segments in layouts.values())
        members = {address: listings[address] for address in self._members}
        planner = CopyPlanner(members, (), self._members, self._domains)
        for segments in layouts.values():
            file = segments[0].file
            # See `has_full_redundancy` for a file that is degraded despite its tolerance.
            copy_bytes = None if self._has_tolerance(file) else planner.repair_file(file)
            for segment in segments:
                scale = get_piece_size(segment.file, 0) / get_piece_size(file, 0)
                rewrite_bytes = self._estimate_rewrite_bytes(segment, manifest)
                if copy_bytes is None or scale * copy_bytes >= rewrite_bytes:
                    names.add(segment.name)
        return names

    def repair_kept_segments(self, manifest: Manifest, head: CommitHead) -> None:
        """Like `repair_segments`, for those that the next commit does not rewrite."""
        names = self.select_rewritten_segments(manifest, head)
        self.repair_segments([each for each in manifest.segments if each.name not in names], head)

    def repair_segments(self, segments: Sequence[Segment], head: CommitHead) -> list[Segment]:
        """Copy pieces of the degraded `segments`, which `head` has. Return all of them, located.

        Raise CommitWriteError if one lacks its tolerance. The next generation rewrites its rows.
        A segment that has it despite a lost piece also gets that piece, if its copy succeeds.
        """
        files = tuple(
            segment.file
            for segment in segments
            if self.is_degraded(segment.file) or self._has_vacancy(get_layout(segment.file))
        )
        if self._is_shared or not files:
            return list(segments)
        repaired = {
            file.name: file
            for file in self._repair_files(head, files, frozenset(self._corrupt_names))
            if self._has_tolerance(file)
        }
        if names := [f.name for f in files if f.name not in repaired and self.is_degraded(f)]:
            self._checkpointer.unrepairable_head = head
            raise CommitWriteError(
                f"cannot restore the loss tolerance of {len(names)} commit files, such as "
                f"{names[0]}; their rows will be rewritten from memory"
            )
        for file in repaired.values():  # Its addresses are now only those of intact pieces.
            self._corrupt_names.difference_update(piece.name for piece in file.pieces)
        return [
            self._trim_segment(segment, repaired[segment.name])
            if segment.name in repaired
            else segment
            for segment in segments
        ]

    def _has_tolerance(self, file: StoredFile) -> bool:
        holders = get_layout(file).list_holders(self._member_set)
        return self.policy.is_satisfied(file.data_stripe_count, holders)

    def _has_corrupt_piece(self, file: StoredFile) -> bool:
        names = self._corrupt_names
        return bool(names) and any(piece.name in names for piece in file.pieces)

    def _trim_segment(self, segment: Segment, file: StoredFile) -> Segment:
        if not (self._is_shared or self._has_corrupt_piece(file)):
            file = drop_surplus_copies(file, self._member_set, self.policy)
        return segment if file is segment.file else replace(segment, file=file)

    def _estimate_rewrite_bytes(self, segment: Segment, manifest: Manifest) -> float:
        """Steps wait for the busiest link, so a single sender's bytes count for each member."""
        file, member_count = segment.file, len(self._members)
        overhead = get_traffic_factor(member_count, self._checkpointer.files.is_striped)
        live_bytes = file.byte_count * segment.live_bytes / max(1, segment.row_bytes)
        is_writer_replaced = member_count >= manifest.plan.host_count
        is_writer_replaced &= self._member_set.isdisjoint(file.pieces[0].addresses)
        return live_bytes * overhead * (member_count if is_writer_replaced else 1)
