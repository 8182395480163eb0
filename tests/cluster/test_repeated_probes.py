"""An exclusion needs two failed probes of a pair, and later probes wait less for that pair."""

from shardembed.cluster.coordinator.hosts.probes import KNOWN_PAIR_TIMEOUT_SECONDS, probe_agents
from tests.support.control_network import InMemoryNetwork


def test_pair_that_fails_one_probe_is_not_reported():
    network = InMemoryNetwork(4)
    network.blocked_pairs |= {("1", "2"), ("1", "3")}
    control_rpc = network.control_clients["0"]
    start_calls = control_rpc.start_calls

    def repair_link_after_calls(*arguments):
        (future := start_calls(*arguments)).result()
        network.blocked_pairs -= {("1", "2")}
        return future

    control_rpc.start_calls = repair_link_after_calls
    result = probe_agents(control_rpc, {key: key for key in network.control_clients}, {}, 1)
    assert {frozenset(pair) for pair in result.broken_pairs} == {frozenset("13")}


def test_only_known_pairs_have_the_short_timeout():
    control_rpc, requests = InMemoryNetwork(3).control_clients["0"], []
    start_calls = control_rpc.start_calls
    control_rpc.start_calls = lambda *call: requests.append(call[1]) or start_calls(*call)
    result = probe_agents(control_rpc, {key: key for key in "012"}, {}, 60, {("2", "1")})
    assert not result.broken_pairs
    assert [request["1"] for request in requests] == [{"0": 60, "2": KNOWN_PAIR_TIMEOUT_SECONDS}]


def test_pairs_with_a_dead_agent_are_not_reported():
    network = InMemoryNetwork(4, is_silent=False)
    network.blocked_pairs |= {(source, "3") for source in "012"}
    result = probe_agents(network.control_clients["0"], {key: key for key in "0123"}, {}, 1)
    assert (result.failed_ids, result.broken_pairs) == ({"3"}, set())
