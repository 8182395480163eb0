"""The value of `model.loss` for each sample of an evaluation."""

import contextlib

import numpy as np
import torch
from numpy.typing import NDArray

from shardembed.data.batch import SampleBatch
from shardembed.models.evaluation_mode import select_serving_runner
from shardembed.models.evaluation_result import LOSS_COLUMN_COUNT
from shardembed.models.loss import build_loss_arguments, compute_sample_losses
from shardembed.models.loss_probe import compute_unpenalized_losses, copy_tensors
from shardembed.models.runner import DenseRunner
from shardembed.models.skipped_samples import predict_without_placeholders
from shardembed.models.thread_limit import limit_thread_count


def predict_with_loss(
    runner: DenseRunner, batch: SampleBatch, vectors: NDArray[np.float32]
) -> NDArray[np.float32]:
    """Return the logits of one micro-batch.

    With `model.loss`, more columns have its values and the rows of `compute_unpenalized_losses`.
    """
    runner = select_serving_runner(runner)
    runner.state.restore_shared_layers()
    # An `eval` method may write to parameters, and has therefore run on a copy of the dense table.
    is_shared = bool(runner.job.model.factory) and not runner.overrides_eval
    with runner.state.detect_parameter_writes(is_shared):
        if runner.loss_function is None:
            return runner.predict_logits(batch, vectors)
        return predict_without_placeholders(
            batch, lambda part: compute_outputs(runner, part, vectors)
        )


def compute_outputs(
    runner: DenseRunner, batch: SampleBatch, vectors: NDArray[np.float32]
) -> NDArray[np.float32]:
    assert runner.loss_function
    # The loss also receives the outputs that are not labels. A compiled model has none.
    module_outputs: list[object] = []
    with runner.module.register_forward_hook(lambda *call: module_outputs.append(call[2])):
        logits = runner.predict_logits(batch, vectors)
    result = np.pad(logits, ((0, 0), (0, LOSS_COLUMN_COUNT)), constant_values=np.nan)
    outputs = module_outputs[-1] if module_outputs else torch.tensor(logits)
    label_names, loss_function = runner.spec.label_names, runner.loss_function
    # The loss may need gradients, or an output of the training mode.
    with contextlib.suppress(Exception, SystemExit), torch.no_grad(), limit_thread_count():
        named_outputs, labels = build_loss_arguments(outputs, batch, label_names)
        copies = copy_tensors(named_outputs)  # The loss may modify its arguments in place.
        losses = compute_sample_losses(outputs, batch, label_names, loss_function)
        loss_columns = result[:, -LOSS_COLUMN_COUNT:]
        loss_columns[:] = losses.detach().numpy()
        if copies.keys() - labels.keys():
            loss_columns[:, 1:] = np.nan  # The value if the next call raises an exception.
            unpenalized = compute_unpenalized_losses(loss_function, copies, labels)
            loss_columns[:, 1:] = unpenalized.numpy().T
    return result
