"""Runs the model check so that the calling process can still fork workers.

With any accelerator visible, the first backward pass starts autograd's device threads, even for
CPU tensors, and PyTorch refuses backward passes in all processes that are forked afterwards.
See journal/worker-start.md.
"""

from shardembed.compatibility.model_constants import compare_commit_constants
from shardembed.config.job import Job
from shardembed.models.description import apply_description, describe_model
from shardembed.models.determinism import create_synthetic_input
from shardembed.models.layout import ModelConstants, ModelDescription
from shardembed.models.loss import compute_default_loss
from shardembed.models.runner import DenseRunner
from shardembed.system.forks import call_in_fork


def describe_model_before_fork(runner: DenseRunner) -> ModelDescription:
    """Return `describe_model(runner)`. Raise EOFError if the model crashes the check's process."""
    if not runner.uses_autograd:
        return describe_model(runner)
    description = call_in_fork(describe_model, runner)
    apply_description(runner, description)
    # Loads the model's kernels once for all workers.
    batch, vectors = create_synthetic_input(
        runner.spec, runner.spec.get_synthetic_sample_count(), key=0
    )
    compute_default_loss(runner.predict_logits(batch, vectors), batch)
    return description


def compare_constants_in_fork(
    job: Job, constants: ModelConstants | None, hashes: dict[str, str]
) -> list[str]:
    """`constants` describe a new instance, whose construction must not affect later workers."""
    return call_in_fork(lambda: compare_commit_constants(DenseRunner(job), constants, hashes))
