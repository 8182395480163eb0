"""Which pieces protect a commit: those that a location lists with their expected size.

Hand-overs, deletions, `status` and `inspect` count no others. Only a read also tries the rest.
"""

from collections.abc import Iterable, Mapping, Sequence

from shardembed.checkpoint.assignment import PieceIndex
from shardembed.checkpoint.format.records import StoredFile
from shardembed.checkpoint.redundancy.copy_planning import list_file_keys

Listings = Mapping[str, Mapping[str, int]]  # The size of each file, by address and name.


def list_piece_keys(files: Iterable[StoredFile]) -> set[tuple[str, int]]:
    return {key for file in files for key in list_file_keys(file)}


def locate_intact_pieces(files: Sequence[StoredFile], listings: Listings) -> tuple[StoredFile, ...]:
    """Return `files` with only the addresses at which a piece has its expected size."""
    keys = list_piece_keys(files)
    index = PieceIndex(
        (address, {name: size for name, size in sizes.items() if (name, size) in keys})
        for address, sizes in listings.items()
    )
    return tuple(map(index.locate_file, files))
