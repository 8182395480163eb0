"""Time one manager's key resolution with its undo log, and count the keys that a table loses.

python -m benchmarks.micro.key_resolution --rows 67108864
"""

import time
from typing import Annotated

import numpy as np
import typer

from shardembed.config.job import TableConfig
from shardembed.config.tables import ADMISSION_COUNTER_WIDTH, BUCKET_WIDTH
from shardembed.numerics.key_directory.buckets import (
    NO_ROW,
    WAY_COUNT,
    TableLookups,
    create_buckets,
    find_rows,
)
from shardembed.numerics.key_directory.resolution import KEY_RULES, build_key_rules, resolve_keys
from shardembed.storage.key_store import KeyStore
from shardembed.system.arena import Arena, Scope

QUERY_COUNT = 2**18
REPEAT_COUNT = 15


class Manager:
    def __init__(self, row_count: int, threshold: int) -> None:
        table = TableConfig(
            name="a",
            num_embeddings=row_count,
            embedding_dim=1,
            dynamic=True,
            admission_threshold=threshold,
        )
        width = BUCKET_WIDTH + ADMISSION_COUNTER_WIDTH * (threshold > 1)
        self.rules, self.scope = np.array([build_key_rules(table)], KEY_RULES)[0], Scope(Arena())
        self.store = KeyStore(
            self.scope, {0: create_buckets(table.row_count // WAY_COUNT, width)}, width
        )
        self.store.load_directory(0)
        self.clock = 0

    def run_step(self, keys: np.ndarray) -> float:
        """Return the CPU seconds per key."""
        self.clock += 1
        self.store.begin_step(self.clock)
        writer, lookups = (
            self.store.create_writer(self.clock, self.scope),
            TableLookups(self.store.live, keys),
        )
        start_time = time.thread_time()
        resolve_keys(writer, self.rules, lookups.addresses)
        return (time.thread_time() - start_time) / len(keys)


def main(
    rows: int = 2**26, threshold: Annotated[int, typer.Option(help="admission_threshold")] = 1
) -> None:
    manager, rng, key_count = Manager(rows, threshold), np.random.default_rng(), 0
    for load_factor in (0.8, 1.3):
        for start in range(key_count, key_count := int(load_factor * rows), QUERY_COUNT):
            manager.run_step(
                np.arange(start, min(start + QUERY_COUNT, key_count)).repeat(threshold)
            )
        is_lost = find_rows(manager.store.live, rng.integers(0, key_count, 2**22)) == NO_ROW
        print(f"{load_factor} keys per row: {is_lost.mean():.3%} have no row")
        for new_fraction in (0, 0.05, 1):
            seconds = []
            for _ in range(REPEAT_COUNT):
                keys = key_count - 1 - rng.integers(0, rows // 2, QUERY_COUNT)
                is_new = rng.random(QUERY_COUNT) < new_fraction
                seconds.append(
                    manager.run_step(
                        np.where(is_new, rng.integers(2**40, 2**63, QUERY_COUNT), keys)
                    )
                )
            print(f"  {new_fraction:.0%} new: {1e9 * np.median(seconds):.0f} ns per key")
        start_time = time.monotonic()
        manager.store.store_directory(manager.clock - 6, lambda keys: None)
        print(f"  a snapshot that undoes 6 steps: {time.monotonic() - start_time:.2f} s")


if __name__ == "__main__":
    typer.run(main)
