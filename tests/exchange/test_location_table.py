"""The managers' orders keep every row in exactly one known slot, on any number of hosts."""

import numpy as np
import pytest

from shardembed.checkpoint.errors import DigestMismatchError
from shardembed.config.tables import ROW_KEY_BITS, ROW_MASK, build_table_layouts
from shardembed.data.batch import create_empty_batch
from shardembed.exchange.relocation import location_table
from shardembed.exchange.relocation.location_kernels import ACCESS, READ, SEND_EARLY
from shardembed.exchange.relocation.location_table import RowLocationTable
from shardembed.exchange.relocation.move_kernels import decode_order
from shardembed.exchange.relocation.moves import list_queries, read_locations
from shardembed.exchange.request_lists import NO_KEY
from shardembed.exchange.routing import Routing
from shardembed.exchange.sums.lists import HEADER_BITS
from shardembed.storage.shards import ShardStore
from shardembed.storage.slots import NO_ROW, SLOT_REUSE_STEP_COUNT, SlotLayout
from shardembed.system.arena import Arena, Scope
from tests.support.checkpoints import build_job, get_shared_arena
from tests.support.hosts import build_plan

ROW_COUNT = 3000
SAMPLE_COUNT = 8


def exchange_messages(arena, messages):
    """Return each receiver's offsets and lengths, given each sender's words and boundaries."""
    bounds = np.array([arena.get_offset(words) + 4 * starts for words, starts in messages])
    return list(zip(bounds[:, :-1].T.copy(), np.diff(bounds).T.copy(), strict=True))


