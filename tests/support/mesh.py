"""Meshes of several hosts in one process, on loopback."""

import contextlib
import ctypes
import socket
import struct
from concurrent.futures import ThreadPoolExecutor

from shardembed.transport.event_loop import run_blocking
from shardembed.transport.handshake import Handshake
from shardembed.transport.mesh import Mesh
from shardembed.transport.server import Server
from shardembed.transport.streams import Stream

JOB_ID = "job"
TOKEN = "test-token"
TIMEOUT_SECONDS = 60
BPF_RETURN, SO_ATTACH_FILTER, SO_DETACH_FILTER = 6, 26, 27


@contextlib.contextmanager
def start_servers(host_count):
    with contextlib.ExitStack() as stack:
        yield [
            stack.enter_context(contextlib.closing(Server("127.0.0.1:0", JOB_ID, TOKEN)))
            for _ in range(host_count)
        ]


@contextlib.contextmanager
def connect_meshes(host_count, routes=("host",), worker_count=4, **options):
    """Yield one connected Mesh for each host."""
    with start_servers(host_count) as servers, contextlib.ExitStack() as stack:
        addresses = [server.address for server in servers]
        meshes = [
            Mesh(server, "1", index, addresses, routes, worker_count=worker_count, **options)
            for index, server in enumerate(servers)
        ]
        for mesh in meshes:
            stack.callback(mesh.close)
        with ThreadPoolExecutor(len(meshes)) as executor:
            list(executor.map(lambda mesh: mesh.connect(TIMEOUT_SECONDS), meshes))
        yield meshes


def request_connection(connection, hello):
    run_blocking(Handshake(Stream(connection), TOKEN, TIMEOUT_SECONDS).request_connection(hello))


def drop_packets(connection):
    """Discard all that arrives on `connection`, as after the loss of a firewall's entry."""
    instruction = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(instruction))
    connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)


def create_silent_listener(ip_address):
    """Return a listener with a full queue. It drops all packets, as a broken link does."""
    listener = socket.create_server((ip_address, 0), backlog=0)
    socket.create_connection(listener.getsockname()).close()
    return listener
