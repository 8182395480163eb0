"""Replays a graph without its guards, to observe the sizes that they read on any input."""

import math
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any, Literal

import torch
from msgspec.structs import replace
from torch import Tensor
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_map_only

from shardembed.models.call_arguments import decode_argument
from shardembed.models.execution.random_draws import bind_arguments
from shardembed.models.graphs.execution import GraphInputs, compile_node
from shardembed.models.graphs.records import (
    DENSE,
    EMBEDDING_METHODS,
    GUARD,
    SAMPLE_COUNT,
    SELECTING_METHODS,
    STATE,
    Node,
    iterate_references,
)
from shardembed.models.graphs.tracing import Trace
from shardembed.models.operator_log import get_storage_key, list_tensors

MAX_ELEMENT_COUNT = 2**21
RECURRENT_FUNCTIONS = frozenset({"torch.gru", "torch.lstm", "torch.rnn_tanh", "torch.rnn_relu"})
SHAPE_FUNCTIONS = frozenset(
    {SAMPLE_COUNT, "len", *(f"Tensor.{name}" for name in ("size", "numel", "nelement", "dim"))}
)
VALUE_TAGS = frozenset({torch.Tag.dynamic_output_shape, torch.Tag.data_dependent_output})
# These read only the type or the shape of their first or their second argument.
CREATING_FUNCTIONS = frozenset(
    {"Tensor.new", *(f"Tensor.new_{name}" for name in ("ones", "zeros", "full", "empty", "tensor"))}
    | {f"torch.{name}_like" for name in ("ones", "zeros", "full", "empty")}
)
CONVERTING_FUNCTIONS = frozenset(
    f"Tensor.{name}" for name in ("to", "type_as", "expand_as", "view_as", "reshape_as")
)
# The last result of these ATen operators has indices into their argument `dim`.
INDEX_OPERATORS = frozenset({"argmax", "argmin", "max", "min", "topk", "sort"})
COPYING_OPERATORS = frozenset({"clone", "_to_copy", "index", "index_select", "gather"})


# Which values a replay changes: the arguments that determine a size, or the integers that it reads.
Variation = Literal["selections", "integers"]


def vary_selection(tensor: Tensor) -> Tensor:
    """Return a mask with another count, or distinct positive values."""
    if tensor.dtype == torch.bool:
        return torch.full_like(tensor, not tensor.all())
    return torch.arange(1, tensor.numel() + 1).reshape(tensor.shape).to(tensor.dtype)


def increment_integers(value: Any) -> Any:
    return tree_map_only(int, lambda each: each if isinstance(each, bool) else each + 1, value)


def create_placeholder(shape: Sequence[int], dtype: torch.dtype = torch.float32) -> Tensor:
    return torch.zeros((), dtype=dtype).expand(shape)


def is_small(value: object) -> bool:
    return all(math.prod(each.shape) <= MAX_ELEMENT_COUNT for each in list_tensors(value))


class IndexBounds:
    """Finds the tensors whose values are below the size of a dimension, as those of `argmax`."""

    def __init__(self) -> None:
        self._bounds: dict[int, tuple[int, Tensor]] = {}  # The tensor keeps its storage key unique.

    def get_bound(self, tensor: Tensor) -> float:
        return self._bounds.get(get_storage_key(tensor), (math.inf,))[0]

    def add_operator(self, function: Any, args: Sequence[Any], kwargs: Any, result: Any) -> None:
        name, bound = function.overloadpacket.__name__, math.inf
        if function._schema.is_mutable:
            for tensor in list_tensors((args[:1], kwargs)):
                self._bounds.pop(get_storage_key(tensor), None)
        elif name in COPYING_OPERATORS:
            bound = self.get_bound(args[0])
        elif name in INDEX_OPERATORS and args[0].dim():
            dimension = bind_arguments(function, args, kwargs).get("dim")
            bound = math.inf if dimension is None else args[0].shape[dimension]
        if bound < math.inf:
            indices = list_tensors(result)[-1]
            self._bounds[get_storage_key(indices)] = int(bound), indices


