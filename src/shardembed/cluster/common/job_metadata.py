"""The records of one job in the metadata store, and the transactions on them.

Safety rests only on the comparisons in `raise_generation`, `adopt_generation` and `publish_head`.
Leases decide who tries, never whose write counts.
"""

import math
import re
import secrets
import threading
import time
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Literal, TypeVar

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from shardembed.checkpoint.fencing import RunToken
from shardembed.checkpoint.format.ancestry import build_run_record
from shardembed.checkpoint.format.records import CommitHead
from shardembed.config.run_record import RunRecord
from shardembed.errors import AbortedError, InvalidJobError, RecoverableError, ShardembedError
from shardembed.faults import reach_fault_point
from shardembed.metadata.store import ROOT_PREFIX, MetadataStore, MetadataUnavailableError
from shardembed.telemetry.outcome import Outcome

RETRY_SECONDS = 0.2
# A failed write that is not repeated in this time no longer blocks anything.
WRITE_FAILURE_EXPIRY_SECONDS = 10.0
# The records that end a run. A restored backup must not end a later run with them.
ENDING_RECORD_NAMES = ("outcome", "stop")
MAX_SUPERSEDED_COUNT = 256
MAX_PROPOSED_GENERATION_COUNT = 64
# Every heartbeat has the generation's record, so it names at most this many members.
MAX_MEMBER_ADDRESS_COUNT = 8

Record = TypeVar("Record")


class FencedError(RecoverableError):
    """Another coordinator or generation has replaced the one that attempted a write."""


class MemberRecord(Struct, frozen=True):
    name: str
    address: str
    disk_id: str
    # Random for each agent process.
    agent_id: str
    failure_domain: str | None = None


class AgentRecord(MemberRecord, frozen=True):
    """The latest agent of a disk. It has no lease, which a paused or cut-off agent would lose."""

    has_commit_files: bool = True  # Set before the disk accepts its first file.
    head: CommitHead | None = None  # Until the disk accepts a file of the run.
    exit_status: int | None = None  # None while the agent runs, and after it was killed.
    exit_reason: str = ""
    # Of `commit.url` at the agent's start, if it lacks the job's head. It expires like `head`.
    shared_head: CommitHead | None = None

    @property
    def has_failed(self) -> bool:
        return Outcome(exit_status=self.exit_status or 0).phase == "failed"


class GenerationRecord(Struct, frozen=True):
    number: int
    # Distinguishes generations with the same number after the store was emptied or restored.
    nonce: str
    host_count: int
    recovery_count: int
    # Each coordinator that adopts the generation, or ends an unfinished job, increments it.
    term: int = 0
    # Of some members. No step runs without one, which `stop` can check if no agent is registered.
    member_address: str = ""
    other_member_addresses: tuple[str, ...] = ()

    @property
    def member_addresses(self) -> tuple[str, ...]:
        return (self.member_address, *self.other_member_addresses) if self.member_address else ()

    @property
    def generation_id(self) -> str:
        return f"{self.number}-{self.nonce}-{self.term}"


@dataclass(frozen=True)
class JobState:
    """All records except the members, at one revision."""

    coordinator: MemberRecord | None
    generation: GenerationRecord | None
    head: CommitHead | None
    outcome: Outcome | None
    # By record name. 0 for an absent record.
    revisions: dict[str, int]
    # The latest head that hosts and `commit.url` have stored. Only this one is ever reported.
    reported_head: CommitHead | None = None
    run_token: RunToken | None = None  # Of agents at `commit.url`.
    is_stop_requested: bool = False
    # By name, of the stored outcome and stop request, and of the latest ones that were replaced.
    nonces: dict[str, str] = field(default_factory=dict)
    superseded_nonces: tuple[str, ...] = ()
    # The head whose export may have replaced `model.json`. The outcome of a finished job clears it.
    exported_head: CommitHead | None = None
    run: RunRecord | None = None

    @property
    def is_publishing(self) -> bool:
        """Whether the swap of `model.json` has begun, which a stop can then no longer prevent."""
        head, exported = self.head, self.exported_head
        return bool(head and exported and head.model_digest == exported.model_digest)


@dataclass(frozen=True)
class WriteFailure:
    """Consecutive failed transactions. The times are those of `time.monotonic`."""

    message: str
    first_time: float
    last_time: float


