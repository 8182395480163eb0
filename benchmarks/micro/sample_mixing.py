"""Compares models that mix samples with plain PyTorch, on MovieLens-100K in time order.

Usage: python -m benchmarks.micro.sample_mixing RATINGS

RATINGS is the data set's `u.data`: user, item, rating and timestamp, separated by tabs. A random
fifth of the rows is held out. Plain PyTorch runs each batch of 4,096 rows in one forward pass.
"""

import argparse
import functools
import json
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import torch
from torch import Tensor, nn
from torch.nn import functional

from shardembed.config.job import Job
from shardembed.config.loader import build_job
from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.reference.trainer import ReferenceTrainer

ROW_COUNTS = {"user": 944, "item": 1683}
EMBEDDING_DIM = 32
RECALL_ITEM_COUNT = 50
TEMPERATURE = 0.2

Tensors = dict[str, Tensor]


class NormalizedRanker(nn.Module):
    def __init__(self, spec: object = None) -> None:
        super().__init__()
        self.layers = nn.Sequential(
            nn.Linear(2 * EMBEDDING_DIM, 64), nn.BatchNorm1d(64), nn.ReLU(), nn.Linear(64, 1)
        )

    def forward(self, dense: object, embeddings: Any) -> Tensors:
        return {"label": self.layers(torch.cat([embeddings["user"], embeddings["item"]], 1))[:, 0]}


class TwoTowerModel(nn.Module):
    def __init__(self, spec: object = None) -> None:
        super().__init__()
        self.user_tower = nn.Linear(EMBEDDING_DIM, EMBEDDING_DIM, bias=False)
        self.item_tower = nn.Linear(EMBEDDING_DIM, EMBEDDING_DIM, bias=False)

    def forward(self, dense: object, embeddings: Any) -> Tensors:
        users = functional.normalize(self.user_tower(embeddings["user"])) / TEMPERATURE
        items = functional.normalize(self.item_tower(embeddings["item"]))
        return {"label": (users * items).sum(1), "users": users, "items": items}


def compute_in_batch_softmax(outputs: Tensors, labels: Tensors) -> Tensor:
    return -(outputs["users"] @ outputs["items"].T).log_softmax(1).diagonal()


def compute_cross_entropy(outputs: Tensors, labels: Tensors) -> Tensor:
    logits = outputs["label"]
    return functional.binary_cross_entropy_with_logits(logits, labels["label"], reduction="none")


def look_up_rows(tables: Tensors, rows: Tensors) -> Tensors:
    return {name: table[rows[name]] for name, table in tables.items()}


def measure_auc(module: nn.Module, tables: Tensors, rows: Tensors) -> float:
    labels = rows["label"][module(None, look_up_rows(tables, rows))["label"].argsort()].double()
    return float(((1 - labels).cumsum(0) * labels).sum() / labels.sum() / (1 - labels).sum())


def measure_recall(item_counts: Tensor, module: nn.Module, tables: Tensors, rows: Tensors) -> float:
    """`item_counts` corrects for in-batch negatives being sampled by popularity."""
    users = module(None, look_up_rows(tables, rows))["users"]
    items = module(None, dict.fromkeys(tables, tables["item"]))["items"]
    retrieved = (users @ items.T + item_counts.log()).topk(RECALL_ITEM_COUNT).indices
    return float((retrieved == rows["item"][:, None]).any(1).float().mean())


def train_reference(job: Job) -> tuple[nn.Module, Tensors]:
    trainer = ReferenceTrainer(job)
    for batch in iterate_batches(job, list_dataset(job, "train"), "train"):
        trainer.run_step(batch)
    trainer.predict_logits(batch)  # Loads the final buffers into the module.
    tables = {name: torch.zeros(count, EMBEDDING_DIM) for name, count in ROW_COUNTS.items()}
    for table, chunk in zip(tables.values(), trainer.get_chunks(), strict=False):
        table.numpy()[chunk.row_ids] = chunk.weights
    return trainer.runner.module, tables


