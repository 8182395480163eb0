"""Recognizes an agent that the kernel has killed for lack of memory."""

import contextlib
from pathlib import Path

from shardembed.errors import RESUMABLE_EXIT_STATUS
from shardembed.planner.cluster import format_byte_count
from shardembed.system.linux import CGROUP_ROOT, MEMBERSHIP_PATH, read_memory_limit
from shardembed.telemetry.outcome import Outcome

VMSTAT_PATH = Path("/proc/vmstat")


class OutOfMemoryOutcome(Outcome, frozen=True, kw_only=True):
    pass


def count_oom_kills() -> int:
    """Return the count of this process's memory cgroup. The root of version 2 has the system's."""
    paths = []
    for line in MEMBERSHIP_PATH.read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if not controllers or "memory" in controllers.split(","):
            group = Path(path.lstrip("/"))
            name = "memory.oom_control" if controllers else "memory.events"
            paths += [CGROUP_ROOT / controllers / each / name for each in (group, *group.parents)]
    for counter_path in (*paths, VMSTAT_PATH):
        with contextlib.suppress(OSError, KeyError):
            return int(dict(map(str.split, counter_path.read_text().splitlines()))["oom_kill"])
    return 0


def create_oom_outcome(host_name: str) -> OutOfMemoryOutcome:
    return OutOfMemoryOutcome(
        exit_status=RESUMABLE_EXIT_STATUS,
        message=f"The kernel killed the agent of {host_name}, because the "
        f"{format_byte_count(read_memory_limit())} of this machine or cgroup were out of memory. "
        "End other programs, or use more memory or fewer hosts or workers, and run the command "
        "again. It resumes from the last commit.",
        is_job_ended=False,
    )
