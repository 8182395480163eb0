"""Connects a plain socket to an engine, and encodes its frames."""

import contextlib
import gc
import socket

import numpy as np

from shardembed.engine.engine import Engine
from shardembed.engine.kernels.frames import HEADER_BYTES, hash_header, hash_words
from shardembed.engine.kernels.state import ENGINE, FRAME
from shardembed.system.arena import Arena, Scope
from shardembed.transport.frames import compute_stream_id
from shardembed.transport.handshake import Hello
from shardembed.transport.mesh import Mesh
from shardembed.transport.sockets import parse_address
from tests.support.engines import ForkedPool
from tests.support.mesh import JOB_ID, TIMEOUT_SECONDS, request_connection, start_servers

RECEIVER_INDEX = 2


def hash_bytes(content):
    words = np.frombuffer(content, np.uint64)
    return hash_words(words.ctypes.data, words.nbytes)


def encode_frame(payload=b"", job_id=JOB_ID, generation="1", **fields):
    engine, frame = np.zeros(1, ENGINE)[0], np.zeros(1, FRAME)[0]
    engine["stream_id"] = compute_stream_id(job_id, generation) >> 1
    defaults = {"node": RECEIVER_INDEX, "destination": 1, "frame_count": 1}
    for name, value in (defaults | {"byte_count": len(payload)} | fields).items():
        frame[name] = value
    payload += bytes(-len(payload) % 8)
    frame["header_checksum"] = hash_header(engine, frame)
    frame["payload_checksum"] = hash_bytes(payload)
    return frame.tobytes()[-HEADER_BYTES:] + payload


@contextlib.contextmanager
def start_host():
    gc.collect()  # The address space has room for few arenas.
    with start_servers(1) as (server,):
        yield Arena(), server


@contextlib.contextmanager
def connect_to_host(graph, arena, server, generation="1"):
    """Yield the engine of host 1, and a plain socket that has authenticated as host 0."""
    mesh = Mesh(server, generation, 1, [server.address] * 2, {"host"})
    with (
        Scope(arena) as scope,
        contextlib.closing(ForkedPool(arena, 1)) as pool,
        contextlib.closing(mesh),
        socket.create_connection(parse_address(server.address)) as peer,
    ):
        peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        hello = Hello(JOB_ID, generation, 0, 1, 2)
        request_connection(peer, hello)
        mesh.connect(TIMEOUT_SECONDS)
        with contextlib.closing(Engine([graph], pool, mesh, scope)) as engine:
            yield engine, peer


@contextlib.contextmanager
def connect_raw_peer(graph):
    with start_host() as host, connect_to_host(graph, *host) as connection:
        yield connection
