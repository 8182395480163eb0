"""Encodes a file's blocks and sends each stripe at the rate of its own receiver.

The stripes share one window, so a slow receiver can use the part that the others leave.
See journal/design/stripe-transfer.md.
"""

import functools
from collections.abc import Callable, Sequence

from shardembed.checkpoint.files import BLOCK_BYTES, ByteArray
from shardembed.checkpoint.pacing import CommitPacer
from shardembed.checkpoint.redundancy.piece_sender import MAX_PENDING_BLOCK_COUNT, PieceSender
from shardembed.checkpoint.redundancy.stripes import encode_parts
from shardembed.system.buffers import HUGE_PAGE_BYTES, acquire_buffer

# A call costs both hosts several thread switches, and occupies a huge page on the receiver.
MIN_PART_BYTES = HUGE_PAGE_BYTES


class StripeSender:
    """A part is the bytes of one stripe for one or more blocks. Each part has its own buffer."""

    def __init__(
        self,
        senders: Sequence[PieceSender],
        data_stripe_count: int,
        pacer: CommitPacer,
        report_sent_bytes: Callable[[str, int], None],
    ) -> None:
        self._senders = senders
        self._data_stripe_count = data_stripe_count
        self._pacer = pacer
        self._report_sent_bytes = report_sent_bytes
        self._allocation_count = 0  # Each has one buffer per stripe.
        self._free_buffers: list[ByteArray] = []  # The senders' threads append to it.
        self._buffers: list[ByteArray] = []  # Those that are being filled, by stripe.
        self._part_bytes = 0

    def append_block(self, block: ByteArray) -> None:
        """All blocks have the same size, except that the last may be shorter."""
        if self._data_stripe_count == 1:
            self._send_parts([block] * len(self._senders), len(block))
            for sender in self._senders:
                sender.wait(MAX_PENDING_BLOCK_COUNT)
            return
        byte_count = -(-len(block) // self._data_stripe_count)
        if not self._buffers:
            capacity = byte_count if byte_count < BLOCK_BYTES else max(byte_count, MIN_PART_BYTES)
            self._buffers = self._take_buffers(capacity)
        parts = [buffer[self._part_bytes :] for buffer in self._buffers]
        encode_parts(block, self._data_stripe_count, parts)
        self._part_bytes += byte_count
        if min(map(len, parts)) < 2 * byte_count:
            self._flush_buffers()

    def finish_stripes(self) -> None:
        """Return when all stripes are durable."""
        self._flush_buffers()
        for sender in self._senders:
            sender.begin_finish()
        while slowest := self._find_slowest_sender():
            slowest.wait_for_operation()

    def _take_buffers(self, byte_count: int) -> list[ByteArray]:
        count, free_buffers = len(self._senders), self._free_buffers
        while len(free_buffers) < count:
            if self._allocation_count <= MAX_PENDING_BLOCK_COUNT:
                self._allocation_count += 1
                # Many small allocations would take the pool's large buffers, and then unmap them.
                free_buffers.extend(acquire_buffer(count * byte_count).reshape(count, -1))
            elif sender := self._find_slowest_sender():
                sender.wait_for_operation(lambda: len(free_buffers) >= count)
        return [free_buffers.pop() for _ in range(count)]

    def _find_slowest_sender(self) -> PieceSender | None:
        """Return the one with the most pending operations, or raise the error of any."""
        self._check_operations()
        sender = max(self._senders, key=lambda each: each.pending_count)
        return sender if sender.pending_count else None

    def _check_operations(self) -> None:
        usual_seconds = max(sender.operation_seconds for sender in self._senders)
        for sender in self._senders:
            sender.check_operations(usual_seconds)

    def _flush_buffers(self) -> None:
        self._check_operations()
        self._send_parts(self._buffers, self._part_bytes)
        self._buffers, self._part_bytes = [], 0

    def _send_parts(self, buffers: Sequence[ByteArray], part_bytes: int) -> None:
        offset = 0
        while offset < part_bytes:
            stop = min(offset + self._pacer.get_burst_bytes(part_bytes), part_bytes)
            for sender, buffer in zip(self._senders, buffers, strict=True):
                is_reusable = stop == part_bytes and self._data_stripe_count > 1
                arguments = sender.address, stop - offset, buffer if is_reusable else None
                on_written = functools.partial(self._record_write, *arguments)
                sender.begin_append(buffer[offset:stop].data, on_written)
                self._pacer.wait_for_link((stop - offset) * self._data_stripe_count / len(buffers))
            offset = stop

    def _record_write(self, address: str, byte_count: int, free_buffer: ByteArray | None) -> None:
        self._report_sent_bytes(address, byte_count)
        if free_buffer is not None:
            self._free_buffers.append(free_buffer)
