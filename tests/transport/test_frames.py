import contextlib
import os
import random
import socket
import struct

import pytest
from xxhash import xxh3_64_intdigest

from shardembed.errors import PeerError, ShardembedError
from shardembed.transport import mesh as mesh_module
from shardembed.transport import transfers
from shardembed.transport.frames import (
    HEADER_BYTES,
    MAX_FRAME_BYTES,
    MessageReader,
    OutgoingMessage,
    ProtocolError,
    compute_stream_id,
    encode_header,
    get_byte_views,
)
from shardembed.transport.handshake import Handshake, Hello
from shardembed.transport.io_loop import hash_payload
from shardembed.transport.mesh import ROW_HOP, Mesh
from shardembed.transport.sockets import parse_address
from tests.support.mesh import (
    JOB_ID,
    TIMEOUT_SECONDS,
    TOKEN,
    CountingArena,
    connect_meshes,
    start_servers,
)

STREAM_ID = compute_stream_id(JOB_ID, "1")


class FragmentingSocket:
    """Returns `data` in pieces of random length, then EOF."""

    def __init__(self, data, generator):
        self._data = memoryview(data)
        self._generator = generator

    def recv_into(self, buffer, byte_count, flags):
        return self.fill_buffers([buffer])

    def fill_buffers(self, buffers):
        limit = self._generator.choice([1, 7, 56, 57, 1000, 10**6])
        byte_count = 0
        for buffer in buffers:
            length = min(len(buffer), len(self._data), limit - byte_count)
            buffer[:length], self._data = self._data[:length], self._data[length:]
            byte_count += length
        return byte_count


def receive_into_both_buffers(reader, connection):
    if not (byte_count := connection.fill_buffers(reader.get_buffers())):
        raise ConnectionResetError("the peer closed the connection")
    reader.process_bytes(byte_count)


# The receive function and the payload checksum of each kind of connection.
PROTOCOLS = {
    "call": (MessageReader.receive, xxh3_64_intdigest),
    "mesh": (receive_into_both_buffers, hash_payload),
}
for_each_protocol = pytest.mark.parametrize("protocol", PROTOCOLS)


def draw_stream(generator, protocol):
    """Return random messages by key, and a stream of their interleaved frames."""
    payloads = {
        (index, 1, 2, 0): generator.randbytes(generator.choice([0, 1, 50, 3000, 40_000]))
        for index in range(4)
    }
    messages = [
        OutgoingMessage(key, get_byte_views([data[:9], data[9:]]), generator.choice([1, 4]))
        for key, data in payloads.items()
    ]
    stream = bytearray()
    while messages := [message for message in messages if not message.is_encoded]:
        frame_bytes = generator.choice([100, 5000, 30_000])
        header, *buffers = generator.choice(messages).encode_frame(STREAM_ID, frame_bytes)
        payload = bytearray().join(buffers)
        if protocol == "mesh":
            header[-8:] = hash_payload(payload).to_bytes(8, "little")
        stream += header + payload
    return payloads, stream


def parse_stream(stream, generator, protocol):
    """Return the delivered messages and the error that ended the stream."""
    memories, delivered = {}, {}

    def allocate_message(key, byte_count):
        if byte_count > 10**6:
            raise ProtocolError("oversized")
        memories[key] = memoryview(bytearray(byte_count))
        return memories[key]

    def deliver_message(key):
        delivered[key] = bytes(memories[key])

    receive_bytes, hash_function = PROTOCOLS[protocol]
    reader = MessageReader(STREAM_ID, allocate_message, deliver_message, hash_function)
    connection = FragmentingSocket(stream, generator)
    with pytest.raises(ConnectionError) as raised:
        while True:
            receive_bytes(reader, connection)
    return delivered, raised.value


def encode_frame(
    payload=b"",
    stream_id=STREAM_ID,
    step=0,
    hop=0,
    is_last=True,
    hash_function=hash_payload,
    **lengths,
):
    fields = {"frame_bytes": len(payload), "message_bytes": len(payload), "offset": 0} | lengths
    checksum = hash_function(bytearray(payload))
    return encode_header(stream_id, step, 0, 0, hop, is_last, *fields.values(), checksum) + payload


@for_each_protocol
def test_messages_survive_any_interleaving_and_fragmentation(protocol):
    generator = random.Random(1)
    for _ in range(300):
        payloads, stream = draw_stream(generator, protocol)
        delivered, error = parse_stream(stream, generator, protocol)
        assert delivered == payloads
        assert not isinstance(error, ProtocolError)


@for_each_protocol
def test_corrupted_stream_never_delivers_wrong_bytes(protocol):
    generator = random.Random(2)
    for _ in range(2000):
        payloads, stream = draw_stream(generator, protocol)
        start = generator.randrange(generator.choice([56, len(stream)]))
        stop = start + generator.randrange(1, 100)
        mutation = generator.choice(["flip", "delete", "insert"])
        if mutation == "flip":
            stream[start] ^= 1 << generator.randrange(8)
        else:
            stream[start:stop] = b"" if mutation == "delete" else generator.randbytes(200)
        delivered, error = parse_stream(stream, generator, protocol)
        assert delivered.items() <= payloads.items()
        assert mutation != "flip" or isinstance(error, ProtocolError)


