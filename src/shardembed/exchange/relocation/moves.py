"""The location queries of a step, and the rows to send and receive."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from shardembed.data.batch import SampleBatch
from shardembed.exchange.owner import check_message, check_messages
from shardembed.exchange.relocation import move_kernels
from shardembed.exchange.relocation.location_kernels import (
    ACCESS,
    RECEIVE_EARLY,
    SEND_EARLY,
)
from shardembed.exchange.relocation.move_kernels import MoveCommands
from shardembed.exchange.request_lists import NO_EXTRA_ROWS, ExtraRows, RowQueries
from shardembed.exchange.request_messages import Incoming, Outgoing
from shardembed.exchange.requester import create_hash_slots, create_outgoing
from shardembed.exchange.routing import Routing
from shardembed.storage.row_keys import RowKeys
from shardembed.storage.slots import SlotChanges
from shardembed.system.arena import Scope

EARLY, LATE = range(2)


@dataclass(frozen=True)
class Moves:
    """The rows that this host sends and receives in one all-to-all."""

    sent: Outgoing
    received: Incoming
    installs: Outgoing  # Copies `received` to the rows.


def list_queries(
    routing: Routing, batch: SampleBatch, scope: Scope, extra: ExtraRows = NO_EXTRA_ROWS
) -> RowQueries:
    tables = routing.routes.tables[routing.routes.tables["is_relocated"] != 0]
    starts = batch.offsets[tables["feature_start"] * batch.sample_count]
    lookup_counts = batch.offsets[tables["feature_stop"] * batch.sample_count] - starts
    capacity = int(lookup_counts.sum()) + len(extra.rows) + 1
    queries = RowQueries(
        scope.create_array(np.int32, len(batch.ids) + len(extra.rows)),
        scope.create_array(np.int64, capacity),
        scope.create_array(np.int64, capacity),
        scope.create_array(np.int32, capacity),
        scope.create_array(np.int32, capacity),
        np.zeros(routing.host_count + 1, np.int64),
    )
    with scope.create_child() as temporary:
        hash_slots = create_hash_slots(temporary, 2 * int(lookup_counts.max()))
        move_kernels.list_queries(
            routing.routes, batch.offsets, batch.ids, batch.sample_count, extra, hash_slots, queries
        )
    return queries._replace(vacated_keys=queries.vacated_keys[: queries.manager_starts[-1]])


def read_locations(
    routing: Routing,
    queries: RowQueries,
    offsets: NDArray[np.int64],
    lengths: NDArray[np.int64],
    scope: Scope,
) -> tuple[list[Moves], SlotChanges]:
    """Resolve `queries` from the message of each manager. The moves are the EARLY and LATE ones."""
    assert routing.slots
    host_count, order_count = routing.host_count, int(lengths.sum()) // 4
    check_messages(lengths % 4 != 0, "row locations")
    with scope.create_child() as temporary:
        orders = MoveCommands(
            temporary.create_array(np.int64, order_count),
            temporary.create_array(np.int32, order_count),
            np.zeros((ACCESS + 1) * host_count, np.int64),
            temporary.create_array(np.int32, 2, int(queries.manager_starts[-1])),
        )
        slots = (routing.routes.shards, routing.slots.arrays, routing.host_index)
        invalid_host = move_kernels.read_orders(
            scope.arena.address, offsets, lengths, *slots, queries, orders
        )
        check_message(invalid_host, host_count, "row locations")
        starts = orders.list_starts
        row_keys = scope.create_array(np.int64, int(starts[ACCESS * host_count]))
        move_kernels.sort_moves(orders, row_keys)
        sent_count = starts[RECEIVE_EARLY * host_count]
        arrivals = scope.copy_array(orders.arrivals[:, : len(row_keys) - sent_count])

    def list_vectors(kind: int) -> Outgoing:
        peer_starts = starts[kind * host_count : (kind + 1) * host_count + 1]
        keys = row_keys[peer_starts[0] : peer_starts[-1]]
        vector_starts = move_kernels.count_row_vectors(routing.owned_shards, row_keys, peer_starts)
        vector_count = int(vector_starts[-1])
        first_channel = routing.relocation_route_index * host_count
        vectors = create_outgoing(scope, first_channel + host_count, vector_count, vector_count)
        vectors.group_starts[first_channel:] = vector_starts
        is_sent = kind < RECEIVE_EARLY
        move_kernels.list_row_vectors(routing.owned_shards, keys, is_sent, vectors)
        return vectors

    def list_moves(timing: int) -> Moves:
        sent = list_vectors(SEND_EARLY + timing)
        installs = list_vectors(RECEIVE_EARLY + timing)
        references = scope.create_array(np.int64, len(installs.sums.widths))
        received = Incoming(references, installs.sums.widths, installs.group_starts)
        one_group = scope.copy_array(installs.group_starts[[0, -1]])
        return Moves(sent, received, Outgoing(installs.sums, one_group))

    changes = SlotChanges(RowKeys(row_keys[:sent_count]), *arrivals)
    return [list_moves(EARLY), list_moves(LATE)], changes
