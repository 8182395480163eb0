"""Keeps the record of this agent's disk, which is read by `status`, `stop` and `resume`."""

import threading
from concurrent.futures import wait

from msgspec.structs import asdict

from shardembed.checkpoint.format.records import CommitHead
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.job_metadata import AgentRecord, JobMetadata
from shardembed.system.threads import start_thread
from shardembed.telemetry.outcome import MAX_TEXT_LENGTH, Outcome

# An unavailable store must delay neither the copies of a leaving host nor an exit.
WRITE_TIMEOUT_SECONDS = 1.0


class AgentRecorder:
    def __init__(self, host: Host, metadata: JobMetadata) -> None:
        self._host, self._metadata = host, metadata
        inventory = host.checkpointer.get_inventory()
        self._initial_head = inventory.head
        self._has_accepted_files = False
        self._has_commit_files = bool(inventory.files or inventory.read_error)
        self._lock = threading.Lock()
        self._stored_record: AgentRecord | None = None
        self._outcome: Outcome | None = None
        self.refused_head: CommitHead | None = None
        self.shared_head: CommitHead | None = None
        host.checkpointer.before_accepting_files = self._record_commit_files

    def store_record(self, is_forced: bool = False) -> None:
        """Write the record if it has changed, or if the store may have lost it."""
        with self._lock:
            if (record := self._build_record()) != self._stored_record or is_forced:
                self._metadata.store_agent_record(record)
                self._stored_record = record

    def record_exit(self, outcome: Outcome) -> None:
        self._outcome, is_failure = outcome, outcome.phase == "failed"
        task = start_thread("agent-record", self.store_record)
        wait([task], self._host.timeouts.host_seconds if is_failure else WRITE_TIMEOUT_SECONDS)

    def _build_record(self) -> AgentRecord:
        outcome = self._outcome
        is_head_outdated = self._host.checkpointer.run and self._has_accepted_files
        return AgentRecord(
            **asdict(self._host.member),
            has_commit_files=self._has_commit_files,
            head=self.refused_head or (None if is_head_outdated else self._initial_head),
            exit_status=outcome.exit_status if outcome else None,
            exit_reason=outcome.message[:MAX_TEXT_LENGTH] if outcome else "",
            shared_head=None if is_head_outdated else self.shared_head,
        )

    def _record_commit_files(self) -> None:
        """After a timeout, the next renewal of the lease repeats the write."""
        self._has_accepted_files = True
        if not self._has_commit_files:
            self._has_commit_files = True
            wait([start_thread("agent-record", self.store_record)], WRITE_TIMEOUT_SECONDS)
