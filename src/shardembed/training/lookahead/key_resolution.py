"""The nodes that replace the keys of dynamic tables by rows, and reset the rows that are freed.

Everything after `KeyNodes.batch` sees row indices. See journal/design/dynamic-tables.md.
"""

from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.data.batch import SampleBatch
from shardembed.engine.graph import Node
from shardembed.engine.task import Task
from shardembed.exchange.graph import ExchangeGraph
from shardembed.exchange.keys import manager, queries, resets
from shardembed.exchange.keys.routes import build_key_routes
from shardembed.exchange.owner import check_message
from shardembed.exchange.request_lists import ExtraRows, RowQueries
from shardembed.faults import reach_fault_point
from shardembed.numerics.key_directory.undo_log import Writer
from shardembed.training import priorities
from shardembed.training.samples import StepInput

TASK_RESET_COUNT = 2**11


class Resolution(NamedTuple):
    queries: manager.ReceivedQueries
    freed_ranges: NDArray[np.int64]  # Each task's arena offset and count of freed rows.


def list_messages(task: Task, node: Node) -> list[NDArray[np.uint8]]:
    ranges = zip(*(each.tolist() for each in task.get_messages(node)), strict=True)
    return [task.arena.get_array(offset, np.uint8, length) for offset, length in ranges]


class KeyNodes:
    """Training changes the live directory. With `clock_offset` None, the stored one is only read.

    `batch` overwrites the result of `samples`. `freed` has the rows that this manager has freed.
    """

    def __init__(
        self,
        graph: ExchangeGraph,
        job: Job,
        step_input: Node[StepInput],
        samples: Node[SampleBatch],
        clock_offset: int | None,
        frozen_step_counts: tuple[int, ...],
    ) -> None:
        self._job, self._input, self._samples = job, step_input, samples
        self._routing, self._clock_offset = graph.routing, clock_offset
        assert graph.routing.store.keys
        self._store = graph.routing.store.keys
        self.routes = build_key_routes(job, graph.routing, frozen_step_counts)
        self._managed = manager.list_managed_buckets(graph.routing, clock_offset is not None)
        self.frees_rows = clock_offset is not None and any(
            table.dynamic
            and not table.frozen
            and (table.eviction_policy == "lru" or table.ttl_steps)
            for table in job.tables
        )
        priority, messages = priorities.KEYS.task, graph.expect_all_hosts(priorities.KEYS.frame)
        self._queries = graph.add_node("query_keys", [samples], self._query_keys, priority=priority)
        self._received = graph.add_node(
            "receive_keys", [samples], self._receive_keys, messages=messages
        )
        self._resolved = graph.add_node(
            "resolve_keys", [self._received], self._resolve_keys, priority=priority, task_count=0
        )
        self._resolved.add_dependencies(self._resolved.get_earlier())
        self.freed = graph.add_node("send_ways", [self._resolved], self._send_ways)
        inputs = [self._queries, self.freed]
        self.batch = graph.add_node(
            "replace_keys", inputs, self._replace_keys, priority=priority, messages=messages
        )

    def _get_clock(self, task: Task) -> int:
        offset = self._clock_offset
        return 0 if offset is None else offset + task.get_result(self._input).step + 1

    def _query_keys(self, task: Task) -> queries.KeyQueries:
        routing, batch = self._routing, task.get_result(self._samples)
        result = queries.list_key_queries(
            routing.routes, self.routes, routing.host_count, batch, task.scope
        )
        task.scatter_array(self._received, result.messages, result.message_starts)
        return result

    def _receive_keys(self, task: Task) -> Resolution:
        received = manager.receive_queries(
            self.routes, *task.get_messages(self._received), task.scope
        )
        if clock := self._get_clock(task):
            self._store.begin_step(clock)
        task_count = len(received.task_segments) - 1
        task.add_tasks(self._resolved, task_count)
        return Resolution(received, task.scope.create_array(np.int64, task_count, 2))

    def _resolve_keys(self, task: Task) -> None:
        routing, clock = self._routing, self._get_clock(task)
        received, freed_ranges = task.get_result(self._received)
        writer = self._store.create_writer(clock, task.scope) if clock else Writer(0)
        routes = (routing.routes, self.routes, self._managed)
        invalid_host, rows = manager.answer_queries(
            task.arena.address, *routes, writer, received, task.index
        )
        check_message(invalid_host, routing.host_count, "key queries")
        freed_ranges[task.index] = task.arena.get_offset(task.scope.copy_array(rows)), len(rows)
        if clock:
            self._store.check_log(clock)
            step = task.get_result(self._input).step
            reach_fault_point("worker.keys_resolved", step=step, host_index=routing.host_index)

    def _send_ways(self, task: Task) -> ExtraRows:
        received, freed_ranges = task.get_result(self._received)
        task.scatter_array(self.batch, received.ways, received.reply_starts)
        parts = [
            task.arena.get_array(start, np.int64, count) for start, count in freed_ranges.tolist()
        ]
        return resets.group_freed_rows(
            np.concatenate(parts), len(self._routing.plan.tables), task.scope
        )

    def _replace_keys(self, task: Task) -> SampleBatch:
        inputs = (
            task.get_result(self._samples),
            task.get_result(self._queries),
            list_messages(task, self.batch),
        )
        return queries.replace_keys(self._job, self._routing.routes, self.routes, *inputs)


