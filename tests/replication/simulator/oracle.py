"""Checks the promises against the true contents of the disks. It imports nothing of the product."""

import functools
import itertools
import math
import re
from collections import Counter
from typing import NamedTuple

# A coordinator may count a lost disk for the host timeout.
DETECTION_SECONDS = 4
# For an election or a hedge, and the requests before the first copy.
REACTION_SECONDS = 7
# A host may stay for 20 s to add redundancy, after an election, a last commit and its copies.
MAX_DEPARTURE_SECONDS = 45
# More hosts survive a contiguous third, and a third of their smallest group, which has at least 10.
MAX_SINGLE_GROUP_SIZE, MIN_LOSS_COUNT_OF_GROUPS = 24, 4


class Violation(AssertionError):
    def __init__(self, promise, message):
        super().__init__(f"{promise}: {message}")
        self.promise = promise


class PromiseExceeded(Exception):
    """The faults exceed what the product promises to survive, which ends the schedule."""


class Commit(NamedTuple):
    parent: object  # A head, or None.
    files: list
    member_disks: list


def is_file_readable(file, disks, corruption_time=math.inf):
    """A piece that became corrupt at `corruption_time` or later counts as intact."""
    stripe_count = 0
    for index, piece in enumerate(file.pieces):
        name = piece.name
        for disk in disks:
            if name in disk.files and disk.corruption_times.get(name, math.inf) >= corruption_time:
                stripe_count += 1
                if index == 0 or stripe_count >= file.data_stripe_count:
                    return True
                break
    return False


def is_rack_protected(rack_size, member_count):
    """A rack is protected if that takes at most 3 bytes on the link per byte of a file."""
    return member_count - 1 <= 3 * (member_count - rack_size)


def list_contiguous_thirds(disks):
    ordered = sorted(disks, key=lambda d: (d.rack or "", int(re.search(r"\d+", d.address)[0])))
    return [ordered[start:][: math.ceil(len(disks) / 3)] for start in range(len(disks))]


def count_promised_losses(member_count):
    if member_count > MAX_SINGLE_GROUP_SIZE:
        return MIN_LOSS_COUNT_OF_GROUPS
    return min(member_count - 1, max(2, math.ceil(member_count / 3)))


@functools.lru_cache(2**16)
def find_fatal_mask(stripe_count, piece_masks, loss_count, rack_masks):
    """Try every loss. Each bit of a mask is one disk.

    Disks that have one stripe, which no other disk has, are equivalent, so one choice suffices.
    """
    holders = functools.reduce(int.__or__, piece_masks)
    bits = [1 << index for index in range(holders.bit_length()) if holders >> index & 1]
    equivalent = [
        b for b in bits if [m for m in piece_masks if m & b] == [b] and b != piece_masks[0]
    ]
    others = [bit for bit in bits if bit not in equivalent and not bit & piece_masks[0]]
    free_count = loss_count - piece_masks[0].bit_count()  # A fatal loss has every full copy.
    losses = (
        piece_masks[0] + sum(chosen) + sum(equivalent[: free_count - count])
        for count in range(free_count + 1)
        for chosen in itertools.combinations(others, count)
    )
    for loss in itertools.chain(rack_masks, losses):
        remaining_count = sum(1 for mask in piece_masks if mask & ~loss)
        if not piece_masks[0] & ~loss and remaining_count < max(1, stripe_count):
            return loss
    return None


