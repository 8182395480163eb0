"""Trains, resumes, exports and scores a table of over 2**31 rows, with a killed host.

Usage: python -m benchmarks.limits.large_table DIRECTORY [--rows N] [--sparse-bookkeeping]

Besides the reference's digests, it checks rows and scores against logistic regression in float64.
"""

import argparse
import contextlib
import math
import os
import shutil
import signal
import sys
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xxhash

import shardembed
from benchmarks.limits.monitored_job import MonitoredJob, print_record
from tests.support.jobs import allow_repeats

BATCH_SIZE, STEP_COUNT, BAG_LENGTH, LEARNING_RATE = 256, 24, 3, 8.0
TOLERANCE = 1e-6
MODEL = """
import torch


class Model(torch.nn.Module):
    def __init__(self, spec):
        super().__init__()
        self.bias = torch.nn.Parameter(torch.zeros(1))

    def forward(self, dense, embeddings):
        return embeddings["item"].sum(1) + 0 * self.bias
"""
JOB = """
data = {{ train = "train.parquet", eval = "eval.parquet" }}
training.batch_size = {batch_size}
model.factory = "logistic:Model"
optimizer.sparse = {{ name = "sgd", lr = {learning_rate} }}
commit.interval_steps = 4
tables = [{{ name = "item", num_embeddings = {row_count}, embedding_dim = 1 }}]
"""


def choose_ids(row_count, generator):
    """Return IDs whose values or positions are at a 32-bit limit, or equal modulo one."""
    multiplier = int(row_count * (math.sqrt(2) - 1))
    while math.gcd(multiplier, row_count) != 1:
        multiplier += 1
    bounds = [2**31, 2**32, *(row_count * i // n for n in range(1, 5) for i in range(n + 1))]
    values = [bound + offset for bound in bounds for offset in range(-3, 3)]
    values += [int(low) + high for low in generator.integers(0, 2**22, 200) for high in bounds]
    values = [value for value in values if 0 <= value < row_count]
    inverse = pow(multiplier, -1, row_count)
    return np.unique([*values, *(value * inverse % row_count for value in values)])


def mix_bits(value):
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    value = (value ^ value >> 27) * 0x94D049BB133111EB % 2**64
    return value ^ value >> 31


def compute_seeded_weight(row):
    key = xxhash.xxh3_64_intdigest(b"0/item") >> 1
    bits = mix_bits(mix_bits(mix_bits(row) ^ key)) >> 32
    return 0.01 * (bits - (bits >> 31 << 32)) / 2**31


def train_weights(ids, bags, labels):
    """`bags` has indices of `ids`."""
    weights = np.array([compute_seeded_weight(row) for row in ids.tolist()])
    for start in range(0, len(bags), BATCH_SIZE):
        batch = slice(start, start + BATCH_SIZE)
        errors = 1 / (1 + np.exp(-weights[bags[batch]].sum(1))) - labels[batch]
        np.subtract.at(weights, bags[batch], LEARNING_RATE * errors[:, None] / BATCH_SIZE)
    return weights


def check_values(name, actual, expected):
    error = float(np.abs(np.ravel(actual) - expected).max())
    print_record(checked=name, count=len(expected), max_error=error)
    assert error < TOLERANCE


def check_warm_start(job, expected_digest):
    settings = (f"warm_start.path={job.output_directory}", "training.max_steps=0", *allow_repeats())
    command = job.run_command(
        *("train", job.job_path, "--state-dir", job.directory / "warm-state", "--hosts", 1),
        *(f"--set={setting}" for setting in settings),
    )
    print_record(warm_start_digest=command.get_summary()["model_digest"])
    assert command.get_summary()["model_digest"] == expected_digest


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--rows", type=int, default=2**31 + 2**23)
    parser.add_argument("--hosts", type=int, nargs=3, default=[1, 4, 2], help="of each third")
    parser.add_argument("--max-memory-gib", type=float, default=math.inf)
    parser.add_argument("--sparse-bookkeeping", action="store_true")
    parser.add_argument("--no-serving", action="store_true")
    parser.add_argument("--set", action="append", default=[])
    options = parser.parse_args()
    with contextlib.closing(MonitoredJob(options.directory, options.max_memory_gib)) as job:
        run_job(job, options)


def run_job(job, options):
    generator, directory = np.random.default_rng(0), job.directory
    ids = choose_ids(options.rows, generator)
    for name, count in (("eval", 1000), ("train", STEP_COUNT * BATCH_SIZE)):
        bags = generator.integers(0, len(ids), (count, BAG_LENGTH))
        labels = generator.integers(0, 2, count)
        table = pa.table({"item": ids[bags].tolist(), "label": labels})
        pq.write_table(table, directory / f"{name}.parquet")
    weights = train_weights(ids, bags, labels)
    scores = 1 / (1 + np.exp(-weights[bags].sum(1)))
    (directory / "logistic.py").write_text(MODEL)
    job.job_path.write_text(
        JOB.format(batch_size=BATCH_SIZE, learning_rate=LEARNING_RATE, row_count=options.rows)
    )
    if options.sparse_bookkeeping:
        job.environment = {
            "SHARDEMBED_FAULT_HANDLER": "benchmarks.limits.sparse_bookkeeping:handle_fault",
            "NUMPY_MADVISE_HUGEPAGE": "0",
        }
    job.add_step_barrier(14)
    for index, host_count in enumerate(options.hosts, 1):
        settings = [f"training.max_steps={STEP_COUNT * index // 3}", *options.set]
        command = job.start_command(
            *("train", job.job_path, "--state-dir", job.state_directory, "--hosts", host_count),
            *(part for setting in settings for part in ("--set", setting)),
            *(("--output", job.output_directory) if index == 3 else ()),
        )
        if index == 2:
            job.wait_for_fault("barrier")
            job.wait_for_event("step_committed", step=12)
            os.kill(job.get_agent_pid(f"host-{host_count - 1}"), signal.SIGKILL)
            job.faults.release("barrier")
        summary = job.finish_command(command).get_summary()
        print_record(**{key: summary[key] for key in ("model_digest", "recovery_count")})
    job.check_history()
    assert summary["model_digest"] == job.reference[0]["model_digest"]

    job.run_command("verify", job.state_directory)
    for writer in ("train", "export"):
        if writer == "export":
            shutil.rmtree(job.output_directory)
            job.run_command("export", job.state_directory, "--output", job.output_directory)
        job.run_command("verify", job.output_directory)
        job.run_command("evaluate", job.output_directory)
        path = directory / "scores.parquet"
        job.run_command(
            "predict", job.output_directory, directory / "train.parquet", "--output", path
        )
        check_values(f"scores of {writer}", pq.read_table(path)["label_probability"], scores)
        rows = shardembed.load_model(job.output_directory).read_rows("item", ids)
        check_values(f"rows of {writer}", rows, weights)
    check_warm_start(job, summary["model_digest"])
    if not options.no_serving:
        job.run_command("export-serving", job.output_directory, "--output", directory / "serving")
        sys.path.insert(0, str(directory))
        from serving.serving_model import ServingModel

        served_scores = ServingModel(directory / "serving").predict({"item": ids[bags].tolist()})
        check_values("served scores", served_scores, scores)


if __name__ == "__main__":
    main()
