"""Explicit 16-lane vectors for kernels.

LLVM maps each operation to the CPU's instructions without changing its result, so the bits are
the same with AVX-512, AVX2 and NEON. Addresses are int64 and need no alignment. The operators
`+ - * /` apply to floats, and `+ - & | ^ << >>` to integers. The right operand may be a scalar,
which is cast to the lane type. `>>` is arithmetic for signed lanes.
"""

import operator
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import extending
from numba.core import cgutils, types
from numba.extending import lower_builtin, models, register_model, type_callable

LANE_COUNT = 16
CACHE_LINE_BYTES = 64

INT32 = ir.IntType(32)
POINTER = ir.IntType(8).as_pointer()
MASK = ir.VectorType(ir.IntType(1), LANE_COUNT)

# In annotations, a value of a VectorType. Only Numba can check its operations.
Vector = Any
Lowering = tuple[Any, Callable[..., Any]]


def intrinsic(definition: Callable[..., Lowering]) -> Callable[..., Any]:
    """Define an operation that kernels call without the leading `typing_context`."""
    return extending.intrinsic(definition)


class VectorType(types.Type):
    def __init__(self, dtype: Any) -> None:
        self.dtype = dtype
        self.is_float = isinstance(dtype, types.Float)
        self.suffix = f"v{LANE_COUNT}{'f' if self.is_float else 'i'}{dtype.bitwidth}"
        super().__init__(f"Vector({dtype})")


@register_model(VectorType)
class VectorModel(models.PrimitiveModel):
    def __init__(self, manager: Any, vector: VectorType) -> None:
        lane_type = manager.lookup(vector.dtype).get_value_type()
        super().__init__(manager, vector, ir.VectorType(lane_type, LANE_COUNT))


def emit_call(builder: Any, name: str, result_type: Any, *arguments: Any) -> Any:
    function_type = ir.FunctionType(result_type, [argument.type for argument in arguments])
    function = cgutils.get_or_insert_function(builder.module, function_type, name)
    return builder.call(function, arguments)


def emit_shuffle(builder: Any, value: Any, indices: list[int]) -> Any:
    index_vector = ir.Constant(ir.VectorType(INT32, LANE_COUNT), indices)
    return builder.shuffle_vector(value, value, index_vector)


def emit_broadcast(context: Any, builder: Any, value: Any, value_type: Any, dtype: Any) -> Any:
    if isinstance(value_type, VectorType):
        return value
    scalar = context.cast(builder, value, value_type, dtype)
    empty = ir.Constant(ir.VectorType(scalar.type, LANE_COUNT), None)
    return emit_shuffle(builder, builder.insert_element(empty, scalar, INT32(0)), [0] * LANE_COUNT)


def emit_prefix_mask(context: Any, builder: Any, count: Any) -> Any:
    limits = emit_broadcast(context, builder, count, types.int64, types.int32)
    return builder.icmp_signed("<", ir.Constant(limits.type, list(range(LANE_COUNT))), limits)


def register_operator(function: Any, integer_instruction: str, float_instruction: str) -> None:
    def infer_type(context: Any) -> Callable[[Any, Any], Any]:
        return lambda left, right: (
            left
            if isinstance(left, VectorType) and (right == left or isinstance(right, types.Number))
            else None
        )

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        left, right = signature.args
        instruction = float_instruction if left.is_float else integer_instruction
        if instruction == "ashr" and not left.dtype.signed:
            instruction = "lshr"
        operand = emit_broadcast(context, builder, arguments[1], right, left.dtype)
        return getattr(builder, instruction)(arguments[0], operand)

    type_callable(function)(infer_type)
    lower_builtin(function, VectorType, VectorType)(generate)
    lower_builtin(function, VectorType, types.Number)(generate)


