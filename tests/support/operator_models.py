"""A model that applies many operators to its dense features, and stores each result in a buffer."""

import torch
from torch import nn
from torch.nn import functional as f

# Not a multiple of a vector's size, so that the kernels also run their scalar loops.
ROW_COUNT, COLUMN_COUNT = 9, 21
SAMPLE_COUNT = ROW_COUNT * COLUMN_COUNT


def write_slice(x):
    result = torch.empty_like(x).zero_()
    result[:, 1:] = x[:, :-1]
    result[:, 0].fill_(2)
    return result


def write_integers(x):
    result = torch.zeros(x.shape, dtype=torch.int64)
    result[:] = x / 0.1
    return result


def create_constants(x):
    shape = x.shape
    parts = [torch.ones(shape), torch.full(shape, 0.1), torch.full_like(x, 3), torch.zeros_like(x)]
    parts += [x.new_full(shape, 2), x.new_ones(shape), x.new_zeros(shape)]
    parts += [x.new_empty(shape).fill_(4), torch.empty(shape).fill_(5)]
    parts += [x.new_empty_strided(shape, x.stride()).fill_(6), torch.tensor([7.0]).expand(shape)]
    return torch.stack(parts)


def get_rows(x):
    return (x.detach() > 0.5).long() + (x.detach() > 2).long()


