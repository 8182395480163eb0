"""Models and losses that cover the operators of public rankers. They read what `rankers` do."""

import torch
from torch import nn
from torch.nn import functional

from tests.support.rankers import WIDTH, Ranker

INPUT_WIDTH = 3 * WIDTH + 2


class PlainRanker(Ranker):
    """Has no dropout, so a float64 trainer needs no random numbers."""

    def __init__(self, spec):
        super().__init__(spec)
        self.tower = nn.Sequential(nn.Linear(INPUT_WIDTH, 16), nn.Tanh())


class WideCrossNetwork(PlainRanker):
    """Its weights are large enough for shared products and for deferred gradients."""

    def __init__(self, spec):
        super().__init__(spec)
        self.projection = nn.Linear(INPUT_WIDTH, 520)
        self.cross = nn.Sequential(nn.Linear(520, 530, bias=False), nn.Linear(530, 520))
        self.tower = nn.Sequential(nn.Linear(520, 16), nn.GELU())

    def compute_logits(self, inputs):
        hidden = self.projection(inputs)
        return super().compute_logits(hidden * self.cross(hidden) + hidden)


class WideDropoutNetwork(WideCrossNetwork):
    def __init__(self, spec):
        super().__init__(spec)
        self.cross.insert(1, nn.Dropout(0.3))
        self.tower.extend([nn.BatchNorm1d(16), nn.Dropout(0.1)])


class StackedExperts(PlainRanker):
    """Each parameter has several matrices, or shares a product with another parameter."""

    def __init__(self, spec):
        super().__init__(spec)
        shapes = [(3, 270, 270), (3, 200, 270), (2, 2, 200, 200), (170, 200), (190, 200)]
        self.weights = nn.ParameterList(torch.randn(shape) / 14 for shape in shapes)
        self.projection = nn.Linear(INPUT_WIDTH, 270)
        self.tower = nn.Sequential(nn.Linear(360, 16), nn.GELU())

    def compute_logits(self, inputs):
        first, second, layers, *parts = self.weights
        hidden = torch.einsum("bd,edh->beh", self.projection(inputs), first).tanh()
        hidden = torch.einsum("bed,ehd->beh", hidden, second).tanh()
        hidden = hidden[:, 0] * hidden[:, 1] + hidden[:, 2]
        for layer in layers:
            hidden = torch.matmul(layer[1], (hidden @ layer[0]).unsqueeze(2)).squeeze(2) + hidden
        return super().compute_logits(functional.linear(hidden, torch.cat(parts)).tanh())


class DropoutTransformer(PlainRanker):
    def __init__(self, spec):
        super().__init__(spec)
        self.encoder = nn.TransformerEncoderLayer(WIDTH, 2, 16, dropout=0.2, batch_first=True)

    def encode_history(self, history, mask, item):
        tokens = functional.dropout1d(history + item[:, None], 0.2, self.training)
        noise = torch.randn_like(item) * torch.rand(WIDTH) if self.training else 0
        return self.encoder(tokens).mean(1) + noise


class BatchNormalization(PlainRanker):
    def __init__(self, spec):
        super().__init__(spec)
        self.tower.extend([nn.BatchNorm1d(16), nn.PReLU(16)])


class ReplacedBuffer(PlainRanker):
    def __init__(self, spec):
        super().__init__(spec)
        self.register_buffer("average", torch.zeros(INPUT_WIDTH))
        self.register_buffer("call_count", torch.tensor(0))
        self.register_buffer("scales", torch.linspace(0.5, 2, INPUT_WIDTH), persistent=False)

    def compute_logits(self, inputs):
        logits = super().compute_logits((inputs - self.average) * self.scales)
        if self.training:
            self.average = 0.9 * self.average + 0.1 * inputs.detach().mean(0)
            self.call_count += 1
        return logits


class TiedAndFrozenParameters(PlainRanker):
    def __init__(self, spec):
        super().__init__(spec)
        self.first, self.second, self.frozen, self.unused = (nn.Linear(16, 16) for _ in range(4))
        self.second.weight = self.first.weight
        self.frozen.requires_grad_(False)
        self.gains = [self.first.bias]  # A reference outside the module's dictionaries.

    def compute_logits(self, inputs):
        hidden = self.frozen(self.second(self.first(self.tower(inputs)).sigmoid()))
        return self.head(hidden * self.gains[0])


class ReverseGradient(torch.autograd.Function):
    @staticmethod
    def forward(context, inputs):
        return inputs.view_as(inputs)

    @staticmethod
    def backward(context, gradient):
        return -0.5 * gradient


