"""The records through which task kernels reach the lists of a step. Arrays are arena offsets."""

import numpy as np
from numpy.typing import NDArray

from shardembed.engine.kernels.tasks import get_engine, locate_argument
from shardembed.exchange.sums.lists import OUTPUT_COST, SumList
from shardembed.jit.addresses import load_word, view_memory
from shardembed.jit.compilation import inline_kernel
from shardembed.jit.records import Record, define_record, view_record
from shardembed.system.addresses import Address, ArenaOffset

# An `Outgoing`, and the `Incoming` whose vectors it reads or that arrives in exchange for it.
VECTOR_LISTS = define_record(
    *(*SumList._fields, "group_starts", "references", "incoming_widths", "incoming_group_starts"),
    *("sum_parts", "part_shares"),  # A relay's `RelayParts`, or 0.
)
# A `CopyList`.
COPY_LIST = define_record("sources", "copies", "copy_count", "float_count")

# The cost, in sources, of a task of about 0.2 ms.
TASK_COST = 4096
UNKNOWN_LENGTH = 2**40


@inline_kernel
def view_array(instance: Address, offset: ArenaOffset, dtype: type) -> NDArray:
    return view_memory(get_engine(instance).base + offset, UNKNOWN_LENGTH, dtype)


@inline_kernel
def get_vector_lists(instance: Address, argument: int) -> Record:
    return view_record(locate_argument(instance, argument), VECTOR_LISTS)


@inline_kernel
def view_sums(instance: Address, lists: Record) -> SumList:
    return SumList(
        view_array(instance, lists.starts, np.int32),
        view_array(instance, lists.sources, np.int64),
        view_array(instance, lists.widths, np.int16),
        view_array(instance, lists.targets, np.int64),
    )


@inline_kernel
def get_group_range(
    instance: Address, group_starts: int, group: int, count: int
) -> tuple[int, int]:
    """Return the range of the vectors in `count` groups from `group`."""
    address = get_engine(instance).base + group_starts + 8 * group
    return load_word(address), load_word(address + 8 * count)


@inline_kernel
def get_cost(sums: SumList, start: int, stop: int) -> int:
    return sums.starts[stop] - sums.starts[start] + OUTPUT_COST * (stop - start)
