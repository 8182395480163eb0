"""The stored form of a graph. See docs/export-format.md."""

from collections.abc import Iterator, Sequence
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
