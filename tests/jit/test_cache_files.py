"""The kernel cache after a kill, a power loss or a full disk."""

import os
import subprocess
import sys

import pytest

KERNEL_SOURCE = """
import errno, os, sys
from shardembed.jit.compilation import kernel

VALUE = {value}

@kernel
def get_value():
    return VALUE

def replace_with_fault(*paths, replace=os.replace):
    if sys.argv[1] == "full_disk":
        raise OSError(errno.ENOSPC, "No space left on device")
    replace(*paths)
    if sys.argv[1] == "kill":
        os._exit(0)

os.replace = replace_with_fault
print(get_value(), sum(get_value.stats.cache_hits.values()))
"""


def run_kernel(directory, value, fault="none"):
    """Return the kernel's result and the number of cache hits."""
    (directory / "script.py").write_text(KERNEL_SOURCE.format(value=value))
    environment = os.environ | {"NUMBA_CACHE_DIR": str(directory / "cache")}
    command = [sys.executable, directory / "script.py", fault]
    return tuple(map(int, subprocess.check_output(command, env=environment).split()))


def test_kill_between_the_two_files_does_not_keep_old_code(tmp_path):
    assert run_kernel(tmp_path, 1) == (1, 0)
    assert run_kernel(tmp_path, 2, "kill") == ()
    assert [run_kernel(tmp_path, 2) for _ in range(2)] == [(2, 0), (2, 1)]
    assert len(list(tmp_path.rglob("*.nbc"))) == 1


@pytest.mark.parametrize("suffix", ["nbi", "nbc"])
@pytest.mark.parametrize("is_size_kept", [False, True])
def test_damaged_file_is_compiled_again(tmp_path, suffix, is_size_kept):
    run_kernel(tmp_path, 1)
    (path,) = tmp_path.rglob(f"*.{suffix}")
    content = path.read_bytes()
    path.write_bytes(content[: len(content) // 2].ljust(len(content), b"\0") * is_size_kept)
    assert [run_kernel(tmp_path, 1) for _ in range(2)] == [(1, 0), (1, 1)]


def test_kernel_runs_although_it_cannot_be_saved(tmp_path):
    assert run_kernel(tmp_path, 1, "full_disk") == (1, 0)
