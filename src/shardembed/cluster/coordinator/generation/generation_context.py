"""The state of one generation, and the commands that its driver sends to the members."""

import contextlib
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec

from shardembed.cluster.common.host import Host
from shardembed.cluster.common.job_metadata import (
    GenerationRecord,
)
from shardembed.cluster.common.messages import (
    Command,
    CommandHeader,
    CommitPart,
    EvaluationPart,
    Heartbeat,
)
from shardembed.cluster.coordinator.generation.generation_state import GenerationState
from shardembed.cluster.coordinator.generation.result_collector import ResultCollector
from shardembed.data.reading.invalid_rows import SkippedRows
from shardembed.faults import reach_fault_point
from shardembed.system.cancellation import Cancellation
from shardembed.telemetry.events import (
    PhaseStartedEvent,
    RowSkippedEvent,
)
from shardembed.telemetry.status import Phase


@dataclass(frozen=True)
class GenerationRequest:
    members: tuple[Heartbeat, ...]
    # The other connected agents. They only serve commit files.
    spares: tuple[Heartbeat, ...]
    min_number: int
    is_restart: bool
    is_recovery: bool
    is_full_restore: bool
    # Begin with a commit, which shows at once whether the disks work again.
    requires_commit: bool
    pause_reason: str
    is_coordinator_dedicated: bool
    required_host_count: int = 1
    # Set after a failed decommission, when leaving hosts may still have the only copies of files.
    is_repair_urgent: bool = False
    # Training has stopped for a change of members or plan, and no fault has been counted since.
    is_planned_change: bool = False
    key: int = 0  # See `GenerationStatus`.

    @property
    def trusts_snapshots(self) -> bool:
        """After repeated storage failures, a commit may need their disk space."""
        return not (self.is_full_restore or self.requires_commit)


class GenerationContext:
    """Shared by the parts of one driver. It reports each new state to `on_change`."""

    def __init__(
        self, host: Host, request: GenerationRequest, on_change: Callable[[GenerationState], None]
    ) -> None:
        self.host = host
        self.request = request
        self._on_change = on_change
        self.addresses = tuple(heartbeat.member.address for heartbeat in request.members)
        self.disk_ids = tuple(heartbeat.member.disk_id for heartbeat in request.members)
        self.cancellation = Cancellation()
        self.result_collector = ResultCollector(len(request.members), self.cancellation)
        self.deadline_reached = threading.Event()
        self.state = GenerationState()

    def update_state(self, **changes: object) -> None:
        self.state = msgspec.structs.replace(self.state, **changes)
        self._on_change(self.state)

    @contextlib.contextmanager
    def track_call(self, field_name: str) -> Iterator[None]:
        """Let the control loop name a call that blocks. An error ends the generation."""
        self.update_state(**{field_name: time.monotonic()})
        yield
        self.update_state(**{field_name: None})

    def get_generation(self) -> GenerationRecord:
        assert self.state.generation
        return self.state.generation

    def enter_phase(self, phase: Phase) -> None:
        self.cancellation.raise_if_canceled()
        reach_fault_point("cluster.phase", phase=phase)
        self.host.events.append(PhaseStartedEvent(phase=phase))
        self.update_state(phase=phase)

    def broadcast_command(self, command: Command) -> None:
        self.cancellation.raise_if_canceled()
        header = CommandHeader(self.get_generation().generation_id, self.addresses)
        self.host.control_rpc.broadcast_command(header, command, self.host.timeouts.command_seconds)

    def run_command(self, command: Command, result_type: Any) -> list[Any]:
        self.broadcast_command(command)
        return self.result_collector.gather_results(type(command).__name__, result_type)

    def record_activity(self) -> None:
        self.update_state(activity_counter=self.state.activity_counter + 1)

    def add_skipped_samples(self, parts: Sequence[CommitPart | EvaluationPart]) -> SkippedRows:
        """Log the rows that `parts` skipped, and return the job's totals including them."""
        assert self.state.skipped_rows
        samples = sorted(sample for part in parts for sample in part.skipped_samples)
        skipped_rows = self.state.skipped_rows.add_samples(samples, self.host.job)
        for sample in samples:
            if sample.message:
                self.host.events.append(RowSkippedEvent(reason=sample.message))
        return skipped_rows
