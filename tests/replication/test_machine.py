"""The order of the state machine's commands, with disks as dictionaries."""

import copy
import dataclasses

import msgspec
import pytest

from shardembed.checkpoint.assignment import group_pieces
from shardembed.checkpoint.format.records import CommitHead, Inventory, Piece, StoredFile
from shardembed.checkpoint.redundancy.piece_copier import CopyResult
from shardembed.config.run_record import RunRecord
from shardembed.replication import commands, events
from shardembed.replication.decommission import is_host_removable
from shardembed.replication.machine import apply_event
from shardembed.replication.peer_copies import PeerCopies, PeerCopyResult
from shardembed.replication.state import ReplicationState


def build_head(sequence):
    """Its only file has a full copy on "a", and stripes on "b" to "d" of which two suffice."""
    pieces = tuple(Piece(f"0123abcd-c{sequence:06}-g1-file.{each}", each) for each in "abcd")
    return CommitHead(
        job_id="job",
        sequence=sequence,
        generation=1,
        step=sequence,
        sample_count=0,
        model_digest="",
        time=0.0,
        manifest=StoredFile(1000, 0, 2, pieces),
        run_id="run",
        ancestry=(("nonce", sequence),),
    )


HEAD, NEXT_HEAD = build_head(0), build_head(1)
GENERATION = events.GenerationStatus(1, frozenset("abcd"))


class Machine:
    """Answers inventories and manifests at once. Copies and fences wait for the test."""

    def __init__(self):
        self.state, self.now, self.cluster = ReplicationState(), 0.0, events.ClusterObserved()
        self.disks, self.heads = group_pieces([HEAD.manifest]), dict.fromkeys("abcd", HEAD)
        self.running, self.commands, self.unreachable = {}, [], ""

    def apply(self, event):
        previous, expected = self.state, copy.deepcopy(self.state)
        self.state, results = apply_event(previous, event, self.now)
        assert previous == expected
        self.commands += results
        for command in results:
            match command:
                case commands.FetchInventory(request_id, address) if address in self.unreachable:
                    self.apply(events.InventoryReceived(request_id, address, None, "no reply"))
                case commands.FetchInventory(request_id, address):
                    self.apply(
                        events.InventoryReceived(request_id, address, self.list_disk(address))
                    )
                case commands.ReadManifest(head):
                    self.apply(events.ManifestRead(head, (head.manifest,)))
                case commands.CopyPieces(_, address):
                    self.running[address] = command
                case commands.StopCopies(address):
                    del self.running[address]

    def list_disk(self, address):
        return Inventory(
            address=address,
            instance_id=address,
            generation=1,
            head=self.heads.get(address),
            files=dict(self.disks[address]),
            corrupt_files=frozenset(),
            run=RunRecord(run_id="run") if address in "abcd" else None,
        )

    def observe_cluster(self, leaving, remaining, **fields):
        hosts = tuple(events.HostStatus(a, a, a in leaving) for a in sorted(leaving + remaining))
        self.cluster = dataclasses.replace(self.cluster, hosts=hosts, head=HEAD, **fields)
        self.apply(self.cluster)

    def write_next_commit(self):
        for address, sizes in group_pieces([NEXT_HEAD.manifest]).items():
            self.disks[address] |= sizes
        return dataclasses.replace(GENERATION, pending_head=NEXT_HEAD)

    def finish_request(self, address):
        command = self.running.pop(address)
        self.disks[address] |= {each.name: each.size for each in command.request.copies}
        self.heads[address] = command.request.head or self.heads.get(address)
        self.apply(events.CopyFinished(command.request_id, address, CopyResult()))

    def finish_requests(self):
        while self.running:
            self.finish_request(min(self.running))

    def fence_generation(self, head=HEAD, error_message=None):
        self.apply(events.DecommissionRequested())
        request_id = self.list_commands(commands.FenceGeneration)[-1].request_id
        self.apply(events.GenerationFenced(request_id, head, error_message))

    def list_commands(self, command_type):
        return [command for command in self.commands if isinstance(command, command_type)]

    def list_copied_names(self):
        return [c.name for e in self.list_commands(commands.CopyPieces) for c in e.request.copies]


def test_commit_without_leaving_hosts_is_published_once_without_a_request():
    machine = Machine()
    for _ in range(2):
        machine.observe_cluster("", "abcd", generation=machine.write_next_commit())
    assert machine.commands == [commands.PublishHead(NEXT_HEAD)]


def test_commit_is_suspended_until_one_stripe_makes_the_stored_commit_readable():
    machine = Machine()
    machine.observe_cluster("abc", "d", generation=GENERATION)
    machine.now = 20
    machine.observe_cluster("abc", "d")
    assert machine.state.is_commit_suspended
    machine.finish_requests()
    assert not machine.state.is_commit_suspended
    assert machine.list_copied_names() in [[piece.name] for piece in HEAD.manifest.pieces[1:3]]


