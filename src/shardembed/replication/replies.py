"""Records the replies of agents. A piece is intact or corrupt at one address, not by its name."""

from shardembed.checkpoint.redundancy.piece_copier import CopyRequest, CopyResult, PieceCopy
from shardembed.replication.events import CopyFinished, InventoryReceived
from shardembed.replication.state import (
    MAX_RECEIVER_CHANGE_COUNT,
    HostRecord,
    ReplicationState,
    RunningRequest,
)


def invalidate_inventory(record: HostRecord) -> None:
    record.inventory = record.inventory_request_id = None
    record.needs_inventory, record.is_inventory_overdue = True, False


def discard_manifest_errors(state: ReplicationState) -> None:
    state.manifests = {
        head: reply
        for head, reply in state.manifests.items()
        if not (reply and reply.error_message)
    }


def discard_slow_sources(state: ReplicationState) -> None:
    for record in state.records.values():
        record.slow_sources = frozenset()


def has_disk_work(request: CopyRequest) -> bool:
    """Return False if `request` only makes its receiver retain pieces."""
    return bool(request.copies or request.rebuilds or request.checks or request.head)


def record_inventory(state: ReplicationState, event: InventoryReceived) -> None:
    record = state.records.get(event.address)
    if record is None or record.inventory_request_id != event.request_id:
        return
    inventory, unconfirmed = event.inventory, record.unconfirmed
    record.inventory, record.inventory_request_id, record.unconfirmed = inventory, None, None
    record.is_inventory_overdue = False
    if inventory is None:
        record.receiver_error = record.receiver_error or event.error_message
    elif record.instance_id != inventory.instance_id:  # A restarted agent retains nothing.
        record.instance_id, record.retained_sequence = inventory.instance_id, -1
        record.verified_pieces = frozenset()
        discard_manifest_errors(state)
    elif unconfirmed:
        request, pieces = unconfirmed
        is_listed = all(inventory.files.get(piece.name) == piece.size for piece in pieces)
        if is_listed and request.head in (None, inventory.head):
            confirm_copies(record, frozenset(pieces))
        else:
            record.receiver_error = f"{event.address} does not list its copies"


def confirm_copies(record: HostRecord, pieces: frozenset[PieceCopy]) -> None:
    """A copy is verified as it is written. A disk that has had an error must read it back."""
    if not (record.unreadable_pieces or record.replaced_pieces):
        record.verified_pieces |= pieces
    replaced = pieces & record.unreadable_pieces
    if repeated := replaced & record.replaced_pieces:
        piece = min(repeated, key=lambda each: each.name)
        message = f"{piece.source_address}: {piece.name} is corrupt again after a copy"
        record.receiver_error = record.receiver_error or message
    record.unreadable_pieces -= replaced - repeated
    record.replaced_pieces |= replaced


def record_copy_result(state: ReplicationState, event: CopyFinished, now: float) -> None:
    record, result = state.records.get(event.address), event.result
    if not (record and (running := record.running) and running.request_id == event.request_id):
        return
    record.running = None
    invalidate_inventory(record)
    if result.is_canceled:  # By a delayed request. The next plan repeats what is missing.
        return
    if result.slow_copies:
        record_suspension(state, event, running, now)
        return
    if running.request.copies:
        record.partial_bytes = {}
    if result.error_message or result.source_errors:
        record.failed_request_count, record.failure_time = record.failed_request_count + 1, now
    for piece in result.unreadable_copies:
        if source := state.records.get(piece.source_address):
            source.unreadable_pieces |= {piece}
            source.verified_pieces -= {piece}
    for address, message in result.source_errors.items():
        host, source = state.cluster.hosts_by_address.get(address), state.records[address]
        source.failure_time = now
        is_holder = host and (running.goal.addresses or not host.is_leaving)
        if is_holder and not source.is_source_only:  # Its pieces still count.
            record.receiver_error = record.receiver_error or message
        else:
            source.source_error = message
    if result.error_message:
        record_failure(record, running.request, result)
    else:
        record_success(state, event, running, now)


def record_suspension(
    state: ReplicationState, event: CopyFinished, running: RunningRequest, now: float
) -> None:
    """Either end of the copies may be the slow one, so the next plan avoids both."""
    record, state.has_new_copies = state.records[event.address], True
    if running.start_time >= state.last_suspension_time:
        state.suspension_count, state.last_suspension_time = state.suspension_count + 1, now
        if now - running.start_time > running.request.retry_seconds:  # A source may have recovered.
            discard_slow_sources(state)
    state.first_suspension_time = min(state.first_suspension_time, now)
    record.slow_sources |= {copy.source_address for copy, _ in event.result.slow_copies}
    record.partial_bytes = record.partial_bytes | {c.name: n for c, n in event.result.slow_copies}
    if state.suspension_count <= MAX_RECEIVER_CHANGE_COUNT:
        record.slow_request_count += not running.is_overdue
    if copy_round := state.copy_round:  # It can hedge for the other receivers.
        addresses = copy_round.measured_addresses - {event.address}
        state.copy_round = copy_round._replace(measured_addresses=addresses)


def record_failure(record: HostRecord, request: CopyRequest, result: CopyResult) -> None:
    record.receiver_error = record.receiver_error or result.error_message
    if result.is_leaving or not has_disk_work(request):
        record.is_source_only = True
    if request.includes_leaving or not result.is_leaving:
        record.unreadable_pieces |= frozenset(request.checks)


def record_success(
    state: ReplicationState, event: CopyFinished, running: RunningRequest, now: float
) -> None:
    address, request, result = event.address, running.request, event.result
    record, unreadable = state.records[address], set(result.unreadable_copies)
    record.retained_sequence = max(record.retained_sequence, request.sequence)
    record.verified_pieces |= frozenset(request.checks) - record.unreadable_pieces
    copies = [
        PieceCopy(copy.name, copy.size, address)
        for copy in request.copies
        if copy not in unreadable and copy.source_address not in result.source_errors
    ]
    record.unconfirmed = request, (*copies, *(r.build_copy(address) for r in request.rebuilds))
    byte_count, copy_round = sum(copy.size for copy in copies), state.copy_round
    if running.goal.kind != "repaired":
        state.copied_bytes += byte_count
        state.has_new_copies |= bool(copies)
    if copy_round and byte_count and not running.is_overdue:
        if address in copy_round.measured_addresses:
            record.slow_request_count = 0
        state.copy_round = copy_round._replace(
            finished_bytes=copy_round.finished_bytes + byte_count,
            finished_seconds=now - copy_round.start_time,
        )
