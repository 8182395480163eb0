"""Background frames stay within their window, and no other frame waits for them."""

import random

import numpy as np
import pytest

from shardembed.engine.kernels.frames import FRAME_BYTES, HEADER_BYTES
from shardembed.engine.kernels.send_queues import ACKNOWLEDGMENT_NODE
from shardembed.engine.kernels.state import FRAME
from shardembed.errors import PeerError
from shardembed.transport.tuning import MeshTuning
from tests.support.engines import MessageGraph, start_engines
from tests.support.mesh import TIMEOUT_SECONDS
from tests.support.raw_peer import connect_raw_peer, encode_frame

HALF_WINDOW_BYTES = MeshTuning().background_bytes // 2
MIN_BACKGROUND_BYTES = MeshTuning().min_background_bytes
SMALL_BYTES = MIN_BACKGROUND_BYTES - 8


class PromotingGraph(MessageGraph):
    def __init__(self, route="host", is_all_to_all=False):
        super().__init__(route, is_all_to_all, is_background=True)
        requested = self.add_node("request_promotion", action="promotion")
        requested.add_dependencies(requested.get_earlier())
        self.add_promotion(self.received, [requested])

    def promote_next_iteration(self, engine):
        engine.finish_request(engine.take_request("promotion"))


def read_frame(peer):
    peer.settimeout(TIMEOUT_SECONDS)
    with peer.makefile("rb", buffering=0) as stream:

        def read_bytes(count):
            content = b""
            while len(content) < count:
                content += stream.read(count - len(content)) or pytest.fail("the stream ended")
            return content

        frame = np.frombuffer(bytes(FRAME_BYTES - HEADER_BYTES) + read_bytes(HEADER_BYTES), FRAME)
        read_bytes(int(frame["byte_count"][0]))
    return frame[0]


def read_iterations(peer, frame_count):
    return [int(read_frame(peer)["iteration"]) for _ in range(frame_count)]


def encode_acknowledgment(byte_count):
    return encode_frame(node=ACKNOWLEDGMENT_NODE, frame_count=0, item_count=byte_count)


def test_frames_wait_for_an_acknowledgment_or_a_promotion():
    graph = PromotingGraph()
    with connect_raw_peer(graph) as (engine, peer):
        for byte_count in [HALF_WINDOW_BYTES] * 4 + [SMALL_BYTES]:
            graph.start_exchange(engine, [bytes(byte_count), None], 0)
        assert read_iterations(peer, 3) == [0, 1, 4]  # One worker sends them in order.
        peer.sendall(encode_acknowledgment(HALF_WINDOW_BYTES))
        assert read_iterations(peer, 1) == [2]
        for _ in range(3):
            graph.promote_next_iteration(engine)
        graph.start_exchange(engine, [bytes(SMALL_BYTES), None], 0)
        assert read_iterations(peer, 1) == [5]
        assert engine.monitor.list_pending_peers() == [0]
        graph.promote_next_iteration(engine)
        assert read_iterations(peer, 1) == [3]


def test_only_large_frames_are_acknowledged():
    graph = PromotingGraph()
    with connect_raw_peer(graph) as (_, peer):
        for iteration, byte_count in enumerate([SMALL_BYTES, MIN_BACKGROUND_BYTES]):
            peer.sendall(encode_frame(bytes(byte_count), iteration=iteration))
        frame = read_frame(peer)
    assert (frame["node"], frame["item_count"]) == (ACKNOWLEDGMENT_NODE, MIN_BACKGROUND_BYTES)


@pytest.mark.parametrize("byte_count", [0, HALF_WINDOW_BYTES + 1])
def test_invalid_acknowledgment_fails_the_engine(byte_count):
    graph = PromotingGraph()
    with connect_raw_peer(graph) as (engine, peer):
        graph.start_exchange(engine, [bytes(HALF_WINDOW_BYTES), None], 1)
        read_frame(peer)
        peer.sendall(encode_acknowledgment(byte_count))
        with pytest.raises(PeerError, match="does not match"):
            graph.finish_exchange(engine)


@pytest.mark.parametrize("route", ["host", "grid"])
@pytest.mark.parametrize("host_count", [2, 5, 7])
def test_acknowledgments_alone_deliver_every_frame(host_count, route):
    generator, hosts = random.Random(f"{route}{host_count}"), range(host_count)
    sizes = [0, 100, SMALL_BYTES, MIN_BACKGROUND_BYTES, 200_000]
    exchanges = [
        [[generator.randbytes(generator.choice(sizes)) for _ in hosts] for _ in hosts]
        for _ in range(6)
    ]
    graphs = [PromotingGraph(route, is_all_to_all=True) for _ in hosts]
    tuning = MeshTuning(background_bytes=1)
    with start_engines(graphs, routes={route}, tuning=tuning) as (engines, _, _):
        for host in generator.sample(hosts, host_count):
            for payloads in exchanges:
                graphs[host].start_exchange(engines[host], payloads[host], host_count)
        for payloads in exchanges:
            for host in hosts:
                expected = [row[host] for row in payloads]
                assert graphs[host].finish_exchange(engines[host]) == expected
