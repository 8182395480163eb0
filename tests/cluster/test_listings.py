"""The hosts of a job share the listing, save it, and refuse changed files."""

import itertools
import os
import shutil
import signal
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from unittest.mock import Mock

import pyarrow.compute as pc
import pyarrow.parquet as pq

from shardembed.cluster.common.listing_cache import ListingCache
from shardembed.cluster.common.listing_queue import GroupReply, GroupRequest, ListingQueue
from shardembed.cluster.common.listings import ListingProvider, is_small_input
from shardembed.cluster.common.settings import Timeouts
from shardembed.data.description import MAX_GROUP_FILE_COUNT, FileDescriber, FileEntry
from shardembed.data.listing import list_dataset
from shardembed.errors import AbortedError
from shardembed.system.threads import start_thread
from tests.support.clusters import wait_until
from tests.support.jobs import create_job


def write_job_with_groups(harness, group_count):
    """Empty files fill the groups, and keep the job short."""
    harness.write_job(step_count=4)
    for index in range(group_count * MAX_GROUP_FILE_COUNT):
        (harness.job_path.parent / f"train/empty-{index}.parquet").touch()


def test_group_is_assigned_again_after_a_doubling_timeout():
    queue = ListingQueue({"a": 1, "b": 1}, {}, timeout=4)
    request = GroupRequest(["a", "b"], is_idle=True)
    assert [queue.handle_request(request, 0).assigned_key for _ in range(3)] == ["a", "b", None]
    assert queue.handle_request(GroupRequest(["a"], True, {"b": b"files"}), 3) == GroupReply()
    assert queue.handle_request(request, 4) == GroupReply({"b": b"files"}, "a")
    assert [queue.handle_request(request, now).assigned_key for now in (11, 12)] == [None, "a"]


def test_advancing_group_is_assigned_again_only_if_it_is_far_slower_than_most():
    byte_counts = {"a": 1, "b": 1, "c": 1, "large": 4, "slow": 1}
    queue = ListingQueue(byte_counts, {}, timeout=4)
    request = GroupRequest(list(byte_counts), is_idle=True, active_keys=["large", "slow"])
    for key in byte_counts:
        assert queue.handle_request(GroupRequest([key], is_idle=True), 0).assigned_key == key
    queue.handle_request(GroupRequest([], False, {"a": b""}, active_keys=["b", "c"]), 1)
    queue.handle_request(GroupRequest([], False, active_keys=["b", "c"]), 9)
    assert queue.handle_request(request, 9).assigned_key is None
    queue.handle_request(GroupRequest([], False, {"b": b"", "c": b""}), 10)
    keys = [queue.handle_request(request, now).assigned_key for now in (30, 31, 91, 92, 120, 121)]
    assert keys == [None, "slow", None, "slow", None, "large"]


def test_new_coordinator_does_not_assign_a_running_group():
    queue = ListingQueue({"a": 1}, {}, timeout=4)
    queue.handle_request(GroupRequest(["a"], False, active_keys=["a"], running_keys=["a"]), 0)
    assert queue.handle_request(GroupRequest(["a"], True), 3).assigned_key is None
    assert queue.handle_request(GroupRequest(["a"], True, running_keys=["a"]), 4) == GroupReply()
    assert queue.handle_request(GroupRequest(["a"], True), 4).assigned_key == "a"


def load_shared_listings(job, directory, monkeypatch, host_count, timeouts):
    """Return the listings of `host_count` providers in this process, with one file per group."""
    monkeypatch.setattr("shardembed.cluster.common.listings.MAX_SMALL_FILE_COUNT", 0)
    monkeypatch.setattr("shardembed.data.description.MAX_GROUP_BYTES", 1)
    rpc, members = Mock(), [Mock() for _ in range(host_count)]
    providers = [
        ListingProvider(job, member, rpc, directory / f"host-{index}", Mock(), Mock())
        for index, member in enumerate(members)
    ]
    _, _, handle_request = rpc.register_method.call_args_list[0].args
    rpc.call = lambda address, method, request, *_: handle_request(request)
    for provider in providers:
        provider.coordinator = members[0]
    with ThreadPoolExecutor(host_count) as executor:
        return list(executor.map(lambda each: each.load_listings(timeouts, host_count), providers))


def test_group_is_not_assigned_again_while_its_host_reads(tmp_path, monkeypatch):
    job, timeouts = create_job(tmp_path), Timeouts(host_seconds=2)
    describe_files, read_paths = FileDescriber.describe_files, []

    def describe_slowly(describer, entries):
        """Read the files, which reports progress, for 2.5 host timeouts."""
        read_paths.extend(entry.real_path for entry in entries)
        deadline = time.monotonic() + 2.5 * timeouts.host_seconds
        while time.monotonic() < deadline:
            describe_files(describer, entries)
            time.sleep(0.1)
        return describe_files(describer, entries)

    monkeypatch.setattr(FileDescriber, "describe_files", describe_slowly)
    load_shared_listings(job, tmp_path, monkeypatch, 8, timeouts)
    assert 0 < len(read_paths) < 8 and sorted(read_paths) == sorted(set(read_paths))


def test_stalled_host_stops_reading_a_group_that_another_has_finished(tmp_path, monkeypatch):
    job, describe_files = create_job(tmp_path), FileDescriber.describe_files
    expected = list_dataset(job, "train", hashes_content=True)
    call_numbers, is_listed, late_result = itertools.count(), threading.Event(), Future()

    def stall_first_call(describer, entries):
        if next(call_numbers):
            return describe_files(describer, entries)
        is_listed.wait()
        late_result.set_result(start_thread("late", describe_files, describer, entries).exception())
        return ()

    monkeypatch.setattr(FileDescriber, "describe_files", stall_first_call)
    listings = load_shared_listings(job, tmp_path, monkeypatch, 2, Timeouts(host_seconds=0.2))
    is_listed.set()
    assert [each.train for each in listings] == [expected] * 2
    assert isinstance(late_result.result(), AbortedError)


