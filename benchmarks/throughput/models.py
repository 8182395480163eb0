"""A user's model in plain PyTorch, which shardembed and the TorchRec baseline both train."""

from typing import Any

import torch
from torch import Tensor, nn


class FeatureAttention(nn.Module):
    """Self-attention over one token per feature and one for the dense features, then an MLP."""

    def __init__(self, spec: Any, head_count: int = 4, hidden_size: int = 256) -> None:
        super().__init__()
        token_count, width = len(spec.features) + 1, spec.features[0].embedding_dim
        self.dense_projection = nn.Linear(spec.dense_feature_count, width)
        self.positions = nn.Parameter(0.01 * torch.randn(token_count, width))
        self.encoder = nn.TransformerEncoderLayer(
            width, head_count, 2 * width, dropout=0.0, batch_first=True
        )
        self.mlp = nn.Sequential(
            nn.Linear(token_count * width, hidden_size),
            nn.ReLU(),
            nn.Linear(hidden_size, spec.label_count),
        )

    def forward(self, dense: Tensor, embeddings: Any) -> Tensor:
        tokens = torch.cat([self.dense_projection(dense), embeddings.get_padded()], dim=1)
        tokens = tokens.unflatten(1, self.positions.shape) + self.positions
        return self.mlp(self.encoder(tokens).flatten(1))
