"""The coordinator's part in a job's model: where it starts from, and whether it is published."""

import logging
import time
from collections.abc import Callable, Sequence
from typing import Any

from shardembed.checkpoint.branching import is_copied_commit
from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.format.records import CommitHead
from shardembed.cluster.common.cluster_state import ClusterState
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.messages import (
    Command,
    CommitPart,
    Evaluate,
    EvaluationPart,
    Export,
    RestoreResult,
    ReturnRows,
    ScoreWarmStart,
)
from shardembed.cluster.common.summary import build_summary
from shardembed.cluster.coordinator.generation.generation_state import GenerationState
from shardembed.config.deadline import Deadline, check_deadline, get_stop_time
from shardembed.config.id_rules import inherit_id_rules
from shardembed.config.job import Job
from shardembed.config.progress import TrainingProgress
from shardembed.config.run_record import RunIdentity
from shardembed.data.overlap import check_held_out
from shardembed.data.statistics.records import InputStatistics
from shardembed.data.warehouse.tables import list_decimal_columns
from shardembed.errors import InvalidJobError, ShardembedError
from shardembed.export.baseline_scoring import SCORING_PROCESS_BYTES, ShareResult, merge_shares
from shardembed.export.gate.baseline import (
    Baseline,
    build_baseline,
    get_row_counts,
    starts_as_export,
)
from shardembed.export.gate.quality_gate import find_data_shift
from shardembed.export.initialization.warm_start import read_warm_start_index
from shardembed.export.keys.transfer import compute_rebuild_bytes
from shardembed.export.lineage.publication_decision import (
    Candidate,
    PublicationDecision,
    find_conflict,
    find_exported_result,
    publish_candidate,
    read_run_output,
    recheck_publication,
)
from shardembed.export.lineage.run import (
    EarlierResult,
    ResumedCommit,
    add_input_counts,
    build_earlier_result,
    check_warm_start_unchanged,
    end_run,
    restore_deleted_output,
    resume_run,
    start_run,
)
from shardembed.export.lineage.run_key import RunInputs
from shardembed.export.lineage.run_outcome import find_run_outcome
from shardembed.export.publishing.attempts import create_owner
from shardembed.export.publishing.history import OutputState
from shardembed.export.publishing.publication import Precondition
from shardembed.export.publishing.writer import publish_export, register_attempt
from shardembed.export_format.index import ExportIndex, PartInfo
from shardembed.export_format.inspection import has_model
from shardembed.export_format.location import LocationUnavailableError
from shardembed.export_format.provenance import EndReason, Provenance, hash_document
from shardembed.models.evaluation.evaluation_result import EvaluationResult
from shardembed.storage.slots import has_relocation
from shardembed.telemetry.outcome import Outcome
from shardembed.telemetry.summary import Summary

logger = logging.getLogger(__name__)


