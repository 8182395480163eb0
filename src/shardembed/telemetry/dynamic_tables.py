"""The occupancy of dynamic tables, and what a job has admitted and evicted."""

import heapq
from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING

from msgspec import Struct

from shardembed.config.job import Job, TableConfig

if TYPE_CHECKING:
    from shardembed.numerics.key_directory.buckets import TableUsage

# Of a table's admissions. The fullest buckets of a table at 90% of its capacity evict this share.
MAX_LOST_FRACTION = 0.01
MAX_WARNED_TABLE_COUNT = 3


class DynamicTableStatus(Struct, frozen=True, omit_defaults=True, kw_only=True):
    """The counts are those of one job, until its last commit. See docs/dynamic-tables.md."""

    capacity: int
    key_count: int
    occupancy: float
    admission_count: int
    deferral_count: int
    rejection_count: int
    eviction_count: int
    expiration_count: int
    # The steps for which a key had been unused when it was evicted.
    mean_evicted_age_steps: float | None = None
    is_too_small: bool = False


DynamicTables = dict[str, DynamicTableStatus]  # By name.


def summarize_table(table: TableConfig, usage: "TableUsage", step: int) -> DynamicTableStatus:
    """A key is live for `ttl_steps` after its last use, or else if this job has used it."""
    age = usage.evicted_age_sum / usage.eviction_count if usage.eviction_count else None
    evicts_live_keys = age is not None and age < (table.ttl_steps or step)
    lost_count = usage.deferral_count + usage.eviction_count * evicts_live_keys
    return DynamicTableStatus(
        capacity=table.row_count,
        key_count=usage.key_count,
        occupancy=round(usage.key_count / table.row_count, 6),
        admission_count=usage.admission_count,
        deferral_count=usage.deferral_count,
        rejection_count=usage.rejection_count,
        eviction_count=usage.eviction_count,
        expiration_count=usage.expiration_count,
        mean_evicted_age_steps=age and round(age, 1),
        is_too_small=lost_count > MAX_LOST_FRACTION * usage.admission_count,
    )


def summarize_tables(job: Job, usages: Sequence["TableUsage"], step: int) -> DynamicTables:
    """`usages` has an element for each of `job.dynamic_table_indices`, after `step` steps."""
    return {
        job.tables[index].name: summarize_table(job.tables[index], usage, step)
        for index, usage in zip(job.dynamic_table_indices, usages, strict=True)
    }


def sum_host_usages(hosts: Iterable[Sequence["TableUsage"]]) -> list["TableUsage"]:
    """Each of `hosts` has the usage of its own buckets of each table."""
    tables = zip(*hosts, strict=True)
    return [parts[0]._make(map(sum, zip(*parts, strict=True))) for parts in tables]


def select_fullest_tables(tables: DynamicTables, count: int) -> DynamicTables:
    """Those that are too small come first."""
    names = heapq.nlargest(count, tables, lambda x: (tables[x].is_too_small, tables[x].occupancy))
    return {name: tables[name] for name in names}


def describe_small_tables(tables: DynamicTables) -> str | None:
    small = [(name, table) for name, table in tables.items() if table.is_too_small]
    sentences = []
    for name, table in small[:MAX_WARNED_TABLE_COUNT]:
        evictions = f"evicted {table.eviction_count:,}"
        if table.mean_evicted_age_steps:
            evictions += f" after a mean of {table.mean_evicted_age_steps:,g} unused steps"
        sentences.append(
            f"Table {name!r} is too small for its live IDs: it has admitted "
            f"{table.admission_count:,}, deferred {table.deferral_count:,} and {evictions}. Set "
            f"`num_embeddings = {2 * table.capacity}` in the next job, or raise "
            "admission_threshold."
        )
    if len(small) > MAX_WARNED_TABLE_COUNT:
        sentences.append(f"{len(small) - MAX_WARNED_TABLE_COUNT} more tables are too small.")
    return " ".join(sentences) or None
