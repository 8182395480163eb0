"""Chooses the subgraphs of a training graph. Only the graph decides, never the host."""

import copy
import math
from collections.abc import Iterator, Mapping
from itertools import chain
from typing import Any, NamedTuple

import torch
from torch import Tensor, fx

from shardembed.models.compilation.graph_editing import get_shape, get_value
from shardembed.models.compilation.subgraphs.axes import (
    NO_LABEL,
    Axis,
    Labels,
    create_label,
    has_samples,
)
from shardembed.models.compilation.subgraphs.constants import ConstantEvaluator
from shardembed.models.compilation.subgraphs.extraction import (
    SubgraphBuilder,
    build_main_graph,
    describe_stages,
)
from shardembed.models.compilation.subgraphs.linearity import find_linear_nodes
from shardembed.models.compilation.subgraphs.normalization import normalize_operators
from shardembed.models.compilation.subgraphs.operators import describe_operator
from shardembed.models.compilation.subgraphs.padding import PaddingAnalysis
from shardembed.models.compilation.subgraphs.partition import Partition, is_result, partition_graph
from shardembed.models.compilation.subgraphs.position_lookups import rewrite_position_lookups
from shardembed.models.compilation.subgraphs.propagation import (
    Members,
    Operators,
    has_both_axes,
    is_local,
    propagate_axes,
)
from shardembed.models.compilation.subgraphs.view_rewriting import rewrite_views
from shardembed.models.programs.records import Subgraph

MIN_LENGTH = 8
# The results of a subgraph's products, for a whole micro-batch, must repay the work on its groups.
MIN_VALUE_COUNT, MIN_UNTRIMMED_VALUE_COUNT = 2**12, 2**20
# A group's products have this many results, unless that leaves too few rows for each weight.
GROUP_VALUE_COUNT = 2**18
MIN_GROUP_TOKEN_COUNT = 256
MAX_LENGTH_COUNT = 64  # Each length of a group needs its own recordings.
MAX_SEED_COUNT = 4


class SequenceInput(NamedTuple):
    """A call of `get_sequence` for a feature with `max_length`."""

    feature_index: int
    argument_index: int  # Of its vectors. The mask follows.
    gradient_index: int  # Among the graph's results.


class Extraction(NamedTuple):
    graph: fx.Graph  # See `SubgraphBuilder`.
    subgraph: Subgraph  # Without its source.
    value_count: int  # Of the results of its products, for a whole micro-batch.


def create_labels(node: fx.Node) -> Labels:
    sample_count, length, *rest = get_value(node).shape
    axes = Axis(False, sample_count), Axis(True, length)
    return *map(create_label, axes), *[NO_LABEL] * len(rest)


def describe_operators(graph: fx.Graph) -> Operators:
    return {node: each for node in graph.nodes if (each := describe_operator(node))}


def count_product_values(members: Members) -> int:
    return sum(
        get_value(node).numel()
        for node, member in members.items()
        if member.operator.kind == "product" and has_samples(member.labels)
    )


def select_gradients(members: Members, gradients: set[fx.Node]) -> set[fx.Node]:
    """Return the gradients of sequences that the main graph only passes on. No padding is read."""
    return {
        node
        for node in gradients
        if node in members and members[node].labels == create_labels(node)
        if all(user in members or user.op == "output" for user in node.users)
    }


def prove_trimming(
    graph: fx.Graph,
    seeds: dict[fx.Node, Labels],
    gradients: set[fx.Node],
    constants: ConstantEvaluator,
) -> tuple[Members, PaddingAnalysis] | None:
    """Leave what needs the padding in the main graph, unless that includes a product."""
    operators = describe_operators(graph)
    while True:
        members = propagate_axes(operators, seeds)
        padding = PaddingAnalysis(members, seeds, constants)
        pending = padding.dependent_nodes[:1] or [
            node
            for node in members
            if is_result(members, node) and math.isnan(padding.get_padding(node))
            if node not in select_gradients(members, gradients)
        ]
        if not pending:
            return members, padding
        while pending:
            if operator := operators.pop(node := pending.pop(), None):
                if operator.kind == "product":
                    return None
                operands = (each for each in node.all_input_nodes if is_local(members, each))
                pending += (each for each in operands if math.isnan(padding.get_padding(each)))


def may_merge_samples(partition: Partition, gradients: set[fx.Node]) -> bool:
    """The sums and `gradients` must be linear in the later inputs, and nothing else read those."""
    members = partition.members
    inputs = [node for node, labels in chain(*partition.inputs[1:]) if has_samples(labels)]
    if any(get_value(node).dtype != torch.float32 for node in inputs):
        return False
    linear = find_linear_nodes(members, inputs)
    return linear is not None and all(
        (node in linear) == (node in gradients or not is_local(members, node))
        for node in chain(*partition.results)
    )


