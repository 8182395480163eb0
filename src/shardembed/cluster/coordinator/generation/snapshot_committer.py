"""Turns the snapshots of the members into commits: manifest, head and confirmation."""

import msgspec

from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.format.records import (
    CommitHead,
)
from shardembed.cluster.common.cluster_state import (
    ClusterState,
    encode_cluster_state,
)
from shardembed.cluster.common.messages import (
    CommitPart,
    TrainResult,
    get_commit_key,
)
from shardembed.cluster.coordinator.generation.generation_context import GenerationContext
from shardembed.cluster.coordinator.generation.generation_records import GenerationRecords
from shardembed.cluster.coordinator.generation.model_publisher import ModelPublisher
from shardembed.cluster.coordinator.plans.planning import Planning
from shardembed.config.progress import TrainingProgress
from shardembed.export_format.provenance import Provenance
from shardembed.telemetry.dynamic_tables import (
    sum_host_usages,
    summarize_tables,
)


class SnapshotCommitter:
    def __init__(
        self,
        context: GenerationContext,
        records: GenerationRecords,
        planning: Planning,
        publisher: ModelPublisher,
    ) -> None:
        self._context = context
        self._host = context.host
        self._records = records
        self._planning = planning
        self._publisher = publisher
        self._publishable_head: CommitHead | None = None

    def allow_publication(self, head: CommitHead) -> None:
        """Execute `PublishHead`. Call it from any thread."""
        self._publishable_head = head
        self._context.cancellation.notify()

    def commit_snapshots(
        self, commits: CommitCoordinator, cluster_state: ClusterState
    ) -> TrainingProgress:
        """Commit each snapshot of the hosts until they have stopped, and return their progress."""
        result_collector = self._context.result_collector
        result: TrainResult | None = None
        while result is None or self._context.state.commit_count < result.commit_count:
            key = get_commit_key(self._context.state.commit_count)
            self._context.cancellation.wait_until(
                lambda: result_collector.is_complete(key) or result_collector.is_complete("Train")  # noqa: B023
            )
            if result_collector.is_complete(key):
                self.commit_snapshot(
                    commits, result_collector.gather_results(key, CommitPart), cluster_state
                )
            else:
                result = result_collector.gather_results("Train", TrainResult)[0]
        return result.progress

    def commit_snapshot(
        self, commits: CommitCoordinator, parts: list[CommitPart], cluster_state: ClusterState
    ) -> None:
        dense_layout = self._host.get_prepared_job().dense_layout
        host_commits = [part.commit for part in parts]
        skipped_rows = self._context.add_skipped_samples(parts)
        self._publisher.count_input(commits.head, parts)
        provenance = self._record_end_reason(step := host_commits[0].progress.step)
        usages = sum_host_usages(part.table_usage for part in parts)
        tables = summarize_tables(self._host.job, usages, step)
        content, listing = encode_cluster_state(
            msgspec.structs.replace(
                cluster_state,
                skipped_rows=skipped_rows,
                provenance=provenance,
                dynamic_tables=tables,
            )
        )
        head = commits.write_manifest(
            host_commits, self._host.job, dense_layout, content, self._records.run_id, listing
        )
        self._context.update_state(pending_head=head)
        self._context.cancellation.wait_until(lambda: self._publishable_head == head)
        self._records.publish_head(head)
        self._context.update_state(skipped_rows=skipped_rows, dynamic_tables=tables)
        commits.confirm_commit(
            head,
            lambda: self._context.update_state(
                confirmed_head=head, confirmed_manifest=commits.manifest
            ),
        )
        self._context.update_state(
            is_redundant=commits.is_redundant,
            committed_disk_ids=cluster_state.disk_ids,
            commit_count=self._context.state.commit_count + 1,
        )
        self._planning.review_commit(parts, head.step)

    def _record_end_reason(self, step: int) -> Provenance | None:
        """Let `shardembed export` distinguish the job's result from an intermediate commit."""
        if step >= self._host.get_prepared_job().step_count:
            self._publisher.end_training("completed")
        elif self._context.deadline_reached.is_set():
            self._publisher.end_training("deadline")
        return self._publisher.provenance
