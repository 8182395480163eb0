"""Compares a saved `torch.export` program with the module, at the shapes that a server can see.

Tracing follows one path through the model. Where that path depends on a size, the program has a
guard and raises for other sizes, so the sizes next to each guard's constants are compared too.
"""

import io
from collections.abc import Iterable

import numpy as np
import torch

from shardembed.config.job import MAX_BAG_LENGTH
from shardembed.data.batch import SampleBatch, slice_batch
from shardembed.errors import InvalidJobError
from shardembed.export.serving.program_graph import (
    estimate_value_count,
    find_compared_numbers,
    find_integer_arguments,
)
from shardembed.export.serving.program_inputs import PROGRAM_ERRORS, run_program
from shardembed.models.checks.determinism import draw_values
from shardembed.models.checks.input_variants import (
    DENSE_VARIANTS,
    LARGE_VARIANT,
    PLAIN_VARIANT,
    VARIANTS,
    DenseRange,
    Variant,
    draw_varied_input,
)
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.vectors import ReusableBuffer, index_engine_vectors

SAMPLE_COUNTS = (1, 2, 3, 4)
SEQUENCE_LENGTHS = (0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 16, 17, 65)
# Attention needs memory for the square of the length. Beyond it, a guard raises in the server.
MAX_SEQUENCE_LENGTH = 2**11 + 1
DEFAULT_BAG_LENGTH = 3
LONG_BAG_LENGTH = 9
LONGER_BAG_LENGTHS = (33, 129, 513)
# Limits of the largest tensor of two samples. All user code is run with these lengths within the
# first. A length that the program has as an integer is likelier to matter, and has the second.
OPTIONAL_BAG_LENGTHS = (2**11 + 1, 2**13 + 1)
MAX_OPTIONAL_VALUE_COUNT, MAX_VALUE_COUNT = 2**22, 2**28
# A null is decoded as 0, and -1 is a common marker. A model may impute either from the batch.
MISSING_DENSE_VALUES = (0.0, -1.0)
MAX_COMPARED_SAMPLE_COUNT, MAX_COMPARED_NUMBER_COUNT = 8, 16
VECTOR_SCALE = 0.5
RELATIVE_TOLERANCE = 1e-4
NULL_REMEDY = (
    " This shows only with null elements, which keep their indices, but which `get_lengths` and "
    "`mask.sum(1)` do not count. Trim a sequence to "
    "`(mask * torch.arange(1, mask.shape[1] + 1)).max()` elements."
)


def is_close(actual: np.ndarray, expected: np.ndarray) -> bool:
    tolerance = RELATIVE_TOLERANCE * np.abs(expected[np.isfinite(expected)]).max(initial=1)
    return np.allclose(actual, expected, rtol=0, atol=tolerance, equal_nan=True)


def check_same_scores(actual: np.ndarray, expected: np.ndarray, remedy: str) -> None:
    """A model may return NaN, as attention over an empty sequence can."""
    is_finite = np.isfinite(actual) & np.isfinite(expected)
    if not is_close(actual[is_finite], expected[is_finite]):
        raise InvalidJobError(
            "The model's score for a sample depends on the other samples of a request, so a "
            f"serving export would not reproduce `predict`.{remedy}"
        )


