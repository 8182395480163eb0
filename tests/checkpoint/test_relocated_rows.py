"""Hosts commit the relocated rows that they hold, and any plan restores them to their shards."""

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.checkpoint import host as host_module
from shardembed.checkpoint.snapshot import tracker
from shardembed.config.tables import ROW_KEY_BITS
from shardembed.storage.slots import SlotChanges
from tests.support.checkpoints import CheckpointCluster, build_job, build_row_wise_plan, draw_plan

# Two relocation classes. The last table is not relocated.
SHAPES = ((200, 32), (7, 32), (60, 5), (40, 32))
RELOCATED_TABLE_COUNT = 3


class RelocatingCluster(CheckpointCluster):
    """Before each update, moves the updated rows to random free slots of their managers."""

    def begin_relocation(self, numbers, pool_row_count=30):
        plan = build_row_wise_plan(self.layouts, len(numbers))
        tables = [
            replace(table, is_relocated=index < RELOCATED_TABLE_COUNT)
            for index, table in enumerate(plan.tables)
        ]
        plan = replace(plan, tables=tuple(tables), relocation_pool_row_count=pool_row_count)
        self.begin_generation(numbers, plan)
        self.slots = self.members[0].store.slots
        self.slot_rows = {
            start + row: (item, row)
            for item, start in zip(self.slots.ranges, self.slots.arrays.range_starts, strict=False)
            for row in range(item.shard.row_count)
        }
        owner_slots = [slot for slot, (item, _) in self.slot_rows.items() if not item.is_pool]
        self.locations = dict(zip(owner_slots, owner_slots, strict=True))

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
            host.checkpointer.record_moves(SlotChanges(self.list_keys(vacated, index), *arrivals))
            host.checkpointer.prepare_update(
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
        local.weights[row] = units * local.layout.weight_quantization_step
        local.state[row] = self.rng.random()
        self.model.weights[table_index][row_id] = local.weights[row]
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
    digests = [host.checkpointer.return_rows(segments) for host in cluster.members]
    cluster.coordinator.check_digests(digests)
    cluster.check_rows()


@pytest.mark.parametrize("seed", range(4))
def test_random_moves_commits_and_failures(tmp_path, monkeypatch, seed):
    """Each commit checks the digest, and each generation compares every row with the model."""
    monkeypatch.setattr(host_module, "get_snapshot_budget", lambda *_: [1, 2**20][seed % 2])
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