class JobMetadata:
    def __init__(self, store: MetadataStore, job_id: str) -> None:
        if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}", job_id):
            raise InvalidJobError(
                f"--job-id {job_id!r} must have 1 to 64 letters, digits, '_', '.' or '-', and "
                "begin with a letter or digit."
            )
        self.store = store
        self.job_id = job_id
        self.prefix = f"{ROOT_PREFIX}{job_id}/"
        self.state_prefix = f"{self.prefix}state/"
        self.member_prefix = f"{self.prefix}members/"
        self.agent_prefix = f"{self.prefix}agents/"
        self.candidate_prefix = f"{self.prefix}candidates/"
        self.startup_wait_prefix = f"{self.prefix}startup-waits/"
        self._write_failure: WriteFailure | None = None
        # All that this process has learned of. `read_state` ignores the records that have one.
        self.superseded_nonces: frozenset[str] = frozenset()
        # The latest ones that this process has tried to store.
        self.proposed_generations: tuple[object, ...] = ()
        self.retry_time = -math.inf  # When a call last failed that its caller repeats.

    def get_write_failure(self) -> WriteFailure | None:
        """Return the failure of a transaction that is still being retried."""
        failure = self._write_failure
        if failure and time.monotonic() - failure.last_time < WRITE_FAILURE_EXPIRY_SECONDS:
            return failure
        return None

    def read_state(self) -> JobState:
        entries = self.store.list_prefix(self.state_prefix)

        def decode_record(name: str, record_type: type[Record]) -> Record | None:
            entry = entries.get(self.state_prefix + name)
            return msgspec.json.decode(entry.value, type=record_type) if entry else None

        names = ("coordinator", "generation", "head", "run", "exported_head", "superseded")
        revisions = dict.fromkeys((*names, *ENDING_RECORD_NAMES), 0)
        for key, entry in entries.items():
            revisions[key.removeprefix(self.state_prefix)] = entry.revision
        head = decode_record("head", CommitHead)
        # Releases up to 0.4.0 name no run, and report the head itself.
        earlier_head = head if head and not head.run_id else None
        outcome = decode_record("outcome", Outcome)
        nonces = {"outcome": outcome.nonce} if outcome else {}
        if stop := entries.get(self.state_prefix + "stop"):
            # Releases up to 0.4.0 store an empty request.
            nonces["stop"] = stop.value.decode().strip('"') or f"revision-{stop.revision}"
        superseded_nonces = decode_record("superseded", tuple[str, ...]) or ()
        self.superseded_nonces = self.superseded_nonces.union(superseded_nonces)
        current_names = {name for name in nonces if nonces[name] not in self.superseded_nonces}
        return JobState(
            decode_record("coordinator", MemberRecord),
            decode_record("generation", GenerationRecord),
            head,
            outcome if "outcome" in current_names else None,
            revisions,
            decode_record("reported_head", CommitHead) or earlier_head,
            decode_record("run_token", RunToken),
            "stop" in current_names,
            nonces,
            superseded_nonces,
            decode_record("exported_head", CommitHead),
            # Releases before 0.5.0 store only the head.
            decode_record("run", RunRecord) or (build_run_record(head) if head else None),
        )

    def delete_superseded_records(self, state: JobState) -> None:
        """Delete what a restored backup has brought back, for readers that cannot recognize it."""
        names = tuple(name for name in state.nonces if state.nonces[name] in self.superseded_nonces)
        if names:
            self._transact("superseded", state, (), {}, names)

    def list_members(self) -> dict[MemberRecord, int]:
        """Return the agents whose lease is alive, with the revision of their registration."""
        return self._list_records(self.member_prefix, MemberRecord)

    def list_agent_records(self) -> dict[AgentRecord, int]:
        """Return the record of each disk, with its revision."""
        return self._list_records(self.agent_prefix, AgentRecord)

    def list_recorded_agents(self) -> list[AgentRecord]:
        """Return the agents that have commit files and are not known to have exited."""
        records = self.list_agent_records()
        return [each for each in records if each.has_commit_files and each.exit_status is None]

    def publish_candidacy(self, agent_id: str, is_electable: bool, lease: int) -> None:
        """Store whether an agent that cannot reach the coordinator could replace it."""
        key = self.candidate_prefix + agent_id
        if is_electable != (self.store.get(key) is not None):
            puts, deletes = ({key: b"true"}, []) if is_electable else ({}, [key])
            self.store.transact({}, puts, deletes, lease)

    def list_candidate_ids(self) -> frozenset[str]:
        keys = self.store.list_prefix(self.candidate_prefix)
        return frozenset(key.removeprefix(self.candidate_prefix) for key in keys)

    def publish_startup_wait(self, reason: str, lease: int) -> None:
        """Store why an agent cannot register yet. Only `status` and `stop` read it."""
        key = f"{self.startup_wait_prefix}{lease}"
        self.store.transact({}, {key: msgspec.json.encode(reason)}, lease=lease)

    def list_startup_waits(self, min_revision: int = 0) -> list[str]:
        """Return the reasons that were stored at `min_revision` or later."""
        entries = self.store.list_prefix(self.startup_wait_prefix).values()
        return [
            msgspec.json.decode(entry.value, type=str)
            for entry in entries
            if entry.revision >= min_revision
        ]

    def list_registered_addresses(self) -> set[str]:
        """Return the addresses of the agents whose lease is alive, of all jobs in the store."""
        return {
            msgspec.json.decode(entry.value, type=MemberRecord).address
            for key, entry in self.store.list_prefix(ROOT_PREFIX).items()
            if re.match(f"{ROOT_PREFIX}[^/]+/members/", key)
        }

    def store_agent_record(self, record: AgentRecord) -> None:
        """The agent of a copied disk does not replace the record of the registered one."""
        entry = self.store.get(self.member_prefix + record.disk_id)
        member = msgspec.json.decode(entry.value, type=MemberRecord) if entry else record
        if member.address == record.address:
            key = self.agent_prefix + record.disk_id
            self.store.transact({}, {key: msgspec.json.encode(record)})

    def delete_expired_agents(self) -> None:
        """Delete the records of the agents without a lease, except those of refused disks."""
        agents = self.list_agent_records()
        agent_ids = {member.agent_id for member in self.list_members()}
        for agent, revision in agents.items():
            if agent.agent_id not in agent_ids and not (agent.head and agent.has_failed):
                key = self.agent_prefix + agent.disk_id
                self.store.transact({key: revision}, {}, [key])

    def register_member(self, member: MemberRecord, lease: int) -> MemberRecord | None:
        """Register `member`, or return the agent at another address that has its disk ID."""
        key = self.member_prefix + member.disk_id
        while True:
            entry = self.store.get(key)
            existing = msgspec.json.decode(entry.value, type=MemberRecord) if entry else member
            if existing.address != member.address:
                return existing
            comparisons = {key: entry.revision if entry else 0}
            value = msgspec.json.encode(member)
            if self.store.transact(comparisons, {key: value}, lease=lease):
                return None

    def remove_member(self, name: str) -> None:
        """Delete the records of an agent that is known to have exited, before its lease ends."""
        for member, revision in self.list_members().items():
            if member.name == name:
                key = self.member_prefix + member.disk_id
                self.store.transact({key: revision}, {}, [key])
        state = self.read_state()
        if state.coordinator and state.coordinator.name == name:
            self.resign_coordinator(state)

    def elect_coordinator(self, state: JobState, member: MemberRecord, lease: int) -> bool:
        puts = {"coordinator": member}
        return self._transact("election", state, ("coordinator", "outcome"), puts, lease=lease)

    def resign_coordinator(self, state: JobState) -> None:
        self._transact("resignation", state, ("coordinator",), {}, ("coordinator",))

    def request_stop(self) -> None:
        """Of this transaction and that of `begin_publication`, only the first succeeds."""
        while True:
            check_unpublished(state := self.read_state())
            if self._transact("stop", state, ("exported_head",), {"stop": secrets.token_hex(8)}):
                return

    def replace_run(self, state: JobState, head: CommitHead) -> bool:
        """Continue from `head` in a new run, unless the run or head of `state` has changed."""
        run = RunRecord(
            run_id=secrets.token_hex(8),
            base_commit_id=head.commit_id,
            includes_unidentified_heads=True,
        )
        puts: dict[str, object] = {"run": run, "head": head, "reported_head": head}
        if state.generation:
            puts["generation"] = replace(state.generation, nonce=secrets.token_hex(8))
        deletes = ("outcome", "stop", "exported_head")
        return self._transact("new_run", state, ("run", "head", "generation"), puts, deletes)

    def clear_stop_request(self) -> None:
        while not self._transact("resume", self.read_state(), (), {}, ("stop",)):
            pass

    def withdraw_outcome(self, state: JobState) -> None:
        """Delete the outcome of `state`, unless another one has replaced it."""
        self._transact("withdrawal", state, (), {}, ("outcome",))

    def clear_requests(self) -> None:
        """Delete the records that concern only a run whose agents have all exited."""
        for member in self.list_members():
            self.store.transact({}, {}, [self.member_prefix + member.disk_id])
        self.delete_expired_agents()
        names = ("coordinator", "outcome", "stop")
        self.store.transact({}, {}, [self.state_prefix + name for name in names])

    def raise_generation(
        self,
        coordinator: MemberRecord,
        min_number: int,
        host_count: int,
        is_restart: bool,
        is_recovery: bool,
        aborted: threading.Event,
        member_addresses: Sequence[str] = (),
    ) -> tuple[GenerationRecord, CommitHead | None]:
        """Fence all earlier generations, and return the new one with the head to restore.

        The transaction compares the head, so a head update of an earlier generation, even one that
        timed out and is still in flight, is either in the result or is never applied.
        """
        nonce = secrets.token_hex(8)
        # Hosts with adjacent indices tend to fail together.
        stride = math.ceil(len(member_addresses) / MAX_MEMBER_ADDRESS_COUNT)
        first_address, *other_addresses = member_addresses[::stride] if stride else [""]
        while True:
            state = self._read_settled_state(aborted)
            previous = state.generation
            if previous and previous.nonce == nonce:
                return previous, state.head
            check_coordinator(state, coordinator)
            recovery_count = previous.recovery_count if previous and not is_restart else 0
            generation = GenerationRecord(
                max(min_number, previous.number + 1 if previous else 1),
                nonce,
                host_count,
                recovery_count + is_recovery,
                member_address=first_address,
                other_member_addresses=tuple(other_addresses),
            )
            compared = ("coordinator", "generation", "head")
            puts = {"generation": generation}
            if self._try_transaction("generation", state, compared, puts, ("outcome",)):
                return generation, state.head

    def adopt_generation(
        self, coordinator: MemberRecord, running: GenerationRecord, aborted: threading.Event
    ) -> tuple[GenerationRecord, CommitHead | None]:
        """Fence the earlier coordinators of `running`. Return its new record, and its last head.

        As in `raise_generation`, a head update in flight is in the result or is never applied.
        After a timeout the term is incremented again, so no two coordinators get the same one.
        """
        while True:
            state = self._read_settled_state(aborted)
            check_coordinator(state, coordinator)
            if state.generation is None or state.generation.nonce != running.nonce:
                raise FencedError(f"the metadata store no longer has generation {running.number}")
            generation = replace(state.generation, term=state.generation.term + 1)
            compared = ("coordinator", "generation", "head")
            if self._try_transaction("adoption", state, compared, {"generation": generation}):
                return generation, state.head

    def fence_generation(
        self, coordinator: MemberRecord, aborted: threading.Event
    ) -> CommitHead | None:
        """Like `raise_generation`, but start no generation, and raise if the store is down."""
        while True:
            state = self.read_state()
            if aborted.is_set():
                raise AbortedError("the fence is no longer needed")
            check_coordinator(state, coordinator)
            if state.generation is None:
                return state.head
            puts = {"generation": replace(state.generation, nonce=secrets.token_hex(8))}
            if self._transact("fence", state, ("coordinator", "generation", "head"), puts):
                return state.head

    def publish_head(
        self,
        generation: GenerationRecord,
        previous_head: CommitHead | None,
        head: CommitHead,
        aborted: threading.Event,
    ) -> None:
        """The commit point. After AbortedError, the next `raise_generation` settles the outcome."""
        while True:
            state = self._read_settled_state(aborted)
            if state.head == head:
                return
            if state.generation != generation or state.head != previous_head:
                raise FencedError(
                    f"the metadata store no longer has generation {generation.number} and its head"
                )
            if self._try_transaction("head", state, ("generation", "head"), {"head": head}):
                return

    def discard_head(self, generation: GenerationRecord, aborted: threading.Event) -> None:
        """Delete the head of step 0 of a superseded run, unless `generation` is replaced."""
        while (state := self.check_generation(generation, aborted)).head:
            deletes = ("head", "reported_head", "exported_head")
            self._try_transaction("discard", state, ("generation", "head"), {}, deletes)

    def publish_record(
        self,
        generation: GenerationRecord,
        name: Literal["reported_head", "run_token", "run"],
        record: CommitHead | RunToken | RunRecord,
        aborted: threading.Event,
    ) -> None:
        """Store a record, unless `generation` has been replaced."""
        while True:
            state = self.check_generation(generation, aborted)
            if state.revisions.get(name) and getattr(state, name) == record:
                return
            if self._try_transaction(name, state, ("generation",), {name: record}):
                return

    def begin_publication(
        self, generation: GenerationRecord, head: CommitHead, aborted: threading.Event
    ) -> None:
        """Store `exported_head`, unless a stop request precedes it or `generation` is replaced."""
        while True:
            state = self.check_generation(generation, aborted)
            check_stop_request(state)
            if state.exported_head == head:
                return
            puts = {"exported_head": head}
            self._try_transaction("exported_head", state, ("generation", "stop"), puts)

    def check_generation(self, generation: GenerationRecord, aborted: threading.Event) -> JobState:
        """Return the current records, which must still have `generation`."""
        if (state := self._read_settled_state(aborted)).generation != generation:
            raise FencedError(f"the metadata store no longer has generation {generation.number}")
        return state

    def publish_outcome(self, coordinator: MemberRecord, outcome: Outcome) -> bool:
        """Make one attempt to end the run. Return whether `outcome` is known to be stored."""
        state = self.read_state()
        if state.outcome and state.outcome.nonce == outcome.nonce:
            return True
        check_coordinator(state, coordinator)
        # A stop request outlives the run, unless the job has finished.
        deletes = ("stop", "exported_head") if outcome.has_finished_training else ()
        puts: dict[str, object] = {"outcome": outcome.limit_size()}
        if state.generation and not outcome.has_finished_training:
            # This coordinator may have begun no generation, so its predecessor is not yet fenced.
            puts["generation"] = replace(state.generation, term=state.generation.term + 1)
        return self._try_transaction("outcome", state, ("coordinator", "generation"), puts, deletes)

    def _list_records(self, prefix: str, record_type: type[Record]) -> dict[Record, int]:
        return {
            msgspec.json.decode(entry.value, type=record_type): entry.revision
            for entry in self.store.list_prefix(prefix).values()
        }

    def _read_settled_state(self, aborted: threading.Event) -> JobState:
        while not aborted.is_set():
            try:
                return self.read_state()
            except MetadataUnavailableError:
                self.retry_time = time.monotonic()
                aborted.wait(RETRY_SECONDS)
        raise AbortedError("the generation ended while it waited for the metadata store")

    def _try_transaction(
        self,
        operation: str,
        state: JobState,
        compared: tuple[str, ...],
        puts: Mapping[str, object],
        deletes: tuple[str, ...] = (),
    ) -> bool:
        """Like `_transact`, but return False for an unknown outcome: the caller reads again."""
        try:
            return self._transact(operation, state, compared, puts, deletes)
        except MetadataUnavailableError:
            self.retry_time = time.monotonic()
            time.sleep(RETRY_SECONDS)
            return False

    def _transact(
        self,
        operation: str,
        state: JobState,
        compared: tuple[str, ...],
        puts: Mapping[str, object],
        deletes: tuple[str, ...] = (),
        lease: int | None = None,
    ) -> bool:
        reach_fault_point("metadata.before_write", operation=operation)
        if generation := puts.get("generation"):
            proposed = [each for each in self.proposed_generations if each != generation]
            self.proposed_generations = (*proposed, generation)[-MAX_PROPOSED_GENERATION_COUNT:]
        names = [name for name in ENDING_RECORD_NAMES if name in puts or name in deletes]
        compared = (*compared, *names)
        if nonces := [state.nonces[name] for name in names if name in state.nonces]:
            compared = (*compared, "superseded")
            superseded_nonces = (*state.superseded_nonces, *nonces)
            puts = {**puts, "superseded": superseded_nonces[-MAX_SUPERSEDED_COUNT:]}
        try:
            is_applied = self.store.transact(
                {self.state_prefix + name: state.revisions[name] for name in compared},
                {
                    self.state_prefix + name: msgspec.json.encode(value)
                    for name, value in puts.items()
                },
                [self.state_prefix + name for name in deletes],
                lease,
            )
        except MetadataUnavailableError as error:
            previous, now = self.get_write_failure(), time.monotonic()
            first_time = previous.first_time if previous else now
            self._write_failure = WriteFailure(str(error), first_time, now)
            raise
        self._write_failure = None
        reach_fault_point("metadata.after_write", operation=operation)
        return is_applied


def list_agent_addresses(agents: Iterable[MemberRecord], state: JobState) -> dict[str, str]:
    """Return, by address, the names of the recorded `agents` and of the members that may run.

    A member that has never reached the store has no record.
    """
    addresses = state.generation.member_addresses if state.generation and not state.outcome else ()
    return {each: each for each in addresses} | {agent.address: agent.name for agent in agents}


def check_stop_request(state: JobState) -> None:
    if state.is_stop_requested:
        raise AbortedError("a stop was requested")


def check_unpublished(state: JobState) -> None:
    if state.is_publishing and (head := state.head):
        raise ShardembedError(
            f"The job cannot be stopped, because it has begun to publish its model "
            f"{head.model_digest} of step {head.step}. Its agents complete that, also after a "
            "restart. `shardembed rollback` then withdraws the model."
        )


def check_coordinator(state: JobState, member: MemberRecord) -> None:
    if state.coordinator != member:
        raise FencedError(f"{member.name} is no longer the coordinator")
