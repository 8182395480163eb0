"""The requesting side of a step: what this host's samples need, and where their gradients go."""

from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.data.batch import SampleBatch
from shardembed.exchange import request_messages, requester_kernels
from shardembed.exchange.request_lists import (
    REQUEST,
    Lookups,
    MicroBatchLayout,
    RequestList,
    RowQueries,
)
from shardembed.exchange.request_messages import MESSAGE_HEADER_BYTES, Incoming, Outgoing
from shardembed.exchange.routing import Routing
from shardembed.exchange.sums.lists import SumList
from shardembed.jit.simd import LANE_COUNT
from shardembed.system.arena import GrowingBuffer, Scope

# The most bytes of a request in a message, apart from its rows: its own run, and its rounds.
MAX_REQUEST_BYTES = 9
NO_INDICES, NO_KEYS = np.empty(0, np.int32), np.empty(0, np.int64)
NO_QUERIES = RowQueries(NO_INDICES, NO_KEYS, NO_KEYS, NO_INDICES, NO_INDICES, NO_KEYS)


class MicroBatchInput(NamedTuple):
    """How to assemble the model input of one micro-batch."""

    round_index: int
    input_slice_start: int
    input_slice_stop: int
    float_start: int  # In the host's vector buffer.
    float_stop: int


@dataclass(frozen=True)
class RequesterIndex:
    micro_batches: list[MicroBatchInput]
    round_starts: list[int]  # The first micro-batch of each round, and then their count.
    input_slices: SumList
    message_ranges: NDArray[np.int64]  # Per channel, the arena range of the request message.
    replies: Incoming
    gradients: Outgoing
    local_gradients: NDArray[np.int64]
    request_count: int


def create_sum_list(scope: Scope, sum_count: int, source_count: int) -> SumList:
    return SumList(
        scope.create_array(np.int32, sum_count + 1),
        scope.create_array(np.int64, source_count),
        scope.create_array(np.int16, sum_count),
        scope.create_array(np.int64, sum_count + 1),
    )


def create_outgoing(scope: Scope, group_count: int, sum_count: int, source_count: int) -> Outgoing:
    sums = create_sum_list(scope, sum_count, source_count)
    return Outgoing(sums, scope.create_zeros(np.int64, group_count + 1))


def create_incoming(scope: Scope, group_count: int, vector_count: int) -> Incoming:
    return Incoming(
        scope.create_array(np.int64, vector_count),
        scope.create_array(np.int16, vector_count),
        scope.create_zeros(np.int64, group_count + 1),
    )


def create_hash_slots(scope: Scope, key_count: int) -> NDArray[np.int64]:
    slots = scope.create_array(np.int64, 2 * max(16, 1 << int(2 * key_count - 1).bit_length()))
    slots.fill(-1)
    return slots


def create_request_list(scope: Scope, capacity: int) -> RequestList:
    return RequestList(
        scope.create_array(REQUEST, capacity),
        scope.create_array(np.int32, 2 * capacity),
        scope.create_array(np.int32, capacity),
        scope.create_array(np.int64, capacity),
        np.zeros(3, np.int64),
    )


def write_messages(
    shards: NDArray[Any],
    request_list: RequestList,
    channel_count: int,
    scratch: NDArray[np.int64],
    scope: Scope,
) -> NDArray[np.int64]:
    """Return the arena range of each channel's request message."""
    request_count, row_count, _ = request_list.counts.tolist()
    byte_count = MESSAGE_HEADER_BYTES * channel_count + 4 * row_count
    messages = scope.create_array(np.uint8, byte_count + MAX_REQUEST_BYTES * request_count)
    ranges, buffer = np.empty((channel_count, 2), np.int64), scope.arena.get_offset(messages)
    request_messages.write_request_messages(
        scope.arena.address, shards, request_list, buffer, ranges, scratch
    )
    return ranges


def get_starts(counts: NDArray[np.int64]) -> NDArray[np.int64]:
    return np.cumsum(counts) - counts


