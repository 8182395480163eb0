"""Evaluations of models whose logits are the true ones plus independent errors."""

import types

import numpy as np

from shardembed.models.evaluation.metrics import MetricAccumulator

MODEL_ERROR = 0.4


def evaluate_simulated_models(
    rng, sample_count, mean_logit, weight_sigma, new_error=MODEL_ERROR, session_length=1
):
    """Return the published model's result on its own holdout, and both models' on a new one.

    The samples of a session have the same true logit and the same errors.
    """

    def draw_normal(mean, deviation):
        values = rng.normal(mean, deviation, (sample_count // session_length, 1))
        return values.repeat(session_length, axis=0)

    results = []
    for errors in ([MODEL_ERROR], [MODEL_ERROR, new_error]):
        logits = draw_normal(mean_logit, 1.2)
        batch = types.SimpleNamespace(
            labels=np.float32(rng.random(logits.shape) < 1 / (1 + np.exp(-logits))),
            sample_weights=np.float32(rng.lognormal(0, weight_sigma, sample_count)),
        )
        for error in errors:
            metrics = MetricAccumulator(["label"])
            outputs = np.float32(logits + draw_normal(0, error))
            metrics.add_outputs(outputs, batch, np.arange(sample_count))
            results.append(metrics.get_result())
    return results
