"""Chooses the pieces to copy, so that a commit needs no leaving host or regains its redundancy."""

import functools
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from itertools import chain

from msgspec.structs import replace

from shardembed.checkpoint.format.names import parse_file_name
from shardembed.checkpoint.format.records import SHARED_ADDRESS, Piece, StoredFile
from shardembed.checkpoint.redundancy.piece_copier import PieceCopy, StripeRebuild
from shardembed.checkpoint.redundancy.stripes import get_piece_size, list_piece_sizes
from shardembed.checkpoint.redundancy.tolerance import count_missing_stripes
from shardembed.redundancy.groups import Domains, RedundancyGroup
from shardembed.redundancy.policy import LossPolicy, build_loss_policy
from shardembed.redundancy.repair import PieceAddition, plan_repair
from shardembed.redundancy.tolerance import list_remaining_pieces


def get_piece_key(file: StoredFile, piece_index: int) -> tuple[str, int]:
    return file.pieces[piece_index].name, get_piece_size(file, piece_index)


def list_file_keys(file: StoredFile) -> list[tuple[str, int]]:
    return list(zip([piece.name for piece in file.pieces], list_piece_sizes(file), strict=True))


def is_shared(holders: Iterable[Collection[str]]) -> bool:
    """Return whether `commit.url` has the file, which then survives the loss of all hosts."""
    return any(SHARED_ADDRESS in addresses for addresses in holders)


