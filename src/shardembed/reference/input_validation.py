"""The part of `validate` that decodes every input row."""

import threading

import numpy as np

from shardembed.config.job import Job
from shardembed.data.listing import Listing
from shardembed.data.reading.extents import InputReader, build_extents
from shardembed.data.reading.invalid_rows import SkippedRows, SkippedSample, read_valid_batches
from shardembed.data.statistics.counter import SampleCounter
from shardembed.data.statistics.counts import (
    CountLayout,
    CountTotals,
    SampleCounts,
    create_statistics,
    lower_registers,
)
from shardembed.data.statistics.kernels import sketch_bags
from shardembed.data.statistics.records import InputStatistics
from shardembed.data.statistics.sketches import Sketch
from shardembed.data.statistics.summary import InputSummary, describe_feature
from shardembed.system.threads import map_lazily


def decode_all_rows(
    job: Job, listing: Listing, skipped: SkippedRows, id_sketches: Sketch | None = None
) -> tuple[SkippedRows, InputStatistics]:
    """Return `skipped` plus the invalid rows of `listing`, and the statistics of its valid rows.

    `id_sketches`, [1, feature_count, register_count], also receives the IDs that those omit.
    """
    extents, totals = build_extents(listing), CountTotals(CountLayout(job))
    counter = SampleCounter(job, listing, extents, totals.sketches)
    lock = threading.Lock()

    def decode_extent(index: int) -> tuple[list[SkippedSample], list[SampleCounts]]:
        file_index, start, row_count = (int(column[index]) for column in extents)
        reader = InputReader.create_for_listing(job, listing)
        reader.decoder.defers_hashing = True
        file, errors, counts, first_row = listing.files[file_index], dict[int, str](), [], 0
        for batch in read_valid_batches(reader, file, start, start + row_count, errors.setdefault):
            rows = first_row + np.arange(batch.sample_count)
            counts += counter.count_samples(batch, 0, index, rows)
            first_row += batch.sample_count
            if id_sketches is not None:
                updates = sketch_bags(batch.offsets, batch.ids, 0, len(rows), id_sketches, 0)
                with lock:
                    lower_registers(updates, id_sketches)
        return [SkippedSample(0, row, message) for row, message in errors.items()], counts

    for samples, counts in map_lazily(decode_extent, range(len(extents.row_counts))):
        skipped = skipped.add_samples(samples, job)
        totals.add_samples(counts)
    return skipped, totals.extend_statistics(create_statistics(job, listing.sample_count))


def format_statistics(summary: InputSummary) -> str:
    def format_rates(rate: float | None, warm_start_rate: float | None) -> str:
        suffix = "" if warm_start_rate is None else f" (warm start: {warm_start_rate:.4g})"
        return ("undefined" if rate is None else f"{rate:.4g}") + suffix

    lines = [f"{summary.sample_count:,} valid samples"]
    for label in summary.labels:
        rates = format_rates(label.rate, label.warm_start_rate)
        lines.append(f"label {label.name!r}: rate {rates}")
    for feature in summary.features:
        rates = format_rates(feature.null_rate, feature.warm_start_null_rate)
        lines.append(f"{describe_feature(feature)}: null rate {rates}")
        if feature.id_count:
            lines[-1] += f", {feature.id_count:,} IDs, about {feature.distinct_id_count:,} distinct"
        if feature.id_overlap is not None:
            lines[-1] += f", overlap with the warm start {feature.id_overlap:.2f}"
    return "\n    ".join(lines)
