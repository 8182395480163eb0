"""Expansion of dense features that are list columns to one dense feature per element."""

import os
from collections.abc import Callable, Sequence

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.config.loader import MAX_EXPANDED_NAME_COUNT, load_job
from shardembed.data import columns
from shardembed.data.files import get_file_format, translate_read_errors
from shardembed.data.input_storage import create_handle
from shardembed.data.nested import append_struct_fields, create_empty_record_batch
from shardembed.data.patterns import find_files, join_url, split_pattern
from shardembed.errors import InvalidInputError


def load_expanded_job(path: str | os.PathLike[str], overrides: Sequence[str] = ()) -> Job:
    return expand_dense_vectors(load_job(path, overrides))


def expand_dense_vectors(job: Job, on_progress: Callable[[], None] = lambda: None) -> Job:
    """Replace a dense feature `x` by `x[0]`, `x[1]`, ... if the training data has lists in `x`."""
    try:
        widths = find_vector_widths(job, on_progress) if job.data.dense_features else {}
    except InvalidInputError:  # The listing diagnoses missing and unreadable files.
        return job
    names = []
    for name in job.data.dense_features:
        if (width := widths.get(name, 0)) > MAX_EXPANDED_NAME_COUNT:
            raise InvalidInputError(
                f"The dense feature {name!r} has {width} elements, more than the limit of "
                f"{MAX_EXPANDED_NAME_COUNT}."
            )
        names += [f"{name}[{index}]" for index in range(width)] or [name]
    return replace(job, data=replace(job.data, dense_features=tuple(names)))


def find_vector_widths(job: Job, on_progress: Callable[[], None]) -> dict[str, int]:
    """Return the length of the first non-empty list of each vector in the training files."""
    widths: dict[str, int] = {}
    for pattern in (job.data.train,) if isinstance(job.data.train, str) else job.data.train:
        directory = split_pattern(pattern, job.base_directory)[0]
        for file in find_files(job, pattern, on_progress):
            url = join_url(directory, file.name)
            if file.size and (
                get_file_format(job.data, url) != "parquet"
                or read_vector_widths(url, job.data.dense_features, widths)
            ):
                return widths
    return widths


def read_vector_widths(url: str, dense_names: Sequence[str], widths: dict[str, int]) -> bool:
    """Add the widths that a Parquet file determines to `widths`. Return whether all are known."""
    with translate_read_errors(url), create_handle(url).open_file() as stream:
        file = pq.ParquetFile(stream, pre_buffer=False)
        schema = append_struct_fields(create_empty_record_batch(file.schema_arrow)).schema
        list_names = {
            field.name for field in schema if columns.is_any_list(columns.unwrap_type(field.type))
        }
        unknown_names = list_names.intersection(dense_names).difference(widths)
        for name in unknown_names:
            for batch in file.iter_batches(1024, columns=[name], use_threads=False):
                lists = columns.unwrap_values(append_struct_fields(batch)[name])
                lengths = pc.list_value_length(lists)
                if len(lengths := lengths.filter(pc.greater(lengths, 0))):
                    widths[name] = lengths[0].as_py()
                    break
        # A column whose values are all None has the null type, and can be a vector in other files.
        unknown_names |= {each.name for each in schema if each.type == pa.null()} & {*dense_names}
        return file.metadata.num_rows > 0 and unknown_names.issubset(widths)
