"""Calls around broken links."""

import contextlib
import socket
import threading

import msgspec
import pytest

from shardembed.errors import InvalidInputError, PeerError
from shardembed.transport import routing
from shardembed.transport.calls import Envelope
from shardembed.transport.event_loop import start_coroutine
from shardembed.transport.routing import DELIVER_METHOD, FORWARD_METHOD, RoutedCall, Router
from shardembed.transport.rpc import RpcClient, UnreachableError
from tests.support.clusters import wait_until
from tests.support.mesh import JOB_ID, TIMEOUT_SECONDS, TOKEN, create_silent_listener, start_servers


class Host:
    def __init__(self, server, silent_address):
        self.server, self.address, self.requests = server, server.address, []
        self.unreachable_addresses, self.sent_methods = set(), []
        self.client = client = RpcClient(JOB_ID, TOKEN)
        self.router = Router(server.methods, client, 0.05)
        self.may_reply = threading.Event()
        self.may_reply.set()

        def call_async(address, method, *arguments, **options):
            self.sent_methods.append(method)
            address = silent_address if address in self.unreachable_addresses else address
            return RpcClient.call_async(client, address, method, *arguments, **options)

        client.call_async = call_async
        server.register_method("record", self._record_request)

    def _record_request(self, header, payload):
        self.requests.append(header)
        self.may_reply.wait()
        if header == b"invalid":
            raise InvalidInputError("row 7")
        return header, payload


@pytest.fixture
def hosts():
    with start_servers(4) as servers, create_silent_listener("127.0.0.1") as silent_listener:
        silent_address = f"127.0.0.1:{silent_listener.getsockname()[1]}"
        hosts = [Host(server, silent_address) for server in servers]
        with contextlib.ExitStack() as stack:
            for host in hosts:
                host.router.intermediaries = [server.address for server in servers]
                stack.callback(host.client.close)
            yield hosts


def test_call_avoids_a_broken_link_and_a_failed_intermediary(hosts):
    source, destination, exited, _ = hosts
    source.unreachable_addresses.add(destination.address)
    exited.client.close()
    for header in (b"first", b"second"):
        reply = source.router.call(destination.address, "record", header, b"abc", TIMEOUT_SECONDS)
        assert (reply[0], bytes(reply[1])) == (header, b"abc")
    with pytest.raises(InvalidInputError, match="row 7"):
        source.router.call(destination.address, "record", b"invalid", timeout=TIMEOUT_SECONDS)
    assert destination.requests == [b"first", b"second", b"invalid"]


def test_call_of_a_slow_handler_takes_no_other_route(hosts):
    source, destination, *_ = hosts
    destination.may_reply.clear()
    with pytest.raises(UnreachableError, match="no progress"):
        source.router.call(destination.address, "record", b"slow", timeout=1)
    destination.may_reply.set()
    assert source.sent_methods == [DELIVER_METHOD]


def test_call_whose_reply_may_be_lost_takes_all_routes_and_runs_once(hosts, monkeypatch):
    monkeypatch.setattr(routing, "LOST_REPLY_SECONDS", 0)
    source, destination, *intermediaries = hosts
    destination.may_reply.clear()
    call = start_coroutine(source.router.call_async(destination.address, "record", b"slow"))
    wait_until(lambda: len(destination.server._tasks) == 3, "a connection of each route")
    destination.may_reply.set()
    assert call.result()[0] == b"slow"
    assert source.sent_methods == [DELIVER_METHOD, FORWARD_METHOD, FORWARD_METHOD]
    assert all(host.sent_methods == [DELIVER_METHOD] for host in intermediaries)
    assert destination.requests == [b"slow"]


def test_delayed_copy_of_a_finished_call_does_not_run(hosts):
    source, destination, intermediary, _ = hosts
    for header in (b"first", b"second"):
        source.router.call(destination.address, "record", header)
    request = Envelope("record", b"first")
    copy = RoutedCall(source.router._sender_id, 0, 0, destination.address, 30, request)
    with pytest.raises(PeerError, match="already ended"):
        source.client.call(intermediary.address, FORWARD_METHOD, msgspec.msgpack.encode(copy))
    assert destination.requests == [b"first", b"second"]


@pytest.mark.parametrize("is_silent", [False, True])
def test_call_fails_if_no_route_works(hosts, is_silent):
    source, destination, *_ = hosts
    destination.server.close()
    for host in hosts * is_silent:
        host.unreachable_addresses.add(destination.address)
    with pytest.raises(UnreachableError, match="no progress" if is_silent else "refused"):
        source.router.call(destination.address, "record", b"", timeout=1)


def test_long_call_finds_the_only_working_intermediary_among_many(hosts):
    source, destination, intermediary, _ = hosts
    source.unreachable_addresses.add(destination.address)
    with contextlib.ExitStack() as stack:
        refusing = [stack.enter_context(socket.socket()) for _ in range(15)]
        for each in refusing:
            each.bind(("127.0.0.1", 0))
        addresses = [f"127.0.0.1:{each.getsockname()[1]}" for each in refusing]
        source.router.intermediaries = [*addresses, intermediary.address]
        for _ in range(3):
            source.router._detours.clear()
            reply = source.router.call(destination.address, "record", b"read", timeout=20)
            assert reply[0] == b"read"


def test_only_a_destination_that_has_received_a_call_is_late(hosts):
    source, destination, *_ = hosts
    destination.may_reply.clear()
    call = start_coroutine(source.router.call_async(destination.address, "record", b"slow"))
    wait_until(lambda: destination.address in source.router.late_addresses, "a late reply")
    destination.may_reply.set()
    call.result()
    assert not source.router.late_addresses
    source.unreachable_addresses.add(destination.address)
    destination.may_reply.clear()
    call = start_coroutine(source.router.call_async(destination.address, "record", b"detour"))
    wait_until(lambda: b"detour" in destination.requests, "the call through an intermediary")
    assert not source.router.late_addresses
    destination.may_reply.set()
    call.result()
