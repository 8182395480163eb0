"""Chooses the next requests for one goal, from the inventories and the errors so far."""

import heapq
import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from shardembed.checkpoint.format.ancestry import is_conflicting
from shardembed.checkpoint.format.records import SHARED_ADDRESS, Inventory, StoredFile
from shardembed.checkpoint.intact_pieces import list_piece_keys, locate_intact_pieces
from shardembed.checkpoint.redundancy.copy_planning import CopyPlanner
from shardembed.checkpoint.redundancy.piece_copier import CopyRequest, PieceCopy
from shardembed.checkpoint.redundancy.retention import get_proven_sequence, select_job_files
from shardembed.replication.state import MAX_RECEIVER_CHANGE_COUNT, Goal, ReplicationState

# Assumed until a generation has measured the links. A lower rate suspends fewer copies.
DEFAULT_LINK_BYTES_PER_SECOND = 12.5e6


class CopyPlan(NamedTuple):
    requests: dict[str, CopyRequest]  # By the address of the receiver.
    is_feasible: bool = True  # Without `requests`, whether the goal is satisfied.


def list_addresses(state: ReplicationState) -> list[str]:
    """Return those of the connected agents, and that of `commit.url` if it is set."""
    return [*state.cluster.hosts_by_address, *[SHARED_ADDRESS] * state.cluster.has_shared_storage]


def list_inventories(state: ReplicationState) -> dict[str, Inventory]:
    records = ((address, state.records.get(address)) for address in list_addresses(state))
    return {address: each.inventory for address, each in records if each and each.inventory}


def select_avoided_addresses(state: ReplicationState, goal: Goal) -> set[str]:
    """Return the hosts with blocked disks, unless no other can receive or a commit needs all."""
    hosts = state.cluster.hosts_by_address
    has_receiver = any(
        (address in goal.addresses if goal.addresses else not host.is_leaving)
        and not (host.is_disk_blocked or state.records[address].receiver_error)
        for address, host in hosts.items()
    )
    if goal.repair or not has_receiver:
        return set()
    return {address for address, host in hosts.items() if host.is_disk_blocked}


class PieceLocations:
    """The intact pieces that `goal` can use, and the role of each location.

    The pieces of `holders` count, and the other locations are only sources. `receivers` are the
    holders that can store more.
    """

    def __init__(self, state: ReplicationState, goal: Goal) -> None:
        hosts, records = state.cluster.hosts_by_address, state.records
        addresses, avoided = set(goal.addresses), select_avoided_addresses(state, goal)
        self._groups = goal.repair.groups if goal.repair else ()
        self._slow_sources: set[str] = set()
        self._partial_bytes: defaultdict[str, dict[str, int]] = defaultdict(dict)
        for address, record in records.items() if goal.is_urgent else ():
            self._slow_sources |= record.slow_sources
            for name, size in record.partial_bytes.items():
                self._partial_bytes[name][address] = size
        self.inventories = {
            address: inventory
            for address, inventory in list_inventories(state).items()
            if address in addresses or not addresses
            if not (records[address].source_error or is_conflicting(inventory.head, state.head))
        }
        self.listings = {address: dict(each.files) for address, each in self.inventories.items()}
        for address, sizes in self.listings.items():
            for piece in records[address].unreadable_pieces:
                sizes.pop(piece.name, None)
        self.holders = [
            address
            for address in self.inventories
            if addresses
            or address == SHARED_ADDRESS
            or not (hosts[address].is_leaving or records[address].is_source_only)
            if addresses or address not in avoided
        ]
        self.receivers = [
            address
            for address in self.holders
            if not (address == SHARED_ADDRESS or records[address].receiver_error)
            if address not in avoided
        ]

    def create_planner(
        self, receivers: Sequence[str], holders: Collection[str] | None = None
    ) -> CopyPlanner:
        sources = self.listings.keys() - (self.holders if holders is None else holders)
        domains = {address: each.failure_domain for address, each in self.inventories.items()}
        history = self._slow_sources, self._partial_bytes
        return CopyPlanner(self.listings, sources, receivers, domains, *history, self._groups)

    def are_readable(self, files: Sequence[StoredFile], holders: Collection[str]) -> bool:
        return self.create_planner((), holders).protect_files(files, tolerates_loss=False)

    def locate_files(self, files: Sequence[StoredFile]) -> tuple[StoredFile, ...]:
        return locate_intact_pieces(files, self.listings)


def has_remaining_head(state: ReplicationState, locations: PieceLocations) -> bool:
    heads = (locations.inventories[address].head for address in locations.holders)
    return state.head is None or state.head in heads


