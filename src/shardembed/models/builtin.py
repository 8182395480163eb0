"""The built-in dense models. Each returns logits of shape [sample_count, label_count]."""

from collections.abc import Sequence
from itertools import pairwise

import torch
from torch import Tensor, nn

from shardembed.config.job import ModelConfig
from shardembed.errors import InvalidJobError
from shardembed.models.embedding_batch import EmbeddingBatch
from shardembed.models.specification import ModelSpec


def check_pooled_features(spec: ModelSpec, model_name: str) -> None:
    for feature in spec.features:
        if feature.pooling == "none":
            raise InvalidJobError(
                f'model.name = "{model_name}" reads only pooled features, but feature '
                f'{feature.name!r} has pooling = "none"; use "sum", "mean" or model.factory'
            )


def get_common_width(spec: ModelSpec, model_name: str) -> int:
    first = spec.features[0]
    for feature in spec.features:
        if feature.embedding_dim != first.embedding_dim:
            raise InvalidJobError(
                f'model.name = "{model_name}" requires one embedding_dim, but feature '
                f"{first.name!r} has {first.embedding_dim} and feature {feature.name!r} has "
                f'{feature.embedding_dim}; "mlp" and "dcn_v2" accept mixed dimensions'
            )
    return first.embedding_dim


def build_perceptron(sizes: Sequence[int]) -> nn.Sequential:
    """Return Linear and ReLU for each hidden size, then Linear."""
    layers = [layer for pair in pairwise(sizes) for layer in (nn.Linear(*pair), nn.ReLU())]
    return nn.Sequential(*layers[:-1])


class MultilayerPerceptron(nn.Module):
    """`MLP(concat(e_0 .. e_F-1, dense))`."""

    def __init__(self, spec: ModelSpec, config: ModelConfig) -> None:
        super().__init__()
        check_pooled_features(spec, "mlp")
        input_width = spec.padded_width + spec.dense_feature_count
        self.mlp = build_perceptron([input_width, *config.hidden_sizes, spec.label_count])

    def forward(self, dense: Tensor, embeddings: EmbeddingBatch) -> Tensor:
        return self.mlp(torch.cat([embeddings.get_padded(), dense], dim=1))


class DeepFM(nn.Module):
    """The factorization machine term plus `MLP(concat(s_0 .. s_G-1, dense))`."""

    def __init__(self, spec: ModelSpec, config: ModelConfig) -> None:
        super().__init__()
        check_pooled_features(spec, "deepfm")
        self.group_count = config.group_count
        input_width = self.group_count * get_common_width(spec, "deepfm") + spec.dense_feature_count
        self.mlp = build_perceptron([input_width, *config.hidden_sizes, spec.label_count])

    def forward(self, dense: Tensor, embeddings: EmbeddingBatch) -> Tensor:
        vectors, samples, features = embeddings.get_bags()
        groups = samples * self.group_count + features % self.group_count
        sums = torch.zeros(dense.shape[0] * self.group_count, vectors.shape[1])
        sums = sums.index_add(0, groups, vectors).unflatten(0, (dense.shape[0], -1))
        squares = torch.zeros(dense.shape[0]).index_add(0, samples, vectors.square().sum(1))
        interactions = 0.5 * (sums.sum(1).square().sum(1) - squares)
        return self.mlp(torch.cat([sums.flatten(1), dense], dim=1)) + interactions[:, None]


class DLRM(nn.Module):
    """`MLP(concat(x, pairwise dot products of x, e_0 .. e_F-1))`, with `x = bottom(dense)`."""

    def __init__(self, spec: ModelSpec, config: ModelConfig) -> None:
        super().__init__()
        check_pooled_features(spec, "dlrm")
        self.width = get_common_width(spec, "dlrm")
        has_bottom = spec.dense_feature_count > 0
        bottom_sizes = [spec.dense_feature_count, *config.bottom_sizes, self.width]
        self.bottom = build_perceptron(bottom_sizes) if has_bottom else None
        vector_count = len(spec.features) + has_bottom
        if vector_count < 2:
            raise InvalidJobError(
                'model.name = "dlrm" requires two sparse features, or one and data.dense_features'
            )
        input_width = self.width * has_bottom + vector_count * (vector_count - 1) // 2
        self.mlp = build_perceptron([input_width, *config.hidden_sizes, spec.label_count])
        rows, columns = torch.triu_indices(vector_count, vector_count, offset=1)
        self.pair_indices = rows * vector_count + columns

    def forward(self, dense: Tensor, embeddings: EmbeddingBatch) -> Tensor:
        bottom = dense if self.bottom is None else torch.relu(self.bottom(dense))
        vectors = torch.cat([bottom, embeddings.get_padded()], dim=1).unflatten(1, (-1, self.width))
        products = torch.bmm(vectors, vectors.mT).flatten(1).index_select(1, self.pair_indices)
        return self.mlp(torch.cat([bottom, products], dim=1))


class DeepCrossNetwork(nn.Module):
    """Low-rank cross layers `x = x_0 * (U V x + b) + x`, followed by the MLP."""

    def __init__(self, spec: ModelSpec, config: ModelConfig) -> None:
        super().__init__()
        check_pooled_features(spec, "dcn_v2")
        width, rank = spec.padded_width + spec.dense_feature_count, config.cross_rank
        self.cross_layers = nn.ModuleList(
            nn.Sequential(nn.Linear(width, rank, bias=False), nn.Linear(rank, width))
            for _ in range(config.cross_layer_count)
        )
        self.mlp = build_perceptron([width, *config.hidden_sizes, spec.label_count])

    def forward(self, dense: Tensor, embeddings: EmbeddingBatch) -> Tensor:
        inputs = hidden = torch.cat([embeddings.get_padded(), dense], dim=1)
        for layer in self.cross_layers:
            hidden = torch.addcmul(hidden, inputs, layer(hidden))
        return self.mlp(hidden)


BUILTIN_MODELS = {
    "deepfm": DeepFM,
    "mlp": MultilayerPerceptron,
    "dlrm": DLRM,
    "dcn_v2": DeepCrossNetwork,
}
