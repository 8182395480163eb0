"""Priority queues of instances and frames. They are short, and most items join at the end."""

from shardembed.engine.kernels.state import QUEUE, QUEUE_ITEM
from shardembed.jit.compilation import inline_kernel
from shardembed.jit.records import view_record
from shardembed.system.addresses import Address


@inline_kernel
def insert_item(queue_address: Address, address: Address) -> None:
    """Insert an item after all whose priority value is not higher."""
    queue, item = view_record(queue_address, QUEUE), view_record(address, QUEUE_ITEM)
    previous, following = 0, queue.first
    if following and view_record(queue.last, QUEUE_ITEM).priority <= item.priority:
        previous, following = queue.last, 0
    while following and view_record(following, QUEUE_ITEM).priority <= item.priority:
        previous, following = following, view_record(following, QUEUE_ITEM).next
    item.next = following
    if previous:
        view_record(previous, QUEUE_ITEM).next = address
    else:
        queue.first = address
    if not following:
        queue.last = address


@inline_kernel
def remove_item(queue_address: Address, previous: int, address: Address) -> None:
    """Remove the item that follows the item `previous`, or the first if `previous` is 0."""
    queue, following = view_record(queue_address, QUEUE), view_record(address, QUEUE_ITEM).next
    if previous:
        view_record(previous, QUEUE_ITEM).next = following
    else:
        queue.first = following
    if not following:
        queue.last = previous


@inline_kernel
def get_first_item(queue_address: Address) -> int:
    return view_record(queue_address, QUEUE).first


@inline_kernel
def remove_first_item(queue_address: Address) -> None:
    queue = view_record(queue_address, QUEUE)
    queue.first = view_record(queue.first, QUEUE_ITEM).next