class ModelPublisher:
    """Serves one generation. `begin_generation` must be called first."""

    # None only if a commit without one has nothing left to do.
    provenance: Provenance | None
    deadline: Deadline | None

    def __init__(self, host: Host, run_command: Callable[[Command, Any], list[Any]]) -> None:
        self._host = host
        self._run_command = run_command
        self._warm_start: ExportIndex | None = None  # Read only before the first commit.

    def begin_generation(
        self,
        head: CommitHead | None,
        stored_job: Job | None,
        cluster_state: ClusterState | None,
        is_restart: bool,
        on_progress: Callable[[], None],
    ) -> Outcome | None:
        """Fix the provenance and the deadline. Return an outcome if the job has nothing to do."""
        host, text = self._host, self._host.job.training.deadline
        self.provenance = cluster_state.provenance if cluster_state else None
        self.deadline = Deadline(text, host.deadline_time) if text and host.deadline_time else None
        if is_restart and self.provenance and host.settings.output:
            restore_deleted_output(self.provenance, host.settings.output)
        if head and cluster_state:
            result = self._resume_job(head, stored_job, cluster_state, on_progress)
        else:
            result = self._start_job(on_progress)
        if isinstance(result, EarlierResult):
            return self._report_earlier_result(result)
        self.provenance, output = result, host.settings.output
        has_same_deadline = cluster_state and cluster_state.deadline == self.deadline
        if head and output and has_same_deadline and self._is_expired():
            return self._find_deadline_outcome(head, output)
        return None

    @property
    def input_statistics(self) -> InputStatistics | None:
        return self.provenance.input_statistics if self.provenance else None

    def count_input(self, head: CommitHead | None, parts: Sequence[CommitPart]) -> None:
        """Precedes the commit of `parts`, which follows `head`."""
        if self.provenance:
            counts = (each for part in parts for each in part.input_counts)
            step = head.step if head else 0
            self.provenance = add_input_counts(self._host.job, self.provenance, step, counts)

    def end_training(self, reason: EndReason) -> None:
        """Precedes the commit of the last step."""
        if provenance := self.provenance:
            host = self._host
            self.provenance = end_run(host.job, provenance, host.settings.output, reason)

    def _build_inputs(self) -> RunInputs:
        host, prepared = self._host, self._host.get_prepared_job()
        return RunInputs(
            host.job,
            prepared.identity.arithmetic,
            prepared.dense_layout,
            prepared.listing,
            prepared.eval_listing,
            prepared.step_count,
            host.settings.output,
        )

    def _build_candidate(
        self,
        summary: Summary,
        evaluation: EvaluationResult | None = None,
        baseline: Baseline | None = None,
    ) -> Candidate:
        prepared = self._host.get_prepared_job()
        assert self.provenance
        model = (self._host.job, prepared.dense_layout, self.provenance)
        return Candidate(
            *model, summary, evaluation, baseline, prepared.step_count, prepared.listing
        )

    def _start_job(self, on_progress: Callable[[], None]) -> Provenance | EarlierResult:
        host, prepared = self._host, self._host.get_prepared_job()
        if host.job.warm_start:
            self._warm_start = index = read_warm_start_index(host.job)
            host.job = inherit_id_rules(host.job, index.job, list_decimal_columns)
        initial_values = prepared.workers.pool.get_initial_dense_values()
        result = start_run(self._build_inputs(), self._warm_start, initial_values, on_progress)
        if isinstance(result, Provenance):
            check_held_out(host.job, prepared.listing, prepared.eval_listing)
            check_deadline(host.job.training, host.deadline_time)
        return result

    def _resume_job(
        self,
        head: CommitHead,
        stored_job: Job | None,
        cluster_state: ClusterState,
        on_progress: Callable[[], None],
    ) -> Provenance | EarlierResult:
        host, deadline = self._host, cluster_state.deadline
        if is_copy := is_copied_commit(head):  # The stored deadline is that of the original job.
            check_deadline(host.job.training, host.deadline_time)
        elif deadline and deadline.text == host.job.training.deadline:
            self.deadline, host.deadline_time = deadline, deadline.time
        end_reason: EndReason | None = "deadline" if self._is_expired() else None
        if head.step == host.get_prepared_job().step_count:
            end_reason = "completed"
        stored = (cluster_state.provenance, cluster_state.warm_start_id, head.time)
        commit = ResumedCommit(*stored, end_reason, is_copy, host.unpinned_job, stored_job)
        return resume_run(self._build_inputs(), commit, on_progress)

    def _is_expired(self) -> bool:
        deadline_time = self.deadline.time if self.deadline else None
        return get_stop_time(self._host.job.training, deadline_time) <= time.time()

    def _report_earlier_result(self, result: EarlierResult) -> Outcome:
        # Without an output, nothing shows a late agent whether the result still holds.
        is_final = self._host.settings.output is not None
        decision = PublicationDecision(False, result.message, is_final=is_final)
        return self._build_outcome(decision, result.summary, result.identity)

    def _find_deadline_outcome(self, head: CommitHead, output: str) -> Outcome | None:
        """Return an outcome unless the job has yet to publish its result."""
        candidate = self._build_candidate(build_summary(head, "deadline", 0))
        run = candidate.provenance.get_identity()
        if decision := recheck_publication(candidate, output):
            return self._build_outcome(decision, candidate.summary, run)
        state = read_run_output(candidate.provenance, output)
        published, lineage = state.published, state.list_accepted_lineage()
        is_published = find_run_outcome(run, lineage, state.publication) == "published"
        message = "Nothing was trained, because training.deadline has passed."
        if published and is_published and published.progress.step >= head.step:
            if not has_model(output, published.model_digest):  # A new export replaces it.
                return None
            message += " The last commit is already published."
            return self._report_earlier_result(build_earlier_result(published, lineage[0], message))
        if head.step == candidate.planned_step_count:  # The deadline has not ended it.
            return None
        if decision := find_conflict(candidate, output, state):
            decision = find_exported_result(run, head.model_digest, output) or decision
            decision = decision._replace(message=f"{message} {decision.message}")
            return self._build_outcome(decision, candidate.summary, run)
        return None

    def build_initial_progress(self, results: Sequence[RestoreResult]) -> TrainingProgress:
        warm_start_ids = {result.warm_start_id for result in results}
        warm_start_ids.add(self._warm_start.export_id if self._warm_start else None)
        if len(warm_start_ids) > 1:
            check_warm_start_unchanged(self._host.job, self._warm_start)
            raise InvalidJobError(
                f"warm_start.path has {len(warm_start_ids)} different exports on the hosts of this "
                "job."
            )
        return TrainingProgress(
            adam_step_offsets=results[0].adam_step_offsets,
            clock_offset=results[0].clock_offset,
            frozen_step_counts=results[0].frozen_step_counts,
        )

    def get_reserved_bytes(self) -> int:
        """Return the memory that the warm start needs on each host: for keys, then for scoring."""
        if self._warm_start is None:
            return 0
        rebuild_bytes = compute_rebuild_bytes(self._host.job, self._warm_start)
        return max(rebuild_bytes, self.get_scoring_bytes())

    def get_scoring_bytes(self) -> int:
        """Return the memory that `score_warm_start` needs on each host beside the shards."""
        job, prepared, index = self._host.job, self._host.get_prepared_job(), self._warm_start
        if index is None or not prepared.eval_listing.sample_count:
            return 0
        is_scored = job.export.max_log_loss_increase != "off" and not starts_as_export(
            job, prepared.dense_layout, index
        )
        return SCORING_PROCESS_BYTES * is_scored

    def score_warm_start(self, progress: TrainingProgress) -> Baseline | None:
        prepared, index = self._host.get_prepared_job(), self._warm_start
        if index is None or not prepared.eval_listing.sample_count:
            return None
        return build_baseline(
            self._host.job,
            prepared.dense_layout,
            index,
            self._run_command(Evaluate(progress, get_row_counts(index)), EvaluationPart)[0].result,
            prepared.eval_listing.fingerprint,
            lambda: merge_shares(
                self._host.job,
                index,
                self._run_command(ScoreWarmStart(index.export_id), ShareResult),
            ),
        )

    def log_expected_refusal(self, baseline: Baseline | None) -> None:
        """The user may want to stop a job that would train for hours in vain."""
        job, output, reason = self._host.job, self._host.settings.output, None
        if baseline and job.export.max_log_loss_increase != "off":
            reason = find_data_shift(job, baseline)
        if output and job.warm_start and not reason:
            step_count = self._host.get_prepared_job().step_count
            summary = Summary(committed_step=step_count, stop_reason="completed")
            candidate = self._build_candidate(summary)
            try:
                state = read_run_output(candidate.provenance, output)
                if decision := find_conflict(candidate, output, state):
                    reason = decision.reason
            except (OSError, ShardembedError) as error:  # Training needs no output.
                reason = str(error) if isinstance(error, LocationUnavailableError) else None
        if reason:
            logger.warning("This job's model may not be published: %s.", reason)

    def publish_model(
        self,
        commits: CommitCoordinator,
        state: GenerationState,
        summary: Summary,
        evaluation: EvaluationResult | None,
        begin_export: Callable[[], None],
        check_generation: Callable[[], None],
        begin_publication: Callable[[], None],
        on_progress: Callable[[], None],
    ) -> Outcome:
        """Export the last commit unless a check forbids it, and return the job's outcome."""
        job, output = self._host.job, self._host.settings.output
        prepared, progress = self._host.get_prepared_job(), state.progress
        generation = state.generation
        assert progress and generation and commits.head
        candidate = self._build_candidate(summary, evaluation, state.baseline)

        def export_model(url: str, provenance: Provenance, is_publishable: Precondition) -> None:
            def check_output_state(output_state: OutputState) -> bool:
                check_generation()
                return is_publishable(output_state)

            job_key = hash_document((self._host.settings.job_id, provenance.start_time))
            owner = create_owner(job_key, generation.number)
            with register_attempt(url, generation.generation_id, owner, on_progress):
                assert provenance.output
                parts = self._write_parts(commits, Export(url, provenance.output.location_id))
                model = (job, prepared.layouts, prepared.dense_layout, parts, summary, progress)
                publish_export(
                    url, *model, provenance, check_output_state, on_progress, begin_publication
                )

        if output:
            begin_export()  # The checks read the output, so its outage belongs to this phase.
        decision = publish_candidate(candidate, output, export_model, on_progress)
        return self._build_outcome(decision, summary, candidate.provenance.get_identity())

    def _write_parts(self, commits: CommitCoordinator, command: Export) -> list[PartInfo]:
        if commits.manifest and has_relocation(commits.manifest.plan):
            commits.check_digests(self._run_command(ReturnRows(commits.manifest.segments), int))
        host_parts = self._run_command(command, list[PartInfo])
        return [part for parts in host_parts for part in parts]

    def _build_outcome(
        self, decision: PublicationDecision, summary: Summary, run: RunIdentity
    ) -> Outcome:
        fingerprint = self._host.get_prepared_job().completed_fingerprint
        return Outcome(
            exit_status=decision.exit_status,
            message=decision.message,
            summary=summary,
            run_identity=run,
            completed_fingerprint=fingerprint if decision.is_final else "",
        )
