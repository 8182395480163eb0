"""The replication state machine: `apply_event(state, event, now) -> (state, commands)`.

It is the only code that requests a copy, allows a commit point or releases a leaving host. It reads
no clock, disk or network. One `ReplicationState()` serves one term of a coordinator, or one agent
that has none. See journal/design/replication.md.

Events (events.py)
    ClusterObserved        In every pass: the connected hosts, the stored head and the generation.
    DecommissionRequested  The caller has ended the generation, and wants to release hosts. It
                           repeats this if `state.decommission` is not current, or `is_retry_due`.
    RepairRequested        A commit reuses degraded files, and waits for `CompleteRepair`.
    GenerationFenced, InventoryReceived, ManifestRead, CopyFinished
                           Replies. Each request needs one, if only an error after a timeout.

Commands (commands.py)
    FenceGeneration, FetchInventory, ReadManifest, CopyPieces, StopCopies, RefuseDisk, PublishHead,
    CompleteRepair, RecordLocations, LogDecommission

Outputs that the caller reads after each event
    is_host_removable(state, agent_id), state.decommission, state.is_commit_suspended,
    state.pending_error, state.is_restorable, state.repaired_addresses

Priorities. Only the first unsatisfied goal uses the links, with requests from `plan_copies`.
    1. The stored commit is readable without the leaving hosts. The running commit is suspended.
    2. The pending commit is readable without them. Then its head is published.
    3. The checksums are verified, and the loss tolerance is restored: on leaving hosts too, if the
       others do not suffice. The repair within a commit precedes its manifest, and therefore 2.

Assumptions about an agent
    - A piece's name always has the same contents. A copy is listed only once it is durable.
    - A `CopyRequest` cancels the previous one with the same `is_from_peer`, and resumes the
      urgent copies that it repeats.
      After it, the agent deletes no piece of a commit up to `request.sequence` until a later
      commit is confirmed, or until it restarts.
    - Otherwise, a confirmed head makes it delete every piece that the manifest does not place on
      its disk. So `PublishHead`, `request.sequence` and `abandoned_names` decide every deletion.
    - After its signal, it refuses a request without `includes_leaving`.

Invariants
    - While `is_host_removable`, the head that a restore would select is readable without all
      removable hosts, and no earlier generation can replace that head.
    - `PublishHead` never replaces a commit that the connected remaining hosts can read by one that
      they cannot, unless the leaving disks are expendable. Files listed at `commit.url` count too.
    - No agent is sent a head that has not passed its commit point.
    - Without `is_coordinator`, no host is removable and nothing is fenced.
    - Once faults stop, every decommission and repair ends, and a pending head whose members are
      connected is either published or gets a `pending_error`.
"""

import math
from collections.abc import Iterable

from shardembed.checkpoint.intact_pieces import list_piece_keys
from shardembed.replication.commands import Command, CompleteRepair
from shardembed.replication.commit_point import (
    MAX_FAILURE_COUNT,
    RETRY_SECONDS,
    needs_protection,
    protect_commits,
    publish_pending_head,
)
from shardembed.replication.decommission import (
    advance_decommission,
    find_head_error,
    start_decommission,
    update_decommission,
)
from shardembed.replication.events import (
    ClusterObserved,
    CopyFinished,
    DecommissionRequested,
    Event,
    GenerationFenced,
    InventoryReceived,
    ManifestRead,
    RepairRequested,
)
from shardembed.replication.planning import PieceLocations
from shardembed.replication.replies import (
    discard_manifest_errors,
    discard_slow_sources,
    invalidate_inventory,
    record_copy_result,
    record_inventory,
)
from shardembed.replication.scheduling import (
    advance_goal,
    collect_inventories,
    expire_requests,
    load_files,
    stop_request,
)
from shardembed.replication.state import Goal, HostRecord, ReplicationState


def apply_event(
    state: ReplicationState, event: Event, now: float
) -> tuple[ReplicationState, list[Command]]:
    """Return the next state and the commands to execute. `state` is not modified."""
    return apply_events(state, [event], now)


def apply_events(
    state: ReplicationState, events: Iterable[Event], now: float
) -> tuple[ReplicationState, list[Command]]:
    """Like `apply_event` for each of `events`, but plan only once, after the last."""
    state, has_changed = state.create_successor(), False
    for event in events:
        has_changed |= event != state.cluster
        record_event(state, event, now)
    has_changed |= expire_requests(state, now)
    if now >= state.retry_time:
        has_changed = True
        reset_findings(state, state.failure_count + 1)
    update_decommission(state, now)
    if has_changed and advance_goals(state, now):
        stop_unneeded_requests(state)
    commands, state.commands = state.commands, []
    return state, commands


def record_event(state: ReplicationState, event: Event, now: float) -> None:
    match event:
        case ClusterObserved():
            record_cluster(state, event)
        case DecommissionRequested():
            start_decommission(state, now)
        case RepairRequested(generation_key):
            if state.cluster.generation and state.cluster.generation.key == generation_key:
                state.repair = event
        case GenerationFenced(request_id) if request_id == state.fence_request_id:
            state.fence = state.fence or event
            if event.stored_head and not event.error_message:
                state.final_head = event.stored_head, state.fence_generation_number
        case InventoryReceived():
            record_inventory(state, event)
        case ManifestRead(head) if head in state.manifests:
            state.manifests[head] = state.manifests[head] or event
        case CopyFinished():
            record_copy_result(state, event, now)


