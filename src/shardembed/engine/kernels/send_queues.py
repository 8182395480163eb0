"""The order in which frames reach the sockets.

The most urgent frame for each peer is sent first. That alone orders little on many hosts, where the
socket buffers hold a whole all-to-all, and the network serves it first in, first out. The host
therefore holds large background frames in one queue, and limits the bytes of those that their next
hop has not acknowledged. While other frames fill a queue anywhere on the path, acknowledgments are
slow and background frames take a small share. On an idle path they take all of it.
See journal/design/lookahead.md.
"""

import numpy as np

from shardembed.engine.kernels.frames import (
    allocate_frame,
    count_unsent_bytes,
    hash_header,
    hash_payload,
)
from shardembed.engine.kernels.heap import free_block
from shardembed.engine.kernels.queues import get_first_item, insert_item, remove_item
from shardembed.engine.kernels.state import (
    ENGINE,
    FRAME,
    PRIORITIES_PER_ITERATION,
    get_node,
    get_peer,
)
from shardembed.jit import simd
from shardembed.jit.addresses import load_word
from shardembed.jit.atomics import acquire_lock, add_atomically, release_lock
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import Record, locate_field, locate_record, view_record

# Frames join one system call until it has this many bytes. A more urgent frame waits for them.
BATCH_BYTES = 2**16
# A frame for this node has no payload. Its "item_count" is the acknowledged "byte_count".
ACKNOWLEDGMENT_NODE = 2**31 - 1
ACKNOWLEDGMENT_PRIORITY = -(2**62)


@inline_kernel
def mark_unflushed(worker: Record, host_index: int) -> None:
    if not load_word(worker.is_unflushed + 8 * host_index):
        simd.store(worker.is_unflushed + 8 * host_index, np.int64(1))
        simd.store(worker.unflushed_hosts + 8 * worker.unflushed_count, np.int64(host_index))
        worker.unflushed_count += 1


@inline_kernel
def request_flush(worker: Record, host_index: int) -> None:
    mark_unflushed(worker, host_index)
    worker.must_flush = 1


@inline_kernel
def insert_frame(engine: Record, peer: Record, frame: Record) -> None:
    frame.sent_bytes = 0
    add_atomically(locate_field(engine, "unsent_frame_count"), 1)
    acquire_lock(peer.queue_lock)
    insert_item(peer.queued_frames, locate_record(frame))
    peer.queued_bytes += count_unsent_bytes(frame)
    release_lock(peer.queue_lock)


@inline_kernel
def is_background_frame(engine: Record, frame: Record) -> bool:
    is_large = frame.byte_count >= engine.min_background_bytes
    return is_large and get_node(engine, frame.node).has_background_frames != 0


@kernel
def release_held_frames(worker: Record) -> None:
    """Queue the promoted frames, and those that fit the windows. Needs "background_lock"."""
    engine = view_record(worker.engine, ENGINE)
    previous, address = 0, get_first_item(engine.held_frames)
    while address:
        frame = view_record(address, FRAME)
        node, following = get_node(engine, frame.node), frame.next
        peer = get_peer(engine, load_word(node.next_hops + 8 * frame.destination))
        if frame.iteration < node.first_background_iteration or (
            engine.unacknowledged_bytes < engine.window_bytes
            and peer.unacknowledged_bytes < engine.peer_window_bytes
        ):
            remove_item(engine.held_frames, previous, address)
            engine.unacknowledged_bytes += frame.byte_count
            peer.unacknowledged_bytes += frame.byte_count
            insert_frame(engine, peer, frame)
            request_flush(worker, peer.host_index)
        else:
            previous = address
        address = following


@kernel
def queue_frame(worker: Record, frame: Record, host_index: int) -> None:
    """Unless the peer then has a full batch, the frame waits for `mark_unflushed`."""
    engine = view_record(worker.engine, ENGINE)
    peer, node = get_peer(engine, host_index), get_node(engine, frame.node)
    frame.priority = frame.iteration * PRIORITIES_PER_ITERATION + node.frame_priority
    if is_background_frame(engine, frame):
        acquire_lock(engine.background_lock)
        insert_item(engine.held_frames, locate_record(frame))
        release_held_frames(worker)
        release_lock(engine.background_lock)
        return
    insert_frame(engine, peer, frame)
    if peer.queued_bytes >= BATCH_BYTES:
        request_flush(worker, host_index)


@inline_kernel
def promote_frames(worker: Record, node: Record, iteration: int) -> None:
    """Stop holding the frames for `node` of `iteration` and of earlier ones."""
    engine = view_record(worker.engine, ENGINE)
    acquire_lock(engine.background_lock)
    node.first_background_iteration = max(node.first_background_iteration, iteration + 1)
    release_held_frames(worker)
    release_lock(engine.background_lock)


@kernel
def acknowledge_frame(worker: Record, peer: Record, received: Record) -> bool:
    """Answer a background frame from `peer`. Return False if the heap is full."""
    engine, address = view_record(worker.engine, ENGINE), allocate_frame(worker, 0)
    if not address:
        return False
    frame = view_record(address, FRAME)
    frame.priority, frame.node = ACKNOWLEDGMENT_PRIORITY, ACKNOWLEDGMENT_NODE
    frame.source, frame.destination = engine.host_index, peer.host_index
    frame.iteration = frame.frame_count = frame.first_item = frame.byte_count = 0
    frame.item_count = received.byte_count
    frame.header_checksum, frame.payload_checksum = hash_header(engine, frame), hash_payload(frame)
    insert_frame(engine, peer, frame)
    request_flush(worker, peer.host_index)
    return True


@kernel
def receive_acknowledgment(worker: Record, peer: Record, frame: Record) -> bool:
    """Free `frame`. Return False if it acknowledges more than was sent to `peer`."""
    engine, byte_count = view_record(worker.engine, ENGINE), int(np.int64(frame.item_count))
    free_block(engine, locate_record(frame))
    acquire_lock(engine.background_lock)
    is_expected = 0 < byte_count <= peer.unacknowledged_bytes
    if is_expected:
        engine.unacknowledged_bytes -= byte_count
        peer.unacknowledged_bytes -= byte_count
        release_held_frames(worker)
    release_lock(engine.background_lock)
    return is_expected
