"""Pure functions of the coordinator: where pieces are, and which host reads which segment."""

import bisect
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence

from msgspec.structs import replace

from shardembed.checkpoint.format.records import (
    SHARED_ADDRESS,
    HostCommit,
    Inventory,
    Manifest,
    Segment,
    StoredFile,
)
from shardembed.checkpoint.redundancy.stripes import list_piece_sizes
from shardembed.storage.plan import Plan, Shard, TablePlan
from shardembed.storage.slots import has_relocation


class PieceIndex:
    """The addresses of each file by name. Of files with one name, only the largest count."""

    def __init__(self, listings: Iterable[tuple[str, Mapping[str, int]]]) -> None:
        self._entries: dict[str, tuple[list[str], int]] = {}
        for address, sizes in listings:
            for name, size in sizes.items():
                addresses, largest_size = self._entries.get(name, ([], -1))
                if size > largest_size:
                    self._entries[name] = [address], size
                elif size == largest_size:
                    addresses.append(address)

    def locate_file(self, file: StoredFile) -> StoredFile:
        """A piece that is still at its stored address keeps that as its first one."""
        pieces = []
        for piece in file.pieces:
            addresses, _ = self._entries.get(piece.name, ([], 0))
            is_unmoved = (*addresses,) == piece.addresses
            pieces.append(
                piece if is_unmoved else piece.move_to(sorted(addresses, key=piece.address.__ne__))
            )
        return replace(file, pieces=tuple(pieces))

    def locate_segments(self, manifest: Manifest) -> Manifest:
        segments = (replace(item, file=self.locate_file(item.file)) for item in manifest.segments)
        listing_file = manifest.listing_file and self.locate_file(manifest.listing_file)
        return replace(manifest, segments=tuple(segments), listing_file=listing_file)

    def find_truncated_pieces(self, files: Iterable[StoredFile]) -> set[str]:
        return {
            piece.name
            for file in files
            for piece, size in zip(file.pieces, list_piece_sizes(file), strict=True)
            if piece.name in self._entries and self._entries[piece.name][1] != size
        }


def build_piece_index(
    inventories: Iterable[Inventory], shared_sizes: Mapping[str, int]
) -> PieceIndex:
    """Index the pieces of the agents and those at `commit.url`."""
    listings = {each.address: each.files for each in inventories}
    return PieceIndex([*listings.items(), (SHARED_ADDRESS, shared_sizes)])


def drop_absent_pieces(segment: Segment, address: str, names: Collection[str]) -> Segment:
    """Return `segment` without `address` as a location of any piece that is not among `names`."""
    pieces = (
        piece.move_to([each for each in piece.addresses if each != address])
        if address in piece.addresses and piece.name not in names
        else piece
        for piece in segment.file.pieces
    )
    return replace(segment, file=replace(segment.file, pieces=tuple(pieces)))


def find_block_range(boundaries: Sequence[int], start: int, stop: int) -> range:
    return range(bisect.bisect_right(boundaries, start) - 1, bisect.bisect_left(boundaries, stop))


def iterate_overlapping_hosts(table: TablePlan, shard: Shard) -> Iterator[int]:
    """Yield the hosts that, in `table`, can own a value of `shard`, which is of another plan."""
    row_blocks = range(len(table.position_boundaries) - 1)
    if shard.row_multiplier == table.row_multiplier:
        row_blocks = find_block_range(
            table.position_boundaries, shard.position_start, shard.position_stop
        )
    columns = find_block_range(table.column_boundaries, shard.column_start, shard.column_stop)
    for row_block in row_blocks:
        for column_block in columns:
            yield table.hosts[row_block * table.column_block_count + column_block]


def assign_segments(manifest: Manifest, plan: Plan) -> list[list[Segment]]:
    """Return, for each host of `plan`, the segments that can have rows of its shards."""
    if has_relocation(plan) and any(segment.slot_map for segment in manifest.segments):
        return [list(manifest.segments)] * plan.host_count  # Any host can get any row.
    readers: defaultdict[tuple[int, int], set[int]] = defaultdict(set)
    # Any segment of a generation can have any of its relocated rows.
    relocation_readers: defaultdict[int, set[int]] = defaultdict(set)
    for generation, old_plan in manifest.plans.items():
        is_relocating = has_relocation(old_plan)
        for host_index, shard in old_plan.iterate_shards():
            hosts = set(iterate_overlapping_hosts(plan.tables[shard.table_index], shard))
            readers[generation, host_index].update(hosts)
            if is_relocating and old_plan.tables[shard.table_index].is_relocated:
                relocation_readers[generation].update(hosts)
    assignments: list[list[Segment]] = [[] for _ in range(plan.host_count)]
    for segment in manifest.segments:
        hosts = readers[segment.generation, segment.host_index]
        for host_index in hosts | relocation_readers[segment.generation]:
            assignments[host_index].append(segment)
    return assignments


def merge_segments(
    previous: Sequence[Segment], commits: Sequence[HostCommit]
) -> tuple[list[Segment], list[list[Segment]]]:
    """Return the segments in which any host has live rows, oldest first, and those of each host."""
    live_bytes: Counter[str] = Counter()
    for commit in commits:
        live_bytes.update(commit.live_bytes)
    kept = {
        segment.name: replace(segment, live_bytes=live_bytes[segment.name], slot_map=None)
        for segment in previous
        if segment.name in live_bytes
    }
    assignments = [
        [*(kept[name] for name in commit.live_bytes), *filter(None, [commit.segment])]
        for commit in commits
    ]
    return [*kept.values(), *(commit.segment for commit in commits if commit.segment)], assignments


def group_pieces(files: Iterable[StoredFile]) -> defaultdict[str, dict[str, int]]:
    """Return the size of each existing piece, by address and name."""
    sizes: defaultdict[str, dict[str, int]] = defaultdict(dict)
    for file in files:
        for piece, size in zip(file.pieces, list_piece_sizes(file), strict=True):
            for address in piece.addresses:
                sizes[address][piece.name] = size
    return sizes
