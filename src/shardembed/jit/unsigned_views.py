"""Views of one-dimensional arrays whose indices are never negative.

Numba tests each signed index for wraparound, which doubles the instructions of an index kernel.
"""

import operator
from collections.abc import Callable
from typing import Any

from numba import types
from numba.core import cgutils, imputils
from numba.extending import lower_builtin, models, register_model, type_callable

from shardembed.jit.simd import Lowering, intrinsic


class UnsignedViewType(types.Type):
    def __init__(self, dtype: Any) -> None:
        self.dtype, self.ndim = dtype, 1
        super().__init__(f"UnsignedView({dtype})")


register_model(UnsignedViewType)(models.ArrayModel)


@intrinsic
def view_unsigned(typing_context: Any, array: Any) -> Lowering:
    """Return a view of a contiguous array that supports only reading and writing one element."""
    assert (array.ndim, array.layout) == (1, "C")

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return imputils.impl_ret_borrowed(context, builder, signature.return_type, arguments[0])

    return UnsignedViewType(array.dtype)(array), generate


@type_callable(operator.getitem)
def infer_element_type(context: Any) -> Callable[..., Any]:
    return lambda view, index: view.dtype if isinstance(view, UnsignedViewType) else None


@type_callable(operator.setitem)
def infer_assignment_type(context: Any) -> Callable[..., Any]:
    return lambda view, index, value: types.none if isinstance(view, UnsignedViewType) else None


def emit_element_pointer(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    view = context.make_helper(builder, signature.args[0], arguments[0])
    index = context.cast(builder, arguments[1], signature.args[1], types.int64)
    if context.enable_boundscheck:
        cgutils.do_boundscheck(context, builder, index, builder.extract_value(view.shape, 0))
    return builder.gep(view.data, [index])


@lower_builtin(operator.getitem, UnsignedViewType, types.Integer)
def emit_load(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    pointer = emit_element_pointer(context, builder, signature, arguments)
    return context.unpack_value(builder, signature.return_type, pointer)


@lower_builtin(operator.setitem, UnsignedViewType, types.Integer, types.Any)
def emit_store(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
    dtype, pointer = (
        signature.args[0].dtype,
        emit_element_pointer(context, builder, signature, arguments),
    )
    value = context.cast(builder, arguments[2], signature.args[2], dtype)
    context.pack_value(builder, dtype, value, pointer)
