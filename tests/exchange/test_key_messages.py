"""Managers and holders reject key queries and resets that do not match the plan."""

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.config.tables import build_table_layouts
from shardembed.data.batch import create_empty_batch
from shardembed.errors import InvalidMessageError
from shardembed.exchange.keys import manager, queries, resets
from shardembed.exchange.keys.routes import build_key_routes
from shardembed.exchange.routing import Routing
from shardembed.storage.shards import ShardStore
from shardembed.system.arena import Arena, Scope
from tests.support.hosts import build_plan
from tests.support.planning import SMALL_TABLES, build_job


class Manager:
    """Host 0 of 2."""

    def __init__(self):
        job = build_job(SMALL_TABLES[2:], width=1)
        self.job = replace(job, tables=tuple(replace(t, dynamic=True) for t in job.tables))
        self.scope, layouts = Scope(Arena()), build_table_layouts(self.job, 1)
        plan, store = build_plan(layouts, 2), ShardStore(self.scope.arena, layouts)
        store.apply_plan(plan, 0)
        store.keys.load_directory(0)
        self.routing = Routing(self.job, plan, 0, store, self.scope)
        self.routes = (self.routing.routes, build_key_routes(self.job, self.routing))

    def build_messages(self, keys):
        offsets = np.array([0, len(keys), len(keys)], np.int32)
        batch = create_empty_batch(self.job, 1)._replace(offsets=offsets, ids=keys.copy())
        result = queries.list_key_queries(*self.routes, 2, batch, self.scope)
        return np.split(result.messages, result.message_starts[1:])[:2]

    def find_invalid_host(self, messages):
        scope, keys = self.scope, self.routing.store.keys
        offsets = np.array([scope.arena.get_offset(scope.copy_array(each)) for each in messages])
        try:
            received = manager.receive_queries(
                self.routes[1], offsets, np.array([*map(len, messages)]), scope
            )
        except InvalidMessageError as error:
            return error.host_index
        keys.begin_step(1)
        directory = (manager.list_managed_buckets(self.routing, True), keys.create_writer(1, scope))
        return manager.answer_queries(scope.arena.address, *self.routes, *directory, received, 0)[0]


@pytest.fixture(scope="module")
def host():
    return Manager()


def test_truncated_misdirected_and_corrupt_queries_name_their_sender(host):
    own, other = host.build_messages(np.arange(40))
    assert host.find_invalid_host([own, own]) == -1
    for message in (other, own[:-8], own[:3], own[:0], np.append(own, own[:8])):
        assert host.find_invalid_host([own, message]) == 1
    rng, results = np.random.default_rng(0), []
    for _ in range(300):
        message = own.copy()
        message[rng.integers(len(message))] ^= 1 << rng.integers(8)
        results.append(host.find_invalid_host([own, message]))
    assert set(results) <= {-1, 1} and results.count(1) > 270


@pytest.mark.parametrize(
    "record", [[-1, 0], [9 << 32, 0], [100_096, 0], [0, 9 << 40], [0, -1], [0]]
)
def test_reset_outside_the_shards_names_its_sender(host, record):
    messages = [np.array(each, np.int64).view(np.uint8) for each in ([100_095, 0], record)]
    with pytest.raises(InvalidMessageError, match="host 1 sent row resets"):
        resets.read_resets(host.routing, messages, host.scope)


@pytest.mark.parametrize("shift", [0, 32, 48])
def test_keys_that_differ_in_any_bits_are_mostly_deduplicated(host, shift):
    empty_bytes = sum(map(len, host.build_messages(np.arange(0))))
    keys = np.random.default_rng(0).integers(0, 1000, 20_000) << shift
    assert sum(map(len, host.build_messages(keys))) - empty_bytes < 8 * 1500
