"""Loads a serving export and scores samples. Every export contains a copy of this file.

It imports only PyTorch and safetensors, so it repeats the ID and pooling rules of the trainer.
"""

import itertools
import json
import math
import os
import re
import zlib
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import safetensors.torch
import torch
from torch import Tensor

INDEX_FILE_NAME = "serving.json"
PROGRAM_FILE_NAME = "dense.pt2"
FORMAT = "shardembed-serving-1"
KEY_COUNT = 2**64
COLUMN_BLOCK_WIDTH = 32
INTEGER_PATTERN = re.compile(r"(0|-?[1-9][0-9]{0,19})(\.0+)?")
ZERO_PADDED_INTEGER_PATTERN = re.compile(r"(-?[0-9]+)(\.0+)?")
VERBATIM_INTEGER_PATTERN = re.compile(r"(0|-?[1-9][0-9]{0,19})(\.0)?")
# Scientific notation and printed lists, which only the trainer parses.
UNSUPPORTED_ID_PATTERN = re.compile(r"-?[0-9](\.[0-9]*[eE]\+?|[eE]\+)[0-9]{1,3}|\[.*\]")

Columns = Mapping[str, Sequence[Any]]
Record = dict[str, Any]


class ServingModel:
    """Holds the tables in memory. `predict` is thread-safe, except during `apply_update`."""

    def __init__(self, directory: str | os.PathLike[str]) -> None:
        self.index: Record = {"model_id": None}
        # Per table: `weights` in the order of the IDs and, for int8, the `scales` of the rows.
        self.tables: dict[str, dict[str, Tensor]] = {}
        self.apply_update(directory)

    def apply_update(self, directory: str | os.PathLike[str]) -> None:
        """Load an export whose `--base` is the current model. Invalid files change nothing."""
        directory = Path(directory)
        index = json.loads((directory / INDEX_FILE_NAME).read_bytes())
        if index["format"] != FORMAT:
            raise ValueError(f"{directory} has the format {index['format']}, expected {FORMAT}")
        if index["base_model_id"] not in (None, self.index["model_id"]):
            raise ValueError(
                f"{directory} has only the changes since model {index['base_model_id']}, but the "
                f"loaded model is {self.index['model_id']}"
            )
        for name, checksum in index["checksums"].items():
            if zlib.crc32((directory / name).read_bytes()) != checksum:
                raise ValueError(f"{directory / name} is corrupt: its checksum does not match")
        self.dense_module = torch.export.load(directory / PROGRAM_FILE_NAME).module()
        self.tables = {
            table["name"]: self._load_table(directory, table, getattr(torch, index["dtype"]))
            for table in index["tables"]
        }
        self.index = index

    def read_rows(self, table_name: str, row_ids: Tensor) -> Tensor:
        """Return float32 rows by row index, which for a hashed table is not the ID."""
        tensors = self.tables[table_name]
        rows = tensors["weights"].index_select(0, row_ids).float()
        return rows * tensors["scales"].index_select(0, row_ids) if "scales" in tensors else rows

    @torch.no_grad()
    def predict(self, columns: Columns) -> Tensor:
        """Return [rows] scores for one label, or [rows, labels]. Columns hold Python values."""
        index, size = self.index, self.index["batch_size"]
        columns = {name: select_column(columns, name) for name in index["columns"]}
        row_count, *other_counts = {len(values) for values in columns.values()}
        if other_counts:
            raise ValueError(f"columns have different lengths: {row_count} and {other_counts[0]}")
        outputs = torch.empty(row_count, len(index["labels"]))
        for start in range(0, row_count, size):
            count = min(size, row_count - start)
            padding = [None] * (size - count if index["is_batch_size_fixed"] else 0)
            batch = {
                name: [*each[start : start + size], *padding] for name, each in columns.items()
            }
            inputs = self._build_inputs(batch, count + len(padding))
            outputs[start : start + count] = self.dense_module(*inputs)[:count]
        is_raw = torch.tensor([name in index["raw_labels"] for name in index["labels"]])
        return torch.where(is_raw, outputs, outputs.sigmoid()).squeeze(1)

    def _build_inputs(self, columns: Columns, row_count: int) -> tuple[Any, ...]:
        names = self.index["dense_features"]
        dense = torch.tensor([[float(value or 0) for value in columns[name]] for name in names])
        dense = dense.reshape(len(names), row_count).T.contiguous()
        if dense.isinf().any():
            raise ValueError(f"column {names[dense.isinf().nonzero()[0, 1]]!r} is not finite")
        dense = dense.nan_to_num()
        if self.index["dense_transform"] == "signed_log1p":
            dense = dense.abs().log1p().copysign(dense)
        pooled, lengths, sequences = [torch.zeros(row_count, 0)], [], list[Tensor]()
        for feature in self.index["features"]:
            vectors, counts = self._embed_feature(feature, columns)
            (sequences if feature["pooling"] == "none" else pooled).append(vectors)
            lengths.append(counts)
        return dense, torch.cat(pooled, 1), torch.stack(lengths, 1), tuple(sequences)

    def _embed_feature(self, feature: Record, columns: Columns) -> tuple[Tensor, Tensor]:
        table, cells = self.index["tables"][feature["table_index"]], columns[feature["name"]]
        weight_cells = columns.get(feature["weight_column"], [None] * len(cells))
        try:
            bags = [
                self._decode_bag(table, feature, *pair)
                for pair in zip(cells, weight_cells, strict=True)
            ]
        except (TypeError, ValueError) as error:
            raise ValueError(f"feature {feature['name']!r}: {error}") from error
        lookups = list(itertools.chain.from_iterable(bags))
        row_ids = torch.tensor([row_id for row_id, _ in lookups], dtype=torch.int64)
        rows, counts = self.read_rows(table["name"], row_ids), torch.tensor(list(map(len, bags)))
        if bit_count := self.index["exchange_bits"]:
            rows = round_rows(rows, bit_count)
        if feature["weight_column"]:
            rows = rows * torch.tensor([weight for _, weight in lookups])[:, None]
        if feature["pooling"] == "none":
            length = max(feature["max_length"] or 1, *map(len, bags))
            vectors = torch.zeros(len(bags), length, rows.shape[1])
            vectors[torch.arange(length) < counts[:, None]] = rows
            return vectors, counts
        sums = torch.zeros(len(bags), rows.shape[1], dtype=torch.float64)
        sums.index_add_(0, torch.repeat_interleave(counts), rows.double())
        if bit_count and not feature["weight_column"]:
            sums = round_rows(sums.float(), bit_count).double()
        if feature["pooling"] == "mean":
            sums /= counts.clamp(min=1)[:, None]
        return sums.float(), counts

    def _decode_bag(
        self, table: Record, feature: Record, cell: Any, weight_cell: Any
    ) -> list[tuple[int, float]]:
        """Return the row index and the weight of each lookup."""
        values, lookups = self._split_cell(cell), []
        weights: Sequence[float] = [1.0] * len(values)
        if feature["weight_column"] and values:
            weights = self._split_cell(weight_cell)
        if len(weights) != len(values):
            raise ValueError(f"{len(weights)} weights for {len(values)} IDs")
        for value, weight in zip(values, weights, strict=True):
            key = compute_key(value, table, self.index["null_texts"])
            if key is not None and key != table["padding_key"]:
                row_id = hash_key(key) % table["num_embeddings"] if table["hash"] else key
                if row_id < table["num_embeddings"]:
                    lookups.append((row_id, float(weight)))
        return lookups[-(feature["max_length"] or 0) :]

    def _split_cell(self, cell: Any) -> Sequence[Any]:
        if isinstance(cell, str) and self.index["list_separator"]:
            if cell.strip().startswith(("[", "(", "{")):
                raise ValueError(f"{cell!r} must be passed as a list")
            return cell.split(self.index["list_separator"])
        cell = cell.tolist() if hasattr(cell, "tolist") else cell
        return cell if isinstance(cell, list | tuple) else [] if cell is None else [cell]

    def _load_table(self, directory: Path, table: Record, dtype: torch.dtype) -> dict[str, Tensor]:
        shape = (table["num_embeddings"], table["embedding_dim"])
        tensors = previous = self.tables.get(table["name"], {})
        if (base_row_count := table["base_row_count"]) != shape[0]:
            tensors = {"weights": torch.empty(shape, dtype=dtype)}
            if dtype == torch.int8:
                tensors["scales"] = torch.empty(shape[0], 1)
            for name in previous if base_row_count else ():
                tensors[name][:base_row_count] = previous[name]
        for file in table["files"]:
            stored = safetensors.torch.load_file(directory / file["name"])
            rows = stored.pop("row_ids", slice(file["row_start"], file["row_stop"]))
            for name, values in stored.items():
                tensors[name][rows] = values
        return tensors


