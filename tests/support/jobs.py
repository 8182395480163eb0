"""Small Parquet data sets with job files."""

import json
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from shardembed.config.loader import load_job

# A dynamic table gets more distinct IDs than rows, and they use all 64 bits.
KEYS_PER_ROW, KEY_MULTIPLIER = 6, 0x2545F4914F6CDD1D
DEFAULT_TABLES = (
    {"name": "user", "num_embeddings": 50, "embedding_dim": 8},
    {
        "name": "item",
        "num_embeddings": 200,
        "embedding_dim": 8,
        "feature_names": ["item", "history"],
    },
    {"name": "tag", "num_embeddings": 7, "embedding_dim": 8, "pooling": "mean"},
)


def format_toml_value(value):
    if isinstance(value, dict):
        items = [
            f"{json.dumps(key)} = {format_toml_value(item)}"
            for key, item in value.items()
            if item is not None
        ]
        return "{" + ", ".join(items) + "}"
    if isinstance(value, list | tuple):
        return "[" + ", ".join(map(format_toml_value, value)) + "]"
    return json.dumps(value, ensure_ascii=False)


def write_job_file(path, document):
    """Write the nested dictionary `document` as TOML. Keys whose value is None are omitted."""
    lines = [
        f"{key} = {format_toml_value(value)}\n"
        for key, value in document.items()
        if value is not None
    ]
    Path(path).write_text("".join(lines), encoding="utf-8")
    return Path(path)


def draw_samples(job, sample_count, rng, max_bag_length=4, dense_scale=1.0):
    """Return an Arrow table with every column of `job`, skewed IDs and learnable labels."""
    columns = {
        name: rng.standard_normal(sample_count, dtype=np.float32) * np.float32(dense_scale)
        for name in job.data.dense_features
    }
    row_counts = {}
    for feature in job.features:
        table = job.tables[feature.table_index]
        row_count = KEYS_PER_ROW * table.row_count if table.dynamic else table.num_embeddings
        row_counts[feature.name] = min(row_count, row_counts.get(feature.name, row_count))
    logits = np.zeros(sample_count)
    for name, row_count in row_counts.items():
        lengths = rng.integers(0, max_bag_length + 1, sample_count)
        offsets = np.concatenate([[0], np.cumsum(lengths)]).astype(np.int32)
        ids = (row_count * rng.random(offsets[-1]) ** 2).astype(np.int64)
        logits += np.bincount(
            np.repeat(np.arange(sample_count), lengths), np.sin(ids), sample_count
        )
        if all(job.tables[f.table_index].dynamic for f in job.features if f.name == name):
            ids *= KEY_MULTIPLIER
        columns[name] = pa.ListArray.from_arrays(offsets, ids)
    for feature in job.features:
        if feature.weight_column:
            bags = columns[feature.name]
            weights = rng.uniform(0.25, 2, len(bags.values)).astype(np.float32)
            columns[feature.weight_column] = pa.ListArray.from_arrays(bags.offsets, weights)
    for name in job.data.label_names:
        columns[name] = (rng.random(sample_count) < 1 / (1 + np.exp(-logits))).astype(np.int8)
    if job.data.sample_weight:
        columns[job.data.sample_weight] = rng.uniform(0.5, 2, sample_count).astype(np.float32)
    return pa.table(columns)


def write_job(
    directory,
    *,
    tables=DEFAULT_TABLES,
    sample_counts=(150, 100),
    eval_sample_count=50,
    dense_feature_count=2,
    max_bag_length=4,
    dense_scale=1.0,
    row_group_size=64,
    train_data=None,
    data_seed=0,
    seed=1,
    **sections,
):
    """Write `train/*.parquet`, `eval/*.parquet` and `job.toml`, and return the job file's path.

    `tables` lists the `[[tables]]` entries. `sample_counts` has one entry per training file.
    `train_data` replaces the drawn training files by these Arrow tables or column dictionaries.
    Each of `sections` updates that section of the job file, and None removes a key:
    `write_job(path, training={"epochs": 2}, optimizer={"sparse": {"name": "adam"}})`.
    The defaults are `mlp`, `batch_size = 32` and `micro_batch_size = 8`: 8 steps.
    """
    directory = Path(directory)
    directory.mkdir(parents=True, exist_ok=True)
    is_factory = "factory" in sections.get("model", {})
    document = {
        "seed": seed,
        "data": {
            "train": "train/*.parquet",
            "eval": "eval/*.parquet" if eval_sample_count else None,
            "label": "label",
            "dense_features": [f"dense_{index}" for index in range(dense_feature_count)],
        },
        "training": {"batch_size": 32, "micro_batch_size": 8},
        "model": {} if is_factory else {"name": "mlp", "hidden_sizes": [16], "group_count": 2},
        "optimizer": {
            "sparse": {"name": "rowwise_adagrad", "lr": 0.05},
            "dense": {"name": "adam", "lr": 0.01},
        },
        "tables": list(tables),
    }
    for name, section in sections.items():
        document[name] = document.get(name, {}) | section
    path = write_job_file(directory / "job.toml", document)
    job = load_job(path)
    rng = np.random.default_rng(data_seed)

    def draw(counts):
        return [draw_samples(job, count, rng, max_bag_length, dense_scale) for count in counts]

    splits = {
        "train": draw(sample_counts) if train_data is None else train_data,
        "eval": draw([eval_sample_count] if eval_sample_count else []),
    }
    for split, files in splits.items():
        for index, columns in enumerate(files):
            (directory / split).mkdir(exist_ok=True)
            file_path = directory / split / f"part-{index:05}.parquet"
            pq.write_table(pa.table(columns), file_path, row_group_size=row_group_size)
    return path


def create_job(directory, **options):
    """Call `write_job` and return the loaded job."""
    return load_job(write_job(directory, **options))


def allow_repeats(run_name="second"):
    """Return the overrides with which a warm start may train on its ancestors' files."""
    return "data.allow_repeated_files=true", f"training.run_name={run_name}"


REPEAT_OPTIONS = tuple(f"--set={override}" for override in allow_repeats())
