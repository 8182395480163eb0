"""Agents restart without etcd and get SIGTERM, and some of their links to the spare are broken."""

import json
import threading
import time
from types import SimpleNamespace

import pytest

from shardembed.cluster.agent.peer_addresses import PEER_FILE_NAME
from shardembed.cluster.agent.peer_decommission import REPORT_METHOD, PeerDecommission, PeerReport
from shardembed.cluster.common.job_metadata import MemberRecord
from shardembed.cluster.common.settings import Timeouts
from tests.support.clusters import wait_until
from tests.support.control_network import InMemoryNetwork

SPARE = "0"
HOLDERS = "123"  # The agent ID is the address, so "3" wins a tie.


class RecordingDecommission(PeerDecommission):
    """Polls and selects the driver, but copies no files."""

    is_driver = False
    reached_ids = frozenset()
    poll_count = 0

    def _advance_attempt(self, reports, request):
        self.reached_ids = {report.heartbeat.member.agent_id for report in reports}
        super()._advance_attempt(reports, request)
        self.poll_count += 1

    def _request_copies(self, reports, request):
        self.is_driver = True

    def _end_attempt(self):
        self.is_driver = False

    def _get_attempt_phase(self):
        return "pending" if self.is_driver else None


def build_agent(directory, network, address):
    control_rpc = network.control_clients[address]
    control_rpc.router.intermediaries = ()  # No coordinator has replied since the restart.
    host = SimpleNamespace(
        directory=directory,
        member=MemberRecord(address, address, address, address),
        checkpointer=SimpleNamespace(run=None, get_inventory=lambda: SimpleNamespace(head=None)),
        clock=SimpleNamespace(get_time=time.monotonic),
        control_rpc=control_rpc,
        timeouts=Timeouts(host_seconds=1.0, wait_seconds=0.0),
        settings=SimpleNamespace(worker_count=1),
        get_known_run=lambda: None,
        status_write_time=time.monotonic(),
    )
    client = SimpleNamespace(
        heartbeat_response=None,
        is_leaving=address != SPARE,
        needs_release=True,
        is_disk_expendable=False,
        list_peer_addresses=lambda: list(network.tables),
    )
    return RecordingDecommission(host, client, lambda: None)


@pytest.fixture
def start_agents(tmp_path):
    ended, threads = threading.Event(), []

    def start_agents(disconnected_addresses, is_routing=True):
        network = InMemoryNetwork(4, is_silent=False)
        (tmp_path / PEER_FILE_NAME).write_text(json.dumps(list(network.tables)))
        for address in disconnected_addresses:
            network.blocked_pairs |= {(address, SPARE), (SPARE, address)}
        agents = {address: build_agent(tmp_path, network, address) for address in network.tables}
        for address, agent in agents.items():
            if not is_routing:  # As in a large cluster, if the sampled links are broken too.
                network.control_clients[address].router._choose_intermediaries = lambda *_: []
            threads.append(threading.Thread(target=agent.run_attempts, args=(ended,)))
            threads[-1].start()
        wait_until(lambda: all(agents[a].poll_count > 5 for a in HOLDERS), "six polls")
        return network, agents

    yield start_agents
    ended.set()
    for thread in threads:
        thread.join()


@pytest.mark.parametrize("disconnected_addresses", ["3", "23"])
def test_driver_is_an_agent_that_reaches_the_spare(start_agents, disconnected_addresses):
    _, agents = start_agents(disconnected_addresses, is_routing=False)
    (driver_id,) = (address for address in HOLDERS if agents[address].is_driver)
    assert driver_id not in disconnected_addresses
    # In this phase, no holder exits at its wait timeout.
    assert [agents[address].phase for address in HOLDERS] == ["pending"] * 3


def test_no_holder_waits_for_copies_if_none_reaches_the_spare(start_agents):
    _, agents = start_agents(HOLDERS)
    assert [agents[address].phase for address in HOLDERS] == ["no_receiver"] * 3


def test_calls_between_the_spare_and_holders_are_routed_through_a_polling_agent(start_agents):
    network, agents = start_agents("23")
    assert all(SPARE in agents[address].reached_ids for address in HOLDERS)
    assert sum(agents[address].is_driver for address in HOLDERS) == 1
    for address in HOLDERS:  # The spare downloads the pieces.
        report = network.control_clients[SPARE].call(address, REPORT_METHOD, SPARE, PeerReport, 5)
        assert report.heartbeat.member.agent_id == address