def is_retained(state: ReplicationState, goal: Goal, files: Sequence[StoredFile]) -> bool:
    """Return whether the holders have the head, and `files` in pieces that they do not delete."""
    locations, sequence = PieceLocations(state, goal), get_sequence(goal)
    holders = [
        address
        for address in locations.holders
        if address == SHARED_ADDRESS or state.records[address].retained_sequence >= sequence
    ]
    return has_remaining_head(state, locations) and locations.are_readable(files, holders)


def get_sequence(goal: Goal) -> int:
    return goal.head.sequence if goal.head else 0


def plan_copies(
    state: ReplicationState, goal: Goal, files: Sequence[StoredFile], now: float
) -> CopyPlan:
    """Return the next round of requests for `goal`. Plan again after their replies.

    Each reply adds a piece, or removes a piece, a source or a receiver, so the rounds end.
    Expired errors are limited in number, and a suspended request loses no bytes.
    """
    locations = PieceLocations(state, goal)
    planner = locations.create_planner(select_receivers(state, goal, locations))
    if goal.kind in ("verified", "repaired"):
        checks = list_suspects(state, goal, locations, files)
        if goal.kind == "verified":
            verified = {p for record in state.records.values() for p in record.verified_pieces}
            checks += planner.list_checks(files, verified)
        if checks or goal.kind == "verified":
            return CopyPlan(build_check_requests(goal, checks))
    is_feasible = True
    if goal.kind == "repaired":
        planner = plan_repair(state, locations, files)
    elif goal.kind == "all_pieces":
        is_feasible = planner.protect_all_pieces(goal.min_sequence)
        hosts = state.cluster.hosts_by_address
        is_feasible &= all(a in locations.listings for a, host in hosts.items() if host.is_leaving)
    else:
        is_feasible = planner.protect_files(files, goal.kind == "tolerant")
    requests = build_copy_requests(state, goal, locations, planner, now)
    for address, request in list(requests.items()):
        sources = {copy.source_address for copy in request.copies}
        is_known_slow = bool(sources & state.records[address].slow_sources)
        if is_known_slow and repeats_running_copies(state, goal, request):
            del requests[address]  # It would only take a part of that source's link.
            is_feasible = False  # Until the running copies end.
    needs_running_copies, sequence = bool(requests) or not is_feasible, get_sequence(goal)
    for address in locations.holders if goal.kind == "readable" else ():
        needs_retention = state.records[address].retained_sequence < sequence
        is_available = not (needs_running_copies and is_busy(state, goal, address))
        if address != SHARED_ADDRESS and needs_retention and is_available:
            requests.setdefault(address, CopyRequest([], [], None, sequence))
    return CopyPlan(requests, is_feasible and has_remaining_head(state, locations))


def is_busy(state: ReplicationState, goal: Goal, address: str) -> bool:
    """Return whether a request to `address` would cancel one that also serves `goal`."""
    running = state.records[address].running
    return running is not None and running.goal == goal


def repeats_running_copies(state: ReplicationState, goal: Goal, request: CopyRequest) -> bool:
    """Return whether other receivers already read each piece of `request` from the same source."""
    hosts = (h for h in state.cluster.hosts if not (h.is_leaving or h.is_disk_blocked))
    running = (state.records[host.address].running for host in hosts)
    copies = {c for each in running if each and each.goal == goal for c in each.request.copies}
    return bool(request.copies) and copies.issuperset(request.copies)


def select_receivers(state: ReplicationState, goal: Goal, locations: PieceLocations) -> list[str]:
    hosts = state.cluster.hosts_by_address
    idle = [address for address in locations.receivers if not is_busy(state, goal, address)]
    counts = {a: state.records[a].slow_request_count + hosts[a].is_slow for a in idle}
    min_count = min(counts.values(), default=0)
    if goal.is_urgent and state.suspension_count <= MAX_RECEIVER_CHANGE_COUNT:
        return [address for address in idle if counts[address] == min_count]
    return [
        a
        for a in idle
        if counts[a] == min_count or state.records[a].partial_bytes or not goal.is_urgent
    ]


def plan_repair(
    state: ReplicationState, locations: PieceLocations, files: Sequence[StoredFile]
) -> CopyPlanner:
    """Leaving hosts receive copies only if the others cannot give the loss tolerance."""
    hosts, files = state.cluster.hosts_by_address, sorted(files, key=lambda f: -f.byte_count)
    remaining = [address for address in locations.receivers if not hosts[address].is_leaving]
    for receivers in (remaining, locations.receivers):
        planner = locations.create_planner(receivers)
        byte_counts = [planner.repair_file(file) for file in files]
        if None not in byte_counts or receivers == locations.receivers:
            break
    return planner


