"""The position of each tensor of the dense model in the dense table. Does not import torch."""

import math
from collections.abc import Iterable, Iterator
from typing import Literal

import msgspec
import numpy as np
import xxhash
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.errors import InvalidJobError

# Functions such as sin and exp differ in their last bits between CPUs and PyTorch releases.
CONSTANT_TOLERANCE = 1e-5
LOGIT_TOLERANCE = 1e-4
# The key of the probes' logits among constants. No attribute path has a space.
PROBE_KEY = "outputs on fixed samples"
GRAPH_KEY, TENSOR_KEY = "traced graphs", "tensors of the traced graphs"
# A larger graph file is not copied into each manifest and each call of the workers.
MAX_COPIED_GRAPH_BYTES = 2**22
# The length of `ModelConstants.probe_logits` identifies a record of release 0.4.0.
LEGACY_PROBE_COUNT = 2

# The bag lengths of the fixed micro-batches. The first pattern that the model accepts is used.
LengthPattern = Literal["independent", "aligned", "full"]


class DenseTensor(Struct, frozen=True):
    """A parameter or buffer, flattened in C order and zero-padded to whole rows."""

    name: str
    shape: tuple[int, ...]
    dtype: str  # A NumPy type name.
    row_start: int
    row_stop: int
    # A constant that finite float32 values cannot represent is stored as its 16-bit words.
    is_stored_as_words: bool = False
    # The other names of a tied tensor in the module's `state_dict`.
    aliases: tuple[str, ...] = ()

    def get_stored_values(self, values: NDArray[np.float32]) -> NDArray[np.float32]:
        """Return a flat view of this tensor's part of the dense table `values`, without padding."""
        count = count_stored_values(self.shape, self.dtype, self.is_stored_as_words)
        return values[self.row_start : self.row_stop].reshape(-1)[:count]

    def read(self, values: NDArray[np.float32]) -> NDArray:
        """Return a copy of this tensor, with its own shape and dtype, from the table `values`."""
        stored = self.get_stored_values(values)
        if self.is_stored_as_words:
            return stored.astype("<u2").view(self.dtype).reshape(self.shape)
        if np.dtype(self.dtype).kind != "f":
            stored = np.rint(stored)  # The mean of integer changes can be fractional.
        return stored.astype(self.dtype).reshape(self.shape)

    def hash_values(self, values: NDArray[np.float32]) -> str:
        return xxhash.xxh3_64_hexdigest((self.get_stored_values(values) + np.float32(0)).data)

    def write(self, values: NDArray[np.float32], array: NDArray) -> None:
        """Store `array`, which has this tensor's shape, in the dense table `values`."""
        flat = np.ascontiguousarray(array, self.dtype).reshape(-1)
        self.get_stored_values(values)[:] = flat.view("<u2") if self.is_stored_as_words else flat


class SourceFingerprint(Struct, frozen=True):
    content_hash: str
    # Ignores comments and formatting, but can differ between Python versions.
    syntax_hash: str

    def is_equivalent(self, other: "SourceFingerprint") -> bool:
        return self.content_hash == other.content_hash or self.syntax_hash == other.syntax_hash


class ArrayConstant(Struct, frozen=True):
    dtype: str
    shape: tuple[int, ...]
    content: bytes | None  # None for a large array, and for an element of a container.
    checksum: str  # Of the values, or for floats of those that are not finite.
    summary: tuple[float, ...] = ()  # Of the finite floats: a scale, a norm and projections.

    def is_equivalent(self, other: "ArrayConstant") -> bool:
        if (self.dtype, self.shape, self.checksum) != (other.dtype, other.shape, other.checksum):
            return False
        return all(
            abs(value - other_value) <= CONSTANT_TOLERANCE * self.summary[min(index, 1)]
            for index, (value, other_value) in enumerate(
                zip(self.summary, other.summary, strict=True)
            )
        )


