"""Meshes of several hosts in one process, on loopback."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from shardembed.system.arena import Arena
from shardembed.transport.mesh import Mesh
from shardembed.transport.server import Server

JOB_ID = "job"
TOKEN = "test-token"
TIMEOUT_SECONDS = 60


class CountingArena(Arena):
    """Records the allocated blocks, so that a leak or a double free fails a test."""

    def __init__(self):
        super().__init__()
        self.live_blocks = set()

    def allocate(self, byte_count):
        offset = super().allocate(byte_count)
        self.live_blocks.add(offset)
        return offset

    def free(self, offset):
        self.live_blocks.remove(offset)
        super().free(offset)


@contextlib.contextmanager
def start_servers(host_count):
    with contextlib.ExitStack() as stack:
        yield [
            stack.enter_context(contextlib.closing(Server("127.0.0.1:0", JOB_ID, TOKEN)))
            for _ in range(host_count)
        ]


@contextlib.contextmanager
def connect_meshes(allocators, routes=("host",), worker_count=1, **options):
    """Yield one connected Mesh for each of `allocators`."""
    with start_servers(len(allocators)) as servers, contextlib.ExitStack() as stack:
        addresses = [server.address for server in servers]
        meshes = [
            Mesh(server, "1", index, addresses, routes, worker_count, allocators[index], **options)
            for index, server in enumerate(servers)
        ]
        for mesh in meshes:
            stack.callback(mesh.close)
        with ThreadPoolExecutor(len(meshes)) as executor:
            list(executor.map(lambda mesh: mesh.connect(TIMEOUT_SECONDS), meshes))
        yield meshes


def read_payloads(allocator, future):
    """Return the payload from each host, and free the blocks."""
    received = future.result(TIMEOUT_SECONDS)
    assert not (received.offsets % 8).any()
    payloads = [
        bytes(allocator.memory[offset : offset + length])
        for offset, length in zip(received.offsets, received.lengths, strict=True)
    ]
    for block in received.blocks:
        allocator.free(block)
    return payloads
