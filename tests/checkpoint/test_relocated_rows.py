"""Hosts commit the relocated rows that they hold, and a restore leaves them there."""

import gc
import threading
import weakref
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.checkpoint import restorer
from shardembed.checkpoint.errors import CorruptFileError
from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.reader import open_commit
from shardembed.checkpoint.redundancy.remote import RemoteDirectory
from shardembed.checkpoint.relocation import slot_loader, slot_map
from shardembed.checkpoint.relocation.slot_assignment import NO_HOLDER, SLOT, fill_slots
from shardembed.checkpoint.relocation.slot_permutation import (
    NO_SOURCE,
    list_chains,
    list_cycles,
    mark_sources,
)
from shardembed.checkpoint.snapshot import slot_contents, tracker
from shardembed.config.tables import ROW_KEY_BITS
from shardembed.storage.slots import NO_ROW, SlotChanges
from shardembed.system.cancellation import Cancellation
from tests.support.checkpoints import (
    CheckpointCluster,
    Host,
    build_job,
    build_row_wise_plan,
    draw_plan,
)
from tests.support.clusters import wait_until

# Two relocation classes. The last table is not relocated.
SHAPES = ((200, 32), (7, 32), (60, 5), (40, 32))
RELOCATED_TABLE_COUNT = 3


