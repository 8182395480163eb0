"""The restore and commits of one generation. Mirrors `GenerationDriver` and `CommitCoordinator`.

The selection of the head, the placement of pieces and the choice of repairs are the product's.
"""

import copy
from types import SimpleNamespace

from msgspec import Struct
from msgspec.structs import replace

from shardembed.checkpoint.assignment import build_piece_index, group_pieces
from shardembed.checkpoint.degraded_files import DegradedFiles
from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.format.ancestry import build_run_record, extend_ancestry
from shardembed.checkpoint.format.names import FileName, get_job_tag
from shardembed.checkpoint.format.records import (
    CommitHead,
    Piece,
    Segment,
    StoredFile,
    get_next_sequence,
)
from shardembed.checkpoint.redundancy.locations import Locations
from shardembed.checkpoint.redundancy.remote import WRITE_TIMEOUT_SECONDS
from shardembed.checkpoint.redundancy.retention import get_proven_sequence
from shardembed.checkpoint.redundancy.stripes import get_piece_size
from shardembed.cluster.coordinator.generation.run_selection import check_adoptable, select_run
from shardembed.errors import InvalidJobError, PeerError, RecoverableError
from shardembed.redundancy.groups import assign_groups
from shardembed.redundancy.regrouping import update_groups
from shardembed.replication.events import RepairRequested
from tests.replication.simulator.agents import parse_file_name
from tests.replication.simulator.event_loop import Future
from tests.replication.simulator.network import BYTES_PER_SECOND, LATENCY_SECONDS, POLL_SECONDS

JOB_ID = "job"
COMMIT_INTERVAL_SECONDS = 30
SPARE_TIMEOUT_SECONDS = 3
MANIFEST_BYTES = 2000
MAX_KEPT_SEGMENT_COUNT = 2
LOCATIONS = Locations("", None, None, None)


class Manifest(Struct):
    segments: tuple
    plan: SimpleNamespace
    redundancy_groups: tuple = ()
    listing_file: None = None


class RepairNeeded(Exception):
    """Interrupts `repair_segments` where it would block. It is called again with the result."""


def build_head(manifest_file, sequence, generation, step, **fields):
    return CommitHead(
        job_id=JOB_ID,
        sequence=sequence,
        generation=generation,
        step=step,
        sample_count=0,
        model_digest="",
        time=0.0,
        manifest=manifest_file,
        **fields,
    )


def build_file(sequence, generation, label, group, byte_count, is_striped, locations=LOCATIONS):
    name = str(FileName(get_job_tag(JOB_ID), sequence, generation, label))
    addresses, stripe_count = locations.choose_placement(group, is_striped)
    pieces = tuple([Piece(f"{name}.{index}", address) for index, address in enumerate(addresses)])
    return StoredFile(byte_count, 0, stripe_count, pieces, "cauchy")


class MemberState:
    """What the members keep if their coordinator is lost. `driver` is the latest `Generation`."""

    def __init__(self, driver):
        self.driver, self.record, self.is_aborted = driver, None, False
        self.was_redundant = False  # When training began.
        self.parts, self.writes = {}, []  # Tasks. The first are by sequence.

    def abort_tasks(self):
        self.is_aborted = True
        for task in [*self.parts.values(), *self.writes]:
            task.set_result()


