"""A trainer in plain PyTorch, written from the documented mathematics.

It imports nothing from shardembed. It reads the job file and the Parquet files itself, and only
its initial values come from the caller.
"""

import fnmatch
import tomllib

import pyarrow.parquet as pq
import torch
from torch.nn import functional


class RowwiseAdagrad(torch.optim.Optimizer):
    def __init__(self, parameters, lr, eps, initial_accumulator_value=0):
        super().__init__(parameters, {"lr": lr, "eps": eps, "initial": initial_accumulator_value})

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            for table in group["params"]:
                gradient = table.grad.to_dense()
                moment = self.state[table].get("moment", group["initial"])
                moment = moment + gradient.square().mean(1, True)
                self.state[table]["moment"] = moment
                table -= group["lr"] * gradient / (moment.sqrt() + group["eps"])


class Ftrl(torch.optim.Optimizer):
    """Section 3 of McMahan et al., 2013: the sum of all `sigma` is the reciprocal of the rate."""

    def __init__(self, parameters, lr, eps, initial_accumulator_value=0, l1=0, l2=0):
        super().__init__(parameters, {"lr": lr})
        self.beta, self.initial, self.l1, self.l2 = eps, initial_accumulator_value, l1, l2

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            for weights in group["params"]:
                z, squares, sigma_sums = self.state[weights].setdefault(
                    "arrays", weights.new_zeros(3, *weights.shape)
                )
                rows = weights.grad.coalesce().indices()[0] if weights.grad.is_sparse else ...
                gradient = weights.grad.to_dense()[rows]
                squares[rows] += gradient.square()
                sigma_sum = (self.beta + (self.initial + squares[rows]).sqrt()) / group["lr"]
                z[rows] += gradient - (sigma_sum - sigma_sums[rows]) * weights[rows]
                sigma_sums[rows] = sigma_sum
                weights[rows] = -functional.softshrink(z[rows], self.l1) / (sigma_sum + self.l2)


def create_optimizer(groups, settings, is_sparse):
    keys = ("lr", "weight_decay", "betas", "initial_accumulator_value", "l1", "l2")
    options = {key: settings[key] for key in keys if key in settings}
    if settings["name"] == "sgd":
        return torch.optim.SGD(groups, **options)
    optimizer_type = {
        "adagrad": torch.optim.Adagrad,
        "rowwise_adagrad": RowwiseAdagrad,
        "adam": torch.optim.SparseAdam if is_sparse else torch.optim.Adam,
        "adamw": torch.optim.AdamW,
        "ftrl": Ftrl,
    }[settings["name"]]
    return optimizer_type(groups, eps=settings.get("eps", 1e-8), **options)


def create_scheduler(optimizer, training, step_count):
    schedulers, warmup_steps = torch.optim.lr_scheduler, training.get("warmup_steps", 0)
    warmup = schedulers.LambdaLR(optimizer, lambda step: min(1, (step + 1) / max(1, warmup_steps)))
    if training.get("lr_schedule", "constant") == "constant":
        return warmup
    if training["lr_schedule"] == "linear":
        decay = schedulers.LinearLR(optimizer, 1.0, 0.0, step_count - warmup_steps)
    else:
        decay = schedulers.CosineAnnealingLR(optimizer, step_count - warmup_steps)
    if not warmup_steps:
        return decay
    return schedulers.SequentialLR(optimizer, [warmup, decay], [warmup_steps])


def apply_perceptron(parameters, prefix, inputs):
    index = 0
    while f"{prefix}.{index}.weight" in parameters:
        inputs = inputs.relu() if index else inputs
        weight, bias = (parameters[f"{prefix}.{index}.{name}"] for name in ("weight", "bias"))
        inputs, index = inputs @ weight.T + bias, index + 2
    return inputs


def compute_logits(model, parameters, dense, pooled):
    if model["name"] == "deepfm":
        vectors, count = torch.stack(pooled, 1), model["group_count"]
        groups = [vectors[:, group::count].sum(1) for group in range(count)]
        term = 0.5 * (vectors.sum(1).square() - vectors.square().sum(1)).sum(1, keepdim=True)
        return term + apply_perceptron(parameters, "mlp", torch.cat([*groups, dense], 1))
    if model["name"] == "dlrm":
        vectors = [apply_perceptron(parameters, "bottom", dense).relu(), *pooled]
        products = [
            (first * second).sum(1, keepdim=True)
            for index, first in enumerate(vectors)
            for second in vectors[index + 1 :]
        ]
        return apply_perceptron(parameters, "mlp", torch.cat([vectors[0], *products], 1))
    inputs = hidden = torch.cat([*pooled, dense], 1)
    for layer in range(model["cross_layer_count"] if model["name"] == "dcn_v2" else 0):
        down, up, bias = (
            parameters[f"cross_layers.{layer}.{name}"]
            for name in ("0.weight", "1.weight", "1.bias")
        )
        hidden = inputs * (hidden @ down.T @ up.T + bias) + hidden
    return apply_perceptron(parameters, "mlp", hidden)


