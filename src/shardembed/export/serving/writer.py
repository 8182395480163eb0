"""Writes a serving export, a few files at a time."""

import itertools
import os
import re
import zlib

import numpy as np
from msgspec.structs import replace

from shardembed.config.job import DataConfig, Job, TableConfig
from shardembed.data.decoding.ids import compute_padding_key, has_current_notations
from shardembed.errors import InvalidJobError
from shardembed.export.inference.model import load_model
from shardembed.export.publishing.writer import translate_write_errors
from shardembed.export.serving.index import (
    DYNAMIC_FORMAT,
    FORMAT,
    GROUP_FORMAT,
    INDEX_FILE_NAME,
    LIST_CROSS_FORMAT,
    MASKED_FORMAT,
    PREVIOUS_FORMAT,
    PROGRAM_FILE_NAME,
    ServingIndex,
    ServingTable,
    TableFile,
    TableType,
    encode_index,
)
from shardembed.export.serving.program import export_program
from shardembed.export.serving.runtime import LOADER_FILE_NAME, build_runtime_files
from shardembed.export.serving.table_checksums import (
    combine_digests,
    hash_tensors,
    list_file_ranges,
)
from shardembed.export.serving.tables import (
    ServedTables,
    Tensors,
    TrainedTables,
    report_base_errors,
    select_changed_rows,
)
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.parts import encode_header
from shardembed.system.threads import map_lazily

MAX_VALUE_BYTES = 8
PENDING_INDEX_NAME = f"{INDEX_FILE_NAME}.pending"
TABLE_FILE_PATTERN = re.compile(r"table-\d+-\d+\.safetensors")

Base = TrainedTables | ServedTables


def write_serving_export(
    url: str | os.PathLike[str],
    output_url: str | os.PathLike[str],
    dtype: TableType = "float32",
    base_url: str | os.PathLike[str] | None = None,
    code_directory: str | os.PathLike[str] | None = None,
) -> ServingIndex:
    """The index is written last, so a partial export never loads."""
    directory = ExportDirectory(output_url)
    with translate_write_errors(directory.url):
        delete_partial_export(directory)
    base = None if base_url is None else open_base(base_url, dtype)
    model = load_model(url, code_directory=code_directory)
    if model.mixes_samples:
        raise InvalidJobError(
            "The model's score for a sample depends on the other samples of its micro-batch, even "
            "in evaluation mode, so a serving export would not reproduce `predict`."
        )
    job, source = model.job, TrainedTables(model, dtype)
    program = export_program(model.dense_runner, model.create_dense_model().runner.module)
    index = ServingIndex(
        format=select_format(job),
        model_id=source.model_id,
        base_model_id=base.model_id if base else None,
        dtype=dtype,
        columns=job.get_column_names(has_labels=False),
        labels=model.label_names,
        raw_labels=model.raw_labels,
        dense_features=job.data.dense_features,
        dense_transform=job.data.dense_transform,
        list_separator=job.data.list_separator,
        na_is_null=bool(job.data.na_is_null),
        data_format="parquet" if job.data.format == "orc" else job.data.format,
        transforms=job.data.transforms,
        sequences=job.data.sequences,
        cell_rules=job.data.cell_rules,
        list_columns=job.data.list_columns,
        id_notations=job.data.id_notations,
        sequence_nulls=job.data.sequence_nulls,
        exchange_bits=job.training.exchange_bits,
        batch_size=program.batch_size,
        is_batch_size_fixed=program.is_batch_size_fixed,
        features=job.features,
        tables=[describe_table(table, job.data, base) for table in job.tables],
        checksums={PROGRAM_FILE_NAME: zlib.crc32(program.content)},
    )
    with translate_write_errors(directory.url):
        directory.create()
        directory.write_file(PROGRAM_FILE_NAME, program.content)
        write_runtime(directory)
        write_tables(directory, index, source, base)
        directory.write_file(PENDING_INDEX_NAME, encode_index(index))
        directory.sync()
        directory.rename(PENDING_INDEX_NAME, INDEX_FILE_NAME)
    return index


def select_format(job: Job) -> str:
    """A running server decodes an update with its own code, so it must refuse newer ID rules."""
    data = job.data
    has_lists = data.list_columns or data.list_separator or data.sequences
    if has_lists and data.has_current_cell_rules and any(each.cross for each in data.transforms):
        return LIST_CROSS_FORMAT
    if job.data.sequences:
        return GROUP_FORMAT
    if job.dynamic_table_indices:
        return DYNAMIC_FORMAT
    # Any field may be in a list of structs, which the loaders of earlier formats cannot read.
    has_fields = any("." in name for name in job.get_column_names(has_labels=False))
    if job.masked_feature_indices or job.data.transforms or has_fields:
        return MASKED_FORMAT
    has_new_hashes = has_current_notations(job.data) and any(table.hash for table in job.tables)
    return FORMAT if has_new_hashes or job.data.list_separator else PREVIOUS_FORMAT


