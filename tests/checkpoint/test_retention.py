import errno
import gc
import os
import threading
import tracemalloc

import pytest
from msgspec.structs import replace

from shardembed.checkpoint.compaction import (
    MAX_SEGMENT_COUNT,
    SegmentUsage,
    select_retired_segments,
)
from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.errors import CommitUnavailableError, CommitWriteError
from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.reader import open_commit
from shardembed.checkpoint.redundancy.retention import PIN_SECONDS
from shardembed.errors import PeerError
from tests.support.checkpoints import (
    CheckpointCluster,
    build_job,
    build_row_wise_plan,
    flip_byte,
    inject_faults,
)


def measure_process():
    gc.collect()
    descriptor_count = len(os.listdir("/proc/self/fd"))
    return tracemalloc.get_traced_memory()[0], descriptor_count, threading.active_count()


def test_disk_and_memory_stay_bounded_over_200_commits(tmp_path):
    with CheckpointCluster(tmp_path, build_job(((2000, 32),))) as cluster:
        cluster.begin_generation(range(2))
        cluster.train(fraction=1.0)
        full_bytes = sum(path.stat().st_size for path in cluster.list_files())
        for index in range(200):
            if index == 150:
                tracemalloc.start()
                _, first_descriptor_count, first_thread_count = measure_process()
            cluster.train(fraction=(0.002, 0.05, 0.4, 0.002)[index // 50])
            cluster.models.clear()
            assert sum(path.stat().st_size for path in cluster.list_files()) < 2.5 * full_bytes
            assert len(cluster.coordinator.manifest.segments) <= 2 * MAX_SEGMENT_COUNT
        traced_bytes, descriptor_count, thread_count = measure_process()
        tracemalloc.stop()
        assert traced_bytes < 2**23  # Less than one I/O buffer per commit.
        assert descriptor_count <= first_descriptor_count + 16
        assert thread_count <= first_thread_count + 16
        assert cluster.list_unreferenced_files() == []
        cluster.begin_generation(range(2), is_full=True)


def test_small_commits_do_not_rewrite_a_large_segment():
    sizes, written_bytes = {"base": 10**6}, 0
    for index in range(1000):
        usages = [SegmentUsage(name, size, 1.0, False) for name, size in sizes.items()]
        size = 1 + sum(sizes.pop(name) for name in select_retired_segments(usages, 1))
        sizes[str(index)] = size
        written_bytes += size
        assert len(sizes) <= MAX_SEGMENT_COUNT
    assert "base" in sizes
    assert written_bytes < 10 * 1000


def test_pinned_commit_stays_readable_while_training_continues(cluster):
    cluster.begin_generation(range(3))
    cluster.train(fraction=1.0)
    with open_commit([str(cluster.directory)]) as commit:
        cluster.train(3, fraction=1.0)
        assert len(cluster.list_files("*-h0-*.full")) == 2
        assert verify_commit(commit)["problems"] == []
    cluster.train()
    assert cluster.list_unreferenced_files() == []


def write_pin(cluster, expiry_time, age_seconds):
    """Commit once, and add a pin as a reader does whose clock gives `expiry_time`."""
    cluster.begin_generation([0])
    cluster.train()
    path = cluster.directory / "host-0" / "commits" / f"pin-c99-t{expiry_time}-ab"
    path.touch()
    os.utime(path, (path.stat().st_mtime - age_seconds,) * 2)
    return path


@pytest.mark.parametrize("expiry_time", [1000, 2**40])
def test_expired_pin_is_ignored(cluster, expiry_time):
    write_pin(cluster, expiry_time, PIN_SECONDS + 60)
    cluster.train(fraction=1.0)
    assert cluster.list_unreferenced_files() == []


def test_new_pin_of_a_reader_with_a_slow_clock_holds(cluster):
    path = write_pin(cluster, 1000, 0)
    cluster.train(fraction=1.0)
    assert path.exists() and len(cluster.list_files("*-h0-*.full")) == 2


@pytest.mark.parametrize("pattern", ["pin-*", "*-c000000-*-head", "*-c000000-*-h0-*"])
def test_undeletable_file_does_not_stop_other_deletions(cluster, pattern, caplog):
    (path,) = write_pin(cluster, 1000, PIN_SECONDS + 60).parent.glob(pattern)

    def deny_deletion(name, **context):
        if name == "commit.delete" and context["path"] == path:
            raise PermissionError(errno.EPERM, "Operation not permitted", str(path))

    with inject_faults(deny_deletion):
        cluster.train(2, fraction=1.0)
        cluster.members[0].checkpointer.maintainer.wait_for_deletions()
    assert [each for each in path.parent.iterdir() if "-c000002-" not in each.name] == [path]
    assert path.name in caplog.text


def test_foreign_files_are_never_deleted(cluster):
    cluster.begin_generation([0])
    cluster.train()
    names = ["00000000-c000000-g0-h0-ab.full", "notes.txt"]
    for name in names:
        (cluster.directory / "host-0" / "commits" / name).touch()
    cluster.begin_generation([0])
    cluster.train(fraction=1.0)
    assert cluster.list_unreferenced_files() == names


def test_files_that_an_inventory_missed_are_not_deleted(cluster, monkeypatch):
    cluster.begin_generation(range(3))
    cluster.train()
    files, checkpointer = cluster.list_files(), cluster.members[1].checkpointer
    inventory = replace(checkpointer.get_inventory(), files={})
    monkeypatch.setattr(checkpointer, "get_inventory", lambda: inventory)
    cluster.begin_generation(range(3))
    assert cluster.list_files() == files
    with pytest.raises(CommitWriteError):
        cluster.commit()  # No copy appears in that inventory, so the next commit rewrites the rows.
    cluster.begin_generation(range(3))
    assert set(cluster.list_files()) >= set(files) and cluster.needs_commit
    cluster.commit()
    assert cluster.list_unreferenced_files() == []


def test_new_generation_deletes_an_abandoned_commit(cluster):
    cluster.begin_generation(range(3))
    cluster.train()
    cluster.update_rows()
    cluster.take_snapshot()
    for future in cluster.futures:
        future.result()
    assert cluster.list_files("*-c000001-*")
    cluster.begin_generation(range(3))
    assert not cluster.list_files("*-c000001-*")


@pytest.mark.parametrize("is_emptied", [True, False])
def test_emptied_or_restored_metadata_causes_no_rollback_or_deletion(cluster, is_emptied):
    cluster.begin_generation(range(3))
    cluster.train()
    old_head = cluster.head
    cluster.train()
    latest_head, files = cluster.head, cluster.list_files()
    cluster.head = None if is_emptied else old_head
    with pytest.raises(CommitUnavailableError, match="refusing to restore an older state"):
        cluster.begin_generation(range(3))
    assert cluster.list_files() == files
    checkpointers = [host.checkpointer for host in cluster.members]
    inventories = [checkpointer.get_inventory() for checkpointer in checkpointers]
    assert checkpointers[0].files.find_latest_head(inventories) == latest_head


def test_corrupt_head_does_not_cause_a_start_from_step_zero(cluster):
    cluster.begin_generation([0])
    cluster.train()
    flip_byte(cluster.list_files("*-head")[0], 5)
    checkpointer = cluster.members[0].checkpointer
    cluster.head = checkpointer.files.find_latest_head([checkpointer.get_inventory()])
    with pytest.raises(CommitUnavailableError, match="commit 0 was made"):
        cluster.begin_generation([0])


def test_former_coordinator_is_refused(cluster):
    cluster.begin_generation(range(3))
    cluster.train()
    former, head = cluster.coordinator, cluster.head
    addresses = [host.server.address for host in cluster.members]
    cluster.begin_generation(range(3))
    cluster.train()
    files = cluster.list_files()
    with pytest.raises(PeerError, match="generation"):
        former.confirm_commit(head)
    with pytest.raises(PeerError, match="generation 1 is older"):
        former.begin_generation(1, build_row_wise_plan(cluster.layouts, 3), addresses)
    assert cluster.list_files() == files


def test_inventory_of_a_restarted_agent_is_refused(cluster):
    cluster.begin_generation([0])
    checkpointer = cluster.members[0].checkpointer
    inventory = replace(checkpointer.get_inventory(), instance_id="earlier")
    plan = build_row_wise_plan(cluster.layouts, 1)
    with pytest.raises(PeerError, match="restarted"):
        CommitCoordinator(checkpointer, None, [inventory]).begin_generation(
            2, plan, [inventory.address]
        )


def test_spare_that_disappears_does_not_block_commits(cluster):
    cluster.begin_generation(range(3), spares=[3])
    cluster.stop_hosts(3)
    cluster.train(2)
    assert cluster.members[2].checkpointer.confirmed_head == cluster.head


def test_commit_without_changed_rows_rewrites_nothing_that_is_redundant():
    usages = [SegmentUsage(f"segment {index}", 10, 0.1, False) for index in range(40)]
    assert not select_retired_segments(usages, 0)
    assert select_retired_segments(usages, 1)
