"""Advances one goal: inventories, then the manifest, then rounds of copy requests.

A host runs one request. A round for another goal cancels it, and the host keeps its finished
pieces, so a goal of lower priority continues later from where it was interrupted.
"""

from collections.abc import Collection, Sequence

from shardembed.checkpoint.format.ancestry import is_conflicting, is_head_of_run, select_latest_head
from shardembed.checkpoint.format.records import (
    SHARED_ADDRESS,
    StoredFile,
    collect_reported_steps,
)
from shardembed.checkpoint.intact_pieces import list_piece_keys, locate_intact_pieces
from shardembed.checkpoint.redundancy.tolerance import is_readable
from shardembed.config.run_record import RunRecord
from shardembed.replication.commands import (
    CopyPieces,
    FetchInventory,
    ReadManifest,
    RecordLocations,
    StopCopies,
)
from shardembed.replication.heads import select_protected_head
from shardembed.replication.planning import (
    CopyPlan,
    PieceLocations,
    is_retained,
    list_addresses,
    list_inventories,
    plan_copies,
    select_avoided_addresses,
)
from shardembed.replication.replies import has_disk_work, invalidate_inventory
from shardembed.replication.runs import find_unique_run
from shardembed.replication.state import (
    CopyRound,
    Goal,
    HostRecord,
    ReplicationState,
    RunningRequest,
)

# Each round that repeats overdue copies takes bandwidth of the sources from the earlier ones.
MAX_RUNNING_ROUND_COUNT = 3
# Of the largest request of a round. The duration of a smaller one may be only latency.
MIN_MEASURED_FRACTION = 0.1
MAX_FAILED_REQUEST_COUNT = 8


def collect_inventories(
    state: ReplicationState, now: float, addresses: Collection[str] = ()
) -> bool:
    """Return whether `addresses`, by default all, have replied or timed out; select the head."""
    is_complete, awaited = True, set(addresses or list_addresses(state))
    for address in list_addresses(state):
        host = state.cluster.hosts_by_address.get(address)
        record = state.records.setdefault(address, HostRecord(host.agent_id if host else ""))
        if record.needs_inventory:
            request_id = record.inventory_request_id = state.create_request_id()
            record.needs_inventory, record.inventory_request_time = False, now
            state.commands.append(FetchInventory(request_id, address))
        if address in awaited:
            is_complete &= record.inventory_request_id is None or record.is_inventory_overdue
    if is_complete:
        inventories = list_inventories(state)
        stored_heads = [state.cluster.head, state.fence.stored_head if state.fence else None]
        leaving = (inventories.get(h.address) for h in state.cluster.hosts if h.is_leaving)
        runs = {each.run.run_id: each.run for each in inventories.values() if each.run}
        heads = (each.head for each in inventories.values() if each.head)
        run_heads = (h for h in heads if any(is_head_of_run(h, run) for run in runs.values()))
        job_head = select_latest_head(stored_heads) or select_latest_head(run_heads)
        steps = collect_reported_steps(inventories.values(), None)
        if job_head is None and find_exclusive_run(state):
            steps = {}
        elif job_head is None:
            job_head = select_latest_head(each.head for each in leaving if each)
        state.head = select_protected_head(job_head, steps)
    return is_complete


def find_exclusive_run(state: ReplicationState) -> RunRecord | None:
    """Return the agents' run, if no head with another run ID can precede or replace it."""
    run = find_unique_run(each.run for each in list_inventories(state).values())
    return None if not run or run.base_commit_id or state.cluster.has_shared_storage else run


def locate_manifest(state: ReplicationState, goal: Goal, file: StoredFile) -> StoredFile:
    """Omit the blocked disks if the others suffice. A read of the reader's own has no timeout."""
    listings = PieceLocations(state, goal).listings
    blocked = {host.address for host in state.cluster.hosts if host.is_disk_blocked}
    (located,) = locate_intact_pieces(
        [file], {a: listings[a] for a in listings if a not in blocked}
    )
    return located if is_readable(located) else locate_intact_pieces([file], listings)[0]


