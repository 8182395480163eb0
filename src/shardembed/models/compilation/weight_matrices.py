"""Follows the matrices of a parameter, and of its gradient, through views and copies.

A parameter may stack the matrices of several experts or layers, and a product may read several
parameters.
"""

import itertools
import math
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import fx
from torch.fx.experimental.symbolic_shapes import statically_known_true

from shardembed.models.compilation.graph_editing import (
    COPIES,
    SQUEEZES,
    VIEW_OPERATORS,
    add_call,
    get_argument,
    get_shape,
    get_value,
    is_zero,
)

aten = torch.ops.aten
# A smaller matrix is cheaper to add as an array than to keep its operands for.
MIN_MATRIX_SIZE = 2**14
SCATTERS = (aten.select_scatter.default, aten.slice_scatter.default)


class Matrix(NamedTuple):
    """The elements of `node` from the index `start`, along two of its dimensions."""

    node: Any
    start: tuple[int, ...]
    dimensions: tuple[int, ...]  # Of its rows and its columns.
    shape: tuple[int, ...]  # Both sizes are above 1.

    def get_range(self, dimension: int) -> range:
        size = dict(zip(self.dimensions, self.shape, strict=True)).get(dimension, 1)
        return range(self.start[dimension], self.start[dimension] + size)

    def shift_start(self, node: Any, dimension: int, offset: int) -> "Matrix":
        start = tuple(x + offset * (index == dimension) for index, x in enumerate(self.start))
        return self._replace(node=node, start=start)

    def is_within_node(self) -> bool:
        ranges = map(self.get_range, range(len(self.start)))
        pairs = zip(ranges, get_value(self.node).shape, strict=True)
        return all(each.start >= 0 and each.stop <= size for each, size in pairs)


def is_large_matrix(shape: tuple[int, ...]) -> bool:
    return len(shape) == 2 and min(shape) > 1 and math.prod(shape) >= MIN_MATRIX_SIZE


def list_strides(shape: tuple[int, ...]) -> list[int]:
    """Return those of a contiguous tensor, with 0 for a size of 1."""
    return [math.prod(shape[index + 1 :]) * (size > 1) for index, size in enumerate(shape)]


def locate_reshaped_matrix(matrix: Matrix, source: fx.Node) -> Matrix | None:
    shape, source_shape = (tuple(get_value(each).shape) for each in (matrix.node, source))
    strides, source_strides = list_strides(shape), list_strides(source_shape)
    if any(strides[each] not in source_strides for each in matrix.dimensions):
        return None
    start = np.unravel_index(np.ravel_multi_index(matrix.start, shape), source_shape)
    dimensions = tuple(source_strides.index(strides[each]) for each in matrix.dimensions)
    return Matrix(source, tuple(map(int, start)), dimensions, matrix.shape)


def locate_scattered_matrix(matrix: Matrix) -> Matrix | None:
    node, rank = matrix.node, len(matrix.start)
    (base, part), dimension = node.args[:2], get_argument(node, 2, 0) % rank
    indices, own = range(get_value(node).shape[dimension]), matrix.get_range(dimension)
    if node.target is aten.select_scatter.default:
        if dimension in matrix.dimensions:
            return None
        if own.start != indices[node.args[3]]:
            return matrix._replace(node=base)
        start = matrix.start[:dimension] + matrix.start[dimension + 1 :]
        dimensions = tuple(each - (each > dimension) for each in matrix.dimensions)
        return Matrix(part, start, dimensions, matrix.shape)
    indices = indices[slice(*(get_argument(node, index, None) for index in (3, 4, 5)))]
    if not set(own) & set(indices):
        return matrix._replace(node=base)
    return matrix.shift_start(part, dimension, -indices.start) if indices.step == 1 else None


def locate_copied_matrix(matrix: Matrix) -> Matrix | None:
    """Return the position in an operand of a view or a copy. It may exceed that operand."""
    node, rank = matrix.node, len(matrix.start)
    sources = node.all_input_nodes
    if not sources or any(get_shape(each) is None for each in sources):
        return None
    if node.target in (*VIEW_OPERATORS, *SQUEEZES, *COPIES):
        is_expanded = get_value(node).numel() != get_value(sources[0]).numel()
        return None if is_expanded else locate_reshaped_matrix(matrix, sources[0])
    if node.target in SCATTERS:
        return locate_scattered_matrix(matrix)
    if node.target is aten.permute.default:
        order = [each % rank for each in node.args[1]]
        start = tuple(matrix.start[order.index(each)] for each in range(rank))
        return Matrix(sources[0], start, tuple(order[x] for x in matrix.dimensions), matrix.shape)
    if node.target is aten.select.int:
        dimension = node.args[1] % (rank + 1)
        index = node.args[2] % get_value(sources[0]).shape[dimension]
        start = (*matrix.start[:dimension], index, *matrix.start[dimension:])
        dimensions = tuple(each + (each >= dimension) for each in matrix.dimensions)
        return Matrix(sources[0], start, dimensions, matrix.shape)
    if node.target is aten.slice.Tensor and get_argument(node, 4, 1) == 1:
        dimension = get_argument(node, 1, 0) % rank
        indices = range(get_value(sources[0]).shape[dimension])[get_argument(node, 2, 0) :]
        return matrix.shift_start(sources[0], dimension, indices.start)
    if node.target is aten.cat.default:
        dimension = get_argument(node, 1, 0) % rank
        for part in node.args[0]:
            if matrix.start[dimension] < (size := get_value(part).shape[dimension]):
                return matrix._replace(node=part)
            matrix = matrix.shift_start(node, dimension, -size)
    return None


