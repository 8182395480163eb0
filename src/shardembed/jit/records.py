"""Records and functions that kernels reach by address, as C code reaches them by pointer."""

from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types

from shardembed.jit.simd import Lowering, intrinsic

# In annotations, a value of `view_record`. Only Numba can check its fields.
Record = Any


def define_record(*names: str) -> np.dtype:
    """Return a record type with one int64 field per name."""
    return np.dtype([(name, np.int64) for name in names], align=True)


def build_record(dtype: np.dtype, **fields: float) -> tuple[float, ...]:
    """Return all `fields` of `dtype` in its order, as an element for `np.array(..., dtype)`."""
    names = dtype.names or ()
    if fields.keys() != set(names):
        raise TypeError(f"missing or unknown record fields: {sorted(fields.keys() ^ set(names))}")
    return tuple(fields[name] for name in names)


@intrinsic
def view_record(typing_context: Any, address: Any, dtype: Any) -> Lowering:
    """Return the record at `address`. Assigning a field writes to that memory."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.inttoptr(arguments[0], context.get_value_type(dtype.dtype))

    return dtype.dtype(types.int64, dtype), generate


@intrinsic
def view_element(typing_context: Any, address: Any, index: Any, dtype: Any) -> Lowering:
    """Return record `index` of the array at `address`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        offset = builder.mul(arguments[1], arguments[1].type(dtype.dtype.size))
        pointer_type = context.get_value_type(dtype.dtype)
        return builder.inttoptr(builder.add(arguments[0], offset), pointer_type)

    return dtype.dtype(types.int64, types.int64, dtype), generate


@intrinsic
def locate_record(typing_context: Any, record: Any) -> Lowering:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.ptrtoint(arguments[0], ir.IntType(64))

    return types.int64(record), generate


@intrinsic
def locate_field(typing_context: Any, record: Any, name: Any) -> Any:
    """Return the address of the field whose name is the literal `name`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        address = builder.ptrtoint(arguments[0], ir.IntType(64))
        return builder.add(address, address.type(record.offset(name.literal_value)))

    return (types.int64(record, name), generate) if isinstance(name, types.Literal) else None


@intrinsic
def call_function(typing_context: Any, function: Any, argument: Any) -> Lowering:
    """Call a result of `get_function_address`. An exception makes the call return 0."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        word = arguments[0].type
        pointer = builder.inttoptr(arguments[0], ir.FunctionType(word, [word]).as_pointer())
        return builder.call(pointer, arguments[1:])

    return types.int64(types.int64, types.int64), generate


def get_function_address(function: Callable[[int], int]) -> int:
    """Compile or load a kernel from int64 to int64, and return the address of its code."""
    dispatcher: Any = function
    dispatcher.compile((types.int64,))
    return types.CompileResultWAP(dispatcher.overloads[types.int64,]).__wrapper_address__()