def load_files(state: ReplicationState, goal: Goal) -> tuple[StoredFile, ...] | str | None:
    """Return the files of `goal`, an error message, or None while the manifest is being read."""
    if goal.repair:
        return goal.repair.files
    if goal.head is None or goal.kind == "all_pieces":
        return ()
    if goal.head not in state.manifests:
        file = locate_manifest(state, goal, goal.head.manifest)
        state.manifests[goal.head] = None
        state.commands.append(ReadManifest(goal.head, file))
    reply = state.manifests[goal.head]
    return (reply.error_message or reply.files) if reply else None


def advance_goal(state: ReplicationState, goal: Goal, now: float) -> bool | None:
    """Return whether `goal` is satisfied, or None while a reply can change that."""
    files = load_files(state, goal)
    if not isinstance(files, tuple):
        return None if files is None else False
    if goal.kind == "readable" and is_retained(state, goal, files):
        if state.has_new_copies and goal.head:
            located_files = PieceLocations(state, goal).locate_files(files)
            state.commands.append(RecordLocations(goal.head, located_files))
            state.has_new_copies = False
        return True
    if goal.is_urgent and stop_outdated_requests(state, goal, files):
        collect_inventories(state, now)
        return None
    requests = list_running_requests(state, goal)
    if any(not request.is_overdue for request in requests):
        return None
    plan = plan_copies(state, goal, files, now)
    if plan.requests:
        start_round(state, goal, plan, now)
        return None
    return None if requests and not plan.is_feasible else plan.is_feasible


def list_running_requests(state: ReplicationState, goal: Goal) -> list[RunningRequest]:
    """Return those for `goal` whose receivers are still connected, remaining and not blocked."""
    avoided = select_avoided_addresses(state, goal)
    return [
        running
        for address, host in state.cluster.hosts_by_address.items()
        if (running := state.records[address].running) and running.goal == goal
        if address not in avoided and (goal.addresses or not host.is_leaving)
    ]


def list_source_addresses(state: ReplicationState) -> frozenset[str]:
    return frozenset(a for a in list_inventories(state) if not state.records[a].source_error)


def stop_outdated_requests(
    state: ReplicationState, goal: Goal, files: Sequence[StoredFile]
) -> bool:
    """Stop the copies whose plan lacked a source of `files`. Return whether there were any."""
    addresses, has_stopped = list_source_addresses(state), False
    for address, record in state.records.items():
        running = record.running
        if not (running and running.goal == goal and running.request.copies):
            continue
        inventories = (state.records[a].inventory for a in addresses - running.source_addresses)
        if any(each and each.files.items() & list_piece_keys(files) for each in inventories):
            stop_request(state, address)
            invalidate_inventory(record)
            sizes = {copy.name: 0 for copy in running.request.copies}  # Keeps their receiver.
            record.partial_bytes = sizes | record.partial_bytes
            has_stopped = True
    return has_stopped


def start_round(state: ReplicationState, goal: Goal, plan: CopyPlan, now: float) -> None:
    source_addresses = list_source_addresses(state)
    for address, request in plan.requests.items():
        running = RunningRequest(state.create_request_id(), goal, request, now, source_addresses)
        state.records[address].running = running
        state.commands.append(CopyPieces(running.request_id, address, request))
    for address, record in state.records.items():
        if record.running and record.running.goal != goal:
            stop_request(state, address)
    sizes = {a: sum(copy.size for copy in request.copies) for a, request in plan.requests.items()}
    min_size = MIN_MEASURED_FRACTION * max(sizes.values())
    addresses = frozenset(address for address, size in sizes.items() if size >= min_size)
    state.copy_round = CopyRound(goal, now, addresses, sum(sizes.values()))


