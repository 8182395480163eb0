"""The floating-point mode of a thread, which new threads and forks inherit.

`torch.set_flush_denormal`, or the load of a library that was built with `-ffast-math`, makes the
CPU read subnormal numbers as zero. Exact sums and packed messages require IEEE arithmetic.
"""

import contextlib
import ctypes
from collections.abc import Iterator

libm = ctypes.PyDLL("libm.so.6")  # The calls are too short to release the GIL.
FE_DFL_ENV = ctypes.c_void_p(-1)
Environment = ctypes.c_char * 64  # At least the size of `fenv_t`.


def reset_floating_point_mode() -> None:
    libm.fesetenv(FE_DFL_ENV)


@contextlib.contextmanager
def use_default_floating_point_mode() -> Iterator[None]:
    """Restore the caller's mode afterwards, also if the block has changed the mode."""
    libm.fegetenv(environment := Environment())
    reset_floating_point_mode()
    try:
        yield
    finally:
        libm.fesetenv(environment)
