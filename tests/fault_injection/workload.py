"""Seeded jobs with small tables, and their single-process reference."""

import random
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow.parquet as pq

from shardembed.config.loader import load_job
from tests.support.jobs import write_job

TABLES = (
    {"name": "user", "num_embeddings": 20_000, "embedding_dim": 32},
    {
        "name": "item",
        "num_embeddings": 5_000,
        "embedding_dim": 32,
        "feature_names": ["item", "history"],
    },
    {"name": "shop", "num_embeddings": 300, "embedding_dim": 32, "pooling": "mean"},
    {"name": "tag", "num_embeddings": 3, "embedding_dim": 32},
)
# An epoch ends with a partial batch, and no file ends on a batch boundary.
SAMPLE_COUNTS = (9_001, 1, 7_013, 3_988)
BATCH_SIZE = 200
ROW_GROUP_SIZE = 1_500
PLANS = (
    {},
    {"sharding": "row_wise", "scheme": "dedup", "relocation": True, "hot_rows": 0},
    {"sharding": "row_wise", "scheme": "dedup", "route": "grid", "hot_rows": 3},
    {"sharding": "column_wise", "scheme": "pooled"},
    {"sharding": "replicated"},
    {"sharding": "row_wise", "scheme": "pooled", "route": "direct"},
    {"sharding": "table_wise", "scheme": "dedup", "round_count": 3},
)
COMMIT_INTERVALS = (
    {"interval_steps": 1},
    {"interval_steps": 7},
    {"interval_seconds": 0.5},
    {"interval_seconds": 2},
)
# The overrides of the job file for each optional feature. `handler.py` enables those without any.
FEATURES = {
    "clipping": ("training.max_gradient_norm=0.02",),
    "early_replies": ("plan.early_replies=true",),
    "evaluation": ("evaluation.interval_steps=23",),
    "exchange_bits": ("training.exchange_bits=12",),
    "pytorch_model": ("model.name=dcn_v2", "model.cross_layer_count=1", "model.cross_rank=4"),
    "small_snapshot_buffer": ("commit.buffer_fraction=0",),
    "no_pre_images": ("commit.pre_images=false",),
    "small_socket_buffers": (),
    "task_delays": (),
    "local_snapshots": ("commit.local_snapshot_seconds=0.05",),
    "join_rounds": (),
    "pre_images": ("commit.pre_images=true",),
    # These capacities are so small that every step evicts.
    "dynamic_tables": (
        *(f"tables.{name}.dynamic=true" for name in ("user", "item", "shop")),
        "tables.user.num_embeddings=1009",
        "tables.item.num_embeddings=1500",
        "tables.item.admission_threshold=2",
        "tables.shop.ttl_steps=2",
    ),
}
# Only `--feature` enables these, so that they change no job that a seed has drawn before.
EXPLICIT_FEATURES = {
    "block16": tuple(f"tables.{name}.weight_dtype=block16" for name in ("user", "item", "tag")),
    "compiled_model": (*FEATURES["pytorch_model"], "model.execution=compiled"),
    "repeated_bags": ("data.shuffle=false",),
    # The reference reads the Parquet files, whose row groups differ.
    "delta_input": ("data.shuffle=false",),
    "call_tree": (),
    "dense_parts": (),
    "listing_file": (),
    "paced_commits": (),
    "relay_parts": ("plan.route=grid",),
    "status_client": (),
}
REPEATED_COLUMNS = ("user", "history", "shop")
MAX_RUN_LENGTH = 24


class Reference(NamedTuple):
    # The digest and the sample count by step.
    states: dict[int, tuple[str, int]]
    summary: dict
    # The metrics of an `evaluated` event by step.
    evaluations: dict[int, dict] = {}  # noqa: RUF012
    # The `dynamic_tables` of `status` by step.
    dynamic_tables: dict[int, dict] = {}  # noqa: RUF012


def draw_feature_names(seed):
    rng = random.Random(f"features-{seed}")
    names = tuple(name for name in FEATURES if rng.random() < 0.5)
    return tuple(name for name in names if name != "pre_images" or "no_pre_images" not in names)


