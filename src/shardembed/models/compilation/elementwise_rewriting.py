"""Rewrites the elementwise operators for which Inductor's code would be slow."""

from typing import Any

import torch
from torch import Tensor, fx
from torch._inductor import inductor_prims
from torch.fx.experimental.symbolic_shapes import statically_known_true

from shardembed.models.compilation.graph_editing import (
    add_call,
    define_operator,
    get_size,
    get_value,
)

aten = torch.ops.aten
MIN_BROADCAST_SIZE = 2**16
# `previous` keeps the calls in the order of the code.
DRAW_MASK = define_operator(
    "draw_mask(SymInt[] shape, float probability, Tensor? previous) -> Tensor",
    lambda shape, *_: torch.empty(shape, dtype=torch.bool),
    torch.Tag.nondeterministic_seeded,
)


def decompose_power(base: Tensor, exponent: Any) -> Any:
    """As ATen does. `pow` of C++ is slower, and has another result for negative infinity."""
    return base.rsqrt() if isinstance(exponent, float) and exponent == -0.5 else NotImplemented


POWER_DECOMPOSITIONS = {aten.pow.Tensor_Scalar: decompose_power}


def is_pointwise(node: fx.Node) -> bool:
    is_conversion = node.target is torch.ops.prims.convert_element_type.default
    return is_conversion or torch.Tag.pointwise in getattr(node.target, "tags", ())


def find_view_source(node: Any) -> fx.Node:
    while getattr(node.target, "is_view", False):
        node = node.args[0]
    return node


def store_broadcast_operands(graph: fx.Graph) -> None:
    """Inductor would compute such an operand, as a causal mask, again for each repetition."""
    for node in list(graph.nodes):
        value = node.meta.get("val")
        if not isinstance(value, Tensor) or not is_pointwise(find_view_source(node)):
            continue
        users = [
            user
            for user in node.users
            if is_pointwise(user) or user.target is aten.expand.default
            if not statically_known_true(get_value(user).numel() < MIN_BROADCAST_SIZE)
            if statically_known_true(get_value(user).numel() >= 2 * value.numel())
        ]
        if users and value.dim() and all(isinstance(size, int) for size in value.shape[1:]):
            strides = torch.empty(2, *value.shape[1:], device="meta").stride()
            with graph.inserting_after(node):
                stored = add_call(graph, inductor_prims.force_stride_order, node, strides)
            for user in users:
                user.replace_input_with(node, stored)


def rewrite_dropout(graph: fx.Graph) -> None:
    """Draw each mask with `programs.dropout`, in the order of the input's memory."""
    mask = None
    for node in graph.find_nodes(op="call_function", target=aten.native_dropout.default):
        inputs, probability, is_training = node.args
        if is_training is False or not 0 < probability < 1:
            continue
        order = list(get_value(node)[0].dim_order())
        with graph.inserting_before(node):
            shape = [get_size(inputs, dimension) for dimension in order]
            mask = add_call(graph, DRAW_MASK, shape, 1 - probability, mask)
            is_kept = add_call(
                graph, aten.permute.default, mask, list(map(order.index, sorted(order)))
            )
            outputs = add_call(graph, aten.mul.Tensor, inputs, is_kept)
            outputs = add_call(graph, aten.mul.Tensor, outputs, 1 / (1 - probability))
        for user in list(node.users):
            user.replace_all_uses_with((outputs, is_kept)[user.args[1]])
            graph.erase_node(user)
        graph.erase_node(node)
