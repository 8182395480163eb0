"""The value of `model.loss` for each sample of an evaluation."""

import numpy as np
import torch
from numpy.typing import NDArray

from shardembed.data.batch import SampleBatch
from shardembed.models.evaluation_mode import select_serving_runner
from shardembed.models.loss import compute_sample_losses
from shardembed.models.runner import DenseRunner
from shardembed.models.skipped_samples import predict_without_placeholders
from shardembed.models.thread_limit import limit_thread_count


def predict_with_loss(
    runner: DenseRunner, batch: SampleBatch, vectors: NDArray[np.float32]
) -> NDArray[np.float32]:
    """Return the logits of one micro-batch. With `model.loss`, its values are one more column."""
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
    result = np.pad(logits, ((0, 0), (0, 1)), constant_values=np.nan)
    outputs = module_outputs[-1] if module_outputs else torch.tensor(logits)
    try:
        with torch.no_grad(), limit_thread_count():
            losses = compute_sample_losses(
                outputs, batch, runner.spec.label_names, runner.loss_function
            )
    except (Exception, SystemExit):  # It may need gradients, or an output of the training mode.
        return result
    result[:, -1:] = losses.detach().numpy()
    return result
