"""The coordinator's part in a job's model: where it starts from, and whether it is published."""

import contextlib
import logging
import time
from collections.abc import Callable, Sequence
from typing import Any

from msgspec.structs import replace

from shardembed.checkpoint.branching import is_copied_commit
from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.format.records import CommitHead
from shardembed.cluster.common.cluster_state import ClusterState
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.messages import (
    Command,
    Evaluate,
    EvaluationPart,
    Export,
    RestoreResult,
    ReturnRows,
    ScoreWarmStart,
)
from shardembed.cluster.common.summary import build_summary
from shardembed.cluster.coordinator.generation_state import GenerationState
from shardembed.config.deadline import Deadline, check_deadline, get_stop_time
from shardembed.config.id_rules import inherit_id_notations
from shardembed.config.progress import TrainingProgress
from shardembed.data.overlap import check_held_out
from shardembed.errors import InvalidJobError, ShardembedError
from shardembed.export.attempts import create_owner
from shardembed.export.baseline import Baseline, build_baseline, get_row_counts, starts_as_export
from shardembed.export.baseline_scoring import SCORING_PROCESS_BYTES, ShareResult, merge_shares
from shardembed.export.directory import ExportDirectory
from shardembed.export.history import OutputState, read_output_state
from shardembed.export.index import ExportIndex, PartInfo
from shardembed.export.inspection import has_model
from shardembed.export.lineage import (
    EarlierResult,
    add_predecessors,
    build_earlier_result,
    check_new_files,
    check_warm_start_unchanged,
    describe_lineage_conflict,
    describe_outdated_result,
    find_earlier_result,
    find_warm_start,
    find_warm_start_with_timeout,
    record_inputs,
    recover_ancestors,
    recover_window,
)
from shardembed.export.model_identity import is_same_model
from shardembed.export.provenance import Provenance, build_provenance, hash_document
from shardembed.export.publication import Precondition
from shardembed.export.quality_gate import find_data_shift
from shardembed.export.verdict import Candidate, Verdict, publish_candidate
from shardembed.export.warm_start import read_warm_start_index
from shardembed.export.writer import publish_export, register_attempt
from shardembed.models.evaluation_result import EvaluationResult
from shardembed.storage.slots import has_relocation
from shardembed.telemetry.outcome import Outcome
from shardembed.telemetry.summary import Summary

logger = logging.getLogger(__name__)


