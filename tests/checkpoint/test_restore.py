import numpy as np
import pytest

from shardembed.checkpoint.assignment import assign_segments
from shardembed.checkpoint.errors import DigestMismatchError
from shardembed.export_format.rows import RowChunk
from shardembed.system.cancellation import Cancellation
from tests.support.checkpoints import (
    CheckpointCluster,
    build_job,
    build_row_wise_plan,
    draw_plan,
    inject_faults,
)


def test_commit_on_four_hosts_resumes_on_three_one_and_seven(cluster):
    cluster.begin_generation(range(4))
    cluster.train(3)
    digest = cluster.head.model_digest
    for host_count in (3, 1, 7):
        cluster.stop_hosts(*cluster.hosts)
        cluster.begin_generation(range(host_count), spares=range(host_count, 4))
        cluster.commit()
        assert cluster.head.model_digest == digest


@pytest.mark.parametrize("optimizer", ["sgd", "adagrad", "rowwise_adagrad", "adam"])
@pytest.mark.parametrize("seed", range(4))
def test_random_histories_restore_the_committed_rows(tmp_path, optimizer, seed):
    shapes = ((200, 128), (37, 1), (3, 3), (20, 1280), (64, 40))
    job = build_job(shapes, optimizer)
    if seed == 3:  # The last column shards have 12 encoded columns, and 17 as float32.
        job = build_job((*shapes, (30, 44), (30, 49)), optimizer, "block16")
    with CheckpointCluster(tmp_path, job, seed) as cluster:
        rng, plan = cluster.rng, None
        for _ in range(8):
            if plan is None or rng.random() < 0.6:
                plan = draw_plan(cluster.layouts, int(rng.integers(1, 6)), rng)
            numbers = rng.permutation(5)[: plan.host_count].tolist() if rng.random() < 0.4 else None
            cluster.begin_generation(numbers or range(plan.host_count), plan, spares=range(5))
            cluster.train(rng.integers(3), fraction=rng.choice([0.01, 0.3, 1.0]))
            cluster.update_rows()
            if rng.random() < 0.6:
                cluster.take_snapshot()
                cluster.update_rows()
                if rng.random() < 0.5:
                    cluster.swap_head()
        cluster.stop_hosts(*cluster.hosts)
        cluster.begin_generation([0], spares=range(5))
        assert cluster.head.model_digest == cluster.model.get_digest()


def test_restore_without_a_head_resets_changed_rows(cluster):
    cluster.begin_generation(range(2))
    cluster.update_rows(1.0)
    cluster.begin_generation(range(2))
    assert cluster.model.get_digest() == "0" * 16


def count_chunk_reads(cluster, *arguments, **options):
    paths = []

    def record_read(name, path=None, **context):
        if name == "commit.read" and "-h" in path.name and "-head" not in path.name:
            paths.append(path)

    with inject_faults(record_read):
        cluster.begin_generation(*arguments, **options)
    return len(paths)


def test_small_chunks_of_a_segment_share_a_read(tmp_path):
    with CheckpointCluster(tmp_path, build_job(((20, 8),) * 100)) as cluster:
        cluster.begin_generation([0])
        cluster.train(fraction=1.0)
        segment_count = len(cluster.coordinator.manifest.segments)
        assert count_chunk_reads(cluster, [0], is_full=True) == 2 * segment_count


def test_survivor_reads_only_chunks_with_changed_rows(tmp_path):
    with CheckpointCluster(tmp_path, build_job(((20_000, 128),))) as cluster:
        cluster.begin_generation([0])
        cluster.train(fraction=1.0)
        index_read_count = 1
        assert count_chunk_reads(cluster, [0]) == 0
        host = cluster.members[0]
        host.checkpointer.rows.prepare_update(np.array([7]))
        host.store.shards[0].weights[7] = 1
        assert count_chunk_reads(cluster, [0]) == index_read_count + 1
        assert count_chunk_reads(cluster, [0], is_full=True) > 5


