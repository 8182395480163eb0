import os
import shutil
import subprocess
import sys
from pathlib import Path

import shardembed

KERNEL_SOURCE = """
from shardembed.kernels.compilation import kernel
from shardembed.kernels.example_constant import VALUE

@kernel
def get_value():
    return VALUE

print(get_value(), sum(get_value.stats.cache_hits.values()))
"""


def test_cache_is_used_until_an_inlined_file_changes(tmp_path):
    ignore = shutil.ignore_patterns("__pycache__")
    shutil.copytree(Path(shardembed.__file__).parent, tmp_path / "shardembed", ignore=ignore)
    directory = tmp_path / "shardembed" / "kernels"
    (directory / "example.py").write_text(KERNEL_SOURCE)

    def run_kernel(value):
        (directory / "example_constant.py").write_text(f"VALUE = {value}\n")
        command = [sys.executable, "-B", "-c", "import shardembed.kernels.example"]
        environment = os.environ | {"PYTHONPATH": str(tmp_path)}
        return subprocess.check_output(command, cwd=tmp_path, env=environment, text=True).strip()

    assert [run_kernel(value) for value in (1, 1, 2)] == ["1 0", "1 1", "2 0"]
