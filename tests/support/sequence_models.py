"""Encoders of a history of at most LENGTH items, which use its padding in different ways."""

import math

import torch
from torch import nn
from torch.nn import functional

from tests.support.architectures import PlainRanker
from tests.support.rankers import WIDTH

LENGTH = 20


class Encoder(PlainRanker):
    def __init__(self, spec):
        super().__init__(spec)
        self.positions = nn.Parameter(0.3 * torch.randn(LENGTH + 1, WIDTH))
        self.encoder = nn.TransformerEncoderLayer(WIDTH, 2, 16, 0.0, "gelu", batch_first=True)
        self.projection = nn.Linear(WIDTH, 3 * WIDTH)

    def project_tokens(self, history):
        return self.projection(history + self.positions[:LENGTH]).tanh().chunk(3, -1)


class MaskedMean(Encoder):
    def encode_history(self, history, mask, item):
        value, query, key = self.project_tokens(history)
        tokens = (functional.silu(query @ key.mT) * mask[:, None]) @ value
        return (tokens * mask[..., None]).sum(1) / mask.sum(1, keepdim=True).clamp(min=1)


class LeadingCandidate(Encoder):
    """It accepts any length."""

    def encode_history(self, history, mask, item):
        tokens = torch.cat([item[:, None], history], 1)
        return self.encoder(tokens, src_key_padding_mask=functional.pad(~mask, (1, 0)))[:, 0]


class DroppedCandidate(Encoder):
    def __init__(self, spec):
        super().__init__(spec)
        self.encoder = nn.TransformerEncoderLayer(WIDTH, 2, 16, 0.2, batch_first=True)

    def encode_history(self, history, mask, item):
        tokens = torch.cat([history, item[:, None]], 1) + self.positions
        return self.encoder(tokens, src_key_padding_mask=functional.pad(~mask, (0, 1)))[:, -1]


class LastCausalToken(Encoder):
    """An empty history selects the last position."""

    def encode_history(self, history, mask, item):
        is_future = torch.ones(LENGTH, LENGTH, dtype=torch.bool).triu(1)
        tokens = self.encoder(history + self.positions[:LENGTH], is_future)
        return tokens[torch.arange(len(item)), mask.sum(1) - 1]


class RotaryDecoder(Encoder):
    """It has the idioms of public decoders that the analysis must rewrite."""

    def __init__(self, spec):
        super().__init__(spec)
        self.table, self.gate = nn.Embedding(LENGTH, WIDTH, 3), nn.Linear(WIDTH, 2 * WIDTH)
        self.register_buffer("causal_mask", torch.ones(1, LENGTH, LENGTH).tril())

    def rotate_pairs(self, heads):
        angles = torch.arange(LENGTH, dtype=heads.dtype)[:, None] / torch.tensor([2, 8])
        even, odd, cosines, sines = heads[..., ::2], heads[..., 1::2], angles.cos(), angles.sin()
        pairs = [even * cosines - odd * sines, even * sines + odd * cosines]
        return torch.stack(pairs, -1).flatten(-2)

    def encode_history(self, history, mask, item):
        mask = mask.clone()
        mask[:, 0] = True
        tokens = history + self.table(torch.arange(LENGTH).repeat(len(item), 1))
        tokens = tokens / (tokens.std(-1, keepdim=True) + 1)
        query, key, value = (
            self.projection(tokens).view(*mask.shape, 3, 2, -1).permute(2, 0, 3, 1, 4)
        )
        scores = self.rotate_pairs(query) @ self.rotate_pairs(key).mT
        weights = scores.masked_fill(self.causal_mask == 0, -math.inf).softmax(-1)
        tokens = functional.glu(self.gate((weights @ value).transpose(1, 2).flatten(2)))
        tokens[~mask] = 0
        return tokens.sum(1) / LENGTH


class AdditiveMask(Encoder):
    """It has a leading token, and builds its mask from the lengths."""

    def encode_history(self, history, mask, item):
        tokens = torch.cat([self.positions[:1].expand(len(item), 1, -1), history], 1)
        is_token = torch.arange(LENGTH + 1) < 1 + mask.sum(1, keepdim=True)
        value, query, key = self.projection(tokens).chunk(3, -1)
        scores = query @ key.mT + (1 - is_token.to(item.dtype))[:, None] * -1e4
        tokens = scores.softmax(2) @ value
        return tokens[:, 0] + tokens.masked_fill(~is_token[..., None], -math.inf).amax(1)


class ScoresBelowMask(Encoder):
    """For some items the padding has the largest score, which only the values show."""

    def encode_history(self, history, mask, item):
        value, _, key = self.project_tokens(history)
        scores = (key * item[:, None]).sum(2) - 3000 * (item[:, :1] > 1.2)
        return (scores.masked_fill(~mask, -2000).softmax(1)[:, None] @ value)[:, 0]


class FixedOffset(Encoder):
    """For some items it reads a position in the padding."""

    def encode_history(self, history, mask, item):
        indices = (mask.sum(1) + 3 * (item[:, 0] > 1.2)).clamp(max=LENGTH - 1)
        tokens = sum(self.project_tokens(history))
        return tokens.gather(1, indices[:, None, None].expand(-1, 1, WIDTH))[:, 0]


class UnmaskedMean(Encoder):
    def encode_history(self, history, mask, item):
        return self.encoder(history + self.positions[:LENGTH]).mean(1)


class UnmaskedAttention(Encoder):
    def encode_history(self, history, mask, item):
        return (self.encoder(history + item[:, None]) * mask[..., None]).sum(1)


class WeakMask(Encoder):
    def encode_history(self, history, mask, item):
        value, _, key = self.project_tokens(history)
        scores = (key * item[:, None]).sum(2).masked_fill(~mask, -5)
        return (scores.softmax(1)[..., None] * value).sum(1)


class ReplacedQuotient(Encoder):
    """The padding has the quotient 0 / 0, which becomes 1."""

    def encode_history(self, history, mask, item):
        weights = mask.to(item.dtype)
        weights = (weights / weights).nan_to_num(1.0)
        return (sum(self.project_tokens(history + item[:, None])) * weights[..., None]).sum(1)


class LastPosition(Encoder):
    def encode_history(self, history, mask, item):
        return sum(self.project_tokens(history))[:, -1] * item


class TokenStatistics(Encoder):
    """The mean over all tokens of the micro-batch counts each repetition of a history."""

    def encode_history(self, history, mask, item):
        tokens = sum(self.project_tokens(history)) * mask[..., None]
        return ((tokens - tokens.mean((0, 1))).sin() * mask[..., None]).sum(1)


class ClipGradient(torch.autograd.Function):
    @staticmethod
    def forward(context, inputs):
        return inputs.view_as(inputs)

    @staticmethod
    def backward(context, gradient):
        return gradient.clamp(-0.01, 0.01)


class ClippedGradient(Encoder):
    def encode_history(self, history, mask, item):
        return (ClipGradient.apply(sum(self.project_tokens(history))) * mask[..., None]).sum(1)


class FeatureTokens(PlainRanker):
    def __init__(self, spec):
        super().__init__(spec)
        self.projection = nn.Linear(WIDTH, 32 * WIDTH)
        self.layers = nn.Sequential(nn.Linear(WIDTH, 800), nn.Tanh(), nn.Linear(800, WIDTH))

    def encode_history(self, history, mask, item):
        return self.layers(self.projection(item + history.sum(1)).view(-1, 32, WIDTH)).mean(1)
