"""Gives mutated messages of one step to each exchange parser, and prints how many it rejects.

Run it with NUMBA_BOUNDSCHECK=1. Kernels read messages by address, which Numba does not check, so
each message ends at an inaccessible page.
"""

import ctypes
import json
import mmap
import sys
import zlib

import numpy as np
from msgspec.structs import replace

from shardembed.config.tables import ROW_KEY_BITS, ROW_MASK, build_table_layouts
from shardembed.data.batch import allocate_array
from shardembed.data.listing import list_dataset
from shardembed.data.loading.sample_messages import SampleCodec
from shardembed.data.reader import iterate_batches
from shardembed.engine.task import Ranges
from shardembed.errors import PeerError
from shardembed.exchange.block_sums import BlockSumLayout, RowGroups
from shardembed.exchange.owner import build_owner_index, check_message
from shardembed.exchange.relay import build_relay_index
from shardembed.exchange.relocation.location_table import RowLocationTable
from shardembed.exchange.relocation.moves import list_queries, read_locations
from shardembed.exchange.replica_differences import (
    get_decoded_size,
    get_difference_capacity,
    read_differences,
    write_differences,
)
from shardembed.exchange.replica_kernels import (
    get_replica_message_size,
    install_replica_message,
    write_replica_message,
)
from shardembed.exchange.replicas import list_all_copies
from shardembed.exchange.request_lists import NO_LOCAL_GRADIENTS
from shardembed.exchange.requester import NO_QUERIES, RequestBuilder
from shardembed.exchange.routing import Routing
from shardembed.exchange.sums.lists import HEADER_BITS, HEADER_MASK
from shardembed.exchange.sums.messages import locate_vectors
from shardembed.models.evaluation.metrics import MetricAccumulator
from shardembed.storage.shards import ShardStore
from shardembed.system.arena import Arena, GrowingBuffer, Scope
from tests.support.hosts import build_plan, relocate_table
from tests.support.jobs import create_job

MUTATION_COUNT = 3000
MAX_MESSAGE_BYTES = 2**20
BOUNDARY_WORDS = [0, 1, 2, 2**16 - 1, 2**30, 2**31 - 1, 2**31, 2**32 - 2, 2**32 - 1]
TABLES = [
    {"name": "relocated", "num_embeddings": 50, "embedding_dim": 4},
    {"name": "pooled", "num_embeddings": 300, "embedding_dim": 40, "max_length": 3},
    {
        "name": "weighted",
        "num_embeddings": 9,
        "embedding_dim": 1,
        "features": {"weighted": {"weight_column": "weights"}},
    },
    {"name": "single", "num_embeddings": 1, "embedding_dim": 1},
]


def mutate_message(rng, message):
    content = bytearray(message)
    for _ in range(rng.integers(1, 4)):
        position = rng.integers(min(len(content), rng.choice([64, MAX_MESSAGE_BYTES])) + 1)
        match rng.integers(6):
            case 0:
                del content[position:]
            case 1:
                content[position:position] = rng.bytes(rng.integers(1, 9))
            case 2:
                word = int(rng.choice(BOUNDARY_WORDS)).to_bytes(4, "little")
                content[position & -2 : (position & -2) + 4] = word
            case _ if position < len(content):
                content[position] ^= 1 << rng.integers(8)
    return bytes(content)


def check_row_keys(keys, row_counts):
    assert (keys >= 0).all() and (keys & ROW_MASK < row_counts[keys >> ROW_KEY_BITS]).all()


