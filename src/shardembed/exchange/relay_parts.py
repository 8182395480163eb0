"""Lets a relay forward the sums that are complete while other vectors have not arrived.

Each sum is sent in one *part* of the second hop, and is absent from the others. All parts but the
early replies are one message, whose last part counts the frames. See journal/design/grid-relays.md.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.engine.kernels.state import INSTANCE, NODE, SLOT, get_instance, get_node
from shardembed.engine.kernels.tasks import get_engine, get_node_index
from shardembed.exchange.sums.lists import SumList
from shardembed.exchange.task_arguments import view_array
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import Record, view_record
from shardembed.system.arena import Scope

LAST_PART, EARLY_PART, FIRST_OPTIONAL_PART = range(3)
MAX_PART_COUNT = 8
WHOLE_SHARE = 255
# An optional part has at least this many bytes per destination, twice the cost of a message.
MIN_PART_BYTES = 2**15


class RelayParts(NamedTuple):
    sum_parts: NDArray[np.uint8]  # LAST_PART until an earlier one takes the sum.
    # [round_count, MAX_PART_COUNT], in 1/WHOLE_SHARE of a round's sums. 0 if a part is not sent.
    part_shares: NDArray[np.uint8]


def create_relay_parts(scope: Scope, round_count: int, sum_count: int) -> RelayParts:
    return RelayParts(
        scope.create_zeros(np.uint8, sum_count),
        scope.create_zeros(np.uint8, round_count, MAX_PART_COUNT),
    )


def list_missing_counts(grid_width: int) -> list[int]:
    """Return how many messages of the first hop are missing when each optional part is chosen."""
    counts = (3**exponent for exponent in range(MAX_PART_COUNT - FIRST_OPTIONAL_PART))
    return [count for count in counts if 2 * count <= grid_width][::-1]


@inline_kernel
def view_part_shares(instance: int, lists: Record, first_group: int) -> NDArray[np.uint8]:
    round_index = first_group // get_engine(instance).host_count
    return view_array(instance, lists.part_shares + MAX_PART_COUNT * round_index, np.uint8)


@inline_kernel
def get_part_share(instance: int, lists: Record, first_group: int, part: int) -> int:
    """A list without parts has only LAST_PART."""
    shares, remainder = view_part_shares(instance, lists, first_group), WHOLE_SHARE
    if part != LAST_PART:
        return int(np.int64(shares[part]))
    for other in range(EARLY_PART, MAX_PART_COUNT if lists.sum_parts else 0):
        remainder -= int(np.int64(shares[other]))
    return max(remainder, 1)


@inline_kernel
def get_nearby_instance(instance: int, node_distance: int) -> Record:
    node = get_node(get_engine(instance), get_node_index(instance) + node_distance)
    return get_instance(node, view_record(view_record(instance, INSTANCE).slot, SLOT).iteration)


@inline_kernel
def has_all_messages(receiver: Record) -> bool:
    source_count = view_record(receiver.node, NODE).source_count
    return receiver.source_count >= source_count and not receiver.missing_frame_count


@inline_kernel
def is_sum_complete(sums: SumList, references: NDArray[np.int64], index: int) -> bool:
    is_complete = True
    for source in range(sums.starts[index], sums.starts[index + 1]):
        is_complete &= references[~sums.sources[source]] != 0
    return is_complete


@kernel
def assign_complete_sums(
    sums: SumList,
    references: NDArray[np.int64],
    sum_parts: NDArray[np.uint8],
    start: int,
    stop: int,
    part: int,
    min_byte_count: int,
) -> int:
    """Give `part` the complete sums that no earlier one has, unless they are too few bytes.

    Return its share.
    """
    byte_count = sum_count = 0
    for index in range(start, stop):
        if sum_parts[index] == LAST_PART and is_sum_complete(sums, references, index):
            sum_parts[index] = part
            byte_count, sum_count = byte_count + 4 * abs(sums.widths[index]), sum_count + 1
    for index in range(start, stop if byte_count < min_byte_count else start):
        sum_parts[index] = LAST_PART if sum_parts[index] == part else sum_parts[index]
    return (byte_count >= min_byte_count) * max(WHOLE_SHARE * sum_count // max(stop - start, 1), 1)


@kernel
def select_part(
    sums: SumList, sum_parts: NDArray[np.uint8], part: int, start: int, stop: int
) -> SumList:
    """Return the sums in `[start, stop)`, without the sources of those of other parts."""
    starts, targets = np.zeros(stop - start + 1, np.int32), np.zeros(stop - start + 1, np.int64)
    sources = np.empty(sums.starts[stop] - sums.starts[start], np.int64)
    source_count = word_count = 0
    for index in range(start, stop):
        if sum_parts[index] == part:
            for source in range(sums.starts[index], sums.starts[index + 1]):
                sources[source_count] = sums.sources[source]
                source_count += 1
            word_count += sums.targets[index + 1] - sums.targets[index]
        starts[index - start + 1], targets[index - start + 1] = source_count, word_count
    return SumList(starts, sources, sums.widths[start:stop], targets)
