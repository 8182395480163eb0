"""Evaluations of models whose logits are the true ones plus independent errors."""

import types

import numpy as np

from shardembed.models.metrics import MetricAccumulator

MODEL_ERROR = 0.4


def evaluate_simulated_models(rng, sample_count, mean_logit, weight_sigma, new_error=MODEL_ERROR):
    """Return the published model's result on its own holdout, and both models' on a new one."""
    results = []
    for errors in ([MODEL_ERROR], [MODEL_ERROR, new_error]):
        logits = rng.normal(mean_logit, 1.2, (sample_count, 1))
        batch = types.SimpleNamespace(
            labels=np.float32(rng.random(logits.shape) < 1 / (1 + np.exp(-logits))),
            sample_weights=np.float32(rng.lognormal(0, weight_sigma, sample_count)),
        )
        for error in errors:
            metrics = MetricAccumulator(["label"])
            outputs = np.float32(logits + rng.normal(0, error, logits.shape))
            metrics.add_outputs(outputs, batch, np.arange(sample_count))
            results.append(metrics.get_result())
    return results
