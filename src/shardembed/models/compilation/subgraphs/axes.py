"""Describes where the samples and the tokens are in the dimensions of a tensor."""

import itertools
import math
from typing import NamedTuple


class AxisConflictError(Exception):
    """An operator cannot run on a part of the samples or tokens."""


class Axis(NamedTuple):
    """The samples, or the tokens of a sequence between others, such as a CLS token."""

    is_tokens: bool
    length: int
    leading_count: int = 0
    trailing_count: int = 0

    @property
    def size(self) -> int:
        return self.leading_count + self.length + self.trailing_count

    @property
    def stop(self) -> int:
        return self.leading_count + self.length


# The axes that are merged in one dimension, each after its stride within that dimension.
Label = frozenset[tuple[int, Axis]]
Labels = tuple[Label, ...]  # By dimension.
NO_LABEL: Label = frozenset()


def create_label(axis: Axis) -> Label:
    return frozenset({(1, axis)})


def count_axes(labels: Labels, is_tokens: bool) -> int:
    return sum(axis.is_tokens == is_tokens for label in labels for _, axis in label)


def has_samples(labels: Labels) -> bool:
    return count_axes(labels, False) > 0


def has_tokens(labels: Labels) -> bool:
    return count_axes(labels, True) > 0


def list_factors(size: int, label: Label) -> list[int | Axis]:
    """Return the sizes into which a dimension splits, from the outermost one."""
    factors: list[int | Axis] = []
    for stride, axis in sorted(label, reverse=True):
        if size % (stride * axis.size):
            raise AxisConflictError
        factors += [size // (stride * axis.size), axis]
        size = stride
    return [each for each in (*factors, size) if each != 1]


def flatten_labels(shape: tuple[int, ...], labels: Labels) -> Label:
    return frozenset(
        (stride * math.prod(shape[dimension + 1 :]), axis)
        for dimension, label in enumerate(labels)
        for stride, axis in label
    )


def list_all_factors(shape: tuple[int, ...], labels: Labels) -> list[int | Axis]:
    return list_factors(math.prod(shape), flatten_labels(shape, labels))


def unflatten_label(shape: tuple[int, ...], label: Label) -> Labels:
    list_factors(math.prod(shape), label)
    strides = [math.prod(shape[dimension:]) for dimension in range(len(shape) + 1)]
    labels = tuple(
        frozenset(
            (stride // inner, axis)
            for stride, axis in label
            if stride % inner == 0 and outer % (stride * axis.size) == 0
        )
        for outer, inner in itertools.pairwise(strides)
    )
    if sum(map(len, labels)) != len(label):
        raise AxisConflictError
    return labels


def get_token_axis(size: int, label: Label) -> Axis | None:
    """Return the axis of a dimension that is sliced, which may have only tokens."""
    if not label:
        return None
    (_, axis), *others = label
    if others or not axis.is_tokens or axis.size != size:
        raise AxisConflictError
    return axis
