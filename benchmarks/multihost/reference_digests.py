"""Print the step and the reference's digest after each step of a job.

Usage: python -m benchmarks.multihost.reference_digests job.toml [SECTION.KEY=VALUE ...]
"""

import sys

from shardembed.config.loader import load_job
from shardembed.reference.trainer import run_reference

if __name__ == "__main__":
    run_reference(
        load_job(sys.argv[1], sys.argv[2:]),
        None,
        lambda trainer: print(trainer.progress.step, trainer.get_digest(), flush=True),
    )
