"""Which host manages each bucket of a dynamic table.

A segment is a range of one table's buckets. Queries are grouped by segment, and a manager resolves
different segments in parallel.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.tables import list_bucket_ranges
from shardembed.exchange.routing import Routing
from shardembed.jit.records import build_record, define_record
from shardembed.numerics.key_directory.resolution import KEY_RULES, build_key_rules

# A job with fewer dynamic tables divides each into several segments.
MIN_SEGMENT_COUNT = 128

DYNAMIC_TABLE = define_record(
    "table_index",
    "is_frozen",
    "first_bucket",  # In the key table.
    "first_segment",
    "segment_bits",  # A segment has `2**segment_bits` buckets.
)


class KeyRoutes(NamedTuple):
    tables: NDArray[Any]  # DYNAMIC_TABLE
    rules: NDArray[Any]  # KEY_RULES
    segment_tables: NDArray[np.int64]  # The index in `tables` of each segment.
    key_table_index: int
    shard_hosts: NDArray[np.int64]  # Of each of `Routes.shards`.
    has_counts: bool  # Whether a query has the number of its key's occurrences.


def build_key_routes(
    job: Job, routing: Routing, frozen_step_counts: tuple[int, ...] = ()
) -> KeyRoutes:
    ranges, tables, segment_tables = list_bucket_ranges(job), [], list[int]()
    for position, (index, buckets) in enumerate(ranges.items()):
        bit_count = ((len(buckets) - 1) * len(ranges) // MIN_SEGMENT_COUNT).bit_length()
        record = build_record(
            DYNAMIC_TABLE,
            table_index=index,
            is_frozen=job.tables[index].frozen,
            first_bucket=buckets.start,
            first_segment=len(segment_tables),
            segment_bits=bit_count,
        )
        tables.append(record)
        segment_tables += [position] * (1 + ((len(buckets) - 1) >> bit_count))
    hosts = [host for table in routing.plan.tables for host in table.hosts]
    if routing.slots:
        hosts += [item.host_index for item in routing.slots.ranges if item.is_pool]
    counts = frozen_step_counts or (0,) * len(job.tables)
    return KeyRoutes(
        np.array(tables, DYNAMIC_TABLE),
        np.array(
            [build_key_rules(job.tables[index], counts[index]) for index in ranges], KEY_RULES
        ),
        np.array(segment_tables, np.int64),
        len(job.tables),
        np.array(hosts, np.int64),
        any(table.admission_threshold > 1 for table in job.tables),
    )
