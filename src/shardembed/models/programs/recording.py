"""Runs the function of a subgraph without tensors, to record its calls for one size of group."""

import functools
import math
import types
from collections.abc import Generator, Mapping
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from shardembed.jit.simd import CACHE_LINE_BYTES
from shardembed.models.products.layouts import get_layout
from shardembed.models.programs import transfers
from shardembed.models.programs.records import STATIC, Stage, Transfer
from shardembed.models.programs.replay import MULTIPLY, TRANSFER

# The bases of a tape. The micro-batch's tensors follow: each stage's inputs, then its results.
ZERO, PRODUCT_SCRATCH, TEMPORARY, SAVED, INDICES, FIRST_TENSOR = range(6)
DTYPE_NAMES = ("float32", "float64", "bool", "int64", "int32")
ADDITIONS = {
    "float32": transfers.ADD_FLOAT32,
    "float64": transfers.ADD_FLOAT64,
    "int64": transfers.ADD_INT64,
}


class Recording(NamedTuple):
    tapes: list[NDArray[np.int64]]  # By stage.
    # All groups share the memory that a stage frees again, so it stays in the caches.
    temporary_bytes: int
    saved_bytes: int
    layouts: list[Any]  # The tapes have their addresses.


class Allocation:
    def __init__(self, base: int, byte_count: int = 0, start: int = 0) -> None:
        """`start` and `stop` are the indices of the first call that uses it, and after the last."""
        self.base, self.offset, self.start, self.stop = base, 0, start, start
        self.byte_count = byte_count + -byte_count % CACHE_LINE_BYTES


class Buffer(NamedTuple):
    """What the function takes for a tensor."""

    allocation: Allocation
    offset: int  # In bytes.
    item_bytes: int
    shape: tuple[int, ...]
    strides: tuple[int, ...]

    def data_ptr(self) -> "Buffer":
        return self


def reinterpret_buffer(buffer: Buffer, shape: Any, strides: Any, offset: int = 0) -> Buffer:
    offset = buffer.offset + offset * buffer.item_bytes
    return Buffer(buffer.allocation, offset, buffer.item_bytes, shape, strides)


def assign_offsets(allocations: list[Allocation]) -> int:
    """Give each the lowest offset that is free during its calls. Return the bytes of all."""
    live, byte_count = list[Allocation](), 0
    for each in sorted(allocations, key=lambda each: each.start):
        live = sorted((x for x in live if x.stop > each.start), key=lambda x: x.offset)
        for other in live:
            if other.offset < each.offset + each.byte_count:
                each.offset = max(each.offset, other.offset + other.byte_count)
        live.append(each)
        byte_count = max(byte_count, each.offset + each.byte_count)
    return byte_count


