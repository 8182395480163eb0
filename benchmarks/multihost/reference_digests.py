"""Print the step and the reference's digest after each step of a job.

Usage: python -m benchmarks.multihost.reference_digests job.toml [SECTION.KEY=VALUE ...] [--stdin]
With --stdin, only for the increasing steps that it reads, since a digest hashes all rows.
"""

import itertools
import sys

from shardembed.config.loader import load_job
from shardembed.reference.trainer import run_reference


def main():
    job_path, *overrides = (argument for argument in sys.argv[1:] if argument != "--stdin")
    steps = map(int, sys.stdin) if "--stdin" in sys.argv else itertools.count(1)
    next_step = 0

    def print_digest(trainer):
        nonlocal next_step
        if next_step < trainer.progress.step and not (next_step := next(steps, 0)):
            sys.exit()
        if next_step == trainer.progress.step:
            print(next_step, trainer.get_digest(), flush=True)

    run_reference(load_job(job_path, overrides), None, print_digest)


if __name__ == "__main__":
    main()
