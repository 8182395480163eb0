"""The placement of the key table, whose owners manage the keys of dynamic tables."""

import itertools
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from shardembed.config.job import BUCKET_ROW_COUNT
from shardembed.config.tables import TableLayout
from shardembed.numerics.key_directory.undo_log import MAX_WORD_COUNT
from shardembed.numerics.rows import choose_row_multiplier
from shardembed.planner.cost.keys import MAX_KEY_IMBALANCE
from shardembed.planner.feasibility import InfeasiblePlanError
from shardembed.planner.options import divide_range
from shardembed.storage.plan import Plan, TablePlan

# Each loss adds up to one block per host. With more than this many, the table is divided again.
MAX_BLOCKS_PER_HOST = 6


def check_bucket_count(layout: TableLayout, host_count: int) -> None:
    """`keep_key_shards` gives no host more than an even share, or than it had before."""
    max_count = MAX_WORD_COUNT // layout.width
    if host_count < (required_count := -(-layout.row_count // max_count)):
        raise InfeasiblePlanError(
            f"The dynamic tables have {BUCKET_ROW_COUNT * layout.row_count:,} rows, and each of "
            f"the {host_count} host(s) can hold the keys of {BUCKET_ROW_COUNT * max_count:,}. Use "
            f"{required_count} hosts, or lower num_embeddings.",
            "memory",
            4 * layout.width * (layout.row_count - host_count * max_count),
            required_count,
        )


def build_key_table(layout: TableLayout, host_count: int) -> TablePlan:
    """The permutation spreads the buckets of each dynamic table over all hosts."""
    check_bucket_count(layout, host_count)
    block_count = min(host_count, layout.row_count)
    return TablePlan(
        position_boundaries=divide_range(layout.row_count, block_count),
        column_boundaries=(0, layout.width),
        hosts=divide_range(host_count, block_count)[:-1],
        row_multiplier=choose_row_multiplier(layout.row_count),
    )


def keep_key_shards(
    plan: Plan, previous: Plan, previous_host_indices: Sequence[int | None]
) -> Plan:
    """Return `plan` with the key shards of `previous`, as far as their hosts remain and have room.

    The hosts with the fewest buckets share the others. A new host takes a lost one's shards whole.
    """
    if not (plan.has_key_table and previous.has_key_table):
        return plan
    table, old = plan.key_table, previous.key_table
    indices = {old_index: index for index, old_index in enumerate(previous_host_indices)}
    share, counts = (
        -(-table.position_boundaries[-1] // plan.host_count),
        np.zeros(plan.host_count, int),
    )
    hosts, lengths = (
        [indices.get(host) for host in old.hosts],
        np.diff(old.position_boundaries).tolist(),
    )
    for block in np.argsort(np.negative(lengths), kind="stable"):
        if (host := hosts[block]) is not None and counts[host] + lengths[
            block
        ] <= MAX_KEY_IMBALANCE * share:
            counts[host] += lengths[block]
        else:
            hosts[block] = None
    blocks = []
    for host, length in zip(hosts, lengths, strict=True):
        while host is None:
            receiver = int(counts.argmin())
            count = min(length, share - int(counts[receiver]))
            counts[receiver] += count
            if count == length:
                host = receiver
            else:
                blocks.append((receiver, count))
                length -= count
        blocks.append((host, length))
    if len(blocks) > MAX_BLOCKS_PER_HOST * plan.host_count:
        return plan
    boundaries = tuple(itertools.accumulate((length for _, length in blocks), initial=0))
    table = replace(table, position_boundaries=boundaries, hosts=tuple(host for host, _ in blocks))
    return replace(plan, tables=(*plan.embedding_tables, table, plan.dense_table))