class CopyPlanner:
    """Collects in `copies` what each of `receivers` must copy, balancing the bytes per link.

    `listings` has the size of each intact piece by address and name. The addresses that are not in
    `leaving_addresses` remain, and `receivers` are those of them that can store more. The hosts in
    `rebuilds` must first compute lost pieces. `domains` has the hosts' failure domains.
    `slow_sources` are used only if the others lack a file. `partial_bytes` has, by piece name and
    receiver, the bytes that a suspended copy has received. `groups` are those of the members.
    """

    def __init__(
        self,
        listings: Mapping[str, Mapping[str, int]],
        leaving_addresses: Collection[str],
        receivers: Sequence[str],
        domains: Domains | None = None,
        slow_sources: Collection[str] = (),
        partial_bytes: Mapping[str, Mapping[str, int]] | None = None,
        groups: Sequence[RedundancyGroup] = (),
    ) -> None:
        self._groups = groups
        self._slow_sources, self._partial_bytes = frozenset(slow_sources), partial_bytes or {}
        self._remaining_addresses = {*listings, *receivers} - {*leaving_addresses, SHARED_ADDRESS}
        self._domains = domains or {}
        self._leaving_addresses = set(leaving_addresses)
        self._receivers = receivers
        self._listings = listings
        self._sent_bytes: Counter[str] = Counter()
        self._received_bytes: Counter[str] = Counter()
        self._shared_plans: dict[tuple[object, ...], list[PieceAddition]] = {}
        self.copies: defaultdict[str, list[PieceCopy]] = defaultdict(list)
        self.rebuilds: defaultdict[str, list[StripeRebuild]] = defaultdict(list)
        # Of the copies whose files are also readable from other sources, and of those among them
        # for which one of these sources has not been slow.
        self.replaceable_names: set[str] = set()
        self.untried_names: set[str] = set()

    @functools.cached_property
    def policy(self) -> LossPolicy:
        """That of the remaining hosts, unless the caller assigns another."""
        return build_loss_policy(self._remaining_addresses, self._domains)

    @functools.cached_property
    def _sources(self) -> defaultdict[tuple[str, int], list[str]]:
        sources = defaultdict(list)
        for address, sizes in self._listings.items():
            for key in sizes.items():
                sources[key].append(address)
        return sources

    @property
    def max_link_bytes(self) -> int:
        """The most bytes that `copies` make one host send or receive."""
        return max(chain(self._sent_bytes.values(), self._received_bytes.values()), default=0)

    def protect_files(self, files: Iterable[StoredFile], tolerates_loss: bool) -> bool:
        """Return whether the remaining hosts can read all `files` after `copies`.

        With `tolerates_loss`, a file that has a piece on a leaving host also gets the copies with
        which it survives the loss of any one remaining host, as far as there are receivers.
        """
        are_readable = True
        for file in sorted(files, key=lambda file: -file.byte_count):
            holders = self._list_holders(file)
            is_affected = holders != self._list_sources(file)
            if not self._survive_loss(file, holders, ()):
                are_readable = False
            elif is_affected and tolerates_loss and not is_shared(holders):
                while loss := LossPolicy(1).find_fatal_loss(file.data_stripe_count, holders):
                    if not self._survive_loss(file, holders, loss):
                        break
        return are_readable

    def repair_file(self, file: StoredFile) -> int | None:
        """Add the copies with which `file` satisfies `policy`, or else survives the most losses.

        Return the bytes to send, or None if the pieces or receivers are too few for `policy`.
        """
        holders, earlier_bytes = self._list_holders(file), self._received_bytes.total()
        if is_shared(holders):
            return 0
        if not self._survive_loss(file, holders, ()):
            return None
        for policy in [self.policy, *map(LossPolicy, range(self.policy.loss_count, 0, -1))]:
            additions = self._plan_additions(file, holders, policy)
            if additions is not None:
                is_repaired = self._add_pieces(file, additions) and policy is self.policy
                return self._received_bytes.total() - earlier_bytes if is_repaired else None
        return None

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
        return [set(self._sources.get(key, ())) for key in list_file_keys(file)]

    def _list_holders(self, file: StoredFile) -> list[set[str]]:
        return [addresses - self._leaving_addresses for addresses in self._list_sources(file)]

    def _plan_additions(
        self, file: StoredFile, holders: list[set[str]], policy: LossPolicy
    ) -> list[PieceAddition] | None:
        """Files with one layout share a plan that only replaces hosts, and so keep one layout."""
        key = (policy is self.policy, file.data_stripe_count, *map(frozenset, holders))
        additions = self._shared_plans.get(key) or plan_repair(
            file.data_stripe_count,
            holders,
            self._receivers,
            policy,
            self._received_bytes,
            self._groups,
        )
        if additions and {each.receiver for each in additions}.isdisjoint(chain(*holders)):
            self._shared_plans[key] = additions
        return additions

    def _add_pieces(self, file: StoredFile, additions: Sequence[PieceAddition]) -> bool:
        """Return False if a stripe of an earlier commit format is lost, which needs a rewrite."""
        sources = self._list_sources(file)
        if file.code == "xor" and any(index and not sources[index] for index, _ in additions):
            return False
        for index, receiver in additions:
            key = get_piece_key(file, index)
            if self._sources[key]:
                self._add_copy(key, receiver)
            elif index and not sources[0]:  # The next plan computes it from the rebuilt full copy.
                self._received_bytes[receiver] += key[1]
            else:
                rebuilder = min(sources[0].intersection(self._receivers), default=receiver)
                pieces = map(Piece.move_to, file.pieces, map(sorted, sources))
                located = replace(file, pieces=tuple(pieces))
                self.rebuilds[rebuilder].append(StripeRebuild(located, index))
                self._sources[key].append(rebuilder)
                if rebuilder == receiver:
                    self._received_bytes[receiver] += file.byte_count
                else:
                    self._add_copy(key, receiver)
        return True

    def _survive_loss(
        self, file: StoredFile, holders: list[set[str]], lost_addresses: Collection[str]
    ) -> bool:
        """Add to `holders` the copies that make `file` readable without `lost_addresses`."""
        present = list_remaining_pieces(holders, lost_addresses)
        if not (missing_count := count_missing_stripes(file, present)):
            return True
        sources = self._list_sources(file)
        receivers = [address for address in self._receivers if address not in lost_addresses]
        stripes = [i for i in range(1, len(holders)) if sources[i] and i not in present]
        are_slow = [each <= self._slow_sources for each in sources]
        partial = [self._find_partial_copy(piece.name, receivers) for piece in file.pieces]
        costs = [get_piece_size(file, index) - size for index, (size, _) in enumerate(partial)]
        # A stripe that is lost together with the full copy helps after the most losses.
        stripes.sort(key=lambda i: (are_slow[i], -partial[i][0], len(holders[i] - holders[0])))
        indices = stripes[:missing_count]
        stripe_cost = any(are_slow[i] for i in indices), sum(costs[i] for i in indices)
        if sources[0] and (len(indices) < missing_count or (are_slow[0], costs[0]) <= stripe_cost):
            indices = [0]
        if not receivers or count_missing_stripes(file, {*present, *indices}):
            return False
        for index in indices:
            # Pieces that share a host are lost together.
            loads = self._received_bytes.copy()
            for piece_index, addresses in enumerate(holders):
                loads.update(dict.fromkeys(addresses, get_piece_size(file, piece_index)))
            receiver = partial[index][1] or min(receivers, key=loads.__getitem__)
            holders[index].add(receiver)
            source = self._add_copy(get_piece_key(file, index), receiver)
            if not count_missing_stripes(file, list_remaining_pieces(sources, [source])):
                self.replaceable_names.add(file.pieces[index].name)
                if any(sources[i] - self._slow_sources - {source} for i in (0, *stripes)):
                    self.untried_names.add(file.pieces[index].name)
        if not self._slow_sources.isdisjoint(chain(*sources)):
            self._add_probes(file, [i for i in (*stripes, 0) if i not in indices], receiver)
        return True

    def _find_partial_copy(self, name: str, receivers: Collection[str]) -> tuple[int, str]:
        """Return the most bytes of `name` that one of `receivers` has, and that receiver."""
        sizes = self._partial_bytes.get(name, {})
        return max(((size, a) for a, size in sizes.items() if a in receivers), default=(0, ""))

    def _add_probes(self, file: StoredFile, indices: Sequence[int], receiver: str) -> None:
        """Also copy one of the pieces `indices` from each source that has not been tried.

        One request then finds every slow source, however many there are.
        """
        for key in (get_piece_key(file, index) for index in indices):
            sources = set(self._sources[key]) - self._slow_sources
            if source := min((each for each in sources if not self._sent_bytes[each]), default=""):
                self._add_copy(key, receiver, source)
                self.replaceable_names.add(key[0])
                self.untried_names.add(key[0])

    def _add_copy(self, key: tuple[str, int], receiver: str, source: str = "") -> str:
        """Return the source."""
        name, size = key
        source = source or min(
            self._sources[key], key=lambda a: (a in self._slow_sources, self._sent_bytes[a])
        )
        self._sent_bytes[source] += size
        self._received_bytes[receiver] += size
        self.copies[receiver].append(PieceCopy(name, size, source))
        return source
