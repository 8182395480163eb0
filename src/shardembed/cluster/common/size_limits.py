"""Refuses host and worker counts that cannot run, before any process is started."""

from shardembed.errors import InvalidJobError
from shardembed.planner.cluster import HOST_BYTES, MAX_HOST_COUNT, WORKER_BYTES, format_byte_count
from shardembed.system.linux import read_memory_limit


def check_min_host_count(host_count: int) -> None:
    if host_count > MAX_HOST_COUNT:
        raise InvalidJobError(f"--min-hosts {host_count} exceeds the limit of {MAX_HOST_COUNT}.")


def check_process_memory(host_count: int, worker_count: int) -> None:
    """Check a lower bound of the planner's estimate for `host_count` hosts on this machine."""
    required_bytes = host_count * (HOST_BYTES + worker_count * WORKER_BYTES)
    memory_bytes = read_memory_limit()
    if worker_count and required_bytes > memory_bytes:
        raise InvalidJobError(
            f"The processes of {host_count} host(s) with {worker_count} worker(s) each need "
            f"{format_byte_count(required_bytes)} of memory, but this machine has "
            f"{format_byte_count(memory_bytes)} within the limits of this process's cgroups. Use "
            "fewer hosts or workers, or run `shardembed agent` on more machines."
        )
