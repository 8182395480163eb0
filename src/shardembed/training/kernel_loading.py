"""Compiles or loads the kernels of a step before training, so that no timeout covers the delay."""

import msgspec
import numpy as np
from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.config.tables import build_table_layouts
from shardembed.data.batch import create_empty_batch, slice_batch
from shardembed.data.loading.sample_loader import HostShare
from shardembed.data.loading.sample_messages import SampleCodec
from shardembed.engine.worker import load_engine_kernels
from shardembed.exchange import replica_tasks, row_tasks, run_sums, vector_tasks
from shardembed.exchange.block_sums import BlockSumLayout
from shardembed.exchange.dense import frames
from shardembed.exchange.dense.norm import sum_owned_squares
from shardembed.exchange.late_updates import divide_updates, select_split_updates
from shardembed.exchange.owner import build_owner_index, take_early_replies
from shardembed.exchange.relay import build_relay_index
from shardembed.exchange.relay_routing import RelayRouting
from shardembed.exchange.relocation.location_table import RowLocationTable
from shardembed.exchange.relocation.moves import list_queries, read_locations
from shardembed.exchange.replicas import are_replicas_intact, compute_checksums, list_all_copies
from shardembed.exchange.requester import RequestBuilder
from shardembed.exchange.routing import Routing
from shardembed.exchange.sums.lists import SumList, get_task_range
from shardembed.exchange.sums.outputs import write_sums
from shardembed.exchange.sums.updates import update_rows, write_block_squares
from shardembed.jit.compilation import load_kernel
from shardembed.numerics import clipping, optimizers
from shardembed.numerics.dense_sums import Accumulator
from shardembed.numerics.gradients import build_feature_arrays, round_vector_gradients
from shardembed.storage.plan import Plan, TablePlan
from shardembed.storage.pre_images import load_pre_image_kernels
from shardembed.storage.shards import ShardStore
from shardembed.system.addresses import Address
from shardembed.system.arena import Arena, GrowingBuffer, Scope

MINIMAL_JOB = msgspec.convert(
    {"data": {"train": ""}, "tables": [{"name": "a", "num_embeddings": 1, "embedding_dim": 1}]}, Job
)
NO_INTEGERS, NO_FLOATS = np.empty(0, np.int64), np.empty(0, np.float32)
NO_RULES = np.empty(0, optimizers.UPDATE_RULE)
NO_SUMS = SumList(np.zeros(1, np.int32), NO_INTEGERS, np.empty(0, np.int16), NO_INTEGERS)
TASK_KERNELS = (
    *(vector_tasks.send_vectors, vector_tasks.count_send_tasks),
    *(vector_tasks.receive_vectors, vector_tasks.count_single_task),
    *(vector_tasks.choose_part, vector_tasks.count_part_choices),
    *(frames.send_dense_sums, frames.count_dense_send_tasks),
    *(row_tasks.update_row_group, row_tasks.install_row_group, row_tasks.count_row_tasks),
    run_sums.sum_run_gradients,
    *(row_tasks.report_failure, row_tasks.count_failures),
    *(replica_tasks.publish_replicas, replica_tasks.count_publish_tasks),
    *(replica_tasks.install_replicas, replica_tasks.count_install_tasks),
)


def create_minimal_routing() -> tuple[Routing, Scope]:
    """Return the routing of two hosts with one relocated row, and a scope of its private arena."""
    scope = Scope(Arena())
    store = ShardStore(scope.arena, build_table_layouts(MINIMAL_JOB, 1))
    tables = tuple(
        TablePlan(position_boundaries=(0, 1), column_boundaries=(0, layout.width), hosts=(0,))
        for layout in store.layouts
    )
    tables = (replace(tables[0], is_relocated=True), replace(tables[1], is_replicated=True))
    plan = Plan(host_count=2, tables=tables, relocation_pool_row_count=1)
    store.assign_shards(plan, 0)
    return Routing(MINIMAL_JOB, plan, 0, store, scope), scope


def load_agent_kernels() -> None:
    routing, scope = create_minimal_routing()
    routing.store.apply_plan(routing.plan, 0)
    compute_checksums(routing, list_all_copies(routing, scope))
    are_replicas_intact(routing)
    load_pre_image_kernels()


def load_index_kernels() -> None:
    """Decode and index one sample without IDs."""
    (routing, scope), codec = create_minimal_routing(), SampleCodec(MINIMAL_JOB)
    batch = create_empty_batch(MINIMAL_JOB)._replace(
        labels=np.zeros((1, 1), np.float32),
        sample_weights=np.ones(1, np.float32),
        dense=np.zeros((1, 0), np.float32),
        offsets=np.zeros(2, np.int32),
    )
    share, content = (
        HostShare(0, 1, np.zeros(1, np.int64)),
        codec.encode_sample_range(batch, 0, 1, 0),
    )
    batch = share.assemble_batch(codec, [content], scope.create_array)
    builder = RequestBuilder(routing, 1, GrowingBuffer(scope), 1)
    queries, no_messages = list_queries(routing, batch, scope), np.zeros(2, np.int64)
    assert routing.slots
    locations = RowLocationTable(routing.slots, scope)
    locations.plan_step(no_messages, no_messages, scope, np.zeros((2, 2), np.int64))
    locations.locate_rows(no_messages, no_messages, scope)
    read_locations(routing, queries, no_messages, no_messages, scope)
    requester = builder.build_index(batch, True, queries, scope)
    starts, stops = requester.message_ranges.T.copy()
    owner = build_owner_index(routing, starts, stops - starts, requester.local_gradients, scope)
    take_early_replies(routing, owner, owner.row_keys, scope)
    divide_updates(select_split_updates(owner), select_split_updates(owner), scope)
    BlockSumLayout(routing).group_rows(select_split_updates(owner), owner.gradients, scope)
    list_all_copies(routing, scope)
    shards = [shard for _, shard in routing.plan.iterate_shards()]
    relay = RelayRouting(routing.plan, 0, shards, routing.routes.shards[: len(shards)], 0)
    build_relay_index(relay, 1, starts[[1, 1]], (stops - starts)[[1, 1]], scope)


def load_worker_kernels() -> None:
    load_engine_kernels()
    load_index_kernels()
    for function in TASK_KERNELS:
        load_kernel(function, 0)
    no_work = (Address(0), 0, NO_SUMS, NO_INTEGERS, 0, 0)
    get_task_range(NO_SUMS.starts, 0, 0, 0, 1)
    write_sums(*no_work, 0, 0)
    load_kernel(update_rows, *no_work, NO_RULES, np.ones(2), NO_FLOATS, 0, 0)
    write_block_squares(*no_work, 1.0, NO_FLOATS, NO_INTEGERS)
    sum_owned_squares(*no_work, NO_RULES, NO_INTEGERS)
    optimizers.set_step_sizes(NO_RULES, 0, 1.0)
    clipping.compute_clipped_divisor(np.zeros(clipping.LIMB_COUNT, np.int64), 1, 1.0)
    batch = slice_batch(create_empty_batch(MINIMAL_JOB), 0, 0)
    round_vector_gradients(NO_FLOATS, batch.offsets, 0, build_feature_arrays(MINIMAL_JOB))
    load_kernel(frames.send_dense_frame, 0, 0, Accumulator(0, 0, 0, 0, 0), 0, 0, True)
