"""Models with buffers whose elements follow the scales of the dense features."""

import torch
from torch import nn


class MomentTracker(nn.Module):
    """Keeps a moving average and a maximum of each feature. Both begin at zero."""

    def __init__(self, width):
        super().__init__()
        self.register_buffer("mean_square", torch.zeros(width))
        self.register_buffer("maximum", torch.zeros(width))

    def forward(self, dense):
        if self.training:
            self.mean_square.lerp_(dense.square().mean(0), 0.25)
            self.maximum = torch.maximum(self.maximum, dense.abs().amax(0))


class RawInputModel(nn.Module):
    def __init__(self, spec):
        super().__init__()
        self.tracker = MomentTracker(spec.dense_feature_count)
        self.normalization = nn.BatchNorm1d(spec.dense_feature_count)
        width = spec.padded_width + spec.dense_feature_count
        self.layers = nn.Sequential(nn.Linear(width, 8), nn.Tanh(), nn.Linear(8, 1))

    def compute_logits(self, dense, vectors):
        self.tracker(dense)
        return self.layers(torch.cat([vectors, self.normalization(dense)], dim=1))[:, 0]

    def forward(self, dense, embeddings):
        return self.compute_logits(dense, embeddings.get_padded())


class UnnormalizedModel(RawInputModel):
    def compute_logits(self, dense, vectors):
        self.tracker(dense)
        return self.layers[2](self.layers[0](torch.cat([vectors, dense], dim=1)))[:, 0]


class WatchTimeModel(nn.Module):
    """A regression that normalizes its dense features before any weight reads them."""

    def __init__(self, spec, uses_logarithm=False, has_bias=True):
        super().__init__()
        count = spec.dense_feature_count
        self.normalization = torch.log1p if uses_logarithm else nn.BatchNorm1d(count)
        first = nn.Linear(spec.padded_width + count, 64, has_bias)
        self.layers = nn.Sequential(first, nn.ReLU(), nn.Linear(64, 1, has_bias))

    def forward(self, dense, embeddings):
        return self.layers(torch.cat([embeddings.get_padded(), self.normalization(dense)], dim=1))


def compute_squared_error(outputs, labels):
    return (outputs["label"] - labels["label"]) ** 2


def compute_linear_loss(outputs, labels):
    """The value is zero, so that the reported loss is exact too. The gradient is the label."""
    return (outputs["label"] - outputs["label"].detach()) * labels["label"]


class WideAndDeepModel(nn.Module):
    """Only `wide` reads the dense features, so a raw input leaves the other tensors precise."""

    def __init__(self, spec):
        super().__init__()
        self.wide = nn.Linear(spec.dense_feature_count, 1)
        self.deep = nn.Sequential(nn.Linear(spec.padded_width, 8), nn.Tanh(), nn.Linear(8, 1))

    def compute_logits(self, dense, vectors):
        return (self.wide(dense) + self.deep(vectors))[:, 0]

    def forward(self, dense, embeddings):
        return self.compute_logits(dense, embeddings.get_padded())
