"""Calls a kernel by its address, and distinguishes an exception from the result 0."""

from collections.abc import Callable
from typing import Any

from numba import types

from shardembed.jit.simd import Lowering, intrinsic

FAILED_CALL = -1


@intrinsic
def call_checked_function(typing_context: Any, function: Any, argument: Any) -> Lowering:
    """Call a result of `get_checked_address`. An exception makes the call return FAILED_CALL."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        convention, function_types = context.call_conv, (types.int64, (types.int64,))
        pointer_type = convention.get_function_type(*function_types).as_pointer()
        pointer = builder.inttoptr(arguments[0], pointer_type)
        status, result = convention.call_function(builder, pointer, *function_types, arguments[1:])
        return builder.select(status.is_error, result.type(FAILED_CALL), result)

    return types.int64(types.int64, types.int64), generate


def get_checked_address(function: Callable[[int], int]) -> int:
    """Return the address of a loaded kernel from int64 to int64, in Numba's own convention."""
    dispatcher: Any = function
    compiled = dispatcher.overloads[types.int64,]
    assert types.unliteral(compiled.signature.return_type) == types.int64, compiled.signature
    return compiled.library.get_pointer_to_function(compiled.fndesc.llvm_func_name)