class Oracle:
    def __init__(self, loop):
        self._loop = loop
        self.disks, self.commits = [], {}
        self.other_run_files = {}  # By disk.
        self.url_disks = []  # Also in `disks`, but never lost.
        self.stored_head = self.reported_head = None
        self.unreported_head = None  # The store has lost it. Disks that have it may restore it.
        self.has_deletion = self.has_loss = False
        self.first_signal_time, self.report_time = math.inf, 0.0
        self._loss_count = self._generation_loss_count = 0
        self._omitted_disks = []
        self._store_time = 0.0  # When the store last applied a head.

    def is_readable(self, head, disks, corruption_time=math.inf):
        return all(is_file_readable(f, disks, corruption_time) for f in self.commits[head].files)

    def is_restorable(self, disks, corruption_time=math.inf):
        return self.is_readable(self.stored_head, disks, corruption_time)

    def list_existing_disks(self):
        return [disk for disk in self.disks if disk.loss_time == math.inf]

    def continues_report(self, head):
        while head != self.reported_head and head in self.commits:
            head = self.commits[head].parent
        return head == self.reported_head

    def check_event(self):
        """Only a deletion or a loss can make a commit less readable."""
        for disk, files in self.other_run_files.items():
            if disk.files != files:
                raise Violation("other_run", f"the disk of {disk.address} has changed")
        if self.has_deletion and self.reported_head:
            loss_count = min(self._loss_count, self._generation_loss_count)
            self._check_tolerance("deletion", self.stored_head, loss_count, ())
        if self.has_loss and not self.is_restorable(self.list_existing_disks()):
            raise PromiseExceeded("too many losses")
        self.has_deletion = self.has_loss = False

    def record_stored_head(self, head):
        if not self.continues_report(head):
            raise Violation("order", f"stored step {head.step} does not continue the reported one")
        self.stored_head, self.unreported_head, self.has_loss = head, None, True
        self._store_time = self._loop.now

    def check_selection(self, head, known_heads, member_count):
        """A generation restores `head`. `known_heads` are those of etcd and the connected disks."""
        if head and head not in self.commits and any(each in self.commits for each in known_heads):
            raise Violation("other_run", f"the job continues step {head.step} of another run")
        if not self.continues_report(head):
            if not any(map(self.continues_report, known_heads)):
                raise PromiseExceeded("no record of the commit")
            raise Violation("order", f"the job restores step {head.step if head else 0}")
        self.stored_head, self.has_loss = head, head is not None
        self._loss_count = min(self._loss_count, self._generation_loss_count)
        self.unreported_head = None
        self._generation_loss_count = count_promised_losses(member_count)

    def check_report(self, head):
        if head == self.reported_head:
            return
        if not self.continues_report(head):
            raise Violation("order", f"step {head.step} follows {self.reported_head.step}")
        self.reported_head, self.report_time = head, self._loop.now
        members = self.commits[head].member_disks
        self._loss_count = count_promised_losses(len(members))
        self._omitted_disks = [d for d in self.disks if d.loss_time < math.inf and d not in members]
        racks = sorted({disk.rack for disk in members if disk.rack})
        groups = ([disk for disk in members if disk.rack == rack] for rack in racks)
        groups = [each for each in groups if is_rack_protected(len(each), len(members))]
        groups += list_contiguous_thirds(members) if len(members) > MAX_SINGLE_GROUP_SIZE else []
        masks = tuple(sum(1 << self.disks.index(disk) for disk in each) for each in groups)
        self._check_tolerance("tolerance", head, self._loss_count, masks)

    def has_safe_members(self, working_disks):
        """Return False if as many of `working_disks` would protect a rack that the commit needs."""
        members = self.commits[self.reported_head].member_disks
        sizes = Counter(disk.rack for disk in members if disk.rack)
        if self.url_disks or all(is_rack_protected(n, len(members)) for n in sizes.values()):
            return True
        max_size = max(n for n in range(len(members)) if is_rack_protected(n, len(members)))
        sizes = Counter(disk.rack for disk in working_disks if disk not in self.other_run_files)
        return sum(min(size, max_size) for size in sizes.values()) < len(members)

    def _check_tolerance(self, promise, head, loss_count, rack_masks):
        """A later loss, or a corrupt piece, is one of those promised, so it counts as present."""
        masks = {}
        for index, disk in enumerate(self.disks):
            for name in () if disk in self._omitted_disks else disk.files:
                masks[name] = masks.get(name, 0) | 1 << index
        for file in self.commits[head].files:
            if is_file_readable(file, self.url_disks):
                continue
            pieces = tuple([masks.get(piece.name, 0) for piece in file.pieces])
            loss = find_fatal_mask(file.data_stripe_count, pieces, loss_count, rack_masks)
            if loss is not None:
                lost = [disk.address for index, disk in enumerate(self.disks) if loss >> index & 1]
                raise Violation(promise, f"step {head.step} loses {file.name} with {lost}")

    def check_publication(self, head, connected_disks, leaving_disks):
        remaining = [disk for disk in self.disks if disk not in leaving_disks]
        connected = [d for d in [*connected_disks, *self.url_disks] if d not in leaving_disks]
        is_protected = leaving_disks and self.is_restorable(connected)
        if is_protected and not self.is_readable(head, remaining, -math.inf):
            raise Violation("publication", f"step {head.step} needs the leaving hosts")

    def _select_restored_head(self, head, disks):
        """A restore from `disks` prefers a head that the store has lost to the stored one."""
        is_known = any(self.unreported_head in disk.heads.values() for disk in disks)
        return self.unreported_head if is_known and head == self.stored_head else head

    def check_release(self, disks):
        """Recent losses, and corruption that may follow the checksums, cannot be known yet."""
        if any(disk in self.other_run_files for disk in disks):
            raise Violation("release", "a released host has the only pieces of another run")
        min_time = self._loop.now - DETECTION_SECONDS
        present = [d for d in self.disks if d.loss_time > min_time and not d.is_released]
        remaining = [disk for disk in present if disk not in disks]
        self.stored_head = self._select_restored_head(self.stored_head, remaining)
        if self.is_restorable(present) and not self.is_restorable(
            remaining, self.first_signal_time
        ):
            addresses = [disk.address for disk in disks]
            raise Violation("release", f"step {self.stored_head.step} needs {addresses}")

    def check_notice(self, heads, disks, usable_seconds, bytes_per_second):
        """The notice of `disks` may end now. `heads` are those that etcd has, or will apply."""
        existing, seconds = self.list_existing_disks(), REACTION_SECONDS
        remaining = [disk for disk in existing if disk not in disks]
        for head in (self._select_restored_head(each, remaining) for each in heads):
            seconds += 2 * sum(f.byte_count for f in self.commits[head].files) / bytes_per_second
            is_due = usable_seconds > seconds and self.is_readable(head, existing)
            if is_due and not self.is_readable(head, remaining, -math.inf):
                message = f"step {head.step} is unsafe after {usable_seconds:.0f} s of notice"
                raise Violation("notice", message)

    def check_departure(self, disks, waiting_seconds):
        """A host that stays for minutes delays a rolling restart, or outlives its notice."""
        if waiting_seconds > MAX_DEPARTURE_SECONDS:
            addresses = [disk.address for disk in disks]
            raise Violation("departure", f"{addresses} have waited for {waiting_seconds:.0f} s")

    def check_further_loss(self, leaving_disks, waiting_seconds):
        """Even without etcd, the copies let the commit survive the leaving hosts and one more."""
        remaining = [disk for disk in self.list_existing_disks() if disk not in leaving_disks]
        head = self._select_restored_head(self.stored_head, remaining)
        seconds = min(waiting_seconds, self._loop.now - self._store_time)
        for lost in remaining if seconds > MAX_DEPARTURE_SECONDS else ():
            if not self.is_readable(head, [disk for disk in remaining if disk is not lost]):
                message = f"step {head.step} needs {lost.address} or a leaving host"
                raise Violation("further_loss", message)
