"""Initial values from an earlier export, matched by name. See docs/warm-start.md."""

from collections import Counter
from collections.abc import Iterator, Sequence
from functools import cached_property
from typing import Literal

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from shardembed.compatibility.late_ties import check_unrecorded_ties
from shardembed.config.identity import format_value
from shardembed.config.job import Job, TableConfig
from shardembed.config.redaction import redact_text
from shardembed.config.tables import TableLayout
from shardembed.errors import InvalidJobError
from shardembed.export.gate.baseline import has_same_code
from shardembed.export.initialization.input_mapping import InputMapping, find_input_mapping
from shardembed.export.initialization.input_order import check_input_order
from shardembed.export.initialization.input_transforms import check_id_transforms
from shardembed.export.initialization.rounding import fits_float32, round_chunk
from shardembed.export.keys.transfer import KeyTransfer
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.index import ExportIndex, InvalidExportError
from shardembed.export_format.reader import create_table_readers
from shardembed.export_format.rows import Region, RowChunk, get_table_region, select_rows
from shardembed.models.layout import DenseLayout, DenseTensor
from shardembed.system.threads import map_lazily

MAX_SUMMARY_LINE_COUNT = 200

Action = Literal["loaded", "grown", "resized", "initialized", "unused", "rounded"]


class WarmStartEntry(Struct, frozen=True):
    kind: Literal["table", "dense tensor", "optimizer state", "weights"]
    name: str
    action: Action
    detail: str = ""


class WarmStartReport(Struct, frozen=True):
    path: str
    export_id: str
    entries: tuple[WarmStartEntry, ...]

    def format_lines(self) -> list[str]:
        return format_entries(f"Warm start from {self.path}", self.entries)

    def format_summary(self) -> tuple[str, ...]:
        """Return the first lines only, because every commit and the metadata store hold them."""
        lines = self.format_lines()
        if (omitted_count := len(lines) - MAX_SUMMARY_LINE_COUNT) > 0:
            lines[-omitted_count:] = [
                f"  {omitted_count:,} more, which `shardembed validate` lists"
            ]
        return tuple(lines)


def format_entries(title: str, entries: Sequence[WarmStartEntry]) -> list[str]:
    """Return the totals, then one line for each entry that was not loaded unchanged."""
    counts = Counter((entry.kind, entry.action) for entry in entries)
    totals = ", ".join(
        f"{count} {kind}{'s' * (count != 1)} {action}"
        for (kind, action), count in counts.items()
        if kind in ("table", "dense tensor")
    )
    return [f"{title}: {totals}"] + [
        f"  {entry.kind} {entry.name!r} {entry.action}: {entry.detail}"
        for entry in entries
        if entry.action != "loaded"
    ]


def compare_table(table: TableConfig, stored: TableConfig | None) -> WarmStartEntry:
    """Raise InvalidJobError unless each stored row keeps its meaning in `table`."""
    if stored is None:
        return WarmStartEntry("table", table.name, "initialized", "not in the export")
    rows = f"num_embeddings is {table.num_embeddings} but {stored.num_embeddings} in the export"
    reason = None
    if table.embedding_dim != stored.embedding_dim:
        reason = f"embedding_dim is {table.embedding_dim} but {stored.embedding_dim} in the export"
    elif table.dynamic != stored.dynamic:
        reason = f"dynamic is {table.dynamic} but {stored.dynamic} in the export".lower()
        reason += ", so IDs would select other rows"
    elif table.hash != stored.hash:
        reason = f"hash is {table.hash} but {stored.hash} in the export".lower()
        reason += ", so IDs would select other rows"
    elif table.hash and table.num_embeddings != stored.num_embeddings:
        reason = f"{rows}, so hashed IDs would select other rows"
    elif table.num_embeddings < stored.num_embeddings and not table.dynamic:
        reason = f"{rows}, so trained rows would be lost"
    if reason:
        raise InvalidJobError(
            f"warm_start: table {table.name!r}: {reason}. Restore the setting, or rename the table "
            "(keeping its feature_names) to train it from its initial values."
        )
    if table.row_count == stored.row_count:
        return WarmStartEntry("table", table.name, "loaded")
    detail = f"from {stored.row_count} to {table.row_count} rows"
    if table.row_count < stored.row_count:
        return WarmStartEntry("table", table.name, "resized", f"{detail}, for the most recent IDs")
    return WarmStartEntry("table", table.name, "grown", detail)


