"""Checks a model before training, and describes what the checks have found."""

from shardembed.models.code_description import build_stored_layout
from shardembed.models.determinism import check_determinism
from shardembed.models.layout import ModelDescription
from shardembed.models.mixing import detect_sample_mixing, should_interleave_predictions
from shardembed.models.runner import DenseRunner


def describe_model(runner: DenseRunner) -> ModelDescription:
    """Run fixed micro-batches on the initial values, and refuse an unrepeatable model."""
    bound_values = runner.bound_values
    values = runner.get_initial_values()
    runner.bind_values(values)
    try:
        fingerprint = check_determinism(runner, values)
        order = runner.job.training.micro_batch_order
        is_interleaved = detect_sample_mixing(runner) if order == "auto" else order == "interleaved"
        return ModelDescription(
            build_stored_layout(runner),
            fingerprint,
            is_interleaved,
            should_interleave_predictions(runner),
        )
    finally:
        runner.bind_values(bound_values)