@dataclass(frozen=True)
class RequestBuilder:
    routing: Routing
    micro_batch_size: int
    vector_buffer: GrowingBuffer
    worker_count: int

    def build_index(
        self, batch: SampleBatch, is_training: bool, queries: RowQueries, scope: Scope
    ) -> RequesterIndex:
        """Index `batch`. The result's arrays belong to `scope`."""
        routing, shards = self.routing, self.routing.routes.shards
        with scope.create_child() as temporary:
            micro_batches, input_slices, source_ranges, request_list = self._list_requests(
                batch, is_training, queries, scope, temporary
            )
            request_count, _, use_count = request_list.counts.tolist()
            scratch = temporary.create_array(np.int64, request_count)
            channel_count, round_count = routing.channel_count, routing.round_count
            message_ranges = write_messages(shards, request_list, channel_count, scratch, scope)
            replies = create_incoming(scope, round_count * channel_count, request_count)
            request_messages.arrange_replies(
                shards,
                request_list,
                channel_count,
                replies,
                scratch,
                input_slices.sources,
                *source_ranges,
            )
            group_count = (round_count + 1) * channel_count
            gradients = create_outgoing(scope, group_count, request_count, use_count)
            local_gradients = scope.create_array(np.int64, request_count)
            request_messages.arrange_gradients(
                shards, request_list, channel_count, gradients, local_gradients, scratch
            )
        rounds = [micro_batch.round_index for micro_batch in micro_batches]
        return RequesterIndex(
            micro_batches,
            np.searchsorted(rounds, range(round_count + 1)).tolist(),
            input_slices,
            message_ranges,
            replies,
            gradients,
            local_gradients,
            request_count,
        )

    def _list_requests(
        self,
        batch: SampleBatch,
        is_training: bool,
        queries: RowQueries,
        scope: Scope,
        temporary: Scope,
    ) -> tuple[list[MicroBatchInput], SumList, NDArray[np.int64], RequestList]:
        routing = self.routing
        count = -(-batch.sample_count // self.micro_batch_size)
        float_counts = np.empty((count, len(routing.features.widths)), np.int64)
        input_slice_counts, source_counts = np.zeros((2, count), np.int64)
        shape = (batch.sample_count, self.micro_batch_size)
        largest_lookup_count = requester_kernels.count_input_slices(
            routing.routes,
            routing.features,
            batch.offsets,
            *shape,
            float_counts,
            input_slice_counts,
            source_counts,
        )
        vector_sizes = float_counts.sum(axis=1)
        aligned_sizes = vector_sizes + -vector_sizes % LANE_COUNT
        vector_starts = get_starts(aligned_sizes)
        self.vector_buffer.ensure_capacity(4 * int(aligned_sizes.sum()))
        input_slice_starts, source_count = (
            get_starts(input_slice_counts + 1),
            int(source_counts.sum()),
        )
        input_slices = create_sum_list(scope, int(input_slice_counts.sum()) + count, source_count)
        source_ranges = np.tile(get_starts(source_counts), (2, 1))
        capacity = source_count
        capacity += int(np.count_nonzero(queries.vacated_keys != requester_kernels.NO_KEY))
        request_list = create_request_list(temporary, capacity)
        rounds = np.arange(count) * routing.round_count // max(count, 1)
        layout = MicroBatchLayout(
            size=self.micro_batch_size,
            rounds=rounds,
            workers=np.arange(count) % self.worker_count,
            vector_buffer=self.vector_buffer.offset,
            float_starts=np.cumsum(float_counts, axis=1) - float_counts + vector_starts[:, None],
            input_slice_cursors=input_slice_starts.copy(),
            source_cursors=source_ranges[1],
        )
        requester_kernels.list_embedding_requests(
            routing.routes,
            routing.features,
            Lookups(batch.offsets, batch.ids, batch.sample_count, is_training),
            queries,
            layout,
            create_hash_slots(temporary, largest_lookup_count),
            input_slices,
            request_list,
        )
        columns = (input_slice_starts, input_slice_starts + input_slice_counts, vector_starts)
        rows = np.stack([rounds, *columns, vector_starts + vector_sizes], axis=1).tolist()
        return [MicroBatchInput(*row) for row in rows], input_slices, source_ranges, request_list
