"""Proves that the padding of sequences affects no result, by abstract interpretation.

A *summary* of a tensor has a size of 2 for each token axis: first the positions that a group keeps,
then those that it drops. All other sizes are 1. An element is the value that all these positions
have, or NaN if that is unknown. Unknown values are assumed to be finite.
"""

import functools
import math
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import fx
from torch.utils._python_dispatch import _disable_current_modes

from shardembed.models.compilation.graph_editing import COPIES, get_argument, get_value
from shardembed.models.compilation.subgraphs.axes import (
    Axis,
    Labels,
    count_axes,
    list_all_factors,
)
from shardembed.models.compilation.subgraphs.constants import ConstantEvaluator
from shardembed.models.compilation.subgraphs.operators import SUMS, list_reduced_dimensions
from shardembed.models.compilation.subgraphs.propagation import Member, Members, is_local
from shardembed.models.programs.records import MIN_TOKEN_COUNT

aten = torch.ops.aten
Summary = NDArray[np.float64]
# After a softmax, a score of at most this value is 0 if the largest score is above half of it.
MAX_MASKED_SCORE = -1e3
# An unknown score plus at most this number is MASKED_SUM, which stands for any such sum.
MAX_ADDITIVE_MASK, MASKED_SUM = -1e4, -1e300
# The result of `position OP bound` where the position is larger, and whether it may be equal.
COMPARISONS = {"lt": (0, 1), "ge": (1, 1), "le": (0, 0), "gt": (1, 0), "eq": (0, 0), "ne": (1, 0)}
MIRRORED_NAMES = {"lt": "gt", "gt": "lt", "le": "ge", "ge": "le"}


class Guard(NamedTuple):
    """What a group must check of a node, unless it keeps all tokens."""

    # Its result exceeds this value. Or else:
    min_result: float | None = None
    # This operand is less than `bound_offset` plus the number of kept tokens.
    bound_port: int = 0
    bound_offset: int = 0


def get_summary_shape(labels: Labels) -> tuple[int, ...]:
    return tuple(2 ** count_axes((label,), True) for label in labels)


def find_common_value(values: NDArray[Any]) -> float:
    return float(values.flat[0]) if values.size and (values == values.flat[0]).all() else math.nan


def merge_summaries(first: Summary, second: Summary) -> Summary:
    return np.where(first == second, first, np.nan)


def is_zero_product(first: Summary, second: Summary) -> NDArray[np.bool_]:
    return ((first == 0) | (second == 0)) & ~(np.isinf(first) | np.isinf(second))


def summarize_constant(values: NDArray[np.float64], labels: Labels) -> Summary:
    factors = list_all_factors(values.shape, labels)
    axes = {i: x for i, x in enumerate(factors) if isinstance(x, Axis) and x.is_tokens}
    values = values.reshape([x.size if isinstance(x, Axis) else x for x in factors])
    positions = np.indices(values.shape, sparse=True)
    tokens = [positions[index] - axis.leading_count for index, axis in axes.items()]
    length = max((axis.length for axis in axes.values()), default=0)
    summary = np.empty([2] * len(axes))
    for choice in np.ndindex(summary.shape):
        is_possible = np.ones(values.shape, np.bool_)
        for token in (x for x, is_dropped in zip(tokens, choice, strict=True) if is_dropped):
            is_possible &= (token >= MIN_TOKEN_COUNT) & (token < length)
            for kept in (x for x, is_dropped in zip(tokens, choice, strict=True) if not is_dropped):
                is_possible &= (kept < token) | (kept >= length)
        summary[choice] = find_common_value(values[is_possible])
    return summary.reshape(get_summary_shape(labels))


def evaluate_pointwise(node: fx.Node, summaries: list[Summary]) -> Summary:
    """Apply the operator where all operands are known."""
    arrays = np.broadcast_arrays(*summaries)
    remaining = iter(arrays)

    def create_operand(operand: fx.Node) -> torch.Tensor:
        values = next(remaining)
        return torch.tensor(np.where(np.isnan(values), 1, values)).to(get_value(operand).dtype)

    with _disable_current_modes():
        args, kwargs = fx.node.map_arg((node.args, node.kwargs), create_operand)
        try:
            result = node.target(*args, **kwargs).double().numpy()  # type: ignore[operator]
        except RuntimeError:  # As for a division by an integer of 0.
            return np.full(arrays[0].shape, np.nan)
    return np.where(np.any([np.isnan(x) | (x == MASKED_SUM) for x in arrays], 0), np.nan, result)


