"""Explicit vectors for kernels: groups of 16 lanes, and blocks of one or more groups.

LLVM maps each operation to the CPU's instructions without changing its result, so the bits are
the same with AVX-512, AVX2 and NEON. Addresses are int64 and need no alignment. The operators
`+ - * /` apply to floats, and `+ - & | ^ << >>` to integers. The right operand may be a scalar,
which is cast to the lane type. `>>` is arithmetic for signed lanes.

Code that takes a `lanes` argument is compiled once for each block size. A wide block keeps a whole
row in registers and has no loop over its columns.
"""

import operator
from collections.abc import Callable, Sequence
from typing import Any

from llvmlite import ir
from numba import extending
from numba.core import cgutils, types
from numba.extending import lower_builtin, models, register_model, type_callable

LANE_COUNT = 16
WIDE_LANE_COUNT = 128
CACHE_LINE_BYTES = 64

INT32 = ir.IntType(32)
WORD = ir.IntType(LANE_COUNT)
POINTER = ir.IntType(8).as_pointer()
MASK = ir.VectorType(ir.IntType(1), LANE_COUNT)

# In annotations, a value of a VectorType. Only Numba can check its operations.
Vector = Any
Lowering = tuple[Any, Callable[..., Any]]


def intrinsic(definition: Callable[..., Lowering]) -> Callable[..., Any]:
    """Define an operation that kernels call without the leading `typing_context`."""
    return extending.intrinsic(definition)


class VectorType(types.Type):
    def __init__(self, dtype: Any, lane_count: int = LANE_COUNT) -> None:
        self.dtype, self.lane_count = dtype, lane_count
        self.is_float = isinstance(dtype, types.Float)
        self.suffix = f"v{lane_count}{'f' if self.is_float else 'i'}{dtype.bitwidth}"
        super().__init__(f"Vector({dtype}, {lane_count})")


@register_model(VectorType)
class VectorModel(models.PrimitiveModel):
    def __init__(self, manager: Any, vector: VectorType) -> None:
        lane_type = manager.lookup(vector.dtype).get_value_type()
        super().__init__(manager, vector, ir.VectorType(lane_type, vector.lane_count))


def emit_call(builder: Any, name: str, result_type: Any, *arguments: Any) -> Any:
    function_type = ir.FunctionType(result_type, [argument.type for argument in arguments])
    function = cgutils.get_or_insert_function(builder.module, function_type, name)
    return builder.call(function, arguments)


def emit_shuffle(builder: Any, value: Any, indices: Sequence[int], second: Any = None) -> Any:
    index_vector = ir.Constant(ir.VectorType(INT32, len(indices)), list(indices))
    return builder.shuffle_vector(value, second or value, index_vector)


def emit_broadcast(context: Any, builder: Any, value: Any, value_type: Any, target: Any) -> Any:
    if isinstance(value_type, VectorType):
        return value
    scalar = context.cast(builder, value, value_type, target.dtype)
    first = builder.insert_element(ir.VectorType(scalar.type, 1)(None), scalar, INT32(0))
    return emit_shuffle(builder, first, [0] * target.lane_count)


def emit_prefix_mask(context: Any, builder: Any, count: Any, lane_count: int) -> Any:
    limits = emit_broadcast(
        context, builder, count, types.int64, VectorType(types.int32, lane_count)
    )
    return builder.icmp_signed("<", ir.Constant(limits.type, list(range(lane_count))), limits)


def emit_split(builder: Any, value: Any) -> list[Any]:
    """Return the groups of a block."""
    starts = range(0, value.type.count, LANE_COUNT)
    return [emit_shuffle(builder, value, range(start, start + LANE_COUNT)) for start in starts]


def emit_join(builder: Any, parts: list[Any]) -> Any:
    while len(parts) > 1:
        indices = range(2 * parts[0].type.count)
        pairs = zip(parts[::2], parts[1::2], strict=True)
        parts = [emit_shuffle(builder, low, indices, high) for low, high in pairs]
    return parts[0]