def record_cluster(state: ReplicationState, cluster: ClusterObserved) -> None:
    previous, state.cluster = state.cluster, cluster
    generation_key = cluster.generation.key if cluster.generation else None
    if state.repair and state.repair.generation_key != generation_key:
        state.repair = None
    if state.repaired_addresses != cluster.repair_addresses:
        state.repaired_addresses = ()
    if cluster.hosts == previous.hosts:
        return
    state.suspension_count, state.first_suspension_time = 0, math.inf
    discard_slow_sources(state)
    for address, host in cluster.hosts_by_address.items():
        if (record := state.records.get(address)) and record.agent_id != host.agent_id:
            state.records[address] = HostRecord(host.agent_id)
        elif record and address not in previous.hosts_by_address:
            reset_record(record)
            discard_manifest_errors(state)
    # A receiver that has failed may have recovered, and can then replace one whose disk blocks.
    has_blocked = any(h.is_disk_blocked for h in {*cluster.hosts} - {*previous.hosts})
    if state.failure_count or has_blocked:
        reset_findings(state)
    if has_blocked:  # A running read may wait for that disk, so it is repeated.
        state.manifests = {head: reply for head, reply in state.manifests.items() if reply}


def reset_record(record: HostRecord) -> None:
    invalidate_inventory(record)
    record.verified_pieces = record.unreadable_pieces = record.replaced_pieces = frozenset()
    record.receiver_error = record.source_error = record.unconfirmed = None
    record.is_source_only = False


def reset_findings(state: ReplicationState, failure_count: int = 0) -> None:
    """Discard the inventories, errors and checksums. The running copies continue."""
    state.failure_count, state.retry_time = failure_count, math.inf
    discard_manifest_errors(state)
    for record in state.records.values():
        reset_record(record)


def enter_scope(state: ReplicationState, *scope: object) -> None:
    if scope != state.scope:
        state.scope = scope
        state.manifests = {h: reply for h, reply in state.manifests.items() if h == state.head}
        reset_findings(state)


def advance_goals(state: ReplicationState, now: float) -> bool:
    """Work on the unsatisfied goal with the highest priority. Return whether none is left."""
    cluster, generation = state.cluster, state.cluster.generation
    state.is_commit_suspended = state.is_restorable = False
    state.pending_error = None
    if state.decommission and state.decommission.is_running and state.fence:
        enter_scope(state, state.fence.request_id)
        if not advance_decommission(state, state.fence, now):
            return False
    is_protected = needs_protection(state)
    heads = cluster.head, generation.pending_head if generation and is_protected else None
    requests = state.repair, cluster.repair_addresses, cluster.checks_restorability
    enter_scope(state, generation.key if generation else None, is_protected, heads, requests)
    if not is_protected:
        publish_pending_head(state)
    elif not protect_commits(state, now):
        return False
    if state.repair:
        return advance_commit_repair(state, state.repair, now)
    if state.repaired_addresses != cluster.repair_addresses:
        if not collect_inventories(state, now, cluster.repair_addresses):
            return False
        if advance_goal(state, Goal("repaired", state.head, cluster.repair_addresses), now) is None:
            return False
        state.repaired_addresses = cluster.repair_addresses
    return not cluster.checks_restorability or check_restorability(state, now)


def advance_commit_repair(state: ReplicationState, repair: RepairRequested, now: float) -> bool:
    """The commit needs every member, so it also waits for one that is silent or slow to reply."""
    addresses = repair.member_addresses
    if not collect_inventories(state, now, addresses) or any(
        address not in state.cluster.hosts_by_address or state.records[address].is_inventory_overdue
        for address in addresses
    ):
        return False
    goal = Goal("repaired", repair.head, addresses, repair=repair)
    records = [state.records[address] for address in addresses]
    if any(is_repairing_early(record, goal) for record in records):
        return False
    has_inventories = all(record.inventory for record in records)
    if has_inventories and advance_goal(state, goal, now) is None:
        return False
    has_error = any(record.receiver_error or record.source_error for record in records)
    if not has_inventories or (has_error and state.failure_count + 1 < MAX_FAILURE_COUNT):
        state.retry_time = min(state.retry_time, now + RETRY_SECONDS)
        return False
    state.repair = None
    files = PieceLocations(state, goal).locate_files(repair.files)
    state.commands.append(CompleteRepair(repair, files))
    return True


def is_repairing_early(record: HostRecord, goal: Goal) -> bool:
    """A new request would cancel these copies and rebuilds, and discard their unfinished pieces."""
    running = record.running
    if not (running and goal.repair and running.goal.kind == "repaired") or running.goal.repair:
        return False
    names = {name for name, _ in list_piece_keys(goal.repair.files)}
    rebuilt = (each.build_copy("") for each in running.request.rebuilds)
    return set(running.goal.addresses) == set(goal.addresses) and any(
        copy.name in names for copy in (*running.request.copies, *rebuilt)
    )


def check_restorability(state: ReplicationState, now: float) -> bool:
    """Return `state.is_restorable`. A check that fails is repeated after a host timeout."""
    if not collect_inventories(state, now):
        return False
    goal = Goal("readable", state.head)
    if (files := load_files(state, goal)) is None:
        return False
    locations = PieceLocations(state, goal)
    state.is_restorable = (
        isinstance(files, tuple)
        and locations.are_readable(files, locations.holders)
        and find_head_error(state) is None
    )
    if not state.is_restorable:
        state.retry_time = min(state.retry_time, now + state.cluster.timeout_seconds)
    return state.is_restorable


def stop_unneeded_requests(state: ReplicationState) -> None:
    """A repair continues during a recovery, but not after the absent member has returned."""
    generation = state.cluster.generation
    is_redundant = generation is not None and generation.is_redundant
    for address, record in state.records.items():
        if record.running and (is_redundant or record.running.goal.kind != "repaired"):
            stop_request(state, address)
