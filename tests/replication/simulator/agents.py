"""Disks and agents. Mirrors `HostCheckpointer`, `PieceCopier` and `FileMaintainer`."""

import errno
import functools
import math
from types import SimpleNamespace

from shardembed.checkpoint.directory import DurableFile
from shardembed.checkpoint.format import ancestry, names
from shardembed.checkpoint.format.records import Inventory, get_next_sequence
from shardembed.checkpoint.redundancy import piece_copier
from shardembed.checkpoint.redundancy.piece_copier import STALL_SECONDS, CopyResult
from shardembed.checkpoint.redundancy.retention import get_head_name
from shardembed.errors import PeerError
from shardembed.replication.runs import KnownRun
from tests.replication.simulator.event_loop import Future
from tests.replication.simulator.network import (
    BYTES_PER_SECOND,
    POLL_SECONDS,
    SLOW_BYTES_PER_SECOND,
)
from tests.replication.simulator.oracle import is_file_readable

HEAD_BYTES = 500
DISK_BYTES_PER_SECOND = 10 * BYTES_PER_SECOND

parse_file_name = functools.lru_cache(2**14)(names.parse_file_name)


class Disk:
    def __init__(self, address, rack):
        self.address, self.rack = address, rack
        self.files, self.heads, self.corruption_times = {}, {}, {}  # By file name.
        self.logged_step = -1
        self.loss_time = math.inf  # A lost disk keeps its `files`, for the oracle.
        self.is_released = False
        self.store_route_time = 0.0  # Until then, the host cannot reach etcd.
        self.has_snapshots = False  # Whether local snapshots have all the remaining space.

    def delete_snapshots(self):
        had_snapshots, self.has_snapshots = self.has_snapshots, False
        return had_snapshots

    def check_space(self):
        """What a write does about local snapshots is the product's decision."""

        def write_block():
            if self.has_snapshots:
                raise OSError(errno.ENOSPC, "local snapshots have the remaining space")

        DurableFile._retry_if_full(
            SimpleNamespace(_release_space=self.delete_snapshots), write_block
        )

    def get_head(self):
        return ancestry.select_latest_head(self.heads.values())

    def write_file(self, name, size, head=None):
        self.files[name] = size
        self.corruption_times.pop(name, None)
        if head:
            self.heads[name] = head

    def write_head(self, head):
        self.write_file(get_head_name(head), HEAD_BYTES, head)