def apply_identities(name: str, result: Summary, arguments: list[Any]) -> Summary:
    """Add the results that follow from only some of the arguments."""
    match name, arguments:
        case "where", [condition, first, second]:
            selected = np.where(condition != 0, first, second)
            return np.where(np.isnan(condition), merge_summaries(first, second), selected)
        case "mul" | "logical_and" | "bitwise_and", [first, second]:
            return np.where(is_zero_product(first, second), 0, result)
        case "fma", [first, second, addend]:
            return np.where(is_zero_product(first, second), addend, result)
        case "div", [first, second]:
            return np.where((first == 0) & (second != 0), 0, result)
        case "logical_or", [first, second]:
            return np.where((first == 1) | (second == 1), 1, result)
        case "add", [first, second]:
            lowest = np.fmin(first, second)
            is_masked = np.isnan(result) & (lowest <= MAX_ADDITIVE_MASK)
            is_masked &= ~(np.fmax(first, second) > -MAX_ADDITIVE_MASK / 4)
            return np.where(is_masked, np.fmin(lowest, MASKED_SUM), result)
        case "sub", [first, _]:
            return np.where(first == -np.inf, first, result)
    return result


class PaddingAnalysis:
    def __init__(
        self, members: Members, inputs: dict[fx.Node, Labels], constants: ConstantEvaluator
    ) -> None:
        """`inputs` have zeros as padding."""
        self._members, self._inputs, self._constants = members, inputs, constants
        self._summaries: dict[fx.Node, Summary] = {}
        self.guards: dict[fx.Node, Guard] = {}
        self.dependent_nodes: list[fx.Node] = []  # The reductions whose result needs the padding.
        for node, member in members.items():
            operands = [self._get_summary(*each) for each in member.list_operands()]
            summary = getattr(self, f"_summarize_{member.operator.kind}")(node, member, operands)
            self._summaries[node] = np.broadcast_to(summary, get_summary_shape(member.labels))

    def get_padding(self, node: fx.Node) -> float:
        """Return the value at all dropped positions of a member: 0 without any, NaN if unknown."""
        values = self._summaries[node].ravel()[1:]
        value = find_common_value(values) if values.size else 0
        return math.nan if value == MASKED_SUM else value

    def _get_summary(self, node: fx.Node, labels: Labels) -> Summary:
        if is_local(self._members, node):
            return self._summaries[node]
        shape = get_summary_shape(labels)
        if self._inputs.get(node) == labels:
            return np.reshape([np.nan, 0], shape)
        if node.target is aten.full.default:
            return np.full(shape, get_argument(node, 1, None), np.float64)
        values = self._constants.get_array(node)
        return np.full(shape, np.nan) if values is None else summarize_constant(values, labels)

    def _summarize_reshape(self, node: fx.Node, member: Member, operands: list[Summary]) -> Summary:
        return operands[0].reshape(get_summary_shape(member.labels))

    def _summarize_permutation(self, node: fx.Node, _: Member, operands: list[Summary]) -> Summary:
        return operands[0].transpose(get_argument(node, 1, None))

    def _summarize_windows(self, node: fx.Node, member: Member, operands: list[Summary]) -> Summary:
        dimension = member.operator.windows[0].dimension
        kept = functools.reduce(merge_summaries, (x.take([0], dimension) for x in operands))
        if not member.labels[dimension]:
            return kept
        dropped = (x.take([1], dimension) for x in operands if x.shape[dimension] == 2)
        return np.concatenate([kept, functools.reduce(merge_summaries, dropped)], dimension)

    def _summarize_product(self, node: fx.Node, _: Member, operands: list[Summary]) -> Summary:
        *bias, left, right = operands
        is_zero = is_zero_product(left[..., None], right[..., None, :, :])
        if (
            not is_zero[..., 0, 1:, 0]
            .reshape(len(is_zero) if is_zero.ndim == 4 else 1, -1)[0]
            .all()
        ):
            self.dependent_nodes.append(node)
        return np.where(is_zero.all(-2), bias[0] if bias else 0, np.nan)

    def _summarize_reduction(
        self, node: fx.Node, member: Member, operands: list[Summary]
    ) -> Summary:
        (terms,), dimensions = operands, list_reduced_dimensions(node)
        index = tuple(slice(None) if each in dimensions else 0 for each in range(terms.ndim))
        dropped, largest = terms[index].ravel()[1:], terms.max(dimensions, keepdims=True)
        if node.target is not aten.amax.default:
            is_neutral = (dropped == 0).all()
            result = np.where((terms == 0).all(dimensions, keepdims=True), 0, np.nan)
            if node.target not in SUMS:
                result = np.where((terms == 1).any(dimensions, keepdims=True), 1, result)
        else:
            is_neutral, result = (dropped == -np.inf).all(), largest
            # A group's own padding would fail the guard in rows that are masked entirely.
            if not is_neutral and (dropped <= MAX_MASKED_SCORE).all() and np.isnan(result).all():
                bound = np.where(dropped == MASKED_SUM, MAX_ADDITIVE_MASK, dropped).max() / 2
                is_neutral, self.guards[node] = True, Guard(float(bound))
        if not is_neutral:
            self.dependent_nodes.append(node)
        return result.reshape(get_summary_shape(member.labels))

    def _summarize_pointwise(
        self, node: fx.Node, member: Member, operands: list[Summary]
    ) -> Summary:
        if node.target in COPIES:
            return operands[0]
        result, remaining = evaluate_pointwise(node, operands), iter(operands)
        name = node.target.overloadpacket.__name__  # type: ignore[union-attr]
        if node.kwargs:
            return result
        if name == "bitwise_or" and get_value(node).dtype == torch.bool:
            name = "logical_or"
        arguments = [next(remaining) if isinstance(x, fx.Node) else x for x in node.args]
        if name in COMPARISONS and len(operands) == 2:
            return self._compare_positions(node, name, result)
        if name == "exp" and self._is_shifted_by_maximum(source := member.operator.operands[0]):
            # The guard applies to the kept rows, in which a score is then far below the maximum.
            scores, maxima = (self._summaries[each] for each in source.all_input_nodes)
            is_guarded = (np.arange(maxima.size) == 0).reshape(maxima.shape)
            is_dropped = (np.arange(scores.size) > 0).reshape(scores.shape)
            return np.where(is_guarded & is_dropped, 0, result)
        return apply_identities(name, result, arguments)

    def _is_shifted_by_maximum(self, node: Any) -> bool:
        if node.target is not aten.sub.Tensor or node.kwargs or node not in self._members:
            return False
        scores, maxima = node.args
        return (
            maxima in self.guards
            and maxima.target is aten.amax.default
            and maxima.args[0] is scores
            and scores in self._members
            and get_argument(maxima, 2, False)
        )

    def _compare_positions(self, node: fx.Node, name: str, result: Summary) -> Summary:
        """In `arange(max_length) < lengths`, guard that the dropped positions are the larger."""
        member = self._members[node]
        for port, (operand, labels) in enumerate(member.list_operands()):
            values = self._constants.get_array(operand)
            if (
                values is None
                or count_axes(labels, True) != 1
                or count_axes(member.ports[1 - port], True)
            ):
                continue
            dimension = get_summary_shape(labels).index(2)
            axis = next(axis for _, axis in labels[dimension] if axis.is_tokens)
            values = np.moveaxis(values, dimension, -1)
            if values.shape[-1] == axis.size and (values == np.arange(axis.size)).all():
                outcome, may_equal = COMPARISONS[MIRRORED_NAMES.get(name, name) if port else name]
                if get_value(member.operator.operands[1 - port]).dtype == torch.int64:
                    self.guards[node] = Guard(None, 1 - port, axis.leading_count + may_equal)
                    return np.reshape([np.nan, outcome], get_summary_shape(labels))
        return result
