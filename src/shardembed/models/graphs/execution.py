"""Runs a stored scoring graph, without the code from which it was traced."""

import operator
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_map_only

from shardembed.errors import InvalidJobError
from shardembed.models.call_arguments import ArgumentGetter, decode_argument
from shardembed.models.embedding_batch import EmbeddingBatch
from shardembed.models.execution.tensor_embeddings import TensorEmbeddingBatch, collect_inputs
from shardembed.models.graphs.functions import list_functions
from shardembed.models.graphs.records import (
    ARRAY,
    CONSTANT,
    DENSE,
    EMBEDDING_METHODS,
    GUARD,
    OUTPUT,
    SAMPLE_COUNT,
    STATE,
    Graph,
    Node,
    decode_graph_file,
    encode_graph_file,
    iterate_references,
)
from shardembed.models.loss import extract_logits


class GuardError(InvalidJobError):
    """The code would take another path for this input than the one that a graph recorded."""

    location = ""
    is_branch = False  # False if the code converted a size, so that each value needs a graph.


class GraphInputs(NamedTuple):
    dense: Tensor
    embeddings: EmbeddingBatch
    get_state: Callable[[str], Tensor]


def create_guard(location: str) -> Callable[[Any, Any], None]:
    def check_guard(value: Any, expected: Any) -> None:
        if isinstance(value, Tensor) and torch.compiler.is_compiling():  # In `export-serving`.
            torch._assert_async(value == expected, f"The model rejects the input ({location})")
        elif (bool(value) if isinstance(expected, bool) else value) != expected:
            error = GuardError(
                f"The model's graph does not apply to this input: a value was {expected} when it "
                f"was traced ({location}). If the model accepts this input, export it with "
                'model.execution = "eager".'
            )
            error.location, error.is_branch = location, isinstance(expected, bool)
            raise error

    return check_guard


def compile_node(node: Node, constants: Mapping[str, Tensor], location: str) -> ArgumentGetter:
    """Return a function of the results of all nodes, which are followed by the `GraphInputs`."""
    name, getters = node.function, list(map(decode_argument, node.args))
    named_getters = [(key, decode_argument(each)) for key, each in node.kwargs.items()]
    if name == DENSE:
        return lambda results: results[-1].dense
    if name == SAMPLE_COUNT:
        return lambda results: results[-1].embeddings.sample_count
    if name == STATE:
        return lambda results: results[-1].get_state(node.args[0])
    if name in (CONSTANT, ARRAY):
        tensor = constants[node.args[0]]
        value = tensor if name == CONSTANT else tensor.numpy()[() if node.args[1] else ...]
        return lambda _: value
    if name == OUTPUT:
        return getters[0]
    function: Callable[..., Any] | None = list_functions().get(name)
    if name == GUARD:
        function = create_guard(location)
    elif name in EMBEDDING_METHODS:
        getters.insert(0, lambda results: getattr(results[-1].embeddings, name))
        function = operator.call
    if function is None:
        raise InvalidJobError(
            f"The model's graph calls {name!r}, which is not an operator without side effects in "
            f"PyTorch {torch.__version__}."
        )

    def call_function(results: list[Any]) -> Any:
        kwargs = {key: getter(results) for key, getter in named_getters}
        return function(*[getter(results) for getter in getters], **kwargs)

    def call_with_autocast(results: list[Any]) -> Any:
        with torch.autocast("cpu", get_dtype(results)):
            return call_function(results)

    if node.autocast_dtype is None:
        return call_function
    get_dtype = decode_argument({"torch": node.autocast_dtype})
    return call_with_autocast


class GraphFunction:
    def __init__(self, graph: Graph, constants: Mapping[str, Tensor]) -> None:
        self._functions = [
            compile_node(node, constants, graph.guard_locations.get(index, ""))
            for index, node in enumerate(graph.nodes)
        ]
        self._written_indices = frozenset(graph.written_indices)
        last_uses = {
            reference["node"]: index
            for index, node in enumerate(graph.nodes)
            for reference in iterate_references(node)
        }
        self._freed_indices: list[list[int]] = [[] for _ in graph.nodes]
        for index, last_use in last_uses.items():
            self._freed_indices[last_use].append(index)

    def __call__(self, inputs: GraphInputs) -> Any:
        results: list[Any] = [*[None] * len(self._functions), inputs]
        for index, function in enumerate(self._functions):
            result = function(results)
            results[index] = result.clone() if index in self._written_indices else result
            for freed_index in self._freed_indices[index]:
                results[freed_index] = None
        return results[-2]