class Generation:
    def __init__(self, cluster, coordinator, key, members, spares, is_repair_urgent):
        self._cluster, self._coordinator, self._loop = cluster, coordinator, cluster.loop
        self.key, self.members = key, {agent.address: agent for agent in members}
        self.agent_ids = tuple(agent.agent_id for agent in members)
        self.phase, self.is_redundant, self.error = "planning", False, None
        self.number, self._url = -1, cluster.url
        self.head = self.pending_head = self.confirmed_head = None
        self.stop_time = self.store_call_time = None
        self.publication, self.commit_request = Future(), Future()
        self._inventories = dict.fromkeys(agent.address for agent in [*members, *spares])
        self._manifest, self._repaired_files = Manifest((), None), None
        self.member_state, self.is_adopting, self.start_time = (
            MemberState(self),
            False,
            self._loop.now,
        )
        self.task = self._loop.start_task(self._run_driver(self._begin_training(is_repair_urgent)))

    def start_adoption(self, coordinator, key, spares):
        """Return the driver of `coordinator`. This one may still be running."""
        driver = copy.copy(self)
        driver._coordinator, driver.key, driver.start_time = coordinator, key, self._loop.now
        driver.is_adopting, driver.is_redundant, driver.error = True, False, None
        driver.head = driver.pending_head = driver.store_call_time = None
        driver._inventories = dict.fromkeys([*self.members, *(each.address for each in spares)])
        self.member_state.driver = driver
        driver.task = self._loop.start_task(driver._run_driver(driver._adopt_training()))
        return driver

    def request_stop(self):
        if self.stop_time is None:
            self.stop_time = self._loop.now
            self._loop.call_later(LATENCY_SECONDS, self.commit_request.set_result)

    def abort_tasks(self):
        self.task.set_result()
        if self.member_state.driver is self:
            self.member_state.abort_tasks()

    def _run_driver(self, preparation):
        """`preparation` returns whether a commit is due at once."""
        try:
            is_due, is_last = (yield from preparation), False
            while not is_last:
                self.commit_request = Future()
                if not (is_due or self.stop_time is not None or self._cluster.is_commit_due):
                    self._loop.call_later(COMMIT_INTERVAL_SECONDS, self.commit_request.set_result)
                    yield self.commit_request
                is_due, is_last = False, self.stop_time is not None
                yield from self._make_commit()
        except (RecoverableError, CommitUnavailableError, InvalidJobError, OSError) as error:
            self.error = error.with_traceback(None)
        self._coordinator.request_pass()

    def _begin_training(self, is_repair_urgent):
        yield from self._select_head()
        yield from self._restore_head()
        self.phase, self._cluster.member_state = "training", self.member_state
        self.member_state.record, self.member_state.was_redundant = self._record, self.is_redundant
        self._coordinator.request_pass()
        self._cluster.reach_fault_point("generation")
        is_due = is_repair_urgent or self.head is None or (self._url and not self.is_redundant)
        if not (is_due or self.is_redundant):
            yield from self._run_repair(self._degraded_files.repair_kept_segments, self._manifest)
        return is_due

    def _adopt_training(self):
        """Mirrors `AdoptingDriver`."""
        cluster, store = self._cluster, self._cluster.store
        yield from self._wait_for_route()
        yield from store.wait_for_reply()
        self._nonce = len(store.backups)
        self._record, head = store.adopt_generation(self.member_state.record)
        self.member_state.record, self.head = self._record, head
        cluster.reach_fault_point("adoption")
        replies = yield from self._call_agents(lambda agent: agent.get_inventory())
        yield from self._put_records()
        selection = select_run(
            store.state, [*replies.values()], cluster.get_url_head(), "url", False
        )
        for address in selection.refusals:
            self._loop.call_later(0, cluster.refuse_agent, replies[address].instance_id)
        self._inventories = {
            each.address: each for each in selection.inventories if each.generation == self.number
        }
        check_adoptable(selection, head, self.number)
        if self.members.keys() - self._inventories.keys():
            raise PeerError("a member is in another generation")
        self._read_manifest()
        if head and head.generation == self.number:
            replies = yield from self._call_agents(lambda agent: agent.handle_head(head))
            yield from self._confirm_head(replies, is_first=False)
        else:
            self.is_redundant = self.member_state.was_redundant
        self.is_adopting = False
        self._coordinator.request_pass()
        cluster.reach_fault_point("adopted")
        return True

    def _select_head(self):
        cluster, store = self._cluster, self._cluster.store
        yield from self._wait_for_route()
        yield from store.wait_for_reply()
        self._record = store.raise_generation()
        self.head, self._coordinator.proposed_head = store.state.head, None
        replies = yield from self._call_agents(lambda agent: agent.get_inventory())
        yield from self._put_records()
        if store.state.generation != self._record:
            raise PeerError("the generation is fenced")
        inventories = list(replies.values())
        selection = select_run(store.state, inventories, cluster.get_url_head(), "url", False)
        known_heads = [store.state.head, *(each.head for each in inventories)]
        known_heads += [cluster.get_url_head()] if self._url else []
        cluster.oracle.check_selection(selection.head, known_heads, len(self.members))
        for address in selection.refusals:
            self._loop.call_later(0, cluster.refuse_agent, replies[address].instance_id)
        if selection.refusals.keys() & self.members:
            raise PeerError("a member has the commits of another run")
        locations = [*inventories, *([self._url.get_inventory()] if self._url else [])]
        self._record = store.raise_generation(0, 1 + max(each.generation for each in locations))
        self.number, self._nonce = self._record
        self._run, self._inventories = selection.run, {i.address: i for i in selection.inventories}
        yield from self._put_records(run=self._run)
        if selection.head != self.head:
            yield from self._publish_head(selection.head)

    def _read_manifest(self):
        head, inventories, addresses = self.head, self._inventories, list(self.members)
        domains = {a: i.failure_domain for a, i in inventories.items() if i.failure_domain}
        self._corrupt_names = set().union(*(each.corrupt_files for each in inventories.values()))
        previous = self._cluster.manifests.get(head, self._manifest).redundancy_groups
        self._groups = tuple(update_groups(addresses, domains, previous))
        self._host_groups = assign_groups(self._groups)
        self._degraded_files = DegradedFiles(
            self._coordinator.checkpointer,
            addresses,
            domains,
            self._corrupt_names,
            self._get_repaired_files,
            self._groups,
        )
        names = {name for each in inventories.values() for name in each.files}
        if get_proven_sequence(map(parse_file_name, names)) >= get_next_sequence(head):
            raise CommitUnavailableError("the files show a later commit")
        if head:
            index = build_piece_index(
                inventories.values(), self._url.disk.files if self._url else {}
            )
            self._manifest = index.locate_segments(self._cluster.manifests[head])
            self._manifest_file = index.locate_file(head.manifest)
            if not all(map(self._coordinator.agent.read_file, self._list_files())):
                raise CommitUnavailableError(f"step {head.step} cannot be restored")

    def _restore_head(self):
        head, inventories, (number, _) = self.head, dict(self._inventories), self._record
        self._read_manifest()
        if head:
            self._manifest = self._degraded_files.drop_surplus_copies(self._manifest)
        replies = yield from self._call_agents(
            lambda agent: agent.handle_start(inventories[agent.address].instance_id, number, head)
        )
        if head:
            yield from self._confirm_head(replies, is_first=True)
            yield self._cluster.generator.random()

    def _make_commit(self):
        cluster, generator, parent = self._cluster, self._cluster.generator, self.head
        sequence, number, nonce = get_next_sequence(parent), self.number, self._nonce
        cluster.reach_fault_point("commit")
        segments = yield from self._collect_segments(sequence)
        address = self._coordinator.agent.address
        group = self._host_groups.get(address) or self._host_groups[next(iter(self.members))]
        label = f"manifest-{nonce}"
        file = build_file(sequence, number, label, group, MANIFEST_BYTES, False, cluster.locations)
        yield LATENCY_SECONDS
        for index in range(len(file.pieces)):
            yield from self._write_piece(file, index)
        step = (parent.step if parent else 0) + generator.randint(1, 10)
        head = build_head(file, sequence, number, step, commit_url=self._url and "url")
        if parent or not cluster.schedule.has_legacy_heads:
            ancestry = extend_ancestry(parent, f"nonce-{nonce}")
            head = replace(head, run_id=self._run.run_id, ancestry=ancestry)
        else:  # The upgrade converts the head in etcd.
            self._run = cluster.run = build_run_record(head)
            cluster.store.put_records(run=self._run)
        manifest = Manifest(
            tuple(segments), SimpleNamespace(host_count=len(self.members)), self._groups
        )
        cluster.record_commit(head, parent, manifest, self.members.values())
        self.pending_head, self.publication = head, Future()
        self._coordinator.request_pass()
        yield self.publication
        yield from self._publish_head(head)
        self._manifest, self._manifest_file = manifest, file
        replies = yield from self._call_agents(lambda agent: agent.handle_head(head))
        yield from self._confirm_head(replies, is_first=False)

    def _collect_segments(self, sequence):
        """Return those of the next commit, which the members may have begun for another driver."""
        parts = self.member_state.parts
        if sequence not in parts:
            parts[sequence] = self._loop.start_task(self._write_segments(sequence))
        if not isinstance(result := (yield parts[sequence]), tuple):
            raise result or PeerError("the members have aborted the generation")
        kept_names, new = result
        kept = [each for each in self._manifest.segments if each.name in kept_names]
        self._corrupt_names.update(*(a.collect_corruption() for a in self.members.values()))
        is_first = self.head and self.head.generation != self.number
        if self.head and (self._corrupt_names or not self.is_redundant or is_first):
            kept = yield from self._run_repair(self._degraded_files.repair_segments, kept)
        return kept + new

    def _write_segments(self, sequence):
        """Return an error, or the kept names and the new segments, which replace a random part."""
        generator, number, nonce = self._cluster.generator, self.number, self._nonce
        kept = [each for each in self._manifest.segments if generator.random() < 0.7]
        if kept and not self.is_redundant:
            rewritten = self._degraded_files.select_rewritten_segments(self._manifest, self.head)
            kept = [segment for segment in kept if segment.name not in rewritten]
        kept, new = kept[:MAX_KEPT_SEGMENT_COUNT], []
        writer_count = min(len(self.members), generator.randint(1, 2))
        for address in generator.sample(list(self.members), writer_count):
            size = int(BYTES_PER_SECOND * generator.uniform(0.1, 2))
            label, group = f"rows-{nonce}-{len(new)}", self._host_groups[address]
            file = build_file(sequence, number, label, group, size, True, self._cluster.locations)
            new.append(Segment(file, sequence, number, 0, 0, 0, size, generator.randint(1, size)))
        writes = [self._loop.start_task(self._write_file(each.file)) for each in new]
        self.member_state.writes = writes
        for write in writes:
            if error := (yield write):
                return error
        return {each.name for each in kept}, new

    def _run_repair(self, repair, subject):
        try:
            self._repaired_files = None
            return repair(subject, self.head)
        except RepairNeeded as needed:
            self._repaired_files = yield self._coordinator.executor.request_repair(*needed.args)
            return repair(subject, self.head)

    def _get_repaired_files(self, head, files, corrupt_names):
        if self._repaired_files is None:
            arguments = (head, files, tuple(self.members), corrupt_names, self._groups)
            raise RepairNeeded(RepairRequested(self.key, *arguments))
        return self._repaired_files

    def _write_file(self, file):
        """Return the error, if any. A suspended commit writes its full copy, but no stripe."""
        writer = self.members[file.pieces[0].address]
        try:
            for index, piece in enumerate(file.pieces):
                transfer = self._cluster.network.transfer_bytes(
                    writer,
                    self.members.get(piece.address, self._url),
                    get_piece_size(file, index) if index else 0,
                    is_suspended=self._is_commit_suspended,
                )
                if not (yield from transfer):
                    return PeerError(f"cannot send {piece.name}")
                yield from self._write_piece(file, index)
        except OSError as error:
            return error

    def _is_commit_suspended(self):
        driver = self.member_state.driver
        return not driver.task.is_done and driver._coordinator.executor.state.is_commit_suspended

    def _write_piece(self, file, index):
        agent = self.members.get(file.pieces[index].address, self._url)
        yield from agent.wait_for_disk(WRITE_TIMEOUT_SECONDS)
        agent.disk.write_file(file.pieces[index].name, get_piece_size(file, index))

    def _publish_head(self, head):
        self._coordinator.proposed_head = head
        self._cluster.reach_fault_point("publication")
        yield from self._put_records(previous_head=self.head, head=head)
        self.head, self.pending_head = head, None

    def _put_records(self, **records):
        self.store_call_time = self._loop.now
        yield from self._wait_for_route()
        if not (yield self._cluster.store.start_transaction(self._record, **records)):
            raise PeerError("the generation is fenced")
        self.store_call_time = None

    def _wait_for_route(self):
        while not self._cluster.has_store_route(self._coordinator.agent):
            yield POLL_SECONDS

    def _list_files(self):
        return [self._manifest_file, *(segment.file for segment in self._manifest.segments)]

    def _confirm_head(self, replies, is_first):
        head, files, inventories = self.head, self._list_files(), dict(self._inventories)
        stored_count = sum(replies[address] for address in self.members)
        if not self._url and stored_count <= self._degraded_files.policy.loss_count:
            raise OSError("cannot write the head")
        is_stored = not (self._url and any(map(self._degraded_files.is_degraded, files)))
        if is_stored:
            if self._url:
                self._url.disk.write_head(head)
            self._cluster.reach_fault_point("confirmation")
            yield from self._put_records(reported_head=head)
            self._cluster.reach_fault_point("report")
        referenced = group_pieces(files)
        names = {piece.name for file in files for piece in file.pieces}
        self._corrupt_names &= names
        degraded = list(filter(self._degraded_files.is_degraded, files))
        allows_deletion = not any(piece.is_missing for file in degraded for piece in file.pieces)

        def send_view(agent):
            obsolete = inventories[agent.address].files.keys() - names if is_first else set()
            own_names = referenced[agent.address].keys()
            return agent.handle_view(self._record[0], head, own_names, allows_deletion, obsolete)

        if self._url and is_stored:
            self._url.delete_unreferenced_files(head, referenced[self._url.address].keys())
        yield from self._call_agents(send_view)
        self.confirmed_head, self.is_redundant = head, not degraded
        self._coordinator.request_pass()

    def _call_agents(self, handler):
        """Return the replies by address. A spare that fails is omitted from then on."""
        calls, replies = {}, {}
        for address in self._inventories:
            timeout = WRITE_TIMEOUT_SECONDS if address in self.members else SPARE_TIMEOUT_SECONDS
            calls[address] = self._cluster.network.start_call(address, handler, timeout)
        for address, call in calls.items():
            if not isinstance(reply := (yield call), PeerError):
                replies[address] = reply
            elif address in self.members:
                raise reply
            else:
                del self._inventories[address]
        yield from self._coordinator.agent.wait_for_recovery("pause")
        return replies
