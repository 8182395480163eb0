"""The functions of the C library that kernels call. A pointer is passed as an int64 address."""

from typing import Any

import numpy as np
from numba import types

from shardembed.jit.compilation import inline_kernel
from shardembed.jit.simd import load_scalar

INT, WORD = types.int32, types.int64


def declare_function(name: str, result: Any, *parameters: Any) -> Any:
    return types.ExternalFunction(name, result(*parameters))


call_clock_gettime = declare_function("clock_gettime", INT, INT, WORD)
call_epoll_wait = declare_function("epoll_wait", INT, INT, WORD, INT, INT)
call_eventfd_write = declare_function("eventfd_write", INT, INT, WORD)
call_madvise = declare_function("madvise", INT, WORD, WORD, INT)
call_mempcpy = declare_function("mempcpy", WORD, WORD, WORD, WORD)
call_read = declare_function("read", WORD, INT, WORD, WORD)
call_recvmmsg = declare_function("recvmmsg", INT, INT, WORD, INT, INT, WORD)
call_sem_post = declare_function("sem_post", INT, WORD)
call_sem_trywait = declare_function("sem_trywait", INT, WORD)
call_sem_wait = declare_function("sem_wait", INT, WORD)
call_sendmmsg = declare_function("sendmmsg", INT, INT, WORD, INT, INT)
call_usleep = declare_function("usleep", INT, INT)
call_write = declare_function("write", WORD, INT, WORD, WORD)
locate_errno = declare_function("__errno_location", WORD)


@inline_kernel
def get_errno() -> int:
    return int(np.int64(load_scalar(locate_errno(), np.int32)))
