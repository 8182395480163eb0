"""Finds the guards that an input can fail without reaching another graph.

The graphs are the paths of a decision tree. A condition is arithmetic on sizes, which is evaluated
for every value that those sizes can have.
"""

import functools
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import Any, NamedTuple, get_args

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from shardembed.config.job import MAX_BAG_LENGTH
from shardembed.models.call_arguments import decode_argument
from shardembed.models.checks.input_variants import PLAIN_VARIANT, Variant
from shardembed.models.execution.tensor_embeddings import TensorEmbeddingBatch, create_full_groups
from shardembed.models.graphs.execution import GraphInputs
from shardembed.models.graphs.functions import NUMBER_FUNCTIONS
from shardembed.models.graphs.records import (
    DENSE,
    EMBEDDING_METHODS,
    GUARD,
    STATE,
    Node,
    iterate_references,
)
from shardembed.models.graphs.size_replay import (
    SHAPE_FUNCTIONS,
    SizeReplay,
    Variation,
    create_placeholder,
)
from shardembed.models.graphs.tracing import Trace
from shardembed.models.specification import ModelSpec

SIZE_FUNCTIONS = SHAPE_FUNCTIONS | {"Tensor.stride", "Tensor.is_contiguous"}
# PyTorch's recurrent layers read the sample count from the values of its result.
PACKING_FUNCTION = "torch._pack_padded_sequence"
MAX_SIZE = 2**48


class InputShape(NamedTuple):
    sample_count: int
    max_lengths: tuple[int, ...]  # By feature, those of the first sample's bags.
    is_full: bool = False  # Whether all samples have these lengths.
    variant: Variant = PLAIN_VARIANT


class Variable(NamedTuple):
    """A size that differs between inputs. Sizes with equal observations are one variable."""

    observations: tuple[Any, ...]
    minimum: int = 0
    maximum: int = MAX_SIZE
    is_function_of_count: bool = False  # Whether the sample count alone determines it.
    is_count: bool = False


UNKNOWN = Variable(())  # The value of a tensor.


class Call(NamedTuple):
    function: str
    operands: tuple[Any, ...]  # Each is a `Call`, a `Variable` or a number.


class Gap(NamedTuple):
    """A guard that some input fails, for all that its operands show."""

    graph_index: int
    outcomes: tuple[Any, ...]  # Of the graph's guards, up to and including this one.
    location: str
    variables: frozenset[Variable]
    values: NDArray[np.int64] | None  # Of the only variable, those without a graph.

    @property
    def is_function_of_count(self) -> bool:
        return all(variable.is_function_of_count for variable in self.variables)


def is_arithmetic(node: Node) -> bool:
    return node.function in NUMBER_FUNCTIONS and node.function not in ("len", "getitem")


def list_operands(nodes: list[Node], index: int) -> set[int]:
    """Return the nodes whose results the arithmetic of node `index` starts from."""
    if not is_arithmetic(nodes[index]):
        return {index}
    references = iterate_references(nodes[index])
    return set().union(*(list_operands(nodes, each["node"]) for each in references))


def find_dependent_nodes(
    nodes: list[Node], sources: Sequence[str], barriers: frozenset[str]
) -> set[int]:
    indices = set[int]()
    for index, node in enumerate(nodes):
        is_dependent = any(each["node"] in indices for each in iterate_references(node))
        if node.function in sources or (is_dependent and node.function not in barriers):
            indices.add(index)
    return indices


def list_variables(expression: object) -> frozenset[Variable]:
    if isinstance(expression, Call):
        return frozenset().union(*map(list_variables, expression.operands))
    return frozenset([expression] if isinstance(expression, Variable) else [])


def list_values(variable: Variable) -> NDArray[np.int64]:
    """Beyond twice the longest bag, only products of sizes remain, which are sampled."""
    stop = min(variable.maximum, 2 * MAX_BAG_LENGTH)
    large_values = np.geomspace(max(stop, 1), max(variable.maximum, 1), 256).astype(np.int64)
    return np.append(np.arange(variable.minimum, stop + 1), large_values[large_values > stop])


