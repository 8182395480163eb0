"""The shards that one host owns, in shared memory."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.progress import TrainingProgress
from shardembed.config.tables import KEY_TABLE_NAME, TableLayout, list_bucket_ranges
from shardembed.config.tables import ROW_KEY_BITS as ROW_KEY_BITS
from shardembed.numerics.codec import FLOAT32_HEADER
from shardembed.numerics.key_directory.buckets import USAGE_FIELD_COUNT, TableUsage, add_usage
from shardembed.numerics.row_format import decode_block16_rows, store_block16_rows
from shardembed.numerics.rows import describe_initializer, permute_rows
from shardembed.numerics.seeding import StoredRows, seed_rows
from shardembed.storage.key_store import KeyStore
from shardembed.storage.plan import Plan, Shard
from shardembed.storage.pre_images import PreImageLog
from shardembed.storage.row_keys import RowKeys
from shardembed.storage.slots import SlotLayout, has_relocation
from shardembed.system.addresses import ArenaOffset
from shardembed.system.arena import Arena, Scope
from shardembed.system.linux import get_core_count
from shardembed.system.prefaulted_block import PrefaultedBlock
from shardembed.system.threads import map_in_threads

INITIALIZATION_CHUNK_BYTES = 2**25


@dataclass(frozen=True, eq=False)
class LocalShard:
    """Local row `i` is the row at position `shard.position_start + i`."""

    shard: Shard
    layout: TableLayout
    # [row_count, layout.get_weight_words(column_count)]. See numerics/row_format.py.
    weights: NDArray[np.float32]
    state: NDArray[np.float32]  # [row_count, layout.get_state_width(column_count)]

    @property
    def weight_header(self) -> int:
        return self.layout.get_weight_header(self.shard.column_count)

    def read_weights(self, rows: slice | NDArray[np.int64]) -> NDArray[np.float32]:
        """Return the values of local `rows`. The result for a slice may be a view."""
        if self.weight_header == FLOAT32_HEADER:
            return self.weights[rows] if isinstance(rows, slice) else self.weights.take(rows, 0)
        rows = self._list_rows(rows)
        values = np.empty((len(rows), self.shard.column_count), np.float32)
        decode_block16_rows(self.weights, rows, values)
        return values

    def write_weights(self, rows: slice | NDArray[np.int64], values: NDArray[np.float32]) -> None:
        """Store `values`, which the table's format can represent."""
        if self.weight_header == FLOAT32_HEADER:
            self.weights[rows] = values
            return
        rows, values = self._list_rows(rows), np.require(values, np.float32, ["C", "W"])
        if values.shape != (len(rows), self.shard.column_count):
            raise ValueError(f"values of shape {values.shape} do not fit {len(rows)} rows")
        step = self.layout.weight_quantization_step
        store_block16_rows(values, self.weights, rows, self.weight_header, step)

    def read_range(self, start: int, stop: int) -> tuple[NDArray[np.float32], NDArray[np.float32]]:
        """See `export_format.rows.RowSource`."""
        return self.read_weights(slice(start, stop)), self.state[start:stop]

    def get_row_ids(self, local_rows: NDArray[np.int64]) -> NDArray[np.int64]:
        inverse = pow(self.shard.row_multiplier, -1, self.layout.row_count)
        return permute_rows(local_rows + self.shard.position_start, inverse, self.layout.row_count)

    def get_local_rows(self, row_ids: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return local rows. Those of other shards are outside `[0, shard.row_count)`."""
        positions = permute_rows(row_ids, self.shard.row_multiplier, self.layout.row_count)
        return positions - self.shard.position_start

    def describe_rows(self) -> StoredRows:
        shard, row_count = self.shard, self.layout.row_count
        columns = shard.column_start, shard.column_count, self.weight_header
        positions = shard.position_start, pow(shard.row_multiplier, -1, row_count), row_count
        return StoredRows(self.weights, self.state, *columns, *positions)

    def initialize_range(self, start: int, stop: int) -> None:
        """Reset the local rows in `[start, stop)` to their seeded values."""
        self.reset_rows(np.arange(start, stop))

    def reset_rows(self, rows: NDArray[np.int64]) -> None:
        """Give local rows their seeded values."""
        layout, rows = self.layout, np.require(rows, np.int64, ["C", "W"])
        arguments = describe_initializer(layout), layout.weight_quantization_step
        if len(rows) and not seed_rows(self.describe_rows(), rows, *arguments):
            raise IndexError(f"a row is outside {self.shard}")

    def _list_rows(self, rows: slice | NDArray[np.int64]) -> NDArray[np.int64]:
        """The kernels use raw addresses."""
        if isinstance(rows, slice):
            return np.arange(*rows.indices(len(self.weights)))
        if rows.min(initial=0) < 0 or rows.max(initial=-1) >= len(self.weights):
            raise IndexError(f"a row is outside {self.shard}")
        return np.require(rows, np.int64, ["C", "W"])


def count_shard_bytes(shards: Iterable[LocalShard]) -> int:
    return sum(local.weights.nbytes + local.state.nbytes for local in shards)


def can_keep_step_buffers(plan: Plan, previous: Plan, has_no_new_shard: bool) -> bool:
    """Return whether a host needs at least its step buffers under `plan`, or has room for them."""
    has_same_buffers = bool(plan.relocation_pool_row_count) == bool(
        previous.relocation_pool_row_count
    )
    is_join = plan.host_count > previous.host_count and has_no_new_shard
    return has_same_buffers and (plan.host_count < previous.host_count or is_join)


def has_same_placement(first: Plan, second: Plan) -> bool:
    """Return whether each host has the same shards and slots in both plans."""

    def describe_placement(plan: Plan) -> object:
        relocation = has_relocation(plan) and (
            plan.relocation_pool_row_count,
            [table.is_relocated for table in plan.tables],
        )
        return plan.host_count, relocation, list(plan.iterate_shards())

    return first == second or describe_placement(first) == describe_placement(second)


class ShardStore:
    """The authoritative weights and optimizer state of one host. Replicas are not stored here.

    After a step, a shard of a relocated table holds any rows of its class. See storage/slots.py.
    """

    def __init__(
        self,
        arena: Arena,
        layouts: tuple[TableLayout, ...],
        prefaulted: PrefaultedBlock | None = None,
    ) -> None:
        self.arena = arena
        self.prefaulted = prefaulted or PrefaultedBlock(arena)  # For the next plan's shards.
        self.layouts = layouts
        self.shards: list[LocalShard] = []
        self.slots: SlotLayout | None = None
        self.relocation_pools: list[LocalShard] = []
        # Slots of the previous plan, from which a restore copies rows.
        self.dropped_shards: list[LocalShard] = []
        self.pre_images: PreImageLog  # Of `held_shards`.
        self.keys: KeyStore | None = None  # Set if the plan has a key table.
        self._pre_image_scope = Scope(arena)
        self._assignment: tuple[Plan, int] | None = None

    @property
    def held_shards(self) -> list[LocalShard]:
        return [*self.shards, *self.relocation_pools]

    def limit_buffer_fraction(self, fraction: float) -> float:
        """Return the lower of `fraction` and the limit of the assigned plan."""
        limit = self._assignment[0].max_buffer_fraction if self._assignment else None
        return min(fraction, limit or fraction)

    def has_placement(self, plan: Plan, host_index: int) -> bool:
        """Return whether this host is `host_index` of a plan with the same shards and slots."""
        if self._assignment is None:
            return False
        return self._assignment[1] == host_index and has_same_placement(plan, self._assignment[0])

    def apply_plan(self, plan: Plan, host_index: int) -> None:
        """Store this host's shards of `plan`, with their seeded values."""
        self.assign_shards(plan, host_index)
        self._visit_ranges(self.shards, self.initialize_range)

    def assign_shards(self, plan: Plan, host_index: int, spare_bytes: int = 0) -> None:
        """Make `shards` this host's shards of `plan`, in the order of `plan.iterate_shards()`.

        A shard that is already stored keeps its `LocalShard` object and contents. The others are
        not resident and have undefined contents, until `initialize_range`.

        Slots that `plan` lacks stay in `dropped_shards`, as far as the shards then need at most
        `spare_bytes` more than under the larger of the two plans.
        """
        self.free_dropped_shards()
        if self._assignment == (plan, host_index):
            return  # The same plan reuses the free step buffers, which therefore stay resident.
        slots = SlotLayout(plan, self.layouts, host_index) if has_relocation(plan) else None
        if self.has_placement(plan, host_index):  # The pools keep their rows too.
            self.arena.release_free_memory()
            self._assignment = (plan, host_index)
            return
        previous, self._assignment = self._assignment, None
        old_shards, old_slots = self.held_shards, self.slots
        retained = {local.shard: local for local in self.shards}
        owned = [shard for owner, shard in plan.iterate_shards() if owner == host_index]
        self.shards = [retained.get(shard) or self.allocate_shard(shard) for shard in owned]
        self.relocation_pools = [
            self.allocate_shard(item.shard)
            for item in (slots.ranges if slots else ())
            if item.is_pool and item.host_index == host_index
        ]
        saved_bytes = count_shard_bytes(old_shards) - count_shard_bytes(self.held_shards)
        spare_bytes += max(0, saved_bytes) if spare_bytes else 0
        held = set(self.held_shards)
        for index, local in reversed(list(enumerate(old_shards))):
            has_slots = slots and old_slots and index in old_slots.local_starts
            if local not in held and has_slots and count_shard_bytes([local]) <= spare_bytes:
                spare_bytes -= count_shard_bytes([local])
                self.dropped_shards.append(local)
            elif local not in held:
                self.arena.free(self.arena.get_offset(local.weights))
        self._pre_image_scope.free()
        keeps_step_buffers = previous is not None and can_keep_step_buffers(
            plan, previous[0], len(retained.keys() & owned) == len(owned)
        )
        self.arena.release_free_memory(keeps_step_buffers)
        arrays = [(local.weights, local.state) for local in self.held_shards]
        self.pre_images = PreImageLog(self._pre_image_scope, arrays, slots)
        self.keys = self._create_key_store() if plan.has_key_table else None
        self.slots, self._assignment = slots, (plan, host_index)
        self.prefaulted.close()

    def _create_key_store(self) -> KeyStore:
        stored = {
            index: local.weights.view(np.uint32)
            for index, local in enumerate(self.shards)
            if local.layout.name == KEY_TABLE_NAME
        }
        return KeyStore(self._pre_image_scope, stored, self.layouts[-2].width)

    def store_keys(self, progress: TrainingProgress, mark_rows: Callable[[RowKeys], None]) -> None:
        """Give the shards of the key table their contents after the steps of `progress`."""
        if self.keys:
            self.keys.store_directory(progress.clock_offset + progress.step, mark_rows)

    def sum_key_usage(self, job: Job) -> tuple[TableUsage, ...]:
        """Return that of this host's stored buckets of each dynamic table."""
        stops = [buckets.stop for buckets in list_bucket_ranges(job).values()]
        sums = np.zeros((len(stops), USAGE_FIELD_COUNT), np.int64)
        for index, buckets in self.keys.stored.items() if self.keys else ():
            row_ids = self.shards[index].get_row_ids(np.arange(len(buckets)))
            add_usage(buckets, np.searchsorted(stops, row_ids, "right"), sums)
        return tuple(map(TableUsage._make, sums.tolist()))

    def free_dropped_shards(self) -> None:
        while self.dropped_shards:
            self.arena.release_block(self.arena.get_offset(self.dropped_shards.pop().weights))

    def initialize_range(self, local: LocalShard, start: int, stop: int) -> None:
        """Make the local rows in `[start, stop)` resident, with their seeded values."""
        self.populate_range(local, start, stop)
        local.initialize_range(start, stop)

    def populate_shard(self, local: LocalShard) -> None:
        self._visit_ranges([local], self.populate_range)

    def _visit_ranges(
        self, shards: list[LocalShard], visit: Callable[[LocalShard, int, int], None]
    ) -> None:
        """Call `visit` for ranges of local rows that cover `shards`, on all available cores."""
        ranges = []
        for local in shards:
            row_count = local.shard.row_count
            stride = max(1, INITIALIZATION_CHUNK_BYTES // local.weights.strides[0])
            ranges += [
                (local, start, min(start + stride, row_count))
                for start in range(0, row_count, stride)
            ]
        map_in_threads(lambda arguments: visit(*arguments), ranges, get_core_count())

    def populate_range(self, local: LocalShard, start: int, stop: int) -> None:
        for array in (local.weights[start:stop], local.state[start:stop]):
            self.arena.populate_pages(self.arena.get_offset(array), array.nbytes)

    def allocate_shard(self, shard: Shard) -> LocalShard:
        layout = self.layouts[shard.table_index]
        state_width = layout.get_state_width(shard.column_count)
        word_count = layout.get_weight_words(shard.column_count)
        weight_bytes = 4 * shard.row_count * word_count
        offset = self.prefaulted.reserve_block(weight_bytes + 4 * shard.row_count * state_width)
        return LocalShard(
            shard,
            layout,
            self.arena.get_array(offset, np.float32, shard.row_count, word_count),
            self.arena.get_array(
                ArenaOffset(offset + weight_bytes), np.float32, shard.row_count, state_width
            ),
        )