class ParserFixture:
    """Host 1 sends to host 0. Each `create_*_case` returns a valid message and its parser.

    A parser asserts that later kernels can use its result without leaving their arrays.
    """

    def __init__(self, directory):
        self.job = job = create_job(directory, tables=TABLES, dense_feature_count=0)
        self.batch = next(iterate_batches(job, list_dataset(job, "train"), "train"))
        self.arena, layouts = Arena(), build_table_layouts(job, 1)
        self.scope = Scope(self.arena)
        plan = build_plan(
            layouts, 2, 2, 2, {"scheme": "pooled", "hot_rows": (0,)}, relocation_pool_row_count=5
        )
        plan = replace(plan, tables=(relocate_table(plan.tables[0], "host"), *plan.tables[1:]))
        self.receiver, self.sender = (self.create_routing(layouts, plan, host) for host in range(2))
        block = self.arena.allocate(MAX_MESSAGE_BYTES + 2 * mmap.PAGESIZE)
        self.guard_offset = (block + MAX_MESSAGE_BYTES + mmap.PAGESIZE) & -mmap.PAGESIZE
        guard_address = ctypes.c_void_p(self.arena.address + self.guard_offset)
        assert ctypes.CDLL(None).mprotect(guard_address, mmap.PAGESIZE, 0) == 0

    def create_routing(self, layouts, plan, host_index):
        store = ShardStore(self.arena, layouts)
        store.apply_plan(plan, host_index)
        return Routing(self.job, plan, host_index, store, self.scope)

    def store_messages(self, own_message, message):
        """Return the offsets and lengths of both hosts' messages, before the inaccessible page."""
        lengths = np.array([len(own_message), len(message)])
        offsets = self.guard_offset - np.array([lengths.sum(), len(message)])
        self.arena.memory[offsets[0] : self.guard_offset] = own_message + message
        return offsets, lengths

    def create_samples_case(self):
        codec, count = SampleCodec(self.job), self.batch.sample_count

        def parse_samples(message, scope):
            sample_message = self.arena.memory[
                self.store_messages(b"", message)[0][1] : self.guard_offset
            ]
            batch = codec.decode_messages([sample_message], 0, count, allocate_array)
            lengths = np.diff(batch.offsets).reshape(-1, count)
            assert lengths.min() >= 0 and lengths[1].max() <= TABLES[1]["max_length"]
            row_counts = np.repeat([table["num_embeddings"] for table in TABLES], lengths.sum(1))
            assert ((batch.ids >= 0) & (batch.ids < row_counts)).all()

        return codec.encode_sample_range(self.batch, 0, count, 0), parse_samples

    def create_queries_case(self):
        queries = list_queries(self.sender, self.batch, self.scope)

        def parse_queries(message, scope):
            table = RowLocationTable(self.receiver.slots, scope)
            ranges = self.store_messages(b"", message)
            table.plan_step(*np.zeros((2, 2), np.int64), scope, np.array(ranges))
            if zlib.crc32(message) % 2:
                orders, bounds = table.locate_rows(*ranges, scope)
            else:
                (orders, bounds), _ = table.plan_step(*ranges, scope, np.array(ranges))
            assert bounds[-1] <= len(orders)

        return queries.entries[: queries.manager_starts[1]], parse_queries

    def create_locations_case(self):
        queries, messages = list_queries(self.receiver, self.batch, self.scope), []
        for owner, routing in enumerate([self.receiver, self.sender]):
            entries = bytes(queries.entries[slice(*queries.manager_starts[owner : owner + 2])])
            directory = RowLocationTable(routing.slots, self.scope)
            (words, bounds), _ = directory.plan_step(*self.store_messages(entries, b""), self.scope)
            messages.append(bytes(words[: bounds[1]]))
        plan = self.receiver.plan
        row_counts = [shard.row_count for _, shard in plan.iterate_shards()]
        row_counts = np.array(row_counts + [plan.relocation_pool_row_count] * 2)

        def parse_locations(message, scope):
            resolved = queries._replace(keys=queries.keys[: queries.manager_starts[-1]].copy())
            ranges = self.store_messages(messages[0], message)
            _, changes = read_locations(self.receiver, resolved, *ranges, scope)
            check_row_keys(changes.vacated_keys, self.receiver.owned_shards["row_count"])
            assert (changes.filled_slots < self.receiver.slots.local_slot_count).all()
            check_row_keys(resolved.keys, row_counts)

        return messages[1], parse_locations

    def create_requests_case(self):
        queries, buffer = (
            list_queries(self.sender, self.batch, self.scope),
            GrowingBuffer(self.scope),
        )
        builder = RequestBuilder(self.sender, 8, buffer, 1)
        start, stop = builder.build_index(self.batch, True, queries, self.scope).message_ranges[0]

        def parse_requests(message, scope):
            ranges = self.store_messages(bytes(12), message)
            owner = build_owner_index(self.receiver, *ranges, NO_LOCAL_GRADIENTS, scope)
            check_row_keys(owner.row_keys, self.receiver.owned_shards["row_count"])

        return self.arena.memory[start:stop], parse_requests

    def create_relayed_requests_case(self):
        plan = build_plan(self.receiver.store.layouts, 4, 4, 2, {"scheme": "pooled"})
        tables = tuple(replace(table, route="grid") for table in plan.tables)
        plan, layouts = replace(plan, tables=tables), self.receiver.store.layouts
        relay, sender = (self.create_routing(layouts, plan, host) for host in (0, 2))
        builder = RequestBuilder(sender, 8, GrowingBuffer(self.scope), 1)
        index = builder.build_index(self.batch, True, NO_QUERIES, self.scope)
        owners = [self.create_routing(layouts, plan, host) for host in (0, 1)]

        def parse_relayed_requests(message, scope):
            offsets, lengths = np.array(self.store_messages(bytes(12), message))[:, [0, 1, 0, 0]]
            ranges = build_relay_index(relay.relay, 1, offsets, lengths, scope).message_ranges
            for owner, (start, stop) in zip(owners, ranges, strict=False):
                messages = np.full((owner.channel_count, 2), (offsets[0], 12))
                messages[4] = start, stop - start
                try:
                    build_owner_index(owner, *messages.T.copy(), NO_LOCAL_GRADIENTS, scope)
                except PeerError as error:
                    raise AssertionError("the relay sent an invalid message") from error

        return self.arena.memory[slice(*index.message_ranges[4])], parse_relayed_requests

    def create_vectors_case(self):
        headers = np.array([0, 1, 24 | 500 << 6, 52 | 480 << 6, 63 | 2 << 6], np.uint16)

        def get_read_bytes(header):
            """Return the bytes that decoding 16 values reads."""
            return {0: 64, 1: 128, 63: 128 * (header >> 6)}.get(
                header & 63, 2 * max(header & 63, 24)
            )

        def parse_vectors(message, scope):
            offsets, lengths = self.store_messages(b"", message)
            widths, references = np.full(5, 16, np.int16), np.full(5, -1)
            is_valid = locate_vectors(
                self.arena.address, offsets[1], lengths[1], widths, references, True
            )
            check_message(-1 if is_valid and references.min() >= 0 else 1, 2, "vectors")
            for reference in references.tolist():
                last_offset = self.guard_offset - get_read_bytes(reference & HEADER_MASK)
                assert offsets[1] <= reference >> HEADER_BITS <= last_offset

        return bytes(headers) + bytes(sum(map(get_read_bytes, headers.tolist()))), parse_vectors

    def create_replicas_case(self):
        def parse_replicas(message, scope):
            padded = np.full((3, len(self.receiver.replicas)), 7, np.float32)
            address = self.arena.address + self.store_messages(b"", message)[0][1]
            running = self.receiver.running_checksum.ctypes.data
            is_valid = install_replica_message(0, address, len(message), running, padded[1])
            assert (padded[::2] == 7).all()
            check_message(-1 if is_valid else 1, 2, "replica rows")

        sources, copies, _ = list_all_copies(self.sender, self.scope)
        message = self.scope.create_array(np.uint8, get_replica_message_size(copies))
        write_replica_message(self.arena.address, sources, copies, self.arena.get_offset(message))
        return message, parse_replicas

    def create_differences_case(self):
        replicas = self.receiver.replicas

        def parse_differences(message, scope):
            address = self.arena.address + self.store_messages(b"", message)[0][1]
            byte_count = get_decoded_size(address, len(message), len(replicas))
            check_message(-1 if byte_count >= 0 else 1, 2, "replica rows")
            padded = np.full((3, byte_count), 7, np.uint8)
            read_differences(address, replicas, padded[1].ctypes.data)
            assert (padded[::2] == 7).all()

        sources, copies, _ = list_all_copies(self.sender, self.scope)
        message = np.empty(get_difference_capacity(copies), np.uint8)
        rows = (self.arena.address, sources, copies, replicas)
        return message[: write_differences(*rows, message.ctypes.data)], parse_differences

    def create_block_sums_case(self):
        layout, shards = BlockSumLayout(self.receiver), self.receiver.owned_shards
        groups = RowGroups(np.arange(10, dtype=np.int32), None, np.full(len(shards), 5))
        block_counts = -(-shards["column_count"] // 32) * shards["needs_block_sums"]
        output = np.zeros(5 * block_counts.sum(), np.float32)

        def parse_block_sums(message, scope):
            received = Ranges(*self.store_messages(b"", message))
            with np.errstate(all="ignore"):
                assert len(layout.add_block_sums(output, received, groups, scope)) == 10

        return output, parse_block_sums

    def create_metrics_case(self):
        metrics = MetricAccumulator(["label"])
        metrics.add(self.batch.labels - 0.5, self.batch.labels, self.batch.sample_weights)

        def parse_metrics(message, scope):
            metrics.merge(zlib.compress(message))

        return zlib.decompress(metrics.encode()), parse_metrics


def count_rejections(fixture, name):
    message, parse_message = getattr(fixture, f"create_{name}_case")()
    message, rng, rejection_count = bytes(message), np.random.default_rng(0), 0
    parse_message(message, fixture.scope)
    for _ in range(MUTATION_COUNT):
        with Scope(fixture.arena) as scope:
            try:
                parse_message(mutate_message(rng, message), scope)
            except PeerError as error:
                assert error.host_index in (1, None)
                rejection_count += 1
    return rejection_count


if __name__ == "__main__":
    fixture = ParserFixture(sys.argv[1])
    print(json.dumps({name: count_rejections(fixture, name) for name in sys.argv[2:]}))
