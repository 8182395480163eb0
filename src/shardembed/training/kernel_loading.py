"""Compiles or loads the kernels of a step before training, so that no timeout covers the delay."""

import msgspec
import numpy as np
from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.config.tables import build_table_layouts
from shardembed.data.batch import create_empty_batch, slice_batch
from shardembed.exchange import dense_norm, replicas, sums
from shardembed.exchange.owner import build_owner_index, take_early_replies
from shardembed.exchange.relocation.location_table import RowDirectory
from shardembed.exchange.relocation.moves import list_queries, read_locations
from shardembed.exchange.replica_kernels import install_replica_messages
from shardembed.exchange.requester import RequestBuilder
from shardembed.exchange.routing import Routing
from shardembed.numerics import clipping, optimizers
from shardembed.numerics.gradients import build_feature_arrays, round_vector_gradients
from shardembed.storage.plan import Plan, TablePlan
from shardembed.storage.shards import ShardStore
from shardembed.system.arena import Arena, GrowingBuffer, Scope
from shardembed.workers import task_queue

MINIMAL_JOB = msgspec.convert(
    {"data": {"train": ""}, "tables": [{"name": "a", "num_embeddings": 1, "embedding_dim": 1}]}, Job
)
NO_INTEGERS, NO_FLOATS = np.empty(0, np.int64), np.empty(0, np.float32)
NO_HEADERS, NO_RULES = np.empty(0, np.uint16), np.empty(0, optimizers.UPDATE_RULE)
NO_SUMS = sums.SumList(
    np.zeros(1, np.int32), NO_INTEGERS, np.empty(0, np.int16), np.zeros(1, np.int64)
)


def load_task_kernels() -> None:
    """Call each kernel of a worker without any work."""
    slots = np.zeros((1, task_queue.SLOT_WORDS), np.int64)
    task_queue.claim_task(slots)
    task_queue.finish_task(slots, 0)
    work = (0, 0, NO_SUMS, NO_INTEGERS, 0, 0)
    sums.write_sums(*work, 1, 0, 0)
    sums.encode_sums(*work, 1, 0, NO_HEADERS, 0, True)
    sums.update_rows(*work, 1, 0, NO_RULES, (1.0, 1.0), NO_FLOATS)
    sums.write_block_squares(*work, 1, 0, 1.0, NO_FLOATS, NO_INTEGERS)
    dense_norm.write_dense_squares(*work, 1, 0, NO_RULES, np.empty((1, 0), np.int64))
    batch = slice_batch(create_empty_batch(MINIMAL_JOB), 0, 0)
    round_vector_gradients(
        NO_FLOATS, batch.offsets, 0, build_feature_arrays(MINIMAL_JOB), 0, NO_FLOATS
    )


def load_index_kernels(arena: Arena) -> None:
    """Call each kernel of the agent, by indexing one sample without IDs."""
    store = ShardStore(arena, build_table_layouts(MINIMAL_JOB, 1))
    tables = tuple(
        TablePlan(position_boundaries=(0, 1), column_boundaries=(0, layout.width), hosts=(0,))
        for layout in store.layouts
    )
    tables = (replace(tables[0], is_relocated=True), replace(tables[1], is_replicated=True))
    plan = Plan(host_count=2, tables=tables, guest_row_count=1)
    store.apply_plan(plan, 0)
    batch = create_empty_batch(MINIMAL_JOB)
    batch = batch._replace(labels=np.zeros((1, 1), np.float32), offsets=np.zeros(2, np.int32))
    with Scope(arena) as scope:
        scope.adopt(arena.get_offset(local.weights) for local in store.shards)
        routing = Routing(MINIMAL_JOB, plan, 0, store, scope)
        builder = RequestBuilder(routing, 1, GrowingBuffer(scope), np.zeros(1, np.int64), 1)
        queries, no_messages = list_queries(routing, batch, scope), np.zeros(2, np.int64)
        messages, bounds = RowDirectory(routing, scope).plan_step(
            no_messages, no_messages, 1, scope
        )
        offsets = np.full(2, arena.get_offset(messages))
        read_locations(routing, queries, offsets, 4 * np.diff(bounds), scope)
        requester = builder.build_index(batch, True, queries, scope)
        starts, stops = requester.message_ranges.T.copy()
        owner = build_owner_index(routing, starts, stops - starts, requester.local_gradients, scope)
        take_early_replies(routing, owner, owner.row_keys, scope)
        copy_list = replicas.list_all_copies(routing, scope)
        replicas.write_replica_message(copy_list, scope)
        replicas.compute_checksums(routing, copy_list)
    install_replica_messages(0, NO_INTEGERS, NO_INTEGERS, NO_FLOATS, routing.running_checksum)
    sums.list_segments(NO_SUMS, NO_SUMS.targets, 0, NO_HEADERS)
    sums.locate_vectors(0, NO_INTEGERS, NO_INTEGERS, NO_INTEGERS, NO_SUMS.widths, NO_INTEGERS)
    task_queue.add_batch(np.zeros(task_queue.SLOT_WORDS, np.int64), 0, 0, 0, 0, 0)
    optimizers.set_step_sizes(NO_RULES, 0, 0)
    clipping.compute_clipped_divisor(np.zeros(clipping.LIMB_COUNT, np.int64), 1, 1.0)
