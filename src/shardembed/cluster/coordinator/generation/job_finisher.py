"""Ends a job after its last commit: the evaluation, the export and the outcome."""

import time

import msgspec

from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.cluster.common.messages import (
    Evaluate,
    EvaluationPart,
)
from shardembed.cluster.coordinator.generation.generation_context import GenerationContext
from shardembed.cluster.coordinator.generation.generation_records import GenerationRecords
from shardembed.cluster.coordinator.generation.model_publisher import ModelPublisher
from shardembed.config.deadline import get_stop_time
from shardembed.config.progress import TrainingProgress
from shardembed.telemetry.dynamic_tables import (
    describe_small_tables,
)
from shardembed.telemetry.outcome import Outcome
from shardembed.telemetry.summary import StopReason


class JobFinisher:
    def __init__(
        self, context: GenerationContext, records: GenerationRecords, publisher: ModelPublisher
    ) -> None:
        self._context = context
        self._host = context.host
        self._records = records
        self._publisher = publisher

    def finish_job(
        self, commits: CommitCoordinator, progress: TrainingProgress, stop_reason: StopReason
    ) -> Outcome:
        evaluation = None
        if self._host.get_prepared_job().eval_listing.sample_count:
            self._context.enter_phase("evaluating")
            results = self._context.run_command(Evaluate(progress), EvaluationPart)
            self._context.update_state(skipped_rows=self._context.add_skipped_samples(results))
            evaluation = results[0].result
        summary = self._context.state.build_summary(stop_reason, evaluation)
        summary = summary.add_input_statistics(self._publisher.input_statistics)
        outcome = self._publisher.publish_model(
            commits,
            self._context.state,
            summary,
            evaluation,
            lambda: self._context.enter_phase("exporting"),
            self._records.check_generation,
            self._records.begin_publication,
            self._context.record_activity,
        )
        training, deadline = self._host.job.training, self._context.state.deadline
        if deadline and training.stop_at_deadline:
            seconds = max(0.0, time.time() - get_stop_time(training, deadline.time))
            outcome = outcome.add_reserve_usage(seconds, training.deadline_reserve_seconds or 0)
        if warning := describe_small_tables(self._context.state.dynamic_tables):
            outcome = msgspec.structs.replace(
                outcome, message=f"{outcome.message} {warning}".lstrip()
            )
        self._context.enter_phase("finished")
        return outcome
