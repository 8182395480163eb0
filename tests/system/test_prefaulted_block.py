"""Memory that is faulted in before a host's first plan."""

import queue
import signal

import pytest

from shardembed.system.arena import Arena
from shardembed.system.prefault_process import PrefaultProcess
from shardembed.system.prefaulted_block import CHUNK_BYTES, PrefaultedBlock
from shardembed.system.threads import start_thread
from tests.support.arenas import count_populated_bytes


def test_large_blocks_keep_their_pages_and_the_rest_is_returned():
    arena = Arena()
    block = PrefaultedBlock(arena)
    block.reserve_addresses(8 * CHUNK_BYTES)
    block.populate_pages(4 * CHUNK_BYTES + 1, lambda: True)
    block.populate_pages(4 * CHUNK_BYTES + 1, lambda: True)
    populated_bytes = count_populated_bytes(arena)
    assert populated_bytes == 4 * CHUNK_BYTES
    first, small, second = map(block.reserve_block, (CHUNK_BYTES - 64, 100, CHUNK_BYTES - 64))
    assert second == first + CHUNK_BYTES and not first <= small < first + 8 * CHUNK_BYTES
    block.close()
    assert count_populated_bytes(arena) == populated_bytes // 2
    for offset in (first, second):
        arena.free(offset)
    arena.release_free_memory()
    assert count_populated_bytes(arena) == 0


def test_nothing_is_populated_after_close_or_when_it_is_not_needed():
    arena = Arena()
    closed, unneeded = PrefaultedBlock(arena), PrefaultedBlock(arena)
    for block in (closed, unneeded):
        block.reserve_addresses(2 * CHUNK_BYTES)
    closed.close()
    closed.populate_pages(CHUNK_BYTES, lambda: True)
    unneeded.populate_pages(CHUNK_BYTES, lambda: False)
    assert count_populated_bytes(arena) == 0


def test_block_that_exceeds_the_reserved_range_does_not_overlap_later_ones():
    block = PrefaultedBlock(Arena())
    block.reserve_addresses(2 * CHUNK_BYTES)
    block.populate_pages(CHUNK_BYTES, lambda: True)
    large, later = block.reserve_block(3 * CHUNK_BYTES), block.reserve_block(CHUNK_BYTES)
    assert later + CHUNK_BYTES <= large


def start_stopped_population(monkeypatch, block):
    """Return the population's future and process, which stops before its first chunk."""
    processes, request_chunk = queue.Queue(), PrefaultProcess.request_chunk

    def stop_process(self, offset):
        monkeypatch.undo()
        self._process.send_signal(signal.SIGSTOP)
        request_chunk(self, offset)
        processes.put(self._process)

    monkeypatch.setattr(PrefaultProcess, "request_chunk", stop_process)
    task = start_thread("prefault", block.populate_pages, 4 * CHUNK_BYTES, lambda: True)
    return task, processes.get()


@pytest.mark.parametrize("signal_number", [signal.SIGCONT, signal.SIGKILL])
def test_stopped_process_blocks_no_caller_and_leaves_no_pages(monkeypatch, signal_number):
    block = PrefaultedBlock(arena := Arena())
    block.reserve_addresses(8 * CHUNK_BYTES)
    block.populate_pages(CHUNK_BYTES, lambda: True)
    task, process = start_stopped_population(monkeypatch, block)
    with block.pause_population():
        offset = block.reserve_block(2 * CHUNK_BYTES - 64)
    block.close()
    shard = arena.get_array(offset, "u1", 2 * CHUNK_BYTES - 64)
    shard[:] = 7
    process.send_signal(signal_number)
    task.result()
    assert process.returncode is not None
    assert (shard == 7).all()
    assert count_populated_bytes(arena) == 2 * CHUNK_BYTES
