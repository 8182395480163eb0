"""Copies a group's samples and tokens between a micro-batch's tensor and the group's own."""

from typing import Any

import numpy as np
from numba.core import cgutils, types

from shardembed.jit.addresses import load_word, view_memory
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import POINTER, Lowering, intrinsic
from shardembed.models.programs.records import SAMPLES, TOKENS

GATHER, SCATTER, ADD_FLOAT32, ADD_FLOAT64, ADD_INT64 = range(5)


@intrinsic
def copy_bytes(typing_context: Any, target: Any, source: Any, byte_count: Any) -> Lowering:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        target, source = (builder.inttoptr(each, POINTER) for each in arguments[:2])
        cgutils.raw_memcpy(builder, target, source, arguments[2], 1)

    return types.void(types.int64, types.int64, types.int64), generate


@inline_kernel
def add_values(target: int, source: int, count: int, dtype: Any) -> None:
    totals, values = view_memory(target, count, dtype), view_memory(source, count, dtype)
    for index in range(count):
        totals[index] += values[index]


@inline_kernel
def transfer_run(mode: int, whole: int, part: int, byte_count: int) -> int:
    """Return the end of the run in `part`."""
    if mode == GATHER:
        copy_bytes(part, whole, byte_count)
    elif mode == SCATTER:
        copy_bytes(whole, part, byte_count)
    elif mode == ADD_FLOAT32:
        add_values(whole, part, byte_count // 4, np.float32)
    elif mode == ADD_FLOAT64:
        add_values(whole, part, byte_count // 8, np.float64)
    else:
        add_values(whole, part, byte_count // 8, np.int64)
    return part + byte_count


@kernel
def transfer_group(arguments: int) -> None:
    """`arguments` is the address of the words that this unpacks, and then of each `Factor`.

    The last factor is one of bytes.
    """
    mode, whole, part, indices, sample_count, token_count, factor_count = view_memory(
        arguments, 7, np.int64
    )
    factors = view_memory(arguments + 56, (factor_count, 4), np.int64)
    run_bytes, factor_count = factors[-1, 1], factor_count - 1
    kept_bytes, trailing_bytes = run_bytes, 0
    if factor_count and factors[factor_count - 1, 0] == TOKENS:
        factor_count -= 1
        _, size, leading_count, trailing_count = factors[factor_count]
        kept_bytes, trailing_bytes = (
            (leading_count + token_count) * run_bytes,
            trailing_count * run_bytes,
        )
        run_bytes *= size
    runs = np.zeros(1, np.int64)
    for kind, size, leading_count, trailing_count in factors[:factor_count]:
        kept_count = leading_count + token_count if kind == TOKENS else size
        count = sample_count if kind == SAMPLES else kept_count + trailing_count
        previous, runs = runs, np.empty(len(runs) * count, np.int64)
        for index in range(count):
            position = index if index < kept_count else index + size - count
            position = load_word(indices + 8 * index) if kind == SAMPLES else position
            for outer in range(len(previous)):
                runs[outer * count + index] = previous[outer] * size + position
    for run in runs:
        part = transfer_run(mode, whole + run * run_bytes, part, kept_bytes)
        if trailing_bytes:
            start = whole + (run + 1) * run_bytes - trailing_bytes
            part = transfer_run(mode, start, part, trailing_bytes)
