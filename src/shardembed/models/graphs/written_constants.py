"""Finds the initial values that matter in a constant to which a pass writes.

`torch.FloatTensor(values).clamp_(0)` reads them. A scratch tensor is overwritten first, and its
initial values, as of `torch.empty`, may differ in each process.
"""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import torch
from torch import Tensor

from shardembed.models.execution.random_draws import bind_arguments
from shardembed.models.operator_log import get_storage_key, list_tensors

# These replace every element of `self` without reading it.
OVERWRITING_NAMES = frozenset(
    "copy_ fill_ zero_ bernoulli_ cauchy_ exponential_ geometric_ log_normal_ normal_ random_ "  # noqa: SIM905
    "uniform_".split()
)


class Access(NamedTuple):
    view: Tensor
    is_read: bool


def reads_only_metadata(function: Any) -> bool:
    """Return whether an ATen operator ignores the values of its first argument."""
    name = function.overloadpacket.__name__
    return name.startswith(("new_", "sym_")) or name.endswith("_like")


def select_elements(flags: Tensor, view: Tensor) -> Tensor:
    """`flags` has one element for each byte of the storage of `view`."""
    size = view.element_size()
    strides = [size * stride for stride in view.stride()]
    return flags.as_strided(view.shape, strides, size * view.storage_offset())


class AccessLog:
    def __init__(self) -> None:
        self._accesses: dict[int, list[Access]] = {}  # By storage key.

    def add_constant(self, tensor: Tensor) -> None:
        self._accesses.setdefault(get_storage_key(tensor), [])

    def add_operator(self, function: Any, args: Sequence[Any], kwargs: Mapping[str, Any]) -> None:
        keys = map(get_storage_key, list_tensors((args, kwargs)))
        if function.is_view or self._accesses.keys().isdisjoint(keys):
            return
        values, accesses = bind_arguments(function, args, kwargs), []
        for argument in function._schema.arguments[reads_only_metadata(function) :]:
            is_replaced = argument.is_out or (
                argument.name == "self" and function.overloadpacket.__name__ in OVERWRITING_NAMES
            )
            accesses += [Access(x, not is_replaced) for x in list_tensors(values[argument.name])]
        for access in sorted(accesses, key=lambda each: not each.is_read):
            self._accesses.get(get_storage_key(access.view), []).append(access)

    def select_read_values(self, constant: Tensor, initial_values: Tensor) -> list[Tensor]:
        """Return nothing for a scratch tensor, or else the values with 0 for overwritten ones.

        An element that this pass does not access counts, since a longer sequence may read it.
        """
        is_read = torch.zeros(constant.untyped_storage().nbytes(), dtype=torch.bool)
        is_replaced = is_read.clone()
        for view, reads in self._accesses[get_storage_key(constant)]:
            own, other = (is_read, is_replaced) if reads else (is_replaced, is_read)
            select_elements(own, view).masked_fill_(~select_elements(other, view), True)
        if not select_elements(is_read, constant).any():
            return []
        return [initial_values.masked_fill(select_elements(is_replaced, constant), 0)]
