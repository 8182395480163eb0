"""The rows that `data.max_invalid_rows` allows a job to skip. See journal/design/invalid-rows.md.

A skipped row is replaced by a placeholder sample of weight 0, so no other sample changes its step.
"""

import threading
from collections.abc import Callable, Iterable, Iterator

import numpy as np
from msgspec import Struct

from shardembed.config.job import Job
from shardembed.data.batch import SampleBatch, concatenate_batches, create_empty_batch
from shardembed.data.decoding.decode import RawRows, decode_in_parts
from shardembed.data.input_files.files import InputFile
from shardembed.data.reading.extents import InputReader
from shardembed.errors import InvalidInputError

# Every manifest and the summary contain the list.
MAX_LISTED_ROW_COUNT = 100


class SkippedSample(Struct, frozen=True, order=True, array_like=True):
    step: int
    position: int
    # The file, row and cause. None after the first epoch, which has already reported the row.
    message: str | None


class SkippedRows(Struct, frozen=True):
    """The totals of a job. A row counts once, and its samples once per epoch."""

    sample_count: int = 0
    row_count: int = 0
    messages: tuple[str, ...] = ()

    def add_samples(self, samples: Iterable[SkippedSample], job: Job) -> "SkippedRows":
        """Return the new totals, or raise InvalidInputError if they exceed the job's limit."""
        samples = sorted(samples)
        messages = [sample.message for sample in samples if sample.message]
        if excess := messages[max(0, job.data.max_invalid_rows - self.row_count) :]:
            raise create_limit_error(job, excess[0])
        return SkippedRows(
            self.sample_count + len(samples),
            self.row_count + len(messages),
            (*self.messages, *messages)[:MAX_LISTED_ROW_COUNT],
        )

    def check_limit(self, job: Job) -> None:
        if self.row_count > job.data.max_invalid_rows:
            raise InvalidInputError(
                f"data.max_invalid_rows is {job.data.max_invalid_rows}, but the job has already "
                f"skipped more rows. Set it to {self.row_count} or more."
            )


class SkippedSampleQueue:
    """The samples that one loader has skipped, possibly ahead of training."""

    def __init__(self, job: Job, samples: Iterable[SkippedSample] = ()) -> None:
        self._job = job
        self._lock = threading.Lock()
        self._samples = list(samples)
        self._taken_samples: list[SkippedSample] = []  # Their commit may not be confirmed.
        self.row_count = 0

    def add_sample(self, sample: SkippedSample) -> None:
        """Raise InvalidInputError if the rows of this loader alone exceed the job's limit."""
        if sample.message:
            self.row_count += 1
            if self.row_count > self._job.data.max_invalid_rows:
                raise create_limit_error(self._job, sample.message)
        with self._lock:
            self._samples.append(sample)

    def take_samples(self, stop_step: float = float("inf")) -> list[SkippedSample]:
        """Remove and return the samples of the steps before `stop_step`."""
        with self._lock:
            samples = [sample for sample in self._samples if sample.step < stop_step]
            self._samples = [sample for sample in self._samples if sample.step >= stop_step]
            self._taken_samples = samples
        return samples

    def copy_steps(self, steps: range) -> "SkippedSampleQueue":
        """Return a queue with the samples of `steps`, including those that were taken last."""
        with self._lock:
            samples = (*self._taken_samples, *self._samples)
        return SkippedSampleQueue(self._job, (each for each in samples if each.step in steps))


def create_limit_error(job: Job, message: str) -> InvalidInputError:
    return InvalidInputError(
        f"{message} To skip invalid rows and keep the committed steps, raise "
        f"data.max_invalid_rows, which is {job.data.max_invalid_rows}. Any other change of the job "
        "or of its training files requires a new state directory."
    )


def create_placeholder(job: Job) -> SampleBatch:
    """Return a sample of weight 0 without IDs. Its labels are 1, as a loss may divide by them.

    The negative sign of the weight distinguishes it from a valid row. See `find_placeholders`.
    """
    empty = create_empty_batch(job, sample_count=1)
    return empty._replace(labels=np.ones_like(empty.labels), sample_weights=-empty.sample_weights)


def read_valid_batches(
    reader: InputReader,
    file: InputFile,
    start: int,
    stop: int,
    report_row: Callable[[int, str], object] = lambda row, message: None,
) -> Iterator[SampleBatch]:
    """Like `reader.read_batches`, with a placeholder for each invalid row.

    `report_row` receives the row's index in the file and its error before its batch is yielded.
    """
    job, invalid_count = reader.job, 0

    def decode_valid_rows(rows: RawRows) -> SampleBatch:
        nonlocal invalid_count
        try:
            return reader.decode_rows(rows)
        except InvalidInputError as error:
            message = str(error)
        if (row_count := rows.batch.num_rows) > 1:
            halves = rows.slice_rows(0, row_count // 2), rows.slice_rows(row_count // 2, row_count)
            return concatenate_batches(
                [batch for half in halves for batch in decode_in_parts(decode_valid_rows, half)]
            )
        if not rows.parse_error:
            reader.decode_rows(rows.slice_rows(0, 0))  # Raises an error of the whole schema.
        invalid_count += 1
        if invalid_count > job.data.max_invalid_rows:
            raise create_limit_error(job, message)
        report_row(rows.first_row, message)
        return create_placeholder(job)

    return reader.read_batches(file, start, stop, decode_valid_rows)
