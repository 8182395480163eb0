"""Checks of a job on one machine, before a cluster is reserved."""

import datetime
import os
from collections.abc import Iterator
from typing import NamedTuple

import msgspec

from shardembed.config.deadline import check_deadline, parse_deadline
from shardembed.config.job import Job
from shardembed.config.tables import TableLayout
from shardembed.data.batch import SampleBatch, slice_batch
from shardembed.data.extents import InputReader, build_extents
from shardembed.data.groups import check_group_column
from shardembed.data.invalid_rows import SkippedRows, SkippedSample, read_valid_batches
from shardembed.data.listing import Listing, list_dataset, list_empty_files
from shardembed.data.overlap import check_held_out
from shardembed.data.sampling import read_sample_batches
from shardembed.data.schedule import StepSchedule
from shardembed.export.quality_gate import describe_inactive_gate
from shardembed.export.rows import get_table_region
from shardembed.export.warm_start import WarmStart
from shardembed.export.writer import check_output, check_writable
from shardembed.models.environment import get_worker_environment
from shardembed.reference.trainer import ReferenceTrainer
from shardembed.system.threads import map_lazily

CHECKED_SAMPLE_COUNT = 16384
MIN_USEFUL_STEP_COUNT = 100


class Check(NamedTuple):
    name: str
    result: str
    is_warning: bool = False


def decode_all_rows(job: Job, listing: Listing, skipped: SkippedRows) -> SkippedRows:
    def decode_extent(extent: tuple[int, int, int]) -> list[SkippedSample]:
        file_index, start, row_count = extent
        reader = InputReader.create_for_listing(job, listing)
        file, errors = listing.files[file_index], dict[int, str]()
        for _ in read_valid_batches(reader, file, start, start + row_count, errors.setdefault):
            pass
        return [SkippedSample(0, row, message) for row, message in errors.items()]

    columns = (column.tolist() for column in build_extents(listing))
    for samples in map_lazily(decode_extent, zip(*columns, strict=True)):
        skipped = skipped.add_samples(samples, job)
    return skipped


def check_data(
    job: Job, listing: Listing, is_full: bool, skipped: SkippedRows
) -> tuple[str, SampleBatch, SkippedRows]:
    """Return a description of the listing, its first samples, and `skipped` plus its own."""
    batches = read_sample_batches(job, listing, CHECKED_SAMPLE_COUNT)
    decoded_count = sum(batch.sample_count for batch in batches)
    if is_full or decoded_count == listing.sample_count:
        decoded_count, skipped = listing.sample_count, decode_all_rows(job, listing, skipped)
    counts = f"{listing.sample_count:,} samples, {decoded_count:,} decoded"
    description = f"{counts}, files: {len(listing.files):,}"
    return description, batches[0], skipped


def count_table_bytes(layout: TableLayout) -> int:
    return layout.row_count * layout.get_row_bytes(layout.width)


def list_size_warnings(schedule: StepSchedule, worker_count: int) -> Iterator[Check]:
    if schedule.step_count < MIN_USEFUL_STEP_COUNT:
        advice = "lower training.batch_size, or raise training.epochs or training.max_steps"
        problem = f"the job has only {schedule.step_count} steps, so the model may learn little"
        yield Check("steps", f"{problem}; {advice}", is_warning=True)
    if (count := -(-schedule.get_sample_count(0) // schedule.micro_batch_size)) < worker_count:
        advice = "raise training.batch_size, or lower training.micro_batch_size"
        problem = f"a step has {count:,} micro-batches for {worker_count:,} workers, so some idle"
        yield Check("micro-batches", f"{problem}; {advice}", is_warning=True)


def run_checks(
    job: Job, output_url: str | None, is_full: bool, worker_count: int = 1
) -> Iterator[Check]:
    """Yield each check that passes, and raise the error of the first that fails.

    With `is_full`, every input row and every warm-start row is read.
    """
    os.environ.update(get_worker_environment(job))  # PyTorch reads these variables on import.
    check_deadline(job.training, parse_deadline(job.training.deadline, datetime.datetime.now()))
    listing = list_dataset(job, "train")
    description, samples, skipped = check_data(job, listing, is_full, SkippedRows())
    schedule = StepSchedule(job, listing, "train")
    step_count = schedule.step_count
    yield Check("training data", f"{description}, steps: {step_count:,}")
    yield from list_size_warnings(schedule, worker_count)
    if (eval_listing := list_dataset(job, "eval")).files:
        description, _, skipped = check_data(job, eval_listing, is_full, skipped)
        check_group_column(job, eval_listing)
        check_held_out(job, listing, eval_listing)
        yield Check("evaluation data", description)
    if names := list_empty_files(listing, eval_listing):
        result = f"{len(names):,} have no rows and will be skipped, such as {names[0]}"
        yield Check("empty files", result, is_warning=True)
    if skipped.row_count:
        lines = [f"{skipped.row_count:,} will be skipped", *skipped.messages]
        yield Check("invalid rows", "\n".join(lines))
    if output_url is not None:
        check_output(output_url)
        yield Check("output", f"{output_url} is writable")
        notice = describe_inactive_gate(job, eval_listing.sample_count > 0)
        yield Check("quality gate", notice or "active", is_warning=notice is not None)
    if job.commit.url is not None:
        check_writable(job.commit.url, "commit.url")
        yield Check("commit.url", f"{job.commit.url} is writable")

    trainer = ReferenceTrainer(msgspec.structs.replace(job, warm_start=None), step_count)
    layouts, dense_layout = trainer.layouts, trainer.dense_layout
    table_mebibytes = sum(map(count_table_bytes, layouts)) / 2**20
    yield Check(
        "tables",
        f"{len(job.tables):,} with {len(job.features):,} features, "
        f"{table_mebibytes:,.1f} MiB including optimizer state and the dense model",
    )
    if job.warm_start is not None:
        warm_start = WarmStart(job, layouts, dense_layout)
        for table_index, layout in enumerate(layouts if is_full else ()):
            for _ in warm_start.iterate_chunks(get_table_region(table_index, layout)):
                pass  # Reading verifies the checksums and the range of the weights.
        yield Check("warm start", "\n".join(warm_start.report.format_lines()))

    micro_batch = slice_batch(samples, 0, job.training.micro_batch_size)
    trainer.run_step(micro_batch)
    trainer.evaluate([micro_batch])
    parameter_count = sum(parameter.numel() for parameter in trainer.runner.module.parameters())
    yield Check(
        "model",
        f"{parameter_count:,} dense parameters, deterministic, loss "
        f"{trainer.progress.train_loss:.4f} on {micro_batch.sample_count} samples at seeded values",
    )
    types = (
        f"{name} is {'a raw value' if name in trainer.dense_layout.raw_labels else 'a logit'}"
        for name in job.data.label_names
    )
    yield Check("outputs", f"{', '.join(types)}; only logits are served with a sigmoid")
