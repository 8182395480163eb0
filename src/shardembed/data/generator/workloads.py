"""The shapes of the synthetic workloads: tables, bag lengths, skew and model."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

# The mission's skew: this share of all rows receives `Workload.hot_lookup_fraction` of all lookups.
HOT_ROW_FRACTION = 0.001
BISECTION_STEP_COUNT = 40

# The row count and bag length of each table of the MLPerf DLRM-DCNv2 benchmark.
MLPERF_TABLES = (
    (40000000, 3), (39060, 2), (17295, 1), (7424, 2), (20265, 6), (3, 1), (7122, 1), (1543, 1),
    (63, 1), (40000000, 7), (3067956, 3), (405282, 8), (10, 1), (2209, 6), (11938, 9), (155, 5),
    (4, 1), (976, 1), (14, 1), (40000000, 12), (40000000, 100), (40000000, 27), (590152, 10),
    (12973, 3), (108, 1), (36, 1),
)  # fmt: skip
MLPERF_UNSCALED_ROW_COUNT = 20000
MIN_ROW_COUNT = 4


class SyntheticTable(NamedTuple):
    name: str
    row_count: int
    # The probability that a bag is not empty, and the mean length of such a bag.
    presence: float = 1.0
    mean_length: float = 1.0
    # Lengths are geometric and cut off at this value. None makes every length `mean_length`.
    max_length: int | None = None
    # The table's dimension is the workload's divided by this.
    dimension_divisor: int = 1
    # This many consecutive samples have the same bag, like the user's features in one request.
    run_length: int = 1


class Workload(NamedTuple):
    """A shape, with its default sizes."""

    build_tables: Callable[[int], list[SyntheticTable]]
    # None draws IDs uniformly.
    hot_lookup_fraction: float | None = 0.4
    model_name: str = "deepfm"
    rows: int = 16_000_000
    files: int = 16
    samples_per_file: int = 32768
    embedding_dim: int = 128
    batch_size: int = 4096
    hidden_sizes: tuple[int, ...] = (256, 128)
    sparse_lr: float = 0.001
    dense_lr: float = 0.001
    # The largest amount that one row adds to the logit of a label.
    row_effect: float = 0.15


def build_group(
    prefix: str, count: int, row_count: float, size_ratio: float, **settings: float
) -> list[SyntheticTable]:
    """Return `count` tables with `row_count` rows in all, whose sizes fall geometrically."""
    shares = np.geomspace(size_ratio, 1, count)
    return [
        SyntheticTable(f"{prefix}_{index}", max(MIN_ROW_COUNT, round(rows)), **settings)  # type: ignore[arg-type]
        for index, rows in enumerate(row_count * shares / shares.sum())
    ]


def build_marketplace_tables(rows: int) -> list[SyntheticTable]:
    history_length = 150 / 18
    return [
        *build_group(
            "history", 20, 0.55 * rows, 30, presence=0.9, mean_length=history_length, max_length=200
        ),
        *build_group("entity", 80, 0.4 * rows, 100, presence=0.875),
        *build_group("cross", 300, 0.05 * rows, 30, presence=0.15),
        *build_group("attribute", 200, 64900, 500, presence=0.175),
    ]


def build_multihot_tables(rows: int) -> list[SyntheticTable]:
    scale = rows / sum(row_count for row_count, _ in MLPERF_TABLES)
    return [
        SyntheticTable(
            f"cat_{index}",
            max(round(scale * row_count), min(row_count, MLPERF_UNSCALED_ROW_COUNT)),
            mean_length=length,
        )
        for index, (row_count, length) in enumerate(MLPERF_TABLES)
    ]


def build_mixed_tables(rows: int) -> list[SyntheticTable]:
    return [
        *build_group("history", 4, 0.4 * rows, 4, presence=0.9, mean_length=20, max_length=200),
        *build_group("entity", 12, 0.45 * rows, 30, dimension_divisor=2),
        *build_group("cross", 24, 0.14 * rows, 30, presence=0.6, dimension_divisor=4),
        *build_group("attribute", 40, 0.01 * rows, 1000, presence=0.8, dimension_divisor=16),
    ]


def build_long_bag_tables(rows: int) -> list[SyntheticTable]:
    return [
        *build_group("history", 8, 0.8 * rows, 10, presence=0.95, mean_length=120, max_length=1000),
        *build_group("entity", 16, 0.2 * rows, 100),
    ]


def build_low_skew_tables(rows: int) -> list[SyntheticTable]:
    return [
        *build_group("history", 10, 0.3 * rows, 3, presence=0.7, mean_length=4, max_length=50),
        *build_group("entity", 90, 0.7 * rows, 10, presence=0.6),
    ]


def build_narrow_tables(rows: int) -> list[SyntheticTable]:
    return [
        *build_group("history", 6, 0.3 * rows, 5, presence=0.8, mean_length=15, max_length=100),
        *build_group("entity", 34, 0.6 * rows, 200),
        *build_group("cross", 120, 0.1 * rows, 100, presence=0.4),
    ]


def build_tapered_tables(rows: int) -> list[SyntheticTable]:
    """Smaller tables have narrower rows."""
    tags = {"presence": 0.7, "mean_length": 3, "max_length": 20}
    return [
        *build_group("history", 3, 0.35 * rows, 3, presence=0.9, mean_length=30, max_length=200),
        *build_group("entity", 7, 0.45 * rows, 10, dimension_divisor=2),
        *build_group("cross", 30, 0.18 * rows, 20, presence=0.5, dimension_divisor=4),
        *build_group("tags", 20, 0.018 * rows, 30, dimension_divisor=8, **tags),
        *build_group("attribute", 60, 0.002 * rows, 300, presence=0.9, dimension_divisor=16),
    ]


def build_request_tables(rows: int) -> list[SyntheticTable]:
    """A request has 10 samples. Of 240 lookups per sample, 160 are the user's."""
    history = {"presence": 0.9, "mean_length": 40, "max_length": 500}
    tags = {"presence": 0.9, "mean_length": 10, "max_length": 100}
    return [
        *build_group("history", 4, 0.45 * rows, 5, run_length=10, **history),
        *build_group("user", 20, 0.2 * rows, 1000, presence=0.8, run_length=10),
        *build_group("item", 10, 0.3 * rows, 100),
        *build_group("tags", 4, 0.02 * rows, 10, **tags),
        *build_group("cross", 40, 0.03 * rows, 1000, presence=0.85),
    ]


