"""Train a small DLRM on one core, with shardembed and with plain PyTorch, in alternating runs.

    taskset -c 0 python -m benchmarks.micro.small_dlrm WORK_DIRECTORY [--set KEY=VALUE]

The model has the sizes of TorchEasyRec's Criteo example, so fixed costs per micro-batch dominate.
PyTorch has its input in memory, sparse `nn.Embedding` tables, and the best of CHUNK_SIZES.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import torch
from torch import Tensor, nn

from benchmarks.throughput.models import build_mlp

NAMES = [f"sparse_{index}" for index in range(26)]
DENSE_COUNT, WIDTH, ROW_COUNT, BATCH_SIZE, STEP_COUNT = 13, 16, 500_000, 8192, 128
CHUNK_SIZES, PYTORCH_STEP_COUNT = (512, 2048, 8192), 20
SKEW_EXPONENT = 6
JOB = f"""data.train = "train.parquet"
data.dense_features = ["dense_{{0..{DENSE_COUNT - 1}}}"]
tables = [{{ name = {json.dumps(NAMES)}, num_embeddings = {ROW_COUNT}, embedding_dim = {WIDTH} }}]
training.batch_size = {BATCH_SIZE}
model.factory = "benchmarks.micro.small_dlrm:Dlrm"
optimizer.sparse = {{ name = "adagrad", lr = 0.01 }}
optimizer.dense = {{ name = "adam", lr = 0.001 }}
"""


class Dlrm(nn.Module):
    def __init__(self, spec: Any = None) -> None:
        super().__init__()
        self.rows, self.columns = torch.triu_indices(len(NAMES) + 1, len(NAMES) + 1, 1)
        self.bottom = build_mlp(DENSE_COUNT, 64, WIDTH)
        self.top = build_mlp(len(self.rows) + WIDTH * (len(NAMES) + 1), 64, 32, 1)[:-1]

    def forward(self, dense: Tensor, embeddings: Any) -> Tensor:
        vectors = torch.stack([self.bottom(dense), *(embeddings[name] for name in NAMES)], 1)
        products = torch.bmm(vectors, vectors.mT)[:, self.rows, self.columns]
        return self.top(torch.cat([products, vectors.flatten(1)], 1))[:, 0]


def draw_columns() -> dict[str, np.ndarray]:
    rng, count = np.random.default_rng(), BATCH_SIZE * STEP_COUNT
    columns = {f"dense_{i}": rng.standard_normal(count, np.float32) for i in range(DENSE_COUNT)}
    for name in NAMES:
        ranks = (ROW_COUNT * rng.random(count) ** SKEW_EXPONENT).astype(np.int64)
        columns[name] = ranks * 7919 % ROW_COUNT
    return columns | {"label": (rng.random(count) < 0.25).astype(np.float32)}


def measure_pytorch(columns: dict[str, np.ndarray], chunk_size: int) -> float:
    """Return the samples per second of the median step."""
    model, tables = (
        Dlrm(),
        nn.ModuleList(nn.Embedding(ROW_COUNT, WIDTH, sparse=True) for _ in NAMES),
    )
    optimizers = [torch.optim.Adagrad(tables.parameters()), torch.optim.Adam(model.parameters())]
    tensors = {name: torch.from_numpy(values) for name, values in columns.items()}
    dense, times = torch.stack([tensors[f"dense_{i}"] for i in range(DENSE_COUNT)], 1), []
    for step in range(PYTORCH_STEP_COUNT):
        times.append(time.perf_counter())
        for start in range(step * BATCH_SIZE, (step + 1) * BATCH_SIZE, chunk_size):
            rows = slice(start, start + chunk_size)
            vectors = {x: table(tensors[x][rows]) for x, table in zip(NAMES, tables, strict=True)}
            logits = model(dense[rows], vectors)
            nn.functional.binary_cross_entropy_with_logits(
                logits, tensors["label"][rows]
            ).backward()
        for optimizer in optimizers:
            optimizer.step()
            optimizer.zero_grad()
    return float(BATCH_SIZE / np.median(np.diff(times)))


def measure_shardembed(job_path: Path, overrides: list[str]) -> float:
    with tempfile.TemporaryDirectory(dir=job_path.parent) as state_directory:
        command = [sys.executable, "-m", "shardembed", "train", str(job_path), "--hosts=1"]
        command += ["--workers-per-host=1", f"--state-dir={state_directory}"]
        command += [f"--set={each}" for each in overrides]
        environment = os.environ | {"PYTHONPATH": str(Path(__file__).parents[2])}
        output = subprocess.check_output(command, env=environment, text=True)
    return float(BATCH_SIZE / json.loads(output.splitlines()[-1])["step_seconds_p50"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--set", action="append", default=[], help="Override a job setting.")
    arguments, columns = parser.parse_args(), draw_columns()
    torch.set_num_threads(1)
    (directory := arguments.work_directory).mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns), directory / "train.parquet", row_group_size=BATCH_SIZE)
    (directory / "job.toml").write_text(JOB)
    for _ in range(arguments.repeats):
        rate = measure_shardembed(directory / "job.toml", arguments.set)
        plain_rate = max(measure_pytorch(columns, size) for size in CHUNK_SIZES)
        print(f"Samples/s: shardembed {rate:.0f}, PyTorch {plain_rate:.0f}", flush=True)


if __name__ == "__main__":
    main()
