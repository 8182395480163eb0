"""The input statistics in commits and exports. They cover the first epoch's trained samples.

The export of a run that has ended sooner has an estimate for the whole input instead.
"""

from fractions import Fraction

from msgspec import Struct


class Proportion(Struct, frozen=True, array_like=True):
    count: int
    total: int

    @property
    def value(self) -> float:
        return self.count / self.total if self.total else 0.0


class LabelRate(Struct, frozen=True, array_like=True):
    """The weighted mean of a label, in which a negative value counts as 0."""

    value: float
    variance: float  # Of `value`, from sampling.
    sample_count: float  # Of equal weights that would be as informative.


class LabelStatistics(Struct, frozen=True, omit_defaults=True):
    name: str
    # Of w, w*y, w*w, w*w*y and w*w*y*y for the weights w and the labels y, as exact fractions.
    sums: tuple[str, ...]
    baseline: LabelRate | None = None
    earlier_baselines: tuple[LabelRate, ...] = ()  # Of the ancestors before it, the latest first.

    def compute_rate(self) -> LabelRate | None:
        weight_sum, label_sum, *moments = map(Fraction, self.sums)
        if not (weight_sum and moments[0]):
            return None
        mean = label_sum / weight_sum
        squared_error = moments[2] - 2 * mean * moments[1] + mean**2 * moments[0]
        variance = max(0.0, float(squared_error / weight_sum**2))
        return LabelRate(float(mean), variance, float(weight_sum**2 / moments[0]))


class FeatureBaseline(Struct, frozen=True, omit_defaults=True):
    """A feature in the input of the warm start's job."""

    coverage: Proportion  # The samples in which it is not null.
    sketch: bytes = b""
    lineage_sketch: bytes = b""  # Also of the IDs of all ancestors.
    # The overlap of the IDs of its two halves, and of its IDs with those of its own warm start.
    internal_overlap: Proportion | None = None
    previous_overlap: Proportion | None = None
    # If `coverage` is an estimate: the part of it that the sampling error cannot explain.
    min_coverage: Proportion | None = None

    def get_min_coverage(self) -> Proportion:
        return self.min_coverage or self.coverage


class FeatureStatistics(Struct, frozen=True, omit_defaults=True):
    name: str
    table: str | None  # None for a dense feature.
    non_null_count: int = 0
    id_count: int = 0
    # The sketch of the IDs in the first half of the input's rows, then that of the second half.
    sketches: bytes = b""
    baseline: FeatureBaseline | None = None


class InputSize(Struct, frozen=True):
    row_count: int  # Of the training input, whether or not the job has trained on all of it.
    sample_count: int = 0  # The valid rows that were trained.
    sketched_count: int = 0  # Those of them whose IDs are in the sketches.
    may_repeat_files: bool = False  # `data.allow_repeated_files`
    is_estimate: bool = False  # If so, the counts are of a sample of the input. See `estimate`.

    def is_prefix(self, trained_count: int) -> bool:
        """`trained_count` includes the invalid rows, and all epochs."""
        return trained_count < self.row_count and not self.is_estimate


class InputStatistics(Struct, frozen=True):
    """Each `baseline` is None unless the warm start has comparable statistics."""

    size: InputSize
    is_warm_started: bool
    labels: tuple[LabelStatistics, ...]
    features: tuple[FeatureStatistics, ...]  # Those of `job.features`, then the dense ones.
    sample_sketch: bytes  # See `sample_sketches`.
    # Of the input of the warm start's job, and then of the input that preceded it, if known.
    baseline_sizes: tuple[InputSize, ...] = ()
    # Of the inputs of the latest ancestors that had steps and a warm start, the latest first.
    previous_row_counts: tuple[int, ...] = ()
    # Whether a value that a default has replaced counts as null. False in release 0.5.0.
    has_raw_null_counts: bool = False
    # See `sample_subsets`. The threshold is 0 for a run that began with release 0.5.0.
    subset_threshold: int = 0
    sample_subset: bytes = b""  # An export has it in its lineage file instead.

    def get_coverage(self, feature: FeatureStatistics) -> Proportion:
        return Proportion(feature.non_null_count, self.size.sample_count)
