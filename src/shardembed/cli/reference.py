"""`shardembed reference`."""

from shardembed.cli.console import print_json
from shardembed.cli.options import JobArgument, OutputOption, OverridesOption
from shardembed.errors import QualityGateError


def run_reference(
    job_path: JobArgument, output: OutputOption = None, overrides: OverridesOption = None
) -> None:
    """Train in one process. A cluster gives the same model digest.

    Example: shardembed reference job.toml --set training.max_steps=100
    """
    import os

    from shardembed.data.dense_vectors import load_expanded_job
    from shardembed.models.user_modules.environment import get_worker_environment

    job = load_expanded_job(job_path, overrides or ())
    os.environ.update(get_worker_environment(job))  # PyTorch reads these variables on import.

    from shardembed.reference import trainer

    try:
        print_json(trainer.run_reference(job, output))
    except QualityGateError as error:
        print_json(error.summary)
        raise
