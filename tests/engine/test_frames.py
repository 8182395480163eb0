"""An engine whose peer is a plain socket."""

import os
import random

import numpy as np
import pytest

from shardembed.engine.graph import Graph, Messages
from shardembed.engine.kernels.frames import HEADER_BYTES
from shardembed.engine.kernels.state import FRAME
from shardembed.errors import PeerError
from tests.support.clusters import wait_until
from tests.support.engines import MessageGraph
from tests.support.raw_peer import (
    connect_raw_peer,
    connect_to_host,
    encode_frame,
    hash_bytes,
    start_host,
)


def draw_stream(generator, first_iteration=0, generation="1"):
    payloads = [generator.randbytes(generator.choice([0, 1, 50, 3000, 40_000])) for _ in range(5)]
    frames = (
        encode_frame(each, generation=generation, iteration=i)
        for i, each in enumerate(payloads, first_iteration)
    )
    return payloads, bytearray().join(frames)


def receive_payload(graph, engine):
    graph.start_exchange(engine, [None, None], 1)
    return graph.finish_exchange(engine)[0]


def test_messages_survive_any_fragmentation():
    generator, graph = random.Random(4), MessageGraph()
    with connect_raw_peer(graph) as (engine, peer):
        for iteration in range(0, 100, 5):
            payloads, stream = draw_stream(generator, iteration)
            while stream:
                del stream[: peer.send(stream[: generator.choice([1, 7, 40, 41, 1000, 20_000])])]
                os.sched_yield()
            assert [receive_payload(graph, engine) for _ in payloads] == payloads


def corrupt_stream(generator, stream):
    """Return the kind of the mutation."""
    start = generator.randrange(generator.choice([HEADER_BYTES, len(stream)]))
    stop = start + generator.randrange(1, 100)
    if (mutation := generator.choice(["flip", "delete", "insert"])) == "flip":
        stream[start] ^= 1 << generator.randrange(8)
    else:
        stream[start:stop] = b"" if mutation == "delete" else generator.randbytes(200)
    return mutation


@pytest.mark.parametrize("seed", range(2, 10))
def test_corrupted_stream_never_delivers_wrong_bytes(seed):
    generator = random.Random(seed)
    with start_host() as host:
        for generation in map(str, range(250)):
            (payloads, stream), graph = draw_stream(generator, 0, generation), MessageGraph()
            mutation = corrupt_stream(generator, stream)
            with connect_to_host(graph, *host, generation) as (engine, peer):
                peer.sendall(stream)
                peer.close()
                with pytest.raises(PeerError, match="frame" if mutation == "flip" else "failed"):
                    for payload in [*payloads, None]:
                        assert receive_payload(graph, engine) == payload


@pytest.mark.parametrize(
    ("create_stream", "reason"),
    [
        (lambda: bytes(100), "header is corrupt"),
        (lambda: encode_frame(b"data")[:-1] + b"?", "checksum of a frame"),
        (lambda: encode_frame(generation="0"), "another job or generation"),
        (lambda: encode_frame(job_id="other"), "another job or generation"),
        (lambda: encode_frame(byte_count=2**32 - 1), "does not match"),
        (lambda: encode_frame(node=5), "does not match"),
        (lambda: encode_frame(source=1), "does not match"),
        (lambda: encode_frame(source=2), "does not match"),
        (lambda: encode_frame(destination=2), "does not match"),
        (lambda: encode_frame(iteration=32), "does not match"),
        (lambda: encode_frame(node=0), "does not match"),
        (lambda: encode_frame(b"data", frame_count=2), "closed the connection"),
        (lambda: encode_frame(b"data")[:-3], "closed the connection"),
    ],
)
def test_invalid_stream_fails_the_engine(create_stream, reason):
    graph = MessageGraph()
    with connect_raw_peer(graph) as (engine, peer):
        graph.start_exchange(engine, [None, None], 1)
        peer.sendall(create_stream())
        peer.close()
        with pytest.raises(PeerError, match=reason) as raised:
            graph.finish_exchange(engine)
    assert raised.value.host_index == 0


