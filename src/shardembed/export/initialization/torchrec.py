"""Conversion of a TorchRec checkpoint to an export. TorchRec itself is not needed."""

import pickle
import re
import warnings
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import safetensors.torch
import torch
import torch.distributed.checkpoint as distributed_checkpoint
from msgspec.structs import replace
from numpy.typing import NDArray
from torch import Tensor

from shardembed.config.job import Job
from shardembed.config.progress import TrainingProgress
from shardembed.config.suggestions import suggest_name
from shardembed.config.tables import TableLayout, build_table_layouts
from shardembed.errors import InvalidInputError, InvalidJobError
from shardembed.export.initialization.rounding import fits_float32, round_chunk
from shardembed.export.initialization.warm_start import WarmStartEntry
from shardembed.export.publishing.writer import (
    check_output,
    create_attempt_id,
    publish_export,
    register_attempt,
    write_part,
)
from shardembed.export_format.rows import (
    RowChunk,
    Rows,
    RowSource,
    build_array_source,
    get_table_region,
)
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.layout import DenseLayout, DenseTensor
from shardembed.models.preflight.code_description import build_stored_layout
from shardembed.models.preflight.loaded_masks import check_loaded_masks
from shardembed.numerics.rows import initialize_rows
from shardembed.telemetry.summary import Summary

# The keys of EmbeddingBagCollection and EmbeddingCollection, below any parent modules.
TABLE_KEY_PATTERN = re.compile(r"(?:^|\.)(?:embedding_bags|embeddings)\.([^.]+)\.weight$")
# The accumulator of the fused Adagrad optimizers.
STATE_KEY_PATTERN = re.compile(r"(?:embedding_bags|embeddings)\.([^.]+)\.weight\.\1\.momentum1$")
OPTIMIZER_KEY_PATTERN = re.compile(r"\.momentum[12]$")


class Checkpoint(NamedTuple):
    path: Path
    shapes: dict[str, tuple[int, ...]]
    read_tensor: Callable[[str], Tensor]

    def find_keys(self, pattern: re.Pattern[str]) -> dict[str, list[str]]:
        """Return the keys that match `pattern`, by table name."""
        keys: dict[str, list[str]] = {}
        for key in self.shapes:
            if match := pattern.search(key):
                keys.setdefault(match[1], []).append(key)
        return keys


def flatten_tensors(value: Any, prefix: str = "") -> Iterator[tuple[str, Tensor]]:
    """Join nested keys with dots, as `torch.distributed.checkpoint` does."""
    if isinstance(value, dict):
        for key, item in value.items():
            yield from flatten_tensors(item, f"{prefix}{key}.")
    elif isinstance(value, Tensor):
        yield prefix.removesuffix("."), value


def open_distributed_checkpoint(path: Path) -> Checkpoint:
    metadata = distributed_checkpoint.FileSystemReader(path).read_metadata().state_dict_metadata
    entries = {
        key: entry
        for key, entry in metadata.items()
        if isinstance(entry, distributed_checkpoint.TensorStorageMetadata)
    }

    def read_tensor(key: str) -> Tensor:
        tensors = {key: torch.empty(entries[key].size, dtype=entries[key].properties.dtype)}
        try:
            with warnings.catch_warnings(action="ignore"):  # It warns that it runs in one process.
                distributed_checkpoint.load(tensors, checkpoint_id=path)
        except distributed_checkpoint.CheckpointException as error:
            reason = next(iter(error.failures.values()))[0]
            raise InvalidInputError(f"cannot read {key!r} from {path}: {reason}") from None
        return tensors[key]

    return Checkpoint(path, {key: tuple(entry.size) for key, entry in entries.items()}, read_tensor)


def open_checkpoint(path: Path) -> Checkpoint:
    """Open a `torch.distributed.checkpoint` directory, or a `torch.save` or safetensors file."""
    try:
        if path.is_dir():
            return open_distributed_checkpoint(path)
        if path.suffix == ".safetensors":
            tensors = safetensors.torch.load_file(path)
        else:
            tensors = dict(flatten_tensors(torch.load(path, "cpu", weights_only=True, mmap=True)))
    except pickle.UnpicklingError as error:
        raise InvalidInputError(
            f"{path} contains objects other than plain tensors; save a sharded model with "
            "torch.distributed.checkpoint"
        ) from error
    except (OSError, RuntimeError, safetensors.SafetensorError) as error:
        raise InvalidInputError(
            f"cannot read {path} as a torch.distributed.checkpoint directory, a torch.save file "
            f"or a .safetensors file: {error}"
        ) from error
    shapes = {key: tuple(tensor.shape) for key, tensor in tensors.items()}
    return Checkpoint(path, shapes, tensors.__getitem__)


class TableKeys(NamedTuple):
    weights: str | None
    state: str | None


