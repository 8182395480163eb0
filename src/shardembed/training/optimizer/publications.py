"""The nodes that copy a step's updated dense rows and replicated rows to all hosts."""

from collections.abc import Sequence

import numpy as np

from shardembed.engine.graph import Node
from shardembed.engine.task import Task
from shardembed.exchange.graph import ExchangeGraph, Priorities, set_copy_list
from shardembed.exchange.owner import OwnerIndex
from shardembed.exchange.replicas import list_copies
from shardembed.storage.row_keys import RowKeys
from shardembed.training.priorities import OWNER_INDEX


class PublicationNodes:
    """Each part of the host's dense rows is sent while the next one is updated.

    Replicated embedding rows are in the last part, which then follows `rows_updated`.
    """

    def __init__(
        self,
        graph: ExchangeGraph,
        indexed: Node[OwnerIndex],
        dense_parts: Sequence[tuple[RowKeys, Node]],
        rows_updated: Node,
        writable: Node,
        priorities: Priorities,
    ) -> None:
        self._routing, self._indexed = graph.routing, indexed
        self._keys = {graph.create_argument(): graph.scope.copy_array(k) for k, _ in dense_parts}
        listed = graph.add_node(
            "list_replicated_rows", [indexed], self._list_rows, priority=OWNER_INDEX
        )
        updates = [node for _, node in dense_parts]
        if graph.routing.has_replicated_embeddings:
            updates[-1] = rows_updated
        installs = [
            graph.add_publication(
                argument,
                priorities._replace(frame=priorities.frame + part),
                [updates[part], listed],
                writable,
            )
            for part, argument in enumerate(self._keys)
        ]
        self.installed = graph.add_node("replicas_installed", installs)

    def _list_rows(self, task: Task) -> None:
        for argument, keys in self._keys.items():
            if self._routing.has_replicated_embeddings and argument == max(self._keys):
                keys = np.concatenate([keys, task.get_result(self._indexed).row_keys])
            set_copy_list(task, argument, list_copies(self._routing, RowKeys(keys), task.scope))