def describe_rounding(layout: TableLayout, stored: TableLayout) -> str | None:
    """Return why a table cannot hold the `stored` weights exactly, or None."""
    if layout.is_block16 and not stored.is_block16:
        return "weight_dtype is block16 but float32 in the export"
    step, stored_step = layout.weight_quantization_step, stored.weight_quantization_step
    if step > stored_step:
        return f"the quantization step is {step:.3g} but {stored_step:.3g} in the export"
    return None


def compare_dense_tensor(tensor: DenseTensor, stored: DenseTensor | None) -> WarmStartEntry:
    if stored is None:
        detail = "not in the export"
    elif (tensor.shape, tensor.dtype) != (stored.shape, stored.dtype):
        detail = (
            f"{tensor.dtype}{list(tensor.shape)} but "
            f"{stored.dtype}{list(stored.shape)} in the export"
        )
    else:
        return WarmStartEntry("dense tensor", tensor.name, "loaded")
    return WarmStartEntry("dense tensor", tensor.name, "initialized", detail)


def index_stored_tensors(layout: DenseLayout, stored: DenseLayout) -> dict[str, DenseTensor]:
    """Return the tensor that the stored model reads under each name, for a model with `layout`."""
    by_name = {name: each for each in stored.tensors for name in (each.name, *each.aliases)}
    ended_ties = set(stored.late_ties).difference(layout.late_ties)
    return by_name | {name: by_name[replacement] for name, replacement in ended_ties}


def match_tensor_names(layout: DenseLayout, stored: DenseLayout) -> dict[str, DenseTensor]:
    """Return the stored tensor for each name in `layout`. A tied tensor matches by any name."""
    by_name = index_stored_tensors(layout, stored)
    return {
        tensor.name: by_name[name]
        for tensor in layout.tensors
        for name in reversed((tensor.name, *tensor.aliases))  # The first name takes precedence.
        if name in by_name
    }


def list_loaded_names(job: Job, layout: DenseLayout, index: ExportIndex) -> set[str]:
    """Return the dense tensors that get all of their values from the warm start `index`."""
    if job.warm_start is None or job.warm_start.dense_tensors == "initialize":
        return set()
    stored = match_tensor_names(layout, index.dense_layout)
    entries = (compare_dense_tensor(each, stored.get(each.name)) for each in layout.tensors)
    return {entry.name for entry in entries if entry.action == "loaded"}


def read_warm_start_index(job: Job) -> ExportIndex:
    assert job.warm_start is not None
    directory = ExportDirectory(job.warm_start.path)
    try:
        index = directory.read_complete_index()
    except (InvalidExportError, OSError) as error:
        raise InvalidJobError(f"warm_start.path: {error}") from error
    return index


