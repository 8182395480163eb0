"""Like reference_digests.py, for a job whose updated rows do not fit this machine.

Usage: python -m benchmarks.multihost.evicting_reference job.toml [SECTION.KEY=VALUE ...]

A first pass finds the last step that reads each row. After that step, only the row's part of the
digest is kept. On `marketplace` that needs a third of the memory. Dynamic tables and warm starts
are not supported.
"""

import itertools
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from shardembed.config.loader import load_job
from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.data.reading.schedule import StepSchedule
from shardembed.numerics.digest import format_digest, hash_rows
from shardembed.reference.kernels import EMPTY, assign_slots
from shardembed.reference.table import SparseTable
from shardembed.reference.trainer import MAX_THREAD_COUNT, ReferenceTrainer


class EvictingTable(SparseTable):
    def __init__(self, table_index, layout, step_count):
        super().__init__(table_index, layout)
        self.last_steps = np.zeros(layout.row_count, np.min_scalar_type(step_count))
        self.digest = 0
        self._read_slots = np.zeros(0, np.int64)

    def find_slots(self, row_ids):
        previous_count, slots = self.slot_count, super().find_slots(row_ids)
        is_read = np.zeros(self.slot_count, bool)
        is_read[slots] = True
        self._read_slots = np.flatnonzero(is_read)
        self.digest -= self._hash_slots(self._read_slots[self._read_slots < previous_count])
        return slots

    def finish_step(self, step):
        """Return the table's digest, and free the slots that no later step reads."""
        slots = self._read_slots
        self.digest += self._hash_slots(slots)
        freed = slots[self.last_steps[self.row_ids[slots]] == step]
        if len(freed):
            count = self.slot_count - len(freed)
            moved = np.setdiff1d(np.arange(count, self.slot_count), freed, assume_unique=True)
            for array in (self.row_ids, self.weights, self.state):
                array[freed[: len(moved)]] = array[moved]
            self.state[count : self.slot_count], self.slot_count = 0, count
            self._buckets.fill(EMPTY)
            row_ids = self.row_ids[:count].copy()
            assign_slots(self._buckets, self.row_ids, 0, row_ids, np.empty_like(row_ids))
        return self.digest

    def _hash_slots(self, slots):
        rows = self.row_ids[slots], 0, self.weights[slots], self.state[slots]
        return int(hash_rows(self.layout, self.table_index, *rows).sum())


def iterate_digests(job):
    if job.dynamic_table_indices or job.warm_start:
        sys.exit("dynamic tables and warm starts are not supported")
    listing = list_dataset(job, "train")
    step_count = StepSchedule(job, listing, "train").step_count
    trainer = ReferenceTrainer(job, step_count, listing.sample_count)
    trainer.tables = [EvictingTable(t.table_index, t.layout, step_count) for t in trainer.tables]
    for step, batch in enumerate(iterate_batches(job, listing, "train"), 1):
        bounds = itertools.pairwise(batch.offsets[:: batch.sample_count])
        for index, (start, stop) in zip(trainer.runner.features.table_indices, bounds, strict=True):
            trainer.tables[index].last_steps[batch.ids[start:stop]] = step
    with ThreadPoolExecutor(MAX_THREAD_COUNT) as executor:
        for step, batch in enumerate(iterate_batches(job, listing, "train"), 1):
            trainer.run_step(batch)
            digests = executor.map(
                EvictingTable.finish_step, trainer.tables, itertools.repeat(step)
            )
            index, _, row_ids, weights, state = trainer.get_chunks()[-1]
            dense_hashes = hash_rows(trainer.layouts[index], index, row_ids, 0, weights, state)
            yield step, format_digest(sum(digests) + int(dense_hashes.sum()))


if __name__ == "__main__":
    for step, digest in iterate_digests(load_job(sys.argv[1], sys.argv[2:])):
        print(step, digest, flush=True)
