"""A synthetic ranking log in which the consecutive samples of a request share the user."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.throughput.models import EMBEDDING_DIM, MAX_HISTORY_LENGTH, USER_FEATURE_COUNT

CANDIDATES_PER_REQUEST = 8
DENSE_FEATURE_COUNT = 13
LABEL_NAMES = ["click", "cart", "purchase"]
MEAN_HISTORY_LENGTH = 32
ROW_COUNTS = {
    **{f"user_{index}": 400_000 >> index for index in range(USER_FEATURE_COUNT)},
    **{f"item_{index}": 400_000 >> index for index in range(10)},
    "history": 1_000_000,
}
# Half of the lookups of a table are for 1.6% of its rows.
SKEW_EXPONENT = 6
SCATTER_MULTIPLIER = 7919


def draw_samples(request_count: int, generator: np.random.Generator) -> pa.Table:
    sample_count = request_count * CANDIDATES_PER_REQUEST
    request_indices = np.arange(sample_count) // CANDIDATES_PER_REQUEST
    dense = generator.standard_normal((DENSE_FEATURE_COUNT, sample_count), np.float32)
    columns = {"request_id": request_indices} | {f"dense_{i}": x for i, x in enumerate(dense)}
    logits = 0.3 * dense[0] - 1
    for name, row_count in ROW_COUNTS.items():
        bag_indices = np.arange(sample_count) if name.startswith("item") else request_indices
        lengths = np.ones(bag_indices[-1] + 1, np.int32)
        if name == "history":
            lengths = generator.geometric(1 / MEAN_HISTORY_LENGTH, request_count)
            lengths = np.minimum(lengths, MAX_HISTORY_LENGTH)
        offsets = np.append(0, lengths.cumsum()).astype(np.int32)
        ranks = (row_count * generator.random(offsets[-1]) ** SKEW_EXPONENT).astype(np.int64)
        ids = ranks * SCATTER_MULTIPLIER % row_count
        columns[name] = pa.ListArray.from_arrays(offsets, ids).take(bag_indices)
        effects = np.add.reduceat(0.4 * np.sin(ids), offsets[:-1]) / np.sqrt(lengths)
        logits = logits + effects[bag_indices]
    for index, name in enumerate(LABEL_NAMES):
        columns[name] = (generator.logistic(size=sample_count) < logits - index).astype(np.int8)
    return pa.table(columns)


def write_request_log(output_directory: Path, seed: int, request_count: int = 65_536) -> Path:
    """Write `train.parquet` and `job.toml`, and return the path of the job file."""
    output_directory.mkdir(parents=True, exist_ok=True)
    samples = draw_samples(request_count, np.random.default_rng(seed))
    pq.write_table(samples, output_directory / "train.parquet", row_group_size=8192)
    options = {"history": f', pooling = "none", max_length = {MAX_HISTORY_LENGTH}'}
    tables = "".join(
        f'    {{ name = "{name}", num_embeddings = {row_count}{options.get(name, "")} }},\n'
        for name, row_count in ROW_COUNTS.items()
    )
    job_path = output_directory / "job.toml"
    job_path.write_text(f"""seed = {seed}
tables = [
{tables}]
table_defaults.embedding_dim = {EMBEDDING_DIM}
data.train = "train.parquet"
data.label = {LABEL_NAMES}
data.dense_features = ["dense_{{0..{DENSE_FEATURE_COUNT - 1}}}"]
training.batch_size = 4096
model.factory = "benchmarks.throughput.models:DinMmoe"
optimizer.sparse = {{ name = "rowwise_adagrad", lr = 0.01 }}
optimizer.dense = {{ name = "adam", lr = 0.001 }}
""")
    return job_path