def evaluate_expression(expression: object) -> Any:
    """Return its result for each of the values of its only variable."""
    if isinstance(expression, Variable):
        return list_values(expression)
    if not isinstance(expression, Call):
        return expression
    function = np.frompyfunc(NUMBER_FUNCTIONS[expression.function], len(expression.operands), 1)
    return function(*map(evaluate_expression, expression.operands))


def is_function_of(keys: Sequence[object], observations: Sequence[object]) -> bool:
    pairs = {pair for pair in zip(keys, observations, strict=True) if pair[1] is not None}
    return len(pairs) == len(dict(pairs))


class GuardCoverage:
    def __init__(
        self,
        spec: ModelSpec,
        shapes: list[InputShape],
        create_inputs: Callable[[InputShape], GraphInputs],
        changing_names: Collection[str],
    ) -> None:
        """`shapes` has the smallest input, the largest count, and each sequence varied alone."""
        self._spec, self._shapes, self._create_inputs = spec, shapes, create_inputs
        self._changing_names = changing_names
        self._conditions: list[list[object]] = []  # By graph and guard.
        self._evaluate = functools.cache(evaluate_expression)

    def iterate_gaps(self, traces: list[Trace]) -> Iterator[Gap]:
        """`traces` starts with those of earlier calls."""
        self._conditions += map(self._build_conditions, traces[len(self._conditions) :])
        paths = [
            tuple(decode_argument(x.args[1])([]) for x in trace.graph.nodes if x.function == GUARD)
            for trace in traces
        ]
        traced_outcomes = defaultdict(set)
        for path in paths:
            for depth, outcome in enumerate(path):
                traced_outcomes[path[:depth]].add(outcome)
        for graph_index, (path, conditions) in enumerate(zip(paths, self._conditions, strict=True)):
            for depth, location in enumerate(traces[graph_index].graph.guard_locations.values()):
                outcomes = traced_outcomes.pop(path[:depth], None)
                variables = list_variables(conditions[depth])
                is_complete = isinstance(path[depth], bool) and outcomes == {False, True}
                if outcomes is None or is_complete or not variables:
                    continue
                values = self._find_values(conditions[: depth + 1], path[:depth], outcomes)
                if values is None or len(values):
                    yield Gap(graph_index, path[: depth + 1], location, variables, values)

    def _find_values(
        self, conditions: list[object], path: tuple[Any, ...], outcomes: set[Any]
    ) -> NDArray[np.int64] | None:
        """Return the values that follow `path` and give the last condition none of `outcomes`."""
        variable, *others = variables = list_variables(conditions[-1])
        if others or variable is UNKNOWN:
            return None
        try:
            results = self._evaluate(conditions[-1])
            is_selected = np.logical_and.reduce([results != each for each in outcomes])
            for condition, outcome in zip(conditions, path, strict=False):
                if list_variables(condition) == variables:
                    is_selected &= self._evaluate(condition) == outcome
        except (ArithmeticError, TypeError, ValueError):
            return None
        return list_values(variable)[is_selected]

    def _build_conditions(self, trace: Trace) -> list[object]:
        nodes = trace.graph.nodes
        roots = [node.args[0]["node"] for node in nodes if node.function == GUARD]
        indices = set().union(*(list_operands(nodes, root) for root in roots))
        unknown = find_dependent_nodes(nodes, (DENSE, STATE, *EMBEDDING_METHODS), SIZE_FUNCTIONS)
        packed = find_dependent_nodes(nodes, (PACKING_FUNCTION,), frozenset())
        operands: dict[int, object] = dict.fromkeys(indices, UNKNOWN)
        if size_indices := indices - (unknown - packed):
            operands |= self._classify_sizes(trace, size_indices, packed)

        def build_expression(index: int) -> object:
            if index in operands:
                return operands[index]
            arguments = (
                build_expression(each["node"])
                if isinstance(each, dict) and "node" in each
                else decode_argument(each)([])
                for each in nodes[index].args
            )
            return Call(nodes[index].function, tuple(arguments))

        return list(map(build_expression, roots))

    def _classify_sizes(
        self, trace: Trace, indices: set[int], packed_indices: set[int]
    ) -> dict[int, object]:
        """Return a number or a `Variable` for each of `indices`."""
        replay, shapes = SizeReplay(trace, indices, self._changing_names), list(self._shapes)
        rows = [replay.observe_nodes(self._create_inputs(shape)) for shape in shapes]
        data_dependent_indices = replay.data_dependent_indices - packed_indices
        if self._spec.list_unbounded_sequences():
            accepted = [x for x, row in zip(shapes, rows, strict=True) if len(row) == len(indices)]
            count = min((shape.sample_count for shape in accepted), default=1)
            for shape, row in self._observe_long_sequences(replay, count, len(indices)):
                shapes.append(shape)
                rows.append(row)
        sizes = {
            index: self._classify_size(
                shapes, tuple(row.get(index) for row in rows), index in data_dependent_indices
            )
            for index in indices
        }
        # All fixed inputs may agree on a size that values determine, such as that of `unique()`.
        constants = {index for index in indices if not isinstance(sizes[index], Variable)}
        sources = find_dependent_nodes(
            trace.graph.nodes, (DENSE, *EMBEDDING_METHODS), SIZE_FUNCTIONS
        )
        shape = max(zip(self._shapes, rows, strict=False), key=lambda pair: len(pair[1]))[0]
        for variation in get_args(Variation) if constants else ():
            variations = dict.fromkeys(sources, variation)
            row = replay.observe_nodes(self._create_inputs(shape), variations=variations)
            sizes |= {x: UNKNOWN for x in constants if row.get(x, sizes[x]) != sizes[x]}
        return sizes

    def _classify_size(
        self, shapes: list[InputShape], observations: tuple[Any, ...], depends_on_data: bool
    ) -> object:
        pairs = [
            (x, size) for x, size in zip(shapes, observations, strict=True) if size is not None
        ]
        sizes = {size for _, size in pairs}
        is_empty_selection = depends_on_data and sizes == {0} and bool not in map(type, sizes)
        if len(sizes) == 1 and not is_empty_selection:
            return sizes.pop()
        if not sizes or not all(isinstance(size, int) for size in sizes):
            return UNKNOWN
        counts = [shape.sample_count for shape in shapes]
        for index in np.flatnonzero(self._spec.columns.is_sequence):
            if all(max(size, 1) == max(shape.max_lengths[index], 1) for shape, size in pairs):
                limit = self._spec.features[index].max_length or MAX_BAG_LENGTH
                return Variable(observations, min(sizes), limit)
        if depends_on_data:
            return Variable(observations)
        if is_function_of(counts, observations):
            is_count = all(size == shape.sample_count for shape, size in pairs)
            return Variable(observations, min(sizes), max(sizes), True, is_count)
        is_bounded = is_function_of([shape.max_lengths for shape in shapes], observations)
        return Variable(observations, min(sizes), max(sizes) if is_bounded else MAX_SIZE)

    def _observe_long_sequences(
        self, replay: SizeReplay, sample_count: int, node_count: int
    ) -> Iterator[tuple[InputShape, dict[int, Any]]]:
        """Bisect for the longest accepted input. It reveals a threshold inside a call."""
        accepted_length, rejected_length, length = 1, MAX_BAG_LENGTH, MAX_BAG_LENGTH
        while length > accepted_length:
            limits = (
                x.max_length or length if x.pooling == "none" else 1 for x in self._spec.features
            )
            shape = InputShape(sample_count, tuple(limits), is_full=True)
            row = replay.observe_nodes(self._create_placeholders(shape), limits_memory=True)
            yield shape, row
            if len(row) == node_count:
                accepted_length = length
            else:
                rejected_length = length
            length = round((accepted_length * rejected_length) ** 0.5 - 0.1)
            length = min(length, rejected_length - 1)

    def _create_placeholders(self, shape: InputShape) -> GraphInputs:
        spec, count = self._spec, shape.sample_count
        sequences: tuple[Tensor, ...] = tuple(
            create_placeholder((count, length, feature.embedding_dim))
            for feature, length in zip(spec.features, shape.max_lengths, strict=True)
            if feature.pooling == "none"
        )
        lengths = torch.tensor(shape.max_lengths).repeat(count, 1)
        pooled = torch.zeros(count, spec.padded_width)
        inputs = self._create_inputs(InputShape(count, (0,) * len(spec.features)))
        groups = create_full_groups(spec, count)
        embeddings = TensorEmbeddingBatch(spec, pooled, lengths, sequences, groups=groups)
        return inputs._replace(embeddings=embeddings)
