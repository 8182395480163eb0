"""Decides from input statistics whether a job's input looks corrupt. See docs/evaluation.md.

Each `find_*` function is pure, and returns the reason to withhold the model, or None.
"""

import math
from statistics import median_high

import msgspec

from shardembed.config.job import ExportConfig
from shardembed.data.statistics.estimate import RANGE_COUNT
from shardembed.data.statistics.records import (
    FeatureStatistics,
    InputSize,
    InputStatistics,
    LabelRate,
    LabelStatistics,
    Proportion,
)
from shardembed.data.statistics.sketches import (
    decode_sketch,
    estimate_baseline_overlap,
    estimate_containment,
    estimate_distinct_count,
    get_half_sketches,
    merge_sketches,
)
from shardembed.data.statistics.summary import describe_feature

# The standard errors by which a share must be beyond its limit.
# See journal/design/input-statistics.md.
SHARE_LIMIT_Z_SCORE = 3.5
# Those by which the rate of a label must be beyond its limit, and from its previous value.
RATE_LIMIT_Z_SCORE, RATE_CHANGE_Z_SCORE = 1.5, 4.5
# A feature with fewer distinct IDs can be a date or an hour, all of whose values are new each day.
MIN_DISTINCT_ID_COUNT = 32
# A feature with this many distinct IDs is no date, so one ID in as many lookups is a default value.
MIN_COLLAPSED_ID_COUNT = 1000
MAX_REPORTED_FINDING_COUNT = 3


def has_dropped(new: Proportion, old: Proportion, min_ratio: float) -> bool:
    """Return whether `new` is below `min_ratio` times `old` by more than the sampling error."""
    if not (new.total and old.total):
        return False
    # The estimate of `old` if `new` were exactly at the limit.
    pooled = min(1.0, (new.count + old.count) / (min_ratio * new.total + old.total))
    variance = min_ratio * pooled * (1 - min_ratio * pooled) / new.total
    variance += min_ratio**2 * pooled * (1 - pooled) / old.total
    return min_ratio * old.value - new.value > SHARE_LIMIT_Z_SCORE * math.sqrt(variance)


def compute_estimate_error(size: InputSize, share: float) -> float:
    """Return how far the ranges of an estimate can be from `share` of the whole input.

    A feature may be null in whole partitions, so each range counts as one observation.
    """
    if not size.is_estimate:
        return 0.0
    unread_fraction = max(0.0, 1 - size.sample_count / size.row_count)
    return SHARE_LIMIT_Z_SCORE * math.sqrt(unread_fraction * share * (1 - share) / RANGE_COUNT)


def find_missing_rows(statistics: InputStatistics, min_ratio: float) -> str | None:
    if not statistics.previous_row_counts:
        return None
    row_count, old_count = statistics.size.row_count, median_high(statistics.previous_row_counts)
    if row_count >= min_ratio * old_count:
        return None
    return (
        f"the sample count fell from {old_count:,} to {row_count:,} "
        f"(export.min_sample_ratio = {min_ratio:g})"
    )


def has_rate_changed(new: LabelRate, old: LabelRate, limit: float) -> bool:
    ratio = 1 + math.copysign(limit, new.value - old.value)
    # A short input can lack a rare value by chance, and then has a variance of 0.
    variance = max(new.variance, old.variance * old.sample_count / new.sample_count * ratio)
    old_variance = max(old.variance * ratio, new.variance * new.sample_count / old.sample_count)
    error = math.sqrt(variance + old_variance * abs(ratio))
    max_change = max(limit * old.value + RATE_LIMIT_Z_SCORE * error, RATE_CHANGE_Z_SCORE * error)
    return abs(new.value - old.value) > max_change


def find_rate_change(label: LabelStatistics, limit: float) -> str | None:
    """The return from a fall of 25% is a rise of 33%, so each recent rate is acceptable."""
    new, old = label.compute_rate(), label.baseline
    if new is None or old is None:
        return None
    if not all(has_rate_changed(new, each, limit) for each in (old, *label.earlier_baselines)):
        return None
    return (
        f"the rate of label {label.name!r} changed from {old.value:.4g} to {new.value:.4g} "
        f"(export.max_label_rate_change = {limit:g})"
    )


