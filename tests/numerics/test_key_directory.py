"""The kernels of a key directory against the Python model, and their undo log."""

import dataclasses
import random

import numpy as np
import pytest

from shardembed.config.job import TableConfig
from shardembed.config.tables import ADMISSION_COUNTER_WIDTH, BUCKET_WIDTH
from shardembed.numerics.key_directory import buckets as layout
from shardembed.numerics.key_directory.buckets import (
    TableLookups,
    TableUsage,
    find_rows,
    get_usage,
    list_keys,
    locate_buckets,
)
from shardembed.numerics.key_directory.resolution import (
    KEY_RULES,
    build_key_rules,
    expire_keys,
    list_swept_buckets,
    resolve_keys,
    resolve_step,
)
from shardembed.numerics.key_directory.warm_start import list_source_buckets, load_buckets
from shardembed.storage.key_store import KeyStore
from shardembed.system.arena import Arena, Scope
from tests.support.dynamic_table_model import DynamicTable, TableSettings

# Also with the bits of NaN and of -0.0 in either word.
SPECIAL_KEYS = [0, -1, -(2**63), 2**63 - 1, 0x7FC00000_7FC00001, 0x80000000, 0x7F800001 << 32]


def create_table(settings, **fields):
    table = TableConfig(
        name="a",
        num_embeddings=128 * settings.bucket_count,
        embedding_dim=1,
        dynamic=True,
        admission_threshold=settings.admission_threshold,
        eviction_policy=settings.eviction_policy,
        ttl_steps=settings.ttl_steps,
        **fields,
    )
    width = BUCKET_WIDTH + ADMISSION_COUNTER_WIDTH * (settings.admission_threshold > 1)
    return table, np.zeros((settings.bucket_count, width), np.uint32)


def draw_settings(generator):
    return TableSettings(
        bucket_count=generator.choice([1, 2, 3, 7]),
        admission_threshold=generator.choice([1, 1, 2, 3, 16]),
        ttl_steps=generator.choice([0, 0, 1, 5]),
        eviction_policy=generator.choice(["lru", "lru", "none"]),
    )


def run_steps(generator, model, table, buckets, step_count):
    universe = SPECIAL_KEYS + [random.Random(key).getrandbits(64) - 2**63 for key in range(2000)]
    weights = [rank**-0.7 for rank in range(1, len(universe) + 1)]
    for _ in range(step_count):
        keys = generator.choices(universe, weights, k=generator.choice([0, 10, 100, 600]))
        expected_rows, expected_resets = model.resolve_step(keys)
        rows, resets = resolve_step(buckets, table, np.array(keys, np.int64), model.clock)
        assert rows.tolist() == [-1 if row is None else row for row in expected_rows]
        assert resets.tolist() == expected_resets and not set(resets) & set(rows)
        assert np.array_equal(find_rows(buckets, np.array(keys, np.int64)), rows)


def check_contents(model, buckets):
    rows, keys, timestamps = (each.tolist() for each in list_keys(buckets))
    assert dict(zip(rows, keys, strict=True)) == model.keys
    assert dict(zip(rows, timestamps, strict=True)) == model.timestamps
    assert find_rows(buckets, np.array(keys, np.int64)).tolist() == rows


def test_bucket_width_matches_the_layout():
    assert (BUCKET_WIDTH, ADMISSION_COUNTER_WIDTH) == (layout.COUNTER_START, 2 * layout.WAY_COUNT)


