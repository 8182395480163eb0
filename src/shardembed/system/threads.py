"""The priority of threads."""

import contextlib
import os
import threading


def set_niceness(niceness: int) -> None:
    """Set the nice value of the calling thread, if the process is allowed to."""
    with contextlib.suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), niceness)