def find_new_ids(
    statistics: InputStatistics, feature: FeatureStatistics, limit: float
) -> str | None:
    """Compare the overlap with the warm start's IDs to what the warm start's own input predicts."""
    baseline, overlap = feature.baseline, estimate_baseline_overlap(feature)
    if baseline is None or overlap is None or overlap.total < MIN_DISTINCT_ID_COUNT:
        return None
    known = [each for each in (baseline.internal_overlap, baseline.previous_overlap) if each]
    if not known:
        return None
    expected, factor = min(known, key=lambda each: each.value), 1.0
    if previous := baseline.previous_overlap:
        size_factor = compute_overlap_factor(statistics)
        if baseline.internal_overlap is None or size_factor * previous.value > expected.value:
            expected, factor = previous, size_factor
    min_ratio = factor * (1 - limit)
    if not has_dropped(overlap, expected, min_ratio):
        return None
    sketch = merge_sketches(*get_half_sketches(feature))
    trained = estimate_containment(sketch, decode_sketch(baseline.lineage_sketch))
    if trained.value >= min_ratio * expected.value:  # Earlier jobs have trained them.
        return None
    return (
        f"the share of trained IDs of {describe_feature(feature)} fell from {expected.value:.1%} "
        f"to {overlap.value:.1%}"
    )


def compute_overlap_factor(statistics: InputStatistics) -> float:
    """Return the lowest ratio of this overlap to the previous one that the inputs' sizes explain.

    An overlap is at most proportional to the sketched samples of the larger input.
    """
    sizes = (statistics.size, *statistics.baseline_sizes)
    if sizes[1].may_repeat_files:
        return 0.0
    counts = [size.sketched_count for size in sizes]
    fractions = [size.sketched_count / size.row_count for size in sizes]
    return min(1.0, max(counts[:2]) / max(counts[1:]), max(fractions[:2]) / max(fractions[1:]))


def find_constant_id(feature: FeatureStatistics) -> str | None:
    if feature.baseline is None or feature.id_count < MIN_COLLAPSED_ID_COUNT:
        return None
    if estimate_distinct_count(merge_sketches(*get_half_sketches(feature))) != 1:
        return None
    old_count = estimate_distinct_count(decode_sketch(feature.baseline.sketch))
    if old_count < MIN_COLLAPSED_ID_COUNT:
        return None
    return f"the distinct IDs of {describe_feature(feature)} fell from about {old_count:,} to 1"


def find_coverage_drop(
    statistics: InputStatistics, feature: FeatureStatistics, limit: float
) -> str | None:
    if feature.baseline is None:
        return None
    new, old = statistics.get_coverage(feature), feature.baseline.get_min_coverage()
    share = feature.baseline.coverage.value  # `old` already allows for the error of an estimate.
    is_significant = share - new.value > compute_estimate_error(statistics.size, share)
    finding: str | None
    if is_significant and has_dropped(new, old, 1 - limit):
        finding = (
            f"the non-null share of {describe_feature(feature)} fell from {100 * share:.3g}% "
            f"to {100 * new.value:.3g}%"
        )
    else:
        finding = find_new_ids(statistics, feature, limit) or find_constant_id(feature)
    return finding and f"{finding} (export.max_coverage_drop = {limit:g})"


def find_input_change(config: ExportConfig, statistics: InputStatistics | None) -> str | None:
    if statistics is None or not statistics.size.sample_count or not config.checks_input:
        return None
    # Each finding, with its column.
    findings: dict[str | None, str | None] = {}
    if config.min_sample_ratio != "off":
        findings[find_missing_rows(statistics, config.min_sample_ratio)] = None
    if config.max_label_rate_change != "off":
        for label in statistics.labels:
            findings[find_rate_change(label, config.max_label_rate_change)] = label.name
    if config.max_coverage_drop != "off":
        for feature in statistics.features:
            findings[find_coverage_drop(statistics, feature, config.max_coverage_drop)] = (
                feature.name
            )
    texts = [text for text in findings if text and findings[text] not in config.unchecked_columns]
    if not texts:
        return None
    reason = "; ".join(texts[:MAX_REPORTED_FINDING_COUNT])
    if len(texts) > MAX_REPORTED_FINDING_COUNT:
        reason += f"; and {len(texts) - MAX_REPORTED_FINDING_COUNT} more columns have changed"
    remedy = 'add `min_sample_ratio = "off"` to [export] until most recent inputs are as small'
    if name := findings[texts[0]]:
        names = msgspec.json.encode([*config.unchecked_columns, name]).decode()
        remedy = f'set that limit to "off", or add `unchecked_columns = {names}` to [export]'
    return (
        f"the training input may be corrupt. Compared with that of the warm start, {reason}. If "
        f"this is intended, {remedy}"
    )
