"""Compiles or loads the kernels of dynamic tables before training."""

import msgspec
import numpy as np

from shardembed.config.job import Job
from shardembed.config.tables import build_table_layouts
from shardembed.data.batch import create_empty_batch, remove_missing_rows
from shardembed.exchange.keys import manager, queries, resets
from shardembed.exchange.keys.routes import build_key_routes
from shardembed.exchange.requester import NO_QUERIES
from shardembed.exchange.routing import Routing
from shardembed.jit.compilation import load_kernel
from shardembed.numerics.optimizers import UPDATE_RULE
from shardembed.storage.plan import Plan, TablePlan
from shardembed.storage.shards import ShardStore
from shardembed.system.arena import Arena, Scope

TABLE = {"name": "a", "num_embeddings": 1, "embedding_dim": 1, "dynamic": True}


def load_key_kernels() -> None:
    """Resolve a step without samples on one host, in a private arena."""
    job, scope = msgspec.convert({"data": {"train": ""}, "tables": [TABLE]}, Job), Scope(Arena())
    store = ShardStore(scope.arena, build_table_layouts(job, 1))
    tables = tuple(
        TablePlan(position_boundaries=(0, t.row_count), column_boundaries=(0, t.width), hosts=(0,))
        for t in store.layouts
    )
    plan = Plan(host_count=1, tables=tables, has_key_table=True)
    store.assign_shards(plan, 0)
    assert store.keys
    routing, batch = Routing(job, plan, 0, store, scope), create_empty_batch(job)
    routes = (routing.routes, key_routes := build_key_routes(job, routing))
    sent = queries.list_key_queries(*routes, 1, batch, scope)
    offsets = np.array([scope.arena.get_offset(sent.messages)])
    received = manager.receive_queries(key_routes, offsets, np.diff(sent.message_starts), scope)
    managed, writer = (
        manager.list_managed_buckets(routing, True),
        store.keys.create_writer(1, scope),
    )
    _, rows = manager.answer_queries(scope.arena.address, *routes, managed, writer, received, 0)
    remove_missing_rows(job, queries.replace_keys(job, *routes, batch, sent, [received.ways]))
    freed = resets.group_freed_rows(rows, len(tables), scope)
    resets.list_resets(routing, key_routes, freed, *NO_QUERIES[:2], scope)
    no_resets = resets.read_resets(routing, [np.empty(0, np.uint8)], scope)
    shards = (
        routing.owned_shards,
        np.empty(0, UPDATE_RULE),
        resets.build_initializers(store.layouts),
    )
    load_kernel(resets.reset_rows, 0, no_resets, 0, 0, *shards, 0, 0)
