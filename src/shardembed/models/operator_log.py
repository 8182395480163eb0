"""Describes ATen operators with all values that they read, whichever Python object held them."""

from collections.abc import Callable, Mapping, Sequence
from typing import Any

import torch
from torch import Tensor
from torch.utils._pytree import tree_leaves, tree_map


def get_storage_key(tensor: Tensor) -> int:
    return tensor.untyped_storage()._cdata if tensor.layout == torch.strided else id(tensor)


def list_tensors(value: object) -> list[Tensor]:
    return [leaf for leaf in tree_leaves(value) if isinstance(leaf, Tensor)]


class OperatorLog:
    def __init__(self, is_input: Callable[[Tensor], object]) -> None:
        """The values of a tensor that `is_input` are omitted."""
        self._is_input = is_input
        self._lines: list[str] = []
        self._constants: list[Tensor] = []
        # By storage key, its number and a tensor that keeps the key unique.
        self._storages: dict[int, tuple[int, Tensor]] = {}
        self._computed_keys: set[int] = set()

    def call_operator(self, function: Any, args: Sequence[Any], kwargs: Mapping[str, Any]) -> Any:
        self._lines.append(f"{function}{tree_map(self._describe_argument, (args, kwargs))}")
        result = function(*args, **kwargs)
        if not (function.is_view or function._schema.is_mutable):
            for tensor in list_tensors(result):
                self._computed_keys.add(get_storage_key(tensor))
                self._number_storage(tensor)
        return result

    def list_contents(self) -> list[Tensor]:
        """Return the text of the calls as bytes, and the tensors that none of them computed."""
        text = bytearray("\n".join(self._lines).encode())
        return [torch.frombuffer(text, dtype=torch.uint8), *self._constants] if text else []

    def _number_storage(self, tensor: Tensor) -> int:
        return self._storages.setdefault(get_storage_key(tensor), (len(self._storages), tensor))[0]

    def _describe_argument(self, value: object) -> object:
        if isinstance(value, torch.Generator):
            return value.initial_seed()
        if not isinstance(value, Tensor):
            return type(value) if isinstance(value, torch.ScriptObject) else value
        if get_storage_key(value) not in self._computed_keys and not self._is_input(value):
            copy = value.detach().to_dense().clone(memory_format=torch.contiguous_format)
            self._constants.append(copy)
        is_strided = value.layout == torch.strided
        position = (value.storage_offset(), value.stride()) if is_strided else ()
        return self._number_storage(value), value.dtype, tuple(value.shape), position