def build_demo_tables(rows: int) -> list[SyntheticTable]:
    return [
        *build_group("entity", 3, 0.6 * rows, 10),
        *build_group("history", 1, 0.39 * rows, 1, presence=0.9, mean_length=6, max_length=30),
        *build_group("attribute", 6, 0.01 * rows, 50, presence=0.9),
    ]


WORKLOADS = {
    "marketplace": Workload(build_marketplace_tables),
    "uniform": Workload(build_marketplace_tables, hot_lookup_fraction=None),
    "multihot": Workload(build_multihot_tables),
    "mixed": Workload(build_mixed_tables, model_name="mlp"),
    "long_bags": Workload(build_long_bag_tables),
    "low_skew": Workload(build_low_skew_tables, hot_lookup_fraction=0.02),
    "narrow": Workload(build_narrow_tables, rows=64_000_000, embedding_dim=16),
    "tapered": Workload(build_tapered_tables, model_name="mlp", rows=32_000_000, embedding_dim=64),
    "requests": Workload(build_request_tables),
    "demo": Workload(
        build_demo_tables,
        hot_lookup_fraction=0.5,
        rows=100_000,
        files=4,
        embedding_dim=16,
        batch_size=512,
        hidden_sizes=(64, 32),
        sparse_lr=0.02,
        dense_lr=0.003,
        row_effect=0.8,
    ),
}


def find_root(function: Callable[[float], float], low: float, high: float) -> float:
    """Return the argument at which the increasing `function` crosses zero, or the nearer bound."""
    for _ in range(BISECTION_STEP_COUNT):
        middle = (low + high) / 2
        low, high = (middle, high) if function(middle) < 0 else (low, middle)
    return low


def solve_skew_exponent(tables: Sequence[SyntheticTable], hot_lookup_fraction: float) -> float:
    """Return `s` such that ranks with density `rank**-s` give the hottest rows this fraction."""
    row_counts = np.array([table.row_count for table in tables], np.float64)
    lookups = np.array([table.presence * table.mean_length for table in tables])

    def compute_hot_fraction(exponent: float) -> float:
        totals = (row_counts + 1) ** (1 - exponent) - 1
        first_row_log_rates = np.log(lookups * (1 - exponent) / totals)

        def count_hot_rows(negative_log_rate: float) -> np.ndarray:
            log_counts = (first_row_log_rates + negative_log_rate) / exponent
            return np.exp(np.minimum(log_counts, np.log(row_counts)))

        hot_row_count = HOT_ROW_FRACTION * row_counts.sum()
        threshold = find_root(lambda value: count_hot_rows(value).sum() - hot_row_count, -10, 60)
        shares = ((count_hot_rows(threshold) + 1) ** (1 - exponent) - 1) / totals
        return float(np.average(shares, weights=lookups))

    return find_root(lambda value: compute_hot_fraction(value) - hot_lookup_fraction, 0.01, 0.999)
