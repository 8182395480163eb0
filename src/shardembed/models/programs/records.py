"""A compiled program, as the cache stores it."""

import math
from typing import Literal, NamedTuple

from msgspec import Struct

from shardembed.errors import InvalidJobError

TRACED_REMEDY = 'To train without compiling, set `execution = "traced"` in [model].'

# The name of a method of `EmbeddingBatch`, and the index of a feature or group, or the bags' width.
InputCall = tuple[str, int]
# The other methods return vectors.
NO_GRADIENT_METHODS = ("get_lengths", "get_requests", "get_group_values")
# A gradient is absent, one output, or for each of its matrices the product of two outputs.
GradientKind = Literal["none", "values", "product"]
# Whether a program has no subgraphs, any number of them, or one that skips padding.
SubgraphUse = Literal["none", "optional", "trimmed"]
STATIC, SAMPLES, TOKENS = range(3)
# A group keeps at least this many tokens, since the compiler assumes that of a symbolic size.
MIN_TOKEN_COUNT = 2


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


class Factor(NamedTuple):
    """A dimension of a tensor. A group has some of its SAMPLES or TOKENS."""

    kind: int
    size: int
    # The tokens before and after those of the sequence, which every group has.
    leading_count: int = 0
    trailing_count: int = 0


class Transfer(Struct, frozen=True):
    """An input or a result of a subgraph. A result without samples is the sum of all groups."""

    factors: list[Factor]
    dtype: str
    padding: float | None = None  # A result's value at the dropped tokens, if it is read there.
    # The gradient of a repeated sequence is in the row of its first sample. The others are zero.
    is_gradient: bool = False

    @property
    def has_samples(self) -> bool:
        return any(each.kind == SAMPLES for each in self.factors)

    @property
    def is_shared(self) -> bool:
        return all(each.kind == STATIC for each in self.factors)

    @property
    def sample_shape(self) -> tuple[int, int, int]:
        """Its shape in the main graph, with the samples or 1 as the second size."""
        sizes, kinds = [x.size for x in self.factors], [x.kind for x in self.factors]
        if SAMPLES not in kinds:
            return 1, 1, math.prod(sizes)
        index = kinds.index(SAMPLES)
        return math.prod(sizes[:index]), sizes[index], math.prod(sizes[index + 1 :])

    def get_group_shape(self, sample_count: int, token_count: int) -> tuple[int, ...]:
        return tuple(
            (size, sample_count, leading_count + token_count + trailing_count)[kind]
            for kind, size, leading_count, trailing_count in self.factors
        )


class Stage(Struct, frozen=True):
    inputs: list[Transfer]  # A stage may also read those of the earlier ones.
    results: list[Transfer]


class Subgraph(Struct, frozen=True):
    """A part of the program that runs for one group of samples at a time."""

    stages: list[Stage]
    feature_indices: list[int]  # Of the sequences that are its tokens, if any.
    max_length: int
    is_trimmed: bool  # Whether a group may have fewer tokens.
    has_guards: bool  # Whether the last result counts the values for which that is wrong.
    merges_samples: bool  # Whether samples with equal inputs may run once.
    length_step: int
    max_token_count: int  # Of a group, unless it has one sample.
    source: str = ""  # Of the generator `run_program`, which yields the results of each stage.


class Program(Struct, frozen=True):
    signature: Signature
    size_condition: str  # A Python expression of the sizes for which the program is valid.
    source: str  # Of the generator `run_program`, which yields the products that may be shared.
    subgraphs: list[Subgraph]
    # The C types of the arguments of each function in `library`. A subgraph's takes one array.
    kernels: dict[str, list[str]]
    library: bytes  # A shared object.
    tensors: bytes  # Safetensors: constant arguments by index, and the source's globals by name.
    draws_random_numbers: bool
    # Micro-batches with at most this many embedding values run in lockstep, which multiplies the
    # memory of the activations.
    max_lockstep_value_count: int


class CacheEntry(Struct, frozen=True):
    program: Program | None
    refusal: str = ""  # Why the model has no program.
    is_cacheable: bool = True  # False if it follows from an exception with an unknown cause.
