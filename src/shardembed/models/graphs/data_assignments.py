"""Finds the passes in which a copy does not do what `tensor.data = value` does.

The assignment gives `tensor` the storage of `value`, and leaves the old one to its other views.
Graphs have a copy wherever that is equivalent, because the hashes in commits include it.
"""

from collections.abc import Iterable

from torch import Tensor

from shardembed.models.graphs.records import Node, iterate_references
from shardembed.models.operator_log import get_storage_key

METADATA_FUNCTIONS = frozenset({"Tensor.size", "Tensor.dim", "Tensor.numel", "Tensor.nelement"})

TensorNodes = Iterable[tuple[Tensor, int]]


class CopiedAssignments:
    def __init__(self) -> None:
        self.is_exact = True
        self._shared_keys: dict[int, set[int]] = {}  # The storages that would be a single one.
        self._stale_indices: set[int] = set()  # Of the nodes that would have other values.

    def add_assignment(self, target: Tensor, value: Tensor, tensors: TensorNodes) -> None:
        keys = {get_storage_key(target), get_storage_key(value)}
        keys = keys.union(*(self._shared_keys.get(key, ()) for key in keys))
        self._shared_keys |= dict.fromkeys(keys, keys)
        others = ((tensor, index) for tensor, index in tensors if tensor is not target)
        self._mark_stale({get_storage_key(target)}, others)

    def add_write(self, tensor: Tensor, tensors: TensorNodes) -> None:
        if keys := self._shared_keys.get(key := get_storage_key(tensor)):
            self._mark_stale(keys - {key}, tensors)

    def add_constant(self, tensor: Tensor) -> None:
        self.is_exact &= get_storage_key(tensor) not in self._shared_keys

    def add_node(self, node: Node) -> None:
        if self._stale_indices and node.function not in METADATA_FUNCTIONS:
            indices = (each["node"] for each in iterate_references(node))
            self.is_exact &= self._stale_indices.isdisjoint(indices)

    def _mark_stale(self, keys: set[int], tensors: TensorNodes) -> None:
        self._stale_indices.update(index for x, index in tensors if get_storage_key(x) in keys)
