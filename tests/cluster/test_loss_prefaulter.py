"""A member faults in pages while others are silent, and keeps them only for a new plan."""

from types import SimpleNamespace

import pytest

from shardembed.cluster.agent import loss_prefaulter
from shardembed.config.tables import build_table_layouts
from shardembed.storage.shards import ShardStore
from shardembed.system.arena import Arena
from tests.support.arenas import count_populated_bytes
from tests.support.checkpoints import build_job, build_row_wise_plan

MIB = 2**20
ADDRESSES = ("a", "b", "c", "d")


class Member:
    """Host 0 of 4, with a shard of 96 MiB."""

    def __init__(self):
        self.layouts = build_table_layouts(build_job([(3 * 2**18, 128)], "sgd"), 1)
        self.store = ShardStore(Arena(), self.layouts)
        self.apply_plan(4)
        self.initial_bytes = count_populated_bytes(self.store.arena)
        prepared = SimpleNamespace(store=self.store)
        handler = SimpleNamespace(prepared=prepared, has_started_training=True)
        self.executor = SimpleNamespace(handler=handler, is_aborted=False, addresses=ADDRESSES)
        self.prefaulter = loss_prefaulter.LossPrefaulter(self)

    def apply_plan(self, host_count):
        self.store.apply_plan(build_row_wise_plan(self.layouts, host_count), 0)

    def report_silence(self, silent_addresses, spare_addresses=()):
        """Return the growth of the populated memory since the start, in units of 16 MiB."""
        self.heartbeat_response = SimpleNamespace(
            silent_addresses=silent_addresses, spare_addresses=spare_addresses
        )
        if population := self.prefaulter.update_pages():
            population.result()
        return round((count_populated_bytes(self.store.arena) - self.initial_bytes) / (16 * MIB))


@pytest.fixture
def member(monkeypatch):
    monkeypatch.setattr(loss_prefaulter, "has_free_memory", lambda: True)
    monkeypatch.setattr(loss_prefaulter, "PREFAULT_NICENESS", 0)  # Other tests would starve it.
    return Member()


def test_pages_follow_the_silent_members_that_no_spare_replaces(member):
    for _ in range(2):
        assert member.report_silence(("b",), ("spare",)) == 0
        assert member.report_silence(("b", "former member")) == 2
        assert member.report_silence(("b", "c")) == 6
        assert member.report_silence(()) == 0
    member.store.arena.budget.set_limit(70 * MIB)
    assert member.report_silence(("b", "c")) == 3


@pytest.mark.parametrize(("host_count", "expected_growth"), [(2, 6), (3, 2), (4, 0)])
def test_next_generation_keeps_only_the_pages_of_its_shards(member, host_count, expected_growth):
    assert member.report_silence(("b", "c")) == 6
    member.executor.is_aborted = True
    assert member.report_silence(()) == 6
    member.apply_plan(host_count)
    shard = member.store.shards[0]
    expected = shard.weights.copy()
    member.executor.is_aborted = False
    assert member.report_silence(()) == expected_growth
    assert member.report_silence(("b",)) > expected_growth
    assert member.report_silence(()) == expected_growth
    assert (shard.weights == expected).all() and expected[-1].any()