def test_pending_head_follows_the_copies_of_both_commits():
    machine = Machine()
    machine.observe_cluster("abc", "d", generation=machine.write_next_commit())
    for sequence in (0, 1):
        assert not machine.list_commands(commands.PublishHead)
        assert machine.running["d"].request.sequence == sequence
        machine.finish_request("d")
    assert machine.list_commands(commands.PublishHead) == [commands.PublishHead(NEXT_HEAD)]
    assert machine.heads["d"] == HEAD and not is_host_removable(machine.state, "a")


def test_pending_head_needs_no_copy_if_all_hosts_are_leaving():
    machine = Machine()
    machine.observe_cluster("abcd", "", generation=machine.write_next_commit())
    assert machine.commands == [commands.PublishHead(NEXT_HEAD)]
    assert not machine.state.is_commit_suspended


def test_pending_head_is_withheld_although_the_leaving_members_have_disappeared():
    machine = Machine()
    machine.observe_cluster("abc", "d", generation=GENERATION)
    machine.finish_requests()
    for machine.now in range(5):
        machine.observe_cluster("", "d", generation=machine.write_next_commit())
        machine.finish_requests()
    assert machine.state.pending_error and not machine.list_commands(commands.PublishHead)


def test_hosts_are_removable_only_after_the_checksums_and_while_the_receiver_remains():
    machine = Machine()
    machine.observe_cluster("abc", "d")
    machine.fence_generation()
    machine.finish_request("d")
    assert machine.running["d"].request.checks and not is_host_removable(machine.state, "a")
    machine.finish_requests()
    assert [is_host_removable(machine.state, each) for each in "abcd"] == [True] * 3 + [False]
    machine.observe_cluster("abc", "")
    assert not is_host_removable(machine.state, "a")


def test_another_signal_cancels_no_urgent_copy():
    machine = Machine()
    machine.observe_cluster("abcd", "ef")
    machine.fence_generation()
    request = machine.running["e"]
    assert request.request.copies
    machine.observe_cluster("abcdf", "e")
    assert machine.running["e"] == request
    machine.finish_request("e")
    assert is_host_removable(machine.state, "f")


def test_failed_fence_copies_the_proposed_head_too_and_removes_no_host():
    machine = Machine()
    machine.write_next_commit()
    machine.observe_cluster("abc", "d", proposed_head=NEXT_HEAD)
    machine.fence_generation(None, "etcd is down")
    machine.finish_requests()
    assert [name.split("-")[1] for name in machine.list_copied_names()] == ["c000000", "c000001"]
    assert machine.state.decommission.error_message == "etcd is down"
    assert not is_host_removable(machine.state, "a")


def test_agent_without_a_coordinator_copies_the_next_commit_too_and_removes_no_host():
    machine = Machine()
    machine.write_next_commit()
    machine.observe_cluster("abc", "d", is_coordinator=False)
    machine.apply(events.DecommissionRequested())
    machine.finish_requests()
    assert machine.disks["d"].keys() >= {piece.name for piece in NEXT_HEAD.manifest.pieces}
    attempt = machine.state.decommission
    assert not (attempt.is_running or attempt.error_message)
    assert not is_host_removable(machine.state, "a")
    assert not machine.list_commands(commands.FenceGeneration)


def test_receiver_without_copies_repeats_the_overdue_ones_of_another():
    machine = Machine()
    machine.observe_cluster("abcd", "ef", transfer_seconds=1)
    assert machine.running["e"].request.copies and not machine.running["f"].request.copies
    machine.finish_request("f")
    for machine.now in (2, 4):
        assert "f" not in machine.running
        machine.observe_cluster("abcd", "ef")
    machine.finish_request("f")
    assert machine.state.is_restorable


@pytest.mark.parametrize("failed_call", ["inventory", "copy"])
def test_repair_of_a_commit_continues_after_a_failed_call(failed_call):
    machine = Machine()
    file = StoredFile(1000, 0, 1, tuple(Piece(f"{HEAD.manifest.name}.{a}", a) for a in "abc"))
    for address, sizes in group_pieces([file]).items():
        machine.disks[address] |= sizes
    generation = events.GenerationStatus(1, frozenset("abd"), is_redundant=False)
    machine.observe_cluster("", "abd", generation=generation)
    machine.unreachable = "d" if failed_call == "inventory" else ""
    machine.apply(events.RepairRequested(1, HEAD, (file,), tuple("abd")))
    if failed_call == "copy":
        request_id = machine.running.pop("d").request_id
        machine.apply(events.CopyFinished(request_id, "d", CopyResult(error_message="no reply")))
    machine.unreachable, machine.now = "", 1
    machine.observe_cluster("", "abd")
    machine.finish_requests()
    (repair,) = machine.list_commands(commands.CompleteRepair)
    assert group_pieces(repair.files).keys() == set("abd")


