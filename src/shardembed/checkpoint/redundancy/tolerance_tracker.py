"""The tolerance of the latest commits, for the job's status."""

import functools
from collections.abc import Collection, Iterable

from shardembed.checkpoint.format.records import SHARED_ADDRESS, CommitHead, StoredFile
from shardembed.checkpoint.redundancy.tolerance import FileLayout, get_layout
from shardembed.redundancy.groups import Domains
from shardembed.redundancy.policy import LossTolerance, measure_tolerance


@functools.lru_cache(1)
def measure_layouts(
    layouts: frozenset[FileLayout], hosts: frozenset[tuple[str, str | None]]
) -> LossTolerance | None:
    domains = dict(hosts)
    files = (
        (layout.data_stripe_count, layout.list_holders(domains.keys()))
        for layout in layouts
        if not any(layout.list_holders({SHARED_ADDRESS}))
    )
    return measure_tolerance(files, domains)


class ToleranceTracker:
    """Has the locations of the pieces, as this agent last knew them as coordinator. Thread-safe."""

    def __init__(self) -> None:
        self._layouts: dict[str, frozenset[FileLayout]] = {}  # By the name of the manifest.

    def record_files(
        self, head: CommitHead, files: Iterable[StoredFile], corrupt_names: Collection[str]
    ) -> None:
        """The previous commit is kept too, since it is reported until `head` is."""
        layouts = frozenset(get_layout(file, corrupt_names) for file in files)
        others = [item for item in self._layouts.items() if item[0] != head.manifest.name]
        self._layouts = dict([*others[-1:], (head.manifest.name, layouts)])

    def measure_tolerance(self, head: CommitHead, domains: Domains) -> LossTolerance | None:
        """Count only the pieces on the hosts in `domains`. Return None for an unknown `head`."""
        layouts = self._layouts.get(head.manifest.name)
        return measure_layouts(layouts, frozenset(domains.items())) if layouts else None