for operator_name, instructions in {
    "add": ("add", "fadd"),
    "sub": ("sub", "fsub"),
    "mul": ("mul", "fmul"),
    "truediv": ("", "fdiv"),
    "and": ("and_", ""),
    "or": ("or_", ""),
    "xor": ("xor", ""),
    "lshift": ("shl", ""),
    "rshift": ("ashr", ""),
}.items():
    register_operator(getattr(operator, f"__{operator_name}__"), *instructions)
    register_operator(getattr(operator, f"__i{operator_name}__"), *instructions)


@intrinsic
def broadcast(typing_context: Any, value: Any, dtype: Any) -> Lowering:
    """Return a vector with `value` in every lane."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return emit_broadcast(context, builder, arguments[0], value, dtype.dtype)

    return VectorType(dtype.dtype)(value, dtype), generate


@intrinsic
def load(typing_context: Any, address: Any, dtype: Any) -> Lowering:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer_type = context.get_value_type(signature.return_type).as_pointer()
        return builder.load(builder.inttoptr(arguments[0], pointer_type), align=1)

    return VectorType(dtype.dtype)(types.int64, dtype), generate


@intrinsic
def store(typing_context: Any, address: Any, value: Any) -> Lowering:
    """Store a vector or a scalar."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer = builder.inttoptr(arguments[0], arguments[1].type.as_pointer())
        builder.store(arguments[1], pointer, align=1)

    return types.void(types.int64, value), generate


@intrinsic
def load_prefix(typing_context: Any, address: Any, dtype: Any, count: Any) -> Lowering:
    """Load `min(count, 16)` lanes. The others are zero, and their memory is not accessed."""
    vector = VectorType(dtype.dtype)

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        value_type = context.get_value_type(vector)
        pointer = builder.inttoptr(arguments[0], value_type.as_pointer())
        result = cgutils.alloca_once(builder, value_type)
        is_full = builder.icmp_signed(">=", arguments[2], arguments[2].type(LANE_COUNT))
        with builder.if_else(is_full, likely=True) as (full, partial):
            with full:
                builder.store(builder.load(pointer, align=1), result)
            with partial:
                mask = emit_prefix_mask(context, builder, arguments[2])
                name = f"llvm.masked.load.{vector.suffix}.p0"
                operands = (pointer, INT32(1), mask, value_type(None))
                builder.store(emit_call(builder, name, value_type, *operands), result)
        return builder.load(result)

    return vector(types.int64, dtype, types.int64), generate


@intrinsic
def store_prefix(typing_context: Any, address: Any, vector: Any, count: Any) -> Lowering:
    """Store `min(count, 16)` lanes."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer = builder.inttoptr(arguments[0], arguments[1].type.as_pointer())
        is_full = builder.icmp_signed(">=", arguments[2], arguments[2].type(LANE_COUNT))
        with builder.if_else(is_full, likely=True) as (full, partial):
            with full:
                builder.store(arguments[1], pointer, align=1)
            with partial:
                mask = emit_prefix_mask(context, builder, arguments[2])
                name = f"llvm.masked.store.{vector.suffix}.p0"
                emit_call(builder, name, ir.VoidType(), arguments[1], pointer, INT32(1), mask)

    return types.void(types.int64, vector, types.int64), generate


@intrinsic
def load_scalar(typing_context: Any, address: Any, dtype: Any) -> Lowering:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer_type = context.get_value_type(dtype.dtype).as_pointer()
        return builder.load(builder.inttoptr(arguments[0], pointer_type), align=1)

    return dtype.dtype(types.int64, dtype), generate


@intrinsic
def convert(typing_context: Any, vector: Any, dtype: Any) -> Lowering:
    """Convert each lane's value: between floats, between integers, or between signed and float.

    A float becomes an integer by truncation, and must be in the integer's range.
    """
    target = VectorType(dtype.dtype)

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        is_widening = target.dtype.bitwidth > vector.dtype.bitwidth
        if vector.is_float and not target.is_float:
            instruction = "fptosi"
        elif vector.is_float:
            instruction = "fpext" if is_widening else "fptrunc"
        elif target.is_float:
            instruction = "sitofp"
        else:
            instruction = ("sext" if vector.dtype.signed else "zext") if is_widening else "trunc"
        return getattr(builder, instruction)(arguments[0], context.get_value_type(target))

    return target(vector, dtype), generate


@intrinsic
def reinterpret(typing_context: Any, value: Any, dtype: Any) -> Lowering:
    """View the bits of a vector or scalar as another type of the same size."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.bitcast(arguments[0], context.get_value_type(signature.return_type))

    target = VectorType(dtype.dtype) if isinstance(value, VectorType) else dtype.dtype
    return target(value, dtype), generate


