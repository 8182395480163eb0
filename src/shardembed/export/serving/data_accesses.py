"""Replaces `tensor.data`, which `torch.export` cannot record, by operators with its effect."""

from collections.abc import Sequence
from typing import Any

from torch import Tensor
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_map_only

from shardembed.models.graphs.recorder import get_call_names


class DataAccessMode(TorchFunctionMode):
    """After `tensor.data = value`, each call receives `value` instead of `tensor`."""

    def __init__(self) -> None:
        super().__init__()
        # By ID, each assigned tensor, which keeps the ID unique, and its value.
        self._assignments: dict[int, tuple[Tensor, Tensor]] = {}

    def __torch_function__(
        self, function: Any, types: object, args: Sequence[Any] = (), kwargs: Any = None
    ) -> Any:
        names = get_call_names(function)
        if names == ("__set__", "data"):
            self._assignments[id(args[0])] = args[0], self._get_value(args[1]).detach()
            return None
        if self._assignments:
            args, kwargs = tree_map_only(Tensor, self._get_value, (args, kwargs))
        if names == ("__get__", "data"):
            return args[0].detach()
        return function(*args, **(kwargs or {}))

    def _get_value(self, tensor: Tensor) -> Tensor:
        return self._assignments.get(id(tensor), (tensor, tensor))[1]
