"""Print the step and the reference's digest after each step of a job.

Usage: python -m benchmarks.multihost.reference_digests job.toml [SECTION.KEY=VALUE ...] [--stdin]
With --stdin, only for the increasing steps that it reads.
"""

import itertools
import sys

import numpy as np

from shardembed.config.loader import load_job
from shardembed.numerics.digest import format_digest, hash_rows
from shardembed.reference.trainer import run_reference


class TableHasher:
    """Hashes again only the rows of a reference table that were looked up since the last call."""

    def __init__(self, table):
        self._table, self._find_slots, table.find_slots = table, table.find_slots, self.find_slots
        self._hashes, self._is_stale = np.zeros(0, np.uint64), np.zeros(0, np.bool_)
        self._total = 0

    def find_slots(self, row_ids):
        slots = self._find_slots(row_ids)
        self._is_stale[slots[slots < len(self._is_stale)]] = True
        return slots

    def compute_hash(self):
        table = self._table
        if added_count := table.slot_count - len(self._hashes):
            self._hashes = np.pad(self._hashes, (0, added_count))
            self._is_stale = np.pad(self._is_stale, (0, added_count), constant_values=True)
        slots = np.flatnonzero(self._is_stale)
        rows = (table.row_ids[slots], 0, table.weights.take(slots, 0), table.state.take(slots, 0))
        hashes = hash_rows(table.layout, table.table_index, *rows)
        self._total += int((hashes - self._hashes[slots]).sum())
        self._hashes[slots], self._is_stale[slots] = hashes, False
        return self._total


def compute_digest(trainer, hashers):
    """Return `trainer.get_digest()`. `hashers` is empty at the first call."""
    hashers[:] = hashers or map(TableHasher, trainer.tables)
    total = sum(hasher.compute_hash() for hasher in hashers)
    for index, _, row_ids, weights, state in trainer.get_chunks()[len(hashers) :]:
        total += int(hash_rows(trainer.layouts[index], index, row_ids, 0, weights, state).sum())
    return format_digest(total)


def main():
    job_path, *overrides = (argument for argument in sys.argv[1:] if argument != "--stdin")
    steps = map(int, sys.stdin) if "--stdin" in sys.argv else itertools.count(1)
    next_step, hashers = 0, []

    def print_digest(trainer):
        nonlocal next_step
        if next_step < trainer.progress.step and not (next_step := next(steps, 0)):
            sys.exit()
        if next_step == trainer.progress.step:
            print(next_step, compute_digest(trainer, hashers), flush=True)

    run_reference(load_job(job_path, overrides), None, print_digest)


if __name__ == "__main__":
    main()
