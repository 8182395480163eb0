"""Rankers in the style of public code. Each reads the features `user`, `item` and `history`."""

import math

import numpy as np
import torch
from torch import nn
from torch.nn import functional
from torch.nn.utils.rnn import pack_padded_sequence, pad_packed_sequence

WIDTH = 8


class Ranker(nn.Module):
    def __init__(self, spec):
        super().__init__()
        self.tower = nn.Sequential(
            nn.Linear(3 * WIDTH + 2, 16), nn.BatchNorm1d(16), nn.PReLU(), nn.Dropout(0.2)
        )
        self.head = nn.Linear(16, 1)

    def encode_history(self, history, mask, item):
        return history.sum(1)

    def compute_logits(self, inputs):
        return self.head(self.tower(inputs))

    def forward(self, dense, embeddings):
        item = embeddings["item"]
        interest = self.encode_history(*embeddings.get_sequence("history"), item)
        return self.compute_logits(torch.cat([embeddings["user"], item, interest, dense], dim=-1))


class DeepInterestNetwork(Ranker):
    def __init__(self, spec):
        super().__init__(spec)
        self.attention = nn.Sequential(nn.Linear(4 * WIDTH, 8), nn.Sigmoid(), nn.Linear(8, 1))

    def encode_history(self, history, mask, item):
        sample_count, length, width = history.shape
        query = item.unsqueeze(1).expand(-1, length, -1)
        features = torch.cat([query, history, query - history, query * history], dim=-1)
        scores = self.attention(features.view(sample_count * length, -1)).view(len(item), length)
        scores = scores.masked_fill(~mask, -(2**32) + 1) / np.sqrt(width)
        return torch.einsum("bl,bld->bd", functional.softmax(scores, dim=1), history)


class MixtureOfExperts(Ranker):
    def __init__(self, spec):
        super().__init__(spec)
        self.experts = nn.ModuleList(nn.Linear(16, 16) for _ in range(4))
        self.gate = nn.Linear(16, 4)

    def compute_logits(self, inputs):
        hidden = self.tower(inputs)
        experts = torch.stack([expert(hidden).relu() for expert in self.experts], dim=1)
        mixture = torch.bmm(self.gate(hidden).softmax(1).unsqueeze(1), experts).squeeze(1)
        return {"label": self.head(mixture), "gate_penalty": self.gate.weight.norm()}


class SparseExperts(MixtureOfExperts):
    def compute_logits(self, inputs):
        hidden = self.tower(inputs)
        weights, choices = self.gate(hidden).softmax(1).max(1)
        mixture = torch.zeros_like(hidden)
        for index, expert in enumerate(self.experts):
            mixture[choices == index] += expert(hidden[choices == index])
        return self.head(mixture * weights[:, None])


class Transformer(Ranker):
    def __init__(self, spec):
        super().__init__(spec)
        layer = nn.TransformerEncoderLayer(WIDTH, 2, 16, batch_first=True)
        self.encoder = nn.TransformerEncoder(layer, 2)
        angles = torch.arange(100.0)[:, None] / 10 ** torch.arange(WIDTH).div(WIDTH)
        self.register_buffer("positions", angles.sin(), persistent=False)

    def encode_history(self, history, mask, item):
        length = min(history.size(1), 30)
        tokens = torch.cat([item[:, None], history[:, :length]], 1) * math.sqrt(item.size(-1))
        is_padding = functional.pad(~mask[:, :length], (1, 0))
        is_future = torch.ones(length + 1, length + 1, dtype=torch.bool).triu(1)
        tokens = self.encoder(tokens + self.positions[: length + 1], is_future, is_padding)
        return (tokens * ~is_padding[..., None]).sum(1) / (~is_padding).sum(1, keepdim=True)


class RecurrentNetwork(Ranker):
    def __init__(self, spec):
        super().__init__(spec)
        self.gru = nn.GRU(WIDTH, WIDTH, num_layers=2, dropout=0.1, batch_first=True)

    def encode_history(self, history, mask, item):
        states, _ = self.gru(history)
        return states[torch.arange(len(item)), (mask.sum(1) - 1).clamp(min=0)]


class PackedRecurrentNetwork(RecurrentNetwork):
    def encode_history(self, history, mask, item):
        lengths = mask.sum(1).clamp(min=1).cpu()
        packed = pack_padded_sequence(history, lengths, batch_first=True, enforce_sorted=False)
        return self.gru(packed)[1][-1]


class PackedBidirectionalNetwork(Ranker):
    def __init__(self, spec):
        super().__init__(spec)
        self.lstm = nn.LSTM(WIDTH, WIDTH // 2, bidirectional=True, batch_first=True)

    def encode_history(self, history, mask, item):
        lengths = mask.sum(1).clamp(min=1)
        packed, (_, cells) = self.lstm(pack_padded_sequence(history, lengths, True, False))
        states, lengths = pad_packed_sequence(packed, True)
        full, _ = pad_packed_sequence(packed, True, total_length=history.shape[1])
        return states.sum(1) / lengths[:, None] + (full * history).sum(1) + torch.cat([*cells], 1)


class Autocast(Ranker):
    def compute_logits(self, inputs):
        with torch.autocast("cpu", dtype=torch.bfloat16):
            hidden = self.tower(inputs)
        return self.head(hidden.float())


class LengthBranches(Ranker):
    def encode_history(self, history, mask, item):
        assert history.isfinite().all()
        if history.shape[1] > 30:
            history = history[:, :30]
        elif history.shape[1] < 3:
            history = functional.pad(history, (0, 0, 0, 3 - history.shape[1]))
        return history[:, : mask.sum(1).max().item()].sum(1) + history[:, 2]


class SampleLoop(Ranker):
    def encode_history(self, history, mask, item):
        lengths = mask.sum(1).tolist()
        return torch.stack([history[i, : lengths[i]].sum(0) for i in range(len(item))])


class SqueezedCrossNetwork(Ranker):
    """`squeeze()` also removes the dimension of a single sample."""

    def __init__(self, spec):
        super().__init__(spec)
        self.cross_weight = nn.Parameter(torch.randn(WIDTH, WIDTH) / WIDTH)

    def encode_history(self, history, mask, item):
        inputs = history.sum(1).unsqueeze(2)
        return (inputs * torch.matmul(self.cross_weight, inputs) + inputs).squeeze()


class FixedSampleCount(Ranker):
    def encode_history(self, history, mask, item):
        return history.sum(1).view(32, WIDTH)
