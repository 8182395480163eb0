"""The schema of `serving.json`. See docs/serving.md."""

import zlib
from functools import cached_property
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec import Struct

from shardembed.config.job import (
    DataConfig,
    Feature,
    FeatureConfig,
    Job,
    SequenceGroup,
    SequenceNulls,
    TableConfig,
    TrainingConfig,
)
from shardembed.config.round_trip import find_round_trip_error
from shardembed.config.transforms import Transform
from shardembed.errors import ShardembedError

INDEX_FILE_NAME = "serving.json"
PROGRAM_FILE_NAME = "dense.pt2"
CHECKSUM_KEY = "index_checksum"
FORMAT = "shardembed-serving-3"
# Its loaders ignore `id_notations`, and split some bracketed lists wrongly.
PREVIOUS_FORMAT = "shardembed-serving-2"
# The program has the argument `masks`, which the loaders of the other formats do not pass.
MASKED_FORMAT = "shardembed-serving-4"
# It has a dynamic table, whose keys the loaders of the other formats would read as row indices.
DYNAMIC_FORMAT = "shardembed-serving-5"
# The program has the argument `groups`.
GROUP_FORMAT = "shardembed-serving-6"
# It crosses lists, and the loaders of the other formats ignore `list_columns`.
LIST_CROSS_FORMAT = "shardembed-serving-7"
# The defaults of `ServingIndex` are the rules of the first format.
READABLE_FORMATS = (
    "shardembed-serving-1",
    PREVIOUS_FORMAT,
    FORMAT,
    MASKED_FORMAT,
    DYNAMIC_FORMAT,
    GROUP_FORMAT,
    LIST_CROSS_FORMAT,
)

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
    verbatim_ids: bool | Literal["unrecorded"]
    padding_key: int | None
    # The leading rows that the base provides unless a file replaces them.
    base_row_count: int
    files: list[TableFile]
    dynamic: bool = False  # Its files also have the `keys` and `tags` of their rows.
    # Of all rows, after the update if this is one, and of the base's table. None before 0.5.1.
    checksum: str | None = None
    base_checksum: str | None = None


class ServingIndex(Struct, frozen=True, dict=True):
    format: str
    model_id: str
    base_model_id: str | None
    dtype: TableType
    columns: list[str]
    labels: tuple[str, ...]
    raw_labels: tuple[str, ...]
    dense_features: tuple[str, ...]
    dense_transform: Literal["none", "signed_log1p"]
    list_separator: str | None
    exchange_bits: int | None
    batch_size: int
    is_batch_size_fixed: bool
    features: tuple[Feature, ...]
    tables: list[ServingTable]
    checksums: dict[str, int]  # The CRC-32 of each file.
    na_is_null: bool = True
    data_format: Literal["auto", "parquet", "csv", "tsv"] = "auto"
    id_notations: Literal["0.4.1", "unrecorded"] = "unrecorded"
    sequence_nulls: SequenceNulls | None = "unrecorded"
    transforms: tuple[Transform, ...] = ()
    sequences: tuple[SequenceGroup, ...] = ()
    cell_rules: Literal["0.5.1", "unrecorded"] = "unrecorded"
    list_columns: tuple[str, ...] | None = None

    @cached_property
    def job(self) -> Job:
        """A job with the settings that decoding and pooling read."""
        features: list[dict[str, FeatureConfig]] = [{} for _ in self.tables]
        for each in self.features:
            features[each.table_index][each.name] = FeatureConfig(
                pooling=each.pooling, max_length=each.max_length, weight_column=each.weight_column
            )
        tables = tuple(
            TableConfig(
                name=table.name,
                num_embeddings=table.num_embeddings,
                embedding_dim=table.embedding_dim,
                feature_names=tuple(overrides),
                features=overrides,
                hash=table.hash,
                dynamic=table.dynamic,
                verbatim_ids=table.verbatim_ids,
                padding_idx=table.padding_key,
            )
            for table, overrides in zip(self.tables, features, strict=True)
        )
        data = DataConfig(
            train=(),
            label=self.labels,
            dense_features=self.dense_features,
            dense_transform=self.dense_transform,
            list_separator=self.list_separator,
            na_is_null=self.na_is_null,
            id_notations=self.id_notations,
            sequence_nulls=self.sequence_nulls,
            format=self.data_format,
            transforms=self.transforms,
            sequences=self.sequences,
            cell_rules=self.cell_rules,
            list_columns=self.list_columns,
        )
        training = TrainingConfig(exchange_bits=self.exchange_bits)
        return Job(data=data, tables=tables, training=training)


class IndexHeader(Struct):
    format: str
    index_checksum: int | None = None  # None before release 0.4.1.


def compute_index_checksum(document: dict[str, Any]) -> int:
    fields = {name: value for name, value in document.items() if name != CHECKSUM_KEY}
    return zlib.crc32(msgspec.json.encode(fields, order="sorted"))


def encode_index(index: ServingIndex) -> bytes:
    if error := find_round_trip_error(index):
        raise ShardembedError(f"cannot write {INDEX_FILE_NAME}: {error}")
    document = msgspec.to_builtins(index)
    return msgspec.json.encode(document | {CHECKSUM_KEY: compute_index_checksum(document)})


def decode_index(content: bytes, url: str) -> ServingIndex:
    """Raise ValueError for an invalid index of the export at `url`."""
    try:
        header = msgspec.json.decode(content, type=IndexHeader)
        if (name := header.format) not in READABLE_FORMATS:
            raise ValueError(
                f"{url} has the format {name}, expected {FORMAT}. Load it with the "
                "serving_model.py that it contains"
            )
        if header.index_checksum not in (
            None,
            compute_index_checksum(msgspec.json.decode(content)),
        ):
            raise ValueError(f"{url}/{INDEX_FILE_NAME} is corrupt: its checksum does not match")
        return msgspec.json.decode(content, type=ServingIndex)
    except msgspec.DecodeError as error:
        raise ValueError(f"{url}/{INDEX_FILE_NAME} is not a valid index: {error}") from None


def read_verified_file(directory: Path, name: str, index: ServingIndex) -> bytes:
    if zlib.crc32(content := (directory / name).read_bytes()) != index.checksums[name]:
        raise ValueError(f"{directory / name} is corrupt: its checksum does not match")
    return content
