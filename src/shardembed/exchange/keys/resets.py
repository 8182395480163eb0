"""Restores the seeded value of each row that a step frees, as one of that step's updates.

A manager sends each holder pairs of int64: the row key there, and the freed row.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import MAX_EMBEDDING_DIM
from shardembed.config.tables import ROW_KEY_BITS, ROW_MASK, TableLayout
from shardembed.exchange.keys.manager import ROW_ID_BITS
from shardembed.exchange.keys.routes import KeyRoutes
from shardembed.exchange.owner import check_message, check_messages
from shardembed.exchange.request_lists import ExtraRows
from shardembed.exchange.routing import Routing
from shardembed.exchange.routing_kernels import Routes, locate_row
from shardembed.jit import simd
from shardembed.jit.addresses import view_memory
from shardembed.jit.compilation import kernel
from shardembed.jit.indexing import convert_counts_to_starts, increment_count
from shardembed.numerics.optimizers import ROW_PREFETCH_DISTANCE, prefetch_row
from shardembed.numerics.row_format import write_row
from shardembed.numerics.rows import INITIALIZER_CODES, write_initial_rows
from shardembed.storage.pre_image_kernels import begin_row, open_block, resume_rows
from shardembed.storage.row_keys import RowKeys
from shardembed.system.addresses import Address
from shardembed.system.arena import Scope

ROW_ID_MASK = 2**ROW_ID_BITS - 1
INITIALIZER = np.dtype(
    [("key", np.int64), ("code", np.int64), ("scale", np.float64), ("step", np.float64)]
)


class Resets(NamedTuple):
    row_keys: RowKeys
    freed_rows: NDArray[np.int64]


def build_initializers(layouts: tuple[TableLayout, ...]) -> NDArray[Any]:
    records = [
        (
            t.initializer_key,
            INITIALIZER_CODES[t.initializer],
            t.initializer_scale,
            t.seeded_quantization_step,
        )
        for t in layouts
    ]
    return np.array(records, INITIALIZER)


def group_freed_rows(freed_rows: NDArray[np.int64], table_count: int, scope: Scope) -> ExtraRows:
    """`freed_rows` are in the order of their tables."""
    starts = np.searchsorted(freed_rows >> ROW_ID_BITS, np.arange(table_count + 1))
    return ExtraRows(scope.copy_array(starts), scope.copy_array(freed_rows & ROW_ID_MASK))


@kernel
def write_resets(
    routes: Routes,
    key_routes: KeyRoutes,
    freed: ExtraRows,
    row_queries: NDArray[np.int32],
    query_keys: NDArray[np.int64],
    host_starts: NDArray[np.int64],
    records: NDArray[np.int64],
) -> None:
    """Count the records of each host if `records` is empty, and otherwise write them.

    A relocated row is in the slot `query_keys[row_queries[i]]`.
    """
    cursors = host_starts.copy() if len(records) else host_starts
    for table_index in range(len(freed.table_starts) - 1):
        table = routes.tables[table_index]
        for index in range(freed.table_starts[table_index], freed.table_starts[table_index + 1]):
            if table.is_relocated:
                key = query_keys[row_queries[index]]
                first_shard, row = key >> ROW_KEY_BITS, key & ROW_MASK
            else:
                _, first_shard, row = locate_row(table, routes.positions, freed.rows[index])
            for shard in range(first_shard, first_shard + table.column_block_count):
                record = increment_count(cursors, key_routes.shard_hosts[shard])
                if len(records):
                    records[2 * record] = routes.shards[shard].local_index << ROW_KEY_BITS | row
                    records[2 * record + 1] = table_index << ROW_ID_BITS | freed.rows[index]
    if not len(records):
        convert_counts_to_starts(host_starts)


def list_resets(
    routing: Routing,
    key_routes: KeyRoutes,
    freed: ExtraRows,
    row_queries: NDArray[np.int32],
    query_keys: NDArray[np.int64],
    scope: Scope,
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return the messages, and the start of each host's."""
    starts = np.zeros(routing.host_count + 1, np.int64)
    arguments = (routing.routes, key_routes, freed, row_queries, query_keys, starts)
    write_resets(*arguments, np.empty(0, np.int64))
    records = scope.create_array(np.int64, 2 * int(starts[-1]) + 1)
    write_resets(*arguments, records)
    return records, 2 * starts


def read_resets(routing: Routing, messages: list[NDArray[np.uint8]], scope: Scope) -> Resets:
    lengths = np.array([len(message) for message in messages])
    check_messages(lengths % 16 != 0, "row resets")
    keys, freed_rows = scope.copy_array(np.concatenate(messages).view(np.int64).reshape(-1, 2).T)
    shards, row_counts = keys >> ROW_KEY_BITS, np.append(routing.owned_shards["row_count"], 0)
    is_invalid = (keys < 0) | (keys & ROW_MASK >= row_counts.take(shards, mode="clip"))
    is_invalid |= (freed_rows < 0) | (freed_rows >> ROW_ID_BITS >= len(routing.plan.tables))
    if is_invalid.any():
        host = int(np.searchsorted(lengths.cumsum(), 16 * is_invalid.argmax(), "right"))
        check_message(host, len(messages), "row resets")
    return Resets(RowKeys(keys), freed_rows)


@kernel
def reset_rows(
    base: Address,
    resets: Resets,
    start: int,
    stop: int,
    shards: NDArray[Any],
    rules: NDArray[Any],
    initializers: NDArray[Any],
    pre_images: int,
    progress: int,
) -> None:
    """`shards` and `rules` describe the held shards. The last two are those of `update_rows`."""
    keys, row_ids = resets.row_keys, np.empty(1, np.int64)
    seeded = np.empty(MAX_EMBEDDING_DIM, np.float32)
    resumed = resume_rows(base, progress, keys, start, rules)
    block = open_block(base, pre_images, keys, resumed, stop)
    for index in range(resumed, stop):
        next_key = keys[min(index + ROW_PREFETCH_DISTANCE, stop - 1)]
        next_rule = rules[next_key >> ROW_KEY_BITS]
        prefetch_row(base, next_rule, next_key & ROW_MASK, next_rule.column_count)
        rule, row = rules[keys[index] >> ROW_KEY_BITS], keys[index] & ROW_MASK
        width, state_width = np.int64(rule.column_count), np.int64(rule.state_width)
        begin_row(base, progress, block, index - start, rule, row, rule.weight_bytes >> 2)
        weights = seeded[:width].reshape(1, width)
        seed, row_ids[0] = (
            initializers[resets.freed_rows[index] >> ROW_ID_BITS],
            resets.freed_rows[index] & ROW_ID_MASK,
        )
        column_start = shards[keys[index] >> ROW_KEY_BITS].column_start
        write_initial_rows(
            weights, row_ids, column_start, seed.key, seed.code, seed.scale, seed.step
        )
        target = base + rule.weights + row * rule.weight_bytes
        source = simd.get_address(seeded)
        write_row(simd.get_narrow_lanes(), source, target, width, rule.weight_header)
        view_memory(base + rule.state + 4 * row * state_width, state_width, np.float32)[:] = 0