class SizeMode(TorchDispatchMode):
    """With `limits_memory`, an operator on large tensors returns zeros that take no memory."""

    def __init__(self, limits_memory: bool) -> None:
        super().__init__()
        self._limits_memory = limits_memory
        self.has_read_values = False  # Whether values may have determined a size.
        self.has_placeholder = False
        self.variation: Variation | None = None
        self.constant_keys = set[int]()  # Of the storages that `variation` does not change.
        self.written_keys = set[int]()
        self.index_bounds: IndexBounds | None = None

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False  # Otherwise the first operator imports the compiler, which takes seconds.

    def __torch_dispatch__(
        self, function: Any, types: object, args: Sequence[Any] = (), kwargs: Any = None
    ) -> Any:
        result = self._call_operator(function, args, kwargs or {})
        if self.index_bounds:
            self.index_bounds.add_operator(function, args, kwargs or {}, result)
        return result

    def _call_operator(self, function: Any, args: Sequence[Any], kwargs: Any) -> Any:
        reads_values = not VALUE_TAGS.isdisjoint(function.tags)
        if function is torch.ops.aten.index.Tensor:
            reads_values = any(each.dtype == torch.bool for each in list_tensors(args[1]))
        self.has_read_values |= reads_values
        if function._schema.is_mutable:
            self.written_keys.update(map(get_storage_key, list_tensors((args[:1], kwargs))))
        if reads_values and self.variation:
            return self._call_varied_operator(function, list(args), kwargs)
        if not self._limits_memory:
            return function(*args, **kwargs)
        meta_args, meta_kwargs = tree_map_only(Tensor, lambda x: x.to("meta"), (args, kwargs))
        try:
            result = function(
                *meta_args, **meta_kwargs | ({"device": "meta"} if "device" in kwargs else {})
            )
        except RuntimeError:  # It needs values, or has no implementation for sizes alone.
            if not is_small(args):
                raise
            return function(*args, **kwargs)
        if is_small((args, result)) and "attention" not in function.name():
            return function(*args, **kwargs)
        self.has_placeholder = True
        if function._schema.is_mutable:
            return args[0]
        return tree_map_only(Tensor, lambda x: create_placeholder(x.shape, x.dtype), result)

    def _call_varied_operator(self, function: Any, args: list[Any], kwargs: Any) -> Any:
        def is_variable(tensor: Tensor) -> bool:
            return get_storage_key(tensor) not in self.constant_keys

        if self.variation == "integers":
            result = function(*args, **kwargs)
            return (
                increment_integers(result) if any(map(is_variable, list_tensors(args))) else result
            )
        if function is torch.ops.aten.index.Tensor:
            is_mask = [x is not None and x.dtype == torch.bool and is_variable(x) for x in args[1]]
            args[1] = [vary_selection(x) if y else x for x, y in zip(args[1], is_mask, strict=True)]
        elif function is torch.ops.aten.bincount.default and self.index_bounds:
            min_length = bind_arguments(function, args, kwargs).get("minlength") or 0
            if is_variable(args[0]) and self.index_bounds.get_bound(args[0]) > min_length:
                args[0] = vary_selection(args[0])
        elif torch.Tag.dynamic_output_shape in function.tags:
            index = int(function is torch.ops.aten.masked_select.default)
            if is_variable(args[index]):
                args[index] = vary_selection(args[index])
        return function(*args, **kwargs)


def create_recurrent_placeholder(node: Node) -> Callable[[list[Any]], Any]:
    """The function itself would run one step for each element of the sequence."""
    get_arguments = decode_argument(node.args)

    def create_results(results: list[Any]) -> tuple[Tensor, ...]:
        inputs, *arguments = get_arguments(results)
        is_packed = list_tensors(arguments[0])[0].dtype == torch.int64
        states, is_bidirectional = list_tensors(arguments[is_packed]), arguments[6 + is_packed]
        width = states[0].shape[-1] * (1 + is_bidirectional)
        return create_placeholder((*inputs.shape[:-1], width)), *states

    return create_results


