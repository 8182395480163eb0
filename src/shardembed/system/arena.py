"""The shared memory of one host."""

import ctypes
import errno
import itertools
import math
import mmap
import os
import resource
import threading
import weakref
from collections import defaultdict
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from shardembed.errors import InvalidJobError
from shardembed.system.addresses import Address, ArenaOffset
from shardembed.system.buffer_budget import MAX_BUFFER_BYTES, MAX_BUFFER_COUNT, BufferBudget
from shardembed.system.buffers import HUGE_PAGE_BYTES
from shardembed.system.linux import create_memfd, get_core_count, libc
from shardembed.system.threads import map_in_threads

# Virtual size. A page uses memory only after its first access.
ARENA_BYTES = MAX_BUFFER_COUNT * MAX_BUFFER_BYTES
MIN_BLOCK_BYTES = 256
# Vector kernels may access this many bytes past the end of a block's contents.
PADDING_BYTES = 64
POPULATED_PART_BYTES = 2**25  # Of a large block, per thread and call.
MAP_FIXED = 0x10
MADV_POPULATE_WRITE = 23
MADV_COLLAPSE = 25
COLLAPSE_ATTEMPT_COUNT = 3
MIN_NOGIL_ELEMENT_COUNT = 512  # NumPy keeps the GIL for loops of up to 500 elements.


