"""The buckets that a host manages, as of several steps ahead. See journal/design/dynamic-tables.md.

Keys are resolved before their step runs, in the live directory. The host's shards of the key table
are the stored directory, which `store_directory` brings to one step for a snapshot or evaluation.
"""

import itertools
from collections.abc import Callable, Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from shardembed.errors import InvalidJobError
from shardembed.faults import reach_fault_point
from shardembed.jit.compilation import kernel, load_kernel
from shardembed.numerics.key_directory import undo_log
from shardembed.numerics.key_directory.buckets import Buckets, add_usage
from shardembed.storage.row_keys import RowKeys, build_row_keys
from shardembed.system.arena import Scope
from shardembed.system.linux import get_core_count
from shardembed.system.threads import map_in_threads

# The open steps of the step graph, and a finished one that a recovery can undo.
LOGGED_STEP_COUNT = 11
COPIED_BUCKET_COUNT = 2**13


@kernel
def copy_buckets(source: Buckets, target: Buckets, is_selected: NDArray[np.bool_]) -> None:
    for bucket in range(len(source)):
        if is_selected[bucket]:
            source_words, target_words = source[bucket], target[bucket]
            for word in range(len(source_words)):
                target_words[word] = source_words[word]


def load_key_store_kernels() -> None:
    buckets, is_selected = np.zeros((1, 1), np.uint32), np.zeros(1, np.bool_)
    load_kernel(add_usage, buckets, np.zeros(1, np.int64), np.zeros((1, 1), np.int64))
    load_kernel(copy_buckets, buckets, buckets, is_selected)
    load_kernel(undo_log.undo_step, np.zeros((1, 1), np.int64), 0, buckets, 0, is_selected)


class KeyStore:
    """In shared memory. `stored` has the words of each key shard, by its local index.

    `live` has the same buckets, one shard after the other. Workers call `begin_step`,
    `create_writer` and `check_log`, and the agent the others.
    """

    def __init__(self, scope: Scope, stored: dict[int, Buckets], width: int) -> None:
        arena, counts = scope.arena, [len(buckets) for buckets in stored.values()]
        assert sum(counts) * width <= undo_log.MAX_WORD_COUNT  # The planner ensures it.
        self._arena, self.stored = arena, stored
        self.starts = dict(zip(stored, itertools.accumulate(counts, initial=0), strict=False))
        offset = arena.reserve(4 * sum(counts) * width)
        self.live: Buckets = arena.get_array(offset, np.uint32, sum(counts), width)
        # The records are resident only as far as steps have used them.
        self._records = arena.reserve(LOGGED_STEP_COUNT * undo_log.RECORD_BYTES)
        scope.add_blocks([offset, self._records])
        self._headers = scope.create_zeros(np.int64, LOGGED_STEP_COUNT, *undo_log.HEADER_SHAPE)
        self._log_clocks = scope.create_zeros(np.int64, LOGGED_STEP_COUNT)
        self._write_clocks = scope.create_zeros(
            np.uint32, self.live.nbytes >> undo_log.CLOCK_INDEX_SHIFT
        )
        self._stored_clock: int | None = None

    def discard_directory(self) -> None:
        """Record that only the stored directory is valid. No worker may be running."""
        self._stored_clock = None

    def load_directory(self, clock: int) -> None:
        """Copy the stored directory, which is that after the step with `clock`, to the live one."""

        def load_range(live: Buckets, stored: Buckets, _: slice) -> None:
            self._arena.populate_pages(self._arena.get_offset(live), live.nbytes)
            live[:] = stored

        self._visit_ranges(load_range)
        self._log_clocks.fill(0)
        self._write_clocks.fill(0)
        self._stored_clock = clock

    def begin_step(self, clock: int) -> None:
        """Discard the log of the step that is LOGGED_STEP_COUNT earlier."""
        index = clock % LOGGED_STEP_COUNT
        header, self._log_clocks[index] = self._headers[index], 0
        header[: 1 + header[0, 0], 0] = 0
        self._log_clocks[index] = clock

    def create_writer(self, clock: int, scope: Scope) -> undo_log.Writer:
        index = clock % LOGGED_STEP_COUNT
        log = (self._headers[index].ctypes.data, self._locate_records(index))
        directory = (self.live.ctypes.data, self._write_clocks.ctypes.data)
        return undo_log.Writer(clock, *directory, *log, scope.create_zeros(np.int64, 2).ctypes.data)

    def check_log(self, clock: int) -> None:
        if self._headers[clock % LOGGED_STEP_COUNT, 0, 0] > undo_log.MAX_CHUNK_COUNT:
            raise InvalidJobError(
                f"One step changes over {undo_log.RECORD_BYTES // 8} words of the key directory of "
                "one host. Add hosts, or lower training.batch_size."
            )

    def store_directory(self, clock: int, mark_rows: Callable[[RowKeys], None]) -> None:
        """Make the stored directory that after the step with `clock`, which must be resolved.

        Later steps may be resolved meanwhile: each of their writes is logged before it is copied.
        """
        if self._stored_clock in (None, clock):
            return
        assert self._stored_clock is not None
        clock_indices = (
            np.arange(0, self.live.nbytes, 4 * self.live.shape[1]) >> undo_log.CLOCK_INDEX_SHIFT
        )
        is_changed = self._write_clocks[clock_indices] > min(self._stored_clock, clock)
        for index, selected in self._iterate_shards(is_changed):
            mark_rows(build_row_keys(index, np.flatnonzero(selected)))
        self._visit_ranges(lambda live, stored, part: copy_buckets(live, stored, is_changed[part]))
        reach_fault_point("keys.copied", clock=clock)
        for later_clock in sorted(
            self._log_clocks[self._log_clocks > clock].tolist(), reverse=True
        ):
            log = later_clock % LOGGED_STEP_COUNT
            for index, selected in self._iterate_shards(is_changed):
                shard = (self.stored[index], self.starts[index], selected)
                undo_log.undo_step(self._headers[log], self._locate_records(log), *shard)
            self.check_log(later_clock)
        assert self._log_clocks.max() <= clock + LOGGED_STEP_COUNT, "a needed log was discarded"
        self._stored_clock = clock

    def _locate_records(self, log_index: int) -> int:
        return self._arena.address + self._records + log_index * undo_log.RECORD_BYTES

    def _iterate_shards(self, flags: NDArray[np.bool_]) -> Iterator[tuple[int, NDArray[np.bool_]]]:
        for index, buckets in self.stored.items():
            yield index, flags[self.starts[index] :][: len(buckets)]

    def _visit_ranges(self, visit: Callable[[Buckets, Buckets, slice], None]) -> None:
        """Pass the live and the stored buckets of each range of `live`, on all available cores."""
        ranges: Sequence[tuple[Buckets, int]] = [
            (buckets[start : start + COPIED_BUCKET_COUNT], self.starts[index] + start)
            for index, buckets in self.stored.items()
            for start in range(0, len(buckets), COPIED_BUCKET_COUNT)
        ]

        def visit_range(item: tuple[Buckets, int]) -> None:
            part = slice(item[1], item[1] + len(item[0]))
            visit(self.live[part], item[0], part)

        map_in_threads(visit_range, ranges, get_core_count())