class ProgramChecker:
    def __init__(
        self, runner: DenseRunner, content: bytes, batch_size: int, guard_constants: Iterable[int]
    ) -> None:
        self._runner = runner
        self._program = torch.export.load(io.BytesIO(content)).module()
        self._boundaries = {value + offset for value in guard_constants for offset in (-1, 0, 1)}
        self._batch_size = batch_size
        limits = [feature.max_length or DEFAULT_BAG_LENGTH for feature in runner.spec.features]
        self._max_lengths = np.minimum(limits, DEFAULT_BAG_LENGTH)

    def check_full_batch(self) -> None:
        # `check_sequence_lengths` covers empty sequences.
        without_bags = self._max_lengths * self._runner.spec.columns.is_sequence
        variants = [(self._max_lengths, PLAIN_VARIANT), (without_bags, PLAIN_VARIANT)]
        if self._runner.uses_user_code:  # Large values amplify the rounding of another kernel.
            variants += [(self._max_lengths, each) for each in VARIANTS if each != LARGE_VARIANT]
        for max_lengths, variant in variants:
            if problem := self._compare(self._batch_size, max_lengths, self._batch_size, variant):
                raise InvalidJobError(
                    f"torch.export does not reproduce the model: its program {problem}."
                )

    def check_sample_independence(self, program: torch.export.ExportedProgram) -> None:
        self._compare_neighbors(None, has_empty_bags=False)
        self._compare_neighbors(None, has_empty_bags=True)
        # Padding changes a maximum or a minimum only where it exceeds all values of a sequence.
        for vector_sign in (None, -1, 1):
            self._compare_neighbors(None, False, short_bag_length=1, vector_sign=vector_sign)
        for value in MISSING_DENSE_VALUES if self._runner.spec.dense_feature_count else ():
            self._compare_neighbors(value, has_empty_bags=False)
        if self._runner.uses_user_code:
            self._compare_neighbors(None, False, has_nulls=True)
            for variant in self._select_dense_variants(program):
                self._compare_dense_neighbors(variant)
        for length in self._select_long_lengths(program):
            if length > LONG_BAG_LENGTH:
                self._compare_neighbors(None, False, long_bag_length=length, max_sample_count=2)
        if self._batch_size > MAX_COMPARED_SAMPLE_COUNT:
            self._compare_neighbors(None, False, max_sample_count=self._batch_size)

    def _select_dense_variants(self, program: torch.export.ExportedProgram) -> list[Variant]:
        spec = self._runner.spec
        if not (spec.dense_feature_count or spec.sequence_groups):
            return []
        numbers = sorted(find_compared_numbers(program))[-MAX_COMPARED_NUMBER_COUNT:]
        return [*DENSE_VARIANTS, *(Variant(DenseRange(each - 1, each + 2)) for each in numbers)]

    def _compare_dense_neighbors(self, variant: Variant) -> None:
        """Change the other samples' dense values. Equal shapes keep the rounding of large ones."""
        spec, count = self._runner.spec, min(self._batch_size, MAX_COMPARED_SAMPLE_COUNT)
        lengths = self._max_lengths[:, None].repeat(count, 1)
        batch, vectors = draw_varied_input(spec, lengths, 0, VECTOR_SCALE, variant)
        plain_batch, _ = draw_varied_input(spec, lengths, 0, VECTOR_SCALE, PLAIN_VARIANT)

        def predict_dense_rows(rows: np.ndarray) -> np.ndarray | None:
            """`rows` index the samples of `batch`, which those of `plain_batch` follow."""
            values = batch.sequence_values
            if values is not None and plain_batch.sequence_values is not None:
                values = np.concatenate([values, plain_batch.sequence_values])[rows]
            dense = np.concatenate([batch.dense, plain_batch.dense])[rows]
            changed = batch._replace(dense=dense, sequence_values=values)
            return self._predict_logits(changed, vectors)

        # Each sample is also scored among copies of its values. The last one then has plain values.
        rows = np.arange(count)
        for mixed_rows, indices in ((rows, rows), (np.append(rows[:-1], count), rows[-1:])):
            if (expected := predict_dense_rows(mixed_rows)) is not None:
                for index in indices:
                    if (actual := predict_dense_rows(mixed_rows[index].repeat(count))) is not None:
                        check_same_scores(actual[index], expected[index], "")

    def _select_long_lengths(self, program: torch.export.ExportedProgram) -> list[int]:
        """A dependence may begin only at a length that is an integer of `program`."""
        limit = max(feature.max_length or MAX_BAG_LENGTH for feature in self._runner.spec.features)
        lengths = {min(each, limit) for each in LONGER_BAG_LENGTHS}
        if not self._runner.uses_user_code:
            return sorted(lengths)
        value_limits = {min(each, limit): MAX_OPTIONAL_VALUE_COUNT for each in OPTIONAL_BAG_LENGTHS}
        for threshold in find_integer_arguments(program) | self._boundaries:
            length = min(threshold + DEFAULT_BAG_LENGTH, limit)
            if threshold < MAX_SEQUENCE_LENGTH:
                lengths.add(length)
            elif threshold < limit and self._runner.spec.columns.is_sequence.any():
                value_limits[length] = MAX_VALUE_COUNT
        lengths.update(
            length
            for length, value_limit in value_limits.items()
            if length not in lengths and estimate_value_count(program, 2, length) <= value_limit
        )
        return sorted(lengths)

    def _compare_neighbors(
        self,
        dense_value: float | None,
        has_empty_bags: bool,
        short_bag_length: int = DEFAULT_BAG_LENGTH,
        vector_sign: int | None = None,
        long_bag_length: int = LONG_BAG_LENGTH,
        max_sample_count: int = MAX_COMPARED_SAMPLE_COUNT,
        has_nulls: bool = False,
    ) -> None:
        """Score the same samples beside others with short bags, with long bags, and alone.

        `dense_value` and `has_empty_bags` apply to the first of these samples.
        """
        spec, count = self._runner.spec, min(self._batch_size, max_sample_count)
        if count == 1:
            return
        start = count // 2
        lengths = np.append(np.arange(count) % short_bag_length + 1, [long_bag_length] * start)
        limits = [feature.max_length or long_bag_length for feature in spec.features]
        lengths = np.minimum.outer(limits, lengths)
        if has_empty_bags:
            lengths[:, start] = 0
        variant = Variant(has_nulls=has_nulls)
        batch, vectors = draw_varied_input(spec, lengths, 0, VECTOR_SCALE, variant)
        if vector_sign is not None:
            vectors = vector_sign * np.abs(vectors)
        if dense_value is not None:
            batch.dense[start] = dense_value
        index = index_engine_vectors(spec, batch)
        widths = spec.columns.widths.repeat(np.diff(index.vector_starts))
        value_samples = index.sample_indices.repeat(widths)

        def predict_range(first: int, stop: int) -> np.ndarray | None:
            is_selected = (first <= value_samples) & (value_samples < stop)
            return self._predict_logits(slice_batch(batch, first, stop), vectors[is_selected])

        ranges = [(start, start + count), (start, start + 1)]
        if has_nulls:  # Whether trimming drops an ID depends on the sample's length.
            ranges += [(each, each + 1) for each in range(count) if each != start]
        all_expected = predict_range(0, count)
        remedy = NULL_REMEDY if has_nulls else ""
        if not has_nulls and (sequences := spec.describe_unbounded_sequences()):
            remedy = (
                f" It may depend on the padded length of {sequences}. Set max_length for the "
                "feature, or apply the mask."
            )
        for first, stop in ranges:
            expected, actual = all_expected, predict_range(first, stop)
            if expected is None or actual is None:
                continue
            expected = expected[first:stop]
            check_same_scores(actual[: len(expected)], expected, remedy)

    def accepts_any_sample_count(self) -> bool:
        counts = {*SAMPLE_COUNTS, self._batch_size - 1, *self._boundaries}
        return not any(
            self._compare(count, self._max_lengths, count)
            for count in sorted(counts)
            if 0 < count < self._batch_size
        )

    def check_sequence_lengths(self, is_batch_size_fixed: bool) -> None:
        """Vary each feature by itself, since a request may have any combination of lengths."""
        spec, sample_count = self._runner.spec, min(2, self._batch_size)
        padded_count = self._batch_size if is_batch_size_fixed else sample_count
        boundaries = {length for length in self._boundaries if 0 < length <= MAX_SEQUENCE_LENGTH}
        indices = spec.list_unbounded_sequences()
        # Some models accept only sequences of one length, such as items and their categories.
        for selected in [[index] for index in indices] + [indices] * (len(indices) > 1):
            for length in sorted({*SEQUENCE_LENGTHS, *boundaries}):
                max_lengths = self._max_lengths.copy()
                max_lengths[selected] = length
                if problem := self._compare(sample_count, max_lengths, padded_count):
                    raise InvalidJobError(
                        "The model's code depends on the sequence length of feature "
                        f"{spec.features[selected[0]].name!r}: for a length of {length}, the "
                        f"torch.export program {problem}. Set max_length for the feature."
                    )

    def _predict_logits(self, batch: SampleBatch, vectors: np.ndarray) -> np.ndarray | None:
        """Return None if the model rejects the input. Refuse logits that depend on the seed."""
        runner = self._runner
        try:
            logits = runner.predict_logits(batch, vectors)
            runner.seeds_predictions = False
            other_logits = (
                runner.predict_logits(batch, vectors) if runner.uses_user_code else logits
            )
        except InvalidJobError:
            return None
        finally:
            runner.seeds_predictions = runner.uses_user_code
        if not is_close(other_logits, logits):
            raise InvalidJobError(
                "The model's scores depend on random numbers that it draws in evaluation mode, so "
                "a serving export would not reproduce `predict`. Draw them only if self.training, "
                "or once in the constructor, as a buffer."
            )
        return logits

    def _compare(
        self,
        sample_count: int,
        max_lengths: np.ndarray,
        padded_count: int,
        variant: Variant = PLAIN_VARIANT,
    ) -> str | None:
        """Return how the program differs. The first sample has bags of `max_lengths`."""
        spec = self._runner.spec
        draws = draw_values(len(max_lengths) * sample_count, 0).reshape(-1, sample_count)
        lengths = (draws * (max_lengths[:, None] + 1)).astype(np.int64)
        lengths[:, 0] = max_lengths
        batch, vectors = draw_varied_input(spec, lengths, 0, VECTOR_SCALE, variant)
        if (expected := self._predict_logits(batch, vectors)) is None:
            return None
        try:
            actual = run_program(
                self._program, spec, batch, vectors, padded_count, ReusableBuffer()
            )
        except PROGRAM_ERRORS as error:
            return f"raises {str(error).splitlines()[:1]}"
        if is_close(actual, expected):
            return None
        return f"returns logits that differ by {np.abs(actual - expected).max():.3g}"
