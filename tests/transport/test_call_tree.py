"""Calls of many hosts through relays."""

import collections
import contextlib
import threading

import pytest

from shardembed.errors import InvalidInputError, PeerError
from shardembed.system.cancellation import Cancellation
from shardembed.transport import call_tree
from shardembed.transport.call_tree import RELAY_METHOD, Call, TreeRouter
from shardembed.transport.methods import register_method
from shardembed.transport.routing import DELIVER_METHOD
from shardembed.transport.rpc import RpcClient
from tests.support.checkpoints import CheckpointCluster, inject_faults
from tests.support.mesh import JOB_ID, TIMEOUT_SECONDS, TOKEN, create_silent_listener, start_servers

HOST_COUNT, GROUP_SIZE = 36, 6


class Host:
    def __init__(self, server, silent_address):
        self.server, self.address, self.requests = server, server.address, []
        self.unreachable_addresses, self.sent_calls = set(), []
        self.client = client = RpcClient(JOB_ID, TOKEN)
        self.router = TreeRouter(server.methods, client)
        self.may_reply = threading.Event()
        self.may_reply.set()

        def call_async(address, method, *arguments, **options):
            self.sent_calls.append((method, address))
            address = silent_address if address in self.unreachable_addresses else address
            return RpcClient.call_async(client, address, method, *arguments, **options)

        client.call_async = call_async
        register_method(server, "negate", int, self._negate_number)

    def _negate_number(self, number):
        self.requests.append(number)
        self.may_reply.wait()
        if number < 0:
            raise InvalidInputError(f"{number} is negative")
        return -number

    def list_direct_addresses(self):
        return {address for method, address in self.sent_calls if method == DELIVER_METHOD}


@pytest.fixture
def hosts():
    """The last one is the sender."""
    with (
        start_servers(HOST_COUNT + 1) as servers,
        create_silent_listener("127.0.0.1") as listener,
        contextlib.ExitStack() as stack,
    ):
        hosts = [Host(server, f"127.0.0.1:{listener.getsockname()[1]}") for server in servers]
        for host in hosts:
            stack.callback(host.client.close)
            stack.callback(host.may_reply.set)
        yield hosts


def build_calls(hosts):
    return [Call(host.address, index, TIMEOUT_SECONDS) for index, host in enumerate(hosts[:-1])]


def check_calls(hosts, lost_indices=()):
    calls = build_calls(hosts)
    optional = [calls[index] for index in lost_indices]
    required = [call for call in calls if call not in optional]
    replies = hosts[-1].router.gather_replies("negate", required, optional, int, Cancellation())
    assert replies == {call.address: -call.request for call in required}
    assert all(hosts[call.request].requests == [call.request] for call in required)


def test_sender_calls_only_one_relay_per_group(hosts, monkeypatch):
    monkeypatch.setattr(call_tree, "RELAY_SECONDS", TIMEOUT_SECONDS)
    check_calls(hosts)
    relays = hosts[:-1:GROUP_SIZE]
    assert sorted(hosts[-1].sent_calls) == sorted((RELAY_METHOD, h.address) for h in relays)
    assert all(len(host.sent_calls) == GROUP_SIZE for host in relays)


def test_relay_that_fails_after_forwarding_causes_no_second_run(hosts):
    def fail_relay(point, **_):
        if point == "routing.relayed":
            raise PeerError("the reply is lost")

    with inject_faults(fail_relay):
        check_calls(hosts)
    assert len(hosts[-1].list_direct_addresses()) == HOST_COUNT


def test_silent_and_exiting_relays_and_their_broken_links_cost_only_time(hosts):
    silent, exiting, cut_off = hosts[0], hosts[GROUP_SIZE], hosts[2 * GROUP_SIZE]
    hosts[-1].unreachable_addresses.add(silent.address)
    hosts[-1].router.intermediaries = [hosts[1].address]
    exiting.client.close()
    cut_off.unreachable_addresses.add(hosts[2 * GROUP_SIZE + 1].address)
    check_calls(hosts)
    expected = [*hosts[: 2 * GROUP_SIZE], hosts[2 * GROUP_SIZE + 1]]
    assert hosts[-1].list_direct_addresses() >= {host.address for host in expected}


def test_lost_host_is_omitted_if_optional_and_raises_if_required(hosts):
    hosts[3].server.close()
    check_calls(hosts, lost_indices=[3])
    with pytest.raises(PeerError, match=hosts[3].address):
        hosts[-1].router.gather_replies("negate", build_calls(hosts), [], int, Cancellation())


def test_slow_or_failing_handler_affects_no_other_call_of_its_group(hosts):
    slow, failing, calls = hosts[1], hosts[2], build_calls(hosts)
    slow.may_reply.clear()
    calls[2] = calls[2]._replace(request=-2)
    futures = hosts[-1].router.start_calls("negate", calls, int)
    assert futures[hosts[3].address].result(TIMEOUT_SECONDS) == -3
    with pytest.raises(InvalidInputError, match="-2 is negative"):
        futures[failing.address].result(TIMEOUT_SECONDS)
    slow.may_reply.set()
    assert futures[slow.address].result(TIMEOUT_SECONDS) == -1
    assert (slow.requests, failing.requests) == ([1], [-2])


def test_commits_and_repairs_pass_relays_that_fail(tmp_path, monkeypatch):
    monkeypatch.setattr(call_tree, "MIN_TREE_HOST_COUNT", 4)
    counts = collections.Counter()

    def fail_some_relays(point, **_):
        counts[point] += 1
        if point == "routing.relayed" and counts[point] % 3 == 0:
            raise PeerError("the reply is lost")

    with CheckpointCluster(tmp_path) as cluster, inject_faults(fail_some_relays):
        cluster.begin_generation(range(9))
        cluster.train(3)
        cluster.destroy_hosts(3, 6)
        cluster.begin_generation([0, 1, 2, 4, 5, 7, 8])
        cluster.train(2, fraction=0.02)
        assert cluster.coordinator.is_redundant
        assert cluster.list_unreferenced_files() == []
        cluster.begin_generation([8, 7, 5], spares=[0, 1, 2, 4], is_full=True)
    assert counts["routing.relayed"] > 30