def test_host_that_missed_commits_catches_up(cluster):
    plan = build_row_wise_plan(cluster.layouts, 3)
    cluster.begin_generation([0, 1, 2], plan)
    cluster.train(2)
    cluster.update_rows()
    cluster.begin_generation([0, 1, 3], plan)
    cluster.train(2, fraction=0.1)
    cluster.begin_generation([0, 1, 2], plan)
    cluster.train()
    assert cluster.head.sequence == 4


def test_seeded_rows_are_not_stored(tmp_path):
    with CheckpointCluster(tmp_path, build_job(((20_000, 128),))) as cluster:
        cluster.begin_generation([0])
        cluster.commit()
        assert cluster.coordinator.manifest.segments == ()
        cluster.train(fraction=0.001)
        assert sum(path.stat().st_size for path in cluster.list_files()) < 30_000


def test_loaded_rows_are_committed(cluster):
    cluster.begin_generation(range(3))
    model = cluster.model
    model.weights[-1][:] = cluster.rng.random(model.weights[-1].shape)
    model.weights[0][::2], model.state[0][::2] = 0.5, 2.0
    for host in cluster.members:
        host.checkpointer.rows.load_dense_values(model.weights[-1])
        local = host.store.shards[0]
        row_ids = local.get_row_ids(np.arange(local.shard.row_count))
        row_ids = row_ids[row_ids % 2 == 0]
        chunk = RowChunk(0, 0, row_ids, model.weights[0][row_ids], model.state[0][row_ids])
        host.checkpointer.rows.load_rows(local, [chunk])
    cluster.commit()
    cluster.stop_hosts(0, 1, 2)
    cluster.begin_generation([0])
    assert (cluster.members[0].store.shards[0].state == 2.0).sum() == 150


def test_wrong_digest_is_reported(cluster):
    cluster.begin_generation([0])
    cluster.train()
    with pytest.raises(DigestMismatchError, match=cluster.head.model_digest):
        cluster.coordinator.check_digests([1])


def test_row_corrupted_in_memory_is_not_rewritten_by_compaction(cluster):
    cluster.begin_generation([0])
    cluster.train(fraction=1.0)
    cluster.list_files("*-h0-*")[0].unlink()
    cluster.members[0].store.shards[0].weights[5, 0] += 1
    with pytest.raises(DigestMismatchError, match="table_0 has changed in memory"):
        cluster.commit()


def test_discarded_rows_are_reloaded_even_if_they_are_unchanged(cluster):
    cluster.begin_generation([0])
    cluster.train(fraction=0.5)
    cluster.members[0].store.shards[0].weights[:] += 1
    cluster.members[0].checkpointer.restorer.discard_rows()
    cluster.begin_generation([0])  # This compares all rows.
    cluster.train()


@pytest.mark.parametrize("later_commit_count", [0, 1, 5])
def test_preloaded_host_reads_only_later_commits(cluster, later_commit_count):
    cluster.begin_generation([1])
    cluster.train()
    cluster.update_rows()  # Host 1 retains these uncommitted rows.
    cluster.begin_generation([0])
    cluster.train()
    host, plan = cluster.hosts[1], build_row_wise_plan(cluster.layouts, 1)
    (segments,) = assign_segments(cluster.coordinator.manifest, plan)
    sequence = cluster.head.sequence
    host.checkpointer.restorer.preload_shards(
        host.store, plan, 0, segments, sequence, Cancellation()
    )
    cluster.train(later_commit_count, fraction=0.6)
    read_count = count_chunk_reads(cluster, [1])  # This also compares all rows.
    later_count = sum(item.sequence > sequence for item in cluster.coordinator.manifest.segments)
    assert read_count > later_count if later_commit_count else read_count == 0


def test_restore_releases_the_pages_of_a_tracker_that_is_still_referenced(tmp_path):
    with CheckpointCluster(tmp_path, build_job(((20_000, 16),))) as cluster:
        cluster.begin_generation([0])
        cluster.train(fraction=1.0)
        hashes = cluster.members[0].checkpointer.rows.committer.tracker.hashes[0]
        assert hashes.all()
        cluster.begin_generation([0])
        assert not hashes[1000:-1000].any()  # A released page reads as zeros.
