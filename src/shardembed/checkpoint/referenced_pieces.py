"""The pieces of the confirmed commit by address, updated in proportion to its changed files."""

from collections import defaultdict
from collections.abc import Iterable

from shardembed.checkpoint.assignment import group_pieces
from shardembed.checkpoint.format.records import StoredFile


class ReferencedPieces:
    def __init__(self) -> None:
        self._files: dict[str, StoredFile] = {}
        # The size of each existing piece, by address and name.
        self.sizes: defaultdict[str, dict[str, int]] = defaultdict(dict)

    def set_files(self, files: Iterable[StoredFile]) -> None:
        previous, self._files = self._files, {file.name: file for file in files}
        for name, file in previous.items():
            for piece in file.pieces if self._files.get(name) is not file else ():
                for address in piece.addresses:
                    self.sizes[address].pop(piece.name, None)
        added = (file for name, file in self._files.items() if previous.get(name) is not file)
        for address, sizes in group_pieces(added).items():
            self.sizes[address].update(sizes)
