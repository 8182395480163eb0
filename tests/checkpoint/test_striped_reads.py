"""The calls, threads and decodings that reads from stripes need."""

import random
import threading
from collections import Counter

import numpy as np
import pytest

from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.files import TRAILER
from shardembed.checkpoint.redundancy import file_reader, read_queue
from shardembed.checkpoint.redundancy.read_queue import ReadQueue
from shardembed.checkpoint.redundancy.remote import RemoteDirectory
from shardembed.checkpoint.snapshot import tracker
from shardembed.transport.rpc import MAX_IDLE_CONNECTIONS_PER_ADDRESS
from tests.support.checkpoints import CheckpointCluster, build_job, flip_byte
from tests.support.clusters import wait_until


def test_ranges_of_a_directory_are_concatenated(tmp_path):
    rng = random.Random(0)
    (tmp_path / "file").write_bytes(content := rng.randbytes(50_000))
    for _ in range(200):
        offsets = [rng.choice([0, 4096, rng.randrange(50_000)]) for _ in range(rng.randint(1, 5))]
        ranges = [(start, rng.randint(0, min(9000, 50_000 - start))) for start in offsets]
        expected = b"".join(content[start : start + count] for start, count in ranges)
        assert CommitDirectory(tmp_path).read_ranges("file", ranges) == expected


def test_scattered_chunks_of_a_lost_host_share_calls(tmp_path, monkeypatch):
    """Each new host needs one part of each table from the lost host's segment."""
    monkeypatch.setattr(tracker, "MAX_CHUNK_SPAN", 50)
    counts, send_request = Counter(), RemoteDirectory.send_request

    def count_request(self, request, *payload):
        counts[request.name] += request.operation == "read"
        return send_request(self, request, *payload)

    with CheckpointCluster(tmp_path, build_job([(3000, 128)] * 20)) as cluster:
        cluster.begin_generation(range(6))
        cluster.train(fraction=1.0)
        cluster.destroy_hosts(0, 1)
        monkeypatch.setattr(RemoteDirectory, "send_request", count_request)
        cluster.begin_generation(range(2, 6))
    lost_counts = [count for name, count in counts.items() if "-h1-" in name]
    assert len(lost_counts) == 4 and max(lost_counts) <= 6  # Indices and chunks, for 20 tables.


def test_reads_are_limited_per_host_and_in_total():
    queue, is_released, running = ReadQueue(), threading.Event(), []

    def submit_read(address):
        return queue.submit_read(address, lambda: running.append(address) or is_released.wait())

    futures = [submit_read(str(address)) for address in range(20) for _ in range(10)]
    wait_until(lambda: len(running) == read_queue.MAX_THREAD_COUNT, "the first reads")
    assert set(Counter(running).values()) == {MAX_IDLE_CONNECTIONS_PER_ADDRESS}
    assert futures.pop().cancel()
    is_released.set()
    assert all(future.result(60) for future in futures) and len(running) == len(futures)


@pytest.fixture
def decodings(monkeypatch):
    files, assemble_range = [], file_reader.assemble_range

    def record_decoding(file, *arguments):
        files.append(file)
        return assemble_range(file, *arguments)

    monkeypatch.setattr(file_reader, "assemble_range", record_decoding)
    return files


def commit_and_delete_full_copy(cluster):
    """Return the first host's file, and the path of each stripe. 15 hosts tolerate 5 losses."""
    cluster.begin_generation(range(15))
    cluster.train(fraction=1.0)
    file = cluster.host_commits[0].segment.file
    full_path, *paths = (cluster.list_files(piece.name)[0] for piece in file.pieces)
    full_path.unlink()
    return file, paths


def test_corrupt_stripes_are_found_by_their_own_checksums(tmp_path, decodings):
    with CheckpointCluster(tmp_path, build_job(((6000, 128),))) as cluster:
        file, paths = commit_and_delete_full_copy(cluster)
        corrupt_paths = paths[1:9:2]
        for path in corrupt_paths:
            path.write_bytes(bytes(path.stat().st_size))
        reader = cluster.members[1].checkpointer.files.create_reader()
        reader.read_verified(file, 0, file.byte_count, file.checksum)
        assert {name for name, _ in reader.corrupt_pieces} == {each.name for each in corrupt_paths}
        assert len(decodings) <= 1 + len(corrupt_paths)


def test_range_is_read_from_stripes_that_are_corrupt_elsewhere(tmp_path):
    with CheckpointCluster(tmp_path, build_job(((6000, 128),))) as cluster:
        cluster.begin_generation(range(15))
        cluster.train(fraction=1.0)
        file = cluster.host_commits[0].segment.file
        full_path, *paths = (cluster.list_files(piece.name)[0] for piece in file.pieces)
        expected = full_path.read_bytes()[: 10 * 4096]
        full_path.unlink()
        for path in paths:
            flip_byte(path, path.stat().st_size - TRAILER.size - 1)
        flip_byte(paths[3], 0)
        reader = cluster.members[1].checkpointer.files.create_reader()
        content = reader.read_valid_range(file, 0, len(expected), lambda each: each == expected)
        assert content == expected


def test_search_beyond_the_tolerance_ends(tmp_path, decodings):
    with CheckpointCluster(tmp_path, build_job(((6000, 128),))) as cluster:
        file, paths = commit_and_delete_full_copy(cluster)
        for path in paths:
            path.write_bytes(np.random.default_rng(0).bytes(path.stat().st_size))
        reader = cluster.members[1].checkpointer.files.create_reader()
        with pytest.raises(CommitUnavailableError, match="wrong checksum"):
            reader.read_verified(file, 0, file.byte_count, file.checksum)
        assert len(decodings) <= file_reader.MAX_DECODING_COUNT
