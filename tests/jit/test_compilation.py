import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import shardembed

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
