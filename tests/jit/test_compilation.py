import ast
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import shardembed
from shardembed.jit import cache_locks
from shardembed.jit.compilation import iterate_imported_modules

KERNEL_SOURCE = """
from shardembed.jit.compilation import kernel
{statement}

@kernel
def get_value():
    return VALUE

print(get_value(), sum(get_value.stats.cache_hits.values()))
"""


@pytest.mark.parametrize(
    "statement",
    [
        "from shardembed.jit.example_constant import VALUE",
        "from .example_constant import VALUE",
        "if True: import shardembed.jit.example_constant as module; VALUE = module.VALUE",
        "from .example_package import VALUE",
    ],
)
def test_cache_is_used_until_an_inlined_file_changes(tmp_path, statement):
    ignore = shutil.ignore_patterns("__pycache__")
    shutil.copytree(Path(shardembed.__file__).parent, tmp_path / "shardembed", ignore=ignore)
    directory = tmp_path / "shardembed" / "jit"
    (directory / "example.py").write_text(KERNEL_SOURCE.format(statement=statement))
    (directory / "example_package").mkdir()
    (directory / "example_package" / "__init__.py").write_text(
        "from .. import example, example_constant\nVALUE = example_constant.VALUE\n"  # A cycle.
    )

    def run_kernel(value):
        (directory / "example_constant.py").write_text(f"VALUE = {value}\n")
        command = [sys.executable, "-B", "-c", "import shardembed.jit.example"]
        environment = os.environ | {"PYTHONPATH": str(tmp_path)}
        return subprocess.check_output(command, cwd=tmp_path, env=environment, text=True).strip()

    assert [run_kernel(value) for value in (1, 1, 2)] == ["1 0", "1 1", "2 0"]


def test_no_import_of_the_package_is_missing_from_a_cache_key():
    """A comment with a parenthesis inside an import statement would hide it from the pattern."""
    for path in Path(shardembed.__file__).parent.rglob("*.py"):
        source = path.read_bytes()
        nodes = (n for n in ast.walk(ast.parse(source)) if isinstance(n, ast.ImportFrom))
        assert {node.module for node in nodes} <= set(iterate_imported_modules(source)), path


PARALLEL_SOURCE = """
import functools, os
from numba.core import event
from shardembed.jit.compilation import kernel, load_kernel
from shardembed.training.parallel_compilation import compile_in_parallel, load_cached_kernels

class Listener(event.Listener):
    def on_start(self, event):
        os.write(1, f"{event.data['dispatcher'].__name__} ".encode())
    def on_end(self, event):
        pass

@kernel
def increment(value):
    return value + 1

@kernel
def double(value):
    return 2 * increment(value)

@kernel
def negate(value):
    return -increment(value)

event.register("numba:compile", Listener())
loaders = [functools.partial(load_kernel, double, 0), lambda: negate(double(1))]
if not load_cached_kernels(loaders[1]):
    compile_in_parallel(loaders)
assert negate(double(1)) == -5
"""


def test_concurrent_processes_compile_each_kernel_once(tmp_path):
    (tmp_path / "script.py").write_text(PARALLEL_SOURCE)
    environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache")}
    command = [sys.executable, tmp_path / "script.py"]
    processes = [
        subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True)
        for _ in range(3)
    ]
    names = [name for process in processes for name in process.communicate()[0].split()]
    assert [process.returncode for process in processes] == [0, 0, 0]
    assert sorted(names) == ["double", "increment", "negate"]


def test_lock_of_a_stopped_process_is_ignored_after_the_timeout(monkeypatch):
    name = f"example {os.getpid()}"
    script = f"import shardembed.jit.cache_locks as m; print(m.acquire_lock({name!r})); input()"
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, "-c", script], **options) as process:
        assert process.stdout.readline() == "True\n"
        assert cache_locks.is_compiling() and not cache_locks.acquire_lock(name)
        monkeypatch.setattr(cache_locks, "LOCK_TIMEOUT_SECONDS", 0.05)
        with cache_locks.lock_kernel(name, is_cached=False):
            assert process.poll() is None
        process.communicate("\n")
