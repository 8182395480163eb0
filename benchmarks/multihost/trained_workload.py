"""Write a `marketplace` job whose first steps train every row, for measurements of recoveries.

Example: python -m benchmarks.multihost.trained_workload /data/clicks --rows 16000000
A commit omits rows with their seeded values, so a short run on generated input has small files.
"""

import os
import shutil
from pathlib import Path
from typing import Annotated

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import typer

from shardembed.config.loader import load_job
from shardembed.data.generator.synthetic import generate_workload

ROW_GROUP_SAMPLE_COUNT = 8192
SWEEP_FILE_COUNT = 2


def replace_bags(samples, bags):
    columns = {name: bags.get(name, samples[name]) for name in samples.column_names}
    return pa.table(columns, samples.schema)


def build_sweep_bags(row_count, file_index, sample_count):
    """Return the bags of one of the files that together have each row of a table once."""
    samples = file_index * sample_count + np.arange(sample_count + 1)
    bounds = samples * row_count // (SWEEP_FILE_COUNT * sample_count)
    ids = np.arange(bounds[0], bounds[-1])
    return pa.ListArray.from_arrays((bounds - bounds[0]).astype(np.int32), ids)


def round_ids(column, stride):
    bags = column.combine_chunks()
    return pa.ListArray.from_arrays(bags.offsets, bags.values.to_numpy() // stride * stride)


def write_workload(
    directory: Path,
    rows: int = 16_000_000,
    row_stride: Annotated[int, typer.Option(help="Later steps use every Nth row.")] = 10,
    files: Annotated[int, typer.Option(help="Distinct files of the later steps.")] = 8,
    repeat_count: Annotated[int, typer.Option(help="Hard links to each of them.")] = 120,
    seed: int = 1,
):
    job_path = generate_workload("marketplace", directory, rows=rows, files=files, seed=seed)
    job_path.write_text(job_path.read_text().replace('eval = "eval/*.parquet"\n', ""))
    shutil.rmtree(directory / "eval")
    tables, train_directory = load_job(job_path).tables, directory / "train"
    for index, path in enumerate(sorted(train_directory.iterdir())):
        samples = pq.read_table(path)
        bags = {table.name: round_ids(samples[table.name], row_stride) for table in tables}
        pq.write_table(replace_bags(samples, bags), path, ROW_GROUP_SAMPLE_COUNT)
        for repeat_index in range(repeat_count):
            os.link(path, train_directory / f"1-{repeat_index:05}-{index:05}.parquet")
        path.unlink()
    for index in range(SWEEP_FILE_COUNT):
        bags = {each.name: build_sweep_bags(each.row_count, index, len(samples)) for each in tables}
        path = train_directory / f"0-{index:05}.parquet"
        pq.write_table(replace_bags(samples, bags), path, ROW_GROUP_SAMPLE_COUNT)


if __name__ == "__main__":
    typer.run(write_workload)
