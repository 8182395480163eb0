"""The links between simulated agents, in memory that all of their processes share."""

import mmap
import random
import socket

import numpy as np

from shardembed.cluster.common.rpc import ControlRpcClient
from shardembed.transport import rpc, sockets
from shardembed.transport.sockets import parse_address
from tests.support.etcd import reserve_addresses
from tests.support.mesh import create_silent_listener

FIRST_PORT = 10000  # Below the ephemeral ports.
MAX_FULL_PROBE_COUNT = 16
SAMPLED_LINK_COUNT = 2


def allocate_shared(shape, dtype):
    """Return a zeroed array that forked processes share."""
    byte_count = int(np.prod(shape)) * np.dtype(dtype).itemsize
    return np.frombuffer(mmap.mmap(-1, byte_count), dtype).reshape(shape)


class Network:
    def __init__(self, agent_count):
        self._ip_address = parse_address(reserve_addresses(1)[0])[0]
        self.is_broken = allocate_shared((agent_count, agent_count), bool)
        self._silent_listener = create_silent_listener(self._ip_address)

    def get_address(self, agent_index):
        return f"{self._ip_address}:{FIRST_PORT + agent_index}"

    def get_agent_index(self, address):
        return parse_address(address)[1] - FIRST_PORT

    def break_links(self, agent_index, peers):
        self.is_broken[agent_index, peers] = self.is_broken[peers, agent_index] = True
        self.is_broken[agent_index, agent_index] = False

    def attach_process(self, agent_index):
        """Make the calls of this process obey `is_broken`. They use real sockets."""
        resolve_address, run_call = rpc.resolve_address, rpc.RpcClient._run_call

        def is_broken(address):
            return self.is_broken[agent_index, self.get_agent_index(address)]

        async def handle_probe(control_rpc, timeouts):
            """All pairs of 1,000 agents would take minutes here, so omit most working links."""
            addresses = list(timeouts)
            if len(addresses) > MAX_FULL_PROBE_COUNT:
                addresses = {
                    *filter(is_broken, addresses),
                    *random.sample(addresses, SAMPLED_LINK_COUNT),
                }
            return await probe_addresses(control_rpc, {key: timeouts[key] for key in addresses})

        probe_addresses, ControlRpcClient._handle_probe = (
            ControlRpcClient._handle_probe,
            handle_probe,
        )
        # Calls and port probes in the event loop use the second name.
        rpc.resolve_address = sockets.resolve_address = lambda address, flags=0: (
            (socket.AF_INET, self._silent_listener.getsockname())
            if is_broken(address)
            else resolve_address(address, flags)
        )

        def run_call_on_link(client, address, *arguments, **options):
            """No idle connection crosses a broken link."""
            for pool in list(client._pools.get(address, {}).values()) if is_broken(address) else ():
                pool.close_idle_channels()
            return run_call(client, address, *arguments, **options)

        rpc.RpcClient._run_call = run_call_on_link