def has_small_transfers(partition: Partition) -> bool:
    """The copies of the inputs and results must be small beside what then stays in the caches."""
    members = partition.members
    results = [(node, members[node].labels) for nodes in partition.results for node in nodes]
    exchanged = (x for x, labels in chain(results, *partition.inputs) if has_both_axes(labels))
    byte_count = sum(get_value(each).nbytes for each in exchanged)
    return count_product_values(members) >= byte_count // 2


def extract_subgraph(
    graph: fx.Graph,
    seeds: dict[fx.Node, Labels],
    sequences: list[SequenceInput],
    constants: ConstantEvaluator,
) -> tuple[Partition, Extraction] | None:
    """`sequences` are the inputs in `seeds`, if those are inputs."""
    results: Any = graph.output_node().args[0]
    gradients = {results[each.gradient_index] for each in sequences} - {None}
    gradients = {each for each in gradients if results.count(each) == 1}
    proof = prove_trimming(graph, seeds, gradients, constants) if sequences else None
    members, padding = proof or (propagate_axes(describe_operators(graph), seeds), None)
    value_count = count_product_values(members)
    if value_count < MIN_VALUE_COUNT:
        return None
    partition = partition_graph(graph, members)
    gradients = select_gradients(members, gradients)
    merges_samples = bool(sequences) and may_merge_samples(partition, gradients)
    is_useful = merges_samples or value_count >= MIN_UNTRIMMED_VALUE_COUNT
    if not (padding or (is_useful and has_small_transfers(partition))):
        return None
    sample_count, length = get_value(next(iter(seeds))).shape[:2]
    subgraph = Subgraph(
        stages=describe_stages(partition, padding, gradients),
        feature_indices=[each.feature_index for each in sequences],
        max_length=length,
        is_trimmed=padding is not None,
        has_guards=bool(padding and padding.guards),
        merges_samples=merges_samples,
        length_step=-(-length // MAX_LENGTH_COUNT),
        max_token_count=max(
            MIN_GROUP_TOKEN_COUNT, GROUP_VALUE_COUNT * sample_count * length // value_count
        ),
    )
    builder = SubgraphBuilder(partition, subgraph.stages, padding, length)
    return partition, Extraction(builder.graph, subgraph, value_count)


def iterate_feature_tokens(graph: fx.Graph, sample_count: int) -> Iterator[fx.Node]:
    """Yield the first tensor of each shape that may have one token for each pooled feature."""
    shapes = set[tuple[int, ...]]()
    for node in describe_operators(graph):
        shape = get_shape(node) or ()
        if len(shape) == 3 and shape[0] == sample_count and shape[1] >= MIN_LENGTH:
            if shape not in shapes and len(shapes) < MAX_SEED_COUNT:
                yield node
            shapes.add(shape)


def extract_subgraphs(
    graph: fx.Graph,
    sample_count: int,
    sequences: list[SequenceInput],
    constants: Mapping[str, Tensor],
) -> tuple[fx.Graph, list[Extraction]]:
    """Return the main graph and its subgraphs. `constants` has those placeholders by name."""
    if sample_count < 2 or any("as_strided" in str(node.target) for node in graph.nodes):
        return graph, []
    main, extractions = copy.deepcopy(graph), list[Extraction]()
    rewrite_position_lookups(main, ConstantEvaluator(main, constants))
    normalize_operators(main)
    rewrite_views(main)

    def try_extraction(nodes: list[fx.Node], inputs: list[SequenceInput]) -> bool:
        nonlocal main
        seeds = {node: create_labels(node) for node in nodes}
        if result := extract_subgraph(main, seeds, inputs, ConstantEvaluator(main, constants)):
            main = build_main_graph(main, result[0], result[1].subgraph.stages, len(extractions))
            extractions.append(result[1])
        return result is not None

    by_length: dict[int, list[SequenceInput]] = {}
    for each in sequences:
        vectors = main.find_nodes(op="placeholder")[each.argument_index]
        by_length.setdefault(get_value(vectors).shape[1], []).append(each)
    for length, inputs in by_length.items():
        arguments = main.find_nodes(op="placeholder")
        if length >= MIN_LENGTH:
            try_extraction(
                [arguments[x.argument_index + i] for x in inputs for i in (0, 1)], inputs
            )
    while any(try_extraction([node], []) for node in iterate_feature_tokens(main, sample_count)):
        pass
    return (main if extractions else graph), extractions
