"""Compares the distinct IDs of an input with the rows of its hashed and dynamic tables."""

import math
from collections import defaultdict
from typing import NamedTuple

from shardembed.config.job import Job, TableConfig
from shardembed.data.statistics.sketches import Sketch, estimate_distinct_count, merge_sketches

# Collisions of this share of the IDs cost about 0.001 of AUC. See journal/design/dynamic-tables.md.
MAX_COLLISION_RATE = 0.1
# Above it, the fullest buckets evict more than 0.1% of the keys.
MAX_DYNAMIC_LOAD = 0.8


class TableLoad(NamedTuple):
    table: TableConfig
    id_count: int  # An estimate of the distinct IDs of all its features.

    @property
    def collision_rate(self) -> float:
        """The expected share of the IDs of a hashed table whose row another ID selects too."""
        return 1 - (1 - 1 / self.table.row_count) ** max(self.id_count - 1, 0)

    @property
    def is_excessive(self) -> bool:
        if self.table.hash:
            return self.collision_rate > MAX_COLLISION_RATE
        admits_all = self.table.admission_threshold == 1
        return admits_all and self.id_count > MAX_DYNAMIC_LOAD * self.table.row_count

    def describe_load(self) -> str:
        table = self.table
        text = f"table {table.name!r}: about {self.id_count:,} IDs for {table.row_count:,} rows"
        if table.hash:
            text += f", {self.collision_rate:.1%} share a row"
        if not self.is_excessive:
            return text
        capacity = max(math.ceil(self.id_count / MAX_DYNAMIC_LOAD), table.num_embeddings)
        kind = "`dynamic = true` instead of hash, and " * table.hash
        return f"{text}; {kind}`num_embeddings = {capacity}` gives each a row"


def list_table_loads(job: Job, feature_sketches: Sketch) -> list[TableLoad]:
    """Return the highest load first. `feature_sketches` has one row for each of `job.features`."""
    sketches = defaultdict(list)
    for feature, sketch in zip(job.features, feature_sketches, strict=True):
        sketches[feature.table_index].append(sketch)
    loads = [
        TableLoad(table, estimate_distinct_count(merge_sketches(*sketches[index])))
        for index, table in enumerate(job.tables)
        if table.has_keys
    ]
    return sorted(loads, key=lambda load: -load.id_count / load.table.row_count)
