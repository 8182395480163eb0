"""What the coordinator remembers about failed generations, to space out further attempts."""

from shardembed.cluster.common.messages import Failure
from shardembed.cluster.coordinator.observation import RetryState
from shardembed.errors import RecoverableError

# Faults often come in pairs, such as a crash during a recovery, so these retries are immediate.
IMMEDIATE_RETRY_COUNT = 2
MIN_RETRY_SECONDS = 0.5
MAX_RETRY_SECONDS = 10.0
MIN_REPEATED_FAILURE_COUNT = 3


class FailureHistory:
    def __init__(self) -> None:
        self.last_failure: Failure | None = None
        self.stall_count = 0
        self.repeated_fault_count = 0
        self.faulty_ids: set[str] = set()  # The agents with faults in `repeated_fault_count`.
        self.needs_full_restore = False
        self._fault_step: int | None = None
        self._failure_count = 0
        self._same_cause_count = 0
        self._storage_failure_count = 0
        self._agent_ids: frozenset[str] = frozenset()
        self._retry_time = 0.0
        # Since the last commit of a new step.
        self._uncommitted_failure_count = 0
        self._max_failed_step = -1

    @property
    def is_failing_repeatedly(self) -> bool:
        return self._uncommitted_failure_count >= MIN_REPEATED_FAILURE_COUNT

    def is_progress(self, step: int | None) -> bool:
        """A replay is none if the job keeps failing there, or an error would loop forever."""
        is_replay = self.is_failing_repeatedly and (step or 0) <= self._max_failed_step
        return not (self.is_storage_blocked or is_replay)

    @property
    def is_storage_blocked(self) -> bool:
        """Whether storage has failed twice since the last commit, so steps are no progress."""
        return self._storage_failure_count > 1

    def record_failure(
        self,
        failure: Failure,
        step: int | None,
        agent_ids: frozenset[str],
        now: float,
        failed_host_ids: tuple[str, ...] = (),
    ) -> None:
        """`agent_ids` are the agents that the generation could use, spares included."""
        previous = self.last_failure
        is_same_cause = previous and previous.kind == failure.kind and agent_ids == self._agent_ids
        self._same_cause_count = self._same_cause_count + 1 if is_same_cause else 1
        self._failure_count += 1
        self._uncommitted_failure_count += 1
        self._max_failed_step = max(self._max_failed_step, step or 0)
        self._agent_ids = agent_ids
        self.last_failure = failure
        self.stall_count += failure.kind == "stall"
        self._storage_failure_count += failure.kind == "storage"
        # A stall may be a worker that loops in corrupt memory.
        self.needs_full_restore |= (
            failure.kind in ("corruption", "stall") and not failure.is_url_stall
        )
        if failure.kind == "host":
            is_repeated = step == self._fault_step
            self.repeated_fault_count = self.repeated_fault_count + 1 if is_repeated else 1
            self.faulty_ids = {*failed_host_ids, *(self.faulty_ids if is_repeated else ())}
            self._fault_step = step
        is_transient = failure.kind in ("peer", "host") and self._same_cause_count < 3
        delay_count = self._failure_count - IMMEDIATE_RETRY_COUNT
        self._retry_time = now
        if delay_count > 0 and not is_transient:
            self._retry_time += min(
                MIN_RETRY_SECONDS * 2 ** min(delay_count - 1, 16), MAX_RETRY_SECONDS
            )

    def get_retry_time(self) -> float:
        return self._retry_time

    def end_backoff(self) -> None:
        self._retry_time = 0.0

    def record_training(self) -> None:
        """A generation has restored its commit, verified the digest and run a step."""
        self.needs_full_restore = False
        if self.last_failure and self.last_failure.kind in ("peer", "host", "unavailable"):
            self._failure_count = self._same_cause_count = 0

    def record_commit(self) -> None:
        """A generation has committed a step that no earlier one had."""
        self.last_failure = self._fault_step = None
        self._uncommitted_failure_count, self._max_failed_step = 0, -1
        self.stall_count = self.repeated_fault_count = self._storage_failure_count = 0
        self._failure_count = self._same_cause_count = 0

    def describe_failure(self) -> str:
        failure = self.last_failure
        if failure and failure.disk_address and self.is_storage_blocked:
            return (
                f"a working disk on {failure.disk_address}, without which commits lack their "
                f"redundancy. Free or repair it, or add a host: {failure.message}"
            )
        return failure.message if failure else ""

    def get_retry_state(self, now: float) -> RetryState | None:
        failure = self.last_failure
        if failure is None:
            return None
        is_outage = failure.exit_status == RecoverableError.exit_status
        is_persistent = failure.kind in ("unavailable", "corruption") and not is_outage
        return RetryState(
            message=self.describe_failure(),
            exit_status=failure.exit_status if is_persistent else None,
            agent_ids=self._agent_ids,
            attempt_count=self._same_cause_count,
            is_retry_due=now >= self._retry_time,
        )