class ModelPublisher:
    """Serves one generation. `begin_generation` must be called first."""

    provenance: Provenance
    deadline: Deadline | None

    def __init__(self, host: Host, run_command: Callable[[Command, Any], list[Any]]) -> None:
        self._host = host
        self._run_command = run_command
        self._warm_start: ExportIndex | None = None  # Read only before the first commit.

    def begin_generation(
        self, head: CommitHead | None, cluster_state: ClusterState | None
    ) -> Outcome | None:
        """Fix the provenance and the deadline. Return an outcome if the job has nothing to do."""
        host, prepared = self._host, self._host.get_prepared_job()
        job, listings = host.job, (prepared.listing, prepared.eval_listing)
        self.provenance = build_provenance(
            job,
            prepared.dense_layout,
            listings,
            time.time(),
            prepared.identity.arithmetic,
        )
        self.deadline = None
        if job.training.deadline and host.deadline_time:
            self.deadline = Deadline(job.training.deadline, host.deadline_time)
        result = (
            self._resume_job(head, cluster_state) if head and cluster_state else self._start_job()
        )
        if result is None:
            return None
        # Without an output, nothing shows a late agent whether the result still holds.
        verdict = Verdict(False, result.message, is_final=host.settings.output is not None)
        return self._build_outcome(verdict, result.summary)

    def _start_job(self) -> EarlierResult | None:
        host, prepared = self._host, self._host.get_prepared_job()
        output = host.settings.output
        if host.job.warm_start:
            self._warm_start = index = read_warm_start_index(host.job)
            host.job = inherit_id_notations(host.job, index.job)
            model = (host.job, prepared.dense_layout, prepared.step_count, self.provenance)
            if result := find_earlier_result(*model, index, output):
                return result
        provenance = add_predecessors(host.job, self.provenance, self._warm_start, output)
        dense_model = (prepared.dense_layout, prepared.workers.pool.get_initial_dense_values())
        self.provenance = record_inputs(
            host.job, provenance, prepared.listing, *dense_model, self._warm_start
        )
        check_held_out(host.job, prepared.listing, prepared.eval_listing)
        check_deadline(host.job.training, host.deadline_time)
        return None

    def _resume_job(self, head: CommitHead, cluster_state: ClusterState) -> EarlierResult | None:
        host, output, deadline = self._host, self._host.settings.output, cluster_state.deadline
        has_same_deadline, is_new_job = False, is_copied_commit(head)
        if is_new_job:  # The stored deadline is that of the original job.
            check_deadline(host.job.training, host.deadline_time)
        elif deadline and deadline.text == host.job.training.deadline:
            self.deadline, host.deadline_time, has_same_deadline = deadline, deadline.time, True
        deadline_time = self.deadline.time if self.deadline else None
        is_expired = get_stop_time(host.job.training, deadline_time) <= time.time()
        stored = cluster_state.provenance or replace(  # A commit of a release before 0.4.0.
            self.provenance,
            start_time=head.time,
            ancestors=recover_ancestors(host.job, cluster_state.warm_start_id),
            is_sliding_window=None,
        )
        if result := self._find_ancestor_result(head, stored, cluster_state.warm_start_id):
            self.provenance = stored  # A repeated commit must keep the old `training_hash`.
            return result
        is_finished = is_expired or head.step == host.get_prepared_job().step_count
        # A changed `max_steps` or `epochs` can give the job the settings of its warm start's job.
        has_new_settings = stored.settings_hash not in (None, self.provenance.settings_hash)
        if has_new_settings and not is_finished:
            self._check_new_files(cluster_state.warm_start_id)
        provenance = self.provenance.copy_predecessors(stored)
        if not (cluster_state.provenance and stored.file_hashes):  # A release before 0.4.1.
            listing = host.get_prepared_job().listing
            provenance = recover_window(host.job, provenance, listing, cluster_state.warm_start_id)
        if is_new_job:  # It starts now, although its first steps are older.
            provenance = provenance.order_after(stored).order_after(self.provenance)
            provenance = add_predecessors(host.job, provenance, None, output)
        self.provenance = replace(
            provenance,
            # A rerun may commit the same step again, with a later `head.time`.
            finish_time=(stored.finish_time or head.time) if is_finished else None,
        )
        if output and is_expired and has_same_deadline:
            return self._find_deadline_result(head, output)
        return None

    def _check_new_files(self, warm_start_id: str | None) -> None:
        if index := find_warm_start_with_timeout(self._host.job, warm_start_id):
            check_new_files(self._host.job, self.provenance, index, self._host.settings.output)

    def _find_ancestor_result(
        self, head: CommitHead, stored: Provenance, warm_start_id: str | None
    ) -> EarlierResult | None:
        """Recognize a job that became a retry by a change after `head`, as of `max_steps`."""
        host, prepared = self._host, self._host.get_prepared_job()
        hashes = {ancestor.training_hash for ancestor in stored.ancestors} - {stored.training_hash}
        if head.step == prepared.step_count or self.provenance.training_hash not in hashes:
            return None
        index = find_warm_start(host.job, warm_start_id)
        model = (host.job, prepared.dense_layout, prepared.step_count, self.provenance)
        return find_earlier_result(*model, index, host.settings.output) if index else None

    def _find_deadline_result(self, head: CommitHead, output: str) -> EarlierResult | None:
        """Return a result unless the job has yet to publish one."""
        job, layout = self._host.job, self._host.get_prepared_job().dense_layout
        state, digest = read_output_state(ExportDirectory(output)), head.model_digest
        message = "Nothing was trained, because training.deadline has passed."
        if state.published and is_same_model(digest, job, layout, state.published):
            if not has_model(output, digest):  # A new export replaces the incomplete one.
                return None
            message += " The last commit is already published."
            return build_earlier_result(state.published, message)
        model = (job, layout, self.provenance, digest)
        is_stopped = head.step < self._host.get_prepared_job().step_count
        if refusal := describe_outdated_result(*model, output, state, is_stopped):
            return EarlierResult(f"{message} {refusal}", build_summary(head, "deadline", 0))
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
        return TrainingProgress(adam_step_offsets=results[0].adam_step_offsets)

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
            with contextlib.suppress(OSError, ShardembedError):  # Training needs no output.
                state = read_output_state(ExportDirectory(output))
                step_count = self._host.get_prepared_job().step_count
                reason = describe_lineage_conflict(job, self.provenance, step_count, output, state)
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
        candidate = Candidate(
            job,
            prepared.dense_layout,
            self.provenance.set_finish_time(commits.head.time),
            summary,
            evaluation,
            state.baseline,
            prepared.step_count,
        )

        def export_model(url: str, is_publishable: Precondition) -> None:
            def check_output_state(output_state: OutputState) -> bool:
                check_generation()
                return is_publishable(output_state)

            job_key = hash_document((self._host.settings.job_id, self.provenance.start_time))
            owner = create_owner(job_key, generation.number)
            with register_attempt(url, generation.generation_id, owner, on_progress):
                parts = self._write_parts(commits, url)
                model = (job, prepared.layouts, prepared.dense_layout, parts, summary, progress)
                publish_export(
                    url, *model, self.provenance, check_output_state, on_progress, begin_publication
                )

        if output:
            begin_export()  # The checks read the output, so its outage belongs to this phase.
        return self._build_outcome(publish_candidate(candidate, output, export_model), summary)

    def _write_parts(self, commits: CommitCoordinator, output: str) -> list[PartInfo]:
        if commits.manifest and has_relocation(commits.manifest.plan):
            commits.check_digests(self._run_command(ReturnRows(commits.manifest.segments), int))
        host_parts = self._run_command(Export(output), list[PartInfo])
        return [part for parts in host_parts for part in parts]

    def _build_outcome(self, verdict: Verdict, summary: Summary) -> Outcome:
        fingerprint = self._host.get_prepared_job().completed_fingerprint
        return Outcome(
            exit_status=verdict.exit_status,
            message=verdict.message,
            summary=summary,
            completed_fingerprint=fingerprint if verdict.is_final else "",
        )