def find_product(matrix: Matrix) -> Matrix | None:
    """Return the equal matrix in the result of a product, if there is one."""
    pending, products = [matrix], list[Matrix]()  # Both have addends.
    while pending:
        matrix = pending.pop()
        node, rank = matrix.node, len(matrix.start)
        if get_shape(node) is None or get_value(node).dtype != torch.float32:
            return None
        if not matrix.is_within_node():
            return None
        if node.target in (aten.mm.default, aten.bmm.default):
            if products or min(matrix.dimensions) < rank - 2:
                return None
            products.append(matrix)
        elif node.target is aten.add.Tensor and not node.kwargs:
            if any(
                not isinstance(x, fx.Node) or get_shape(x) != get_shape(node) for x in node.args
            ):
                return None
            pending += (matrix._replace(node=each) for each in node.args)
        elif not is_zero(node):
            if (source := locate_copied_matrix(matrix)) is None:
                return None
            pending.append(source)
    return products[0] if products else None


def add_operands(product: Matrix) -> list[fx.Node]:
    """Return the views [rows, samples] and [samples, columns] whose product is that matrix."""
    graph, rank, views = product.node.graph, len(product.start), []
    for is_column, dimension in enumerate(product.dimensions):
        is_right = int(dimension == rank - 1)
        view, indices = product.node.args[is_right], product.get_range(dimension)
        if rank == 3:
            view = add_call(graph, aten.select.int, view, 0, product.start[0])
        if len(indices) < get_value(view).shape[is_right]:
            view = add_call(graph, aten.slice.Tensor, view, is_right, indices.start, indices.stop)
        if is_right != is_column:
            view = add_call(graph, aten.permute.default, view, [1, 0])
        views.append(view)
    return views


def split_gradient(gradient: fx.Node, sample_count: int) -> list[fx.Node]:
    """Return two operands for each matrix in the last two dimensions, or else no nodes."""
    shape = get_shape(gradient) or ()
    if not is_large_matrix(shape[-2:]):
        return []
    products, dimensions = [], (len(shape) - 2, len(shape) - 1)
    for index in itertools.product(*map(range, shape[:-2])):
        product = find_product(Matrix(gradient, (*index, 0, 0), dimensions, shape[-2:]))
        if not isinstance(product, Matrix):
            return []
        if not statically_known_true(get_value(product.node.args[0]).shape[-1] <= sample_count):
            return []
        products.append(product)
    operands = []
    for product in products:
        with gradient.graph.inserting_before(product.node):
            operands += add_operands(product)
    return operands


def locate_weight(matrix: Matrix) -> Matrix | None:
    """Return the equal matrix in the last two dimensions of an argument of the graph."""
    while matrix.node.op != "placeholder":
        if (source := locate_copied_matrix(matrix)) is None or not source.is_within_node():
            return None
        matrix = source
    return matrix if min(matrix.dimensions) == len(matrix.start) - 2 else None


def add_view(matrix: Matrix) -> fx.Node:
    """`matrix` covers all of the last two dimensions of its node."""
    view, graph = matrix.node, matrix.node.graph
    for index in matrix.start[:-2]:
        view = add_call(graph, aten.select.int, view, 0, index)
    is_transposed = matrix.dimensions[0] > matrix.dimensions[1]
    return add_call(graph, aten.permute.default, view, [1, 0]) if is_transposed else view


def split_copied_weight(operand: fx.Node) -> list[fx.Node]:
    """`einsum` copies stacked matrices side by side. Return their views, or else no nodes.

    They have all rows or all columns of `operand`.
    """
    weight, is_copied = operand, False
    while weight.target in (*VIEW_OPERATORS, *SQUEEZES, *COPIES, aten.permute.default):
        is_copied |= weight.target is aten.clone.default
        weight = weight.all_input_nodes[0]
    shape, whole = (get_shape(weight) or ())[-2:], get_shape(operand)
    if not (is_copied and weight.op == "placeholder" and whole and is_large_matrix(shape)):
        return []
    for block in (shape, shape[::-1]):
        counts, remainders = np.divmod(whole, block)
        starts = itertools.product(*(range(0, x, y) for x, y in zip(whole, block, strict=True)))
        if 1 in counts and not remainders.any():
            matrices = [locate_weight(Matrix(operand, start, (0, 1), block)) for start in starts]
            if all(matrices):
                return [add_view(each) for each in matrices if each]
    return []