def emit_group_pointers(builder: Any, address: Any, stride: Any, target: Any, count: int) -> Any:
    for group in range(count // LANE_COUNT):
        group_address = builder.add(address, builder.mul(stride, stride.type(group)))
        yield builder.inttoptr(group_address, target.as_pointer())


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
        operand = emit_broadcast(context, builder, arguments[1], right, left)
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
        return emit_broadcast(context, builder, arguments[0], value, signature.return_type)

    return VectorType(dtype.dtype)(value, dtype), generate


def define_lanes(lane_count: int) -> Callable[[], Vector]:
    vector = VectorType(types.int32, lane_count)

    def get_lanes(typing_context: Any) -> Lowering:
        """Return a `lanes` argument, which is a block of int32 zeros."""
        return vector(), lambda context, *_: context.get_value_type(vector)(None)

    return intrinsic(get_lanes)


get_narrow_lanes = define_lanes(LANE_COUNT)
get_wide_lanes = define_lanes(WIDE_LANE_COUNT)


@intrinsic
def count_lanes(typing_context: Any, vector: Any) -> Lowering:
    return types.int64(vector), lambda *_: ir.IntType(64)(vector.lane_count)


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
def store_uncached(typing_context: Any, address: Any, vector: Any) -> Lowering:
    """Write a whole, aligned cache line without reading it or keeping it in the caches."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer = builder.inttoptr(arguments[0], arguments[1].type.as_pointer())
        instruction = builder.store(arguments[1], pointer, align=CACHE_LINE_BYTES)
        instruction.set_metadata("nontemporal", builder.module.add_metadata([INT32(1)]))

    return types.void(types.int64, vector), generate


def emit_prefix_load(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    vector, (*_, address, _, count) = signature.return_type, arguments
    value_type = context.get_value_type(vector)
    pointer = builder.inttoptr(address, value_type.as_pointer())
    result = cgutils.alloca_once(builder, value_type)
    is_full = builder.icmp_signed(">=", count, count.type(vector.lane_count))
    with builder.if_else(is_full, likely=True) as (full, partial):
        with full:
            builder.store(builder.load(pointer, align=1), result)
        with partial:
            mask = emit_prefix_mask(context, builder, count, vector.lane_count)
            name = f"llvm.masked.load.{vector.suffix}.p0"
            operands = (pointer, INT32(1), mask, value_type(None))
            builder.store(emit_call(builder, name, value_type, *operands), result)
    return builder.load(result)


@intrinsic
def load_prefix(typing_context: Any, address: Any, dtype: Any, count: Any) -> Lowering:
    """Load `min(count, 16)` lanes. The others are zero, and their memory is not accessed."""
    return VectorType(dtype.dtype)(types.int64, dtype, types.int64), emit_prefix_load


@intrinsic
def load_block(typing_context: Any, lanes: Any, address: Any, dtype: Any, count: Any) -> Lowering:
    """Do as `load_prefix` for a block."""
    vector = VectorType(dtype.dtype, lanes.lane_count)
    return vector(lanes, types.int64, dtype, types.int64), emit_prefix_load


@intrinsic
def load_groups(typing_context: Any, lanes: Any, address: Any, dtype: Any, stride: Any) -> Lowering:
    """Load a block whose groups begin `stride` bytes apart."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        group = context.get_value_type(VectorType(dtype.dtype))
        pointers = emit_group_pointers(builder, arguments[1], arguments[3], group, lanes.lane_count)
        return emit_join(builder, [builder.load(pointer, align=1) for pointer in pointers])

    return VectorType(dtype.dtype, lanes.lane_count)(
        lanes, types.int64, dtype, types.int64
    ), generate


@intrinsic
def store_groups(
    typing_context: Any, address: Any, vector: Any, stride: Any, dtype: Any
) -> Lowering:
    """Store the groups of a block `stride` bytes apart. Integers are truncated to `dtype`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        target = context.get_value_type(VectorType(dtype.dtype))
        pointers = emit_group_pointers(
            builder, arguments[0], arguments[2], target, vector.lane_count
        )
        for group, pointer in zip(emit_split(builder, arguments[1]), pointers, strict=True):
            builder.store(builder.trunc(group, target), pointer, align=1)

    return types.void(types.int64, vector, types.int64, dtype), generate


@intrinsic
def store_prefix(typing_context: Any, address: Any, vector: Any, count: Any) -> Lowering:
    """Store at most `count` lanes."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer = builder.inttoptr(arguments[0], arguments[1].type.as_pointer())
        is_full = builder.icmp_signed(">=", arguments[2], arguments[2].type(vector.lane_count))
        with builder.if_else(is_full, likely=True) as (full, partial):
            with full:
                builder.store(arguments[1], pointer, align=1)
            with partial:
                mask = emit_prefix_mask(context, builder, arguments[2], vector.lane_count)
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
    target = VectorType(dtype.dtype, vector.lane_count)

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

    target = dtype.dtype
    if isinstance(value, VectorType):
        target = VectorType(target, value.lane_count)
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


def emit_mask(builder: Any, group: Any) -> Any:
    return builder.bitcast(builder.icmp_unsigned("!=", group, group.type(None)), WORD)


@intrinsic
def extract_mask(typing_context: Any, group: Any) -> Lowering:
    """Return a uint16 whose bit i is set if integer lane i is not zero."""
    return types.uint16(group), lambda context, builder, _, arguments: emit_mask(
        builder, *arguments
    )


@intrinsic
def store_masks(typing_context: Any, address: Any, vector: Any, stride: Any) -> Lowering:
    """Store `extract_mask` of each group, `stride` bytes apart."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointers = emit_group_pointers(builder, arguments[0], arguments[2], WORD, vector.lane_count)
        for group, pointer in zip(emit_split(builder, arguments[1]), pointers, strict=True):
            builder.store(emit_mask(builder, group), pointer, align=1)

    return types.void(types.int64, vector, types.int64), generate


@intrinsic
def select(typing_context: Any, address: Any, stride: Any, if_set: Any, if_clear: Any) -> Lowering:
    """Choose each lane by its bit in the masks that `store_masks` wrote."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointers = emit_group_pointers(builder, arguments[0], arguments[1], WORD, if_set.lane_count)
        masks = [builder.bitcast(builder.load(pointer, align=1), MASK) for pointer in pointers]
        choices = (emit_split(builder, argument) for argument in arguments[2:])
        return emit_join(builder, list(map(builder.select, masks, *choices)))

    return if_set(types.int64, types.int64, if_set, if_clear), generate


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
