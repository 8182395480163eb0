"""Copies what a job is compared with from the statistics of its warm start."""

from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.data.statistics.records import FeatureBaseline, FeatureStatistics, InputStatistics
from shardembed.data.statistics.sketches import (
    decode_sketch,
    estimate_baseline_overlap,
    estimate_overlap,
    get_half_sketches,
    merge_sketches,
)
from shardembed.export_format.index import ExportIndex

# A week of nights, whose median no single short or long job moves.
MAX_PREVIOUS_INPUT_COUNT = 7


def build_feature_baseline(stored: InputStatistics, feature: FeatureStatistics) -> FeatureBaseline:
    coverage = stored.get_coverage(feature)
    if not feature.sketches:
        return FeatureBaseline(coverage)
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
    )


def add_export_baselines(
    job: Job, statistics: InputStatistics, index: ExportIndex
) -> InputStatistics:
    """Return `statistics` with baselines for the columns that `job` reads as the export's job did.

    An export whose job had no steps passes on its own baselines.
    """
    stored_job, stored = index.job, index.provenance and index.provenance.input_statistics
    if not stored:
        return statistics
    baselines: list[FeatureBaseline | None]
    row_counts = stored.previous_row_counts
    if stored.size.sample_count:
        rates = {each.name: each.compute_rate() for each in stored.labels}
        baselines = [build_feature_baseline(stored, each) for each in stored.features]
        sizes = (stored.size, *stored.baseline_sizes[:1])
        if stored.is_warm_started:  # A first run often covers many days.
            row_counts = (stored.size.row_count, *row_counts)
    else:
        rates = {each.name: each.baseline for each in stored.labels}
        baselines = [each.baseline for each in stored.features]
        sizes = stored.baseline_sizes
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
    return replace(
        statistics,
        labels=tuple(replace(each, baseline=rates.get(each.name)) for each in statistics.labels),
        features=tuple(
            replace(each, baseline=features.get((each.name, each.table)))
            for each in statistics.features
        ),
        baseline_sizes=sizes,
        previous_row_counts=row_counts[:MAX_PREVIOUS_INPUT_COUNT],
    )
