"""Looks up positions once, where the code repeats the same constant indices for each sample.

The repeated vectors would be an input of the subgraph, whose gradient each sample must compute.
"""

from typing import Any

import torch
from torch import fx

from shardembed.models.compilation.graph_editing import add_call, get_shape
from shardembed.models.compilation.subgraphs.constants import ConstantEvaluator

aten = torch.ops.aten


def has_equal_rows(node: Any, constants: ConstantEvaluator) -> bool:
    values = constants.get_array(node)
    return (
        values is not None and values.ndim > 1 and len(values) > 1 and (values == values[0]).all()
    )


def rewrite_position_lookups(graph: fx.Graph, constants: ConstantEvaluator) -> None:
    def slice_first_row(node: fx.Node) -> fx.Node:
        return add_call(graph, aten.slice.Tensor, node, 0, 0, 1)

    for node in graph.find_nodes(op="call_function", target=aten.embedding.default):
        if has_equal_rows(indices := node.args[1], constants):
            with graph.inserting_before(node):
                vectors = add_call(graph, node.target, node.args[0], slice_first_row(indices))
                vectors = add_call(graph, aten.expand.default, vectors, get_shape(node))
                node.replace_all_uses_with(
                    add_call(
                        graph, aten.clone.default, vectors, memory_format=torch.contiguous_format
                    )
                )
    target = aten._unsafe_masked_index_put_accumulate.default  # The gradient of a lookup.
    for node in graph.find_nodes(op="call_function", target=target):
        base, mask, (indices, *other_indices), addends = node.args
        if other_indices or not all(has_equal_rows(each, constants) for each in (mask, indices)):
            continue
        shape = get_shape(indices) or ()
        if get_shape(mask) == (*shape, 1) and (get_shape(addends) or ())[:-1] == shape:
            with graph.inserting_before(node):
                sums = add_call(graph, aten.sum.dim_IntList, addends, [0], True)
                node.args = (base, slice_first_row(mask), [slice_first_row(indices)], sums)
