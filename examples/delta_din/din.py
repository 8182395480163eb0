"""Attention of the candidate over the user's history, and one tower per label."""

import torch
from torch import nn


def build_mlp(input_width, output_width):
    return nn.Sequential(nn.Linear(input_width, 64), nn.ReLU(), nn.Linear(64, output_width))


class MultiTaskDin(nn.Module):
    def __init__(self, spec):
        super().__init__()
        width = sum(spec.get_feature(name).embedding_dim for name in ("item", "price_bucket"))
        self.attention = build_mlp(3 * width, 1)
        input_width = spec.padded_width + spec.dense_feature_count + 2 * width
        self.towers = nn.ModuleList(build_mlp(input_width, 1) for _ in spec.label_names)

    def forward(self, dense, embeddings):
        candidate = torch.cat([embeddings["item"], embeddings["price_bucket"]], dim=1)
        items, _ = embeddings.get_sequence("history.item")
        prices, mask = embeddings.get_sequence("history_price_bucket")
        history = torch.cat([items, prices], dim=2)
        query = candidate[:, None].expand_as(history)
        weights = self.attention(torch.cat([query, history, query * history], dim=2))
        interest = (weights * mask[:, :, None] * history).sum(dim=1)
        inputs = torch.cat([embeddings.get_padded(), dense, interest, interest * candidate], dim=1)
        return torch.cat([tower(inputs) for tower in self.towers], dim=1)