class ValueDependence:
    """Finds the results that the values of the source nodes determine."""

    def __init__(self, source_indices: Collection[int]) -> None:
        self._indices = set(source_indices)
        self._written_keys = set[int]()  # Of the storages to which such a node has written.

    def is_dependent(self, index: int, result: object) -> bool:
        keys = map(get_storage_key, list_tensors(result))
        return index in self._indices or not self._written_keys.isdisjoint(keys)

    def list_constant_keys(self, arguments: list[int], results: list[Any]) -> set[int]:
        constants = [results[x] for x in arguments if not self.is_dependent(x, results[x])]
        return set(map(get_storage_key, list_tensors(constants)))

    def add_node(
        self, index: int, node: Node, results: list[Any], written_keys: Collection[int]
    ) -> None:
        arguments = node.args[1:] if node.function in CREATING_FUNCTIONS else node.args
        arguments = arguments[:1] if node.function in CONVERTING_FUNCTIONS else arguments
        indices = (x["node"] for x in iterate_references(replace(node, args=arguments)))
        is_dependent = any(self.is_dependent(each, results[each]) for each in indices)
        if is_dependent and node.function not in SHAPE_FUNCTIONS:
            self._indices.add(index)
            self._written_keys.update(written_keys)


class SizeReplay:
    def __init__(
        self, trace: Trace, observed_indices: Collection[int], changing_names: Collection[str]
    ) -> None:
        """`changing_names` are those of the state that training may change."""
        self._trace, self._observed_indices = trace, observed_indices
        self._nodes = trace.graph.nodes[: max(observed_indices) + 1]
        self._arguments = [[x["node"] for x in iterate_references(node)] for node in self._nodes]
        self._functions = [compile_node(node, trace.constants, "") for node in self._nodes]
        self._last_uses = {x: index for index, each in enumerate(self._arguments) for x in each}
        self._source_indices = [
            index
            for index, node in enumerate(self._nodes)
            if node.function in (DENSE, *EMBEDDING_METHODS)
            or (node.function == STATE and node.args[0] in changing_names)
        ]
        self.data_dependent_indices = set[int]()  # Of the nodes whose sizes may depend on values.

    def observe_nodes(
        self,
        inputs: GraphInputs,
        limits_memory: bool = False,
        variations: Mapping[int, Variation] | None = None,
    ) -> dict[int, Any]:
        """Return the results of the observed nodes, except those for which a call has failed.

        A result that the values or the strides of a placeholder have determined is None.
        """
        results: list[Any] = [*[None] * len(self._nodes), inputs]
        failed_indices, placeholder_indices, observations = set[int](), set[int](), {}
        dependence = ValueDependence(self._source_indices)
        with SizeMode(limits_memory) as mode, torch.no_grad():
            mode.index_bounds = IndexBounds() if variations else None
            for index, node in enumerate(self._nodes):
                arguments, function = self._arguments[index], self._functions[index]
                if node.function == GUARD or not failed_indices.isdisjoint(arguments):
                    failed_indices.add(index)
                    continue
                if limits_memory and node.function in RECURRENT_FUNCTIONS:
                    function = create_recurrent_placeholder(node)
                mode.has_read_values = node.function in SELECTING_METHODS
                mode.has_placeholder = not placeholder_indices.isdisjoint(arguments)
                mode.variation = variations.get(index) if variations else None
                mode.written_keys.clear()
                if mode.variation:
                    mode.constant_keys = dependence.list_constant_keys(arguments, results)
                try:
                    result = function(results)
                    if mode.variation == "integers" and node.function == "Tensor.tolist":
                        result = increment_integers(result)
                    is_written = index in self._trace.graph.written_indices
                    results[index] = result.clone() if is_written else result
                except Exception:  # The code would fail too, or take another path.
                    failed_indices.add(index)
                    continue
                if variations:
                    dependence.add_node(index, node, results, mode.written_keys)
                if mode.has_read_values or not self.data_dependent_indices.isdisjoint(arguments):
                    self.data_dependent_indices.add(index)
                if mode.has_placeholder and node.function not in SHAPE_FUNCTIONS:
                    placeholder_indices.add(index)
                if index in self._observed_indices:
                    value = result.item() if isinstance(result, Tensor) else result
                    observations[index] = None if index in placeholder_indices else value
                for argument in arguments:
                    if self._last_uses[argument] == index:
                        results[argument] = None
        return observations
