"""Runs the model check so that the calling process can still fork workers.

With any accelerator visible, the first backward pass starts autograd's device threads, even for
CPU tensors, and PyTorch refuses backward passes in all processes that are forked afterwards.
See journal/worker-start.md.
"""

import multiprocessing
import os
from multiprocessing.connection import Connection

from shardembed.errors import ShardembedError
from shardembed.models.description import apply_description, describe_model
from shardembed.models.determinism import create_synthetic_input, get_synthetic_sample_count
from shardembed.models.layout import ModelDescription
from shardembed.models.loss import compute_default_loss
from shardembed.models.runner import DenseRunner
from shardembed.system.linux import exit_with_parent


def send_description(runner: DenseRunner, connection: Connection, parent_pid: int) -> None:
    exit_with_parent(parent_pid)
    try:
        connection.send(describe_model(runner))
    except ShardembedError as error:
        connection.send(error)


def describe_model_before_fork(runner: DenseRunner) -> ModelDescription:
    """Return `describe_model(runner)`. Raise EOFError if the model crashes the check's process."""
    if not runner.uses_autograd:
        return describe_model(runner)
    context = multiprocessing.get_context("fork")
    receiver, sender = context.Pipe(duplex=False)
    process = context.Process(target=send_description, args=(runner, sender, os.getpid()))
    with sender:
        process.start()
    with receiver:
        reply = receiver.recv()
    process.join()
    if isinstance(reply, ShardembedError):
        raise reply
    apply_description(runner, reply)
    # Loads the model's kernels once for all workers.
    batch, vectors = create_synthetic_input(
        runner.spec, get_synthetic_sample_count(runner.job), key=0
    )
    compute_default_loss(runner.predict_logits(batch, vectors), batch)
    return reply