class GradientHooks(PlainRanker):
    def __init__(self, spec):
        super().__init__(spec)
        self.head.weight.register_hook(lambda gradient: 3 * gradient)

    def compute_logits(self, inputs):
        hidden = self.tower(ReverseGradient.apply(inputs))
        if hidden.requires_grad:
            hidden.register_hook(lambda gradient: gradient.flip(1))
        return self.head(hidden)


class TargetAttention(PlainRanker):
    def __init__(self, spec):
        super().__init__(spec)
        self.attention = nn.Sequential(nn.Linear(4 * WIDTH, 8), nn.Sigmoid(), nn.Linear(8, 1))

    def encode_history(self, history, mask, item):
        assert history.isfinite().all()
        query = item[:, None].expand_as(history)
        scores = self.attention(torch.cat([query, history, query - history, query * history], -1))
        return (scores.masked_fill(~mask[..., None], -1e4).softmax(1).mT @ history)[:, 0]


class TrimmedAttention(TargetAttention):
    def __init__(self, spec):
        super().__init__(spec)
        self.positions = nn.Parameter(torch.randn(20, WIDTH))

    def encode_history(self, history, mask, item):
        length = mask.sum(1).max().clamp(min=1)
        history = history[:, :length] + self.positions[: length.item()]
        return super().encode_history(history, mask[:, :length], item)


class CausalTransformer(PlainRanker):
    def __init__(self, spec):
        super().__init__(spec)
        layer = nn.TransformerEncoderLayer(WIDTH, 2, 16, dropout=0.0, batch_first=True)
        self.encoder = nn.TransformerEncoder(layer, 1)
        self.positions = nn.Embedding(64, WIDTH)

    def encode_history(self, history, mask, item):
        tokens = torch.cat([item[:, None], history], 1)
        is_future = torch.ones(tokens.size(1), tokens.size(1), dtype=torch.bool).triu(1)
        tokens = tokens + self.positions(torch.arange(tokens.size(1)))
        return self.encoder(tokens, is_future, functional.pad(~mask, (1, 0))).mean(1)


class GatedSequentialUnit(PlainRanker):
    def __init__(self, spec):
        super().__init__(spec)
        self.norm, self.projection = nn.RMSNorm(WIDTH, 0.1), nn.Linear(WIDTH, 4 * WIDTH)

    def encode_history(self, history, mask, item):
        gate, *parts = functional.silu(self.projection(self.norm(history))).chunk(4, -1)
        value, query, key = (each.unflatten(2, (2, -1)).transpose(1, 2) for each in parts)
        weights = functional.silu(query @ key.mT).tril() * mask[:, None, None]
        return ((weights @ value).transpose(1, 2).flatten(2) * gate * mask[..., None]).sum(1)


class SharedSequentialUnit(GatedSequentialUnit):
    def forward(self, dense, embeddings):
        first_indices, request_indices = embeddings.get_requests()
        history, mask = embeddings.get_sequence("history")
        user = self.encode_history(history[first_indices], mask[first_indices], None)
        inputs = [embeddings["user"], embeddings["item"], user[request_indices], dense]
        return self.compute_logits(torch.cat(inputs, 1))


class GatedRecurrence(PlainRanker):
    def __init__(self, spec):
        super().__init__(spec)
        self.gru = nn.GRU(WIDTH, WIDTH, batch_first=True)

    def encode_history(self, history, mask, item):
        states, _ = self.gru(history[:, :3], item[None].contiguous())
        return states[torch.arange(len(item)), (mask.sum(1) - 1).clamp(0, 2)]


class PackedRecurrence(GatedRecurrence):
    def encode_history(self, history, mask, item):
        lengths = mask.sum(1).clamp(min=1)
        return self.gru(nn.utils.rnn.pack_padded_sequence(history, lengths, True, False))[1][0]


class ConvolutionalSequence(PlainRanker):
    def __init__(self, spec):
        super().__init__(spec)
        self.convolution = nn.Conv1d(WIDTH, WIDTH, 3, padding=1)

    def encode_history(self, history, mask, item):
        return self.convolution(history.mT).cumsum(2).logsumexp(2)


class CompressedInteraction(PlainRanker):
    def __init__(self, spec):
        super().__init__(spec)
        self.filters = nn.Parameter(torch.randn(3, 3, 3) / 3)
        self.bilinear = nn.Bilinear(WIDTH, WIDTH, WIDTH)

    def compute_logits(self, inputs):
        fields = inputs[:, :-2].unflatten(1, (3, WIDTH))
        crossed = torch.einsum("bid,bjd,hij->bhd", fields, fields, self.filters)
        crossed = crossed + self.bilinear(fields[:, 0], fields[:, 1])[:, None]
        return super().compute_logits(torch.cat([crossed.flatten(1), inputs[:, -2:]], 1))