@pytest.mark.parametrize("source_count", [1, 2])
def test_repeated_message_neither_blocks_its_node_nor_replaces_another(source_count):
    graph = MessageGraph()
    with connect_raw_peer(graph) as (engine, peer):
        peer.sendall(encode_frame(b"data", iteration=1) * 2 + encode_frame(b"first"))
        assert receive_payload(graph, engine) == b"first"
        graph.start_exchange(engine, [None, None], source_count)
        with pytest.raises(PeerError, match="arrived twice") as raised:
            graph.finish_exchange(engine)
    assert raised.value.host_index == 0


@pytest.mark.parametrize("is_peer_lost", [False, True])
def test_pending_send_outlasts_its_iteration(is_peer_lost):
    payload, graph = bytes(2**26), MessageGraph()  # It exceeds the buffers of both sockets.
    with connect_raw_peer(graph) as (engine, peer):
        graph.start_exchange(engine, [payload, None], 1)
        peer.sendall(encode_frame(b"data"))
        assert graph.finish_exchange(engine)[0] == b"data"
        assert engine.monitor.list_pending_peers() == [0]
        if is_peer_lost:
            peer.close()
            with pytest.raises(PeerError):
                graph.finish_exchange(engine)
        else:
            with peer.makefile("rb") as file:
                assert file.read(HEADER_BYTES + len(payload))[HEADER_BYTES:] == payload
            wait_until(lambda: not engine.monitor.list_pending_peers(), "the end of the send")


class PriorityGraph(Graph):
    """Queues large messages, and then an urgent one."""

    def __init__(self):
        super().__init__(open_iteration_count=1)
        self.large = self.add_node("send_large", [], self.send_large_messages)
        self.large.add_dependencies(self.large.get_earlier())
        started = self.add_node("start", [self.large], "start")
        self.add_node("sent", [self.add_node("send", [started], self.send_urgent_message)], "sent")
        self.receivers = [self.add_node("", messages=Messages(2, "host", 5)) for _ in range(40)]
        self.urgent = self.add_node("urgent", messages=Messages(2, "host", 1))

    def send_large_messages(self, task):
        for node in self.receivers:
            task.broadcast_array(node, np.zeros(2**20, np.uint8))

    def send_urgent_message(self, task):
        task.broadcast_array(self.urgent, np.zeros(8, np.uint8))


def test_urgent_message_overtakes_queued_messages():
    graph, node_indices = PriorityGraph(), []
    with connect_raw_peer(graph) as (engine, peer), peer.makefile("rb") as file:
        file.peek(1)
        engine.finish_request(engine.take_request("start"))
        engine.take_request("sent")
        for _ in range(41):
            (header,) = np.frombuffer(file.read(HEADER_BYTES).rjust(FRAME.itemsize), FRAME)
            file.read(header["byte_count"])
            node_indices.append(header["node"])
    assert 0 < node_indices.index(graph.urgent.index) < 20


@pytest.mark.parametrize("high", [1, 256])
def test_every_flipped_bit_has_its_own_checksum(high):
    content = np.random.default_rng(0).integers(high, size=704, dtype=np.uint8)
    checksums = [hash_bytes(content)]
    for bit in range(8 * len(content)):
        changed = content.copy()
        changed[bit // 8] ^= 1 << bit % 8
        checksums.append(hash_bytes(changed))
    assert len(set(checksums)) == len(checksums)


@pytest.mark.parametrize("block_bytes", [8, 128, 4096])
def test_reordered_blocks_change_the_checksum(block_bytes):
    rng = np.random.default_rng(0)
    blocks = rng.integers(256, size=(64, block_bytes), dtype=np.uint8)
    assert len({hash_bytes(rng.permutation(blocks)) for _ in range(100)}) == 100
