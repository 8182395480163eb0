"""An agent's lease, its registration and the election of the coordinator."""

import contextlib
import logging
import math
import random
import threading
import time
from collections.abc import Callable
from typing import NamedTuple

from shardembed.checkpoint.format.records import CommitHead
from shardembed.checkpoint.redundancy.locations import REDUNDANT_HOST_COUNT
from shardembed.cluster.common.candidacy import MAX_VOTER_COUNT, is_reached_by_most
from shardembed.cluster.common.job_metadata import (
    RETRY_SECONDS,
    JobMetadata,
    JobState,
    MemberRecord,
)
from shardembed.cluster.common.rpc import ControlRpcClient
from shardembed.errors import InvalidJobError, RecoverableError
from shardembed.telemetry.outcome import Outcome, build_error_outcome

RENEWALS_PER_LEASE = 4
LEADERLESS_POLLS_PER_WATCH = 5
# A record that outlives this many leases in one term of the store is being renewed by a live agent.
DUPLICATE_LEASE_COUNT = 3
# Another program may have taken the port of a coordinator whose lease has yet to expire.
REFUSAL_LEASE_COUNT = 2
# Without a coordinator for this many leases, a minority that has commit files may elect one.
MINORITY_LEASE_COUNT = 1.5
YIELD_LEASE_COUNT = 3

logger = logging.getLogger(__name__)


class Refusal(NamedTuple):
    """Consecutive handshakes with `coordinator` that have failed for a permanent `reason`."""

    coordinator: MemberRecord
    reason: str
    first_time: float


