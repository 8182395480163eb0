"""A compiled program, as the cache stores it."""

from typing import Literal

from msgspec import Struct

from shardembed.errors import InvalidJobError

TRACED_REMEDY = 'To train without compiling, set `execution = "traced"` in [model].'

# The name of a method of `EmbeddingBatch`, and the index of a feature or group, or the bags' width.
InputCall = tuple[str, int]
# The other methods return vectors.
NO_GRADIENT_METHODS = ("get_lengths", "get_requests", "get_group_values")
# A gradient is absent, one output, or the product of two outputs.
GradientKind = Literal["none", "values", "product"]


class UncompilableModelError(InvalidJobError):
    """No host could compile the model's code."""


class Signature(Struct, frozen=True):
    """The arguments are `sizes`, the dense tensors, the samples, the inputs and the constants.

    The results are the loss, whether the branches were the captured ones, the gradient of each
    call's vectors, and the gradient or change of each dense tensor.
    """

    calls: list[InputCall]
    # Of each input. A negative size is the bitwise complement of an index into `sizes`.
    shapes: list[tuple[int, ...]]
    size_count: int
    constant_count: int
    gradient_kinds: list[GradientKind]


class Program(Struct, frozen=True):
    signature: Signature
    size_condition: str  # A Python expression of the sizes for which the program is valid.
    source: str  # Of the generator `run_program`, which yields the products that may be shared.
    kernels: dict[str, list[str]]  # The C types of the arguments of each function in `library`.
    library: bytes  # A shared object.
    tensors: bytes  # Safetensors: constant arguments by index, and the source's globals by name.
    draws_random_numbers: bool
    # Micro-batches with at most this many embedding values run in lockstep, which multiplies the
    # memory of the activations.
    max_lockstep_value_count: int


class CacheEntry(Struct, frozen=True):
    program: Program | None
    refusal: str = ""  # Why the model has no program.
