"""Checks of a job on one machine, before a cluster is reserved."""

import datetime
import os
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import numpy as np

from shardembed.config.deadline import check_deadline, parse_deadline
from shardembed.config.id_rules import inherit_id_rules
from shardembed.config.identity import describe_arithmetic
from shardembed.config.job import Job
from shardembed.config.tables import TableLayout
from shardembed.data.batch import SampleBatch, slice_batch
from shardembed.data.listing import Listing, list_dataset, list_empty_files
from shardembed.data.overlap import check_held_out
from shardembed.data.reading.groups import check_group_column
from shardembed.data.reading.invalid_rows import SkippedRows
from shardembed.data.reading.sampling import read_sample_batches
from shardembed.data.reading.schedule import StepSchedule
from shardembed.data.statistics.records import InputStatistics
from shardembed.data.statistics.sketches import EMPTY_REGISTER, MAX_REGISTER_COUNT, Sketch
from shardembed.data.statistics.summary import describe_feature, summarize_input
from shardembed.data.warehouse.tables import list_decimal_columns
from shardembed.export.gate.input_baselines import add_export_baselines
from shardembed.export.gate.input_checks import find_input_change
from shardembed.export.gate.quality_gate import describe_inactive_gate
from shardembed.export.initialization.warm_start import WarmStart, read_warm_start_index
from shardembed.export.lineage.repeated_samples import find_repeated_samples
from shardembed.export.lineage.run import EarlierResult, check_new_run
from shardembed.export.lineage.run_key import RunInputs
from shardembed.export.publishing.writer import check_output, check_writable
from shardembed.export_format.rows import get_table_region
from shardembed.models.user_modules.environment import get_worker_environment
from shardembed.reference.input_validation import decode_all_rows, format_statistics
from shardembed.reference.table_loads import list_table_loads
from shardembed.reference.trainer import ReferenceTrainer
from shardembed.telemetry.tracking import check_tracking

CHECKED_SAMPLE_COUNT = 16384
MIN_USEFUL_STEP_COUNT = 100


class Check(NamedTuple):
    name: str
    result: str
    is_warning: bool = False


def check_data(
    job: Job,
    listing: Listing,
    is_full: bool,
    skipped: SkippedRows,
    id_sketches: Sketch | None = None,
) -> tuple[str, SampleBatch, SkippedRows, InputStatistics | None]:
    """Return a description of the listing, its first samples, and `skipped` plus its own.

    Also return its statistics if all rows were decoded.
    """
    statistics = None
    batches = read_sample_batches(job, listing, CHECKED_SAMPLE_COUNT)
    decoded_count = sum(batch.sample_count for batch in batches)
    if is_full or decoded_count == listing.sample_count:
        decoded_count = listing.sample_count
        skipped, statistics = decode_all_rows(job, listing, skipped, id_sketches)
    counts = f"{listing.sample_count:,} samples, {decoded_count:,} decoded"
    description = f"{counts}, files: {len(listing.files):,}"
    return description, batches[0], skipped, statistics


def count_table_bytes(layout: TableLayout) -> int:
    return layout.row_count * 4 * (layout.width + layout.get_state_width(layout.width))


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
    check_tracking(job)
    listing = list_dataset(job, "train", hashes_content=is_full)
    id_sketches = np.full((1, len(job.features), MAX_REGISTER_COUNT), EMPTY_REGISTER, np.uint16)
    description, samples, skipped, statistics = check_data(
        job, listing, is_full, SkippedRows(), id_sketches
    )
    schedule = StepSchedule(job, listing, "train")
    step_count = schedule.step_count
    yield Check("training data", f"{description}, steps: {step_count:,}")
    yield from list_size_warnings(schedule, worker_count)
    if (eval_listing := list_dataset(job, "eval", listing)).files:
        description, _, skipped, _ = check_data(job, eval_listing, is_full, skipped)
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

    cold_job = msgspec.structs.replace(job, warm_start=None)
    trainer = ReferenceTrainer(cold_job, step_count, listing.sample_count)
    layouts, dense_layout = trainer.layouts, trainer.dense_layout
    table_mebibytes = sum(map(count_table_bytes, layouts)) / 2**20
    yield Check(
        "tables",
        f"{len(job.tables):,} with {len(job.features):,} features, "
        f"{table_mebibytes:,.1f} MiB including optimizer state and the dense model",
    )
    index = None
    if job.warm_start is not None:
        index = read_warm_start_index(job)
        warm_start = WarmStart(job, layouts, dense_layout, index)
        trainer.check_loaded_masks(warm_start)
        for table_index, layout in enumerate(layouts if is_full else ()):
            for _ in warm_start.iterate_chunks(get_table_region(table_index, layout)):
                pass  # Reading verifies the checksums and the range of the weights.
        yield Check("warm start", "\n".join(warm_start.report.format_lines()))
        statistics = statistics and add_export_baselines(job, statistics, index)
    repetition = None
    if is_full:
        run_job = inherit_id_rules(job, index.job, list_decimal_columns) if index else job
        arithmetic = describe_arithmetic(job)
        inputs = RunInputs(
            run_job, arithmetic, dense_layout, listing, eval_listing, step_count, output_url
        )
        run = check_new_run(inputs, index, trainer.runner.get_initial_values())
        if isinstance(run, EarlierResult):
            result = "its result exists already, so a new run would train and publish nothing"
            yield Check("run", result, is_warning=True)
        elif step_count:
            repetition = find_repeated_samples(job, statistics, run.provenance.inherited_files)
    elif index:
        yield Check("run", "only --full compares the files with those of earlier runs")
    if is_full and (summary := summarize_input(statistics)):
        yield Check("input statistics", format_statistics(summary))
        if loads := list_table_loads(job, id_sketches[0]):
            result = "\n    ".join(load.describe_load() for load in loads)
            yield Check("table loads", result, any(load.is_excessive for load in loads))
        if names := [describe_feature(each) for each in summary.features if each.null_rate == 1]:
            yield Check("null columns", f"no sample has {', '.join(names)}", is_warning=True)
        if reason := find_input_change(job.export, statistics) or repetition:
            yield Check("quality gate", f"the model will be withheld: {reason}", is_warning=True)

    micro_batch = slice_batch(samples, 0, job.training.micro_batch_size)
    trainer.run_step(micro_batch)
    trainer.evaluate([micro_batch])
    parameter_count = sum(parameter.numel() for parameter in trainer.runner.module.parameters())
    yield Check(
        "model",
        f"{parameter_count:,} dense parameters, deterministic, loss "
        f"{trainer.progress.train_loss:.4f} on {micro_batch.sample_count} samples at seeded values",
    )
    if trainer.runner.program:
        yield Check("execution", "compiled; the program is now in this machine's cache")
    types = (
        f"{name} is {'a raw value' if name in trainer.dense_layout.raw_labels else 'a logit'}"
        for name in job.data.label_names
    )
    yield Check("outputs", f"{', '.join(types)}; only logits are served with a sigmoid")
