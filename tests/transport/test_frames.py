import random
import socket
import struct

import pytest
from xxhash import xxh3_64_intdigest

from shardembed.errors import PeerError, ShardembedError
from shardembed.transport import mesh as mesh_module
from shardembed.transport import transfers
from shardembed.transport.frames import (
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

    def receive(self, reader):
        """Fill both buffers of `reader` in one call, as the mesh does."""
        limit = self._generator.choice([1, 7, 56, 57, 1000, 10**6])
        byte_count = 0
        for buffer in reader.get_buffers():
            length = min(len(buffer), len(self._data), limit - byte_count)
            buffer[:length], self._data = self._data[:length], self._data[length:]
            byte_count += length
        if not byte_count:
            raise ConnectionResetError("the peer closed the connection")
        reader.process_bytes(byte_count)


def draw_stream(generator):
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
        stream += b"".join(generator.choice(messages).encode_frame(STREAM_ID, frame_bytes))
    return payloads, stream


def parse_stream(stream, generator):
    """Return the delivered messages and the error that ended the stream."""
    memories, delivered = {}, {}

    def allocate_message(key, byte_count):
        if byte_count > 10**6:
            raise ProtocolError("oversized")
        memories[key] = memoryview(bytearray(byte_count))
        return memories[key]

    reader = MessageReader(
        STREAM_ID, allocate_message, lambda key: delivered.update({key: bytes(memories[key])})
    )
    connection = FragmentingSocket(stream, generator)
    with pytest.raises(ConnectionError) as raised:
        while True:
            connection.receive(reader)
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


def test_messages_survive_any_interleaving_and_fragmentation():
    generator = random.Random(1)
    for _ in range(300):
        payloads, stream = draw_stream(generator)
        delivered, error = parse_stream(stream, generator)
        assert delivered == payloads
        assert not isinstance(error, ProtocolError)


def test_corrupted_stream_never_delivers_wrong_bytes():
    generator = random.Random(2)
    for _ in range(2000):
        payloads, stream = draw_stream(generator)
        start = generator.randrange(generator.choice([56, len(stream)]))
        stop = start + generator.randrange(1, 100)
        mutation = generator.choice(["flip", "delete", "insert"])
        if mutation == "flip":
            stream[start] ^= 1 << generator.randrange(8)
        else:
            stream[start:stop] = b"" if mutation == "delete" else generator.randbytes(200)
        delivered, error = parse_stream(stream, generator)
        assert delivered.items() <= payloads.items()
        assert mutation != "flip" or isinstance(error, ProtocolError)


def test_random_lengths_with_valid_checksums_deliver_only_complete_messages():
    generator = random.Random(3)
    values = [0, 4, 8, 2**32 - 1]
    delivered_count = 0
    for _ in range(20_000):
        frames = [
            encode_frame(
                b"\xff" * generator.choice(values[:3]),
                is_last=generator.random() < 0.5,
                hash_function=xxh3_64_intdigest,
                message_bytes=generator.choice(values),
                offset=generator.choice(values),
            )
            for _ in range(3)
        ]
        delivered, _ = parse_stream(b"".join(frames), generator)
        assert all(set(payload) <= {255} for payload in delivered.values())
        delivered_count += len(delivered)
    assert delivered_count > 100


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
    with start_servers(1) as (server,):
        mesh = Mesh(server, "1", 1, [server.address] * 2, {"grid"}, 1, arena)
        with socket.create_connection(parse_address(server.address)) as peer:
            Handshake(peer, TOKEN, TIMEOUT_SECONDS).request_connection(Hello(JOB_ID, "1", 0, 1, 2))
            mesh.connect(TIMEOUT_SECONDS)
            future = mesh.exchange((0, 0, 0), "grid", [[]] * 2, 0)
            peer.recv(1000)
            peer.sendall(stream)
        with pytest.raises(PeerError, match=reason) as raised:
            future.result(TIMEOUT_SECONDS)
        mesh.close()
    assert raised.value.host_index == 0
    assert not arena.live_blocks


def test_oversized_message_ends_the_job_at_the_sender(monkeypatch):
    monkeypatch.setattr(mesh_module, "MAX_MESSAGE_BYTES", 100)
    with connect_meshes([CountingArena()] * 2) as meshes:
        error = meshes[0].exchange((0, 0, 0), "host", [[bytes(101)]] * 2, 0).exception(0)
    assert type(error) is ShardembedError
    assert "101 bytes" in str(error)