def test_pending_head_is_withheld_if_only_the_replies_of_the_receiver_are_lost():
    machine = Machine()
    machine.disks["d"] |= machine.disks["a"]
    for machine.now in range(5):
        machine.observe_cluster("abc", "d", generation=machine.write_next_commit())
        while request := machine.running.pop("d", None):
            result = CopyResult(error_message="no reply")
            machine.apply(events.CopyFinished(request.request_id, "d", result))
    assert machine.state.pending_error and not machine.list_commands(commands.PublishHead)


def test_run_of_the_agents_is_protected_if_etcd_is_empty_and_a_longer_run_is_leaving():
    machine = Machine()
    machine.heads["x"] = msgspec.structs.replace(
        build_head(50), run_id="other", ancestry=(("other", 50),)
    )
    hosts = tuple(events.HostStatus(a, a, a != "e") for a in "abcdex")
    machine.apply(events.ClusterObserved(hosts))
    machine.finish_requests()
    assert machine.heads["e"] == HEAD and HEAD.manifest.name in machine.disks["e"]


def test_receiver_that_has_failed_is_tried_again_when_the_disk_of_another_blocks():
    machine = Machine()
    machine.observe_cluster("abcd", "ef")
    request_id = machine.running.pop("e").request_id
    machine.apply(events.CopyFinished(request_id, "e", CopyResult(error_message="ENOSPC")))
    machine.finish_request("f")
    machine.finish_request("e")
    assert machine.running["f"].request.copies
    hosts = (*machine.cluster.hosts[:-1], events.HostStatus("f", "f", is_disk_blocked=True))
    machine.apply(dataclasses.replace(machine.cluster, hosts=hosts))
    machine.finish_request("e")
    assert machine.state.is_restorable


def test_pending_head_is_withheld_if_a_full_disk_lacks_only_the_stored_head():
    machine = Machine()
    machine.disks["d"] |= machine.disks["a"]
    del machine.heads["d"]
    for machine.now in range(5):
        machine.observe_cluster("abc", "d", generation=machine.write_next_commit())
        if (command := machine.running.get("d")) and command.request.head:
            del machine.running["d"]
            result = CopyResult(error_message="ENOSPC")
            machine.apply(events.CopyFinished(command.request_id, "d", result))
        machine.finish_requests()
    assert machine.state.pending_error and not machine.list_commands(commands.PublishHead)


def test_head_waits_for_the_copies_to_agents_of_another_coordinator():
    machine, peer_copies = Machine(), PeerCopies()

    def observe_cluster(generation):
        hosts = tuple(events.HostStatus(each, each, is_leaving=True) for each in "abcd")
        event = events.ClusterObserved(hosts, HEAD, generation=generation)
        machine.apply(peer_copies.annotate_event(event, machine.state))

    observe_cluster(GENERATION)
    assert machine.state.is_commit_suspended
    peer_copies.result = PeerCopyResult(peer_copies.request, "complete")
    observe_cluster(GENERATION)
    assert not machine.state.is_commit_suspended
    observe_cluster(generation := machine.write_next_commit())
    for phase in ("pending", "failed", "complete"):
        assert peer_copies.delays_exit and not machine.list_commands(commands.PublishHead)
        peer_copies.result = PeerCopyResult(peer_copies.request, phase)
        observe_cluster(generation)
    assert machine.list_commands(commands.PublishHead) == [commands.PublishHead(NEXT_HEAD)]


@pytest.mark.parametrize(
    ("fence_error", "generation_number", "is_deleted"),
    [(None, 1, True), ("etcd is down", 1, False), (None, 0, False)],
)
def test_full_receiver_deletes_the_pieces_of_a_fenced_commit(
    fence_error, generation_number, is_deleted
):
    """A generation with a higher number than the fence knew may be that of a later coordinator."""
    machine = Machine()
    machine.write_next_commit()
    machine.observe_cluster("abc", "d", generation_number=generation_number)
    machine.fence_generation(error_message=fence_error)
    result = CopyResult(error_message="No space left on device")
    machine.apply(events.CopyFinished(machine.running.pop("d").request_id, "d", result))
    machine.finish_requests()
    machine.fence_generation(error_message=fence_error)
    expected = [NEXT_HEAD.manifest.pieces[3].name] * is_deleted
    assert machine.running["d"].request.abandoned_names == expected
