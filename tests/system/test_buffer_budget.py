import pytest

from shardembed.engine.kernels import heap
from shardembed.errors import WorkerError
from shardembed.system.arena import Arena, GrowingBuffer, Scope
from tests.engine.test_heap import create_engine

MIB = 2**20


def test_heap_and_growing_buffers_share_one_limit_until_their_pages_are_released():
    scope = Scope(arena := Arena())
    engine, first, second = create_engine(scope), GrowingBuffer(scope), GrowingBuffer(scope)
    arena.budget.set_limit(20 * MIB)
    first.ensure_capacity(8 * MIB)
    assert heap.allocate_block(engine.ctypes.data, 7 * MIB, 0)
    second.ensure_capacity(4 * MIB)
    first.ensure_capacity(8 * MIB)
    assert not arena.budget.is_exceeded
    assert not heap.allocate_block(engine.ctypes.data, MIB, 0)
    assert arena.budget.is_exceeded
    with pytest.raises(WorkerError, match=r"out of memory.* 20,971,520 bytes"):
        second.ensure_capacity(5 * MIB)
    scope.free()
    arena.release_free_memory()
    GrowingBuffer(scope).ensure_capacity(20 * MIB)
