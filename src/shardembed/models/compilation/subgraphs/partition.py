"""Divides a subgraph into stages, between which the main graph computes its inputs."""

from typing import NamedTuple

import torch
from torch import fx

from shardembed.models.compilation.graph_editing import is_random_node
from shardembed.models.compilation.subgraphs.axes import Labels
from shardembed.models.compilation.subgraphs.propagation import Members, is_local

aten = torch.ops.aten
Input = tuple[fx.Node, Labels]


class Partition(NamedTuple):
    members: Members
    # By node of the main graph and by result, how many stages precede it.
    preceding_counts: dict[fx.Node, int]
    inputs: list[list[Input]]  # By stage, those that it receives first.
    results: list[list[fx.Node]]  # By stage.


def is_result(members: Members, node: fx.Node) -> bool:
    return not is_local(members, node) or any(user not in members for user in node.users)


def find_transposed_source(members: Members, node: fx.Node, labels: Labels) -> fx.Node | None:
    """Return the weight of a linear layer, which the main graph would copy to transpose it."""
    if node.target is aten.permute.default and not any(labels) and node not in members:
        return node.all_input_nodes[0]
    return None


def find_input(members: Members, node: fx.Node, labels: Labels) -> Input | None:
    """Return what the subgraph must receive for an operand."""
    if is_local(members, node) or node.target is aten.full.default:
        return None
    source = find_transposed_source(members, node, labels)
    if source and source not in members:
        return find_input(members, source, labels)
    return node, labels


def partition_graph(graph: fx.Graph, members: Members) -> Partition:
    """Each node gets the earliest stage. Random numbers keep their order."""
    counts, stages, random_count = dict[fx.Node, int](), dict[fx.Node, int](), 0
    for node in graph.nodes:
        if node in members:
            operands = node.all_input_nodes
            stages[node] = max(stages[x] if is_local(members, x) else counts[x] for x in operands)
            counts[node] = stages[node] + 1
        else:
            counts[node] = max((counts[each] for each in node.all_input_nodes), default=0)
            if is_random_node(node):
                counts[node] = random_count = max(counts[node], random_count)
    stage_count = 1 + max(stages.values(), default=-1)
    partition = Partition(
        members, counts, [[] for _ in range(stage_count)], [[] for _ in range(stage_count)]
    )
    for node, member in members.items():
        if is_result(members, node):
            partition.results[stages[node]].append(node)
        for operand in member.list_operands():
            if (each := find_input(members, *operand)) and each not in partition.inputs[
                counts[each[0]]
            ]:
                partition.inputs[counts[each[0]]].append(each)
    return partition
