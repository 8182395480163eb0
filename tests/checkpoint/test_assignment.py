import numpy as np

from shardembed.checkpoint.assignment import assign_segments
from shardembed.checkpoint.format.records import Manifest, Piece, Segment, StoredFile
from shardembed.checkpoint.restore import may_overlap
from shardembed.config.progress import TrainingProgress
from shardembed.config.tables import build_table_layouts
from shardembed.redundancy.groups import assign_groups, build_groups
from tests.support.checkpoints import DENSE_LAYOUT, build_job, build_row_wise_plan, draw_plan


def build_manifest(job, plan):
    segments = tuple(
        Segment(StoredFile(1, 0, 0, (Piece(str(index), ""),)), 0, 1, index, 0, 0, 1, 1)
        for index in range(plan.host_count)
    )
    return Manifest(
        version=1,
        generation=1,
        job=job,
        dense_layout=DENSE_LAYOUT,
        progress=TrainingProgress(),
        plans={1: plan},
        segments=segments,
        cluster_state=b"",
    )


def test_hosts_are_assigned_exactly_the_overlapping_segments():
    job, rng = build_job(((40, 128),)), np.random.default_rng(0)
    layouts = build_table_layouts(job, 5)
    for _ in range(100):
        old_plan, plan = draw_plan(layouts, 12, rng), draw_plan(layouts, 9, rng)
        expected = {
            (reader, writer)
            for writer, old_shard in old_plan.iterate_shards()
            for reader, shard in plan.iterate_shards()
            if shard.table_index == old_shard.table_index and may_overlap(shard, old_shard)
        }
        assignments = assign_segments(build_manifest(job, old_plan), plan)
        assert expected == {
            (reader, segment.host_index)
            for reader, segments in enumerate(assignments)
            for segment in segments
        }


def test_per_host_work_does_not_grow_with_1000_hosts():
    job = build_job(((10**9, 128),) * 20)
    layouts = build_table_layouts(job, 10_000)
    manifest = build_manifest(job, build_row_wise_plan(layouts, 1000))
    assert max(map(len, assign_segments(manifest, build_row_wise_plan(layouts, 999)))) <= 3
    addresses = [str(index) for index in range(1000)]
    storage_hosts = [
        address
        for group in assign_groups(build_groups(addresses, {})).values()
        for address in group.addresses
    ]
    assert set(np.unique(storage_hosts, return_counts=True)[1]) <= set(range(22, 27))
