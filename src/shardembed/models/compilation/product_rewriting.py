"""Replaces the matrix products of a functional graph by calls of `models.products`."""

import functools
import operator
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor, fx
from torch.fx.experimental.symbolic_shapes import optimization_hint, statically_known_true

from shardembed.models.compilation.graph_editing import (
    VIEW_OPERATORS,
    add_call,
    define_operator,
    get_size,
    get_value,
    is_random_node,
)
from shardembed.models.compilation.weight_matrices import split_copied_weight, split_gradient
from shardembed.models.programs.records import GradientKind

aten = torch.ops.aten
# A smaller weight stays in the cache from one micro-batch to the next.
MIN_SHARED_WEIGHT_SIZE = 2**16
MAX_LOCKSTEP_RESULT_SIZE = 2**23


def create_product(left: Tensor, right: Tensor, bias: Tensor | None) -> Tensor:
    return left.new_empty(*left.shape[:-1], right.shape[-1])


MULTIPLY, MULTIPLY_SHARED = (
    define_operator(f"{name}(Tensor left, Tensor right, Tensor? bias) -> Tensor", create_product)
    for name in ("multiply", "multiply_shared")
)


def decompose_vector_product(left: Tensor, right: Tensor) -> Any:
    """A product with a vector is limited by memory, so it should fuse with its neighbors."""
    if left.dtype != torch.float32:
        return NotImplemented
    if statically_known_true(left.shape[-1] == 1):
        return left * right
    if statically_known_true(right.shape[-1] == 1):
        return (left * right.mT).sum(-1, keepdim=True)
    if statically_known_true(left.shape[-2] == 1):
        return (left.mT * right).sum(-2, keepdim=True)
    if left.dim() == 3 and statically_known_true(left.shape[0] == 1):  # As `einsum` creates it.
        return (left.squeeze(0) @ right.squeeze(0)).unsqueeze(0)
    return NotImplemented


def decompose_biased_product(
    bias: Tensor, left: Tensor, right: Tensor, beta: float = 1, alpha: float = 1
) -> Any:
    is_plain = (beta, alpha) == (1, 1) and bias.dim() == 1 and bias.shape[0] == right.shape[-1]
    sizes = (*left.shape, right.shape[-1])
    if left.dtype != torch.float32 or (
        is_plain and not any(statically_known_true(size == 1) for size in sizes)
    ):
        return NotImplemented
    product = left @ right if alpha == 1 else alpha * (left @ right)
    return product if beta == 0 else product + (bias if beta == 1 else beta * bias)


PRODUCT_DECOMPOSITIONS: dict[Any, Callable[..., Any]] = {
    aten.mm.default: decompose_vector_product,
    aten.bmm.default: decompose_vector_product,
    aten.addmm.default: decompose_biased_product,
    aten.baddbmm.default: decompose_biased_product,
}


def has_same_shape(first: Any, second: Any) -> bool:
    pairs = zip(first, second, strict=False)
    return len(first) == len(second) and all(statically_known_true(x == y) for x, y in pairs)


def strip_transposes(node: Any) -> tuple[Any, bool]:
    """Return the source of a chain of transposes, and whether their number is odd."""
    is_transposed = False
    while True:
        if node.target is aten.permute.default and list(node.args[1]) in ([1, 0], [0, 2, 1]):
            is_transposed = not is_transposed
        elif node.target not in (*VIEW_OPERATORS, aten.expand.default) or not has_same_shape(
            get_value(node).shape, get_value(node.args[0]).shape
        ):
            return node, is_transposed
        node = node.args[0]


def find_weight_nodes(graph: fx.Graph, weights: list[fx.Node]) -> set[fx.Node]:
    """Return the nodes that depend only on `weights`, and so are equal in all micro-batches."""
    nodes = set(weights)
    for node in graph.nodes:
        is_operator = getattr(node.target, "namespace", "") == "aten" and not is_random_node(node)
        is_pure = is_operator or node.target is operator.getitem
        if is_pure and node.all_input_nodes and nodes.issuperset(node.all_input_nodes):
            nodes.add(node)
    return nodes


