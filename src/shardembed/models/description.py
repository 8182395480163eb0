"""Checks a model before training, and describes what the checks have found."""

from shardembed.models.code_description import describe_code
from shardembed.models.compiled import compute_gradient_values
from shardembed.models.constants import record_initial_variables
from shardembed.models.determinism import (
    check_determinism,
    create_synthetic_input,
    get_synthetic_sample_count,
)
from shardembed.models.evaluation.metric_functions import (
    check_metric_functions,
    get_metric_functions,
)
from shardembed.models.evaluation_mode import create_serving_copy
from shardembed.models.layout import ModelDescription
from shardembed.models.mixing import detect_sample_mixing, should_interleave_predictions
from shardembed.models.runner import DenseRunner
from shardembed.models.synthetic_lengths import call_with_accepted_inputs


def describe_model(runner: DenseRunner) -> ModelDescription:
    """Run fixed micro-batches on the initial values, and refuse an unrepeatable model."""
    record_initial_variables(runner)
    bound_values = runner.bound_values
    try:
        description = call_with_accepted_inputs(runner.job, runner.spec, lambda: run_checks(runner))
        check_metric_functions(runner)
    finally:
        runner.bind_values(bound_values)
    apply_description(runner, description)
    return description


def run_checks(runner: DenseRunner) -> ModelDescription:
    values = runner.get_initial_values()
    runner.bind_values(values)
    fingerprint = check_determinism(runner, values)
    order = runner.job.training.micro_batch_order
    mixes_samples = order != "auto" or detect_sample_mixing(runner)
    layout, constant_hashes = describe_code(runner)
    return ModelDescription(
        layout,
        fingerprint,
        mixes_samples and order != "consecutive",
        should_interleave_predictions(runner),
        constant_hashes,
        runner.spec.length_pattern,
        mixes_samples,
        list_updated_names(runner),
    )


def list_updated_names(runner: DenseRunner) -> tuple[str, ...]:
    if runner.job.model.factory is None:
        return ()
    synthetic = create_synthetic_input(runner.spec, get_synthetic_sample_count(runner.job), key=0)
    gradients = runner.train_micro_batch(*synthetic, 0, 0).dense_gradients
    parameters = runner.layout.tensors[: len(runner.state.parameters)]
    return tuple(
        tensor.name
        for tensor, gradient in zip(parameters, gradients, strict=False)
        if compute_gradient_values(gradient).any()
    )


def apply_description(runner: DenseRunner, description: ModelDescription) -> None:
    """Give `runner` the findings of the checks, which another process may have run."""
    runner.spec.length_pattern = description.length_pattern
    runner.mixes_samples = description.mixes_samples
    get_metric_functions(runner)  # Their files may be edited during training.
    if runner.overrides_eval:  # The files that the factory reads may change during training.
        create_serving_copy(runner)
