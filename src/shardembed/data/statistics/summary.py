"""The input statistics as `validate`, the summary and the report show them."""

from msgspec import Struct
from msgspec.structs import replace

from shardembed.data.statistics.records import FeatureStatistics, InputStatistics
from shardembed.data.statistics.sketches import (
    estimate_baseline_overlap,
    estimate_distinct_count,
    get_half_sketches,
    merge_sketches,
)

# Every reply to a heartbeat can contain the summary.
MAX_SUMMARY_FEATURE_COUNT = 100


class LabelSummary(Struct, frozen=True, omit_defaults=True):
    name: str
    rate: float | None
    warm_start_rate: float | None = None


class FeatureSummary(Struct, frozen=True, omit_defaults=True, kw_only=True):
    name: str
    table: str | None = None
    null_rate: float
    warm_start_null_rate: float | None = None
    id_count: int | None = None
    distinct_id_count: int | None = None
    id_overlap: float | None = None


class InputSummary(Struct, frozen=True):
    sample_count: int
    labels: list[LabelSummary]
    # In descending order of the null rate, less that of the warm start.
    features: list[FeatureSummary]

    def limit_features(self) -> "InputSummary":
        return replace(self, features=self.features[:MAX_SUMMARY_FEATURE_COUNT])


def round_rate(value: float) -> float:
    return float(f"{value:.6g}")


def summarize_feature(statistics: InputStatistics, feature: FeatureStatistics) -> FeatureSummary:
    coverage = feature.baseline and feature.baseline.coverage
    summary = FeatureSummary(
        name=feature.name,
        table=feature.table,
        null_rate=round_rate(1 - statistics.get_coverage(feature).value),
        warm_start_null_rate=round_rate(1 - coverage.value)
        if coverage and coverage.total
        else None,
    )
    if not feature.sketches:
        return summary
    overlap = estimate_baseline_overlap(feature)
    return replace(
        summary,
        id_count=feature.id_count,
        distinct_id_count=estimate_distinct_count(merge_sketches(*get_half_sketches(feature))),
        id_overlap=round_rate(overlap.value) if overlap else None,
    )


def summarize_input(statistics: InputStatistics | None) -> InputSummary | None:
    """Return None unless a sample was counted."""
    if statistics is None or not statistics.size.sample_count:
        return None
    labels = []
    for label in statistics.labels:
        rates = (label.compute_rate(), label.baseline)
        values = (round_rate(rate.value) if rate else None for rate in rates)
        labels.append(LabelSummary(label.name, *values))
    features = [summarize_feature(statistics, each) for each in statistics.features]
    features.sort(key=lambda each: (each.warm_start_null_rate or 0) - each.null_rate)
    return InputSummary(statistics.size.sample_count, labels, features)


def describe_feature(feature: FeatureStatistics | FeatureSummary) -> str:
    if feature.table is None:
        return f"dense feature {feature.name!r}"
    table = "" if feature.table == feature.name else f" of table {feature.table!r}"
    return f"feature {feature.name!r}{table}"