class TopExperts(PlainRanker):
    def __init__(self, spec):
        super().__init__(spec)
        self.experts, self.gate = nn.Parameter(torch.randn(4, 16, 16) / 4), nn.Linear(16, 4)

    def compute_logits(self, inputs):
        hidden = self.tower(inputs)
        scores, choices = self.gate(hidden).topk(2)
        outputs = (hidden @ self.experts).transpose(0, 1)
        selected = outputs.gather(1, choices[..., None].expand(-1, -1, 16))
        return self.head((scores.softmax(1)[..., None] * selected).sum(1))


class BucketedFeatures(PlainRanker):
    def __init__(self, spec):
        super().__init__(spec)
        self.buckets, self.lengths = nn.Embedding(4, 1), nn.Embedding(8, 1)
        self.head = nn.utils.parametrizations.weight_norm(self.head)
        self.boundaries = torch.tensor([-1.0, 0.0, 1.0])

    def forward(self, dense, embeddings):
        buckets = torch.bucketize(dense[:, 0].float().contiguous(), self.boundaries)
        offsets = self.buckets(buckets) + self.lengths(embeddings.get_lengths("user"))
        return super().forward(dense, embeddings) + offsets


class ModifiedInputs(PlainRanker):
    def forward(self, dense, embeddings):
        padded = embeddings.get_padded()
        padded[:, :WIDTH] *= 2
        dense.clamp_(-1, 1)
        return self.compute_logits(torch.cat([padded.relu_(), embeddings["item"], dense], 1))


class UnpaddedAttention(PlainRanker):
    def __init__(self, spec):
        super().__init__(spec)
        self.attention = nn.Sequential(nn.Linear(2 * WIDTH, 8), nn.Sigmoid(), nn.Linear(8, 1))

    def forward(self, dense, embeddings):
        item, (vectors, samples, positions) = (
            embeddings["item"],
            embeddings.get_unpadded_sequence("history"),
        )
        scores = self.attention(torch.cat([vectors, item[samples]], 1)) / (1 + positions[:, None])
        interest = torch.zeros_like(item).index_add(0, samples, scores * vectors)
        return self.compute_logits(torch.cat([embeddings["user"], item, interest, dense], 1))


class NonEmptyBags(PlainRanker):
    def __init__(self, spec):
        super().__init__(spec)
        self.gains, self.layer = nn.Parameter(torch.rand(2, WIDTH)), nn.Linear(WIDTH, 3 * WIDTH)

    def forward(self, dense, embeddings):
        vectors, samples, features = embeddings.get_bags()
        sums = dense.new_zeros(len(dense), 3 * WIDTH)
        sums.index_add_(0, samples, self.layer(vectors * self.gains[features]).tanh())
        return self.compute_logits(torch.cat([sums, dense], 1))


class MaskedSelection(PlainRanker):
    def __init__(self, spec):
        super().__init__(spec)
        self.layer = nn.Linear(WIDTH, WIDTH)

    def encode_history(self, history, mask, item):
        states = torch.zeros_like(history)
        states[mask] = self.layer(history[mask]).sin()
        return states.sum(1)


class TwoTowers(PlainRanker):
    def forward(self, dense, embeddings):
        user, item = (functional.normalize(embeddings[x] + 0.1) for x in ("user", "item"))
        return {"label": super().forward(dense, embeddings), "scores": user @ item.T}


class NoParameters(nn.Module):
    def __init__(self, spec):
        super().__init__()

    def forward(self, dense, embeddings):
        return (embeddings["user"] * embeddings["item"]).sum(1) + dense[:, 0]


def compute_in_batch_loss(outputs, labels):
    targets = torch.arange(len(outputs["scores"]))
    retrieval = functional.cross_entropy(outputs["scores"], targets, reduction="none")
    return retrieval * labels["label"] + functional.softplus(outputs["label"])


def compute_focal_loss(outputs, labels):
    arguments = outputs["label"], labels["label"]
    losses = functional.binary_cross_entropy_with_logits(*arguments, reduction="none")
    return (1 - (-losses).exp()) ** 2 * losses


def compute_huber_loss(outputs, labels):
    return functional.huber_loss(outputs["label"], labels["label"], reduction="none", delta=0.5)
