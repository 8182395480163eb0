"""Removes the copies with which attention code moves its heads, since products take any strides."""

import itertools
import math
from typing import Any, NamedTuple

import torch
from torch import fx

from shardembed.models.compilation.graph_editing import (
    COPIES,
    add_call,
    get_argument,
    get_shape,
    get_value,
)
from shardembed.models.compilation.subgraphs.operators import describe_operator

aten = torch.ops.aten
# A size, and its stride if the source were contiguous.
Piece = tuple[int, int]


class View(NamedTuple):
    """The result of a chain of views, copies and multiplications by a number."""

    source: fx.Node
    dimensions: list[list[Piece]]
    offset: int = 0
    scale: float = 1
    is_permuted: bool = False

    @property
    def pieces(self) -> list[Piece]:
        return [piece for dimension in self.dimensions for piece in dimension]


def create_identity(node: fx.Node) -> View:
    shape = get_shape(node) or ()
    pieces = [(size, math.prod(shape[index + 1 :])) for index, size in enumerate(shape)]
    return View(node, [[piece] if piece[0] > 1 else [] for piece in pieces])


def reshape_view(view: View, shape: tuple[int, ...]) -> View | None:
    pending: list[Piece] = []
    for size, stride in view.pieces:
        is_adjacent = pending and pending[-1][1] == size * stride
        pending.append((size * pending.pop()[0] if is_adjacent else size, stride))
    dimensions: list[list[Piece]] = [[] for _ in shape]
    for remaining, dimension in zip(shape[::-1], dimensions[::-1], strict=True):
        while remaining > 1:
            size, stride = pending.pop()
            if max(size, remaining) % (count := min(size, remaining)):
                return None
            dimension.insert(0, (count, stride))
            pending += [(size // count, stride * count)] * (size > count)
            remaining //= count
    return view._replace(dimensions=dimensions)


def extend_view(view: View, node: Any) -> View | None:
    """Return None unless `node` continues the chain of its first operand."""
    operator = describe_operator(node)
    if not operator or len(operator.operands) != 1:
        return None
    if operator.kind == "reshape":
        return reshape_view(view, operator.shapes[1])
    if operator.kind == "permutation":
        return view._replace(
            dimensions=[view.dimensions[x] for x in node.args[1]], is_permuted=True
        )
    if node.target is aten.slice.Tensor:
        (window,), dimensions = operator.windows, list(view.dimensions)
        if len(dimensions[window.dimension]) != 1:
            return None
        size, stride = operator.shapes[1][window.dimension], dimensions[window.dimension][0][1]
        dimensions[window.dimension] = [(size, stride)] * (size > 1)
        return view._replace(dimensions=dimensions, offset=view.offset + window.start * stride)
    if node.target in (aten.mul.Scalar, aten.mul.Tensor) and type(node.args[1]) is float:
        is_float = get_value(node.args[0]).dtype == torch.float32
        is_scale = is_float and view.source is not node.args[0] and 1e-3 < node.args[1] < 1e3
        return view._replace(scale=view.scale * node.args[1]) if is_scale else None
    return view if node.target in COPIES and operator.shapes[0] == operator.shapes[1] else None


def describe_views(graph: fx.Graph) -> dict[fx.Node, View]:
    views: dict[fx.Node, View] = {}
    for node in graph.nodes:
        for operand in node.all_input_nodes[:1]:
            if view := extend_view(views.get(operand) or create_identity(operand), node):
                views[node] = view
    return views


def find_first_branch(source: fx.Node, views: dict[fx.Node, View]) -> View | None:
    """Return the last view through which all uses of `source` pass."""
    view, node = None, source
    while len(node.users) == 1 and (node := next(iter(node.users))) in views:
        if views[node].source is not source:
            break
        view = views[node]
    return view


class ViewRewriter:
    def __init__(self, graph: fx.Graph) -> None:
        self._graph, self._views = graph, describe_views(graph)
        self._replacements: dict[fx.Node, fx.Node] = {}

    def rewrite_sources(self) -> None:
        """Make a product or a concatenation write its result in the order of its use."""
        for node in list(self._graph.nodes):
            view = find_first_branch(node, self._views)
            if view and view.is_permuted and view.pieces:
                with self._graph.inserting_before(node):
                    if node.target is aten.bmm.default:
                        self._transpose_product(view)
                    elif node.target is aten.cat.default:
                        self._permute_concatenation(view)

    def rewrite_operands(self) -> None:
        """Replace each chain by one permutation."""
        for node in list(self._graph.nodes):
            if node not in self._views and describe_operator(node):
                with self._graph.inserting_before(node):
                    if node.target is aten.bmm.default:
                        self._rewrite_batched_product(node)
                    else:
                        node.args = fx.node.map_arg(node.args, self._replace_operand)

    def _replace_operand(self, node: fx.Node) -> fx.Node:
        view = self._views.get(node)
        if node in self._replacements or not view or not view.is_permuted:
            return self._replacements.get(node, node)
        if node.target is aten.permute.default and get_value(node).dim() == 2:
            # The products of both gradients share one copy.
            source = self._replace_operand(node.all_input_nodes[0])
            return node if source is node.args[0] else self._call(node.target, source, node.args[1])
        if not (result := self._build_view(view)):
            return node
        result = result if view.scale == 1 else self._call(aten.mul.Tensor, result, view.scale)
        self._replacements[node] = self._call(aten.reshape.default, result, get_shape(node))
        return self._replacements[node]

    def _rewrite_batched_product(self, node: Any) -> None:
        """Scale its result instead of its operands."""
        operands, scale = list(node.args), 1.0
        for index, operand in enumerate(operands):
            view = self._views.get(operand)
            if view and view.is_permuted and (result := self._build_view(view)):
                if len(view.dimensions[0]) > 1:  # `ProductRewriter` removes this copy.
                    result = self._call(
                        aten.clone.default, result, memory_format=torch.contiguous_format
                    )
                operands[index] = self._call(aten.reshape.default, result, get_shape(operand))
                scale *= view.scale
        result = self._call(node.target, *operands)
        self._replacements[node] = (
            result if scale == 1 else self._call(aten.mul.Tensor, result, scale)
        )
        node.replace_all_uses_with(self._replacements[node])

    def _call(self, function: Any, *args: Any, **kwargs: Any) -> fx.Node:
        return add_call(self._graph, function, *args, **kwargs)

    def _transpose_product(self, view: View) -> None:
        column_count = get_value(view.source).shape[2]
        if column_count > 1 and view.pieces[-1][1] == column_count:
            left, right = (self._call(aten.permute.default, x, [0, 2, 1]) for x in view.source.args)
            product = self._call(aten.bmm.default, right, left)
            view.source.replace_all_uses_with(self._call(aten.permute.default, product, [0, 2, 1]))

    def _permute_concatenation(self, view: View) -> None:
        parts: Any = view.source.args[0]
        strides = [x[0][1] if x else 0 for x in create_identity(view.source).dimensions]
        if not describe_operator(view.source) or not all(strides):
            return

        def locate_dimension(dimension: int) -> tuple[int, int]:
            pieces = enumerate(view.pieces)
            indices = (i for i, (size, x) in pieces if x <= strides[dimension] < size * x)
            return next(indices, 0), dimension

        order = sorted(range(len(strides)), key=locate_dimension)
        parts = [self._call(aten.permute.default, part, order) for part in parts]
        dimension = order.index(get_argument(view.source, 1, 0) % len(order))
        result = self._call(aten.cat.default, parts, dimension)
        inverse = list(map(order.index, sorted(order)))
        view.source.replace_all_uses_with(self._call(aten.permute.default, result, inverse))

    def _build_view(self, view: View) -> fx.Node | None:
        """Return a node with one dimension for each piece, without the scale."""
        pieces = sorted(view.pieces, key=lambda piece: -piece[1])
        strides = [get_value(view.source).numel(), *(stride for _, stride in pieces)]
        if strides[-1] != 1 or any(x % y for x, y in itertools.pairwise(strides)):
            return None
        extents = [outer // inner for outer, inner in itertools.pairwise(strides)]
        source = self._replacements.get(view.source, view.source)
        result = self._call(aten.reshape.default, source, extents)
        for dimension, ((size, stride), extent) in enumerate(zip(pieces, extents, strict=True)):
            if (start := view.offset // stride % extent) + size > extent:
                return None
            if size < extent:
                result = self._call(aten.slice.Tensor, result, dimension, start, start + size)
        return self._call(aten.permute.default, result, list(map(pieces.index, view.pieces)))


def rewrite_views(graph: fx.Graph) -> None:
    """A permuted concatenation changes the use of its operands, so sources take two passes."""
    for rewrite in (*[ViewRewriter.rewrite_sources] * 2, ViewRewriter.rewrite_operands):
        rewrite(ViewRewriter(graph))
        graph.eliminate_dead_code()
