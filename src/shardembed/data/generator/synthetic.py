"""Synthetic click logs with job files. Time and memory do not depend on the row counts."""

import itertools
import math
import os
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from shardembed.config.job import MAX_ROW_COUNT
from shardembed.config.suggestions import suggest_name
from shardembed.data.generator.workloads import (
    WORKLOADS,
    SyntheticTable,
    Workload,
    solve_skew_exponent,
)
from shardembed.errors import InvalidJobError
from shardembed.numerics.rows import permute_rows
from shardembed.system.threads import map_in_threads

DENSE_FEATURE_COUNT = 13
ROW_GROUP_SIZE = 8192
MAX_THREAD_COUNT = 8
GOLDEN_RATIO_FRACTION = (math.sqrt(5) - 1) / 2


def generate_workload(
    name: str,
    output_directory: str | os.PathLike[str],
    *,
    rows: int | None = None,
    files: int | None = None,
    samples_per_file: int | None = None,
    embedding_dim: int | None = None,
    batch_size: int | None = None,
    seed: int = 1,
    sorted_ids: bool = False,
) -> Path:
    """Write `train/`, `eval/` and `job.toml`, and return the path of the job file.

    A size that is None takes the workload's default. With `sorted_ids`, ID 0 is the most frequent
    of its table, ID 1 the next, and so on. Otherwise frequent IDs are spread over the table.
    """
    if name not in WORKLOADS:
        raise InvalidJobError(f"Unknown workload {name!r}. {suggest_name(name, WORKLOADS)}")
    defaults = WORKLOADS[name]
    workload = defaults._replace(
        rows=rows or defaults.rows,
        files=files or defaults.files,
        samples_per_file=samples_per_file or defaults.samples_per_file,
        embedding_dim=embedding_dim or defaults.embedding_dim,
        batch_size=batch_size or defaults.batch_size,
    )
    if workload.rows > MAX_ROW_COUNT:
        raise InvalidJobError(f"rows = {workload.rows} exceeds the limit of {MAX_ROW_COUNT}.")
    tables = workload.build_tables(workload.rows)
    fraction = workload.hot_lookup_fraction
    exponent = 0.0 if fraction is None else solve_skew_exponent(tables, fraction)
    directory = Path(output_directory)
    paths = [directory / f"train/part-{index:05}.parquet" for index in range(workload.files)]
    paths.append(directory / "eval/part-00000.parquet")
    if others := sorted({*directory.glob("train/*.parquet")} - {*paths}):
        raise InvalidJobError(f"{others[0]} would be part of the job. Use an empty directory.")

    def write_file(file_index: int, path: Path) -> None:
        rng = np.random.default_rng([seed, file_index])
        counts = np.diff(
            [*range(0, workload.samples_per_file, ROW_GROUP_SIZE), workload.samples_per_file]
        )
        groups = (
            draw_samples(workload, tables, exponent, sorted_ids, count, rng) for count in counts
        )
        first_group = next(groups)
        path.parent.mkdir(parents=True, exist_ok=True)
        with pq.ParquetWriter(path, first_group.schema, use_dictionary=False) as writer:
            for group in itertools.chain([first_group], groups):
                writer.write_table(group)

    map_in_threads(lambda arguments: write_file(*arguments), enumerate(paths), MAX_THREAD_COUNT)
    job_path = directory / "job.toml"
    job_path.write_text(format_job(workload, tables, seed))
    return job_path


def draw_bag_lengths(
    table: SyntheticTable, sample_count: int, rng: np.random.Generator
) -> NDArray[np.int64]:
    is_present = (rng.random(sample_count) < table.presence).astype(np.int64)
    if table.max_length is None:
        return is_present * int(table.mean_length)
    lengths = rng.geometric(1 / table.mean_length, sample_count)
    return is_present * np.minimum(lengths, table.max_length)


def draw_ranks(
    row_count: int, exponent: float, count: int, rng: np.random.Generator
) -> NDArray[np.int64]:
    """Invert the distribution function of the density `x**-exponent` on `[1, row_count + 1)`."""
    total = (row_count + 1) ** (1 - exponent) - 1
    values = (1 + total * rng.random(count)) ** (1 / (1 - exponent))
    return np.clip(values.astype(np.int64) - 1, 0, row_count - 1)


def spread_ranks(ranks: NDArray[np.int64], row_count: int) -> NDArray[np.int64]:
    candidates = itertools.count(int(row_count * GOLDEN_RATIO_FRACTION))
    multiplier = next(value for value in candidates if math.gcd(value, row_count) == 1)
    return permute_rows((ranks + 1) % row_count, multiplier, row_count)


def draw_samples(
    workload: Workload,
    tables: list[SyntheticTable],
    exponent: float,
    sorted_ids: bool,
    sample_count: int,
    rng: np.random.Generator,
) -> pa.Table:
    """Each row adds a fixed amount to the logit of the label, so embeddings can be learned."""
    dense = rng.standard_normal((DENSE_FEATURE_COUNT, sample_count), np.float32)
    columns = {f"dense_{index}": values for index, values in enumerate(dense)}
    logits = 0.3 * dense[0].astype(np.float64) - 1
    for table_index, table in enumerate(tables):
        bag_indices = np.arange(sample_count) // table.run_length
        bag_count = -(-sample_count // table.run_length)
        offsets = np.append(0, np.cumsum(draw_bag_lengths(table, bag_count, rng)))
        ranks = draw_ranks(table.row_count, exponent, offsets[-1], rng)
        phases = (ranks + table_index * math.pi) * GOLDEN_RATIO_FRACTION
        effects = workload.row_effect * (2 * (phases - np.floor(phases)) - 1)
        logits += np.diff(np.append(0, np.cumsum(effects))[offsets])[bag_indices]
        ids = ranks if sorted_ids else spread_ranks(ranks, table.row_count)
        bags = pa.ListArray.from_arrays(offsets.astype(np.int32), ids)
        columns[table.name] = bags if table.run_length == 1 else bags.take(bag_indices)
    labels = (rng.logistic(size=sample_count) < logits).astype(np.int8)
    return pa.table({"label": labels, **columns})


def format_job(workload: Workload, tables: list[SyntheticTable], seed: int) -> str:
    entries = []
    for table in tables:
        entry = f'name = "{table.name}", num_embeddings = {table.row_count}'
        if table.dimension_divisor > 1:
            entry += (
                f", embedding_dim = {max(1, workload.embedding_dim // table.dimension_divisor)}"
            )
        entries.append(f"    {{ {entry} }},\n")
    return f"""seed = {seed}

tables = [
{"".join(entries)}]

[table_defaults]
embedding_dim = {workload.embedding_dim}

[data]
train = "train/*.parquet"
eval = "eval/*.parquet"
label = "label"
dense_features = ["dense_{{0..{DENSE_FEATURE_COUNT - 1}}}"]

[training]
batch_size = {workload.batch_size}
epochs = 1

[model]
name = "{workload.model_name}"
hidden_sizes = {list(workload.hidden_sizes)}

[optimizer.sparse]
name = "rowwise_adagrad"
lr = {workload.sparse_lr}

[optimizer.dense]
name = "adam"
lr = {workload.dense_lr}
"""