def draw_job_options(seed, rng):
    """Consecutive seeds cover all of PLANS."""
    plan = PLANS[seed % len(PLANS)]
    optimizers = ["rowwise_adagrad", "sgd"] + ([] if "relocation" in plan else ["adam", "adagrad"])
    redundancy = rng.choice(["auto", "auto", "copies", "parity"])
    return {
        "seed": seed,
        "plan": plan,
        "commit": rng.choice(COMMIT_INTERVALS) | {"redundancy": redundancy},
        "data": {"shuffle": rng.random() < 0.5},
        "model": {"name": rng.choice(["mlp", "deepfm"])},
        "optimizer": {"sparse": {"name": rng.choice(optimizers), "lr": 0.002}},
    }


def write_fault_job(directory, options, exchange_bits=None):
    """The job does not end until `training.max_steps` is set."""
    return write_job(
        directory,
        tables=TABLES,
        sample_counts=SAMPLE_COUNTS,
        eval_sample_count=1_003,
        row_group_size=ROW_GROUP_SIZE,
        training={
            "batch_size": BATCH_SIZE,
            "micro_batch_size": 16,
            "epochs": 10_000,
            "exchange_bits": exchange_bits,
        },
        **options,
    )


def list_overrides(feature_names):
    return [override for name in feature_names for override in (FEATURES | EXPLICIT_FEATURES)[name]]


def repeat_bags(directory, seed):
    """Rewrite the input, so that runs of samples share their bags of REPEATED_COLUMNS."""
    rng = np.random.default_rng(seed)
    for path in sorted(directory.glob("*/*.parquet")):
        rows = pq.read_table(path)
        run_lengths = rng.integers(1, MAX_RUN_LENGTH + 1, len(rows))
        indices = np.arange(len(rows)).repeat(run_lengths)[: len(rows)]
        for name in REPEATED_COLUMNS:
            rows = rows.set_column(rows.column_names.index(name), name, rows[name].take(indices))
        pq.write_table(rows, path, row_group_size=ROW_GROUP_SIZE)


def write_delta_table(directory):
    """Copy the training files to a Delta table, and return its writer."""
    from tests.support.warehouse import DeltaWriter

    files = [pq.read_table(path) for path in sorted(directory.glob("train/*.parquet"))]
    writer = DeltaWriter(directory / "delta", files[0].schema)
    for rows in files:
        writer.append_rows(rows)
    return writer


def rewrite_delta_table(writer):
    writer.append_rows(writer.read_rows().slice(0, 777))
    writer.compact_files()


def count_samples(job, epoch_sample_count, step):
    """Return the samples of the first `step` steps, without using the product's schedule."""
    batch_size = job.training.batch_size
    epoch, epoch_step = divmod(step, -(-epoch_sample_count // batch_size))
    return epoch * epoch_sample_count + epoch_step * batch_size


def compute_reference(job_path, steps, overrides=(), evaluated_steps=()):
    """Train up to the last of `steps`, and keep the state after each of them."""
    from shardembed.data.listing import list_dataset
    from shardembed.data.reader import iterate_batches
    from shardembed.reference.trainer import run_reference

    job = load_job(job_path, overrides)
    training = msgspec.structs.replace(job.training, max_steps=max(steps, default=0))
    job = msgspec.structs.replace(job, training=training)
    epoch_sample_count = list_dataset(job, "train").sample_count
    states, evaluations, dynamic_tables = {}, {}, {}

    def record_state(trainer):
        if (step := trainer.progress.step) in steps:
            states[step] = (trainer.get_digest(), count_samples(job, epoch_sample_count, step))
            dynamic_tables[step] = msgspec.to_builtins(trainer.summarize_tables())
        if step in evaluated_steps:
            result = trainer.evaluate(iterate_batches(job, list_dataset(job, "eval"), "eval"))
            evaluations[step] = msgspec.to_builtins(result.labels)

    return Reference(states, run_reference(job, None, record_state), evaluations, dynamic_tables)
