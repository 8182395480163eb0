"""Construction of a job's dense module."""

import functools
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _BatchNorm
from torch.utils._pytree import tree_map_only

from shardembed.config.job import Job
from shardembed.config.model_arguments import decode_arguments
from shardembed.errors import InvalidJobError
from shardembed.models.builtin import BUILTIN_MODELS
from shardembed.models.construction.shared_layers import call_isolated_factory
from shardembed.models.construction.size_limit import limit_parameter_count
from shardembed.models.specification import ModelSpec
from shardembed.models.user_modules.inspection import model_layers
from shardembed.models.user_modules.user_code import (
    disable_torchscript,
    import_function,
    prepend_search_path,
    report_model_errors,
)


def build_module(job: Job, spec: ModelSpec) -> nn.Module:
    """Return the module with its initial values, which depend only on the job and its seed."""
    with torch.random.fork_rng(devices=[]), limit_parameter_count(job.model.factory is None):
        if job.model.factory is None:
            torch.default_generator.manual_seed(job.seed % 2**64)
            with report_model_errors("allocating the layers of [model]"):
                return BUILTIN_MODELS[job.model.resolved_name](spec, job.model)
        factory = import_function("model.factory", job.model.factory, job.base_directory)
        return call_isolated_factory(functools.partial(call_factory, factory, job, spec))


def call_factory(factory: Callable[..., object], job: Job, spec: ModelSpec) -> nn.Module:
    # The import can draw random numbers, and runs only once in a process.
    torch.default_generator.manual_seed(job.seed % 2**64)
    with (
        report_model_errors(f'model.factory = "{job.model.factory}"'),
        prepend_search_path(job.base_directory),
        disable_torchscript(),
    ):
        module = factory(spec, **decode_arguments(job.model.kwargs))
    if not isinstance(module, nn.Module):
        raise InvalidJobError(
            f'model.factory = "{job.model.factory}" returned {type(module).__name__}, expected a '
            "torch.nn.Module"
        )
    for layer in module.modules():
        model_layers[id(layer)] = layer
        if isinstance(layer, _BatchNorm):
            layer.forward = functools.partial(run_batch_normalization, layer)  # type: ignore[method-assign]
    return module


def run_batch_normalization(layer: _BatchNorm, *args: Any, **kwargs: Any) -> Any:
    """Run `layer`, also on a single sample, for which PyTorch refuses to compute statistics."""
    forward = functools.partial(type(layer).forward, layer)
    inputs: Any = next(iter((*args, *kwargs.values())), None)
    uses_batch = isinstance(inputs, Tensor) and (layer.training or layer.running_mean is None)
    if not uses_batch or inputs.numel() != layer.num_features:
        return forward(*args, **kwargs)
    if layer.running_mean is None:
        args, kwargs = tree_map_only(Tensor, duplicate_sample, (args, kwargs))
        return tree_map_only(Tensor, select_first_sample, forward(*args, **kwargs))
    was_training, layer.training = layer.training, False
    try:
        return forward(*args, **kwargs)
    finally:
        layer.training = was_training


def duplicate_sample(tensor: Tensor) -> Tensor:
    return torch.cat([tensor, tensor]) if tensor.shape[:1] == (1,) else tensor


def select_first_sample(tensor: Tensor) -> Tensor:
    return tensor[:1] if tensor.shape[:1] == (2,) else tensor
