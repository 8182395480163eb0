"""The copies and rebuilds of a repair read the next blocks while they write one."""

import threading
from types import SimpleNamespace

import numpy as np
import pytest

from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.errors import CorruptFileError
from shardembed.checkpoint.files import BLOCK_BYTES, publish_payload, verify_file
from shardembed.checkpoint.redundancy.piece_copier import CopyRequest, PieceCopy
from shardembed.errors import PeerError

TIMEOUT_SECONDS = 60


@pytest.fixture
def stored_file(tmp_path):
    """Return the directory, the payload of 8 blocks, and the size of the file `a`."""
    directory, payload = CommitDirectory(tmp_path), np.random.default_rng(0).bytes(15 * 2**19)
    publish_payload(directory, "a", payload)
    return directory, payload, directory.list_files()["a"]


def test_reads_overlap_and_blocks_keep_their_order(stored_file):
    directory, payload, size = stored_file
    barrier, blocks = threading.Barrier(3, timeout=TIMEOUT_SECONDS), []

    def read_range(name, offset, byte_count):
        if offset < 3 * BLOCK_BYTES:
            barrier.wait()
        return directory.read_range(name, offset, byte_count)

    verify_file(SimpleNamespace(read_range=read_range), "a", size, blocks.append, 3)
    assert b"".join(blocks) == payload
    with (directory.path / "a").open("r+b") as file:
        file.write(bytes([payload[0] ^ 1]))
    with pytest.raises(CorruptFileError, match="checksum"):
        verify_file(directory, "a", size, blocks.append, 3)


def test_error_does_not_wait_for_the_reads_of_later_blocks(stored_file):
    size = stored_file[2]
    has_returned, timeouts = threading.Event(), []

    def read_range(name, offset, byte_count):
        if offset and not has_returned.wait(TIMEOUT_SECONDS):
            timeouts.append(offset)
        raise PeerError(f"no reply for offset {offset}")

    with pytest.raises(PeerError, match="offset 0"):
        verify_file(SimpleNamespace(read_range=read_range), "a", size, len, 3)
    has_returned.set()
    assert not timeouts


@pytest.mark.parametrize(
    ("block_counts", "rate", "expected"),
    [([900, 200, 10], 0, [3, 1, 0]), ([100] * 9, 0, [0] * 9), ([1], 0, [0]), ([900], 1e8, [0])],
    ids=["large pieces", "many pieces", "one block", "urgent"],
)
def test_only_the_large_pieces_of_a_repair_are_read_ahead(block_counts, rate, expected):
    copies = [PieceCopy("a", count * BLOCK_BYTES, "source") for count in block_counts]
    request = CopyRequest(copies, [], None, 0, expected_bytes_per_second=rate)
    assert list(map(request.choose_read_ahead_count, copies)) == expected