@pytest.mark.parametrize("host_count", [2, 7, 150])
def test_every_lookup_finds_its_row_after_the_moves(host_count):
    job, arena, rng = (
        build_job([(ROW_COUNT, 1), (ROW_COUNT, 2)], "sgd"),
        Arena(),
        np.random.default_rng(0),
    )
    layouts, scope, hosts = build_table_layouts(job, 1), Scope(arena), range(host_count)
    options = {"relocation_pool_row_count": 4 * host_count}
    plan = build_plan(layouts, host_count, 3, 1, {"is_relocated": True}, **options)
    routings, floats = [], np.frombuffer(arena.memory, np.float32)
    for host in hosts:
        store = ShardStore(arena, layouts)
        store.assign_shards(plan, host)
        for local in store.shards:
            local.weights[:, 0] = local.get_row_ids(np.arange(local.shard.row_count))
        routings.append(Routing(job, plan, host, store, scope))
    tables = [RowLocationTable(routing.slots, scope) for routing in routings]
    shards = routings[0].routes.shards
    shard_offsets = np.max([routing.routes.shards["weights"] for routing in routings], axis=0)
    batch = create_empty_batch(job)._replace(
        labels=np.zeros((SAMPLE_COUNT, 1), np.float32),
        sample_weights=np.ones(SAMPLE_COUNT, np.float32),
        offsets=np.arange(2 * SAMPLE_COUNT + 1, dtype=np.int32),
    )
    for _ in range(3):
        ids = rng.integers(ROW_COUNT, size=(host_count, 2 * SAMPLE_COUNT))
        queries = [list_queries(routings[h], batch._replace(ids=ids[h]), scope) for h in hosts]
        ranges = exchange_messages(arena, [(each.entries, each.manager_starts) for each in queries])
        orders = [tables[host].plan_step(*ranges[host], scope)[0] for host in hosts]
        assert sum(each.host_starts[-1] for each in orders) <= 3 * ids.size
        ranges = exchange_messages(arena, orders)
        moves = [read_locations(routings[h], queries[h], *ranges[h], scope)[0] for h in hosts]
        for lists in zip(*moves, strict=True):
            for source, each in enumerate(lists):
                sums, starts = each.sent
                for target in np.flatnonzero(np.diff(starts)):
                    offsets = sums.sources[starts[target] : starts[target + 1]] >> HEADER_BITS
                    rows = slice(*lists[target].received.group_starts[source : source + 2])
                    floats[lists[target].installs.sums.targets[rows]] = floats[offsets // 4]
        keys = np.array([each.keys[each.lookup_queries] for each in queries])
        indices, rows = keys >> ROW_KEY_BITS, keys & ROW_MASK
        values = floats[shard_offsets[indices] // 4 + rows * shards["column_count"][indices]]
        np.testing.assert_array_equal(values, ids)
        keys = np.array([each.vacated_keys[each.lookup_queries] for each in queries])
        indices, rows = keys[keys != NO_KEY] >> ROW_KEY_BITS, keys[keys != NO_KEY] & ROW_MASK
        values = floats[shard_offsets[indices] // 4 + rows * shards["column_count"][indices]]
        np.testing.assert_array_equal(values, ids[keys != NO_KEY])
        indices = np.array([each.keys[each.lookup_queries] for each in queries]) >> ROW_KEY_BITS
        assert (hosts == shards["channel"][indices].T).mean() > 0.6


@pytest.mark.parametrize(("next_user", "expected_host"), [(0, 0), (1, 1), (2, 2), (3, 0)])
def test_a_shared_row_goes_to_the_user_that_needs_it_next(next_user, expected_host):
    """Hosts 0 to 2 use a row that host 0 holds. If the row leaves, host 0 reads its old slot."""
    layouts, scope = build_table_layouts(build_job([(8, 1)], "sgd"), 1), Scope(get_shared_arena())
    plan = build_plan(layouts, 4, 1, 1, {"is_relocated": True}, relocation_pool_row_count=8)
    table = RowLocationTable(SlotLayout(plan, layouts, 0), scope)
    offsets = np.full(4, scope.arena.get_offset(scope.create_zeros(np.int32, 1)))

    def list_ranges(*users):
        return np.array([offsets, 4 * np.isin(range(4), users)])

    (orders, starts), _ = table.plan_step(*list_ranges(0, 1, 2), scope, list_ranges(next_user))
    kinds = [decode_order(int(order), 4, 0)[1:] for order in orders[: starts[1]]]
    moved_kinds = [(0, READ), (expected_host, ACCESS), (expected_host, SEND_EARLY)]
    assert kinds == (moved_kinds if expected_host else [(0, ACCESS)])
    (orders, _), _ = table.plan_step(*list_ranges(0), scope)
    assert (decode_order(int(orders[0]), 4, 0)[0] == 0) == (expected_host == 0)


@pytest.mark.parametrize("avoided_share", [0, 0.5, 1])
def test_a_host_passes_on_its_avoided_share_of_the_shared_rows(avoided_share):
    """Both hosts use 1,000 rows that host 0 holds."""
    table, scope = create_manager(2000, 8000)
    table.avoided_shares[0] = avoided_share
    offsets = np.full(2, scope.arena.get_offset(scope.copy_array(np.arange(1000, dtype=np.int32))))
    move_counts = [table.plan_step(offsets, np.full(2, 4000), scope)[1].shape[1] for _ in range(2)]
    assert move_counts == [pytest.approx(1000 * avoided_share, rel=0.1), 0]


def create_manager(row_count, pool_row_count):
    """Return the table of host 0 of two hosts, of which host 0 owns all rows."""
    layouts = build_table_layouts(build_job([(row_count, 1)], "sgd"), 1)
    options = {"relocation_pool_row_count": pool_row_count}
    plan = build_plan(layouts, 2, 1, 1, {"is_relocated": True}, **options)
    scope = Scope(get_shared_arena())
    return RowLocationTable(SlotLayout(plan, layouts, 0), scope), scope


def plan_query(table, scope, host, entry):
    """Plan a step in which only `host` uses a row. Return the row's new location if it moves."""
    offsets = np.full(2, scope.arena.get_offset(scope.copy_array(np.array([entry], np.int32))))
    _, moves = table.plan_step(offsets, 4 * (np.arange(2) == host), scope)
    return moves[1].tolist()


def test_vacated_slot_is_not_reused_while_its_move_may_be_undone():
    table, scope = create_manager(8, 2)  # The manager has one spare slot on each host.
    assert [plan_query(table, scope, host, 0) for host in (1, 0)] == [[5], [4]]
    locations = [plan_query(table, scope, 1, 1) for _ in range(SLOT_REUSE_STEP_COUNT)]
    assert locations == [[], [], [5]]


@pytest.mark.parametrize(
    ("own_entries", "other_entry", "is_valid"),
    [
        ([3, NO_ROW, 1, NO_ROW, 0], 2, True),
        ([3, NO_ROW, 1, NO_ROW, 0], NO_ROW, False),
        ([3, 2, 1, NO_ROW, 0], 2, False),
        ([3, NO_ROW, 1, NO_ROW, 0], 4, False),
    ],
)
def test_loaded_locations_have_one_slot_per_row(monkeypatch, own_entries, other_entry, is_valid):
    monkeypatch.setattr(location_table, "EXCHANGED_SLOT_COUNT", 4)
    (table, scope), other_messages = (
        create_manager(8, 2),
        [b"\x80" + np.int32(other_entry).tobytes()],
    )

    def load_locations():
        table.load_locations(
            np.array(own_entries, np.int32).repeat(2),
            lambda messages: [messages[0], other_messages.pop() if other_messages else b""],
        )

    if not is_valid:
        with pytest.raises(DigestMismatchError, match="exactly one slot"):
            load_locations()
        return
    load_locations()
    assert [plan_query(table, scope, host, entry) for host, entry in [(1, 0), (0, 2)]] == [[], [1]]