class ProductRewriter:
    def __init__(self, graph: fx.Graph, weights: list[fx.Node], sample_count: int) -> None:
        self._graph = graph
        self._weights, self._sample_count = find_weight_nodes(graph, weights), sample_count
        self._shared_weight_size = self._result_size = 0  # Summed over the products.

    def prefers_lockstep(self, subgraph_result_size: int) -> bool:
        """The results of the products stand for the activations, which lockstep keeps longer."""
        limit = max(4 * self._shared_weight_size, MAX_LOCKSTEP_RESULT_SIZE)
        return self._shared_weight_size > 0 and self._result_size + subgraph_result_size <= limit

    def rewrite_outputs(self, first_index: int) -> list[GradientKind]:
        """Replace each large weight gradient, from output `first_index` on, by its operands."""
        output = self._graph.output_node()
        results: list[Any] = list(output.args[0])  # type: ignore[arg-type]
        gradients, kinds = results[first_index:], list[GradientKind]()
        del results[first_index:]
        for gradient in gradients:
            operands = gradient and split_gradient(gradient, self._sample_count)
            kinds.append("none" if gradient is None else "product" if operands else "values")
            results += [] if gradient is None else operands or [gradient]
        output.args = (tuple(results),)
        output.meta["user_visible_output_idxs"] = []
        self._graph.eliminate_dead_code()
        return kinds

    def rewrite_products(self) -> None:
        for node in list(self._graph.nodes):
            if node.target not in (aten.mm.default, aten.addmm.default, aten.bmm.default):
                continue
            bias, (left, right) = node.args[0] if len(node.args) == 3 else None, node.args[-2:]
            if get_value(node).dtype != torch.float32:
                continue
            self._result_size += optimization_hint(get_value(node).numel(), fallback=0)
            with self._graph.inserting_before(node):
                if node.target is aten.bmm.default:
                    left, right = self._skip_batch_copies(left, right)
                if node.target is not aten.bmm.default and self._is_shared(right, bias):
                    product = self._multiply_shared(left, right, bias)
                else:
                    product = add_call(self._graph, MULTIPLY, left, right, bias)
                if get_value(product).dim() == 4:
                    sizes = [-1, get_size(product, 2), get_size(product, 3)]
                    product = add_call(self._graph, aten.view.default, product, sizes)
            node.replace_all_uses_with(product)
        self._graph.eliminate_dead_code()

    def _transpose(self, node: fx.Node) -> fx.Node:
        *batch, row, column = range(get_value(node).dim())
        return add_call(self._graph, aten.permute.default, node, [*batch, column, row])

    def _is_shared(self, right: fx.Node, bias: fx.Node | None) -> bool:
        is_large = statically_known_true(get_value(right).numel() >= MIN_SHARED_WEIGHT_SIZE)
        return is_large and right in self._weights and (bias is None or bias in self._weights)

    def _multiply_shared(self, left: fx.Node, right: fx.Node, bias: fx.Node | None) -> fx.Node:
        graph, (depth, width) = self._graph, get_value(right).shape
        self._shared_weight_size += depth * width
        if bias or not (blocks := split_copied_weight(right)):
            return add_call(graph, MULTIPLY_SHARED, left, right, bias)
        if (step := get_value(blocks[0]).shape[0]) == depth:
            products = [add_call(graph, MULTIPLY_SHARED, left, each, None) for each in blocks]
            return add_call(graph, aten.cat.default, products, 1)
        lefts = [
            add_call(graph, aten.slice.Tensor, left, 1, x, x + step) for x in range(0, depth, step)
        ]
        pairs = zip(lefts, blocks, strict=True)
        products = [add_call(graph, MULTIPLY_SHARED, *pair, None) for pair in pairs]
        return functools.reduce(functools.partial(add_call, graph, aten.add.Tensor), products)

    def _skip_batch_copies(self, *operands: fx.Node) -> tuple[fx.Node, ...]:
        """Return the operands with the two batch dimensions that `matmul` has merged by a copy."""
        sources = list(map(self._find_strided_source, operands))
        shapes = [get_value(source).shape[:2] for source in sources if source]
        if not shapes or not has_same_shape(shapes[0], shapes[-1]):
            return operands
        model = next(filter(None, sources))
        sizes = [get_size(model, 0), get_size(model, 1)]
        return tuple(
            source
            or add_call(self._graph, aten.view.default, x, [*sizes, get_size(x, 1), get_size(x, 2)])
            for source, x in zip(sources, operands, strict=True)
        )

    def _find_strided_source(self, operand: fx.Node) -> fx.Node | None:
        view, is_transposed = strip_transposes(operand)
        if view.target not in VIEW_OPERATORS or view.args[0].target is not aten.clone.default:
            return None
        source = view.args[0].args[0]
        shape = get_value(source).shape
        if len(shape) != 4 or not has_same_shape(shape[2:], get_value(view).shape[1:]):
            return None
        return self._transpose(source) if is_transposed else source
