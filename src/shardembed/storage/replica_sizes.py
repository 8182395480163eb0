"""The frames that a publication of replicated rows creates. The planner and the hosts use it."""

from shardembed.config.host_grid import HostGrid


def count_broadcast_copies(host_count: int, is_grid: bool) -> int:
    """Return how many copies of a frame its sender holds at most, one per first hop."""
    return min(host_count, 2 * HostGrid(host_count).width) if is_grid else host_count