class Agent:
    """One process. A restart creates another agent with the same `disk`."""

    def __init__(self, cluster, agent_id, disk):
        self._cluster, self._loop = cluster, cluster.loop
        self.agent_id, self.disk, self.address = agent_id, disk, disk.address
        self.is_running = self.needs_release = True
        self.signal_time, self.keeps_disk, self.is_disk_expendable = None, True, False
        self.last_coordinator = None  # When it lost its route to etcd.
        self.silence_time = self.block_time = 0.0
        self.fault_end_times = {}
        self.send_count, self.sources = 0, []  # Of its running transfers.
        self.run = self.confirmed_head = None
        self._reported_step = -1  # Of `run`, from the coordinator.
        self.corrupt_names, self._referenced_names, self._deletions = set(), set(), []
        self._generation = self._view_sequence = self._retained_sequence = -1
        self.deletion_end_time, self._request_counts = 0.0, [0, 0]  # By `is_from_peer`.
        self._partial_pieces = {}  # By copy: the received bytes, and when they are discarded.

    @property
    def is_leaving(self):
        return self.signal_time is not None

    @property
    def is_reachable(self):
        return self.is_running and not self.has_fault("pause")

    def has_fault(self, name):
        return name in self.fault_end_times and self._loop.now < self.fault_end_times[name]

    def wait_for_recovery(self, name, timeout=math.inf):
        """Return whether the fault has ended within `timeout`."""
        deadline = self._loop.now + timeout
        while self.is_running and self.has_fault(name) and self._loop.now < deadline:
            yield POLL_SECONDS
        return not self.has_fault(name)

    def get_inbound_rate(self):
        return SLOW_BYTES_PER_SECOND if self.has_fault("slow_link") else BYTES_PER_SECOND

    def get_outbound_rate(self):
        is_slow = self.has_fault("slow_outbound_link")
        return SLOW_BYTES_PER_SECOND if is_slow else self.get_inbound_rate()

    def get_blocked_seconds(self):
        return self._loop.now - self.block_time if self.has_fault("blocked_disk") else 0.0

    def get_inventory(self):
        disk, head = self.disk, self.disk.get_head()
        generations = [parse_file_name(name).generation for name in disk.files]
        return Inventory(
            address=self.address,
            instance_id=self.agent_id,
            generation=max([self._generation, *generations]),
            head=head,
            files=self.list_kept_files(),
            corrupt_files=frozenset(self.corrupt_names),
            failure_domain=disk.rack,
            reported_step=self.get_known_run().reported_step if self.run else disk.logged_step,
            logged_step=disk.logged_step,
            reported_run_id=self.run.run_id if self.run else head.run_id if head else "",
            run=self.run,
        )

    def get_known_run(self):
        if self.run is None:
            return None
        head = self.disk.get_head()
        step = self.disk.logged_step if head and ancestry.is_head_of_run(head, self.run) else -1
        return KnownRun(self.run, max(step, self._reported_step))

    def join_run(self, run, reported_step):
        is_same = self.run and self.run.run_id == run.run_id
        self._reported_step = max(reported_step, self._reported_step if is_same else -1)
        self.run = run

    def list_kept_files(self):
        deleted_names = set().union(*self._deletions)
        return {name: size for name, size in self.disk.files.items() if name not in deleted_names}

    def has_commit(self, head):
        """Mirrors `is_head_at_url`, if this is the URL and `head` that of a leaving host."""
        own_head = self.disk.get_head()
        is_current = own_head and (head is None or ancestry.is_ancestor(head, own_head))
        return is_current and self._cluster.oracle.is_readable(own_head, [self.disk])

    def collect_corruption(self):
        self.corrupt_names |= self._referenced_names - self.disk.files.keys()
        return self.corrupt_names

    def handle_start(self, instance_id, generation, head):
        own_head = self.disk.get_head()
        if ancestry.is_conflicting(own_head, head):
            return PeerError(f"{self.address} has the commits of another run")
        if instance_id != self.agent_id or generation < self._generation:
            return PeerError(f"{self.address} has restarted, or is in a later generation")
        self._generation, self._view_sequence = generation, -1
        self._delete_files(
            name
            for name in self.disk.files.keys() - self.disk.heads.keys()
            if (parsed := parse_file_name(name)).sequence == get_next_sequence(head)
            if parsed.generation < generation
        )
        return head == own_head or (yield from self._store_head(head))

    def handle_head(self, head):
        if head.generation != self._generation:
            return PeerError(f"{self.address} is in another generation")
        return self._store_head(head)

    def handle_view(self, generation, head, referenced_names, allows_deletion, obsolete_names):
        if generation != self._generation:
            return PeerError(f"{self.address} is in another generation")
        if head.sequence <= self._view_sequence:
            return True
        self._view_sequence, self._referenced_names = head.sequence, referenced_names
        self.confirmed_head = head
        self.disk.logged_step = max(self.disk.logged_step, head.step)
        self.corrupt_names.intersection_update(referenced_names)
        is_restricted = not allows_deletion or head.sequence <= self._retained_sequence
        self.delete_unreferenced_files(
            head, referenced_names, obsolete_names if is_restricted else None
        )
        return True

    def delete_unreferenced_files(self, head, referenced_names, candidates=None):
        unused = self.disk.files.keys() - referenced_names - {get_head_name(head)}
        unused &= unused if candidates is None else candidates
        if unused := [name for name in unused if parse_file_name(name).sequence <= head.sequence]:
            self._loop.start_task(self._delete_obsolete_files(unused))

    def handle_copy(self, request):
        if head := request.head:
            run, own = self.run or ancestry.build_run_record(head), self.get_inventory()
            if not ancestry.is_location_usable(own.head, own.max_reported_step, run, head):
                return CopyResult(error_message=f"{self.address} has the commits of another run")
        counts, kind = self._request_counts, request.is_from_peer
        counts[kind] += 1
        if self.is_leaving and not request.includes_leaving:
            return CopyResult(error_message=f"{self.address} is leaving", is_leaving=True)
        request_count, was_leaving = counts[kind], self.is_leaving

        def is_canceled():
            return (request_count, was_leaving) != (counts[kind], self.is_leaving)

        try:
            return (yield from self._copy_pieces(request, is_canceled))
        except OSError as error:
            if request_count != counts[kind]:
                return CopyResult(is_canceled=True)
            return CopyResult(error_message=f"{self.address}: {error}", is_leaving=self.is_leaving)

    def wait_for_disk(self, timeout=STALL_SECONDS, is_canceled=bool):
        """Raise OSError unless a file can be written."""
        is_writable = yield from self.wait_for_recovery("blocked_disk", timeout)
        if not (is_writable and self.is_running) or self.has_fault("full_disk") or is_canceled():
            raise OSError("the write has failed, or was canceled")
        if self.disk.has_snapshots:
            self.disk.check_space()

    def _copy_pieces(self, request, is_canceled):
        cluster, disk, result = self._cluster, self.disk, CopyResult()
        self._retained_sequence = max(self._retained_sequence, request.sequence)
        while self._loop.now <= self.deletion_end_time:
            yield POLL_SECONDS
        self._delete_files(request.abandoned_names)
        if request.copies or request.rebuilds:
            cluster.receiver_address = self.address
            cluster.reach_fault_point("copy")
        for rebuild in request.rebuilds:
            yield from self._rebuild_piece(rebuild, is_canceled)
        if slow_copies := (yield from self._download_pieces(request, result, is_canceled)):
            return CopyResult(slow_copies=slow_copies)
        if request.checks:
            yield sum(piece.size for piece in request.checks) / DISK_BYTES_PER_SECOND
            if is_canceled():
                raise OSError("the checks were canceled")
        for piece in request.checks:
            self.corrupt_names.discard(piece.name)
            if piece.name not in disk.files or piece.name in disk.corruption_times:
                self.corrupt_names.add(piece.name)
                result.unreadable_copies.append(piece)
        if request.head:
            yield from self.wait_for_disk()
            disk.write_head(request.head)
        if request.copies:
            cluster.reach_fault_point("copied")
        return result

    def _download_pieces(self, request, result, is_canceled):
        """Return the running copies if they are slow."""
        loop, pending, outcome = self._loop, list(request.copies), Future()
        start_time, running, sizes = loop.now, {}, []
        timeout = piece_copier.RESUME_TIMEOUT_SECONDS if request.expected_bytes_per_second else 0

        def is_stopped():
            return outcome.is_done or is_canceled()

        def download_piece(copy):
            source = self._cluster.find_location(copy.source_address)
            earlier_bytes, expiry_time = self._partial_pieces.pop(copy, (0, 0))
            running[copy] = earlier_bytes if loop.now < expiry_time else 0

            def count_bytes(byte_count):
                running[copy] += byte_count
                sizes.append(byte_count)
                self._partial_pieces[copy] = running[copy], loop.now + timeout

            count_bytes(0)
            has_arrived = source and (
                yield from self._cluster.network.transfer_bytes(
                    source, self, copy.size - running[copy], is_stopped, count_bytes=count_bytes
                )
            )
            yield from self.wait_for_disk(is_canceled=is_stopped)
            self._partial_pieces.pop(copy, None)
            del running[copy]
            if not has_arrived:
                result.source_errors[copy.source_address] = f"no route to {copy.source_address}"
            elif copy.name not in source.disk.files or copy.name in source.disk.corruption_times:
                result.unreadable_copies.append(copy)
            else:
                self.disk.write_file(copy.name, copy.size, source.disk.heads.get(copy.name))
                self.corrupt_names.discard(copy.name)

        def run_thread():
            try:
                while pending and not outcome.is_done:
                    if (copy := pending.pop(0)).source_address not in result.source_errors:
                        yield from download_piece(copy)
            except OSError as error:
                outcome.set_result(error)
            if not running:
                outcome.set_result()

        def check_rate():
            monitor = piece_copier.RateMonitor(request)
            while request.expected_bytes_per_second and not outcome.is_done:
                yield piece_copier.POLL_SECONDS
                progress = running, loop.now - start_time, sum(sizes)
                if self.is_reachable and monitor.is_suspension_due(*progress):
                    outcome.set_result(tuple((copy, int(size)) for copy, size in running.items()))

        if not pending:
            return None
        for _ in pending[: piece_copier.THREAD_COUNT]:
            loop.start_task(run_thread())
        loop.start_task(check_rate())
        if isinstance((yield outcome), OSError):
            raise outcome.result
        return outcome.result

    def _rebuild_piece(self, rebuild, is_canceled):
        file, piece = rebuild.file, rebuild.build_copy(self.address)
        is_local = file.name in self.disk.files
        yield file.byte_count / (DISK_BYTES_PER_SECOND if is_local else self.get_inbound_rate())
        yield from self.wait_for_disk(is_canceled=is_canceled)
        if not self.read_file(file):
            raise OSError(f"cannot read {file.name}")
        self.disk.write_file(piece.name, piece.size)
        self.corrupt_names.discard(piece.name)

    def read_file(self, file):
        """Return whether the addresses in `file` give its contents."""
        addresses = {address for piece in file.pieces for address in piece.addresses}
        agents = filter(None, map(self._cluster.find_location, addresses))
        disks = [agent.disk for agent in agents if agent.is_reachable]
        if any(file.name in disk.corruption_times for disk in disks):
            self.corrupt_names.add(file.name)
        return is_file_readable(file, disks)

    def _store_head(self, head):
        try:
            yield from self.wait_for_disk(math.inf)
        except OSError:
            return False
        self.disk.write_head(head)
        return True

    def _delete_obsolete_files(self, file_names):
        self._deletions.append(file_names)
        self.deletion_end_time = self._loop.now + self._cluster.schedule.deletion_seconds
        yield self._cluster.schedule.deletion_seconds
        self._delete_files(self._deletions.pop(0))

    def _delete_files(self, file_names):
        for name in list(file_names) if self.is_running else ():
            for records in (self.disk.files, self.disk.heads, self.disk.corruption_times):
                records.pop(name, None)
            self._cluster.oracle.has_deletion = True
