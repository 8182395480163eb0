"""Continues a generation that an earlier coordinator started. See journal/design/adoption.md."""

import msgspec

from shardembed.checkpoint.format.records import get_next_sequence
from shardembed.cluster.common.cluster_state import decode_cluster_state
from shardembed.cluster.common.messages import Adopt, CommitPart, get_commit_key
from shardembed.cluster.coordinator.generation.generation_driver import (
    GenerationDriver,
    TrainingRecord,
)
from shardembed.config.id_rules import adopt_unrecorded_settings
from shardembed.faults import reach_fault_point
from shardembed.telemetry.events import GenerationAdoptedEvent
from shardembed.telemetry.outcome import Outcome


class AdoptingDriver(GenerationDriver):
    """Any error ends the generation, and a recovery follows as after the loss of a member."""

    def run(self) -> Outcome | None:
        host, previous = self._host, self.request.members[0].generation
        assert previous
        self._context.update_state(phase="training", is_adopting=True)
        content = host.training_records.fetch_record(self.addresses[0], previous)
        record = msgspec.msgpack.decode(content, type=TrainingRecord)
        host.job = adopt_unrecorded_settings(host.job, record.unrecorded_settings)
        self._planning.adopt_placement(record.placement)
        provenance, deadline = record.cluster_state.provenance, record.cluster_state.deadline
        assert provenance
        self._publisher.provenance, self._publisher.deadline = provenance, deadline
        host.deadline_time = deadline.time if deadline else None

        generation, head = self._records.adopt_generation(previous)
        self._context.state = record.state
        self._context.update_state(generation=generation, head=head, is_adopting=True)
        reach_fault_point("cluster.adoption", stage="fenced")
        self._context.broadcast_command(Adopt(generation, host.member.address))
        reach_fault_point("cluster.adoption", stage="announced")

        commits = self._opener.read_adopted_commit()
        commit_count = record.state.commit_count + get_next_sequence(head)
        commit_count -= get_next_sequence(record.state.head)
        parts = []
        if commit_count:
            # The predecessor may have been lost after it had stored `head`, before it confirmed it.
            key = get_commit_key(commit_count - 1)
            parts = self.result_collector.gather_results(key, CommitPart)
        plan, host_commits = record.placement.result.plan, [part.commit for part in parts]
        manifest = commits.manifest if commit_count else None
        if committed_state := decode_cluster_state(manifest) if manifest else None:
            # The adoption reports the head, with these counts.
            self._context.update_state(dynamic_tables=committed_state.dynamic_tables)
        commits.adopt_generation(generation.number, plan, self.addresses, host_commits)
        if committed_state:
            self._publisher.provenance = committed_state.provenance
            self._context.update_state(
                confirmed_head=head,
                is_redundant=commits.is_redundant,
                skipped_rows=committed_state.skipped_rows,
                committed_disk_ids=record.cluster_state.disk_ids,
                commit_count=commit_count,
            )
        self._context.update_state(confirmed_manifest=commits.manifest, is_adopting=False)
        host.events.append(GenerationAdoptedEvent(generation=generation.number))
        return self._follow_training(commits, record.cluster_state)
