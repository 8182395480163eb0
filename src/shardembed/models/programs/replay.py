"""Replays a recorded list of kernel calls, without Python between them. Does not import torch.

A *tape* is a list of pairs, each an index into a table of bases and a number to add to that base.
A call has a pair with its operation and its argument count, and then one for each argument.
"""

from typing import Any

import numpy as np
from llvmlite import ir
from numba.core import types
from numba.extending import overload
from numpy.typing import NDArray

from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import INT32, Lowering, intrinsic
from shardembed.models.kernels.tiles import INT64
from shardembed.models.products.blocks import multiply_bfloat16, multiply_float32
from shardembed.models.programs.transfers import transfer_group

# A larger operation is the address of a program's kernel.
MULTIPLY, TRANSFER = range(2)


@intrinsic
def call_kernel(typing_context: Any, function: Any, arguments: Any) -> Lowering:
    def generate(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        pointer = builder.inttoptr(values[0], ir.FunctionType(INT32, [INT64]).as_pointer())
        return builder.call(pointer, values[1:])

    return types.int32(types.int64, types.int64), generate


def multiply(word: Any, *addresses: Any) -> None:
    """Call the product kernel for the type of `word`. A CPU may be unable to compile the other."""


@overload(multiply)
def select_product_kernel(word: Any, *addresses: Any) -> Any:
    function = multiply_float32 if word == types.float32 else multiply_bfloat16

    def call_function(word: Any, *addresses: Any) -> None:
        function(*addresses)

    return call_function


@inline_kernel
def run_calls(word: Any, tape: NDArray[np.int64], bases: NDArray[np.int64]) -> int:
    start, status, words = 0, 0, np.empty(len(tape), np.int64)
    while start < len(tape) and not status:
        operation, count = tape[start]
        for index in range(count):
            words[index] = bases[tape[start + 1 + index, 0]] + tape[start + 1 + index, 1]
        if operation == MULTIPLY:
            multiply(word, words[0], words[1], words[2], words[3], words[4], words[5])
        elif operation == TRANSFER:
            transfer_group(simd.get_address(words))
        else:
            status = call_kernel(operation, simd.get_address(words))
        start += 1 + count
    return status


@kernel
def replay_float32(tape: NDArray[np.int64], bases: NDArray[np.int64]) -> int:
    """Return the status of the first kernel that fails, or 0."""
    return run_calls(np.float32(0), tape, bases)


@kernel
def replay_bfloat16(tape: NDArray[np.int64], bases: NDArray[np.int64]) -> int:
    return run_calls(np.uint32(0), tape, bases)


REPLAY_KERNELS = {"float32": replay_float32, "bfloat16": replay_bfloat16}
