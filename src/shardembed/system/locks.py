"""Initializes the locks of `jit.atomics`."""

import ctypes

import numpy as np
from numpy.typing import NDArray

from shardembed.system.linux import libc


def initialize_locks(locks: NDArray[np.uint8]) -> NDArray[np.uint8]:
    """Make each row an unlocked semaphore that processes can share, and return `locks`."""
    for lock in locks:
        libc.sem_init(ctypes.c_void_p(lock.ctypes.data), True, 1)
    return locks
