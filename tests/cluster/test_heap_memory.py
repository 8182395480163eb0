"""The free memory of an agent's allocators does not accumulate over generations."""

import os
import subprocess
import sys
import textwrap

import pytest

from shardembed.system import buffers

MEBIBYTE = 2**20


@pytest.fixture
def empty_pool():
    buffers.free_buffers.clear()
    yield
    buffers.free_buffers.clear()


def test_buffers_of_earlier_sizes_are_unmapped(empty_pool):
    for size in range(2, 20, 2):
        arrays = [buffers.acquire_buffer(size * MEBIBYTE) for _ in range(4)]
        del arrays
    sizes = [len(buffer) // MEBIBYTE for buffer in list(buffers.free_buffers)]
    assert sizes.count(18) == 4
    assert sum(sizes) <= 4 * 18 + 32


def test_buffers_of_the_current_size_are_reused(empty_pool):
    arrays = [buffers.acquire_buffer(18 * MEBIBYTE) for _ in range(4)]
    for array in arrays:
        array[0] = 1
    del array, arrays
    arrays = [buffers.acquire_buffer(18 * MEBIBYTE) for _ in range(4)]
    assert [array[0] for array in arrays] == [1] * 4


def test_arrow_memory_is_released_by_a_thread_that_has_not_used_arrow():
    script = """
        import threading
        import numpy, psutil, pyarrow
        from shardembed.cluster.common.heap_memory import release_heap_memory

        blocks = [numpy.frombuffer(pyarrow.allocate_buffer(2**20), "u1") for _ in range(128)]
        for block in blocks:
            block[:] = 1
        resident_bytes = psutil.Process().memory_info().rss
        blocks.clear()
        (thread := threading.Thread(target=release_heap_memory)).start()
        thread.join()
        print(resident_bytes - psutil.Process().memory_info().rss)
    """
    command = [sys.executable, "-c", textwrap.dedent(script)]
    environment = os.environ | {"MIMALLOC_PURGE_DELAY": "600000"}
    assert int(subprocess.check_output(command, env=environment)) > 100 * MEBIBYTE


def test_memory_that_ended_threads_have_freed_is_released():
    script = """
        import threading
        import psutil
        from shardembed.cluster.common import heap_memory

        heap_memory.limit_malloc_arenas()
        barrier = threading.Barrier(8)

        def allocate_block():
            block = b"x" * (16 << 20)
            barrier.wait()

        # Freeing a large block makes glibc take smaller ones from its arenas.
        bytearray(24 << 20)
        initial_bytes = psutil.Process().memory_info().rss
        threads = [threading.Thread(target=allocate_block) for _ in range(8)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        heap_memory.release_heap_memory()
        print(psutil.Process().memory_info().rss - initial_bytes)
    """
    output = subprocess.check_output([sys.executable, "-c", textwrap.dedent(script)])
    assert int(output) < 96 * MEBIBYTE  # Each of 8 arenas would keep its 16 MiB.


def test_every_member_releases_free_memory_when_it_restores(harness):
    harness.write_job()
    command = harness.start_command(
        *("train", harness.job_path, "--state-dir", harness.state_directory),
        *("--hosts", 2, "--workers-per-host", 1),
        environment={"SHARDEMBED_FAULT_HANDLER": "tests.support.free_buffer_probe:handle_fault"},
    )
    assert command.get_summary()["committed_step"] == 24