def is_accumulator(checkpoint: Checkpoint, key: str) -> bool:
    """Fused Adam, LAMB and LARS store their signed first moments under the same key."""
    has_second_moment = f"{key.removesuffix('1')}2" in checkpoint.shapes
    return not has_second_moment and not checkpoint.read_tensor(key).min() < 0


def match_tables(
    job: Job, layouts: tuple[TableLayout, ...], checkpoint: Checkpoint
) -> tuple[list[TableKeys], list[WarmStartEntry]]:
    """Return the keys of each of `job.tables`, and what becomes of each table."""
    weight_keys = checkpoint.find_keys(TABLE_KEY_PATTERN)
    state_keys = checkpoint.find_keys(STATE_KEY_PATTERN)
    if not weight_keys.keys() & {table.name for table in job.tables}:
        raise InvalidJobError(
            f"{checkpoint.path} has no key that ends in embedding_bags.NAME.weight or "
            f"embeddings.NAME.weight for a table of the job; it has {list(weight_keys)[:10]}"
        )
    matches, entries = [], []
    for table, layout in zip(job.tables, layouts, strict=False):
        if not (keys := weight_keys.pop(table.name, None)):
            matches.append(TableKeys(None, None))
            entries.append(WarmStartEntry("table", table.name, "initialized", "not in the source"))
            continue
        shape = (layout.row_count, layout.width)
        if table.has_keys:
            key = "hash" if table.hash else "dynamic"
            raise InvalidJobError(
                f"table {table.name!r} has {key} = true, so its IDs would select other rows than "
                f"in TorchRec; keep hashing in the input pipeline and set {key} = false"
            )
        if len(keys) > 1 or checkpoint.shapes[keys[0]] != shape:
            found = ", ".join(f"{key} {list(checkpoint.shapes[key])}" for key in keys)
            raise InvalidJobError(
                f"table {table.name!r} needs one tensor of shape {list(shape)}, but "
                f"{checkpoint.path} has {found}"
            )
        state_shape = {"rowwise_adagrad": shape[:1], "adagrad": shape}.get(layout.optimizer.name)
        candidates = state_keys.get(table.name, ())
        state_candidates = [key for key in candidates if checkpoint.shapes[key] == state_shape]
        state_key = next((key for key in state_candidates if is_accumulator(checkpoint, key)), None)
        matches.append(TableKeys(keys[0], state_key))
        entries.append(WarmStartEntry("table", table.name, "loaded"))
        if state_key is None and layout.get_state_width(1):
            detail = f"the source has no matching {layout.optimizer.name} state"
            entries.append(WarmStartEntry("optimizer state", table.name, "initialized", detail))
    entries += [WarmStartEntry("table", name, "unused", "not in the job") for name in weight_keys]
    return matches, entries


def build_table_source(
    checkpoint: Checkpoint, table_index: int, layout: TableLayout, keys: TableKeys
) -> RowSource:
    stored_weights = checkpoint.read_tensor(keys.weights) if keys.weights else None
    stored_state = checkpoint.read_tensor(keys.state) if keys.state else None

    def read_range(start: int, stop: int) -> tuple[Rows, Rows]:
        row_ids = np.arange(start, stop)
        weights = np.empty((stop - start, layout.width), np.float32)
        state = np.zeros((stop - start, layout.get_state_width(layout.width)), np.float32)
        if stored_weights is None:
            initialize_rows(layout, row_ids, 0, weights)
            return weights, state
        weights[:] = stored_weights[start:stop].detach().float().numpy()
        if stored_state is not None:
            state[:] = stored_state[start:stop].detach().float().numpy().reshape(state.shape)
            if not np.isfinite(state).all():
                raise InvalidInputError(
                    f"{keys.state!r} in {checkpoint.path} contains NaN or infinity"
                )
            # The source's accumulators include their initial value, which each update here adds.
            state -= np.minimum(state, np.float32(layout.optimizer.initial_accumulator_value))
        round_chunk(layout, RowChunk(table_index, 0, row_ids, weights, state), str(checkpoint.path))
        return weights, state

    return RowSource(get_table_region(table_index, layout), read_range)


def get_dense_key(prefix: str, name: str) -> str:
    return f"{prefix}.{name}".replace("..", ".").lstrip(".")


def list_unused_tensors(checkpoint: Checkpoint, layout: DenseLayout, prefix: str) -> list[str]:
    """Return the names below `prefix` that are neither of the model nor of a table."""
    start = get_dense_key(prefix, "")
    used_names = {name for tensor in layout.tensors for name in (tensor.name, *tensor.aliases)}
    names = [
        key.removeprefix(start)
        for key in checkpoint.shapes
        if key.startswith(start)
        and not (TABLE_KEY_PATTERN.search(key) or OPTIMIZER_KEY_PATTERN.search(key))
    ]
    return [name for name in names if name not in used_names]


