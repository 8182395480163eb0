"""The tolerance of the latest commits, for the job's status."""

import functools
from collections.abc import Collection, Iterable, Mapping

from shardembed.checkpoint.format.records import SHARED_ADDRESS, CommitHead, StoredFile
from shardembed.checkpoint.redundancy.tolerance import FileLayout, get_layout
from shardembed.redundancy.groups import Domains
from shardembed.redundancy.policy import LossTolerance, measure_tolerance

InstanceIds = Mapping[str, str | None]  # `Inventory.instance_id` by address.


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


class ToleranceTracker:
    """Has the locations of the pieces, as this agent last knew them as coordinator. Thread-safe."""

    def __init__(self) -> None:
        # By the name of the manifest: its layouts, and the `instance_ids` of their addresses.
        self._layouts: dict[str, tuple[frozenset[FileLayout], InstanceIds]] = {}

    def record_files(
        self,
        head: CommitHead,
        files: Iterable[StoredFile],
        corrupt_names: Collection[str],
        instance_ids: InstanceIds,
    ) -> None:
        """The previous commit is kept too, since it is reported until `head` is."""
        layouts = frozenset(get_layout(file, corrupt_names) for file in files)
        others = [item for item in self._layouts.items() if item[0] != head.manifest.name]
        self._layouts = dict([*others[-1:], (head.manifest.name, (layouts, instance_ids))])

    def measure_tolerance(
        self, head: CommitHead, domains: Domains, instance_ids: InstanceIds
    ) -> LossTolerance | None:
        """Count only the pieces of the agents `instance_ids`. Return None for an unknown `head`.

        An agent that has restarted since `record_files` may have an empty or an old disk.
        """
        layouts, recorded_ids = self._layouts.get(head.manifest.name, (frozenset(), {}))
        addresses = frozenset(address for address, _ in instance_ids.items() & recorded_ids.items())
        return measure_layouts(layouts, frozenset(domains.items()), addresses) if layouts else None