class ResetNodes:
    """`received` has the rows that this host resets. `get_queries` has slots after `located`."""

    def __init__(
        self,
        graph: ExchangeGraph,
        keys: KeyNodes,
        step_input: Node[StepInput],
        located: Node,
        get_queries: Callable[[Task], RowQueries],
    ) -> None:
        self._routing, self._keys, self._input = graph.routing, keys, step_input
        self._get_queries = get_queries
        self._initializers = resets.build_initializers(graph.routing.store.layouts)
        priority = priorities.REQUESTS.task
        sent = graph.add_node("send_resets", [located], self._send_resets, priority=priority)
        self.received = graph.add_node(
            "receive_resets",
            [sent],
            self._receive_resets,
            priority=priority,
            messages=graph.expect_all_hosts(priorities.REQUESTS.frame),
        )

    def add_updates(self, graph: ExchangeGraph, rules: NDArray[Any], writable: Node) -> Node:
        """`rules` has one UPDATE_RULE per held shard."""
        self._rules = rules
        self._updated = graph.add_node(
            "reset_rows",
            [self.received, writable],
            self._reset_rows,
            priority=priorities.ROW_UPDATE,
            task_count=0,
        )
        return self._updated

    def _send_resets(self, task: Task) -> None:
        freed, (row_queries, query_keys, *_) = (
            task.get_result(self._keys.freed),
            self._get_queries(task),
        )
        row_queries = row_queries[max(0, len(row_queries) - len(freed.rows)) :]
        arguments = (self._keys.routes, freed, row_queries, query_keys, task.scope)
        task.scatter_array(self.received, *resets.list_resets(self._routing, *arguments))

    def _receive_resets(self, task: Task) -> resets.Resets:
        received = resets.read_resets(self._routing, list_messages(task, self.received), task.scope)
        task.add_tasks(self._updated, -(-len(received.row_keys) // TASK_RESET_COUNT))
        return received

    def _reset_rows(self, task: Task) -> None:
        routing, received = self._routing, task.get_result(self.received)
        start = task.index * TASK_RESET_COUNT
        stop = min(start + TASK_RESET_COUNT, len(received.row_keys))
        shards = (routing.owned_shards, self._rules, self._initializers)
        pre_images = (routing.store.pre_images.offset, task.set_resumable(True))
        resets.reset_rows(task.arena.address, received, start, stop, *shards, *pre_images)
        step = task.get_result(self._input).step
        reach_fault_point("worker.rows_reset", step=step, host_index=routing.host_index)
