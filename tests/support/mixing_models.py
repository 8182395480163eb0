"""Models and losses that mix the samples of a micro-batch, and similar ones that do not."""

import torch
from torch import nn
from torch.nn import functional


class ConfigurableModel(nn.Module):
    def __init__(self, spec, operation="none"):
        super().__init__()
        self.operation = operation
        self.first = nn.Linear(spec.padded_width + spec.dense_feature_count, 8)
        self.expert = nn.Linear(8, 8)
        self.last = nn.Linear(8, 1)
        self.gate = nn.Parameter(torch.zeros(1))
        self.register_buffer("average", torch.ones(spec.dense_feature_count))
        if "batch_norm_layer" in operation:
            self.normalization = nn.BatchNorm1d(
                spec.dense_feature_count, track_running_stats="untracked" not in operation
            )

    def transform_dense(self, dense, embeddings):
        match self.operation:
            case "batch_norm_layer" | "untracked_batch_norm_layer":
                return self.normalization(dense)
            case "unreached_batch_norm_layer" if dense.max() > 100:
                return self.normalization(dense)
            case "frozen_batch_norm_layer":
                return self.normalization.eval()(dense)
            case "running_mean" if self.training:
                self.average.lerp_(dense.mean(0), 0.01)
            case "running_variance" if self.training:
                self.average.lerp_(dense.var(0, correction=0), 0.01)
            case "relative_lengths":
                lengths = embeddings.get_lengths("user").float()[:, None]
                return dense + lengths - lengths.mean()
        return dense

    def transform_hidden(self, hidden, embeddings):
        match self.operation:
            case "centering":
                return hidden - hidden.mean(0)
            case "detached_centering":
                return hidden - hidden.mean(0).detach()
            case "zero_gate":
                return hidden + self.gate * hidden.roll(2, 0)
            case "dropout":
                return functional.dropout(hidden, 0.5, self.training)
            case "layer_norm":
                return functional.layer_norm(hidden, [8])
            case "bag_dropout":
                vectors, samples, _ = embeddings.get_bags()
                return hidden.index_add(0, samples, functional.dropout(vectors, 0.5, self.training))
            case "routing":
                rows = (hidden[:, 0] > hidden[:, 1]).nonzero()[:, 0]
                return hidden.index_add(0, rows, self.expert(hidden[rows]))
            case "sequence_attention":
                vectors, _ = embeddings.get_sequence("history")
                return ((vectors @ hidden[:, :, None]).softmax(1) * vectors).sum(1)
        return hidden

    def forward(self, dense, embeddings):
        dense = self.transform_dense(dense, embeddings)
        hidden = self.first(torch.cat([embeddings.get_padded(), dense], dim=1))
        hidden = self.transform_hidden(hidden, embeddings)
        return {"label": self.last(hidden.tanh()), "query": hidden, "key": embeddings["user"]}


def compute_squared_error(outputs, labels):
    return (outputs["label"] - labels["label"]) ** 2


def compute_in_batch_softmax(outputs, labels):
    return -(outputs["query"] @ outputs["key"].T).log_softmax(1).diagonal()


def compute_class_balanced_error(outputs, labels):
    return compute_squared_error(outputs, labels) * (labels["label"] - labels["label"].mean()).abs()
