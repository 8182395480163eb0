"""Adds nodes to a graph whose nodes have fake tensors, and declares our own operators."""

from typing import Any

import torch
from torch import Tensor, fx
from torch._guards import detect_fake_mode

from shardembed.models.execution.random_draws import is_random_call

library = torch.library.Library("shardembed", "DEF")


def define_operator(
    schema: str, create_result: Any, *tags: torch.Tag, layout: torch.Tag = torch.Tag.flexible_layout
) -> Any:
    """It has no implementation: the generated call is replaced by that of a Python function."""
    name = library.define(schema, tags=[layout, *tags])
    torch.library.register_fake(f"shardembed::{name}", create_result, lib=library)
    return getattr(torch.ops.shardembed, name).default


def get_value(node: Any) -> Tensor:
    return node.meta["val"]


def is_random_node(node: fx.Node) -> bool:
    is_operator = isinstance(node.target, torch._ops.OpOverload)
    return is_operator and is_random_call(node.target, node.args, node.kwargs)


def add_call(graph: fx.Graph, function: Any, *args: Any, **kwargs: Any) -> fx.Node:
    node, values = graph.call_function(function, args, kwargs), fx.node.map_arg(args, get_value)
    with detect_fake_mode():  # type: ignore[union-attr]
        node.meta["val"] = function(*values, **kwargs)
    return node


def get_size(node: fx.Node, dimension: int) -> Any:
    """Return an integer, or the node that computes it."""
    size = get_value(node).shape[dimension]
    if isinstance(size, int):
        return size
    return add_call(node.graph, torch.ops.aten.sym_size.int, node, dimension)