class Membership:
    """Keeps the lease alive, and reads the store only while the agent has no usable coordinator.

    So in a healthy cluster each agent sends one renewal per interval and watches nothing.
    """

    def __init__(
        self,
        metadata: JobMetadata,
        member: MemberRecord,
        control_rpc: ControlRpcClient,
        lease_seconds: float,
        watch_seconds: float,
        is_candidate: Callable[[], bool],
        is_ready: Callable[[], bool],
        on_coordinator: Callable[[MemberRecord | None], None],
        on_outcome: Callable[[Outcome], None],
        store_agent_record: Callable[[bool], None] = lambda is_forced: None,
    ) -> None:
        self._metadata = metadata
        self._member = member
        self._control_rpc = control_rpc
        self._lease_seconds = lease_seconds
        self._watch_seconds = watch_seconds
        self._is_candidate = is_candidate
        self._is_ready = is_ready
        self._on_coordinator = on_coordinator
        self._on_outcome = on_outcome
        self._store_agent_record = store_agent_record
        self._lease: int | None = None
        self._renewal_time = time.monotonic()
        self._previous_outcome: Outcome | None = None
        self._needs_coordinator = threading.Event()
        self._closed = threading.Event()
        # After resigning, this agent stands for election only if no other agent has done so.
        self._election_delay_seconds = 0.0
        self._leaderless_start_time: float | None = None
        # Nonzero in a large cluster, whose agents must not all list the members at once.
        self._jitter_seconds = random.uniform(0, 2 * max(0.0, watch_seconds - lease_seconds / 4))
        self._answer_time = time.monotonic()
        self._is_coordinator_alive = False
        self._coordinator: MemberRecord | None = None
        self.last_error = ""
        # Whether most agents could not connect to this one when it last stood for election.
        self.is_isolated = False
        # Set by the agent when the coordinator cannot find its record.
        self.needs_registration = False
        # Set by the agent while others can replace the coordinator without moving shards.
        self.defers_to_standby = False
        self.is_standby = False
        # Set by the agent while hosts that cannot reach the coordinator may have the commit.
        self.defers_to_minority = False
        # Set by the agent: whether it has a head on its disk, and has been in a generation.
        self.has_head = self.has_trained = False
        # Set by the agent. See `Outcome.applies_to`.
        self.fingerprints: tuple[str, ...] | None = ()
        # Set by the agent: whether it disproves the cause of a stored outcome.
        self.is_outcome_refuted: Callable[[Outcome], bool] = lambda outcome: False
        self.leave_requested = threading.Event()  # Replaced by that of the agent.
        self.refusal: Refusal | None = None
        # The coordinators of a partition each have their own wait timeout, so these happen once
        # for each head: a resignation in favor of a minority, and an election by one.
        self.yielded_head: CommitHead | None = None
        self.has_resigned_after_export = False
        self._minority_head: CommitHead | None = None
        self._is_lease_abandoned = False
        self._read_time = -math.inf
        # When the store answered after an outage, or had lost the lease. It may have been emptied.
        self.store_return_time = -math.inf

    @property
    def can_read_store(self) -> bool:
        return time.monotonic() - self._read_time < self._watch_seconds + self._lease_seconds

    @property
    def has_lease(self) -> bool:
        age_seconds = time.monotonic() - self._renewal_time
        return self._lease is not None and age_seconds < self._lease_seconds

    def has_used_minority_election(self, head: CommitHead | None) -> bool:
        return head is not None and head == self._minority_head

    def start(self, previous_outcome: Outcome | None) -> None:
        """`previous_outcome` belongs to a run that ended before this agent started."""
        self._previous_outcome = previous_outcome
        self._needs_coordinator.set()
        for iteration in (self._maintain_lease, self._follow_coordinator):
            threading.Thread(
                target=self._run_loop, args=(iteration,), name="membership", daemon=True
            ).start()

    def report_heartbeat(self, is_answered: bool, has_lease: bool) -> None:
        self._is_coordinator_alive = is_answered
        if is_answered:
            self._answer_time, self.is_isolated, self.refusal = time.monotonic(), False, None
        if has_lease:
            self._needs_coordinator.clear()
        else:
            self._needs_coordinator.set()

    def report_refusal(self, coordinator: MemberRecord, reason: str) -> None:
        if self.refusal is None or self.refusal.coordinator != coordinator:
            self.refusal = Refusal(coordinator, reason, time.monotonic())

    def abandon_lease(self) -> None:
        """Register with a new lease. A coordinator's record then expires with the old one."""
        self._is_lease_abandoned = True

    def request_election(self) -> None:
        self._needs_coordinator.set()

    def delay_candidacy(self) -> None:
        self._election_delay_seconds = self._lease_seconds
        self._leaderless_start_time = None
        self._needs_coordinator.set()

    def close(self) -> None:
        self._closed.set()
        self._needs_coordinator.set()
        if self._lease is not None and self.has_lease:
            with contextlib.suppress(RecoverableError):
                self._metadata.store.revoke_lease(self._lease)

    def _run_loop(self, iteration: Callable[[], None]) -> None:
        while not self._closed.is_set():
            try:
                iteration()
            except RecoverableError as error:
                self.last_error, self.refusal = str(error), None
                self._closed.wait(RETRY_SECONDS)
            except Exception as error:
                if not self._closed.is_set():
                    self._on_outcome(build_error_outcome(error, is_job_ended=False))
                return

    def _maintain_lease(self) -> None:
        store, request_time = self._metadata.store, time.monotonic()
        if self._lease is None or self._is_lease_abandoned or not store.renew_lease(self._lease):
            if self._lease is not None and not self._is_lease_abandoned:
                self.store_return_time = time.monotonic()
            self._lease, self._is_lease_abandoned = None, False
            self._lease = self._register_member(store.grant_lease(self._lease_seconds))
            self._needs_coordinator.set()
        elif self.needs_registration:
            self._register_member(self._lease)
        self._renewal_time = request_time
        self.last_error = ""
        self._store_agent_record(False)
        self._closed.wait(self._lease_seconds / RENEWALS_PER_LEASE)

    def _register_member(self, lease: int) -> int:
        start_time = read_time = 0.0
        lease_seconds, previous_term = self._lease_seconds, None
        while other := self._metadata.register_member(self._member, lease):
            if (term := self._metadata.store.get_term()) != previous_term:
                start_time, previous_term = time.monotonic(), term
            if read_time - start_time > DUPLICATE_LEASE_COUNT * lease_seconds:
                raise InvalidJobError(
                    f"The state directory has the disk identity {other.disk_id} of the running "
                    f"host {other.name} at {other.address}, so it is a copy. Use an empty one."
                )
            time.sleep(RETRY_SECONDS)
            # etcd lengthens a lease to 1.5 times its election timeout.
            lease_seconds = max(lease_seconds, self._metadata.store.renew_lease(lease))
            read_time = time.monotonic()
        self._store_agent_record(True)
        return lease

    def _follow_coordinator(self) -> None:
        # Without a coordinator there are no heartbeats whose failure would set the event.
        if self._coordinator is not None:
            self._needs_coordinator.wait()
        lease = self._lease
        if lease is None or self._closed.is_set():
            self._closed.wait(RETRY_SECONDS / 10)
            return
        revision = self._metadata.store.get_revision()
        state = self._metadata.read_state()
        coordinator, self._read_time = state.coordinator, time.monotonic()
        self._check_refusal(state)
        outcome = None if state.outcome == self._previous_outcome else state.outcome
        if outcome and self.is_outcome_refuted(outcome):
            self._metadata.withdraw_outcome(state)
        elif outcome and outcome.applies_to(self.fingerprints):
            # The agent ignores `outcome` until its own coordinator, if any, finds itself fenced.
            while not self._closed.is_set():
                self._on_outcome(outcome)
                self._closed.wait(RETRY_SECONDS)
        elif outcome and self.fingerprints is None:  # It may apply once the agent has started.
            self._closed.wait(self._watch_seconds)
        elif (
            coordinator
            and coordinator != self._member
            and coordinator.address == self._member.address
        ):
            # This process listens on the coordinator's address, so that one has exited.
            self._metadata.resign_coordinator(state)
        elif (delay_seconds := self._get_election_delay(state)) <= 0 and self._is_candidate():
            self._stand_for_election(state, lease)
        else:
            timeout = self._watch_seconds
            if coordinator or self._coordinator == self._member:
                self._coordinator = coordinator
                self._on_coordinator(coordinator)
            if coordinator is None:
                timeout /= LEADERLESS_POLLS_PER_WATCH
            elif time.monotonic() - self._answer_time > self._watch_seconds + self._lease_seconds:
                # The link to `coordinator` may be broken, and no reply has named other agents.
                addresses = self._control_rpc.router.intermediaries = self._list_addresses()
                self._answer_time = time.monotonic()
                self._publish_candidacy(state.head, addresses, lease)
            timeout = min(timeout, delay_seconds) if delay_seconds > 0 else timeout
            self._metadata.store.wait_for_change(self._metadata.state_prefix, revision, timeout)

    def _check_refusal(self, state: JobState) -> None:
        """The hosts that train define the token and the release. Until then, most hosts do."""
        refusal = self.refusal
        if refusal is None or refusal.coordinator != state.coordinator:
            self.refusal = None
            return
        # Hosts without the commit begin generations too, which fail to restore it.
        record_name = "head" if self.has_head or self.has_trained else "generation"
        is_running = state.revisions[record_name] > state.revisions["coordinator"]
        seconds = time.monotonic() - refusal.first_time
        is_permanent = seconds > REFUSAL_LEASE_COUNT * self._lease_seconds
        if is_running and is_permanent and not (self.has_trained and self.has_head):
            raise InvalidJobError(
                f"This host is refused by {refusal.coordinator.name}, the coordinator of the "
                f"running job {self._metadata.job_id!r}: {refusal.reason}. Use the same token and "
                "release of shardembed on all hosts, or another --job-id for another run."
            )

    def _list_addresses(self) -> list[str]:
        return [member.address for member in self._metadata.list_members()]

    def _publish_candidacy(self, head: CommitHead | None, addresses: list[str], lease: int) -> None:
        """A leaving coordinator that hears no successor resigns only to a published candidate."""
        arguments = (addresses, self._lease_seconds / 4, self._count_sufficient_voters(head, True))
        is_electable = self._is_candidate() and not self.leave_requested.is_set()
        if is_electable:
            is_electable = is_reached_by_most(self._control_rpc, self._member.address, *arguments)
        self._metadata.publish_candidacy(self._member.agent_id, is_electable, lease)

    def _stand_for_election(self, state: JobState, lease: int) -> None:
        addresses, timeout = self._list_addresses(), self._lease_seconds / 4
        seconds = time.monotonic() - (self._leaderless_start_time or math.inf)
        is_overdue = seconds > MINORITY_LEASE_COUNT * self._lease_seconds + self._jitter_seconds
        sufficient_count = self._count_sufficient_voters(state.head, is_overdue)
        self.is_isolated = not is_reached_by_most(
            self._control_rpc, self._member.address, addresses, timeout, sufficient_count
        )
        if self.is_isolated:
            self._closed.wait(timeout + self._jitter_seconds)
        elif self._metadata.elect_coordinator(state, self._member, lease):
            is_by_minority = sufficient_count < MAX_VOTER_COUNT
            self._minority_head = state.head if is_by_minority else self._minority_head

    def _count_sufficient_voters(self, head: CommitHead | None, is_overdue: bool) -> int:
        """The hosts with the commit may be a minority, beside spares that are cut off."""
        if head and head != self._minority_head and is_overdue and self.has_head:
            return min(REDUNDANT_HOST_COUNT, head.host_count) - 1
        return MAX_VOTER_COUNT

    def _get_election_delay(self, state: JobState) -> float:
        """Return the seconds until this agent may stand for election."""
        if coordinator := state.coordinator:
            self._leaderless_start_time = None
            if coordinator != self._member:
                self._election_delay_seconds = 0.0
            return math.inf
        self._leaderless_start_time = self._leaderless_start_time or time.monotonic()
        delay_seconds = self._election_delay_seconds
        if self._coordinator != self._member:
            # A live coordinator whose lease expired in a pause may continue.
            if self._is_coordinator_alive:
                delay_seconds = max(delay_seconds, self._lease_seconds / 2)
            if self.defers_to_standby:
                delay_seconds += self._lease_seconds / 2
            if not self.is_standby:
                delay_seconds += self._jitter_seconds
        if self.defers_to_minority:
            delay_seconds += YIELD_LEASE_COUNT * self._lease_seconds
        if state.generation and not self._is_ready():
            delay_seconds = max(delay_seconds, 2 * RETRY_SECONDS)
        return self._leaderless_start_time + delay_seconds - time.monotonic()