def round_up(value: int, multiple: int) -> int:
    return -(-value // multiple) * multiple


def get_block_size(byte_count: int) -> int:
    """Round up to one of four size classes per power of two, so that blocks are reusable."""
    padded_count = byte_count + PADDING_BYTES
    return round_up(padded_count, max(MIN_BLOCK_BYTES, 1 << padded_count.bit_length() >> 3))


def check_resource_limits() -> None:
    """Raise InvalidJobError if a limit of this process excludes the virtual size of an arena."""
    for limit, name, option in (
        (resource.RLIMIT_AS, "address space", "-v"),
        (resource.RLIMIT_FSIZE, "file size", "-f"),
    ):
        if 0 <= (limit_bytes := resource.getrlimit(limit)[0]) < 2 * ARENA_BYTES:
            raise InvalidJobError(
                f"The {name} limit is {limit_bytes / 2**30:,.1f} GiB, but each host maps a sparse "
                f"shared memory file of {ARENA_BYTES >> 40} TiB. Run `ulimit {option} unlimited` "
                "first. To limit physical memory, use a cgroup."
            )


def map_aligned(descriptor: int) -> memoryview:
    """Map the arena at an address that is a multiple of the huge page size."""
    mapping = mmap.mmap(descriptor, ARENA_BYTES + HUGE_PAGE_BYTES)
    address = np.frombuffer(mapping, np.uint8, 1).ctypes.data
    skipped = -address % HUGE_PAGE_BYTES
    protection, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | MAP_FIXED
    if libc.mmap(address + skipped, ARENA_BYTES, protection, flags, descriptor, 0) == -1:
        raise OSError(ctypes.get_errno(), "mmap of the shared memory arena failed")
    mapping.madvise(mmap.MADV_DONTDUMP)
    return memoryview(mapping)[skipped : skipped + ARENA_BYTES]


class Arena:
    """One sparse memfd that the agent and all of its workers map. Blocks are byte offsets.

    Only the process that created the arena allocates. Its methods are thread-safe.
    """

    def __init__(self, descriptor: int | None = None) -> None:
        if descriptor is None:
            check_resource_limits()
            descriptor = create_memfd("shardembed")
            weakref.finalize(self, os.close, descriptor)
            os.ftruncate(descriptor, ARENA_BYTES + HUGE_PAGE_BYTES)
        self.descriptor = descriptor
        self.memory = map_aligned(descriptor)
        self.address = Address(np.frombuffer(self.memory, np.uint8, 1).ctypes.data)
        self.budget = BufferBudget(self.memory)
        self._lock = threading.Lock()
        self._next_offset = HUGE_PAGE_BYTES
        self._block_sizes: dict[ArenaOffset, int] = {}
        self._free_blocks: defaultdict[int, list[ArenaOffset]] = defaultdict(list)
        self._populated_pages: set[int] = set()

    def allocate(self, byte_count: int) -> ArenaOffset:
        """Return the offset of a resident, 256-byte-aligned block with undefined contents."""
        offset = self.reserve(byte_count)
        stop = offset + byte_count

        def populate_part(start: int) -> None:
            self.populate_pages(ArenaOffset(start), min(POPULATED_PART_BYTES, stop - start))

        if byte_count <= POPULATED_PART_BYTES:
            populate_part(offset)
        else:
            starts = range(offset, stop, POPULATED_PART_BYTES)
            map_in_threads(populate_part, starts, get_core_count())
        return offset

    def reserve(self, byte_count: int) -> ArenaOffset:
        """Allocate without making the block resident. The caller populates what it uses."""
        block_size = get_block_size(byte_count)
        with self._lock:
            if free_blocks := self._free_blocks[block_size]:
                return free_blocks.pop()
            offset = ArenaOffset(self._next_offset)
            if offset + block_size > ARENA_BYTES:
                raise MemoryError(f"{byte_count} more bytes exceed the {ARENA_BYTES}-byte arena")
            self._next_offset += block_size
            self._block_sizes[offset] = block_size
            return offset

    def split_block(self, offset: ArenaOffset, byte_count: int) -> None:
        """Make the bytes of a block from `byte_count` on a block of their own."""
        with self._lock:
            rest_size, self._block_sizes[offset] = (
                self._block_sizes[offset] - byte_count,
                byte_count,
            )
            self._block_sizes[ArenaOffset(offset + byte_count)] = rest_size

    def free(self, offset: ArenaOffset) -> None:
        """Make a block available for reuse. Its pages stay resident."""
        with self._lock:
            self._free_blocks[self._block_sizes[offset]].append(offset)

    def release_free_memory(self, keeps_growing_buffers: bool = False) -> None:
        """Return the huge pages that lie inside free blocks to the operating system."""
        with self._lock:
            for block_size, offsets in self._free_blocks.items():
                is_growing = block_size == get_block_size(GrowingBuffer.VIRTUAL_BYTES)
                if keeps_growing_buffers and is_growing:
                    continue
                for offset in offsets:
                    self._release_pages(offset, block_size)
                    if is_growing:
                        self.budget.clear_size(offset)

    def release_block(self, offset: ArenaOffset) -> None:
        """Free a block, and return the huge pages inside it to the operating system."""
        with self._lock:
            self._release_pages(offset, self._block_sizes[offset])
        self.free(offset)

    def release_zeros(self, array: NDArray[Any]) -> None:
        """Return the huge pages inside a contiguous array of zeros to the operating system."""
        self.release_range(self.get_offset(array), array.nbytes)

    def release_range(self, offset: ArenaOffset, byte_count: int) -> None:
        with self._lock:
            self._release_pages(offset, byte_count)

    def populate_pages(self, offset: ArenaOffset, byte_count: int) -> None:
        """Back a range with huge pages without changing its contents.

        Shared memory gets no huge pages by default, but MADV_COLLAPSE (Linux 6.1) converts any
        range that has one resident small page. Where it fails, pages are faulted in on first use.
        """
        pages = range(offset - offset % HUGE_PAGE_BYTES, offset + byte_count, HUGE_PAGE_BYTES)
        if self._populated_pages.issuperset(pages):
            return
        missing_pages = [page for page in pages if page not in self._populated_pages]
        self._populated_pages.update(missing_pages)
        for _, run in itertools.groupby(
            enumerate(missing_pages), lambda item: item[1] - item[0] * HUGE_PAGE_BYTES
        ):
            (_, start), *others = run
            self._collapse_pages(start, 1 + len(others))

    def record_populated_pages(self, offset: ArenaOffset, byte_count: int) -> None:
        """Make `populate_pages` skip whole huge pages that another process has populated."""
        self._populated_pages.update(range(offset, offset + byte_count, HUGE_PAGE_BYTES))

    def get_array(self, offset: ArenaOffset, dtype: DTypeLike, *shape: int) -> NDArray[Any]:
        return np.ndarray(shape, dtype, self.memory, offset)

    def read_words(self, offsets: NDArray[np.int64], count: int) -> NDArray[np.int64]:
        """Return a copy of the `count` 8-byte words at each of the aligned `offsets`."""
        words = self.get_array(ArenaOffset(0), np.int64, ARENA_BYTES // 8)
        return words[offsets[:, None] // 8 + np.arange(count)]

    def get_offset(self, array: NDArray[Any]) -> ArenaOffset:
        return self.convert_address(Address(array.ctypes.data))

    def convert_address(self, address: Address) -> ArenaOffset:
        return ArenaOffset(address - self.address)

    def _collapse_pages(self, start: int, page_count: int) -> None:
        """Release the GIL twice: to read one small page per huge page, and to collapse all."""
        shape, strides = (page_count, MIN_NOGIL_ELEMENT_COUNT), (HUGE_PAGE_BYTES, 1)
        np.ndarray(shape, np.uint8, self.memory, start, strides).max()
        for _ in range(COLLAPSE_ATTEMPT_COUNT):  # Another thread's page fault can lock a page.
            result = self._advise_range(MADV_COLLAPSE, start, page_count * HUGE_PAGE_BYTES)
            if result == 0 or ctypes.get_errno() != errno.EAGAIN:
                break

    def _release_pages(self, offset: ArenaOffset, block_size: int) -> None:
        start = round_up(offset, HUGE_PAGE_BYTES)
        pages = range(start, offset + block_size - HUGE_PAGE_BYTES + 1, HUGE_PAGE_BYTES)
        self._populated_pages.difference_update(pages)
        self._advise_range(mmap.MADV_REMOVE, start, len(pages) * HUGE_PAGE_BYTES)

    def _advise_range(self, advice: int, offset: int, byte_count: int) -> int:
        return int(libc.madvise(self.address + offset, byte_count, advice))


class Scope:
    """Arena blocks that are freed together. Its methods are thread-safe."""

    def __init__(self, arena: Arena, parent: "Scope | None" = None) -> None:
        self.arena = arena
        self._blocks: list[ArenaOffset] = []
        self._parent = parent
        self._children: set[Scope] = set()

    def create_child(self) -> "Scope":
        """Return a scope that is freed with this one at the latest."""
        child = Scope(self.arena, self)
        self._children.add(child)
        return child

    def __enter__(self) -> "Scope":
        return self

    def __exit__(self, *exception: object) -> None:
        self.free()

    def create_array(self, dtype: DTypeLike, *shape: int) -> NDArray[Any]:
        """Return an array with undefined contents."""
        offset = self.arena.allocate(int(math.prod(shape)) * np.dtype(dtype).itemsize)
        self._blocks.append(offset)
        return self.arena.get_array(offset, dtype, *shape)

    def create_zeros(self, dtype: DTypeLike, *shape: int) -> NDArray[Any]:
        array = self.create_array(dtype, *shape)
        array.reshape(-1).view(np.uint8).fill(0)
        return array

    def copy_bytes(self, content: Any) -> NDArray[np.uint8]:
        """Copy any contiguous object with the buffer protocol."""
        return self.copy_array(np.frombuffer(content, np.uint8))

    def copy_array(self, array: NDArray[Any]) -> NDArray[Any]:
        copy = self.create_array(array.dtype, *array.shape)
        copy[...] = array
        return copy

    def add_blocks(self, blocks: Iterable[ArenaOffset]) -> None:
        self._blocks.extend(blocks)

    def free(self) -> None:
        for child in list(self._children):
            child.free()
        while self._blocks:
            self.arena.free(self._blocks.pop())
        if self._parent is not None:
            self._parent._children.discard(self)


class GrowingBuffer:
    """A block at a fixed offset whose resident part grows on demand, within `Arena.budget`."""

    VIRTUAL_BYTES = MAX_BUFFER_BYTES

    def __init__(self, scope: Scope) -> None:
        self._arena = scope.arena
        self.offset = scope.arena.reserve(self.VIRTUAL_BYTES)
        scope.add_blocks([self.offset])

    def ensure_capacity(self, byte_count: int) -> None:
        self._arena.budget.increase_size(self.offset, byte_count)
        self._arena.populate_pages(self.offset, byte_count)
