"""The tolerance of the latest commits, for the job's status."""

import functools
from collections.abc import Collection, Mapping, Sequence

from shardembed.checkpoint.assignment import group_pieces
from shardembed.checkpoint.format.records import SHARED_ADDRESS, CommitHead, StoredFile
from shardembed.checkpoint.intact_pieces import locate_intact_pieces
from shardembed.checkpoint.redundancy.tolerance import FileLayout, get_layout
from shardembed.redundancy.groups import Domains
from shardembed.redundancy.policy import LossTolerance, measure_tolerance

InstanceIds = Mapping[str, str | None]  # `Inventory.instance_id` by address.
PieceKeys = frozenset[tuple[str, str]]  # The address and the name of each piece.


@functools.lru_cache(1)
def measure_layouts(
    layouts: frozenset[FileLayout],
    hosts: frozenset[tuple[str, str | None]],
    holder_addresses: frozenset[str],
) -> LossTolerance | None:
    domains = dict(hosts)
    files = (
        (layout.data_stripe_count, layout.list_holders(holder_addresses))
        for layout in layouts
        if not any(layout.list_holders({SHARED_ADDRESS}))
    )
    return measure_tolerance(files, domains)


class RecordedCommit:
    def __init__(
        self, files: Sequence[StoredFile], corrupt_names: Collection[str], instance_ids: InstanceIds
    ) -> None:
        self.instance_ids = instance_ids
        self._files, self._corrupt_names = files, frozenset(corrupt_names)
        self._cache: dict[PieceKeys, frozenset[FileLayout]] = {}

    def list_layouts(self, unverified: PieceKeys) -> frozenset[FileLayout]:
        if (layouts := self._cache.get(unverified)) is None:
            files = self._files
            if unverified:
                listings = group_pieces(files)
                for address, name in unverified:
                    listings[address].pop(name, None)
                files = locate_intact_pieces(files, listings)
            layouts = frozenset(get_layout(file, self._corrupt_names) for file in files)
            self._cache = {unverified: layouts}
        return layouts


class ToleranceTracker:
    """Has the locations of the pieces, as this agent last knew them as coordinator. Thread-safe."""

    def __init__(self) -> None:
        self._commits: dict[str, RecordedCommit] = {}  # By the name of the manifest.

    def record_files(
        self,
        head: CommitHead,
        files: Sequence[StoredFile],
        corrupt_names: Collection[str],
        instance_ids: InstanceIds,
    ) -> None:
        """The previous commit is kept too, since it is reported until `head` is."""
        commit = RecordedCommit(files, corrupt_names, instance_ids)
        commit.list_layouts(frozenset())  # Outside the control loop.
        others = [item for item in self._commits.items() if item[0] != head.manifest.name]
        self._commits = dict([*others[-1:], (head.manifest.name, commit)])

    def measure_tolerance(
        self,
        head: CommitHead,
        domains: Domains,
        instance_ids: InstanceIds,
        unverified: PieceKeys = frozenset(),
    ) -> LossTolerance | None:
        """Count only the pieces of the agents `instance_ids`. Return None for an unknown `head`.

        An agent that has restarted since `record_files` may have an empty or an old disk.
        """
        if (commit := self._commits.get(head.manifest.name)) is None:
            return None
        addresses = frozenset(a for a, _ in instance_ids.items() & commit.instance_ids.items())
        layouts = commit.list_layouts(unverified)
        return measure_layouts(layouts, frozenset(domains.items()), addresses) if layouts else None