class WarmStart:
    """The export in `job.warm_start`, matched to the job's tables and dense tensors."""

    def __init__(
        self,
        job: Job,
        layouts: Sequence[TableLayout],
        dense_layout: DenseLayout,
        index: ExportIndex | None = None,
    ) -> None:
        """`index` is the result of `read_warm_start_index`, if the caller has it."""
        assert job.warm_start is not None
        self._layouts, self._table_count = layouts, len(job.tables)
        self._dense_layout = dense_layout
        self._dense_mode = job.warm_start.dense_tensors
        self._directory = ExportDirectory(job.warm_start.path)
        self.url = self._directory.url
        self._index = index or read_warm_start_index(job)
        readers = create_table_readers(self._directory, self._index.tables, self._index.parts)
        self._readers = {reader.layout.name: reader for reader in readers}
        self._stored_tensors = match_tensor_names(dense_layout, self._index.dense_layout)
        self._loaded_tensors: list[DenseTensor] = []
        self._resized_tensors: dict[DenseTensor, InputMapping] = {}
        self._has_state = [False] * len(layouts)
        entries = [*self._match_tables(job), *self._match_dense_tensors(job)]
        check_id_transforms(job, self._index.job)
        if self._dense_mode == "auto":
            check_input_order(job, self._index.job, [item.name for item in self._loaded_tensors])
            self._check_new_ties()
            stored = self._index.dense_layout
            check_unrecorded_ties(job, self._index.job, stored, has_same_code(dense_layout, stored))
        if all(entry.action in ("initialized", "unused") for entry in entries):
            raise InvalidJobError(
                f"warm_start.path: no table or tensor of {self._directory.url} matches the job"
            )
        self._check_tensor_precision(job)
        if dense_layout.retained_hashes:
            self._check_retained_values()
        self.key_transfer = KeyTransfer(job, layouts, self._index, self._readers)
        self.export_id = self._index.export_id
        self.report = WarmStartReport(redact_text(self.url), self.export_id, tuple(entries))

    @cached_property
    def adam_step_offsets(self) -> tuple[int, ...]:
        """For each layout, the number of Adam steps that produced the loaded moments."""
        progress, stored_layouts = self._index.progress, self._index.tables
        stored_offsets = progress.adam_step_offsets or (0,) * len(stored_layouts)
        step_counts = {
            layout.name: offset + (0 if layout.is_frozen else progress.step)
            for layout, offset in zip(stored_layouts, stored_offsets, strict=True)
        }
        return tuple(
            step_counts[layout.name] if has_state and layout.optimizer.is_adam else 0
            for layout, has_state in zip(self._layouts, self._has_state, strict=True)
        )

    def iterate_chunks(self, region: Region) -> Iterator[RowChunk]:
        """Yield the loaded rows of `region`, except embedding rows that have their seeded values.

        Only blocks that contain a row and a column of `region` are read. Thread-safe.
        """

        def read_changed_rows(bounds: tuple[int, int]) -> RowChunk | None:
            if (chunk := self.read_block(region, *bounds)) is None:
                return None
            chunk = chunk._replace(weights=np.require(chunk.weights, requirements=["C", "W"]))
            is_changed = round_chunk(self._layouts[region.table_index], chunk, self.url)
            return filter_chunk(chunk, is_changed) if is_changed.any() else None

        chunks = map_lazily(read_changed_rows, self.iterate_block_ranges(region))
        yield from (chunk for chunk in chunks if chunk is not None)
        yield from self.key_transfer.iterate_chunks(region)
        yield from self.iterate_dense_chunks(region)

    def iterate_block_ranges(self, region: Region) -> Iterator[tuple[int, int]]:
        """Yield the export's positions of each block that may have embedding rows of `region`."""
        layout = self._layouts[region.table_index]
        reader = self._readers.get(layout.name)
        if region.table_index >= self._table_count or reader is None:
            return
        permutation = (layout.row_count, region.row_multiplier)
        has_same_order = permutation == (reader.layout.row_count, reader.row_multiplier)
        has_same_order &= not self.key_transfer.is_rebuilt(region.table_index)
        for start, stop in reader.iterate_block_ranges():
            if has_same_order:
                start, stop = max(start, region.position_start), min(stop, region.position_stop)
            if start < stop:
                yield start, stop

    def read_block(self, region: Region, start: int, stop: int) -> RowChunk | None:
        """Return the rows of `region` in a block, not rounded and maybe read-only. Thread-safe."""
        layout = self._layouts[region.table_index]
        reader = self._readers[layout.name]
        row_ids = reader.get_row_ids(start, stop)
        if self.key_transfer.is_rebuilt(region.table_index):
            row_ids = self.key_transfer.map_rows(region.table_index, row_ids)
        is_selected = select_rows(region, layout, row_ids)
        if not is_selected.any():
            return None
        bounds = (start, stop, region.column_start, region.column_stop)
        weights = reader.read_range(*bounds, allows_view=True)
        if self._has_state[region.table_index]:
            state = reader.read_range(*bounds, is_state=True, allows_view=True)
        else:
            state = np.zeros((stop - start, layout.get_state_width(weights.shape[1])), np.float32)
        chunk = RowChunk(region.table_index, region.column_start, row_ids, weights, state)
        return filter_chunk(chunk, is_selected)

    def _match_tables(self, job: Job) -> Iterator[WarmStartEntry]:
        stored_tables = {table.name: table for table in self._index.job.tables}
        for table_index, table in enumerate(job.tables):
            entry = compare_table(table, stored_tables.pop(table.name, None))
            self._has_state[table_index] = entry.action != "initialized"
            yield entry
            if entry.action != "initialized" and (
                detail := describe_rounding(
                    self._layouts[table_index], self._readers[table.name].layout
                )
            ):
                yield WarmStartEntry("weights", table.name, "rounded", detail)
        for name in stored_tables:
            yield WarmStartEntry("table", name, "unused", "not in the job")
        yield from dict.fromkeys(self._match_table_optimizers(job))

    def _match_table_optimizers(self, job: Job) -> Iterator[WarmStartEntry]:
        """The tables that follow `optimizer.sparse` in both jobs yield equal entries."""
        stored_tables = {table.name: table for table in self._index.job.tables}
        for table_index, table in enumerate(job.tables):
            if (stored := stored_tables.get(table.name)) is None:
                continue
            name = self._layouts[table_index].optimizer.name
            if name != (stored_name := self._readers[table.name].layout.optimizer.name):
                self._has_state[table_index] = False
                subject = table.name if table.optimizer or stored.optimizer else "sparse"
                detail = f"the optimizer is {name} but {stored_name} in the export"
                yield WarmStartEntry("optimizer state", subject, "initialized", detail)

    def _match_dense_tensors(self, job: Job) -> Iterator[WarmStartEntry]:
        new_parameters = []
        for tensor in self._dense_layout.tensors:
            stored = self._stored_tensors.get(tensor.name)
            entry = compare_dense_tensor(tensor, stored)
            if self._dense_mode == "initialize":
                detail = 'warm_start.dense_tensors is "initialize"'
                entry = WarmStartEntry("dense tensor", tensor.name, "initialized", detail)
            elif entry.action == "loaded":
                self._loaded_tensors.append(tensor)
            elif stored and (
                mapping := find_input_mapping(
                    job, self._index.job, tensor.name, tensor.shape, stored.shape
                )
            ):
                self._resized_tensors[tensor] = mapping
                is_new = mapping.stored_indices < 0
                detail = f"{(~is_new).sum()} inputs keep their weights, {is_new.sum()} are new"
                entry = WarmStartEntry("dense tensor", tensor.name, "resized", detail)
            if is_trained(tensor, self._dense_layout) and not (
                stored and entry.action == "loaded" and is_trained(stored, self._index.dense_layout)
            ):
                new_parameters.append(tensor.name)
            yield entry
        used_names = {stored.name for stored in self._stored_tensors.values()}
        ties = {alias: each.name for each in self._dense_layout.tensors for alias in each.aliases}
        ties |= dict(self._index.dense_layout.late_ties)
        for name in self._index.dense_layout.tensor_names:
            if name not in used_names:
                detail = f"tied to {ties[name]!r}" if name in ties else "not in the model"
                yield WarmStartEntry("dense tensor", name, "unused", detail)
        name, stored_name = self._layouts[-1].optimizer.name, self._index.tables[-1].optimizer.name
        if name != stored_name:
            detail = f"the optimizer is {name} but {stored_name} in the export"
        elif self._layouts[-1].optimizer.is_adam and new_parameters:
            # Zero moments without their bias correction would make updates up to 6.5 times larger.
            detail = f"Adam has one step count for all parameters, and {new_parameters[0]!r} is new"
        else:
            self._has_state[-1] = True
            return
        yield WarmStartEntry("optimizer state", "dense", "initialized", detail)

    def read_dense_values(self, initial_values: NDArray[np.float32]) -> NDArray[np.float32]:
        """Return a copy of the dense table `initial_values` with the loaded tensors."""
        values = initial_values.copy()
        if self._loaded_tensors or self._resized_tensors:
            region = get_table_region(len(self._layouts) - 1, self._layouts[-1])
            for chunk in self.iterate_dense_chunks(region):
                values[chunk.row_ids] = chunk.weights
        return values

    def _check_retained_values(self) -> None:
        layout = self._layouts[-1]
        values = self.read_dense_values(np.zeros((layout.row_count, layout.width), np.float32))
        loaded = [*self._loaded_tensors, *self._resized_tensors]
        self._dense_layout.check_retained_values(values, loaded, "the warm start")

    def _check_new_ties(self) -> None:
        """An export of release 0.4.0 does not show which tensor its forward pass never read."""
        by_name = index_stored_tensors(self._dense_layout, self._index.dense_layout)
        for tensor in self._loaded_tensors:
            loaded = self._stored_tensors[tensor.name]
            for other in (by_name.get(alias, loaded) for alias in tensor.aliases):
                if other != loaded and not self._has_same_values(loaded, other):
                    raise InvalidJobError(
                        f"warm_start: the model ties {loaded.name!r} and {other.name!r}, which "
                        "have different values in the export. Define the one to load first in the "
                        'constructor, and set warm_start.dense_tensors = "load".'
                    )

    def _check_tensor_precision(self, job: Job) -> None:
        """Refuse to round a tensor that only the export stores as words."""
        names = []
        for tensor in self._loaded_tensors:
            stored = self._stored_tensors[tensor.name]
            if tensor.is_stored_as_words or not stored.is_stored_as_words:
                continue
            values = stored.read(self._readers[self._layouts[-1].name].read_table())
            if not np.isfinite(values).all():
                raise InvalidJobError(
                    f"warm_start: {stored.name!r} has values in the export that are not finite, "
                    "unlike its initial values. Restore them in model.factory, or register it with "
                    "persistent=False to keep the new ones."
                )
            # A normalization layer uses at most the reciprocal of its counter, as a momentum.
            if not (fits_float32(values) or stored.name.endswith(".num_batches_tracked")):
                names.append(tensor.name)
        if names:
            raise InvalidJobError(
                f"warm_start: {names[0]!r} has values in the export that float32 cannot hold. If "
                "no pass changes them, add `exact_buffers = "
                f"{format_value([*job.model.exact_buffers, *names])}` to [model]."
            )

    def _has_same_values(self, first: DenseTensor, second: DenseTensor) -> bool:
        values = self._readers[self._layouts[-1].name].read_table()
        return np.array_equal(first.read(values), second.read(values), equal_nan=True)

    def iterate_dense_chunks(self, region: Region) -> Iterator[RowChunk]:
        """Yield the loaded rows of `region` if it belongs to the dense table."""
        if region.table_index != len(self._layouts) - 1:
            return
        layout = self._layouts[-1]
        reader = self._readers[layout.name]
        stored_values = reader.read_table()
        stored_state = reader.read_table(is_state=True) if self._has_state[-1] else None
        values = np.zeros((layout.row_count, layout.width), np.float32)
        state = np.zeros((layout.row_count, layout.get_state_width(layout.width)), np.float32)
        is_loaded = np.zeros(layout.row_count, bool)
        for tensor in self._loaded_tensors:
            stored = self._stored_tensors[tensor.name]
            rows = slice(tensor.row_start, tensor.row_stop)
            is_loaded[rows] = True
            if tensor.is_stored_as_words != stored.is_stored_as_words:
                tensor.write(values, stored.read(stored_values))
                continue
            values[rows] = stored_values[stored.row_start : stored.row_stop]
            if stored_state is not None and is_trained(tensor, self._dense_layout):
                state[rows] = stored_state[stored.row_start : stored.row_stop]
        for tensor, mapping in self._resized_tensors.items():
            stored = self._stored_tensors[tensor.name]
            is_loaded[tensor.row_start : tensor.row_stop] = True
            tensor.write(values, mapping.map_values(stored.read(stored_values), is_weight=True))
            if stored_state is None:
                continue
            for start in range(0, state.shape[1], layout.width):  # FTRL has two values per weight.
                columns = slice(start, start + layout.width)
                mapped = mapping.map_values(stored.read(stored_state[:, columns]), is_weight=False)
                tensor.write(slot := state[:, columns].copy(), mapped)
                state[:, columns] = slot
        row_ids = np.arange(layout.row_count)
        is_loaded &= select_rows(region, layout, row_ids)
        if is_loaded.any():
            yield filter_chunk(RowChunk(region.table_index, 0, row_ids, values, state), is_loaded)


def is_trained(tensor: DenseTensor, layout: DenseLayout) -> bool:
    return tensor.row_start < layout.buffer_row_start


def filter_chunk(chunk: RowChunk, mask: NDArray[np.bool_]) -> RowChunk:
    if mask.all():
        return chunk
    return chunk._replace(
        row_ids=chunk.row_ids[mask], weights=chunk.weights[mask], state=chunk.state[mask]
    )
