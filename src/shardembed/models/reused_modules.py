"""Checks a loaded model whose modules could not be imported again, against a new process."""

import os
import pickle
import subprocess
import sys
import tempfile
from pathlib import Path

from shardembed.config.job import Job
from shardembed.errors import InvalidJobError
from shardembed.models.attributes import collect_globals
from shardembed.models.constants import select_unchanged_variables
from shardembed.models.inspection import Number
from shardembed.models.layout import describe_constant
from shardembed.models.runner import DenseRunner
from shardembed.models.varying_numbers import (
    affects_results,
    format_numbers,
    select_different_paths,
)
from shardembed.system.linux import exit_with_parent

PROCESS_TIMEOUT_SECONDS = 600


def format_single_numbers(runner: DenseRunner) -> dict[str, str]:
    variables = collect_globals(runner.module)
    return format_numbers(
        {key: each for key, each in variables.items() if isinstance(each, Number)}
    )


def read_numbers_in_new_process(job: Job) -> dict[str, str] | None:
    """Return None if the process fails, as for a factory that only this process can import."""
    try:
        with tempfile.NamedTemporaryFile() as reply:
            subprocess.run(
                [sys.executable, "-P", "-m", __name__, str(os.getpid()), reply.name],
                input=pickle.dumps((sys.path, job)),
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                check=True,
                timeout=PROCESS_TIMEOUT_SECONDS,
                process_group=0,  # Ctrl-C reaches only the caller.
            )
            numbers: dict[str, str] = pickle.load(reply)
    except (OSError, EOFError, subprocess.SubprocessError):
        return None
    return numbers


def check_reused_variables(runner: DenseRunner) -> None:
    """Refuse the single numbers of an earlier import if a new one would give other results."""
    unchanged = select_unchanged_variables(collect_globals(runner.module))
    numbers = {key: text for key, text in format_single_numbers(runner).items() if key in unchanged}
    if not numbers or (others := read_numbers_in_new_process(runner.job)) is None:
        return
    for path in sorted(select_different_paths(numbers, others)):
        if affects_results(runner, {path}):
            raise InvalidJobError(
                f"{describe_constant(path)} has the value of an earlier import, and its module "
                "cannot be imported again. Load the model in a new process."
            )


def main() -> None:
    exit_with_parent(int(sys.argv[1]))
    sys.path[:], job = pickle.load(sys.stdin.buffer)
    Path(sys.argv[2]).write_bytes(pickle.dumps(format_single_numbers(DenseRunner(job))))
    os._exit(0)  # The user's code may have started threads.


if __name__ == "__main__":
    main()
