"""The directory of the kernel cache, also if Numba can write to none of its own."""

import os
import stat
import tempfile
from pathlib import Path

from numba.core.caching import FunctionCache

from shardembed.errors import InvalidJobError


def create_temporary_cache_directory() -> str:
    """Return a directory that only this user can write: Numba executes the files in it."""
    try:
        path = Path(tempfile.gettempdir(), f"shardembed-kernels-{os.geteuid()}")
        path.mkdir(mode=0o700, exist_ok=True)
        status = path.lstat()
        if status.st_uid != os.geteuid() or status.st_mode & (stat.S_IWGRP | stat.S_IWOTH):
            raise PermissionError(f"{path} is writable by another user")
    except OSError as error:
        raise InvalidJobError(
            f"Cannot create the kernel cache: {error}. Set NUMBA_CACHE_DIR to a writable directory."
        ) from None
    return str(path)


def get_cache_directory() -> Path:
    return Path(FunctionCache(get_cache_directory).cache_path)