@pytest.mark.parametrize("seed", range(24))
def test_steps_and_a_warm_start_equal_the_model(seed):
    generator = random.Random(seed)
    settings = draw_settings(generator)
    model, (table, buckets) = DynamicTable(settings), create_table(settings)
    run_steps(generator, model, table, buckets, 20)
    check_contents(model, buckets)
    usage = get_usage(buckets)
    assert usage.key_count == len(model.keys)
    assert usage.key_count == usage.admission_count - usage.eviction_count - usage.expiration_count

    next_settings = draw_settings(generator)
    if seed % 2:
        next_settings = dataclasses.replace(settings, ttl_steps=next_settings.ttl_steps)
    next_model, (next_table, target) = DynamicTable(next_settings), create_table(next_settings)
    expected_rows = next_model.load_warm_start(model)
    source_rows = load_buckets(buckets, target, model.clock, next_table).tolist()
    assert {row: each for row, each in enumerate(source_rows) if each >= 0} == expected_rows
    check_contents(next_model, target)
    assert get_usage(target) == TableUsage(len(expected_rows))
    for index in range(len(target)):
        sources = list_source_buckets(range(index, index + 1), len(target), len(buckets))
        part, source = np.ones_like(target[:1]), buckets[sources.start : sources.stop]
        rows = load_buckets(source, part, model.clock, next_table, len(buckets), index)
        assert np.array_equal(part[0], target[index])
        assert rows.tolist() == source_rows[128 * index :][:128]
    run_steps(generator, next_model, next_table, target, 8)


def test_200_new_keys_of_one_bucket_are_admitted_or_deferred():
    table, buckets = create_table(TableSettings(1))
    rows, resets = resolve_step(buckets, table, np.arange(200), 1)
    assert sorted(rows) == [-1] * 72 + [*range(128)] and not len(resets)
    rows, resets = resolve_step(buckets, table, np.arange(200, 210), 4)
    assert set(rows) == {-1} and resets.tolist() == [*range(14)]
    assert get_usage(buckets) == TableUsage(114, 128, 82, 0, 14, 0, 14 * 3)


def test_frozen_table_admits_and_expires_no_key():
    table, buckets = create_table(TableSettings(1, ttl_steps=1))
    (row,), _ = resolve_step(buckets, table, np.array([7]), 1)
    frozen, expected = create_table(TableSettings(1, ttl_steps=1), frozen=True)[0], buckets.copy()
    rows, resets = resolve_step(buckets, frozen, np.array([7, 8]), 9)
    assert (rows.tolist(), len(resets)) == ([row, -1], 0) and np.array_equal(buckets, expected)


def test_stored_directory_is_that_of_any_logged_step_while_later_ones_are_resolved():
    """The stored buckets go forward and back. Each change is marked, also after an undo."""
    generator, (table, expected) = random.Random(0), create_table(TableSettings(7, 2, 5))
    stored, scope, history = np.zeros_like(expected), Scope(Arena()), [expected.copy()]
    store = KeyStore(scope, {3: stored[:2], 8: stored[2:]}, stored.shape[1])
    store.load_directory(0)
    rules, marked = np.array([build_key_rules(table)], KEY_RULES)[0], []

    def run_step():
        clock, count = len(history), generator.choice([0, 3, 900, 20_000])
        keys = np.array([generator.randrange(3000) for _ in range(count)], np.int64)
        resolve_step(expected, table, keys, clock)
        history.append(expected.copy())
        store.begin_step(clock)
        writer, lookups = store.create_writer(clock, scope), TableLookups(store.live, keys)
        resolve_keys(writer, rules, lookups.addresses)
        swept = list_swept_buckets(rules, clock, 0, len(stored))
        expire_keys(writer, rules, swept, locate_buckets(store.live, swept))

    def mark_rows(keys):
        marked.extend((key & 0xFFFFFFFF) + 2 * (key >> 32 == 8) for key in keys.tolist())
        run_step()  # Between the selection of the buckets and their copy.

    for _ in range(40):
        run_step()
        clock, previous, marked[:] = (
            max(0, len(history) - 1 - generator.randrange(8)),
            stored.copy(),
            [],
        )
        store.store_directory(clock, mark_rows)
        assert np.array_equal(stored, history[clock])
        assert set(np.flatnonzero((stored != previous).any(axis=1))) <= set(marked)