def read_dense_array(checkpoint: Checkpoint, tensor: DenseTensor, key: str) -> NDArray:
    if checkpoint.shapes[key] != tensor.shape:
        raise InvalidJobError(
            f"{key!r} has the shape {list(checkpoint.shapes[key])} in {checkpoint.path}, but "
            f"{list(tensor.shape)} in the model"
        )
    stored = checkpoint.read_tensor(key).detach().to(getattr(torch, tensor.dtype))
    if not (tensor.is_stored_as_words or stored.isfinite().all()):
        raise InvalidInputError(f"{key!r} in {checkpoint.path} contains NaN or infinity")
    return stored.numpy()


def read_dense_arrays(
    checkpoint: Checkpoint, layout: DenseLayout, prefix: str
) -> dict[str, NDArray]:
    """A tied tensor is read from each of its names that the checkpoint has."""
    arrays = {}
    for tensor in layout.tensors:
        all_keys = [get_dense_key(prefix, name) for name in (tensor.name, *tensor.aliases)]
        if not (keys := [key for key in all_keys if key in checkpoint.shapes]):
            hint = suggest_name(all_keys[0], checkpoint.shapes)
            raise InvalidJobError(f"{checkpoint.path} has no dense tensor {all_keys[0]!r}. {hint}")
        arrays[tensor.name] = array = read_dense_array(checkpoint, tensor, keys[0])
        for key in keys[1:]:
            if not np.array_equal(read_dense_array(checkpoint, tensor, key), array, equal_nan=True):
                raise InvalidJobError(
                    f"the model ties {keys[0]!r} and {key!r}, which have different values in "
                    f"{checkpoint.path}. Untie them, or remove one from the checkpoint"
                )
    return arrays


def build_dense_table(runner: DenseRunner, arrays: dict[str, NDArray]) -> tuple[DenseLayout, Rows]:
    """Return the layout and values of a table that stores `arrays`, if necessary as words."""
    layout = build_stored_layout(runner)
    values, loaded = runner.get_initial_values(), [x for x in layout.tensors if x.name in arrays]
    for tensor in loaded:
        tensor.write(values, arrays[tensor.name])
    layout.check_retained_values(values, loaded, "the checkpoint")
    check_loaded_masks(runner, layout, values, "The checkpoint")
    if exact_names := [name for name, array in arrays.items() if not fits_float32(array)]:
        runner = DenseRunner(runner.job, exact_names)
        fields = ("tensors", "row_count", "buffer_row_start", "constant_row_start")
        layout = replace(layout, **{name: getattr(runner.layout, name) for name in fields})
    values = runner.get_initial_values()
    for tensor in layout.tensors:
        if tensor.name in arrays:
            tensor.write(values, arrays[tensor.name])
    return layout, values + np.float32(0)  # The dense table stores no negative zeros.


def import_checkpoint(
    job: Job, path: Path, output_url: str, dense_prefix: str | None = None
) -> list[WarmStartEntry]:
    """Write an export of `job` with the values in `path`, holding one table at a time.

    Dense tensor `name` is read from the key `dense_prefix.name`. Without `dense_prefix`, the dense
    model has its seeded values.
    """
    checkpoint = open_checkpoint(path)
    runner = DenseRunner(job)
    arrays = {}
    if dense_prefix is not None:
        arrays = read_dense_arrays(checkpoint, runner.layout, dense_prefix)
    dense_layout, values = build_dense_table(runner, arrays)
    layouts = build_table_layouts(job, dense_layout.row_count)
    table_keys, entries = match_tables(job, layouts, checkpoint)
    entries += [
        WarmStartEntry("dense tensor", tensor.name, "loaded")
        if dense_prefix is not None
        else WarmStartEntry("dense tensor", tensor.name, "initialized", "no dense prefix is set")
        for tensor in runner.layout.tensors
    ]
    if dense_prefix is not None:
        entries += [
            WarmStartEntry("dense tensor", name, "unused", "not in the model")
            for name in list_unused_tensors(checkpoint, runner.layout, dense_prefix)
        ]
    check_output(output_url)
    with register_attempt(output_url, attempt_id := create_attempt_id()):
        state = np.zeros((len(values), layouts[-1].get_state_width(values.shape[1])), np.float32)
        dense_source = build_array_source(
            get_table_region(len(layouts) - 1, layouts[-1]), values, state
        )
        parts = write_part(output_url, job, layouts, attempt_id, len(layouts) - 1, [dense_source])
        table_keys += [TableKeys(None, None)] * bool(job.dynamic_table_indices)  # The key table.
        for table_index, keys in enumerate(table_keys):
            sources = [build_table_source(checkpoint, table_index, layouts[table_index], keys)]
            parts += write_part(output_url, job, layouts, attempt_id, table_index, sources)
            del sources  # Free this table before the next one is read.
        summary = Summary(stop_reason="imported")
        publish_export(output_url, job, layouts, dense_layout, parts, summary, TrainingProgress())
    return entries
