"""The stored form of a graph. See docs/export-format.md."""

import math
from collections.abc import Callable, Iterator, Sequence
from operator import itemgetter
from typing import Any, Literal

import msgspec
import safetensors.torch
import torch
from msgspec import Struct
from torch import Tensor

# The functions of the nodes that call nothing.
DENSE, STATE, CONSTANT, SAMPLE_COUNT, GUARD = "dense", "state", "constant", "sample_count", "guard"
ARRAY, OUTPUT = "array", "output"
EMBEDDING_METHODS = (
    "get_feature",
    "get_padded",
    "get_bags",
    "get_sequence",
    "get_unpadded_sequence",
    "get_sequence_group",
    "get_unpadded_sequence_group",
    "get_dense_sequence",
    "get_lengths",
    "get_requests",
)
# The methods whose first result has a length that depends on the input's values.
SELECTING_METHODS = (
    "get_bags",
    "get_unpadded_sequence",
    "get_unpadded_sequence_group",
    "get_requests",
)
DOCUMENT_KEY = "graphs.json"
ENUMERATION_TYPES = (torch.dtype, torch.layout, torch.memory_format)
PYTHON_VALUES = {"bool": bool, "int": int, "float": float, "...": ...}
CONTAINER_CONSTRUCTORS: dict[str, Callable[[list[Any]], object]] = {
    "tuple": tuple,
    "size": torch.Size,
    "slice": lambda items: slice(*items),
    "complex": lambda items: complex(*items),
    "dict": dict,
}

# Returns an argument, given the results of the earlier nodes.
ArgumentGetter = Callable[[list[Any]], Any]


class Node(Struct, frozen=True, array_like=True, omit_defaults=True):
    function: str
    args: list[Any] = []  # Results of `encode_argument`.
    kwargs: dict[str, Any] = {}
    autocast_dtype: str | None = None


class Graph(Struct, frozen=True):
    """One path through the model's code. Its last node has the function OUTPUT."""

    nodes: list[Node]
    written_indices: list[int]  # Of the DENSE, STATE and CONSTANT nodes that later ones write to.
    guard_locations: dict[int, str]  # The source line of each GUARD node.


class ScoringGraphs(Struct, frozen=True):
    version: Literal[1]
    graphs: list[Graph]  # The first one whose guards hold applies.
    # If none does, the last sample is repeated up to this count. 0 if that would change scores.
    padded_sample_count: int
    # The names of the `state_dict` in their order, each with whether it is a parameter.
    state_names: list[tuple[str, bool]]


class UnsupportedArgumentError(Exception):
    """A graph cannot store a value of this type."""


def encode_argument(value: Any, find_node: Callable[[Any], int | None]) -> Any:
    """Return a JSON value. `find_node` returns the index of the node that computes a value."""

    def encode_items(items: Any) -> list[Any]:
        return [encode_argument(item, find_node) for item in items]

    if (index := find_node(value)) is not None:
        return {"node": index}
    if value is None or isinstance(value, bool):
        return value
    if isinstance(value, int):
        return int(value)
    if isinstance(value, str):
        return str.__str__(value)
    if isinstance(value, float):
        return float(value) if math.isfinite(value) else {"float": str(value)}
    if isinstance(value, list | range):
        return encode_items(value)
    if isinstance(value, tuple):
        return {"size" if isinstance(value, torch.Size) else "tuple": encode_items(value)}
    if isinstance(value, slice):
        return {"slice": encode_items((value.start, value.stop, value.step))}
    if isinstance(value, complex):
        return {"complex": encode_items((value.real, value.imag))}
    if isinstance(value, dict):
        return {"dict": encode_items(map(list, value.items()))}
    if isinstance(value, ENUMERATION_TYPES):
        return {"torch": str(value).removeprefix("torch.")}
    if isinstance(value, torch.device):
        return str(value)
    if isinstance(value, type(torch.FloatTensor)):  # `Tensor.type` also accepts its name.
        return f"{value.__module__}.{value.__name__}"
    if name := next((name for name, each in PYTHON_VALUES.items() if each is value), None):
        return {"python": name}
    raise UnsupportedArgumentError(type(value).__name__)


def decode_argument(argument: Any) -> ArgumentGetter:
    value = argument
    match argument:
        case {"node": int(index)}:
            return itemgetter(index)
        case {"float": str(text)}:
            value = float(text)
        case {"python": str(name)}:
            value = PYTHON_VALUES[name]
        case {"torch": str(name)} if isinstance(vars(torch).get(name), ENUMERATION_TYPES):
            value = vars(torch)[name]
        case list():
            getters = list(map(decode_argument, argument))
            return lambda results: [getter(results) for getter in getters]
        case dict():
            ((tag, items),) = argument.items()
            construct, get_items = CONTAINER_CONSTRUCTORS[tag], decode_argument(items)
            return lambda results: construct(get_items(results))
    return lambda _: value


def iterate_references(node: Node) -> Iterator[dict[str, int]]:
    """Yield each `{"node": index}` in the arguments of `node`."""
    pending = [*node.args, *node.kwargs.values()]
    while pending:
        if isinstance(argument := pending.pop(), list):
            pending += argument
        elif isinstance(argument, dict) and "node" in argument:
            yield argument
        elif isinstance(argument, dict):
            pending += argument.values()


def encode_graph_file(graphs: ScoringGraphs, constants: dict[str, Tensor]) -> bytes:
    document = torch.frombuffer(bytearray(msgspec.json.encode(graphs)), dtype=torch.uint8)
    return safetensors.torch.save(constants | {DOCUMENT_KEY: document})


def decode_graph_file(content: bytes) -> tuple[ScoringGraphs, dict[str, Tensor]]:
    # The copies have PyTorch's alignment, by which BLAS libraries choose their summation order.
    tensors = {name: tensor.clone() for name, tensor in safetensors.torch.load(content).items()}
    document = tensors.pop(DOCUMENT_KEY).numpy().tobytes()
    return msgspec.json.decode(document, type=ScoringGraphs), tensors


def list_compared_integers(graphs: Sequence[Graph]) -> set[int]:
    """Return the integers in the conditions of guards, near which a size may take another path."""
    integers = set()
    for graph in graphs:
        pending = [node for node in graph.nodes if node.function == GUARD]
        visited = set[int]()
        while pending:
            node = pending.pop()
            integers |= {abs(each) for each in node.args if type(each) is int}
            indices = {reference["node"] for reference in iterate_references(node)} - visited
            visited |= indices
            pending += [each for i in indices if "." not in (each := graph.nodes[i]).function]
    return integers
