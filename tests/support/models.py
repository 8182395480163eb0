"""Model factories and micro-batches for tests. `tests.support.models:Name` selects a factory."""

import random

import numpy as np
import torch
from torch import nn

from shardembed.data.batch import SampleBatch
from shardembed.models.compiled import compute_gradient_values
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.vectors import index_engine_vectors
from tests.support.jobs import create_job


def create_runner(directory, factory=None, model=None, **options):
    model = (model or {}) | ({"factory": f"{__name__}:{factory}"} if factory else {})
    options = {"sample_counts": (1,), "eval_sample_count": 0} | options
    return DenseRunner(create_job(directory, model=model, **options))


def draw_micro_batch(runner, sample_count=8, seed=0, lengths=None):
    """Return a batch and its vectors. `lengths` is [feature, sample]."""
    rng, spec = np.random.default_rng(seed), runner.spec
    if lengths is None:
        lengths = rng.integers(0, 3, (len(spec.features), sample_count))
    offsets = np.cumsum(np.append(0, lengths), dtype=np.int32)
    sample_count = len(lengths[0])
    batch = SampleBatch(
        labels=rng.integers(0, 2, (sample_count, spec.label_count)).astype(np.float32),
        sample_weights=rng.uniform(0.5, 2, sample_count).astype(np.float32),
        dense=rng.standard_normal((sample_count, spec.dense_feature_count), np.float32),
        offsets=offsets,
        ids=np.zeros(offsets[-1], np.int64),
        id_weights=rng.uniform(0.5, 2, offsets[-1]).astype(np.float32),
    )
    value_count = index_engine_vectors(spec, batch).value_starts[-1]
    return batch, rng.standard_normal(value_count, np.float32) * np.float32(0.1)


def compute_gradients(runner, batch, vectors, step=0, micro_batch_index=0, gradient_output=None):
    """Return the loss, the vector gradients, and the accumulated dense table."""
    result = runner.train_micro_batch(batch, vectors, step, micro_batch_index, gradient_output)
    sums = np.zeros((runner.layout.row_count, 128))
    for tensor, gradient in zip(runner.layout.tensors, result.dense_gradients, strict=False):
        values = compute_gradient_values(gradient)
        tensor.get_stored_values(sums)[: len(values)] += values
    return result.loss_sum, result.vector_gradients.copy(), sums


def get_tensor(runner, name):
    return next(tensor for tensor in runner.layout.tensors if tensor.name == name)


class LinearModel(nn.Module):
    def __init__(self, spec, width=4):
        super().__init__()
        self.first = nn.Linear(spec.padded_width + spec.dense_feature_count, width)
        self.last = nn.Linear(width, spec.label_count)

    def transform(self, hidden):
        return hidden

    def forward(self, dense, embeddings):
        inputs = torch.cat([embeddings.get_padded(), dense], dim=1)
        return self.last(self.transform(self.first(inputs)))


class SqueezedModel(LinearModel):
    def forward(self, dense, embeddings):
        return super().forward(dense, embeddings).squeeze()


class NormalizedModel(LinearModel):
    """Batch normalization and dropout."""

    def __init__(self, spec, dropout=0.25, **normalization_options):
        super().__init__(spec, width=16)
        self.normalization = nn.BatchNorm1d(16, **normalization_options)
        self.dropout = nn.Dropout(dropout)

    def transform(self, hidden):
        return self.dropout(self.normalization(hidden))


class MixedTensorsModel(LinearModel):
    """Tied, unused and frozen parameters, and buffers of several types."""

    def __init__(self, spec):
        super().__init__(spec)
        self.left, self.right, self.unused = nn.Linear(4, 4), nn.Linear(4, 4), nn.Linear(4, 4)
        self.right.weight = self.left.weight
        self.frozen = nn.Parameter(torch.rand(4), requires_grad=False)
        self.empty = nn.Parameter(torch.zeros(0))
        self.register_buffer("call_count", torch.tensor(0))
        self.register_buffer("mask", torch.tensor([True, False, True, True]))
        self.register_buffer("floor", torch.full((4,), -torch.inf))
        self.register_buffer("hash_seed", torch.tensor([2**62 + 1]))

    def transform(self, hidden):
        if self.training:
            self.call_count = self.call_count + 1
        return self.right(self.left(hidden.maximum(self.floor) * self.frozen * self.mask))


class StatefulModel(MixedTensorsModel):
    def __init__(self, spec):
        super().__init__(spec)
        self.regularization = nn.Sequential(nn.BatchNorm1d(4), nn.Dropout(0.25))

    def transform(self, hidden):
        return self.regularization(super().transform(hidden))


class ParameterFreeModel(nn.Module):
    def __init__(self, spec):
        super().__init__()

    def forward(self, dense, embeddings):
        return (embeddings["user"] * embeddings["item"]).sum(1)


class FaultyModel(LinearModel):
    global_call_count = 0

    def __init__(self, spec, fault):
        super().__init__(spec)
        self.fault, self.call_count, self.average, self.cache = fault, 0, torch.zeros(4), {}
        self.register_buffer("temporary", torch.zeros(()), persistent=False)
        self.register_buffer("minimum", torch.tensor(torch.inf))
        if fault == "initialization":
            nn.init.constant_(self.last.bias, random.random())
        elif fault == "float64":
            self.double()
        elif fault == "lazy":
            self.first = nn.LazyLinear(4)
        elif fault == "shared_storage":
            self.transposed = nn.Parameter(self.first.weight.detach().T)

    def transform(self, hidden):
        match self.fault:
            case "numpy_random":
                hidden = hidden + np.random.default_rng().random()
            case "global_counter":
                FaultyModel.global_call_count += 1
                hidden = hidden + FaultyModel.global_call_count
            case "late_counter":
                self.call_count += 1
                hidden = hidden * (self.call_count < 1000)
            case "tensor_attribute":
                self.average += hidden.detach().mean(0)
            case "temporary_buffer":
                self.temporary += 1
            case "parameter_write":
                self.last.weight.data.clamp_(-0.01, 0.01)
            case "constant_write":
                self.minimum = hidden.detach().min()
            case "exception":
                raise ZeroDivisionError("example")
            case "output_shape":
                hidden = hidden[:1]
            case "harmless_cache":
                hidden = hidden * self.cache.setdefault(len(hidden), torch.ones_like(hidden))
                self.last_hidden = hidden.detach()
        return hidden


class NamedOutputsModel(LinearModel):
    def forward(self, dense, embeddings):
        logits = super().forward(dense, embeddings)
        return {"purchase": logits[:, 1:], "penalty": logits[:, 0] ** 2, "click": logits[:, 0]}


def compute_squared_error(outputs, labels):
    errors = sum((outputs[name] - label) ** 2 for name, label in labels.items())
    return errors + outputs.get("penalty", 0)


def compute_reduced_loss(outputs, labels):
    return compute_squared_error(outputs, labels).mean()
