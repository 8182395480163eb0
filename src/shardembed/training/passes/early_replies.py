"""The nodes that send the replies that the previous step cannot change during that step.

They are background frames, which use a link while it would wait for a model, a summary or an
update. See journal/design/lookahead.md.
"""

import numpy as np

from shardembed.config.job import Job
from shardembed.engine.graph import Node
from shardembed.engine.task import Task
from shardembed.exchange.graph import ExchangeGraph, Transfer, set_vector_lists
from shardembed.exchange.owner import take_early_replies
from shardembed.storage.plan import Plan
from shardembed.system.arena import GrowingBuffer
from shardembed.training import priorities
from shardembed.training.lookahead.indexing import IndexNodes

# Fewer hosts showed no gain.
MIN_EARLY_REPLY_HOST_COUNT = 8


def has_early_replies(job: Job, plan: Plan) -> bool:
    """Resolve `job.plan.early_replies`.

    Relocation already sends such rows early, and nearly every pooled bag has an updated row.
    """
    if job.plan.early_replies != "auto":
        return job.plan.early_replies and plan.host_count > 1
    tables = [table for table in plan.embedding_tables if not table.is_replicated]
    return (
        plan.host_count >= MIN_EARLY_REPLY_HOST_COUNT
        and any(table.scheme == "dedup" for table in tables)
        and all(table.route != "direct" and not table.is_relocated for table in tables)
    )


class EarlyReplyNodes:
    """Both kinds of replies must depend on `split`, which removes the early ones from the list."""

    def __init__(
        self, graph: ExchangeGraph, index: IndexNodes, all_rows_updated: Node, step_ended: Node
    ) -> None:
        self._routing, self._index, self._argument = graph.routing, index, graph.create_argument()
        # The rows that the latest split step updates.
        self._keys, self._key_count = GrowingBuffer(graph.scope), graph.scope.create_zeros(int, 1)
        self.split = graph.add_node(
            "split_replies", [index.indexed], self._split_replies, priority=priorities.OWNER_INDEX
        )
        self.split.add_dependencies(self.split.get_earlier())
        graph.early_arguments[index.replies] = self._argument
        if lists := graph.relay_lists.get(index.replies):
            graph.relay_lists[self._argument] = lists
        self.rounds: list[Transfer] = []
        for round_index in range(graph.routing.round_count):
            arguments = ("early_replies", self._argument, round_index, priorities.EARLY_REPLIES)
            readable = [all_rows_updated.get_earlier(2)]
            self.rounds.append(
                graph.add_round(*arguments, self.split, readable, self.rounds, is_reply=True)
            )
        graph.add_promotion(self.rounds[-1].received, [self.split, step_ended.get_earlier()])

    def _split_replies(self, task: Task) -> None:
        owner = task.get_result(self._index.indexed)
        requester = task.get_result(self._index.requester)
        keys = task.arena.get_array(self._keys.offset, np.int64, self._key_count[0])
        requester.replies.references.fill(0)
        early = take_early_replies(self._routing, owner, keys, task.scope)
        set_vector_lists(task, self._argument, early, requester.replies)
        self._keys.ensure_capacity(owner.row_keys.nbytes)
        self._key_count[0] = len(owner.row_keys)
        task.arena.get_array(self._keys.offset, np.int64, len(owner.row_keys))[:] = owner.row_keys
