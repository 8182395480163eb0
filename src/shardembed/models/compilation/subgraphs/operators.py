"""How each supported operator relates the dimensions of its *ports*: operands, then the result."""

import functools
from typing import Any, Literal, NamedTuple

import torch
from torch import fx
from torch.utils._pytree import tree_leaves

from shardembed.models.compilation.elementwise_rewriting import is_pointwise
from shardembed.models.compilation.graph_editing import (
    COPIES,
    SQUEEZES,
    VIEW_OPERATORS,
    get_argument,
    get_shape,
    get_value,
)
from shardembed.models.compilation.subgraphs.axes import (
    NO_LABEL,
    Axis,
    AxisConflictError,
    Label,
    Labels,
    count_axes,
    create_label,
    flatten_labels,
    get_token_axis,
    has_samples,
    has_tokens,
    unflatten_label,
)
from shardembed.models.programs.records import MIN_TOKEN_COUNT

aten = torch.ops.aten
SUMS = (aten.sum.dim_IntList, aten.sum.default)
REDUCTIONS = (*SUMS, aten.amax.default, aten.any.dim, aten.any.dims)
PRODUCTS = (aten.mm.default, aten.addmm.default, aten.bmm.default)

Kind = Literal["pointwise", "permutation", "reshape", "reduction", "product", "windows"]
Position = tuple[int, int]  # A port and one of its dimensions.


class Window(NamedTuple):
    """Port `part` is the range from `start` of port `whole`."""

    whole: int
    part: int
    dimension: int
    start: int


class Operator(NamedTuple):
    kind: Kind
    operands: list[fx.Node]
    shapes: list[tuple[int, ...]]  # By port.
    links: list[list[Position]]  # Each has positions with one index.
    windows: list[Window]


def list_reduced_dimensions(node: fx.Node) -> tuple[int, ...]:
    rank = get_value(node.args[0]).dim()
    dimensions = [] if node.target is aten.sum.default else tree_leaves(get_argument(node, 1, []))
    return tuple(sorted(each % rank for each in dimensions or range(rank)))


def list_windows(node: fx.Node, shapes: list[tuple[int, ...]]) -> list[Window]:
    result = len(shapes) - 1
    if node.target is aten.cat.default and len(set(map(len, shapes))) == 1:
        dimension = get_argument(node, 1, 0) % len(shapes[0])
        starts = [sum(shape[dimension] for shape in shapes[:port]) for port in range(result)]
        return [Window(result, port, dimension, start) for port, start in enumerate(starts)]
    if node.target not in (aten.slice.Tensor, aten.slice_scatter.default):
        return []
    dimension = get_argument(node, result, 0) % len(shapes[0])
    bounds = slice(*(get_argument(node, result + index, None) for index in (1, 2, 3)))
    start, _, step = bounds.indices(shapes[0][dimension])
    return [Window(0, 1, dimension, start)] if step == 1 else []


def link_dimensions(subscripts: list[Any], shapes: list[tuple[int, ...]]) -> list[list[Position]]:
    """Link the dimensions that have one subscript, as in `einsum`, except the broadcast ones."""
    links: dict[object, list[Position]] = {}
    for port, (names, shape) in enumerate(zip(subscripts, shapes, strict=True)):
        for dimension, name in enumerate(names):
            if shape[dimension] > 1:
                links.setdefault(name, []).append((port, dimension))
    return list(links.values())


def describe_operator(node: fx.Node) -> Operator | None:
    operands = [x for x in tree_leaves((node.args, node.kwargs)) if isinstance(x, fx.Node)]
    shapes: list[Any] = [get_shape(each) for each in (*operands, node)]
    if node.op != "call_function" or not operands or None in shapes:
        return None
    subscripts: list[Any] = [list(range(-len(shape), 0)) for shape in shapes]
    kind: Kind = "pointwise"
    if windows := list_windows(node, shapes):
        kind = "windows"
        for window in windows:
            subscripts[window.part][window.dimension] = window
    elif node.target in (*VIEW_OPERATORS, *SQUEEZES):
        return Operator("reshape", operands, shapes, [], [])
    elif node.target is aten.permute.default:
        kind, subscripts[1] = "permutation", [subscripts[0][x] for x in get_argument(node, 1, ())]
    elif node.target in REDUCTIONS and shapes[0]:
        kind, reduced = "reduction", list_reduced_dimensions(node)
        if len(shapes[1]) < len(shapes[0]):
            subscripts[1] = [x for index, x in enumerate(subscripts[0]) if index not in reduced]
    elif node.target in PRODUCTS and not node.kwargs:
        kind, names = "product", ["bmn", "bmk", "bkn", "bmn"][-len(shapes) :]
        subscripts = [x[3 - len(shape) :] for x, shape in zip(names, shapes, strict=True)]
    elif not (node.target in COPIES or is_pointwise(node)):
        return None
    return Operator(kind, operands, shapes, link_dimensions(subscripts, shapes), windows)


def unify_window(window: Window, sizes: tuple[int, int], whole: Label, part: Label) -> list[Label]:
    """A part has either all tokens, or only positions that every group keeps."""
    start, stop = window.start, window.start + sizes[1]
    if part_axis := get_token_axis(sizes[1], part):
        leading_count = part_axis.leading_count + start
        trailing_count = part_axis.trailing_count + sizes[0] - stop
        whole |= create_label(Axis(True, part_axis.length, leading_count, trailing_count))
    if axis := get_token_axis(sizes[0], whole):
        if start <= axis.leading_count and stop >= axis.stop:
            part = create_label(
                Axis(True, axis.length, axis.leading_count - start, stop - axis.stop)
            )
        elif start < axis.stop and stop > axis.leading_count + MIN_TOKEN_COUNT:
            raise AxisConflictError
    return [whole, part]


def unify_ports(node: fx.Node, operator: Operator, known: list[Labels | None]) -> list[Labels]:
    """Complete the labels of all ports. Raise AxisConflictError if they contradict each other."""
    shapes = operator.shapes
    ports = [list(x or [NO_LABEL] * len(shape)) for x, shape in zip(known, shapes, strict=True)]
    for _ in range(2 if operator.windows else 1):
        for link in operator.links:
            label = NO_LABEL.union(*(ports[port][dimension] for port, dimension in link))
            for port, dimension in link:
                ports[port][dimension] = label
        for window in operator.windows:
            whole, part, dimension, _ = window
            sizes = shapes[whole][dimension], shapes[part][dimension]
            ports[whole][dimension], ports[part][dimension] = unify_window(
                window, sizes, ports[whole][dimension], ports[part][dimension]
            )
    flattened = [flatten_labels(shape, tuple(x)) for shape, x in zip(shapes, ports, strict=True)]
    if operator.kind == "reshape":
        flattened = [functools.reduce(frozenset.union, flattened)] * 2
    results = list(map(unflatten_label, shapes, flattened))
    check_ports(node, operator, results)
    return results


def check_ports(node: fx.Node, operator: Operator, ports: list[Labels]) -> None:
    if any(count_axes(labels, False) > 1 for labels in ports):
        raise AxisConflictError
    # A group would read all of a weight that mixes tokens, for only a few rows.
    if operator.kind == "product" and any(has_tokens(x) and not has_samples(x) for x in ports):
        raise AxisConflictError
    is_additive = node.target in (*SUMS, aten.mm.default, aten.bmm.default)
    if any(map(has_samples, ports)) and not has_samples(ports[-1]) and not is_additive:
        raise AxisConflictError
