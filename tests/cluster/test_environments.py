"""Interpreters, installations and resource limits that differ from a developer's machine."""

import math
import os
import subprocess
import sys
import tempfile

import pytest

from shardembed.calibration import host as calibration
from shardembed.errors import InvalidJobError
from shardembed.jit.cache_directory import create_temporary_cache_directory
from shardembed.system import linux

CONDA_SITE_MODULE = """
import os, signal, socket
for module, name in [(os, "memfd_create"), (os, "pidfd_open"), (signal, "pidfd_send_signal"),
                     (socket, "TCP_NOTSENT_LOWAT")]:
    vars(module).pop(name, None)
"""
KERNEL_SCRIPT = """
from shardembed.jit.compilation import kernel

@kernel
def add_one(value):
    return value + 1

print(add_one(1), len(add_one.stats.cache_hits))
"""


def start_train(harness, **options):
    arguments = ("train", harness.job_path, "--state-dir", harness.state_directory, "--hosts", 2)
    return harness.start_command(*arguments, "--host-timeout", 15, **options)


def test_train_without_the_optional_linux_functions_of_python(harness, tmp_path):
    harness.write_job(4)
    (tmp_path / "sitecustomize.py").write_text(CONDA_SITE_MODULE)
    environment = {"PYTHONPATH": os.pathsep.join([str(tmp_path), *sys.path])}
    summary = start_train(harness, environment=environment).get_summary()
    assert summary["model_digest"] == harness.reference[0]["model_digest"]


@pytest.mark.parametrize("option", ["-v", "-f"])
def test_ulimit_is_refused_with_its_remedy(harness, option):
    harness.write_job(4)
    prefix = ("sh", "-c", f'ulimit {option} 16000000 && exec "$@"', "sh")
    stderr = start_train(harness, command_prefix=prefix).wait_for_exit(2).stderr
    assert f"ulimit {option} unlimited" in " ".join(stderr.split())
    assert "Traceback" not in stderr


def test_kernels_are_cached_without_a_writable_package_or_home(tmp_path):
    (tmp_path / "script.py").write_text(KERNEL_SCRIPT)
    # Unlike permissions, a regular file also prevents root from creating a cache directory.
    regular_file = tmp_path / "__pycache__"
    regular_file.touch()
    environment = os.environ | {"NUMBA_CACHE_DIR": "", "TMPDIR": str(tmp_path)}
    environment |= dict.fromkeys(("HOME", "XDG_CACHE_HOME"), str(regular_file))
    command = [sys.executable, tmp_path / "script.py"]
    outputs = [subprocess.check_output(command, env=environment, text=True) for _ in range(2)]
    assert outputs == ["2 0\n", "2 1\n"]


def test_kernel_cache_that_others_can_write_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    os.chmod(create_temporary_cache_directory(), 0o777)
    with pytest.raises(InvalidJobError, match="NUMBA_CACHE_DIR"):
        create_temporary_cache_directory()


@pytest.mark.parametrize(
    ("membership", "limits", "expected"),
    [
        ("0::/a/b", {"a/b/cpu.max": "max 100000", "a/cpu.max": "150000 100000"}, 1.5),
        ("0::/a", {"a/cpu.max": "max 100000"}, math.inf),
        ("1:cpu:/", {"cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "1000"}, math.inf),
        (
            "2:cpuset:/\n1:cpu,cpuacct:/container",
            {"cpu,cpuacct/cpu.cfs_quota_us": "5000", "cpu,cpuacct/cpu.cfs_period_us": "10000"},
            0.5,
        ),
    ],
)
def test_cpu_quota_is_the_lowest_of_the_cgroups(tmp_path, membership, limits, expected):
    for name, text in {**limits, "membership": membership}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text + "\n")
    assert linux.read_cpu_quota(tmp_path / "membership", tmp_path) == expected


def test_cpu_quota_limits_threads_and_the_host_description(tmp_path, monkeypatch):
    for module in (linux, calibration):
        monkeypatch.setattr(module, "read_cpu_quota", lambda: 0.5)
    assert linux.get_core_count() == 1
    assert calibration.describe_host(4, tmp_path, local_host_count=2).core_count == 0.25