# The arguments are two matrices. In the first two groups they are trained, so that Inductor
# generates the code, and their gradients are compared too.
EXACT_CASES = [
    lambda x, y: x + y,
    lambda x, y: x - y,
    lambda x, y: 0.3 - x,
    lambda x, y: x * y,
    lambda x, y: x * 0,
    lambda x, y: x * 0.1,
    lambda x, y: x / y,
    lambda x, y: x / 0.1,
    lambda x, y: 3 / x,
    lambda x, y: -x.abs(),
    lambda x, y: x.relu(),
    lambda x, y: torch.stack([x.floor(), x.ceil(), x.round(), x.trunc(), x.sign()]),
    lambda x, y: torch.cat([x.clamp(-1, 2), x.clamp_min(0.1), x.clamp_max(y), x.clamp(2, 1)]),
    lambda x, y: torch.stack([torch.maximum(x, y), torch.minimum(x, y)]),
    lambda x, y: torch.stack([x == y, x != x, x < y, x <= 0.1, x > 0.3, x >= y, x.bool()]),
    lambda x, y: torch.stack([x.isnan() | y.isinf(), ~(x > 0) & (y > 0), x.isfinite()]),
    lambda x, y: torch.stack([x.logical_and(y), x.logical_or(y), x.logical_not()]),
    lambda x, y: torch.stack([(x > 0).any(1), (x > -9).all(1), x.any(1), x.all(1)]),
    lambda x, y: torch.stack([x.amax(1), y.amin(1)]),
    lambda x, y: torch.stack([x.max(), y.min()]),
    lambda x, y: torch.stack([x.max(1).values, x.min(1).values]),
    lambda x, y: torch.stack([x.round().max(1).indices, x.round().min(1).indices]),
    lambda x, y: torch.where(x > 0, y, 0.1).masked_fill(y > 1, -1e9),
    lambda x, y: torch.stack([x.round().argmax(1), x.round().argmin(1)]),
    lambda x, y: ((x > 0) ^ (y > 0)).logical_xor(x),
    lambda x, y: x.diagonal() * torch.eye(ROW_COUNT),
    lambda x, y: x.tril(1) + y.triu(-1),
    lambda x, y: f.pad(x.flip(1).roll(2, 0).repeat(1, 2), (1, -2), value=0.5)[1],
    lambda x, y: write_slice(x),
    lambda x, y: create_constants(x),
    lambda x, y: x.double() / 3,
    lambda x, y: x.gather(1, get_rows(y)),
    lambda x, y: x[-get_rows(y)[:, 0]],
    lambda x, y: x.index_select(1, get_rows(y)[0]),
    lambda x, y: f.embedding(get_rows(y)[0], x, padding_idx=1),
]
ROUNDED_CASES = [
    lambda x, y: x.exp(),
    lambda x, y: x.expm1(),
    lambda x, y: x.log(),
    lambda x, y: x.log1p(),
    lambda x, y: x.sin(),
    lambda x, y: x.cos(),
    lambda x, y: x.erf(),
    lambda x, y: x.sqrt(),
    lambda x, y: x.rsqrt(),
    lambda x, y: x.tanh(),
    lambda x, y: x.sigmoid(),
    lambda x, y: x**2,
    lambda x, y: x**0.5,
    lambda x, y: x**-1.5,
    lambda x, y: x**y,
    lambda x, y: x.nan_to_num(),
    lambda x, y: x.add(y, alpha=0.3),
    lambda x, y: x.addcmul(x, y, value=0.5),
    lambda x, y: f.silu(x),
    lambda x, y: f.gelu(x),
    lambda x, y: f.gelu(x, approximate="tanh"),
    lambda x, y: f.elu(x),
    lambda x, y: f.relu6(x),
    lambda x, y: f.leaky_relu(x),
    lambda x, y: f.prelu(x, y[0]),
    lambda x, y: f.softplus(x),
    lambda x, y: f.logsigmoid(x),
    lambda x, y: x.softmax(1),
    lambda x, y: x.log_softmax(1),
    lambda x, y: torch.ops.aten._safe_softmax(x, 1),
    lambda x, y: x.logsumexp(1),
    lambda x, y: x.sum(1) + y.mean(1),
    lambda x, y: x.var(1) + y.std(1),
    lambda x, y: x.norm(dim=1),
    lambda x, y: x.cumsum(1) + torch.arange(COLUMN_COUNT),
    lambda x, y: f.layer_norm(x, x.shape[1:], y[0], y[1]),
    lambda x, y: f.batch_norm(x, None, None, y[0], y[1], training=True),
    lambda x, y: f.batch_norm(x, y[0].detach(), y[1].detach().abs(), y[2], y[3]),
    lambda x, y: torch.ops.aten.native_dropout_backward(x, y > 0, 2.0),
    lambda x, y: f.linear(x, y, y[:, 0]),
    lambda x, y: x @ y[0] + x[0] @ y[1],
    lambda x, y: torch.baddbmm(y[0, 0], x.view(3, 3, -1), y.view(3, 3, -1).mT),
    lambda x, y: x.view(3, 3, -1) @ y.view(3, 3, -1).mT,
    lambda x, y: f.conv2d(x[None, None], y[None, None, :3, :3]),
    lambda x, y: f.mse_loss(x, y, reduction="none"),
    lambda x, y: f.binary_cross_entropy_with_logits(x, y.detach(), reduction="none"),
    lambda x, y: f.nll_loss(x, get_rows(y)[:, 0], ignore_index=1, reduction="none"),
    lambda x, y: x.index_put((get_rows(y)[:, 0],), -y, accumulate=True),
    lambda x, y: x.index_add(0, get_rows(y)[:, 0], -y),
    lambda x, y: x.scatter(1, get_rows(y)[:, :1], -y[:, :1]),
    lambda x, y: x.scatter_add(1, get_rows(y), -y),
    lambda x, y: torch.lerp(x, y, 0.3),
    lambda x, y: f.huber_loss(x, y, reduction="none"),
    lambda x, y: f.smooth_l1_loss(x, y, reduction="none"),
    lambda x, y: f.glu(torch.cat([x, y], 1)),
    lambda x, y: f.mish(x),
    lambda x, y: f.hardswish(x),
    lambda x, y: f.hardsigmoid(x),
    lambda x, y: f.celu(x, 2),
    lambda x, y: x.log2() + y.log10(),
    lambda x, y: x.atan() * torch.linspace(0, 1, COLUMN_COUNT),
    lambda x, y: x.addcdiv(x, y),
    lambda x, y: f.group_norm(x, 3, y[0], y[1]),
    lambda x, y: f.rms_norm(x, x.shape[1:], y[0]),
    lambda x, y: torch.stack(torch.var_mean(x, 1)),
    lambda x, y: x.unfold(1, 3, 2),
    lambda x, y: f.max_pool1d(x, 2) + f.avg_pool1d(y, 2),
    lambda x, y: x.topk(3).values,
]
# Buckets of the samples, which must be those of scoring.
BUCKET_CASES = [
    lambda x, y: x // 0.1,
    lambda x, y: x // 3600,
    lambda x, y: x % 0.1,
    lambda x, y: x.fmod(y),
    lambda x, y: x.div(y, rounding_mode="trunc"),
    lambda x, y: x.clone().floor_divide_(0.1),
    lambda x, y: torch.div(x.detach(), 0.1, rounding_mode="floor", out=torch.empty_like(x)),
    lambda x, y: x.round(decimals=1),
    lambda x, y: x.long(),
    lambda x, y: x.int(),
    lambda x, y: x.to(torch.int8) * 3,
    lambda x, y: (x * 100).to(torch.uint8) + 200,
    lambda x, y: write_integers(x),
    lambda x, y: torch.stack([x.long() // 7, x.long() % 7, x.long().fmod(7), x.long() // -3]),
    lambda x, y: x.long().div(7, rounding_mode="trunc"),
    lambda x, y: (x.long() * 2654435761 ^ y.long() >> 3) % 1000,
    lambda x, y: (x.long() / 10).floor(),
    lambda x, y: x.long() > 16777216.0,
    lambda x, y: x.log10().floor(),
    lambda x, y: (x.log() / 0.6931471805599453).long(),
    lambda x, y: x.log1p().expm1() >= x,
    lambda x, y: x.log().exp().floor(),
    lambda x, y: (x ** (1 / 3)).ceil(),
    lambda x, y: (x.sqrt() * 2**24).floor(),
    lambda x, y: x.add(y, alpha=0.1).mul_(10).floor_(),
    lambda x, y: x.bfloat16().float().floor(),
    lambda x, y: torch.bucketize(x.contiguous(), torch.linspace(0, 2, 21)),
    lambda x, y: x[..., None] >= torch.arange(0, 2, 0.1),
    lambda x, y: x[..., None] >= torch.arange(20) * 0.1,
    lambda x, y: x.round().argsort(dim=1, stable=True),
]
# The arguments are a trained matrix, and for each row a number that may be out of range.
RANGE_CASES = [
    lambda x, v: f.embedding(v.long(), x),
    lambda x, v: x[v.long()],
    lambda x, v: x.index_select(0, v.long()),
    lambda x, v: x.detach().index_select(0, v.long()),
    lambda x, v: x.gather(1, v.long()[:, None]),
    lambda x, v: x.index_add(0, v.long(), -x),
    lambda x, v: x.index_put((v.long(),), x, accumulate=True),
    lambda x, v: x.index_put((v.long(),), -x, accumulate=True),
    lambda x, v: x.detach().index_fill(0, v.long(), 1),
    lambda x, v: x.detach().scatter(1, v.long()[:, None], 1),
    lambda x, v: x.detach().scatter_add(1, v.long()[:, None], -x.detach()),
    lambda x, v: f.one_hot(v.long(), 5),
    lambda x, v: f.cross_entropy(x, v.long(), reduction="none"),
    lambda x, v: f.binary_cross_entropy(x[:, 0].sigmoid(), v, reduction="none"),
    lambda x, v: f.binary_cross_entropy(v, torch.ones_like(v), reduction="none"),
    lambda x, v: 7 // (v.long() + 1),
    lambda x, v: 7 % (v.long() + 1),
    lambda x, v: 2 ** v.long(),
]
GROUPS = {
    "exact": EXACT_CASES,
    "rounded": ROUNDED_CASES,
    "buckets": BUCKET_CASES,
    "ranges": RANGE_CASES,
}


def convert_result(result):
    """A buffer's change is a float32, which has only the upper bits of an int64."""
    is_long = result.dtype == torch.int64
    return (torch.stack([result, result & 0xFFFFFF]) if is_long else result.detach()).float()


class OperatorModel(nn.Module):
    def __init__(self, spec, group):
        super().__init__()
        self.group, shape = group, (2, ROW_COUNT, COLUMN_COUNT)
        self.offsets = nn.ParameterList(torch.zeros(shape) for _ in GROUPS[group])
        for index, result in enumerate(self.compute_results(torch.zeros(SAMPLE_COUNT, 3))):
            self.register_buffer(f"result_{index}", torch.zeros_like(convert_result(result)))

    def compute_results(self, dense):
        """Case `i` of the ranges reads rows `9 * i` to `9 * i + 8` of the third feature."""
        matrices = dense[:, :2].T.reshape(2, ROW_COUNT, COLUMN_COUNT)
        for index, (case, offset) in enumerate(zip(GROUPS[self.group], self.offsets, strict=True)):
            x, y = matrices if self.group == "buckets" else matrices + offset
            is_range = self.group == "ranges"
            yield case(x, dense[index * ROW_COUNT :, 2][:ROW_COUNT] if is_range else y)

    def forward(self, dense, embeddings):
        total = torch.zeros(())
        for index, result in enumerate(self.compute_results(dense)):
            getattr(self, f"result_{index}").copy_(convert_result(result))
            if result.requires_grad:  # Equal factors would give a softmax no gradient.
                factors = torch.arange(result.numel()).view(result.shape) % 3 + 1
                total = total + (result * factors).sum()
        return total.expand(len(dense))


def get_output(outputs, labels):
    return outputs["label"] / SAMPLE_COUNT
