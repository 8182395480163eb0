"""Construction of a job's dense module."""

import functools

import torch
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _BatchNorm

from shardembed.config.job import Job
from shardembed.errors import InvalidJobError
from shardembed.models.builtin import BUILTIN_MODELS
from shardembed.models.size_limit import limit_parameter_count
from shardembed.models.specification import ModelSpec
from shardembed.models.user_code import import_function, prepend_search_path, report_model_errors


def build_module(job: Job, spec: ModelSpec) -> nn.Module:
    """Return the module with its initial values, which depend only on the job and its seed."""
    with torch.random.fork_rng(devices=[]), limit_parameter_count(job.model.factory is None):
        if job.model.factory is None:
            torch.default_generator.manual_seed(job.seed % 2**64)
            with report_model_errors("allocating the layers of [model]"):
                return BUILTIN_MODELS[job.model.name or "deepfm"](spec, job.model)
        factory = import_function("model.factory", job.model.factory, job.base_directory)
        # The import can draw random numbers, and runs only once in a process.
        torch.default_generator.manual_seed(job.seed % 2**64)
        with (
            report_model_errors(f'model.factory = "{job.model.factory}"'),
            prepend_search_path(job.base_directory),
        ):
            module = factory(spec, **job.model.kwargs)
    if not isinstance(module, nn.Module):
        raise InvalidJobError(
            f'model.factory = "{job.model.factory}" returned {type(module).__name__}, expected a '
            "torch.nn.Module"
        )
    for layer in module.modules():
        if isinstance(layer, _BatchNorm):
            layer.forward = functools.partial(run_batch_normalization, layer)  # type: ignore[method-assign]
    return module


def run_batch_normalization(layer: _BatchNorm, inputs: Tensor) -> Tensor:
    """Run `layer`, also on a single sample, for which PyTorch refuses to compute statistics."""
    forward = functools.partial(type(layer).forward, layer)
    if inputs.numel() != layer.num_features:
        return forward(inputs)
    if layer.running_mean is None:
        return forward(torch.cat([inputs, inputs]))[:1]
    was_training, layer.training = layer.training, False
    try:
        return forward(inputs)
    finally:
        layer.training = was_training
