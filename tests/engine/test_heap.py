import numpy as np
import pytest

from shardembed.engine.kernels import heap
from shardembed.engine.kernels.state import ENGINE
from shardembed.jit.atomics import LOCK_BYTES
from shardembed.system.arena import Arena, GrowingBuffer, Scope
from shardembed.system.locks import initialize_locks

OPEN_STEP_COUNT = 4


def create_engine(scope):
    arena = scope.arena
    engine, start = scope.create_zeros(ENGINE, 1), arena.address + GrowingBuffer(scope).offset
    engine["base"], engine["heap_start"], engine["heap_cursor"] = arena.address, start, start
    engine["heap_lock"] = initialize_locks(scope.create_zeros(np.uint8, 1, LOCK_BYTES)).ctypes.data
    engine["free_blocks"] = scope.create_zeros(np.int64, heap.SIZE_CLASS_COUNT).ctypes.data
    return engine


def measure_heap(scales):
    """Run steps whose blocks have `scales` times fixed sizes. Return the heap's largest size."""
    scope = Scope(arena := Arena())
    engine = create_engine(scope)
    start = engine["heap_start"].item()
    block_lists = scope.create_zeros(np.int64, OPEN_STEP_COUNT)
    blocks, peak_bytes = [[] for _ in range(OPEN_STEP_COUNT)], 0
    rng = np.random.default_rng(0)
    sizes = np.repeat([1, 30, 200, 1000], [20, 10, 10, 4])
    for step, scale in enumerate(scales):
        slot = step % OPEN_STEP_COUNT
        assert all((block == value).all() for block, value in blocks[slot])
        heap.free_blocks(engine.ctypes.data, block_lists[slot:].ctypes.data)
        blocks[slot] = []
        for size in (sizes * scale * rng.uniform(0.9, 1.1, len(sizes))).astype(int).tolist():
            address = heap.allocate_block(engine.ctypes.data, size, block_lists[slot:].ctypes.data)
            assert address % 64 == 0
            block = arena.get_array(arena.convert_address(address), np.uint8, size)
            block[:] = value = rng.integers(256)
            blocks[slot].append((block, value))
            peak_bytes = max(peak_bytes, engine["heap_cursor"].item() - start)
    return peak_bytes


@pytest.mark.parametrize("cycle_count", [1, 5])
def test_growing_blocks_need_about_the_memory_of_the_largest(cycle_count):
    ramp = np.geomspace(4, 400, 200)
    peak_bytes = measure_heap(np.tile([*ramp, *ramp[::-1]], cycle_count))
    assert peak_bytes < 1.5 * measure_heap([400] * 40)
