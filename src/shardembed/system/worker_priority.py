"""The CPU priority of a host's workers, relative to that of its agent."""

import os

from shardembed.system.threads import set_niceness

# The agent's short bursts keep the links and all workers busy, so it must be able to preempt them.
WORKER_NICENESS = 10


def set_worker_niceness() -> None:
    """Give the calling thread a nice value WORKER_NICENESS above that of the main thread."""
    set_niceness(os.getpriority(os.PRIO_PROCESS, os.getpid()) + WORKER_NICENESS)
