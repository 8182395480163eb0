"""The storage layout of each table, derived from the job. It does not depend on the plan."""

import math
from collections.abc import Hashable
from typing import Any

import xxhash
from msgspec import Struct, field

from shardembed.config.job import BUCKET_ROW_COUNT, Job, OptimizerConfig, TableConfig
from shardembed.config.optimizers import resolve_table_optimizer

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

# The header of `numerics.codec` for a row of `weight_dtype = "block16"`, and its largest integer.
BLOCK16_HEADER, MAX_BLOCK16_INTEGER = 16, 2**15 - 1
NORMAL_INITIALIZER_BOUND = 6  # Of a seeded magnitude, as a multiple of `initializer_scale`.

FLOAT32_PRECISION = 24
FLOAT64_PRECISION = 53
MIN_WEIGHT_QUANTIZATION_EXPONENT = -34
# Under a table's weight limit, this many rows have an exact float64 sum in any order. Shards do not
# pool a longer bag: the requesting host adds its rows in input order.
# See journal/design/long-bags.md.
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
    is_block16: bool = False

    @property
    def seeded_quantization_step(self) -> float:
        """Seeded values are multiples of this. With block16, they then need no rounding."""
        factor = NORMAL_INITIALIZER_BOUND if self.initializer == "normal" else 1
        bound = abs(factor * self.initializer_scale) * self.is_block16
        step = 2.0 ** math.frexp(bound / MAX_BLOCK16_INTEGER)[1] if bound else 0.0
        return max(step, self.weight_quantization_step)

    @property
    def weight_limit(self) -> float:
        """The magnitude below which a sum of MAX_POOLED_BAG_LENGTH rows is exact."""
        return (
            self.weight_quantization_step * 2.0**FLOAT64_PRECISION / MAX_POOLED_BAG_LENGTH
            or math.inf
        )

    def get_state_width(self, column_count: int) -> int:
        """Return the floats of optimizer state per row of a shard with `column_count` columns.

        Adam stores the first moments of these columns, then their second moments, and FTRL their
        residuals, then their accumulators. Every column shard stores the same row-wise Adagrad
        value.
        """
        widths = {"sgd": 0, "rowwise_adagrad": 1, "adagrad": column_count}
        return widths.get(self.optimizer.name, 2 * column_count)

    def get_weight_words(self, column_count: int) -> int:
        """Return the 4-byte words of weights per row of a shard with `column_count` columns.

        Block16 values are stored as float32 if their encoding would not be smaller.
        """
        word_count = count_block16_words(column_count) if self.is_block16 else column_count
        return min(word_count, column_count)

    def get_weight_header(self, column_count: int) -> int:
        """Return the encoding of those words, as a header of `numerics.codec`."""
        return BLOCK16_HEADER * (self.get_weight_words(column_count) < column_count)

    def get_row_bytes(self, column_count: int) -> int:
        """Return the bytes of weights and optimizer state per row with `column_count` columns."""
        return 4 * (self.get_weight_words(column_count) + self.get_state_width(column_count))


def count_block16_words(column_count: Any) -> Any:
    """Return the size of the encoding, whose groups have 16 values, for a number or an array."""
    return 8 * -(-column_count // 16) + -(-column_count // (4 * COLUMN_BLOCK_WIDTH))


def get_relocation_class(layout: TableLayout) -> Hashable | None:
    """Return what tables must have in common to share a pool of relocated rows.

    Return None if a row's optimizer state is so large that a move costs more than it saves.
    """
    is_movable = layout.optimizer.name in ("sgd", "rowwise_adagrad")
    row_format = (layout.width, layout.weight_quantization_step, layout.is_block16)
    return (*row_format, layout.optimizer, layout.learning_rate) if is_movable else None


def get_gradient_bit_count(job: Job) -> int:
    """Return the signed bits of a bag's gradient, relative to its largest element.

    Elementwise Adagrad and FTRL amplify the error of small elements.
    See journal/design/arithmetic.md.
    """
    names = {resolve_table_optimizer(job, table).name for table in job.tables}
    default_bit_count = FLOAT32_PRECISION + 4 * bool(names & {"adagrad", "ftrl"})
    return job.training.exchange_bits or default_bit_count


def compute_weight_quantization_step(initializer_scale: float) -> float:
    """Return half the float32 spacing at `initializer_scale`. See journal/design/arithmetic.md."""
    exponent = math.frexp(initializer_scale)[1] - 1 - FLOAT32_PRECISION
    return 2.0 ** max(
        exponent if initializer_scale else -math.inf, MIN_WEIGHT_QUANTIZATION_EXPONENT
    )


def build_embedding_layout(job: Job, table: TableConfig) -> TableLayout:
    optimizer = resolve_table_optimizer(job, table)
    return TableLayout(
        name=table.name,
        row_count=table.row_count,
        width=table.embedding_dim,
        optimizer=optimizer,
        learning_rate=optimizer.lr if table.lr is None else table.lr,
        is_frozen=table.frozen,
        initializer=table.initializer,
        initializer_scale=table.initializer_scale,
        initializer_key=xxhash.xxh3_64_intdigest(f"{job.seed}/{table.name}".encode()) >> 1,
        weight_quantization_step=compute_weight_quantization_step(table.initializer_scale),
        is_block16=table.weight_dtype == "block16",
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