def list_suspects(
    state: ReplicationState, goal: Goal, locations: PieceLocations, files: Sequence[StoredFile]
) -> list[PieceCopy]:
    """Return the holders' unverified pieces whose names were reported as corrupt on any host."""
    names = set(goal.repair.corrupt_names if goal.repair else ())
    for address, inventory in locations.inventories.items():
        names.update(inventory.corrupt_files)
        names.update(piece.name for piece in state.records[address].replaced_pieces)
    keys = {key for key in list_piece_keys(files if names else ()) if key[0] in names}
    pieces = (
        PieceCopy(name, size, address)
        for address in locations.holders
        if address != SHARED_ADDRESS
        for name, size in sorted(locations.listings[address].items() & keys)
    )
    return [p for p in pieces if p not in state.records[p.source_address].verified_pieces]


def build_check_requests(goal: Goal, pieces: Iterable[PieceCopy]) -> dict[str, CopyRequest]:
    checks: defaultdict[str, list[PieceCopy]] = defaultdict(list)
    for piece in dict.fromkeys(pieces):
        checks[piece.source_address].append(piece)
    return {
        address: CopyRequest([], [], None, get_sequence(goal), each, goal.kind == "repaired")
        for address, each in checks.items()
    }


def build_copy_requests(
    state: ReplicationState, goal: Goal, locations: PieceLocations, planner: CopyPlanner, now: float
) -> dict[str, CopyRequest]:
    """If pieces must be rebuilt, only that is requested, and the next plan copies them.

    Receivers store `state.head`, and never a head that has not passed its commit point.
    """
    rebuilds, sequence = planner.rebuilds, get_sequence(goal)
    copies = {} if rebuilds else planner.copies
    requests = {}
    spreads_head = goal.kind != "readable" or not has_remaining_head(state, locations)
    for address in locations.receivers:
        head = None if locations.inventories[address].head == state.head else state.head
        needs_head = head and spreads_head and not is_busy(state, goal, address)
        if address in copies or address in rebuilds or needs_head:
            requests[address] = CopyRequest(
                copies.get(address, []),
                rebuilds.get(address, []),
                head,
                sequence,
                includes_leaving=goal.kind == "repaired",
                abandoned_names=list_abandoned_names(state, goal, locations, address),
            )
    if goal.is_urgent:
        urgent_requests = {address: requests[address] for address in copies}
        requests |= allow_suspension(state, goal, locations, planner, urgent_requests, now)
    return requests


def list_abandoned_names(
    state: ReplicationState, goal: Goal, locations: PieceLocations, address: str
) -> list[str]:
    """Return the pieces of a fenced commit on a receiver that has failed, and may need their space.

    The next generation would delete them too, but none may begin before the notice ends.
    """
    head, generation_number = state.final_head or (None, -1)
    if not (head and head == state.head and goal.kind == "readable"):
        return []
    if not state.records[address].failed_request_count or any(
        each.reported_step > head.step  # The store is from a backup.
        or get_proven_sequence(select_job_files(each.files, None).values()) > head.sequence
        for each in locations.inventories.values()
    ):
        return []
    return [
        name
        for name, parsed in select_job_files(locations.listings[address], None).items()
        if parsed.sequence > head.sequence and parsed.generation <= generation_number
    ]


def allow_suspension(
    state: ReplicationState,
    goal: Goal,
    locations: PieceLocations,
    planner: CopyPlanner,
    requests: dict[str, CopyRequest],
    now: float,
) -> dict[str, CopyRequest]:
    """Let receivers suspend slow copies that another source or another receiver could replace.

    The requests of a round are expected to end together, when its busiest link is done. Sources
    that were slow too are tried again with exponential backoff.
    """
    records, results = state.records, {}
    link_rate = state.cluster.link_bytes_per_second or DEFAULT_LINK_BYTES_PER_SECOND
    seconds = max(1, planner.max_link_bytes) / link_rate
    retry_seconds = max(state.cluster.timeout_seconds / 2, now - state.first_suspension_time)
    counts = {address: records[address].slow_request_count for address in locations.receivers}
    best_receivers = heapq.nsmallest(2, counts, key=counts.__getitem__)
    for address, request in requests.items():
        has_receiver = repeats_running_copies(state, goal, request) or (
            state.suspension_count < MAX_RECEIVER_CHANGE_COUNT
            and any(a != address and counts[a] <= counts[address] for a in best_receivers)
        )
        names = frozenset(copy.name for copy in request.copies)
        results[address] = replace(
            request,
            expected_bytes_per_second=sum(copy.size for copy in request.copies) / seconds,
            replaceable_names=names if has_receiver else names & planner.untried_names,
            retry_seconds=retry_seconds if names & planner.replaceable_names else math.inf,
        )
    return results
