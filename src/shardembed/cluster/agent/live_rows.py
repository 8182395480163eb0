"""What a host keeps of its last training generation. See journal/design/commit-on-failure.md."""

from dataclasses import dataclass

from shardembed.cluster.common.live_state import LiveStateOffer
from shardembed.data.reading.invalid_rows import SkippedSampleQueue
from shardembed.data.statistics.collector import CountCollector
from shardembed.storage.plan import Plan
from shardembed.training.host.step_history import StepHistory


@dataclass
class LiveRows:
    generation_id: str
    host_index: int
    plan: Plan
    history: StepHistory
    # Has at least those of the uncommitted steps.
    skipped_samples: SkippedSampleQueue
    input_counts: CountCollector

    def build_offer(self, commit_ids: tuple[tuple[int, int], ...]) -> LiveStateOffer:
        return LiveStateOffer(
            generation_id=self.generation_id,
            host_index=self.host_index,
            plan=None if self.host_index else self.plan,
            commit_ids=commit_ids,
            finished_step_count=self.history.get_finished_step_count(),
            reachable_progress=tuple(self.history.list_reachable_progress()),
        )
