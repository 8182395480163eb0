"""Compile the kernels of the suite's features once, instead of in every agent at the same time."""

import random
import sys
import tempfile
from pathlib import Path

from tests.fault_injection.disks import run_command
from tests.fault_injection.workload import draw_job_options, list_overrides, write_fault_job
from tests.support import warm_kernel_cache

FEATURE_NAMES = ("compiled_model", "block16", "dynamic_tables")


def main():
    warm_kernel_cache.main()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        job_path = write_fault_job(directory / "job", draw_job_options(0, random.Random(0)))
        overrides = [*list_overrides(FEATURE_NAMES), "training.max_steps=3"]
        run_command(
            *(sys.executable, "-m", "shardembed", "train", job_path, "--hosts=1"),
            *("--workers-per-host=1", "--state-dir", directory / "state"),
            *("--output", directory / "model", *(f"--set={override}" for override in overrides)),
        )


if __name__ == "__main__":
    main()