def train_pytorch(
    job: Job, factory: type[nn.Module], loss: Callable[[Tensors, Tensors], Tensor], rows: Tensors
) -> tuple[nn.Module, Tensors]:
    torch.manual_seed(job.seed)
    module, size = factory(), job.training.batch_size
    optimizer = torch.optim.Adam(module.parameters(), job.optimizer.dense.lr)
    tables = {
        name: torch.empty(count, EMBEDDING_DIM).uniform_(-0.01, 0.01).requires_grad_()
        for name, count in ROW_COUNTS.items()
    }
    square_sums = {name: torch.zeros(count, 1) for name, count in ROW_COUNTS.items()}
    for start in job.training.epochs * list(range(0, len(rows["label"]), size)):
        batch = {name: column[start : start + size] for name, column in rows.items()}
        optimizer.zero_grad()
        loss(module(None, look_up_rows(tables, batch)), batch).mean().backward()
        optimizer.step()
        for name, table in tables.items():  # Row-wise Adagrad.
            assert table.grad is not None
            square_sums[name] += table.grad.square().mean(1, keepdim=True)
            divisors = square_sums[name].sqrt() + job.optimizer.sparse.eps
            table.data -= job.optimizer.sparse.lr * table.grad / divisors
            table.grad = None
    return module.eval(), tables


def compare_model(rows: Tensors, is_two_tower: bool, seed: int, overrides: list[str]) -> Tensor:
    """Return the metric of the reference and of plain PyTorch."""
    factory = TwoTowerModel if is_two_tower else NormalizedRanker
    loss = compute_in_batch_softmax if is_two_tower else compute_cross_entropy
    is_used = rows["label"] >= is_two_tower
    is_held_out = torch.tensor(np.random.default_rng(seed).random(len(is_used)) < 0.2)
    train_rows, eval_rows = (
        {name: column[is_used & mask] for name, column in rows.items()}
        for mask in (~is_held_out, is_held_out)
    )
    document = {
        "seed": seed,
        "data": {"train": "train.parquet"},
        "model": {
            "factory": f"benchmarks.micro.sample_mixing:{factory.__name__}",
            "loss": f"benchmarks.micro.sample_mixing:{loss.__name__}",
            "raw_outputs": [],
        },
        "tables": [
            {"name": name, "num_embeddings": count, "embedding_dim": EMBEDDING_DIM}
            for name, count in ROW_COUNTS.items()
        ],
    }
    with tempfile.TemporaryDirectory() as directory:
        table = pa.table({name: column.numpy() for name, column in train_rows.items()})
        pq.write_table(table, Path(directory, "train.parquet"))
        job = build_job(document, directory, overrides)
        models = train_reference(job), train_pytorch(job, factory, loss, train_rows)
    item_counts = train_rows["item"].bincount(minlength=ROW_COUNTS["item"])
    measure_metric = functools.partial(measure_recall, item_counts) if is_two_tower else measure_auc
    return torch.tensor([measure_metric(*model, eval_rows) for model in models])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ratings", type=Path)
    parser.add_argument("--seed-count", type=int, default=3)
    parser.add_argument("--set", action="append", default=[], help="Override a job setting.")
    arguments = parser.parse_args()
    ratings = np.loadtxt(arguments.ratings, np.int64)
    users, items, stars, _ = torch.tensor(ratings[np.argsort(ratings[:, 3], kind="stable")]).T
    rows = {"user": users, "item": items, "label": (stars >= 4).float()}
    for name, is_two_tower in (("batch_norm_auc", False), ("two_tower_recall", True)):
        seeds = range(arguments.seed_count)
        results = [compare_model(rows, is_two_tower, seed, arguments.set) for seed in seeds]
        actual, expected = (round(value, 4) for value in torch.stack(results).mean(0).tolist())
        print(json.dumps({"metric": name, "shardembed": actual, "pytorch": expected}), flush=True)


if __name__ == "__main__":
    main()
