"""Copies what a job is compared with from the statistics of its warm start."""

import math
from collections.abc import Iterable

from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.data.statistics.defaults import list_features_with_defaults
from shardembed.data.statistics.records import (
    FeatureBaseline,
    FeatureStatistics,
    InputStatistics,
    LabelRate,
    LabelStatistics,
    Proportion,
)
from shardembed.data.statistics.sketches import (
    decode_sketch,
    estimate_baseline_overlap,
    estimate_overlap,
    get_half_sketches,
    merge_sketches,
)
from shardembed.export.gate.input_checks import compute_estimate_error
from shardembed.export_format.index import ExportIndex

# A week of nights, whose median no single short or long job moves.
MAX_PREVIOUS_INPUT_COUNT = 7
# Counts of this fraction of an input's rows describe all of it. The others may be invalid.
MIN_COUNTED_FRACTION = 0.99


def compute_min_coverage(stored: InputStatistics, feature: FeatureStatistics) -> Proportion | None:
    """An estimate raises the earlier baseline only by what exceeds its sampling error."""
    coverage = stored.get_coverage(feature)
    if not (error := compute_estimate_error(stored.size, coverage.value)):
        return None
    earlier_share = feature.baseline.get_min_coverage().value if feature.baseline else 0.0
    share = min(coverage.value, max(earlier_share, coverage.value - error))
    return Proportion(round(share * coverage.total), coverage.total)


def build_feature_baseline(stored: InputStatistics, feature: FeatureStatistics) -> FeatureBaseline:
    coverage, min_coverage = stored.get_coverage(feature), compute_min_coverage(stored, feature)
    if not feature.sketches:
        return FeatureBaseline(coverage, min_coverage=min_coverage)
    halves = get_half_sketches(feature)
    sketch = lineage_sketch = merge_sketches(*halves)
    if feature.baseline:
        lineage_sketch = merge_sketches(sketch, decode_sketch(feature.baseline.lineage_sketch))
    internal_overlap = estimate_overlap(*halves)
    return FeatureBaseline(
        coverage,
        sketch.tobytes(),
        lineage_sketch.tobytes(),
        internal_overlap if internal_overlap.total else None,
        estimate_baseline_overlap(feature),
        min_coverage,
    )


def inherit_feature_baseline(feature: FeatureStatistics) -> FeatureBaseline | None:
    """Return the baseline of `feature`, in which its own IDs are trained too."""
    if not (feature.baseline and feature.sketches):
        return feature.baseline
    sketches = (*get_half_sketches(feature), decode_sketch(feature.baseline.lineage_sketch))
    return replace(feature.baseline, lineage_sketch=merge_sketches(*sketches).tobytes())


def add_label_baselines(
    label: LabelStatistics, rates: Iterable[LabelRate | None]
) -> LabelStatistics:
    """`rates` has the latest first, and None for an input without a positive weight."""
    known = tuple(filter(None, rates))[:MAX_PREVIOUS_INPUT_COUNT]
    return replace(label, baseline=known[0] if known else None, earlier_baselines=known[1:])


def remove_prefix_baselines(statistics: InputStatistics) -> InputStatistics:
    """Release 0.5.0 took the trained part of an input for the baseline of the next run."""
    sizes = statistics.baseline_sizes[:1]
    if not any(x.is_prefix(math.ceil(x.sample_count / MIN_COUNTED_FRACTION)) for x in sizes):
        return statistics
    return replace(
        statistics,
        labels=tuple(add_label_baselines(each, ()) for each in statistics.labels),
        features=tuple(replace(each, baseline=None) for each in statistics.features),
        baseline_sizes=(),
    )


def remove_default_coverages(job: Job, statistics: InputStatistics) -> InputStatistics:
    """Release 0.5.0 counted a default as a value, so those baselines are not comparable."""
    names = list_features_with_defaults(job)
    features = tuple(
        replace(each, baseline=replace(each.baseline, coverage=Proportion(0, 0)))
        if each.baseline and each.name in names
        else each
        for each in statistics.features
    )
    return replace(statistics, features=features)


def add_export_baselines(
    job: Job, statistics: InputStatistics, index: ExportIndex
) -> InputStatistics:
    """Return `statistics` with baselines for the columns that `job` reads as the export's job did.

    An export without statistics of its whole input passes on its own baselines.
    """
    stored_job, stored = index.job, index.provenance and index.provenance.input_statistics
    if not stored:
        return statistics
    size, row_counts = stored.size, stored.previous_row_counts
    if size.sample_count and stored.is_warm_started:  # A first run often covers many days.
        row_counts = (size.row_count, *row_counts)
    is_whole = size.sample_count == size.row_count or not size.is_prefix(
        index.progress.sample_count
    )
    if not (stored.has_raw_null_counts or (size.sample_count and is_whole)):
        stored = remove_prefix_baselines(stored)
    rates = {each.name: (each.baseline, *each.earlier_baselines) for each in stored.labels}
    baselines = list(map(inherit_feature_baseline, stored.features))
    sizes = stored.baseline_sizes
    if size.sample_count and is_whole:
        rates = {each.name: (each.compute_rate(), *rates[each.name]) for each in stored.labels}
        baselines = [build_feature_baseline(stored, each) for each in stored.features]
        sizes = (size, *stored.baseline_sizes[:1])
    if job.data.sample_weight != stored_job.data.sample_weight:
        rates = {}
    paddings, stored_paddings = (
        {table.name: table.padding_idx for table in each.tables} for each in (job, stored_job)
    )
    features = {
        (each.name, each.table): baseline
        for each, baseline in zip(stored.features, baselines, strict=True)
        if each.table is None or paddings.get(each.table) == stored_paddings[each.table]
    }
    statistics = replace(
        statistics,
        labels=tuple(add_label_baselines(x, rates.get(x.name, ())) for x in statistics.labels),
        features=tuple(
            replace(each, baseline=features.get((each.name, each.table)))
            for each in statistics.features
        ),
        baseline_sizes=sizes,
        previous_row_counts=row_counts[:MAX_PREVIOUS_INPUT_COUNT],
    )
    if stored.has_raw_null_counts:
        return statistics
    return remove_default_coverages(stored_job, statistics)