def write_runtime(directory: ExportDirectory) -> None:
    for path, content in build_runtime_files().items():
        parent = ExportDirectory(directory.get_url("/".join(path.parent.parts)))
        parent.create()
        if parent.has_file(path.name):  # An interrupted command wrote it.
            parent.delete(path.name)
        parent.write_file(path.name, content)
        parent.sync()


def delete_partial_export(directory: ExportDirectory) -> None:
    """Raise InvalidJobError if the directory has any other file, which a server may be reading."""
    names, known_names = directory.list_files(), (PROGRAM_FILE_NAME, LOADER_FILE_NAME)
    for name in names:
        is_known = name in (*known_names, PENDING_INDEX_NAME) or TABLE_FILE_PATTERN.fullmatch(name)
        if not is_known or PROGRAM_FILE_NAME not in names:
            raise InvalidJobError(f"output {directory.url} must be new or empty, but has {name}")
    for name in sorted(names, reverse=True):
        directory.delete(name)


def open_base(url: str | os.PathLike[str], dtype: TableType) -> Base:
    directory = ExportDirectory(url)
    with report_base_errors(directory.url):
        if directory.has_file(INDEX_FILE_NAME):
            return ServedTables(directory, dtype)
    return TrainedTables(load_model(url), dtype)


def describe_table(table: TableConfig, data: DataConfig, base: Base | None) -> ServingTable:
    shape = base.shapes.get(table.name) if base else None
    row_count, width, is_dynamic = shape or (0, 0, False)
    # With another capacity, nearly all keys have other rows.
    has_rows = row_count == table.row_count if table.dynamic else row_count <= table.row_count
    extends_base = has_rows and (width, is_dynamic) == (table.embedding_dim, table.dynamic)
    padding_key = compute_padding_key(table, data)
    return ServingTable(
        name=table.name,
        num_embeddings=table.row_count,
        embedding_dim=table.embedding_dim,
        hash=table.hash,
        verbatim_ids=table.has_keys and table.verbatim_ids,
        padding_key=None if padding_key is None else padding_key % 2**64,
        base_row_count=row_count if extends_base else 0,
        files=[],
        dynamic=table.dynamic,
    )


def write_tensors(directory: ExportDirectory, name: str, tensors: Tensors) -> int:
    """Return the checksum of the file. The widest type comes first, so that all are aligned."""
    tensors = dict(sorted(tensors.items(), key=lambda item: -item[1].itemsize))
    layout = {key: (values.dtype, values.shape) for key, values in tensors.items()}
    checksum = zlib.crc32(header := encode_header(layout, MAX_VALUE_BYTES))
    with directory.create_file(name) as file:
        file.write(header)
        for values in tensors.values():
            file.write(content := values.ravel().view(np.uint8).data)
            checksum = zlib.crc32(content, checksum)
    return checksum


def write_tables(
    directory: ExportDirectory, index: ServingIndex, source: TrainedTables, base: Base | None
) -> None:
    """Write the files of all tables, and add them to `index`."""

    def write_file(task: tuple[int, int, int]) -> tuple[TableFile, bytes, bytes]:
        table_index, start, stop = task
        table = index.tables[table_index]
        tensors = source.read_tensors(table.name, start, stop)
        digest, base_digest = hash_tensors(tensors), b""
        if base and start < table.base_row_count:
            stored = base.read_tensors(table.name, start, min(stop, table.base_row_count))
            tensors, base_digest = select_changed_rows(tensors, stored, start), hash_tensors(stored)
        name = f"table-{table_index:04d}-{start:013d}.safetensors"
        if row_count := len(tensors["weights"]):
            index.checksums[name] = write_tensors(directory, name, tensors)
        return TableFile(name, start, stop, row_count), digest, base_digest

    tasks = [
        (table_index, start, stop)
        for table_index, table in enumerate(index.tables)
        for start, stop in list_file_ranges(table.num_embeddings, table.embedding_dim)
    ]
    results = zip(tasks, map_lazily(write_file, tasks), strict=True)
    for table_index, group in itertools.groupby(results, lambda item: item[0][0]):
        files, digests, base_digests = zip(*(result for _, result in group), strict=True)
        table = index.tables[table_index]
        index.tables[table_index] = replace(
            table,
            files=[file for file in files if file.row_count],
            checksum=combine_digests(digests),
            base_checksum=combine_digests(base_digests) if any(base_digests) else None,
        )
