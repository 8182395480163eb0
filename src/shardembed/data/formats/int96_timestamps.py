"""Selects a unit for INT96 timestamps, whose range and precision no Arrow type has together."""

import copy
from collections.abc import Iterator

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from shardembed.data.formats.parquet import ParquetSource
from shardembed.errors import InvalidInputError

MAX_MICROSECONDS = 2**63 // 1000  # That nanoseconds can hold.


def replace_unit(source: ParquetSource, unit: str) -> ParquetSource:
    source = copy.copy(source)
    source.int96_unit = unit
    return source


def read_ticks(source: ParquetSource, leaf: int, unit: str) -> Iterator[NDArray[np.int64]]:
    for rows in replace_unit(source, unit).read_rows([leaf], 0, source.group_starts[-1], False):
        arrays = rows.batch.columns
        while arrays:
            if pa.types.is_timestamp((array := arrays.pop()).type):
                yield array.drop_null().cast(pa.int64()).to_numpy()
            elif pa.types.is_struct(array.type):
                arrays += array.flatten()
            elif pa.types.is_nested(array.type):
                arrays.append(array.values)


def find_exact_unit(source: ParquetSource, leaves: list[int]) -> str:
    """Return microseconds, as Spark writes them, unless a value of `leaves` has more digits."""
    has_nanoseconds = has_distant_date = False
    for leaf in leaves:
        if source.parquet_schema.column(leaf).physical_type != "INT96":
            continue
        readers = (read_ticks(source, leaf, unit) for unit in ("us", "ns"))
        for microseconds, nanoseconds in zip(*readers, strict=True):
            is_distant = np.abs(microseconds) >= MAX_MICROSECONDS
            has_distant_date |= bool(is_distant.any())
            has_nanoseconds |= bool((nanoseconds % 1000)[~is_distant].any())
    if has_nanoseconds and has_distant_date:
        raise InvalidInputError(
            f"The kept INT96 timestamps of {source.url} have nanoseconds, and also dates outside "
            "the years 1678 to 2261. No type holds both: write them as microseconds or as text."
        )
    return "ns" if has_nanoseconds else "us"


class ExactUnitSelector:
    """Reads each file once for its unit, so a caller must always pass the same columns."""

    def __init__(self) -> None:
        self._units: dict[str, str] = {}

    def apply_unit(self, source: ParquetSource, leaves: list[int]) -> ParquetSource:
        if source.url not in self._units:
            self._units[source.url] = find_exact_unit(source, leaves)
        return replace_unit(source, self._units[source.url])
