"""The schema of `serving.json`. See docs/serving.md."""

from typing import Literal

from msgspec import Struct

from shardembed.config.job import Feature

TableType = Literal["float32", "float16", "int8"]


class TableFile(Struct, frozen=True):
    """A range of rows. If the file has the tensor `row_ids`, it stores only those rows."""

    name: str
    row_start: int
    row_stop: int
    row_count: int


class ServingTable(Struct, frozen=True):
    name: str
    num_embeddings: int
    embedding_dim: int
    hash: bool
    verbatim_ids: bool
    padding_key: int | None
    # The leading rows that the base provides unless a file replaces them.
    base_row_count: int
    files: list[TableFile]


class ServingIndex(Struct, frozen=True):
    format: str
    model_id: str
    base_model_id: str | None
    dtype: TableType
    columns: list[str]
    labels: tuple[str, ...]
    raw_labels: tuple[str, ...]
    dense_features: tuple[str, ...]
    dense_transform: str
    list_separator: str | None
    null_texts: tuple[str, ...]
    exchange_bits: int | None
    batch_size: int
    is_batch_size_fixed: bool
    features: tuple[Feature, ...]
    tables: list[ServingTable]
    checksums: dict[str, int]  # The CRC-32 of each file.
