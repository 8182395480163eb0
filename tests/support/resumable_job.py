"""A job with one commit, in this process. It decides by the same functions as a coordinator."""

import itertools

from shardembed.config.identity import describe_arithmetic
from shardembed.config.snapshot_pins import get_snapshot_pins
from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.data.warehouse.tables import pin_snapshots
from shardembed.export.lineage.publication_decision import Candidate, publish_candidate
from shardembed.export.lineage.run import (
    ResumedCommit,
    add_input_counts,
    end_run,
    resume_run,
    start_run,
)
from shardembed.export.lineage.run_key import RunInputs
from shardembed.export.publishing.trained_files import load_inherited_files
from shardembed.reference.trainer import (
    CountCollector,
    ReferenceTrainer,
    SkippedSampleQueue,
    StepSchedule,
    apply_arithmetic_environment,
    isolate_torch_state,
)
from shardembed.telemetry.summary import Summary


class ResumableJob:
    def __init__(self, job, output):
        self._output, job = str(output), pin_snapshots(job)
        listing = list_dataset(job, "train", hashes_content=True)
        listings = (listing, list_dataset(job, "eval", listing, hashes_content=True))
        step_count = StepSchedule(job, listing, "train").step_count
        apply_arithmetic_environment(job)
        with isolate_torch_state():
            self._trainer = trainer = ReferenceTrainer(job, step_count, listing.sample_count)
        model = (trainer.job, describe_arithmetic(job), trainer.dense_layout)
        self._inputs = RunInputs(*model, *listings, step_count, self._output)
        initial_values = trainer.runner.get_initial_values()
        self._provenance = start_run(self._inputs, trainer.warm_start_index, initial_values)

    @property
    def is_complete(self):
        return self._trainer.progress.step == self._inputs.step_count

    def commit_steps(self, step_count=None):
        """Train and commit the first `step_count` steps, or all."""
        job, listing = self._inputs.job, self._inputs.listing
        collector = CountCollector(job)
        batches = iterate_batches(job, listing, "train", 0, SkippedSampleQueue(job), collector)
        with isolate_torch_state():
            for batch in itertools.islice(batches, step_count):
                self._trainer.run_step(batch)
        counts = collector.encode_steps(range(self._trainer.progress.step))
        self._provenance = add_input_counts(job, self._provenance, 0, counts)
        if self.is_complete:
            self._provenance = end_run(job, self._provenance, self._output, "completed")

    def add_steps(self, job):
        """Resume the commit with a larger `training.max_steps`, and commit the remaining steps."""
        listing, step = self._inputs.listing, self._trainer.progress.step
        step_count = StepSchedule(job, listing, "train").step_count
        self._inputs = self._inputs._replace(job=job, step_count=step_count)
        provenance = resume_run(self._inputs, ResumedCommit(self._provenance, None, 0, None, False))
        batches = iterate_batches(job, listing, "train", step, SkippedSampleQueue(job))
        with isolate_torch_state():
            for batch in itertools.islice(batches, step_count - step):
                self._trainer.run_step(batch)
        self._provenance = end_run(job, provenance, self._output, "completed")

    def _build_summary(self, stop_reason):
        return Summary(
            committed_step=self._trainer.progress.step,
            committed_samples=self._trainer.progress.sample_count,
            model_digest=self._trainer.get_digest(),
            stop_reason=stop_reason,
        )

    def export_commit(self):
        """Like `shardembed export`."""
        provenance = load_inherited_files(self._inputs.job, self._provenance, waits=False)
        self._trainer.export_model(self._output, self._build_summary("exported_commit"), provenance)

    def resume_job(self, unpinned_job, output):
        """Return the exit status of a command with this job's ID, after the deadline."""
        job = pin_snapshots(unpinned_job, get_snapshot_pins(self._inputs.job))
        inputs = self._inputs._replace(job=job, output_url=str(output))
        reason = "completed" if self.is_complete else "deadline"
        commit = ResumedCommit(self._provenance, None, 0, reason, False, unpinned_job)
        provenance = resume_run(inputs, commit)
        summary = self._build_summary(reason)
        model = (job, inputs.dense_layout, provenance, summary)
        return publish_candidate(
            Candidate(*model, None, None, inputs.step_count, inputs.listing),
            inputs.output_url,
            lambda url, *records: self._trainer.export_model(url, summary, *records),
        ).exit_status