def pool_feature(table, settings, name, samples):
    override = settings.get("features", {}).get(name, {})
    bags = samples[name].to_pylist()
    lengths = torch.tensor([len(bag) for bag in bags])
    ids = torch.tensor([row for bag in bags for row in bag], dtype=torch.int64)
    rows = functional.embedding(ids, table, sparse=True)
    if "weight_column" in override:
        weights = [item for bag in samples[override["weight_column"]].to_pylist() for item in bag]
        rows = rows * torch.tensor(weights, dtype=table.dtype)[:, None]
    sums = table.new_zeros(len(bags), table.shape[1])
    sums = sums.index_add(0, torch.repeat_interleave(lengths), rows)
    is_mean = override.get("pooling", settings.get("pooling")) == "mean"
    return sums / lengths.clamp(min=1)[:, None] if is_mean else sums


def compute_mean_loss(job, tables, parameters, samples, dtype):
    def read_columns(names):
        return torch.tensor([samples[name].to_pylist() for name in names], dtype=dtype).T

    data = job["data"]
    pooled = [
        pool_feature(table, settings, name, samples)
        for table, settings in zip(tables, job["tables"], strict=True)
        for name in settings.get("feature_names", [settings["name"]])
    ]
    logits = compute_logits(job["model"], parameters, read_columns(data["dense_features"]), pooled)
    labels = read_columns([data["label"]] if isinstance(data["label"], str) else data["label"])
    weights = read_columns([data["sample_weight"]]) if "sample_weight" in data else None
    loss = functional.binary_cross_entropy_with_logits(logits, labels, weights, reduction="sum")
    return loss / len(samples)


def train_plain_pytorch(job_path, initial_tables, initial_parameters, dtype):
    """Train one epoch, and return the tables as a list and the dense parameters by name."""
    job = tomllib.loads(job_path.read_text())
    tables = [torch.tensor(table, dtype=dtype, requires_grad=True) for table in initial_tables]
    parameters = {
        name: torch.tensor(values, dtype=dtype, requires_grad=True)
        for name, values in initial_parameters.items()
    }
    sparse, dense = job["optimizer"]["sparse"], job["optimizer"]["dense"]
    optimizers, schedules = [], []
    for table, settings in zip(tables, job["tables"], strict=True):
        if not settings.get("frozen"):
            own = settings.get("optimizer", {})
            own = {"name": own} if isinstance(own, str) else own
            options = sparse | {"lr": settings.get("lr", sparse["lr"])} | own
            optimizers.append(create_optimizer([table], options, is_sparse=True))
            schedules.append(job["training"])
    remaining = dict(parameters)
    for group in [*dense.get("groups", []), {"pattern": "*"}]:
        if names := fnmatch.filter(remaining, group["pattern"]):
            members = [remaining.pop(name) for name in names]
            optimizers.append(create_optimizer(members, dense | group, is_sparse=False))
            schedules.append(job["training"] | group)
    samples = pq.read_table(sorted(job_path.parent.glob("train/*.parquet")))
    batch_size = job["training"]["batch_size"]
    step_count = -(-len(samples) // batch_size)
    schedulers = [create_scheduler(*x, step_count) for x in zip(optimizers, schedules, strict=True)]
    for start in range(0, len(samples), batch_size):
        batch = samples.slice(start, batch_size)
        compute_mean_loss(job, tables, parameters, batch, dtype).backward()
        if max_norm := job["training"].get("max_gradient_norm"):
            torch.nn.utils.clip_grad_norm_(parameters.values(), max_norm)
        for optimizer, scheduler in zip(optimizers, schedulers, strict=True):
            with torch.sparse.check_sparse_tensor_invariants(False):
                optimizer.step()
            optimizer.zero_grad()
            scheduler.step()
    return (
        [table.detach().double().numpy() for table in tables],
        {name: values.detach().double().numpy() for name, values in parameters.items()},
    )