class ModelConstants(Struct, frozen=True, omit_defaults=True):
    """What a new module has besides its `state_dict`, by attribute path.

    The path of a module or class variable has the form `module:name`. Since release 0.5.0, only the
    logits are recorded.
    """

    numbers: dict[str, bool | int | float]
    arrays: dict[str, ArrayConstant]
    probe_logits: tuple[bytes, ...]  # float32. Empty for a probe that gives no stable result.
    # A checksum of the numbers of each attribute or variable that `numbers` lacks.
    nested: dict[str, str] = {}
    # Like `numbers`, but different in each process. They are restored, and never compared.
    # For an element of a container, only the path counts: `nested` omits it.
    # The same holds for an uninitialized array, a variable that a pass changes, and a path after
    # "unread ", "length " or "non-numeric ".
    varying_numbers: dict[str, bool | int | float] = {}
    # Like `probe_logits`, for full bags and extreme dense values. Only a load compares them.
    boundary_logits: tuple[bytes, ...] = ()

    def get_paths(self) -> set[str]:
        return {*self.numbers, *self.arrays, *self.nested}

    def find_difference(self, other: "ModelConstants") -> str | None:
        return next(self.iterate_differences(other), None)

    def iterate_differences(self, other: "ModelConstants") -> Iterator[str]:
        """Yield each path or PROBE_KEY that differs beyond rounding, among those that both have."""
        for own, others in ((self.numbers, other.numbers), (self.nested, other.nested)):
            for path, value in own.items():
                if others.get(path, value) != value:
                    yield path
        for path, array in self.arrays.items():
            if not array.is_equivalent(other.arrays.get(path, array)):
                yield path
        for contents in zip(self.probe_logits, other.probe_logits, strict=False):
            logits = (np.frombuffer(content, np.float32) for content in contents)
            if all(contents) and not has_same_logits(*logits):
                yield PROBE_KEY


class ModelCode(Struct, frozen=True):
    """The code of `model.factory` and `model.loss` that gives the dense tensors their meaning."""

    sources: dict[str, SourceFingerprint]  # By module name.
    raw_labels: tuple[str, ...]  # The labels whose output is not a logit.
    constants: ModelConstants | None = None  # None without a factory, and before 0.4.0.


class TracedGraphs(Struct, frozen=True):
    """The calls that `model.factory` and `model.loss` make, with all constants that they read."""

    scoring_hash: str
    training_hash: str
    # The same for other CPUs: both graphs without their constant tensors, and those tensors.
    operator_hash: str
    constants: tuple[ArrayConstant, ...]
    # The graph file. Empty without a factory, in an index, and in a manifest if it is large.
    content: bytes = b""
    interleaves_predictions: bool = False
    # See `Trace`. None in records of release 0.5.0, whose hashes do not cover them.
    further_constants: tuple[ArrayConstant, ...] | None = None

    def is_equivalent(self, other: "TracedGraphs") -> bool:
        own, others = self.constants, other.constants
        if self.further_constants is not None and other.further_constants is not None:
            own, others = own + self.further_constants, others + other.further_constants
        has_same_structure = (self.operator_hash, len(own)) == (other.operator_hash, len(others))
        return has_same_structure and all(map(ArrayConstant.is_equivalent, own, others))

    def has_narrower_hashes(self, current: "TracedGraphs") -> bool:
        """Return whether only `is_equivalent` can compare this record with `current`."""
        return self.further_constants is None and bool(current.further_constants)


class InputDetails(Struct, frozen=True):
    """What a comparison of `external_inputs` needs besides them. It identifies no model."""

    indirect_names: tuple[str, ...]  # The inputs that release 0.5.0 did not detect.
    written_files: dict[str, str]  # With their hashes. A later process may read them as a cache.


