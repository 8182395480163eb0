"""Attention of the candidate over the user's history, and one tower per label."""

import torch
from torch import nn


def build_mlp(input_width, output_width):
    return nn.Sequential(nn.Linear(input_width, 64), nn.ReLU(), nn.Linear(64, output_width))


class MultiTaskDin(nn.Module):
    def __init__(self, spec):
        super().__init__()
        width = spec.get_sequence_width("history")
        side_width = len(spec.get_sequence_group("history").dense_features)
        self.attention = build_mlp(3 * width + side_width, 1)
        input_width = spec.padded_width + spec.dense_feature_count + 2 * width
        self.towers = nn.ModuleList(build_mlp(input_width, 1) for _ in spec.label_names)

    def forward(self, dense, embeddings):
        candidate = torch.cat([embeddings["item"], embeddings["price_bucket"]], dim=1)
        history, ages, mask, _ = embeddings.get_sequence_group("history")
        query = candidate[:, None].expand_as(history)
        weights = self.attention(torch.cat([query, history, query * history, ages], dim=2))
        interest = (weights * mask[:, :, None] * history).sum(dim=1)
        inputs = torch.cat([embeddings.get_padded(), dense, interest, interest * candidate], dim=1)
        return torch.cat([tower(inputs) for tower in self.towers], dim=1)
