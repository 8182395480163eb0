"""Chooses the pieces that remaining hosts copy, so that a commit needs no leaving host."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence

from shardembed.checkpoint.format.records import SHARED_ADDRESS, StoredFile
from shardembed.checkpoint.redundancy.piece_copier import PieceCopy
from shardembed.checkpoint.redundancy.stripes import get_piece_size


def count_missing_stripes(file: StoredFile, piece_indices: Collection[int]) -> int:
    """Return how many more stripes make `file` readable from the pieces `piece_indices`."""
    if 0 in piece_indices:
        return 0
    return max(0, max(1, file.data_stripe_count) - len(piece_indices))


class CopyPlanner:
    """Collects in `copies` what each of `receivers` must copy, balancing the bytes per link.

    `listings` has the size of each intact piece by address and name. The addresses that are not in
    `leaving_addresses` remain, and `receivers` are those of them that can store more.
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

    def protect_files(self, files: Iterable[StoredFile], tolerates_loss: bool) -> bool:
        """Return whether the remaining hosts can read all `files` after `copies`.

        With `tolerates_loss`, a file that has a piece on a leaving host also gets the copies with
        which it survives the loss of any one remaining host, as far as there are receivers.
        """
        ordered = sorted(files, key=lambda file: -file.byte_count)
        return all([self._protect_file(file, tolerates_loss) for file in ordered])  # noqa: C419

    def protect_all_pieces(self) -> None:
        """Copy each piece that only leaving hosts have, for a commit that is unreadable now."""
        for key, sources in self._sources.items():
            if self._receivers and self._leaving_addresses.issuperset(sources):
                self._add_copy(key, min(self._receivers, key=self._received_bytes.__getitem__))

    def _protect_file(self, file: StoredFile, tolerates_loss: bool) -> bool:
        keys = [(piece.name, get_piece_size(file, i)) for i, piece in enumerate(file.pieces)]
        sources = [set(self._sources.get(key, ())) for key in keys]
        holders = [addresses - self._leaving_addresses for addresses in sources]
        is_affected = holders != sources

        def survive_loss(lost_address: str | None) -> bool:
            present = {i for i, addresses in enumerate(holders) if addresses - {lost_address}}
            if not (missing_count := count_missing_stripes(file, present)):
                return True
            receivers = [address for address in self._receivers if address != lost_address]
            stripes = [i for i in range(1, len(keys)) if sources[i] and i not in present]
            stripes.sort(key=lambda index: bool(holders[index]))
            needs_copy = len(stripes) < missing_count or missing_count >= file.data_stripe_count
            indices = [0] if needs_copy and sources[0] else stripes[:missing_count]
            if not receivers or count_missing_stripes(file, {*present, *indices}):
                return False
            for index in indices:
                # Pieces that share a host are lost together.
                loads = self._received_bytes.copy()
                for (_, size), addresses in zip(keys, holders, strict=True):
                    loads.update(dict.fromkeys(addresses, size))
                holders[index].add(receiver := min(receivers, key=loads.__getitem__))
                self._add_copy(keys[index], receiver)
            return True

        is_readable = survive_loss(None)
        checked_addresses = {SHARED_ADDRESS}
        while is_readable and is_affected and tolerates_loss:
            if not (addresses := set().union(*holders) - checked_addresses):
                break
            checked_addresses.add(min(addresses))
            survive_loss(min(addresses))
        return is_readable

    def _add_copy(self, key: tuple[str, int], receiver: str) -> None:
        name, size = key
        source = min(self._sources[key], key=self._sent_bytes.__getitem__)
        self._sent_bytes[source] += size
        self._received_bytes[receiver] += size
        self.copies[receiver].append(PieceCopy(name, size, source))
