"""Jobs whose dynamic tables are so small that most steps evict, and their Python models."""

import numpy as np
import pyarrow as pa

from tests.support.dynamic_table_model import DynamicTable, TableSettings
from tests.support.jobs import create_job

BATCH_SIZE = 64
# Zero, the sign bit, and the bits of float32 and float64 NaN and -0.0.
SPECIAL_KEYS = [0, -1, -(2**63), 2**31, 0x7FC00000, 0x7FA00001 << 32, 0x7FF8 << 48]
KEYS = np.concatenate([SPECIAL_KEYS, np.random.default_rng(0).integers(-(2**63), 2**63, 4000)])
ITEM_FEATURES = ["item", "history", "ratings"]
SEQUENCE_MODEL = {"factory": "sequence_model:Model", "execution": "eager"}
MODEL_SOURCE = """
import torch

class Model(torch.nn.Module):
    def __init__(self, spec):
        super().__init__()
        self.output = torch.nn.Linear(4 * 8 + 4 * 8 + 4, 1)

    def forward(self, dense, embeddings):
        history, mask = embeddings.get_sequence("history")
        pooled = [embeddings[name] for name in ("user", "city", "item", "ratings")]
        return self.output(torch.cat([*pooled, history.flatten(1), mask.float()], 1))
"""


def list_tables(has_sequence=False, **settings):
    """`settings` apply to both dynamic tables, between which there is a static one."""
    common = {"embedding_dim": 8, "dynamic": True}
    history = {"pooling": "none" if has_sequence else "sum", "max_length": 4}
    features = {"history": history, "ratings": {"weight_column": "stars"}}
    item = {"name": "item", "feature_names": ITEM_FEATURES, "features": features}
    return [
        common | {"name": "user", "num_embeddings": 128, "pooling": "mean"} | settings,
        {"name": "city", "num_embeddings": 9, "embedding_dim": 8},
        common | item | {"num_embeddings": 601} | settings,
    ]


def draw_keyed_samples(step_count, seed=0):
    """The frequent keys recur, and the others are mostly new."""
    rng, count = np.random.default_rng(seed), step_count * BATCH_SIZE

    def draw_bags():
        offsets = np.cumsum([0, *rng.integers(0, 4, count)], dtype=np.int32)
        ranks = (len(KEYS) * rng.random(offsets[-1]) ** 4).astype(np.int64)
        return pa.ListArray.from_arrays(offsets, KEYS[ranks])

    columns = {name: draw_bags() for name in ("user", *ITEM_FEATURES)}
    ratings = columns["ratings"]
    stars = pa.ListArray.from_arrays(ratings.offsets, rng.uniform(0.5, 2, len(ratings.values)))
    scalars = {"city": rng.integers(0, 9, count), "label": rng.integers(0, 2, count)}
    return pa.table(columns | scalars | {"stars": stars})


def create_keyed_job(directory, samples, tables=None, training=(), **sections):
    tables = tables or list_tables()
    if tables[-1]["features"]["history"]["pooling"] == "none":
        directory.mkdir(exist_ok=True)
        (directory / "sequence_model.py").write_text(MODEL_SOURCE)
        sections["model"] = SEQUENCE_MODEL
    return create_job(
        directory,
        tables=tables,
        train_data=[samples],
        training={"batch_size": BATCH_SIZE, "micro_batch_size": 16} | dict(training),
        dense_feature_count=0,
        eval_sample_count=0,
        **sections,
    )


def create_table_models(job):
    """Return the specification of each dynamic table, by name."""
    return {
        table.name: DynamicTable(
            TableSettings(
                -(-table.num_embeddings // 128),
                table.admission_threshold,
                table.ttl_steps,
                table.eviction_policy,
            )
        )
        for table in job.tables
        if table.dynamic
    }


def resolve_samples(models, samples, is_training=True):
    """Return `samples` with rows or nulls for keys, and the rows to reset by table name."""
    columns, reset_rows = samples.to_pydict(), {}
    for table_name, model in models.items():
        names = ITEM_FEATURES if table_name == "item" else [table_name]
        if is_training:
            keys = [key for name in names for bag in columns[name] for key in bag]
            reset_rows[table_name] = model.resolve_step(keys)[1]
        rows = {key: row for row, key in model.keys.items()}
        for name in names:
            columns[name] = [[rows.get(key) for key in bag] for bag in columns[name]]
    return pa.table(columns, samples.schema), reset_rows


def iterate_steps(samples):
    return (samples.slice(start, BATCH_SIZE) for start in range(0, len(samples), BATCH_SIZE))
