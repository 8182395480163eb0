import tracemalloc

from shardembed.data.generator.workloads import SyntheticTable
from tests.support.planning import (
    build_cluster,
    build_job,
    create_checked_plan,
    draw_statistics,
    force_settings,
)


def measure_peak_bytes(table_count):
    tables = tuple(SyntheticTable(f"item_{index}", 1000 + index) for index in range(table_count))
    job = force_settings(build_job(tables, 128, 8), sharding="table_wise", relocation=False)
    statistics = draw_statistics(tables, 128)
    tracemalloc.start()
    try:
        create_checked_plan(job, statistics, build_cluster(4))
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


def test_planning_memory_is_linear_in_the_table_count():
    """A swap that compares all shards of two hosts needs quadratic memory and time."""
    small_bytes, large_bytes = map(measure_peak_bytes, (1000, 4000))
    assert large_bytes < 5 * small_bytes