def round_rows(rows: Tensor, bit_count: int) -> Tensor:
    """Round each column block to `bit_count` signed bits, relative to its largest magnitude."""
    blocks = []
    for block in rows.double().split(COLUMN_BLOCK_WIDTH, 1):
        fractions, exponents = block.abs().amax(1, keepdim=True).frexp()
        exponents = exponents + (fractions >= 1 - 2.0**-bit_count) + 1 - bit_count
        quantization_steps = 2.0 ** exponents.double()
        blocks.append((block / quantization_steps).round() * quantization_steps)
    return torch.cat(blocks, 1).float()


def select_column(columns: Columns, name: str) -> Sequence[Any]:
    """`name` may also be an element of a vector, as in `x[0]`, or a field, as in `user.age`."""
    if name in columns:
        values = columns[name]
        return values.tolist() if hasattr(values, "tolist") else values
    if not (match := re.fullmatch(r"(.+)(?:\[(\d+)\]|\.([^.\[]+))", name)):
        raise ValueError(f"the input has no column {name!r}")
    key = match[3] or int(match[2])
    return [None if cell is None else cell[key] for cell in select_column(columns, match[1])]


def compute_key(value: Any, table: Record, null_texts: Sequence[str]) -> int | None:
    """Return the unsigned 64-bit key of an ID, or None for no lookup."""
    if isinstance(value, int) or (isinstance(value, float) and value % 1 == 0 and value < 2**53):
        return int(value) % KEY_COUNT
    if value is None or (isinstance(value, float) and math.isnan(value)):
        return None
    if hasattr(value, "item") and not isinstance(value, str | bytes):
        return compute_key(value.item(), table, null_texts)
    if not isinstance(value, str | bytes):
        raise ValueError(f"the ID {value!r} must be passed as an integer or a string")
    is_verbatim = isinstance(value, bytes) or table["verbatim_ids"]
    content = value if isinstance(value, bytes) else value.strip().encode()
    text = content.decode("latin-1")
    if not text or (text in null_texts and not is_verbatim):
        return None
    pattern = VERBATIM_INTEGER_PATTERN if is_verbatim else INTEGER_PATTERN
    match = (pattern if table["hash"] else ZERO_PADDED_INTEGER_PATTERN).fullmatch(text)
    if match and -KEY_COUNT // 2 <= int(match[1]) < KEY_COUNT:
        return int(match[1]) % KEY_COUNT
    if not is_verbatim and text.lower() in ("false", "true"):
        return int(text.lower() == "true")
    if not table["hash"] or (not is_verbatim and UNSUPPORTED_ID_PATTERN.fullmatch(text)):
        raise ValueError(f"the ID {value!r} must be passed as an integer or a list")
    key = 0xCBF29CE484222325  # FNV-1a
    for byte in content:
        key = (key ^ byte) * 0x100000001B3 % KEY_COUNT
    return key


def hash_key(key: int) -> int:
    """Return the first output of SplitMix64 with the seed `key`."""
    key = (key + 0x9E3779B97F4A7C15) % KEY_COUNT
    key = (key ^ key >> 30) * 0xBF58476D1CE4E5B9 % KEY_COUNT
    key = (key ^ key >> 27) * 0x94D049BB133111EB % KEY_COUNT
    return key ^ key >> 31
