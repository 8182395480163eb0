"""The requesting side of a step: what this host's samples need, and where their gradients go."""

from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.data.batch import SampleBatch
from shardembed.data.kernels.repeated_bags import mark_repeated_bags
from shardembed.exchange import request_messages, requester_kernels
from shardembed.exchange.input_layout import (
    ADDENDS,
    FLOATS,
    INPUT_SLICES,
    RUNS,
    SOURCES,
    VECTORS,
    InputLayout,
    lay_out_inputs,
)
from shardembed.exchange.request_lists import (
    REQUEST,
    LocalGradients,
    Lookups,
    RequestList,
    RowQueries,
)
from shardembed.exchange.request_messages import MESSAGE_HEADER_BYTES, Incoming, Outgoing
from shardembed.exchange.routing import Routing
from shardembed.exchange.sums.lists import SumList
from shardembed.numerics.factored_gradients import count_factor_bytes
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
    vector_start: int  # In `model_vectors`.
    vector_stop: int


@dataclass(frozen=True)
class RequesterIndex:
    micro_batches: list[MicroBatchInput]
    round_starts: list[int]  # The first micro-batch of each round, and then their count.
    input_slices: SumList
    model_vectors: NDArray[np.int64]  # MODEL_VECTOR records, if gradients are factored.
    message_ranges: NDArray[np.int64]  # Per channel, the arena range of the request message.
    replies: Incoming
    gradients: Outgoing
    run_sums: Outgoing  # One group per round.
    local_gradients: LocalGradients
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


def list_micro_batches(layout: InputLayout, input_slice_stops: list[int]) -> list[MicroBatchInput]:
    starts, float_counts = layout.starts.tolist(), layout.float_starts[:, -1].tolist()
    return [
        MicroBatchInput(
            round_index,
            starts[index][INPUT_SLICES],
            input_slice_stops[index],
            starts[index][FLOATS],
            starts[index][FLOATS] + float_counts[index],
            starts[index][VECTORS],
            starts[index + 1][VECTORS],
        )
        for index, round_index in enumerate(layout.rounds.tolist())
    ]


@dataclass(frozen=True)
class RequestBuilder:
    routing: Routing
    micro_batch_size: int
    vector_buffer: GrowingBuffer
    worker_count: int
    group_count: int = 0  # That of `deepfm`, if its gradients are factored.

    def build_index(
        self, batch: SampleBatch, is_training: bool, queries: RowQueries, scope: Scope
    ) -> RequesterIndex:
        """Index `batch`. The result's arrays belong to `scope`."""
        routing, shards = self.routing, self.routing.routes.shards
        channel_count, round_count = routing.channel_count, routing.round_count
        with scope.create_child() as temporary:
            lookups = self._find_runs(batch, is_training, temporary)
            layout = self._create_layout(batch.sample_count)
            arrays = (routing.routes, routing.features, lookups)
            hash_slots = create_hash_slots(temporary, lay_out_inputs(*arrays, layout))
            totals = layout.starts[-1].tolist()
            self.vector_buffer.ensure_capacity(4 * totals[FLOATS])
            round_starts = layout.rounds.searchsorted(np.arange(round_count + 1))
            source_count, word_count = totals[SOURCES] + 1 & -2, 2 * totals[VECTORS]
            input_slices = create_sum_list(scope, totals[INPUT_SLICES], source_count + word_count)
            model_vectors = input_slices.sources[source_count:]
            run_sums = create_outgoing(scope, round_count, totals[RUNS], totals[ADDENDS])
            run_sums.group_starts[:] = layout.starts[round_starts, RUNS]
            local = LocalGradients(
                scope.create_array(np.int64, totals[SOURCES]),
                scope.create_array(np.int32, totals[SOURCES]),
                scope.create_array(np.int64, totals[INPUT_SLICES] + totals[VECTORS]),
                scope.create_array(np.int64, 3),
                totals[RUNS],
            )
            vacated_count = int(np.count_nonzero(queries.vacated_keys != requester_kernels.NO_KEY))
            request_list = create_request_list(temporary, totals[SOURCES] + vacated_count)
            stops = requester_kernels.list_embedding_requests(
                *arrays,
                queries,
                layout,
                hash_slots,
                input_slices,
                model_vectors,
                scope.arena.get_offset(input_slices.sources) + 8 * source_count,
                run_sums.sums,
                local,
                request_list,
            )
            request_count, _, use_count = request_list.counts.tolist()
            scratch = temporary.create_array(np.int64, request_count)
            message_ranges = write_messages(shards, request_list, channel_count, scratch, scope)
            replies = create_incoming(scope, round_count * channel_count, request_count)
            gradients = create_outgoing(
                scope, round_count * channel_count, request_count, use_count
            )
            lists = (shards, request_list, channel_count)
            # The second word of a model vector is positive, like a source that is no reply.
            sources = (
                input_slices.sources,
                np.append(layout.starts[:-1, SOURCES], source_count),
                np.append(stops[:, SOURCES], source_count + word_count),
            )
            request_messages.arrange_replies(*lists, replies, scratch, *sources)
            request_messages.arrange_gradients(*lists, gradients, scratch)
        return RequesterIndex(
            list_micro_batches(layout, stops[:, INPUT_SLICES].tolist()),
            round_starts.tolist(),
            input_slices,
            model_vectors,
            message_ranges,
            replies,
            gradients,
            run_sums,
            local,
            request_count + int(local.counts[2]),
        )

    def _find_runs(self, batch: SampleBatch, is_training: bool, scope: Scope) -> Lookups:
        bags = (batch.offsets, batch.ids, batch.sample_count)
        is_repeat = scope.create_array(np.bool_, len(batch.offsets))
        is_per_id = self.routing.features.is_per_id
        has_runs = mark_repeated_bags(*bags, self.micro_batch_size, is_per_id, is_repeat)
        return Lookups(*bags, is_training, has_runs, is_repeat)

    def _create_layout(self, sample_count: int) -> InputLayout:
        indices = np.arange(-(-sample_count // self.micro_batch_size))
        widths, group_count = self.routing.features.widths, self.group_count
        return InputLayout(
            micro_batch_size=self.micro_batch_size,
            vector_buffer=self.vector_buffer.offset,
            rounds=indices * self.routing.round_count // max(len(indices), 1),
            workers=indices % self.worker_count,
            starts=np.zeros((len(indices) + 1, VECTORS + 1), np.int64),
            float_starts=np.zeros((len(indices), len(widths) + 1), np.int64),
            group_count=group_count,
            factor_bytes=group_count and count_factor_bytes(int(widths[0]), group_count),
            vector_starts=np.empty((len(indices), len(widths)), np.int64),
        )
