import itertools
import random
import types

import pytest
from xxhash import xxh3_64_intdigest

from shardembed.transport import frames as frames_module
from shardembed.transport.event_loop import run_blocking
from shardembed.transport.frames import (
    MessageReader,
    ProtocolError,
    compute_stream_id,
    encode_header,
    send_messages,
)
from shardembed.transport.streams import Stream
from tests.support.mesh import (
    JOB_ID,
)

STREAM_ID = compute_stream_id(JOB_ID, "1")


class FragmentingSocket:
    """Returns `data` in chunks of random length, then EOF."""

    def __init__(self, data, generator):
        self._data = memoryview(data)
        self._generator = generator

    def getblocking(self):
        return True

    def recv_into(self, buffer, byte_count, flags):
        limit = self._generator.choice([1, 7, 56, 57, 1000, 10**6])
        length = min(len(buffer), len(self._data), limit)
        buffer[:length], self._data = self._data[:length], self._data[length:]
        return length


@pytest.fixture(autouse=True)
def small_limits(monkeypatch):
    monkeypatch.setattr(frames_module, "MAX_FRAME_BYTES", 20_000)
    monkeypatch.setattr(frames_module, "MAX_MESSAGE_BYTES", 10**6)


def draw_stream(generator):
    """Return random messages by index, and the stream that partial sends make of them."""
    payloads = [generator.randbytes(generator.choice([0, 1, 50, 3000, 50_000])) for _ in range(4)]
    stream = bytearray()

    def send_prefix(buffers, ancillary_data, flags):
        prefix = b"".join(buffers)[: generator.choice([1, 100, 5000, 10**6])]
        stream.extend(prefix)
        return len(prefix)

    connection = types.SimpleNamespace(sendmsg=send_prefix)
    run_blocking(send_messages(Stream(connection), STREAM_ID, payloads))
    return dict(enumerate(payloads)), stream


def parse_stream(stream, generator):
    """Return the delivered messages and the error that ended the stream."""
    reader, delivered = MessageReader(Stream(FragmentingSocket(stream, generator)), STREAM_ID), {}
    with pytest.raises(ConnectionError) as raised:
        for index in itertools.count():
            delivered[index] = bytes(run_blocking(reader.read_message(index)))
    return delivered, raised.value


def encode_frame(payload, is_last, message_bytes, offset):
    fields = (STREAM_ID, 0, is_last, len(payload), message_bytes, offset)
    return encode_header(*fields, xxh3_64_intdigest(payload)) + payload


def test_messages_survive_any_fragmentation():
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