class Recorder:
    def __init__(self, sample_count: int, token_count: int) -> None:
        self._sizes = sample_count, token_count
        self._calls: list[tuple[int, list[Any]]] = []
        self._allocations: list[Allocation] = []
        self._layouts: list[Any] = []
        self._tensor_count = 0
        self.received: list[Buffer] = []

    def record_stages(
        self, code: types.CodeType, kernels: Mapping[str, int], stages: list[Stage]
    ) -> Recording:
        """Raise an exception if `code` calls anything but `kernels` and products."""
        names = {name: functools.partial(self._add_call, x) for name, x in kernels.items()} | {
            "torch": types.SimpleNamespace(**{x: getattr(torch, x) for x in DTYPE_NAMES}),
            "math": math,
            "precision": None,
            "multiply": self._multiply,
            "check_status": lambda _: None,
            "empty_strided_cpu": lambda shape, strides, x: self._allocate(
                shape, strides, x.itemsize
            ),
            "reinterpret_tensor": reinterpret_buffer,
        }
        generator: Generator[Any, Any, Any] | None = None
        stops = []
        for stage in stages:
            self.received += [self._receive_input(x, generator is None) for x in stage.inputs]
            if generator is None:
                generator = types.FunctionType(code, names)([*self._sizes, *self.received], [self])
            for buffer, each in zip(next(generator), stage.results, strict=True):
                mode = transfers.SCATTER if each.has_samples else ADDITIONS[each.dtype]
                self._transfer(mode, self._create_tensor(), buffer, each)
            stops.append(len(self._calls))
        return self._finish_recording(stops)

    def _finish_recording(self, stops: list[int]) -> Recording:
        used = [each for each in self._allocations if each.stop]
        for each in used:
            each.base = SAVED if any(each.start < stop < each.stop for stop in stops) else TEMPORARY
        temporary_bytes, saved_bytes = (
            assign_offsets([x for x in used if x.base == base]) for base in (TEMPORARY, SAVED)
        )
        tapes = []
        for start, stop in zip([0, *stops], stops, strict=False):
            pairs: list[tuple[int, int]] = []
            for operation, arguments in self._calls[start:stop]:
                pairs.append((operation, len(arguments)))
                pairs += (
                    (x.allocation.base, x.allocation.offset + x.offset)
                    if type(x) is Buffer
                    else (ZERO, x)
                    for x in arguments
                )
            tapes.append(np.array(pairs, np.int64).reshape(-1, 2))
        return Recording(tapes, temporary_bytes, saved_bytes, self._layouts)

    def _add_call(self, operation: int, *arguments: Any) -> None:
        for each in arguments:
            if type(each) is Buffer:
                allocation = each.allocation
                allocation.start = allocation.start if allocation.stop else len(self._calls)
                allocation.stop = len(self._calls) + 1
            elif type(each) is not int:
                raise TypeError(f"a tape cannot pass {each!r}")
        self._calls.append((operation, list(arguments)))

    def _allocate(self, shape: Any, strides: Any, item_bytes: int) -> Buffer:
        count = 1 + sum((size - 1) * stride for size, stride in zip(shape, strides, strict=True))
        self._allocations.append(Allocation(TEMPORARY, count * item_bytes))
        return Buffer(self._allocations[-1], 0, item_bytes, shape, strides)

    def _create_tensor(self) -> Allocation:
        self._tensor_count += 1
        return Allocation(FIRST_TENSOR + self._tensor_count - 1)

    def _receive_input(self, transfer: Transfer, is_argument: bool) -> Buffer:
        """The function may overwrite the inputs that are not its arguments."""
        shape, tensor = transfer.get_group_shape(*self._sizes), self._create_tensor()
        strides = tuple(math.prod(shape[index + 1 :]) for index in range(len(shape)))
        item_bytes = np.dtype(transfer.dtype).itemsize
        if is_argument and transfer.is_shared:
            return Buffer(tensor, 0, item_bytes, shape, strides)
        buffer = self._allocate(shape, strides, item_bytes)
        self._transfer(transfers.GATHER, tensor, buffer, transfer)
        return buffer

    def _transfer(self, mode: int, tensor: Allocation, buffer: Buffer, transfer: Transfer) -> None:
        factors, byte_count = list(transfer.factors), buffer.item_bytes
        while factors and factors[-1].kind == STATIC:
            byte_count *= factors.pop().size
        whole, indices = (Buffer(each, 0, 1, (), ()) for each in (tensor, Allocation(INDICES)))
        words = [word for each in (*factors, (STATIC, byte_count, 0, 0)) for word in each]
        self._add_call(
            TRANSFER, mode, whole, buffer, indices, *self._sizes, len(factors) + 1, *words
        )

    def _multiply(
        self, left: Buffer, right: Buffer, bias: Buffer | None, precision: None
    ) -> Buffer:
        layout = get_layout(left.shape, left.strides, right.shape, right.strides)
        if not layout.address or (bias and (bias.shape, bias.strides) != (right.shape[-1:], (1,))):
            raise ValueError("an operand of a product has no stride of 1")
        self._layouts.append(layout)
        output = self._allocate(layout.output_shape, layout.output_strides, 4)
        scratch = Buffer(Allocation(PRODUCT_SCRATCH), 0, 1, (), ())
        self._add_call(MULTIPLY, layout.address, left, right, bias or 0, output, scratch)
        return output
