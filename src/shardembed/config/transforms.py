"""The entries of `[[data.transforms]]`, each of which computes a column from others."""

import itertools
import struct
from collections.abc import Iterable, Sequence
from typing import Annotated, Literal

from msgspec import Meta, Struct

from shardembed.errors import InvalidJobError

FLOAT32_LIMIT = 3.4e38


class Transform(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """Either `cross`, or `input` with the steps that follow it, in this order."""

    name: str
    cross: tuple[str, ...] = ()
    input: str | None = None  # None is `name`.
    default: int | float | str | None = None
    normalizer: Literal["none", "signed_log1p"] = "none"
    mean: float = 0.0
    std: Annotated[float, Meta(gt=0)] = 1.0
    boundaries: tuple[float, ...] = ()

    @property
    def input_names(self) -> tuple[str, ...]:
        return self.cross or (self.input or self.name,)

    @property
    def is_normalized(self) -> bool:
        return (self.normalizer, self.mean, self.std) != ("none", 0, 1)


def resolve_transforms(
    transforms: Sequence[Transform], names: Iterable[str]
) -> tuple[list[Transform], list[str]]:
    """Return the transforms that the columns `names` need, and the columns to read for them.

    A transform reads the result of an earlier one, or else the stored column of that name.
    """
    needed, source_names = [], dict.fromkeys(names)
    for transform in reversed(transforms):
        if transform.name in source_names:
            del source_names[transform.name]
            source_names |= dict.fromkeys(transform.input_names)
            needed.append(transform)
    return needed[::-1], list(source_names)


def round_to_float32(value: float) -> float:
    return struct.unpack("f", struct.pack("f", value))[0]


def find_transform_error(transform: Transform) -> str | None:
    has_steps = transform.default is not None or transform.is_normalized or transform.boundaries
    if transform.cross:
        if has_steps or transform.input:
            return "cross cannot be combined with other keys. Transform its inputs first"
        return "cross needs at least two columns" if len(transform.cross) < 2 else None
    if not has_steps:
        return "set cross, default, normalizer, mean, std or boundaries"
    numbers = [transform.mean, transform.std, *transform.boundaries]
    if not all(abs(number) < FLOAT32_LIMIT for number in numbers):
        return "mean, std and boundaries must be finite float32 numbers"
    for low, high in itertools.pairwise(transform.boundaries):
        if round_to_float32(low) >= round_to_float32(high):
            return f"boundaries must increase in float32, but {high} follows {low}"
    return None


def validate_transform(transform: Transform) -> None:
    if error := find_transform_error(transform):
        raise InvalidJobError(f"data.transforms.{transform.name}: {error}.")
