"""Compile the kernels once, so that the processes of parallel tests load them from the cache."""

import subprocess
import sys
import tempfile
from pathlib import Path

from tests.support.jobs import REPEAT_OPTIONS, write_job


def main():
    with tempfile.TemporaryDirectory() as directory:
        job_path = write_job(Path(directory), model={"name": "deepfm"})
        cluster_options = ["--hosts", "2", "--workers-per-host", "1", "--state-dir", "state"]
        for arguments in (
            ["train", job_path, *cluster_options, "--output", "model"],
            ["reference", job_path, "--set", "warm_start.path=model", *REPEAT_OPTIONS],
            ["evaluate", "model"],
        ):
            command = [sys.executable, "-m", "shardembed", *arguments]
            subprocess.run(command, cwd=directory, stdout=subprocess.DEVNULL, check=True)


if __name__ == "__main__":
    main()
