"""Loops that fill and drain non-blocking Linux sockets without the GIL.

They know nothing of the frame format, apart from where the payload's checksum goes. Each returns
when a connection needs a decision, or when the last descriptor of `polls`, an eventfd, is readable.
See journal/mesh-transport.md.
"""

import errno
import select
import socket
from typing import Any

import numpy as np
from numba import types
from numpy.typing import NDArray

from shardembed.jit import simd
from shardembed.jit.addresses import load_word, view_memory
from shardembed.jit.compilation import inline_kernel, kernel, short_kernel
from shardembed.transport.frame_checksum import hash_segments

# struct pollfd. A negative descriptor is ignored.
POLL = np.dtype([("descriptor", np.int32), ("events", np.int16), ("ready_events", np.int16)])
# `frame` and `stop` are addresses in a table of frames. A frame is the pair (segment count, whether
# it has its checksum), and then an (address, length) pair for its header and each payload segment.
SEND_STATE = np.dtype(
    [(name, np.int64) for name in ("descriptor", "frame", "stop", "sent_bytes", "error")]
)
# The first four fields are two iovecs. The second gets the bytes that follow a frame's payload.
RECEIVE_FIELDS = ("payload", "payload_bytes", "staging", "staging_bytes", "received_bytes")
RECEIVE_STATE = np.dtype([(name, np.int64) for name in (*RECEIVE_FIELDS, "low_water", "error")])
PAIR_BYTES = 16
CHECKSUM_BYTES = 8
END_OF_STREAM = -1

POLLIN, POLLOUT = select.POLLIN, select.POLLOUT
MSG_NOSIGNAL, SOL_SOCKET, SO_RCVLOWAT = (
    int(socket.MSG_NOSIGNAL),
    socket.SOL_SOCKET,
    socket.SO_RCVLOWAT,
)
EAGAIN, EINTR = errno.EAGAIN, errno.EINTR
# The words of struct msghdr.
MESSAGE_WORD_COUNT, SEGMENTS_WORD, SEGMENT_COUNT_WORD = 7, 2, 3


def declare_function(name: str, result: Any, *parameters: Any) -> Any:
    return types.ExternalFunction(name, result(*parameters))


INT, WORD = types.int32, types.int64
call_poll = declare_function("poll", INT, WORD, WORD, INT)
call_readv = declare_function("readv", WORD, INT, WORD, INT)
call_sendmsg = declare_function("sendmsg", WORD, INT, WORD, INT)
call_setsockopt = declare_function("setsockopt", INT, INT, INT, INT, WORD, INT)
call_eventfd_read = declare_function("eventfd_read", INT, INT, WORD)
call_eventfd_write = declare_function("eventfd_write", INT, INT, WORD)
locate_errno = declare_function("__errno_location", WORD)


@inline_kernel
def get_socket_error() -> int:
    """Return errno after a failed call, or 0 if the call may be repeated."""
    code = np.int64(simd.load_scalar(locate_errno(), np.int32))
    return code * (code != EAGAIN) * (code != EINTR)


@short_kernel
def signal_event(descriptor: int) -> None:
    call_eventfd_write(descriptor, 1)


@inline_kernel
def wait_for_sockets(polls: NDArray[Any], timeout: int, scratch: int) -> bool:
    """Poll for at most `timeout` milliseconds. Return whether the eventfd was signaled."""
    if call_poll(simd.get_address(polls), len(polls), timeout) < 0:
        for index in range(len(polls)):
            polls[index].ready_events = 0
    return polls[-1].ready_events != 0 and call_eventfd_read(polls[-1].descriptor, scratch) == 0


@inline_kernel
def send_frame(state: Any, message: NDArray[np.int64]) -> bool:
    """Send what fits of the current frame, and return whether all of it has been sent."""
    count, first = load_word(state.frame), state.frame + PAIR_BYTES
    segments = view_memory(first, (count, 2), np.int64)
    if not load_word(state.frame + 8):
        # Hashing loads the payload into the cache, from which the kernel then copies it.
        simd.store(segments[0, 0] + segments[0, 1] - CHECKSUM_BYTES, hash_segments(segments[1:]))
        simd.store(state.frame + 8, np.int64(1))
    message[SEGMENTS_WORD], message[SEGMENT_COUNT_WORD] = first, count
    byte_count = call_sendmsg(state.descriptor, simd.get_address(message), MSG_NOSIGNAL)
    if byte_count < 0:
        state.error = get_socket_error()
        return False
    state.sent_bytes += byte_count
    unsent_bytes = 0
    for index in range(count):
        sent_bytes = min(byte_count, segments[index, 1])
        segments[index, 0] += sent_bytes
        segments[index, 1] -= sent_bytes
        byte_count -= sent_bytes
        unsent_bytes += segments[index, 1]
    if unsent_bytes:
        return False
    state.frame = first + PAIR_BYTES * count
    return True


@kernel
def send_frames(states: NDArray[Any], polls: NDArray[Any], message: NDArray[np.int64]) -> None:
    """Send one frame per connection in turn, until one has reached its `stop` or has an error.

    `polls` has the descriptors of the full sockets. `message` is a zeroed struct msghdr.
    """
    scratch, is_finished = simd.get_address(message) + 8 * SEGMENTS_WORD, False
    while True:
        timeout = -1
        for index in range(len(states)):
            state, poll = states[index], polls[index]
            if state.frame != state.stop and (poll.descriptor < 0 or poll.ready_events):
                is_sent = send_frame(state, message)
                poll.descriptor, poll.ready_events = -1 if is_sent else state.descriptor, 0
                timeout = 0 if is_sent else timeout
                is_finished |= state.frame == state.stop or state.error != 0
        if wait_for_sockets(polls, 0 if is_finished else timeout, scratch) or is_finished:
            return


@kernel
def receive_frames(
    states: NDArray[Any], polls: NDArray[Any], waits_for_frames: bool, finished: NDArray[np.int64]
) -> int:
    """Receive until some connections have their whole payload, staged bytes or an error.

    Return their count, and write their indices to `finished`, which has one more element.
    """
    scratch, count = simd.get_address(finished) + 8 * len(states), 0
    while not count:
        for index in range(len(states) if waits_for_frames else 0):
            state = states[index]
            if state.low_water != max(1, state.payload_bytes):
                state.low_water = max(1, state.payload_bytes)
                simd.store(scratch, np.int32(state.low_water))
                call_setsockopt(polls[index].descriptor, SOL_SOCKET, SO_RCVLOWAT, scratch, 4)
        if wait_for_sockets(polls, -1, scratch):
            return 0
        for index in range(len(states)):
            if not polls[index].ready_events:
                continue
            state, address = states[index], simd.get_address(states) + index * states.itemsize
            byte_count = call_readv(polls[index].descriptor, address, 2)
            if byte_count <= 0:
                state.error = get_socket_error() if byte_count else END_OF_STREAM
            else:
                state.received_bytes += byte_count
                state.payload += byte_count
                state.payload_bytes -= byte_count
            if state.error or (byte_count > 0 and state.payload_bytes <= 0):
                finished[count] = index
                count += 1
    return count