def run_matching_graph(functions: list[GraphFunction], inputs: GraphInputs) -> Any:
    """Raise the error of a converted size, if any: that graph has the branches of `inputs`."""
    errors = []
    for function in functions:
        try:
            return function(inputs)
        except GuardError as error:
            errors.append(error)
    raise min(errors, key=lambda error: error.is_branch)


def run_padded_graph(
    functions: list[GraphFunction], inputs: GraphInputs, sample_count: int, padded_count: int
) -> Any:
    """Return the outputs of the first `sample_count` samples, the last of which is repeated."""
    dense, *tensors = collect_inputs(inputs.dense, inputs.embeddings, sample_count, padded_count)
    embeddings = TensorEmbeddingBatch(inputs.embeddings.spec, *tensors)
    return tree_map_only(
        Tensor,
        lambda output: output[:sample_count] if output.shape[:1] == (padded_count,) else output,
        run_matching_graph(functions, GraphInputs(dense, embeddings, inputs.get_state)),
    )


class StateContainer(nn.Module):
    """Has the parameters, buffers and children of a layer, but not its code."""

    def __getitem__(self, key: int | str) -> Any:
        return getattr(self, str(key))

    def forward(self, *args: Any, **kwargs: Any) -> Any:
        raise InvalidJobError(
            "The layers of dense_module have only their tensors. For the model's own classes, "
            "pass code_directory to load_model."
        )


class GraphModule(StateContainer):
    """Computes what the model does after `eval()`, and has the names of its `state_dict`."""

    def __init__(self, content: bytes, state: Mapping[str, Tensor]) -> None:
        """`content` is a graph file. The module shares the memory of the tensors in `state`."""
        super().__init__()
        self._load_graphs(content)
        parameters = {id(each): each for each in state.values() if isinstance(each, nn.Parameter)}
        for name, is_parameter in self._scoring_graphs.state_names:
            *path, attribute = name.split(".")
            owner: Any = self
            for child in path:
                owner = owner._modules.setdefault(child, StateContainer())
            tensor = state[name]
            if is_parameter and id(tensor) not in parameters:
                parameters[id(tensor)] = nn.Parameter(tensor, tensor.requires_grad)
            tensors = owner._parameters if is_parameter else owner._buffers
            tensors[attribute] = parameters[id(tensor)] if is_parameter else tensor

    def forward(self, dense: Tensor, embeddings: EmbeddingBatch) -> Any:
        inputs = GraphInputs(dense, embeddings, self._get_state_tensor)
        padded_count = self._scoring_graphs.padded_sample_count
        try:
            outputs = run_matching_graph(self._graph_functions, inputs)
            if dense.shape[0] == 1:  # `squeeze()` may have removed the dimension of the samples.
                extract_logits(outputs, embeddings.spec.label_names, 1)
        except Exception:  # The code may not accept this sample count either.
            if dense.shape[0] >= padded_count:
                raise
            return run_padded_graph(self._graph_functions, inputs, dense.shape[0], padded_count)
        return outputs

    def __getstate__(self) -> dict[str, Any]:
        state = {key: each for key, each in vars(self).items() if not key.startswith("_graph_")}
        content = encode_graph_file(self._scoring_graphs, self._graph_constants)
        return state | {"_scoring_graphs": content}

    def __setstate__(self, state: dict[str, Any]) -> None:
        super().__setstate__(state)
        self._load_graphs(state["_scoring_graphs"])

    def _load_graphs(self, content: bytes) -> None:
        self._scoring_graphs, self._graph_constants = decode_graph_file(content)
        self._graph_functions = [
            GraphFunction(graph, self._graph_constants) for graph in self._scoring_graphs.graphs
        ]

    def _get_state_tensor(self, name: str) -> Tensor:
        *path, attribute = name.split(".")
        owner: Any = self
        for child in path:
            owner = owner._modules[child]
        return (owner._parameters if attribute in owner._parameters else owner._buffers)[attribute]
