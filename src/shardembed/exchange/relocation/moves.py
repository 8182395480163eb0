"""The location queries of a step, and the rows to send and receive."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from shardembed.data.batch import SampleBatch
from shardembed.exchange.owner import check_message, check_messages
from shardembed.exchange.relocation import move_kernels
from shardembed.exchange.relocation.location_kernels import (
    ORDER_KIND_COUNT,
    RECEIVE_EARLY,
    SEND_EARLY,
)
from shardembed.exchange.relocation.move_kernels import RowQueries
from shardembed.exchange.request_messages import Incoming, Outgoing
from shardembed.exchange.requester import create_hash_slots, create_outgoing
from shardembed.exchange.routing import Routing
from shardembed.system.arena import Scope

EARLY, LATE = range(2)


@dataclass(frozen=True)
class Moves:
    """The rows that this host sends and receives in one all-to-all."""

    sent: Outgoing
    received: Incoming
    installs: Outgoing  # Copies `received` to the rows.
    received_keys: NDArray[np.int64]


def list_queries(routing: Routing, batch: SampleBatch, scope: Scope) -> RowQueries:
    tables = routing.routes.tables[routing.routes.tables["is_relocated"] != 0]
    starts = batch.offsets[tables["feature_start"] * batch.sample_count]
    lookup_counts = batch.offsets[tables["feature_stop"] * batch.sample_count] - starts
    queries = RowQueries(
        scope.create_array(np.int32, len(batch.ids)),
        scope.create_array(np.int64, int(lookup_counts.sum())),
        scope.create_array(np.int32, int(lookup_counts.sum())),
        np.zeros(routing.host_count + 1, np.int64),
    )
    with scope.create_child() as temporary:
        hash_slots = create_hash_slots(temporary, int(lookup_counts.max()))
        move_kernels.list_queries(
            routing.routes, batch.offsets, batch.ids, batch.sample_count, hash_slots, queries
        )
    return queries


def read_locations(
    routing: Routing,
    queries: RowQueries,
    offsets: NDArray[np.int64],
    lengths: NDArray[np.int64],
    scope: Scope,
) -> list[Moves]:
    """Resolve `queries` from the message of each owner. Return the EARLY and the LATE moves."""
    base, host_count, quota = scope.arena.address, routing.host_count, routing.pool_quota
    slot_limits = np.full(host_count, quota)
    slot_limits[routing.host_index] = routing.entry_starts[-1]
    order_counts = np.empty((host_count, ORDER_KIND_COUNT * host_count), np.int64)
    invalid_host = move_kernels.count_orders(
        base, offsets, lengths, queries.owner_starts, slot_limits, order_counts
    )
    check_message(invalid_host, host_count, "row locations")
    own_order_counts = order_counts[
        :, routing.host_index :: host_count
    ]  # From this host to itself.
    check_messages(own_order_counts.sum(axis=1) > 0, "row locations")
    invalid_host = move_kernels.resolve_queries(
        base, routing.routes.shards, offsets + lengths, quota, routing.pool_slot_bits, queries
    )
    check_message(invalid_host, host_count, "row locations")
    starts = np.concatenate([[0], np.cumsum(order_counts.sum(axis=0))])
    row_keys = scope.create_array(np.int64, int(starts[-1]))
    move_kernels.list_moved_rows(
        base, offsets, order_counts, routing.host_index, quota, routing.entry_starts, row_keys
    )

    def list_vectors(kind: int) -> tuple[Outgoing, NDArray[np.int64]]:
        peer_starts = starts[kind * host_count : (kind + 1) * host_count + 1]
        keys = row_keys[peer_starts[0] : peer_starts[-1]]
        state_width = routing.held_shards[-1].state.shape[1]
        vectors_per_row = 2 if state_width else 1
        vector_count = vectors_per_row * len(keys)
        vectors = create_outgoing(scope, host_count, vector_count, vector_count)
        vectors.group_starts[:] = vectors_per_row * (peer_starts - peer_starts[0])
        is_sent = kind < RECEIVE_EARLY
        move_kernels.list_row_vectors(routing.owned_shards, keys, state_width, is_sent, vectors)
        return vectors, keys

    def list_moves(timing: int) -> Moves:
        sent, _ = list_vectors(SEND_EARLY + timing)
        installs, keys = list_vectors(RECEIVE_EARLY + timing)
        references = scope.create_array(np.int64, len(installs.sums.widths))
        received = Incoming(references, installs.sums.widths, installs.group_starts)
        one_group = scope.copy_array(installs.group_starts[[0, -1]])
        return Moves(sent, received, Outgoing(installs.sums, one_group), keys)

    return [list_moves(EARLY), list_moves(LATE)]
