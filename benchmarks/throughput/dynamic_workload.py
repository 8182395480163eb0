"""Converts a generated workload to random 64-bit IDs in dynamic tables."""

import math
import re
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from shardembed.data.generator.synthetic import MAX_THREAD_COUNT, ROW_GROUP_SIZE
from shardembed.system.threads import map_in_threads

# Of a table once all of its IDs have occurred.
LOAD_FACTOR = 0.8
KEY_MULTIPLIER = np.int64(0x2545F4914F6CDD1D)


def convert_column(column: pa.ChunkedArray) -> pa.ChunkedArray | pa.Array:
    if not pa.types.is_list(column.type):
        return column
    bags = column.combine_chunks()
    return pa.ListArray.from_arrays(bags.offsets, (bags.values.to_numpy() + 1) * KEY_MULTIPLIER)


def format_capacity(match: re.Match[str]) -> str:
    return f"dynamic = true, num_embeddings = {math.ceil(int(match[1]) / LOAD_FACTOR)}"


def write_dynamic_workload(static_job_path: Path, job_path: Path) -> None:
    def convert_file(source_path: Path) -> None:
        table = pq.read_table(source_path)
        table = pa.table(list(map(convert_column, table.columns)), table.column_names)
        path = job_path.parent / source_path.relative_to(static_job_path.parent)
        path.parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(table, path, row_group_size=ROW_GROUP_SIZE, use_dictionary=False)

    map_in_threads(convert_file, static_job_path.parent.glob("*/*.parquet"), MAX_THREAD_COUNT)
    job_path.write_text(
        re.sub(r"num_embeddings = (\d+)", format_capacity, static_job_path.read_text())
    )
