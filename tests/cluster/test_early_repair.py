"""When the members repair the commit's files during the wait for another one."""

from types import SimpleNamespace

import pytest

from shardembed.cluster.coordinator.observation import GenerationView
from shardembed.cluster.coordinator.rules.copies import select_repairing_addresses
from tests.cluster.test_decisions import IDS, POLICY, observe

UNREACHABLE = {"heartbeat_age_seconds": 3.0, "is_port_open": None}


def build_heartbeats(names):
    return [
        SimpleNamespace(
            member=SimpleNamespace(address=name),
            training_index=IDS.index(name) if name in IDS else None,
            is_leaving=False,
        )
        for name in names
    ]


@pytest.mark.parametrize(
    ("names", "change", "is_redundant", "expected"),
    [
        ("abcd", UNREACHABLE, True, "acd"),
        ("abcd", UNREACHABLE | {"heartbeat_age_seconds": 2.1}, True, ""),
        ("abcd", UNREACHABLE | {"is_port_open": True}, True, ""),
        ("abcd", UNREACHABLE, False, ""),
        ("abcde", UNREACHABLE, True, ""),
    ],
    ids=["unreachable", "not yet probed", "suspended", "another repair", "a spare preloads"],
)
def test_repair_begins_only_on_idle_links_for_an_unreachable_member(
    names, change, is_redundant, expected
):
    generation = GenerationView(IDS, is_redundant=is_redundant)
    observation = observe(names, {"b": change}, generation=generation)
    connected = build_heartbeats(names.replace("b", ""))
    assert select_repairing_addresses(observation, POLICY, connected) == tuple(expected)


@pytest.mark.parametrize(("is_port_open", "expected"), [(None, "acd"), (True, ""), (False, "")])
def test_new_coordinator_repairs_while_it_waits_for_its_predecessor(is_port_open, expected):
    observation = observe("acd", predecessor=(60.0, is_port_open), term_seconds=2.0)
    addresses = select_repairing_addresses(observation, POLICY, build_heartbeats("acd"))
    assert addresses == tuple(expected)
