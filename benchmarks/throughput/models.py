"""Users' rankers in plain PyTorch, which shardembed and the TorchRec baseline both train.

`DinMmoe` and `HstuRanker` read the log of request_log.py. The others read only pooled features.
"""

import itertools
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional

MAX_HISTORY_LENGTH = 64
EMBEDDING_DIM = 64
# Pooled features are ordered as in the job file: the user's first, then the candidate item's.
USER_FEATURE_COUNT = 10


def build_mlp(*sizes: int) -> nn.Sequential:
    """Return Linear and ReLU for each pair of consecutive `sizes`."""
    pairs = itertools.pairwise(sizes)
    return nn.Sequential(*(layer for pair in pairs for layer in (nn.Linear(*pair), nn.ReLU())))


def select_candidate(padded: Tensor) -> Tensor:
    return padded.narrow(1, USER_FEATURE_COUNT * EMBEDDING_DIM, EMBEDDING_DIM)


class MlperfDcn(nn.Module):
    """MLPerf DLRM-DCNv2: bottom MLP, 3 cross layers of rank 512 and top MLP."""

    def __init__(self, spec: Any) -> None:
        super().__init__()
        width = spec.padded_width + 128
        self.bottom = build_mlp(spec.dense_feature_count, 512, 256, 128)
        self.cross_layers = nn.ModuleList(
            nn.Sequential(nn.Linear(width, 512, bias=False), nn.Linear(512, width))
            for _ in range(3)
        )
        self.top = build_mlp(width, 1024, 1024, 512, 256, spec.label_count)[:-1]

    def forward(self, dense: Tensor, embeddings: Any) -> Tensor:
        inputs = hidden = torch.cat([self.bottom(dense), embeddings.get_padded()], dim=1)
        for layer in self.cross_layers:
            hidden = inputs * layer(hidden) + hidden
        return self.top(hidden)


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


class DinMmoe(nn.Module):
    """DIN target attention over the history, then MMoE with one gate and tower per label."""

    def __init__(self, spec: Any, expert_count: int = 6) -> None:
        super().__init__()
        width = spec.padded_width + EMBEDDING_DIM + spec.dense_feature_count
        tasks = range(spec.label_count)
        self.attention = nn.Sequential(
            nn.Linear(4 * EMBEDDING_DIM, 80),
            nn.Sigmoid(),
            nn.Linear(80, 40),
            nn.Sigmoid(),
            nn.Linear(40, 1),
        )
        self.norm = nn.LayerNorm(width)
        self.experts = nn.ModuleList(build_mlp(width, 256, 128) for _ in range(expert_count))
        self.gates = nn.ModuleList(nn.Linear(width, expert_count) for _ in tasks)
        self.towers = nn.ModuleList(build_mlp(128, 64, 1)[:-1] for _ in tasks)

    def compute_scores(self, history: Tensor, candidate: Tensor) -> Tensor:
        features = [history, candidate, history - candidate, history * candidate]
        return self.attention(torch.cat(features, dim=-1))

    def compute_interest(self, embeddings: Any, candidate: Tensor) -> Tensor:
        history, mask = embeddings.get_sequence("history")
        scores = self.compute_scores(history, candidate[:, None].expand_as(history))
        return (scores * mask[..., None] * history).sum(1)

    def forward(self, dense: Tensor, embeddings: Any) -> Tensor:
        padded = embeddings.get_padded()
        interest = self.compute_interest(embeddings, select_candidate(padded))
        inputs = self.norm(torch.cat([padded, interest, dense], dim=1))
        experts = torch.stack([expert(inputs) for expert in self.experts], dim=1)
        logits = [
            tower((gate(inputs).softmax(1)[..., None] * experts).sum(1))
            for gate, tower in zip(self.gates, self.towers, strict=True)
        ]
        return torch.cat(logits, dim=1)


class HstuLayer(nn.Module):
    """Pointwise SiLU attention with a gated output."""

    def __init__(self, width: int, head_count: int) -> None:
        super().__init__()
        self.head_count = head_count
        self.input_norm, self.output_norm = nn.LayerNorm(width), nn.LayerNorm(width)
        self.projection, self.output = nn.Linear(width, 4 * width), nn.Linear(width, width)

    def forward(self, tokens: Tensor, mask: Tensor) -> Tensor:
        gate, *parts = functional.silu(self.projection(self.input_norm(tokens))).chunk(4, dim=-1)
        value, query, key = (p.unflatten(2, (self.head_count, -1)).transpose(1, 2) for p in parts)
        weights = functional.silu(query @ key.mT) * mask / MAX_HISTORY_LENGTH
        attended = (weights @ value).transpose(1, 2).flatten(2)
        return tokens + self.output(self.output_norm(attended) * gate)


class HstuRanker(nn.Module):
    """Causal HSTU layers over the history, whose mean is an input of an MLP."""

    def __init__(self, spec: Any, layer_count: int = 2, head_count: int = 2) -> None:
        super().__init__()
        width = spec.padded_width + 2 * EMBEDDING_DIM + spec.dense_feature_count
        self.positions = nn.Parameter(0.01 * torch.randn(MAX_HISTORY_LENGTH, EMBEDDING_DIM))
        self.layers = nn.ModuleList(
            HstuLayer(EMBEDDING_DIM, head_count) for _ in range(layer_count)
        )
        self.mlp = build_mlp(width, 256, 128, spec.label_count)[:-1]

    def encode_history(self, history: Tensor, mask: Tensor) -> Tensor:
        length = history.shape[1]
        tokens = history + self.positions[:length]
        attention_mask = torch.ones(length, length).tril() * mask[:, None, None, :]
        for layer in self.layers:
            tokens = layer(tokens, attention_mask)
        return (tokens * mask[..., None]).sum(1) / mask.sum(1, keepdim=True).clamp(min=1)

    def encode_user(self, embeddings: Any) -> Tensor:
        return self.encode_history(*embeddings.get_sequence("history"))

    def forward(self, dense: Tensor, embeddings: Any) -> Tensor:
        padded = embeddings.get_padded()
        user = self.encode_user(embeddings)
        return self.mlp(torch.cat([padded, user, user * select_candidate(padded), dense], dim=1))


class SharedHstuRanker(HstuRanker):
    """The same function, with each request's history encoded once."""

    def encode_user(self, embeddings: Any) -> Tensor:
        first_indices, request_indices = embeddings.get_requests()
        history, mask = embeddings.get_sequence("history")
        users = self.encode_history(history.index_select(0, first_indices), mask[first_indices])
        return users.index_select(0, request_indices)