@for_each_protocol
def test_random_lengths_with_valid_checksums_deliver_only_complete_messages(protocol):
    generator = random.Random(3)
    values = [0, 4, 8, 2**32 - 1]
    delivered_count = 0
    for _ in range(20_000):
        frames = [
            encode_frame(
                b"\xff" * generator.choice(values[:3]),
                is_last=generator.random() < 0.5,
                hash_function=PROTOCOLS[protocol][1],
                message_bytes=generator.choice(values),
                offset=generator.choice(values),
            )
            for _ in range(3)
        ]
        delivered, _ = parse_stream(b"".join(frames), generator, protocol)
        assert all(set(payload) <= {255} for payload in delivered.values())
        delivered_count += len(delivered)
    assert delivered_count > 100


@contextlib.contextmanager
def connect_raw_peer(route, arena):
    """Yield the mesh of host 1, and a plain socket that has authenticated as host 0."""
    with start_servers(1) as (server,):
        mesh = Mesh(server, "1", 1, [server.address] * 2, {route}, 1, arena)
        address = parse_address(server.address)
        with contextlib.closing(mesh), socket.create_connection(address) as peer:
            Handshake(peer, TOKEN, TIMEOUT_SECONDS).request_connection(Hello(JOB_ID, "1", 0, 1, 2))
            mesh.connect(TIMEOUT_SECONDS)
            yield mesh, peer


def test_socket_kernel_reassembles_a_fragmented_stream():
    generator = random.Random(4)
    for _ in range(20):
        payloads, stream = draw_stream(generator, "mesh")
        arena = CountingArena()
        with connect_raw_peer("host", arena) as (mesh, peer):
            peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            futures = {key: mesh.exchange(key[:3], "host", [None] * 2, 0, [0]) for key in payloads}
            while stream:
                del stream[: peer.send(stream[: generator.choice([1, 7, 56, 57, 1000])])]
                os.sched_yield()
            for key, future in futures.items():
                offsets, lengths, _ = future.result(TIMEOUT_SECONDS)
                assert arena.memory[offsets[0] :][: lengths[0]] == payloads[key]


@pytest.mark.parametrize("is_peer_lost", [False, True])
def test_pending_send_outlasts_an_exchange_that_completes_on_arrival(is_peer_lost):
    payload, pending_sends = bytes(2**26), []  # It exceeds the buffers of both sockets.
    with connect_raw_peer("host", CountingArena()) as (mesh, peer):
        future = mesh.exchange((0, 0, 0), "host", [[payload], None], 0, None, pending_sends)
        peer.sendall(encode_frame(b"data"))
        assert future.result(TIMEOUT_SECONDS).lengths[0] == 4
        (send,) = pending_sends
        assert not send.done() and mesh.get_pending_peers() == [0]
        if is_peer_lost:
            peer.close()
            assert isinstance(send.exception(TIMEOUT_SECONDS), PeerError)
        else:
            frame_count = -(-len(payload) // mesh_module.DEFAULT_TUNING.frame_bytes)
            with peer.makefile("rb") as file:
                file.read(len(payload) + frame_count * HEADER_BYTES)
            assert send.exception(TIMEOUT_SECONDS) is None


@pytest.mark.parametrize(
    ("stream", "reason"),
    [
        (bytes(100), "checksum of a frame header"),
        (encode_frame(b"data")[:-1] + b"?", "checksum of a frame of"),
        (encode_frame(stream_id=compute_stream_id(JOB_ID, "0")), "another job or generation"),
        (encode_frame(stream_id=compute_stream_id("other", "1")), "another job or generation"),
        (encode_frame(is_last=False, message_bytes=2**63), "the limit is"),
        (
            encode_frame(is_last=False, frame_bytes=MAX_FRAME_BYTES + 1, message_bytes=2**30),
            "range",
        ),
        (encode_frame(b"data", offset=4, message_bytes=8), "expected offset is 0"),
        (encode_frame(b"data", step=5) * 2, "arrived twice"),
        (b"".join(encode_frame(b"data", step=step) for step in range(20)), "unclaimed"),
        (encode_frame(struct.pack("<q", -1), hop=ROW_HOP), "bundle"),
        (encode_frame(b"data", is_last=False, message_bytes=8), "closed the connection"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_invalid_stream_fails_the_mesh_and_leaks_nothing(stream, reason, monkeypatch):
    monkeypatch.setattr(transfers, "MAX_UNCLAIMED_MESSAGE_COUNT", 10)
    arena = CountingArena()
    with connect_raw_peer("grid", arena) as (mesh, peer):
        future = mesh.exchange((0, 0, 0), "grid", [[]] * 2, 0)
        peer.recv(1000)
        peer.sendall(stream)
        peer.close()
        with pytest.raises(PeerError, match=reason) as raised:
            future.result(TIMEOUT_SECONDS)
    assert raised.value.host_index == 0
    assert not arena.live_blocks


def test_oversized_message_ends_the_job_at_the_sender(monkeypatch):
    monkeypatch.setattr(mesh_module, "MAX_MESSAGE_BYTES", 100)
    with connect_meshes([CountingArena()] * 2) as meshes:
        error = meshes[0].exchange((0, 0, 0), "host", [[bytes(101)]] * 2, 0).exception(0)
    assert type(error) is ShardembedError
    assert "101 bytes" in str(error)