def test_single_host_reads_groups_of_one_file_in_parallel(tmp_path, monkeypatch):
    job, describe_files = create_job(tmp_path), FileDescriber.describe_files
    call_numbers, barrier = itertools.count(), threading.Barrier(2, timeout=60)

    def describe_together(describer, entries):
        if next(call_numbers) < barrier.parties:
            barrier.wait()
        return describe_files(describer, entries)

    expected = list_dataset(job, "train", hashes_content=True)
    monkeypatch.setattr(FileDescriber, "describe_files", describe_together)
    assert load_shared_listings(job, tmp_path, monkeypatch, 1, Timeouts())[0].train == expected


def test_invalid_and_unknown_groups_are_assigned_to_every_host():
    queue = ListingQueue({"invalid": 1}, {}, timeout=4)
    queue.handle_request(GroupRequest([], is_idle=False, invalid_key="invalid"), 0)
    for key in ["invalid", "unknown"] * 2:
        assert queue.handle_request(GroupRequest([key], is_idle=True), 0).assigned_key == key


def test_cache_deletes_corrupt_and_obsolete_results(tmp_path):
    cache = ListingCache(tmp_path)
    intact, truncated, obsolete, renamed = (digit * 32 for digit in "1234")
    for key in (intact, truncated, obsolete):
        cache.save_result(key, b"files")
    (tmp_path / "listing" / truncated).write_bytes(b"")
    shutil.copy(tmp_path / "listing" / intact, tmp_path / "listing" / renamed)
    assert cache.load_results([intact, truncated, renamed]) == {intact: b"files"}
    assert [path.name for path in (tmp_path / "listing").iterdir()] == [intact]


def test_listing_longer_than_the_timeouts_is_shared_reported_and_saved(harness):
    write_job_with_groups(harness, 90)
    harness.faults.add_rule("slow", "cluster.listing", "delay", is_repeated=True)
    command = harness.start_train(2, "--wait-timeout", 20, "--progress-timeout", 20)
    for host in ("host-0", "host-1"):
        harness.wait_for_event("input_listed", host=host)
    command.kill()
    assert " of 23,043 input files" in command.stderr
    events = harness.read_events("input_listed")
    assert len(events) == 2 and all(event["seconds"] > 20 for event in events)
    assert all(event["opened_file_count"] > 0 for event in events)
    assert sum(event["opened_file_count"] for event in events) == events[0]["file_count"]

    harness.check_result(harness.start_train(2))
    assert [event["opened_file_count"] for event in harness.read_events("input_listed")[2:]] == [
        0,
        0,
    ]


def test_listing_continues_after_a_host_is_killed(harness):
    write_job_with_groups(harness, 20)
    harness.faults.add_rule("block", "cluster.listing", "block")
    command = harness.start_train(2)
    pid = harness.wait_for_fault("block")
    # Both hosts have saved all groups of data.train and data.eval but the blocked one.
    wait_until(lambda: len(list(harness.state_directory.glob("*/listing/*"))) >= 2 * 21, "results")
    os.kill(pid, signal.SIGKILL)
    harness.check_result(command)
    events = harness.read_events("input_listed")
    assert sum(event["opened_file_count"] for event in events) == events[0]["file_count"]


def test_rewritten_parquet_file_with_the_same_footer_is_refused(harness):
    harness.write_job(step_count=4)
    path = harness.job_path.parent / "train/part-00001.parquet"
    table, options = pq.read_table(path), {"compression": "none", "use_dictionary": False}
    pq.write_table(table, path, **options)
    metadata = pq.read_metadata(path)
    harness.start_train(1, "--set", "training.max_steps=1").wait_for_exit()
    labels = table["label"].take(pc.sort_indices(table["label"]))
    index = table.column_names.index("label")
    pq.write_table(table.set_column(index, table.field(index), labels), path, **options)
    assert pq.read_metadata(path).equals(metadata)
    assert "part-00001.parquet has changed" in harness.start_train(2).wait_for_exit(2).stderr


def test_resume_names_a_missing_file_of_a_listing_that_is_stored_once(harness):
    write_job_with_groups(harness, 4)
    options = ("--set", "commit.interval_steps=1")
    harness.start_train(2, *options, "--set", "training.max_steps=3").wait_for_exit()
    names = {path.name for path in harness.state_directory.glob("*/commits/*-listing-*.full")}
    assert len(names) == 1 and "-c000000-" in min(names)
    path = harness.job_path.parent / "train/part-00001.parquet"
    path.rename(hidden_path := harness.job_path.parent / "hidden")
    assert "part-00001.parquet is missing" in harness.start_train(2).wait_for_exit(2).stderr
    hidden_path.rename(path)
    harness.check_result(harness.start_train(2))


def test_each_host_lists_a_small_input_by_itself(harness):
    harness.write_job(step_count=2)
    harness.check_result(harness.start_train(2))
    events = harness.read_events("input_listed")
    assert [event["opened_file_count"] for event in events] == [events[0]["file_count"]] * 2


def test_remote_files_count_once_per_host():
    entries = [FileEntry("s3://bucket", 0, "part", 2**20, 0, "s3://bucket/part")]
    assert is_small_input(entries * 16, host_count=16)
    assert not is_small_input(entries * 16, host_count=17)
    assert not is_small_input(entries * 17, host_count=1)
