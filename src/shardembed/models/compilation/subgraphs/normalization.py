"""Expresses operators in those of `operators`, on a copy of the graph."""

import operator
from typing import Any

import torch
from torch import fx

from shardembed.models.compilation.graph_editing import (
    add_call,
    get_argument,
    get_shape,
    get_value,
    is_zero,
)
from shardembed.models.compilation.subgraphs.operators import describe_operator

aten, prims = torch.ops.aten, torch.ops.prims
SPLITS = (aten.split.Tensor, aten.split_with_sizes.default, aten.unbind.int)


def is_arange(node: Any, length: int) -> bool:
    is_iota = getattr(node, "target", None) is prims.iota.default and node.args[0] == length
    return is_iota and (node.kwargs["start"], node.kwargs["step"]) == (0, 1)


def is_masked_assignment(node: Any) -> bool:
    """Return whether it is `source[mask] = number`."""
    keys, value = node.args[1:3]
    is_mask = len(keys) == 1 and get_value(keys[0]).dtype == torch.bool
    is_number = get_value(value).dim() == 0 and get_value(value).dtype == get_value(node).dtype
    return is_mask and is_number and not get_argument(node, 3, False)


class Normalizer:
    """Each method returns the replacement of a node, if any."""

    def __init__(self, graph: fx.Graph) -> None:
        self._graph = graph
        self.conditions: list[fx.Node] = []  # The bounds checks of the replaced operators.

    def rewrite_node(self, node: Any) -> fx.Node | None:
        if node.target is operator.getitem and get_shape(node) is not None:
            return self._rewrite_item(*node.args)
        if any(get_shape(each) is None for each in (node, *node.all_input_nodes)):
            return None
        match node.target:
            case aten.select.int:
                return self._select_index(*node.args)
            case aten.select_scatter.default:
                base, part, dimension, index = node.args
                start = index % get_value(base).shape[dimension]
                part = self._call(aten.unsqueeze.default, part, dimension)
                return self._call(
                    aten.slice_scatter.default, base, part, dimension, start, start + 1
                )
            case aten.slice.Tensor | aten.slice_scatter.default:
                return self._rewrite_step(node)
            case aten.view.default | aten.reshape.default if (
                node.args[0].target is aten.cat.default
            ):
                return self._stack_parts(node, node.args[0])
            case aten.copy.default if get_value(node).dtype == get_value(node.args[1]).dtype:
                return self._call(aten.expand.default, node.args[1], get_shape(node))
            case aten.add.Tensor if not node.kwargs:
                return self._concatenate_addends(node)
            case aten.mean.dim if not node.kwargs:
                return self._compute_mean(node.args[0], node.args[1], get_argument(node, 2, False))
            case aten.var.correction:
                return self._call(
                    aten.reshape.default, self._compute_variance(node), get_shape(node)
                )
            case aten.glu.default:
                return self._compute_glu(node.args[0], get_argument(node, 1, -1))
            case aten.index_put.default if is_masked_assignment(node):
                return self._assign_masked(node.args[0], node.args[1][0], node.args[2])
            case aten.repeat.default:
                pairs = zip(get_value(node.args[0]).shape[::-1], node.args[1][::-1], strict=False)
                if all(1 in pair for pair in pairs):
                    return self._call(aten.expand.default, node.args[0], get_shape(node))
            case aten.constant_pad_nd.default if min(node.args[1]) >= 0:
                return self._concatenate_padding(*node.args)
            case aten.gather.default | aten.scatter_add.default:
                return self._rewrite_gather(node, *node.args)
            case aten.index.Tensor | aten.index_put.default:
                return self._rewrite_index(node, *node.args)
        return None

    def _call(self, function: Any, *args: Any, **kwargs: Any) -> fx.Node:
        return add_call(self._graph, function, *args, **kwargs)

    def _create_full(self, shape: list[int], value: float, model: fx.Node) -> fx.Node:
        return self._call(aten.full.default, shape, value, dtype=get_value(model).dtype)

    def _select_index(self, source: fx.Node, dimension: int, index: int) -> fx.Node:
        start = index % get_value(source).shape[dimension]
        part = self._call(aten.slice.Tensor, source, dimension, start, start + 1)
        return self._call(aten.squeeze.dim, part, dimension)

    def _rewrite_step(self, node: Any) -> fx.Node | None:
        """Give the step of `x[..., 1::2]` a dimension of its own."""
        is_scatter, shape = node.target is aten.slice_scatter.default, get_value(node.args[0]).shape
        dimension, *bounds = (get_argument(node, is_scatter + x, None) for x in range(1, 5))
        dimension = (dimension or 0) % len(shape)
        indices = range(shape[dimension])[slice(*bounds)]
        if indices.step == 1 or len(indices) * indices.step != shape[dimension]:
            return None
        sizes = [*shape[:dimension], len(indices), indices.step, *shape[dimension + 1 :]]
        if is_zero(node.args[0]):
            operands = [self._create_full(sizes, 0, node)]
        else:
            operands = [self._call(aten.reshape.default, node.args[0], sizes)]
        if is_scatter:
            operands.append(self._call(aten.unsqueeze.default, node.args[1], dimension + 1))
        result = self._call(node.target, *operands, dimension + 1, indices[0], indices[0] + 1)
        return self._call(aten.reshape.default, result, get_shape(node))

    def _stack_parts(self, node: fx.Node, concatenation: Any) -> fx.Node | None:
        """Restore a `stack`, as in the gradient of `unbind`, whose parts keep their axes."""
        parts, shape = concatenation.args[0], tuple(get_value(concatenation.args[0][0]).shape)
        dimension = get_argument(concatenation, 1, 0) % get_value(concatenation).dim()
        if get_shape(node) != (*shape[:dimension], len(parts), *shape[dimension:]):
            return None
        if any(get_shape(part) != shape for part in parts):
            return None
        parts = [self._call(aten.unsqueeze.default, part, dimension) for part in parts]
        return self._call(aten.cat.default, parts, dimension)

    def _compute_mean(
        self, source: fx.Node, dimensions: Any, keeps: bool, loss: int = 0
    ) -> fx.Node:
        total = self._call(aten.sum.dim_IntList, source, dimensions, keeps)
        count = get_value(source).numel() // get_value(total).numel()
        return self._call(aten.div.Tensor, total, count - loss)

    def _rewrite_item(self, parent: Any, index: int) -> fx.Node | None:
        if parent.target not in (*SPLITS, aten.var_mean.correction):
            return None
        if get_shape(source := parent.args[0]) is None:
            return None
        if parent.target is aten.unbind.int:
            return self._select_index(source, get_argument(parent, 1, 0), index)
        if parent.target in SPLITS:
            dimension = get_argument(parent, 2, 0)
            sizes = [part.shape[dimension] for part in get_value(parent)]
            start = sum(sizes[:index])
            return self._call(aten.slice.Tensor, source, dimension, start, start + sizes[index])
        if not get_argument(parent, 3, False):
            return None
        return self._get_variance_mean(parent) if index == 1 else self._compute_variance(parent)

    def _get_variance_mean(self, node: Any) -> fx.Node:
        if "mean" not in node.meta:
            node.meta["mean"] = self._compute_mean(node.args[0], get_argument(node, 1, None), True)
        return node.meta["mean"]

    def _compute_variance(self, node: Any) -> fx.Node:
        """Keep the dimensions that `var` or `var_mean` reduces."""
        deviations = self._call(aten.sub.Tensor, node.args[0], self._get_variance_mean(node))
        squares = self._call(aten.mul.Tensor, deviations, deviations)
        return self._compute_mean(
            squares, get_argument(node, 1, None), True, get_argument(node, 2, 1)
        )

    def _compute_glu(self, source: fx.Node, dimension: int) -> fx.Node:
        size = get_value(source).shape[dimension] // 2
        values, gates = (
            self._call(aten.slice.Tensor, source, dimension, x, x + size) for x in (0, size)
        )
        return self._call(aten.mul.Tensor, values, self._call(aten.sigmoid.default, gates))

    def _assign_masked(self, source: fx.Node, mask: fx.Node, value: fx.Node) -> fx.Node:
        while get_value(mask).dim() < get_value(source).dim():
            mask = self._call(aten.unsqueeze.default, mask, -1)
        return self._call(aten.where.self, mask, value, source)

    def _concatenate_padding(self, source: fx.Node, counts: list[int], value: float = 0) -> fx.Node:
        for index, count in enumerate(counts):
            shape, dimension = list(get_value(source).shape), -1 - index // 2
            shape[dimension] = count
            if count:
                parts = [self._create_full(shape, value, source), source]
                source = self._call(aten.cat.default, parts[:: -1 if index % 2 else 1], dimension)
        return source

    def _concatenate_addends(self, node: fx.Node) -> fx.Node | None:
        """The gradient of a tensor's slices is a sum of those, each between zeros."""
        pending: list[Any] = [node]
        parts = []
        while pending:
            target = getattr(each := pending.pop(), "target", None)
            if target is aten.add.Tensor and not each.kwargs:
                pending += each.args
            elif target is aten.slice_scatter.default and is_zero(each.args[0]):
                scatter = describe_operator(each)
                if not scatter or get_shape(each) != get_shape(node):
                    return None
                parts.append((scatter.windows[0], each.args[1]))
            else:
                return None
        parts.sort(key=lambda part: part[0].start)
        dimension, position = parts[0][0].dimension, 0
        for window, part in parts:
            if (window.dimension, window.start) != (dimension, position):
                return None
            position += get_value(part).shape[dimension]
        if position != get_value(node).shape[dimension]:
            return None
        return self._call(aten.cat.default, [part for _, part in parts], dimension)

    def _rewrite_gather(
        self, node: fx.Node, source: fx.Node, dimension: int, indices: Any, *rest: Any
    ) -> fx.Node | None:
        shape = list(get_value(source).shape)
        if len(shape) != 3 or dimension % 3 != 1 or get_shape(indices) != (shape[0], 1, shape[2]):
            return None
        if indices.target is aten.expand.default and get_value(indices.args[0]).dim() == 3:
            indices = indices.args[0]
        addends = rest[0] if node.target is aten.scatter_add.default else None
        if addends and get_shape(addends) != (shape[0], 1, shape[2]):
            return None
        return self._select_tokens(source, indices, addends)

    def _rewrite_index(
        self, node: fx.Node, source: fx.Node, keys: Any, addends: Any = None, adds: bool = False
    ) -> fx.Node | None:
        """Rewrite `source[arange(sample_count), indices]` and its gradient."""
        shape = get_value(source).shape
        if len(shape) != 3 or len(keys) != 2 or not is_arange(keys[0], shape[0]) or not keys[1]:
            return None
        if get_shape(keys[1]) != (shape[0],) or get_value(keys[1]).dtype != torch.int64:
            return None
        if addends and not (adds and get_shape(addends) == (shape[0], shape[2])):
            return None
        indices = self._call(aten.reshape.default, keys[1], [shape[0], 1, 1])
        wrapped = self._call(aten.add.Tensor, indices, shape[1])
        indices = self._call(
            aten.where.self, self._call(aten.lt.Scalar, indices, 0), wrapped, indices
        )
        addends = addends and self._call(aten.unsqueeze.default, addends, 1)
        result = self._select_tokens(source, indices, addends)
        return self._call(aten.reshape.default, result, get_shape(node))

    def _select_tokens(self, source: fx.Node, indices: fx.Node, addends: fx.Node | None) -> fx.Node:
        """Read one token of each sample with a mask, or add `addends` to it."""
        length, options = (
            get_value(source).shape[1],
            {"start": 0, "step": 1, "requires_grad": False},
        )
        positions = self._call(
            prims.iota.default, length, dtype=torch.int64, device=torch.device("cpu"), **options
        )
        positions = self._call(aten.reshape.default, positions, [1, length, 1])
        violations = (
            self._call(aten.lt.Scalar, indices, 0),
            self._call(aten.ge.Scalar, indices, length),
        )
        is_invalid = self._call(aten.any.default, self._call(aten.logical_or.default, *violations))
        self.conditions.append(self._call(aten.logical_not.default, is_invalid))
        mask, zero = (
            self._call(aten.eq.Tensor, positions, indices),
            self._create_full([], 0, source),
        )
        selected = self._call(aten.where.self, mask, addends or source, zero)
        if addends:
            return self._call(aten.add.Tensor, source, selected)
        return self._call(aten.sum.dim_IntList, selected, [1], True, dtype=get_value(source).dtype)


def normalize_operators(graph: fx.Graph) -> None:
    """The graph's second result says whether the program applies to the input."""
    normalizer, output = Normalizer(graph), graph.output_node()
    for node in list(graph.nodes):
        with graph.inserting_before(node):
            if replacement := normalizer.rewrite_node(node):
                node.replace_all_uses_with(replacement)
    results: list[Any] = list(output.args[0])  # type: ignore[arg-type]
    with graph.inserting_before(output):
        for condition in normalizer.conditions:
            results[1] = add_call(graph, aten.logical_and.default, results[1], condition)
    output.args = (tuple(results),)
    graph.eliminate_dead_code()
