"""The storage layout of each table, derived from the job. It does not depend on the plan."""

import math

import xxhash
from msgspec import Struct, field

from shardembed.config.job import BUCKET_ROW_COUNT, Job, OptimizerConfig, TableConfig

# Column shards begin at multiples of this width. Row-wise Adagrad and the digest work in blocks.
COLUMN_BLOCK_WIDTH = 32

# Dense parameters and buffers are stored as one more table, after the embedding tables.
DENSE_TABLE_NAME = "__dense__"
DENSE_ROW_WIDTH = 128
# The buckets of all dynamic tables are the rows of one more table, before the dense one. Its values
# are raw words. See numerics/key_directory/buckets.py.
KEY_TABLE_NAME = "__keys__"
BUCKET_WIDTH, ADMISSION_COUNTER_WIDTH = 432, 256

# A row key is `local_shard_index << ROW_KEY_BITS | local_row`.
ROW_KEY_BITS = 32
ROW_MASK = 2**ROW_KEY_BITS - 1

FLOAT32_PRECISION = 24
FLOAT64_PRECISION = 53
MIN_WEIGHT_QUANTIZATION_EXPONENT = -34
# Under a table's weight limit, this many rows have an exact float64 sum in any order. Shards do not
# pool a longer bag: the requesting host adds its rows in input order. See journal/long-bags.md.
MAX_POOLED_BAG_LENGTH = 2**14


class TableLayout(Struct, frozen=True):
    name: str
    row_count: int
    width: int
    optimizer: OptimizerConfig
    learning_rate: float
    is_frozen: bool
    initializer: str
    initializer_scale: float
    initializer_key: int
    # Weights are multiples of this power of two. 0.0 means that they are not rounded.
    weight_quantization_step: float = field(name="weight_grid")

    @property
    def weight_limit(self) -> float:
        """The magnitude below which a sum of MAX_POOLED_BAG_LENGTH rows is exact."""
        return (
            self.weight_quantization_step * 2.0**FLOAT64_PRECISION / MAX_POOLED_BAG_LENGTH
            or math.inf
        )

    def get_state_width(self, column_count: int) -> int:
        """Return the floats of optimizer state per row of a shard with `column_count` columns.

        Adam stores the first moments of these columns, then their second moments. Every column
        shard stores the same row-wise Adagrad value.
        """
        widths = {"sgd": 0, "rowwise_adagrad": 1, "adagrad": column_count, "adam": 2 * column_count}
        return widths["adam" if self.optimizer.is_adam else self.optimizer.name]

    def get_row_bytes(self, column_count: int) -> int:
        """Return the bytes of weights and optimizer state per row with `column_count` columns."""
        return 4 * (column_count + self.get_state_width(column_count))


def get_relocation_class(layout: TableLayout) -> tuple[int, float, float] | None:
    """Return what tables must have in common to share a pool of relocated rows.

    Return None if a row's optimizer state is so large that a move costs more than it saves.
    """
    is_movable = layout.optimizer.name in ("sgd", "rowwise_adagrad")
    return (
        (layout.width, layout.learning_rate, layout.weight_quantization_step)
        if is_movable
        else None
    )


def get_gradient_bit_count(job: Job) -> int:
    """Return the signed bits of a bag's gradient, relative to its largest element.

    Elementwise Adagrad amplifies the error of small elements. See journal/arithmetic.md.
    """
    default_bit_count = FLOAT32_PRECISION + 4 * (job.optimizer.sparse.name == "adagrad")
    return job.training.exchange_bits or default_bit_count


def compute_weight_quantization_step(initializer_scale: float) -> float:
    """Return half the float32 spacing at `initializer_scale`. See journal/arithmetic.md."""
    exponent = math.frexp(initializer_scale)[1] - 1 - FLOAT32_PRECISION
    return 2.0 ** max(
        exponent if initializer_scale else -math.inf, MIN_WEIGHT_QUANTIZATION_EXPONENT
    )


def build_embedding_layout(job: Job, table: TableConfig) -> TableLayout:
    return TableLayout(
        name=table.name,
        row_count=table.row_count,
        width=table.embedding_dim,
        optimizer=job.optimizer.sparse,
        learning_rate=job.optimizer.sparse.lr if table.lr is None else table.lr,
        is_frozen=table.frozen,
        initializer=table.initializer,
        initializer_scale=table.initializer_scale,
        initializer_key=xxhash.xxh3_64_intdigest(f"{job.seed}/{table.name}".encode()) >> 1,
        weight_quantization_step=compute_weight_quantization_step(table.initializer_scale),
    )


def list_bucket_ranges(job: Job) -> dict[int, range]:
    """Return the rows of the key table for each index of a dynamic table."""
    ranges, start = {}, 0
    for index in job.dynamic_table_indices:
        ranges[index] = range(start, start + job.tables[index].row_count // BUCKET_ROW_COUNT)
        start = ranges[index].stop
    return ranges


def build_key_layout(job: Job) -> TableLayout:
    has_counters = any(table.admission_threshold > 1 for table in job.tables)
    return TableLayout(
        name=KEY_TABLE_NAME,
        row_count=sum(map(len, list_bucket_ranges(job).values())),
        width=BUCKET_WIDTH + ADMISSION_COUNTER_WIDTH * has_counters,
        optimizer=OptimizerConfig(name="sgd", lr=0.0),
        learning_rate=0.0,
        is_frozen=True,
        initializer="constant",
        initializer_scale=0.0,
        initializer_key=0,
        weight_quantization_step=0.0,
    )


def build_table_layouts(job: Job, dense_row_count: int) -> tuple[TableLayout, ...]:
    """Return the layouts of `job.tables`, of the key table if any is dynamic, and the dense one.

    The seeded value of the dense table is zero, so the commit of step 0 stores its actual values.
    """
    dense_layout = TableLayout(
        name=DENSE_TABLE_NAME,
        row_count=dense_row_count,
        width=DENSE_ROW_WIDTH,
        optimizer=job.optimizer.dense,
        learning_rate=job.optimizer.dense.lr,
        is_frozen=False,
        initializer="constant",
        initializer_scale=0.0,
        initializer_key=0,
        weight_quantization_step=0.0,
    )
    key_layouts = [build_key_layout(job)] if job.dynamic_table_indices else []
    return (*(build_embedding_layout(job, each) for each in job.tables), *key_layouts, dense_layout)
