"""The model's outputs in an evaluation, with the functions of `export.gate_metrics`."""

import functools
from collections.abc import Sequence

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from shardembed.config.job import Job
from shardembed.data.batch import SampleBatch
from shardembed.models.checks.determinism import create_synthetic_input
from shardembed.models.checks.synthetic_lengths import call_with_accepted_inputs
from shardembed.models.evaluation.evaluation_mode import select_serving_runner
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.execution.skipped_samples import predict_without_placeholders
from shardembed.models.loss import LossFunction, build_loss_arguments, check_shape
from shardembed.models.user_modules.user_code import import_function, report_model_errors


def import_metric_functions(job: Job) -> list[LossFunction]:
    """Return functions whose results have the shape [sample_count, 1]."""
    references = [each.function for each in job.export.gate_metrics if each.function]
    return [
        functools.partial(
            call_metric_function,
            reference,
            import_function("export.gate_metrics", reference, job.base_directory),
        )
        for reference in references
    ]


def call_metric_function(
    reference: str, function: LossFunction, outputs: dict[str, Tensor], labels: dict[str, Tensor]
) -> Tensor:
    sample_count = len(next(iter(labels.values())))
    # The function may modify its arguments in place.
    copies = {key: x.clone() if isinstance(x, Tensor) else x for key, x in outputs.items()}
    with report_model_errors(f"export.gate_metrics: {reference}"), torch.no_grad():
        subject = f"export.gate_metrics: the result of {reference}"
        return check_shape(function(copies, labels), (sample_count, 1), subject).detach()


def get_metric_functions(runner: DenseRunner) -> list[LossFunction]:
    if runner.metric_functions is None:
        runner.metric_functions = import_metric_functions(runner.job)
    return runner.metric_functions


def predict_with_metrics(
    runner: DenseRunner,
    batch: SampleBatch,
    vectors: NDArray[np.float32],
    functions: Sequence[LossFunction] = (),
) -> NDArray[np.float32]:
    """Return the logits of one micro-batch, and one more column for each of `functions`.

    The default is the functions of `runner.job`.
    """
    functions = functions or get_metric_functions(runner)
    runner = select_serving_runner(runner)
    runner.state.restore_shared_layers()
    # An `eval` method may write to parameters, and has therefore run on a copy of the dense table.
    is_shared = bool(runner.job.model.factory) and not runner.overrides_eval
    with runner.state.detect_parameter_writes(is_shared):
        if not functions:
            return runner.predict_logits(batch, vectors)
        return predict_without_placeholders(
            batch, lambda part: compute_columns(runner, part, vectors, functions)
        )


def compute_columns(
    runner: DenseRunner,
    batch: SampleBatch,
    vectors: NDArray[np.float32],
    functions: Sequence[LossFunction],
) -> NDArray[np.float32]:
    if not batch.sample_count:
        return np.empty((0, runner.spec.label_count + len(functions)), np.float32)
    # A function also receives the outputs that are not labels. A compiled model has none.
    module_outputs: list[object] = []
    with runner.module.register_forward_hook(lambda *call: module_outputs.append(call[2])):
        columns = [runner.predict_logits(batch, vectors)]
    outputs = module_outputs[-1] if module_outputs else torch.tensor(columns[0])
    for function in functions:
        torch.default_generator.manual_seed(0)  # Both models get the same sampled negatives.
        arguments = build_loss_arguments(outputs, batch, runner.spec.label_names)
        columns.append(function(*arguments).numpy())
    return np.hstack(columns)


def check_metric_functions(runner: DenseRunner) -> None:
    """Call them on fixed samples, because a cold start is first evaluated after training."""
    if not get_metric_functions(runner):
        return
    job, spec = runner.job, runner.spec
    call_with_accepted_inputs(
        job,
        spec,
        lambda: predict_with_metrics(
            runner, *create_synthetic_input(spec, spec.get_synthetic_sample_count(), key=0)
        ),
    )
