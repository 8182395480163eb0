"""Chooses the pieces to copy, so that a commit needs no leaving host or regains its redundancy."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence

from shardembed.checkpoint.format.names import parse_file_name
from shardembed.checkpoint.format.records import SHARED_ADDRESS, StoredFile
from shardembed.checkpoint.redundancy.piece_copier import PieceCopy, StripeRebuild
from shardembed.checkpoint.redundancy.stripes import get_piece_size
from shardembed.checkpoint.redundancy.tolerance import (
    TOLERATED_LOSS_COUNT,
    count_missing_stripes,
    list_losses,
    list_remaining_pieces,
    survives_losses,
)


def get_piece_key(file: StoredFile, piece_index: int) -> tuple[str, int]:
    return file.pieces[piece_index].name, get_piece_size(file, piece_index)


class CopyPlanner:
    """Collects in `copies` what each of `receivers` must copy, balancing the bytes per link.

    `listings` has the size of each intact piece by address and name. The addresses that are not in
    `leaving_addresses` remain, and `receivers` are those of them that can store more. The hosts in
    `rebuilds` must first compute lost stripes from their full copies.
    """

    def __init__(
        self,
        listings: Mapping[str, Mapping[str, int]],
        leaving_addresses: Collection[str],
        receivers: Sequence[str],
    ) -> None:
        self._leaving_addresses = set(leaving_addresses)
        self._receivers = receivers
        self._sources: defaultdict[tuple[str, int], list[str]] = defaultdict(list)
        for address, sizes in listings.items():
            for key in sizes.items():
                self._sources[key].append(address)
        self._sent_bytes: Counter[str] = Counter()
        self._received_bytes: Counter[str] = Counter()
        self.copies: defaultdict[str, list[PieceCopy]] = defaultdict(list)
        self.rebuilds: defaultdict[str, list[StripeRebuild]] = defaultdict(list)

    def protect_files(self, files: Iterable[StoredFile], tolerates_loss: bool) -> bool:
        """Return whether the remaining hosts can read all `files` after `copies`.

        With `tolerates_loss`, a file that has a piece on a leaving host also gets the copies with
        which it survives the loss of any one remaining host, as far as there are receivers.
        """
        are_readable = True
        for file in sorted(files, key=lambda file: -file.byte_count):
            holders = self._list_holders(file)
            is_affected = holders != self._list_sources(file)
            if not self._survive_loss(file, holders, (), None):
                are_readable = False
            elif is_affected and tolerates_loss:
                self._survive_losses(file, holders, 1, None)
        return are_readable

    def repair_file(self, file: StoredFile) -> int | None:
        """Add the copies with which `file` survives any two losses among the remaining hosts.

        Return their size, or None if there are too few pieces or receivers.
        """
        holders, earlier_bytes = self._list_holders(file), self._received_bytes.total()
        rebuilder = min(holders[0].intersection(self._receivers), default=None)
        self._survive_losses(file, holders, TOLERATED_LOSS_COUNT, rebuilder)
        byte_count = self._received_bytes.total() - earlier_bytes
        return byte_count if survives_losses(file, holders) else None

    def protect_all_pieces(self, min_sequence: int = 0) -> bool:
        """Copy each piece that only leaving hosts have, for a commit that is unreadable now.

        Return whether the remaining hosts have all pieces after `copies`, except those of commits
        before `min_sequence`.
        """
        keys = [
            key
            for key, sources in self._sources.items()
            if self._leaving_addresses.issuperset(sources)
            and ((name := parse_file_name(key[0])) is None or name.sequence >= min_sequence)
        ]
        for key in keys if self._receivers else ():
            self._add_copy(key, min(self._receivers, key=self._received_bytes.__getitem__))
        return bool(self._receivers or not keys)

    def list_checks(
        self, files: Iterable[StoredFile], verified: Collection[PieceCopy]
    ) -> list[PieceCopy]:
        """Return the pieces of remaining hosts that, with the `verified` ones, give `files`."""
        checks: list[PieceCopy] = []
        read_bytes: Counter[str] = Counter()
        for file in files:
            copies = [
                [PieceCopy(*get_piece_key(file, index), address) for address in sorted(addresses)]
                for index, addresses in enumerate(self._list_holders(file))
            ]
            intact = {
                index
                for index, pieces in enumerate(copies)
                if any(each in verified or each.source_address == SHARED_ADDRESS for each in pieces)
            }
            for index, pieces in enumerate(copies):
                if pieces and index not in intact and count_missing_stripes(file, intact):
                    checks.append(min(pieces, key=lambda each: read_bytes[each.source_address]))
                    read_bytes[checks[-1].source_address] += checks[-1].size
                    intact.add(index)
        return checks

    def _list_sources(self, file: StoredFile) -> list[set[str]]:
        return [set(self._sources.get(get_piece_key(file, i), ())) for i in range(len(file.pieces))]

    def _list_holders(self, file: StoredFile) -> list[set[str]]:
        return [addresses - self._leaving_addresses for addresses in self._list_sources(file)]

    def _survive_losses(
        self, file: StoredFile, holders: list[set[str]], loss_count: int, rebuilder: str | None
    ) -> None:
        """A copy can add a host, and so more combinations of lost hosts."""
        checked: set[tuple[str, ...]] = set()
        while losses := [each for each in list_losses(holders, loss_count) if each not in checked]:
            checked.update(losses)
            for lost_addresses in losses:
                self._survive_loss(file, holders, lost_addresses, rebuilder)

    def _survive_loss(
        self,
        file: StoredFile,
        holders: list[set[str]],
        lost_addresses: Collection[str],
        rebuilder: str | None,
    ) -> bool:
        """Add to `holders` the copies that make `file` readable without `lost_addresses`.

        `rebuilder` is a host that can compute a lost stripe from its full copy.
        """
        present = list_remaining_pieces(holders, lost_addresses)
        if not (missing_count := count_missing_stripes(file, present)):
            return True
        sources = self._list_sources(file)
        receivers = [address for address in self._receivers if address not in lost_addresses]
        stripes = [
            index
            for index in range(1, len(holders))
            if (sources[index] or rebuilder) and index not in present
        ]
        # A stripe that is lost together with the full copy helps after the most losses.
        stripes.sort(key=lambda index: len(holders[index] - holders[0]))
        needs_copy = len(stripes) < missing_count or missing_count >= file.data_stripe_count
        indices = [0] if needs_copy and sources[0] else stripes[:missing_count]
        if not receivers or count_missing_stripes(file, {*present, *indices}):
            return False
        for index in indices:
            if rebuilder and not sources[index]:
                self.rebuilds[rebuilder].append(StripeRebuild(file, index))
                self._sources[get_piece_key(file, index)].append(rebuilder)
            # Pieces that share a host are lost together.
            loads = self._received_bytes.copy()
            for piece_index, addresses in enumerate(holders):
                loads.update(dict.fromkeys(addresses, get_piece_size(file, piece_index)))
            holders[index].add(receiver := min(receivers, key=loads.__getitem__))
            self._add_copy(get_piece_key(file, index), receiver)
        return True

    def _add_copy(self, key: tuple[str, int], receiver: str) -> None:
        name, size = key
        source = min(self._sources[key], key=self._sent_bytes.__getitem__)
        self._sent_bytes[source] += size
        self._received_bytes[receiver] += size
        self.copies[receiver].append(PieceCopy(name, size, source))
