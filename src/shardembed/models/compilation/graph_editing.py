"""Reads and adds the nodes of a graph with fake tensors, and declares our own operators."""

from typing import Any

import torch
from torch import Tensor, fx
from torch._guards import detect_fake_mode

from shardembed.models.execution.random_draws import is_random_call

aten = torch.ops.aten
VIEW_OPERATORS = (aten.view.default, aten.reshape.default, aten._unsafe_view.default)
COPIES = (aten.expand.default, aten.clone.default, aten.alias.default)
SQUEEZES = (aten.unsqueeze.default, aten.squeeze.dim, aten.squeeze.dims, aten.squeeze.default)
DTYPES = (torch.float32, torch.float64, torch.bool, torch.int64, torch.int32)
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


def get_shape(node: fx.Node) -> tuple[int, ...] | None:
    """Return None unless the value of `node` is a tensor of DTYPES with fixed, positive sizes."""
    value = node.meta.get("val")
    if not isinstance(value, Tensor) or value.dtype not in DTYPES:
        return None
    return tuple(value.shape) if all(isinstance(x, int) and x for x in value.shape) else None


def is_zero(value: object) -> bool:
    if isinstance(value, fx.Node):
        return value.target is aten.full.default and is_zero(value.args[1])
    return value == 0


def get_argument(node: fx.Node, index: int, default: Any) -> Any:
    name = node.target._schema.arguments[index].name  # type: ignore[union-attr]
    value = node.args[index] if index < len(node.args) else node.kwargs.get(name)
    return default if value is None else value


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