def define_lane_function(llvm_name: str) -> Any:
    def define(typing_context: Any, vector: Any) -> Lowering:
        def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            name = f"llvm.{llvm_name}.{vector.suffix}"
            return emit_call(builder, name, arguments[0].type, arguments[0])

        return vector(vector), generate

    return intrinsic(define)


square_root = define_lane_function("sqrt")
absolute = define_lane_function("fabs")
round_to_even = define_lane_function("roundeven")


@intrinsic
def maximum(typing_context: Any, left: Any, right: Any) -> Lowering:
    """Return the lane-wise maximum of signed integers."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return emit_call(builder, f"llvm.smax.{left.suffix}", arguments[0].type, *arguments)

    return left(left, right), generate


def define_integer_reduction(llvm_name: str) -> Any:
    def define(typing_context: Any, vector: Any) -> Lowering:
        def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            name = f"llvm.vector.reduce.{llvm_name}.{vector.suffix}"
            return emit_call(builder, name, arguments[0].type.element, arguments[0])

        return vector.dtype(vector), generate

    return intrinsic(define)


reduce_maximum = define_integer_reduction("smax")
reduce_or = define_integer_reduction("or")
reduce_integer_sum = define_integer_reduction("add")


@intrinsic
def reduce_sum(typing_context: Any, vector: Any) -> Lowering:
    """Add float lanes in a fixed tree: lane i with lane i + 8, then i + 4, i + 2 and i + 1."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        total = arguments[0]
        for distance in (8, 4, 2, 1):
            indices = [lane ^ distance for lane in range(LANE_COUNT)]
            total = builder.fadd(total, emit_shuffle(builder, total, indices))
        return builder.extract_element(total, INT32(0))

    return vector.dtype(vector), generate


@intrinsic
def extract_mask(typing_context: Any, vector: Any) -> Lowering:
    """Return a uint16 whose bit i is set if integer lane i is not zero."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        is_set = builder.icmp_unsigned("!=", arguments[0], arguments[0].type(None))
        return builder.bitcast(is_set, ir.IntType(LANE_COUNT))

    return types.uint16(vector), generate


@intrinsic
def select(typing_context: Any, mask: Any, if_set: Any, if_clear: Any) -> Lowering:
    """Choose each lane by the corresponding bit of the uint16 `mask`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.select(builder.bitcast(arguments[0], MASK), *arguments[1:])

    return if_set(types.uint16, if_set, if_clear), generate


@intrinsic
def count_trailing_zeros(typing_context: Any, value: Any) -> Lowering:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.cttz(arguments[0], cgutils.false_bit)

    return value(value), generate


@intrinsic
def prefetch(typing_context: Any, address: Any) -> Lowering:
    """Begin loading the cache line at `address`. An invalid address is ignored."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer = builder.inttoptr(arguments[0], POINTER)
        emit_call(builder, "llvm.prefetch.p0", ir.VoidType(), pointer, INT32(0), INT32(3), INT32(1))

    return types.void(types.int64), generate


@intrinsic
def get_address(typing_context: Any, array: Any) -> Lowering:
    """Return the address of an array's first element. The caller keeps the array alive."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        data = context.make_array(array)(context, builder, arguments[0]).data
        return builder.ptrtoint(data, ir.IntType(64))

    return types.int64(array), generate