# Without `omit_defaults`, `code` would change the model fingerprints in existing commits.
class DenseLayout(Struct, frozen=True, omit_defaults=True):
    """Trained parameters come first, then buffers, then constants such as frozen parameters."""

    tensors: tuple[DenseTensor, ...]
    row_count: int
    buffer_row_start: int
    constant_row_start: int
    # None without user code, in `DenseRunner.layout`, and in files of releases before 0.3.0.
    code: ModelCode | None = None
    # Each parameter that the forward pass replaces, so that it is never trained, with the name of
    # its replacement. Empty in `DenseRunner.layout`, and in files of releases before 0.4.1.
    late_ties: tuple[tuple[str, str], ...] = ()
    # None without `code`, with `model.execution = "eager"`, and before release 0.5.0.
    graphs: TracedGraphs | None = None
    # With `model.execution = "eager"`, the hash of each file and `$VARIABLE` that the code reads.
    external_inputs: dict[str, str] | None = None
    # By name, the hash of each untrained tensor whose initial values the code keeps in a view or a
    # cache. Empty in `DenseRunner.layout`, and in files of releases before 0.5.1.
    retained_hashes: dict[str, str] = {}
    input_details: InputDetails | None = None  # Set with `external_inputs`, since release 0.5.1.

    def check_retained_values(
        self, values: NDArray[np.float32], loaded: Iterable[DenseTensor], source: str
    ) -> None:
        """Raise InvalidJobError if the model would ignore what `source` has put in `values`."""
        for tensor in loaded:
            expected = self.retained_hashes.get(tensor.name)
            if expected and tensor.hash_values(values) != expected:
                raise build_retention_error(tensor.name, f"{source} has other values for it")

    @property
    def code_hash(self) -> str:
        """The identity of the user's code, which no comment, path or unread value changes."""
        if self.code is None:
            return ""
        sources = {name: each.syntax_hash for name, each in self.code.sources.items()}
        results: object = self.code.constants and self.code.constants.probe_logits
        if self.graphs:
            results = (self.graphs.scoring_hash, self.graphs.training_hash)
        elif self.external_inputs:
            results = (results, self.external_inputs)
        parts = (self.tensors, self.buffer_row_start, sources, results)
        return xxhash.xxh3_128_hexdigest(msgspec.json.encode(parts))

    @property
    def has_traced_constants(self) -> bool:
        """Whether a graph was traced with the initial values of untrained tensors."""
        return bool(self.graph_content) and any(
            each.row_start >= self.buffer_row_start for each in self.tensors
        )

    @property
    def graph_content(self) -> bytes:
        return self.graphs.content if self.graphs else b""

    def replace_graph_content(self, content: bytes) -> "DenseLayout":
        return replace(self, graphs=self.graphs and replace(self.graphs, content=content))

    def remove_large_graph(self) -> "DenseLayout":
        is_large = len(self.graph_content) > MAX_COPIED_GRAPH_BYTES
        return self.replace_graph_content(b"") if is_large else self

    @property
    def raw_labels(self) -> tuple[str, ...]:
        return self.code.raw_labels if self.code else ()

    @property
    def buffer_value_count(self) -> int:
        """The size of the buffer rows, including their padding."""
        return (self.constant_row_start - self.buffer_row_start) * DENSE_ROW_WIDTH

    @property
    def tensor_names(self) -> list[str]:
        return [tensor.name for tensor in self.tensors]


class ModelDescription(Struct, frozen=True):
    layout: DenseLayout
    # Hosts with different fingerprints would compute different gradients.
    fingerprint: str
    # Whether training forms micro-batches in the order of `data.loading.interleaving`.
    is_interleaved: bool
    # The same for evaluation and prediction.
    interleaves_predictions: bool
    # What all hosts must share: hashes for GRAPH_KEY and TENSOR_KEY, or without graphs PROBE_KEY.
    constant_hashes: dict[str, str] = {}
    length_pattern: LengthPattern = "independent"
    # Whether the other samples of a micro-batch may affect a sample's gradient.
    mixes_samples: bool = False
    # A hash of the nodes of each source line, with which an error locates a difference of graphs.
    line_hashes: dict[str, str] = {}
    requires_full_micro_batches: bool = False  # See `ModelSpec`.
    # What a commit of release 0.5.0 has instead of `layout.graphs`, if that may differ.
    previous_graphs: TracedGraphs | None = None


def has_same_logits(
    expected: NDArray, actual: NDArray, *, relative_tolerance: float = LOGIT_TOLERANCE
) -> bool:
    """Logits that are not finite in `expected` are ignored."""
    is_finite = np.isfinite(expected)
    tolerance = relative_tolerance * np.abs(expected[is_finite]).max(initial=1)
    return expected.shape == actual.shape and np.allclose(
        actual[is_finite], expected[is_finite], rtol=0, atol=tolerance
    )


def build_retention_error(name: str, change: str) -> InvalidJobError:
    return InvalidJobError(
        f"the model keeps a view or a cached result of the initial value of {name!r}, but "
        f"{change}. Take the view or compute the result in every forward pass"
    )


def describe_constant(path: str) -> str:
    return {
        PROBE_KEY: "A constant that changes the model's outputs on fixed samples",
        GRAPH_KEY: "An operation or a constant in the traced graph of the model",
        TENSOR_KEY: "A constant tensor in the traced graph of the model",
    }.get(path, f"The constant {path!r} of the model")


def count_stored_values(shape: tuple[int, ...], dtype: str, is_stored_as_words: bool) -> int:
    return math.prod(shape) * (np.dtype(dtype).itemsize // 2 if is_stored_as_words else 1)


def count_rows(value_count: int) -> int:
    return -(-value_count // DENSE_ROW_WIDTH)
