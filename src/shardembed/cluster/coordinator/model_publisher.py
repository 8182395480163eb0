"""The coordinator's part in a job's model: where it starts from, and whether it is published."""

import contextlib
import logging
import time
from collections.abc import Callable, Sequence
from typing import Any

from msgspec.structs import replace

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
from shardembed.cluster.coordinator.generation_state import GenerationState
from shardembed.config.deadline import Deadline, check_deadline
from shardembed.config.progress import TrainingProgress
from shardembed.data.overlap import check_held_out
from shardembed.errors import InvalidJobError, ShardembedError
from shardembed.export.baseline import Baseline, build_baseline
from shardembed.export.baseline_scoring import ShareResult, merge_shares
from shardembed.export.index import ExportIndex, PartInfo
from shardembed.export.lineage import (
    EarlierResult,
    build_earlier_result,
    describe_lineage_conflict,
    find_earlier_result,
    list_lineage,
    read_published_index,
)
from shardembed.export.provenance import Provenance, build_provenance
from shardembed.export.quality_gate import find_data_shift
from shardembed.export.verdict import Candidate, Verdict, judge_candidate
from shardembed.export.warm_start import read_warm_start_index
from shardembed.export.writer import delete_failed_attempts, publish_export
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
        self.provenance = build_provenance(job, prepared.dense_layout, listings, time.time())
        self.deadline = None
        if job.training.deadline and host.deadline_time:
            self.deadline = Deadline(job.training.deadline, host.deadline_time)
        result = (
            self._resume_job(head, cluster_state) if head and cluster_state else self._start_job()
        )
        if result is None:
            return None
        return Outcome(exit_status=0, message=result.message, summary=result.summary)

    def _start_job(self) -> EarlierResult | None:
        host, prepared = self._host, self._host.get_prepared_job()
        if host.job.warm_start:
            self._warm_start = index = read_warm_start_index(host.job)
            if result := find_earlier_result(
                host.job, self.provenance, index, host.settings.output
            ):
                return result
            self.provenance = self.provenance.add_ancestors(list_lineage(index))
        check_held_out(host.job, prepared.listing, prepared.eval_listing)
        check_deadline(host.job.training, host.deadline_time)
        return None

    def _resume_job(self, head: CommitHead, cluster_state: ClusterState) -> EarlierResult | None:
        host, output = self._host, self._host.settings.output
        if stored := cluster_state.provenance:
            self.provenance = replace(self.provenance, start_time=stored.start_time)
            self.provenance = self.provenance.add_ancestors(stored.ancestors)
        deadline = cluster_state.deadline
        if deadline is None or deadline.text != host.job.training.deadline:
            return None
        self.deadline, host.deadline_time = deadline, deadline.time
        if not (output and host.job.training.stop_at_deadline and deadline.time <= time.time()):
            return None
        published = read_published_index(output)
        if published is None or published.model_digest != head.model_digest:
            return None
        message = "Nothing was trained, because training.deadline has passed."
        return build_earlier_result(published, f"{message} The last commit is already published.")

    def build_initial_progress(self, results: Sequence[RestoreResult]) -> TrainingProgress:
        warm_start_ids = {result.warm_start_id for result in results}
        warm_start_ids.add(self._warm_start.export_id if self._warm_start else None)
        if len(warm_start_ids) > 1:
            raise InvalidJobError(
                f"warm_start.path has {len(warm_start_ids)} different exports on the hosts of this "
                "job, or was replaced while they read it."
            )
        return TrainingProgress(adam_step_offsets=results[0].adam_step_offsets)

    def score_warm_start(self, progress: TrainingProgress) -> Baseline | None:
        prepared, index = self._host.get_prepared_job(), self._warm_start
        if index is None or not prepared.eval_listing.sample_count:
            return None
        return build_baseline(
            self._host.job,
            prepared.dense_layout,
            index,
            self._run_command(Evaluate(progress), EvaluationPart)[0].result,
            prepared.eval_listing.fingerprint,
            lambda: merge_shares(
                index, self._run_command(ScoreWarmStart(index.export_id), ShareResult)
            ),
        )

    def log_expected_refusal(self, baseline: Baseline | None) -> None:
        """The user may want to stop a job that would train for hours in vain."""
        job, output, reason = self._host.job, self._host.settings.output, None
        if baseline and job.export.max_log_loss_increase != "off":
            reason = find_data_shift(job, baseline)
        if output and not reason:
            with contextlib.suppress(OSError, ShardembedError):  # Training needs no output.
                reason = describe_lineage_conflict(job, self.provenance, output)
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
    ) -> Outcome:
        """Export the last commit unless a check forbids it, and return the job's outcome."""
        job, output = self._host.job, self._host.settings.output
        prepared, progress = self._host.get_prepared_job(), state.progress
        assert progress
        candidate = Candidate(
            job,
            prepared.dense_layout,
            self.provenance,
            summary,
            evaluation,
            state.baseline,
            prepared.step_count,
            state.finish_time,
        )
        if output:
            begin_export()  # The checks read the output, so its outage belongs to this phase.
        verdict = judge_candidate(candidate, output)
        if output and verdict.is_publishable:
            delete_failed_attempts(output, job)
            parts = self._write_parts(commits, output)
            verdict = judge_candidate(candidate, output)  # A rollback may have happened meanwhile.
            check_generation()
            if verdict.is_publishable:
                layouts = (prepared.layouts, prepared.dense_layout)
                publish_export(output, job, *layouts, parts, summary, progress, self.provenance)
            else:
                delete_failed_attempts(output, job)
        return self._build_outcome(verdict, summary)

    def _write_parts(self, commits: CommitCoordinator, output: str) -> list[PartInfo]:
        if commits.manifest and has_relocation(commits.manifest.plan):
            commits.check_digests(self._run_command(ReturnRows(commits.manifest.segments), int))
        host_parts = self._run_command(Export(output), list[PartInfo])
        return [part for parts in host_parts for part in parts]

    def _build_outcome(self, verdict: Verdict, summary: Summary) -> Outcome:
        is_final = summary.stop_reason != "deadline" and verdict.is_final
        fingerprint = self._host.get_prepared_job().completed_fingerprint
        return Outcome(
            exit_status=verdict.exit_status,
            message=verdict.message,
            summary=summary,
            completed_fingerprint=fingerprint if is_final else "",
        )