def stop_request(state: ReplicationState, address: str) -> None:
    record = state.records[address]
    if record.running and has_disk_work(record.running.request):
        state.commands.append(StopCopies(address))
    record.running = None


def expire_requests(state: ReplicationState, now: float) -> bool:
    """Mark the inventories and the urgent copies that are overdue. Return whether any is new."""
    has_expired, timeout = False, state.cluster.timeout_seconds
    for address, record in state.records.items():
        is_awaited = record.inventory_request_id is not None and not record.is_inventory_overdue
        if is_awaited and address != SHARED_ADDRESS:  # Its listing has a timeout of its own.
            record.is_inventory_overdue = now - record.inventory_request_time > timeout
            has_expired |= record.is_inventory_overdue
    has_recovered = expire_errors(state, now)
    if not (has_recovered or is_round_overdue(state, now)):
        return has_expired
    state.copy_round = None
    for record in state.records.values():
        if record.running and not record.running.is_overdue:
            record.slow_request_count += bool(record.running.request.copies)
            record.running = record.running._replace(is_overdue=True)
    return True


def is_round_overdue(state: ReplicationState, now: float) -> bool:
    copy_round = state.copy_round
    if not (copy_round and copy_round.goal.is_urgent and copy_round.total_bytes):
        return False
    seconds = now - copy_round.start_time - state.cluster.timeout_seconds / 2
    # The receivers that have finished could have made all copies by now.
    is_slow = (
        seconds * copy_round.finished_bytes > copy_round.finished_seconds * copy_round.total_bytes
    )
    return is_slow or (seconds > state.cluster.transfer_seconds and can_hedge(state, copy_round))


def expire_errors(state: ReplicationState, now: float) -> bool:
    """While urgent copies are late, discard the errors of hosts, which may have recovered.

    Return whether there were any. Receivers that fail slowly do not retry each other forever.
    """
    records, cluster = state.records.values(), state.cluster
    failed = [each for each in records if each.receiver_error or each.source_error]
    age_seconds = now - max((each.failure_time for each in failed), default=now)
    if age_seconds <= cluster.timeout_seconds / 2 + cluster.transfer_seconds or not any(
        each.running and each.running.goal.is_urgent and each.running.request.copies
        for each in records
        if each.failed_request_count < MAX_FAILED_REQUEST_COUNT
    ):
        return False
    for record in failed:
        record.receiver_error = record.source_error = None
        record.failure_time = now
        if record.inventory is None:
            invalidate_inventory(record)
    return True


def can_hedge(state: ReplicationState, copy_round: CopyRound) -> bool:
    """Return whether an idle host, whose rate `copy_round` does not show, can repeat it."""
    hosts = state.cluster.hosts_by_address
    records = {a: record for a, record in state.records.items() if a in hosts}
    start_times = {each.running.start_time for each in records.values() if each.running}
    return len(start_times) < MAX_RUNNING_ROUND_COUNT and any(
        record.inventory and not (record.running or record.receiver_error)
        for address, record in records.items()
        if address not in copy_round.measured_addresses
        if not (hosts[address].is_leaving or hosts[address].is_disk_blocked)
    )


def describe_errors(state: ReplicationState, goal: Goal) -> str:
    """Return why `advance_goal` has returned False."""
    if isinstance(files := load_files(state, goal), str):
        return files
    errors = []
    for address in list_addresses(state):
        record = state.records[address]
        errors += [record.receiver_error, record.source_error]
        if record.is_inventory_overdue:
            errors.append(f"{address} does not list its files")
        if record.inventory and is_conflicting(record.inventory.head, state.head):
            errors.append(f"{address} has the commits of another run")
    details = "; ".join(filter(None, errors)) or "pieces are missing or corrupt"
    locations = PieceLocations(state, goal)
    if goal.head and not locations.are_readable(files or (), locations.listings):
        return f"the commit of step {goal.head.step} cannot be restored from any host: {details}"
    return f"the remaining hosts lack commit files: {details}"
