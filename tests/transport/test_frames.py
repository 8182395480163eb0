import random

import pytest
from xxhash import xxh3_64_intdigest

from shardembed.transport.frames import (
    MessageReader,
    OutgoingMessage,
    ProtocolError,
    compute_stream_id,
    encode_header,
    get_byte_views,
)
from tests.support.mesh import (
    JOB_ID,
)

STREAM_ID = compute_stream_id(JOB_ID, "1")


class FragmentingSocket:
    """Returns `data` in pieces of random length, then EOF."""

    def __init__(self, data, generator):
        self._data = memoryview(data)
        self._generator = generator

    def recv_into(self, buffer, byte_count, flags):
        limit = self._generator.choice([1, 7, 56, 57, 1000, 10**6])
        length = min(len(buffer), len(self._data), limit)
        buffer[:length], self._data = self._data[:length], self._data[length:]
        return length


def draw_stream(generator):
    """Return random messages by key, and a stream of their interleaved frames."""
    payloads = {
        (index, 1, 2, 0): generator.randbytes(generator.choice([0, 1, 50, 3000, 40_000]))
        for index in range(4)
    }
    messages = [
        OutgoingMessage(key, get_byte_views([data[:9], data[9:]])) for key, data in payloads.items()
    ]
    stream = bytearray()
    while messages := [message for message in messages if not message.is_encoded]:
        frame_bytes = generator.choice([100, 5000, 30_000])
        header, *buffers = generator.choice(messages).encode_frame(STREAM_ID, frame_bytes)
        payload = bytearray().join(buffers)
        stream += header + payload
    return payloads, stream


def parse_stream(stream, generator):
    """Return the delivered messages and the error that ended the stream."""
    memories, delivered = {}, {}

    def allocate_message(key, byte_count):
        if byte_count > 10**6:
            raise ProtocolError("oversized")
        memories[key] = memoryview(bytearray(byte_count))
        return memories[key]

    def deliver_message(key):
        delivered[key] = bytes(memories[key])

    reader = MessageReader(STREAM_ID, allocate_message, deliver_message)
    connection = FragmentingSocket(stream, generator)
    with pytest.raises(ConnectionError) as raised:
        while True:
            reader.receive(connection)
    return delivered, raised.value


def encode_frame(
    payload=b"",
    stream_id=STREAM_ID,
    step=0,
    hop=0,
    is_last=True,
    **lengths,
):
    fields = {"frame_bytes": len(payload), "message_bytes": len(payload), "offset": 0} | lengths
    checksum = xxh3_64_intdigest(payload)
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
                message_bytes=generator.choice(values),
                offset=generator.choice(values),
            )
            for _ in range(3)
        ]
        delivered, _ = parse_stream(b"".join(frames), generator)
        assert all(set(payload) <= {255} for payload in delivered.values())
        delivered_count += len(delivered)
    assert delivered_count > 100