class RelocatingCluster(CheckpointCluster):
    """Before each update, moves the updated rows to random free slots of their managers."""

    def build_plan(self, host_count, pool_row_count=30, tables=range(RELOCATED_TABLE_COUNT)):
        plan = build_row_wise_plan(self.layouts, host_count)
        tables = [replace(item, is_relocated=i in tables) for i, item in enumerate(plan.tables)]
        return replace(plan, tables=tuple(tables), relocation_pool_row_count=pool_row_count)

    def begin_relocation(self, numbers, **options):
        self.begin_generation(numbers, self.build_plan(len(numbers)), **options)

    def check_rows(self):
        """Find the slot of each relocated row, and compare every row with the model."""
        self.slot_rows, self.locations = {}, {}
        if (slots := self.members[0].store.slots) is None:
            return super().check_rows()
        for item, start in zip(slots.ranges, slots.arrays.range_starts, strict=False):
            self.slot_rows |= {start + row: (item, row) for row in range(item.shard.row_count)}
        for host in self.members:
            entries, first_slot = (
                host.checkpointer.rows.list_slot_entries(),
                host.store.slots.first_slot,
            )
            for slot in np.flatnonzero(entries != NO_ROW):
                owner_slot = int(slots.get_owner_slots(slot, entries[slot]))
                assert self.locations.setdefault(owner_slot, first_slot + slot) == first_slot + slot
            for index, local in enumerate(host.store.shards):
                if index not in host.store.slots.local_starts:
                    self.check_values(local, slice(None), local, np.arange(local.shard.row_count))
        assert self.locations.keys() == {k for k, v in self.slot_rows.items() if not v[0].is_pool}
        for owner_slot, slot in self.locations.items():
            (owner, owner_row), (holder, row) = self.slot_rows[owner_slot], self.slot_rows[slot]
            rows = np.array([owner_row])
            self.check_values(
                self.get_local_shard(holder), slice(row, row + 1), self.get_local_shard(owner), rows
            )

    def check_values(self, holder, rows, owner, owner_rows):
        weights, state = self.model.read_shard(owner, owner_rows)
        assert holder.read_weights(rows).tobytes() == weights.tobytes()
        assert holder.state[rows].tobytes() == state.tobytes()

    def list_holders(self):
        """Return the directory of the host that holds each relocated row, by table and row ID."""
        holders = {}
        for owner_slot, slot in self.locations.items():
            owner, row = self.slot_rows[owner_slot]
            (row_id,) = self.get_local_shard(owner).get_row_ids(np.array([row]))
            holder = self.members[self.slot_rows[slot][0].host_index]
            holders[owner.shard.table_index, row_id] = holder.directory.name
        return holders

    def get_local_shard(self, item):
        return self.members[item.host_index].store.held_shards[item.local_index]

    def list_keys(self, slots, host_index):
        rows = [self.slot_rows[slot] for slot in slots]
        keys = [
            a.local_index << ROW_KEY_BITS | row for a, row in rows if a.host_index == host_index
        ]
        return np.array(keys, np.int64)

    def choose_moves(self, owner_slots):
        free_slots, moves = {}, {}
        for slot in self.rng.permutation(sorted(self.slot_rows.keys() - self.locations.values())):
            group = (slot % len(self.members), self.slot_rows[slot][0].class_index)
            free_slots.setdefault(group, []).append(slot)
        for owner_slot in owner_slots:
            group = (owner_slot % len(self.members), self.slot_rows[owner_slot][0].class_index)
            if free_slots.get(group):
                moves[owner_slot] = free_slots[group].pop()
        return moves

    def update_rows(self, fraction=0.3):
        if not self.locations:
            return super().update_rows(fraction)
        owner_slots = self.rng.permutation(list(self.locations))[
            : int(fraction * len(self.locations))
        ]
        moves = self.choose_moves(owner_slots)
        vacated = [self.locations[owner_slot] for owner_slot in moves]
        self.locations |= moves
        for index, host in enumerate(self.members):
            filled = [
                (slot - host.store.slots.first_slot, owner_slot // len(self.members))
                for owner_slot, slot in moves.items()
                if self.slot_rows[slot][0].host_index == index
            ]
            arrivals = np.array(filled, np.int32).reshape(-1, 2).T
            host.checkpointer.rows.record_moves(
                SlotChanges(self.list_keys(vacated, index), *arrivals)
            )
            host.checkpointer.rows.prepare_update(
                self.list_keys(map(self.locations.get, owner_slots), index)
            )
        for owner_slot in owner_slots:
            self.write_random_row(
                *self.slot_rows[owner_slot], *self.slot_rows[self.locations[owner_slot]]
            )
        for item, row in map(self.slot_rows.get, vacated):  # As the next step's early moves do.
            self.get_local_shard(item).weights[row] = np.nan
        self.step += 1

    def write_random_row(self, owner, owner_row, holder, row):
        (row_id,) = self.get_local_shard(owner).get_row_ids(np.array([owner_row]))
        local, table_index = self.get_local_shard(holder), owner.shard.table_index
        units = self.rng.integers(-(2**23), 2**23, local.layout.width)
        units = units // 512 if local.layout.is_block16 else units
        values = (units * local.layout.weight_quantization_step).astype(np.float32)
        local.write_weights(slice(row, row + 1), values[None])
        local.state[row] = self.rng.random()
        self.model.weights[table_index][row_id] = values
        self.model.state[table_index][row_id] = local.state[row]


@pytest.fixture
def cluster(tmp_path):
    with RelocatingCluster(tmp_path, build_job(SHAPES)) as cluster:
        yield cluster


def test_rows_that_move_before_the_sweep_are_saved_as_of_the_snapshot(cluster, gate):
    cluster.begin_relocation(range(3))
    for _ in range(6):  # The later snapshots also rewrite unchanged rows of retired segments.
        gate.is_open.clear()
        cluster.update_rows(0.1)
        cluster.take_snapshot()
        for _ in range(3):
            cluster.update_rows(0.2)
        gate.is_open.set()
        cluster.finish_commit()
    cluster.begin_relocation(range(3))
    assert cluster.step == 21


def test_each_row_is_live_in_exactly_one_segment(cluster):
    cluster.begin_relocation(range(4))
    cluster.train(1, 1.0)
    row_bytes = sum(count * 4 * (width + 1) for count, width in SHAPES[:RELOCATED_TABLE_COUNT])
    for _ in range(12):
        cluster.train(1, 0.3)
        segments = cluster.coordinator.manifest.segments
        assert sum(segment.live_bytes for segment in segments) == row_bytes
        assert sum(segment.row_bytes for segment in segments) <= 2 * row_bytes


def test_rows_return_to_their_shards_for_an_export(cluster):
    cluster.begin_relocation(range(3))
    cluster.train(3, 0.2)
    segments = cluster.coordinator.manifest.segments
    digests = [
        host.checkpointer.restorer.return_rows(host.store, segments, cluster.head.sequence)
        for host in cluster.members
    ]
    cluster.coordinator.check_digests(digests)
    CheckpointCluster.check_rows(cluster)
    cluster.begin_relocation(range(3))


@pytest.fixture
def decoded_rows(monkeypatch):
    """The number of rows that restores have decoded into slots, by the segment's name."""
    counts, decode_chunk = Counter(), slot_loader.decode_chunk
    lock = threading.Lock()

    def count_rows(layout, entry, content, name, positions):
        with lock:
            counts[name] += len(positions)
        return decode_chunk(layout, entry, content, name, positions)

    monkeypatch.setattr(slot_loader, "decode_chunk", count_rows)
    return counts


def test_rollback_reloads_only_changed_rows_into_their_slots(cluster, decoded_rows):
    cluster.begin_relocation(range(4))
    cluster.train(1, 1.0)
    cluster.train(3, 0.3)
    locations = dict(cluster.locations)
    assert any(owner_slot != slot for owner_slot, slot in locations.items())
    cluster.begin_relocation(range(4))
    assert (cluster.locations, decoded_rows.total()) == (locations, 0)
    cluster.update_rows(0.2)
    cluster.begin_relocation(range(4))
    assert (cluster.locations, decoded_rows.total()) == (locations, int(0.2 * len(locations)))


def test_restarted_hosts_read_relocated_rows_from_their_own_disks(cluster, decoded_rows):
    cluster.begin_relocation(range(4))
    cluster.train(1, 1.0)
    cluster.train(3, 0.3)
    cluster.stop_hosts(*range(4))
    remote_reads, read_ranges = [], RemoteDirectory.read_ranges

    def record_read(self, name, ranges):
        remote_reads.extend((name, byte_count) for _, byte_count in ranges)
        return read_ranges(self, name, ranges)

    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(RemoteDirectory, "read_ranges", record_read)
        cluster.begin_relocation(range(4))
    assert decoded_rows.total() == len(cluster.locations)
    segments = cluster.coordinator.manifest.segments
    index_bytes = sum(segment.file.byte_count - segment.index_offset for segment in segments)
    assert sum(count for name, count in remote_reads if "manifest" not in name) <= 3 * index_bytes


@pytest.mark.parametrize("numbers", [[0, 1, 3], [3, 2, 1, 0], [1, 2]])
def test_survivors_keep_their_rows_under_another_plan(cluster, numbers):
    cluster.begin_relocation(range(4))
    cluster.train(1, 1.0)
    cluster.train(3, 0.3)
    holders = cluster.list_holders()
    cluster.update_rows()
    cluster.destroy_hosts(*{0, 1, 2, 3} - set(numbers))
    cluster.begin_generation(numbers, cluster.build_plan(len(numbers), 200))
    kept = {row: name for row, name in holders.items() if int(name[-1]) in numbers}
    assert kept.items() <= cluster.list_holders().items()
    cluster.train(2)


@pytest.mark.parametrize("numbers", [[0, 1, 2, 3], [2, 0, 1], [0, 1]])
def test_unchanged_rows_move_to_their_new_slots_in_memory(cluster, decoded_rows, numbers):
    cluster.begin_relocation(range(3))
    cluster.train(1, 1.0)
    cluster.train(3, 0.3)
    holders = cluster.list_holders()
    cluster.begin_generation(numbers, cluster.build_plan(len(numbers), 200))
    moved = {row: name for row, name in cluster.list_holders().items() if name != holders[row]}
    assert decoded_rows.total() == len(moved) < len(holders) / 2
    assert not any(host.store.dropped_shards for host in cluster.members)
    cluster.train(2)


def test_arrays_of_a_restore_are_freed_without_a_garbage_collection(cluster, monkeypatch):
    cluster.begin_relocation(range(3))
    cluster.train(2, 1.0)
    old = [host.checkpointer.rows.committer.tracker.slot_contents for host in cluster.members]
    arrays = [weakref.ref(x) for each in old for x in (each.entries, each.snapshot_entries)]
    apply_slot_map = slot_loader.SlotLoader._apply_slot_map

    def record_arrays(loader, slot_map):
        arrays.append(weakref.ref(is_missing := apply_slot_map(loader, slot_map)))
        return is_missing

    monkeypatch.setattr(slot_loader.SlotLoader, "_apply_slot_map", record_arrays)
    gc.disable()
    try:
        cluster.begin_generation(range(3), cluster.build_plan(3, 200))
        assert len(arrays) == 9
        wait_until(lambda: all(array() is None for array in arrays), "the release of the arrays")
    finally:
        gc.enable()


def test_rows_of_dropped_shards_are_read_again_without_spare_memory(
    cluster, decoded_rows, monkeypatch
):
    cluster.begin_relocation(range(3))
    cluster.train(2, 1.0)
    pooled_count = sum(cluster.slot_rows[slot][0].is_pool for slot in cluster.locations.values())
    monkeypatch.setattr(restorer.ShardRestorer, "_get_spare_bytes", lambda *_: 0)
    cluster.begin_generation(range(3), cluster.build_plan(3, 200))
    assert decoded_rows.total() == pooled_count > 0


@pytest.mark.parametrize("seed", range(4))
def test_ordered_copies_apply_chains_and_cycles(seed):
    rng = np.random.default_rng(seed)
    sources = np.append(rng.permutation(40), NO_SOURCE).astype(np.int32)
    sources[rng.permutation(40)[:seed]] = NO_SOURCE
    is_filled, values = sources != NO_SOURCE, np.arange(41)
    pending = sources.copy()
    is_source = mark_sources(pending, np.zeros(41, np.int32))
    chains = [list_chains(pending, is_source, start, start + 1) for start in rng.permutation(41)]
    for target, source in np.concatenate([*chains, list_cycles(pending)]):
        values[target] = values[source]
    assert (values[is_filled] == sources[is_filled]).all()


def test_rows_of_a_lost_host_fill_the_free_slots_evenly_and_in_order():
    groups = np.array([[0, 40], [40, 60]])
    versions, holders = np.zeros(60, np.uint16), np.full(60, NO_HOLDER, np.int16)
    slots = np.zeros(60, SLOT)
    slots["entry"], versions[10:40] = NO_ROW, 7
    fill_slots(groups, versions, holders, slots)
    assert slots[1::2].tolist() == [(entry, 7) for entry in range(10, 40)]
    assert (slots["entry"][::2] == NO_ROW).all() and not versions.any()


def test_joining_host_keeps_the_shards_that_it_preloaded(cluster, decoded_rows):
    cluster.begin_relocation(range(3))
    cluster.train(1, 1.0)
    plan, manifest = cluster.build_plan(4), cluster.coordinator.manifest
    host = cluster.hosts[3] = Host(cluster.job, cluster.layouts, cluster.directory / "host-3")
    arguments = (manifest.segments, cluster.head.sequence, Cancellation())
    host.checkpointer.restorer.preload_shards(host.store, plan, 3, *arguments)
    cluster.begin_generation(range(4), plan)
    owner_slots = [slot for slot in cluster.locations if slot >= host.store.slots.first_slot]
    assert all(cluster.locations[slot] == slot for slot in owner_slots)
    assert decoded_rows.total() <= len(cluster.locations) - len(owner_slots)


def test_spare_preloads_the_slots_of_the_host_that_it_replaces(cluster, decoded_rows):
    cluster.begin_relocation(range(4))
    cluster.train(3, 0.5)
    plan, manifest = cluster.build_plan(4), cluster.coordinator.manifest
    host = cluster.hosts[4] = Host(cluster.job, cluster.layouts, cluster.directory / "host-4")
    arguments = (manifest.segments, cluster.head.sequence, Cancellation())
    host.checkpointer.restorer.preload_shards(host.store, plan, 2, *arguments)
    assert decoded_rows.total() > 0
    decoded_rows.clear()
    cluster.destroy_hosts(2)
    cluster.begin_relocation([0, 1, 4, 3])
    assert decoded_rows.total() == 0


def test_commit_without_changed_rows_has_slot_maps(cluster):
    cluster.begin_relocation(range(4))
    cluster.train(2)
    cluster.commit()
    locations = dict(cluster.locations)
    cluster.stop_hosts(*range(4))
    cluster.destroy_hosts(1)
    cluster.begin_relocation(range(4))
    assert cluster.locations == locations
    with open_commit([cluster.directory]) as commit:
        assert verify_commit(commit)["model_digest"] == cluster.head.model_digest


@pytest.mark.parametrize(
    "change",
    [
        lambda stored: replace(stored, sources=stored.sources[1:]),
        lambda stored: replace(stored, sources=memoryview(b"\1"), is_compressed=False),
        lambda stored: replace(stored, entries=stored.entries[4:]),
        lambda stored: replace(stored, segment_names=("unknown",) * 20),
        lambda stored: replace(stored, entries=memoryview(b"\x7f" * len(stored.entries))),
        lambda stored: replace(stored, entries=memoryview(bytes(len(stored.entries)))),
    ],
)
def test_invalid_slot_map_is_refused_and_a_full_restore_ignores_it(cluster, monkeypatch, change):
    cluster.begin_relocation(range(3))
    cluster.train(2)
    cluster.stop_hosts(*range(3))
    decode_record = slot_map.decode_record
    monkeypatch.setattr(slot_map, "decode_record", lambda *args: change(decode_record(*args)))
    with pytest.raises(CorruptFileError):
        cluster.begin_relocation(range(3))
    cluster.begin_relocation(range(3), is_full=True)
    assert all(owner_slot == slot for owner_slot, slot in cluster.locations.items())


@pytest.mark.parametrize("seed", range(10))
def test_random_plans_restore_relocated_rows(tmp_path, monkeypatch, seed):
    """Plans differ in their hosts, pools, relocated tables, owners and row permutations."""
    monkeypatch.setattr(tracker, "MAX_CHUNK_SPAN", 16)
    monkeypatch.setattr(slot_map, "BLOCK_SLOT_COUNT", 50)
    monkeypatch.setattr(slot_contents, "THREAD_SLOT_COUNT", 70)
    job = build_job(SHAPES, weight_dtype="block16" if seed >= 8 else "float32")
    with RelocatingCluster(tmp_path, job, seed) as cluster:
        rng = cluster.rng
        for _ in range(8):
            numbers = rng.permutation(5)[: rng.integers(2, 6)].tolist()
            plan = draw_plan(cluster.layouts, len(numbers), rng)
            tables = [
                replace(table, is_relocated=rng.random() < 0.8) for table in plan.embedding_tables
            ]
            pool_row_count = int(rng.choice([1, 10, 100]))
            plan = replace(
                plan, tables=(*tables, plan.dense_table), relocation_pool_row_count=pool_row_count
            )
            for _ in range(rng.integers(1, 3)):
                cluster.begin_generation(numbers, plan, is_full=rng.random() < 0.2)
                cluster.train(rng.integers(3), rng.random())
                cluster.update_rows(rng.random() / 2)


@pytest.mark.parametrize("seed", range(4))
def test_random_moves_commits_and_failures(tmp_path, monkeypatch, seed):
    """Each commit checks the digest, and each generation compares every row with the model."""
    monkeypatch.setattr(restorer, "get_snapshot_budget", lambda *_: [1, 2**20][seed % 2])
    monkeypatch.setattr(tracker, "MAX_CHUNK_SPAN", 16)
    with RelocatingCluster(tmp_path, build_job(SHAPES), seed) as cluster:
        rng, numbers = cluster.rng, [0, 1, 2, 3]
        for failure in rng.permutation(["rollback", "unconfirmed", "abandoned", "disks", "plan"]):
            cluster.begin_relocation(numbers)
            for _ in range(rng.integers(1, 4)):
                cluster.update_rows(rng.random() / 2)
                cluster.take_snapshot()
                cluster.update_rows(rng.random() / 2)
                cluster.finish_commit()
            if failure in ("unconfirmed", "abandoned"):
                cluster.take_snapshot()
                cluster.update_rows()
            if failure == "unconfirmed":
                cluster.swap_head()
            if failure == "disks":
                cluster.destroy_hosts(*rng.permutation(numbers)[:2].tolist())
            if failure == "plan":
                cluster.begin_generation(numbers, draw_plan(cluster.layouts, len(numbers), rng))
                cluster.commit()
        cluster.begin_relocation(numbers[:3])
