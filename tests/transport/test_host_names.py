"""Debian and Ubuntu resolve the name of a machine to 127.0.1.1, but only on that machine."""

import contextlib
import socket

import pytest

from shardembed.cluster.coordinator.port_probes import is_port_open
from shardembed.transport.event_loop import start_coroutine
from shardembed.transport.rpc import RpcClient
from shardembed.transport.server import Server


@pytest.fixture
def host_addresses(monkeypatch):
    addresses, get_addresses = {"node": "127.0.1.1"}, socket.getaddrinfo

    def resolve_name(host, *arguments, flags=0, **options):
        host = host if flags & socket.AI_NUMERICHOST else addresses.get(host, host)
        return get_addresses(host, *arguments, **options, flags=flags)

    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    return addresses


def test_other_hosts_reach_a_name_that_is_loopback_on_its_own_machine(host_addresses):
    with (
        contextlib.closing(Server("node:0", "job", "token")) as server,
        contextlib.closing(RpcClient("job", "token")) as client,
    ):
        assert server.address.startswith("node:")
        server.register_method("echo", lambda header, payload: (header, payload))
        host_addresses["node"] = "127.0.2.2"  # Another interface, as other hosts resolve the name.
        assert start_coroutine(is_port_open(server.address, 60)).result()
        assert client.call(server.address, "echo", b"1")[0] == b"1"
        call = client.call_async(server.address, "echo", b"2", is_pooled=False)
        assert start_coroutine(call).result()[0] == b"2"


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="IPv6 is disabled")
@pytest.mark.parametrize(("own", "other"), [("127.0.1.1", "::1"), ("::1", "127.0.2.2")])
def test_other_hosts_may_resolve_the_name_in_another_address_family(host_addresses, own, other):
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("the loopback interface has no IPv6 address")
    host_addresses["node"] = own
    with contextlib.closing(Server("node:0", "job", "token")) as server:
        host_addresses["node"] = other
        assert start_coroutine(is_port_open(server.address, 60)).result()


@pytest.mark.parametrize(
    ("name", "token"), [("node", None), ("localhost", "a"), ("127.0.1.1", "a")]
)
def test_other_loopback_addresses_are_not_exposed(host_addresses, name, token):
    with contextlib.closing(Server(f"{name}:0", "job", token)) as server:
        assert server.address.startswith("127.0.")
        port = server.address.rpartition(":")[2]
        assert start_coroutine(is_port_open(f"127.0.2.2:{port}", 60)).result() is False
