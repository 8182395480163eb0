"""Time each path through an export of the `marketplace` workload, and print one JSON line each.

    python -m benchmarks.micro.export_paths SCRATCH_DIRECTORY --rows 1200000 --samples 65536

Each path runs in its own process. `memory_mib` is the peak anonymous memory of that process and
its children, without the shards that the writer reads and without mapped files.
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import msgspec
import numpy as np
import psutil
import pyarrow.parquet as pq

from shardembed.cluster.agent.warm_start_loader import load_warm_start
from shardembed.config.job import WarmStartConfig
from shardembed.config.loader import load_job
from shardembed.config.progress import TrainingProgress
from shardembed.config.tables import build_table_layouts
from shardembed.data.generator.synthetic import generate_workload
from shardembed.export.inference.model import load_model
from shardembed.export.initialization.warm_start import WarmStart
from shardembed.export.publishing.writer import write_export
from shardembed.export_format.inspection import verify_export
from shardembed.export_format.rows import build_array_source, get_table_region
from shardembed.storage.plan import Shard
from shardembed.storage.shards import LocalShard
from shardembed.telemetry.summary import Summary

SAMPLES_PER_FILE = 16384
DISK_BLOCK_BYTES = 2**22


def build_layouts(directory):
    from shardembed.models.execution.runner import DenseRunner

    job = load_job(directory / "data" / "job.toml")
    runner = DenseRunner(job)
    return job, build_table_layouts(job, runner.layout.row_count), runner


def prepare_write(directory):
    job, layouts, runner = build_layouts(directory)
    rng, sources = np.random.default_rng(0), []
    for index, layout in enumerate(layouts):
        weights = rng.random((layout.row_count, layout.width), np.float32)
        weights = weights / 128 if layout.weight_quantization_step else runner.get_initial_values()
        state = np.ones((layout.row_count, layout.get_state_width(layout.width)), np.float32)
        sources.append(build_array_source(get_table_region(index, layout), weights, state))
    url, progress = str(directory / "model"), TrainingProgress()
    return lambda: write_export(
        url, job, layouts, runner.layout, sources, Summary(stop_reason="completed"), progress
    )


def prepare_disk(directory):
    """The baseline: one sequential write and fsync of as many bytes as the tables have."""
    job = load_job(directory / "data" / "job.toml")
    byte_count = sum(4 * table.num_embeddings * (table.embedding_dim + 1) for table in job.tables)
    block = os.urandom(DISK_BLOCK_BYTES)

    def write_file():
        with open(directory / "disk", "wb", buffering=0) as file:
            for _ in range(byte_count // DISK_BLOCK_BYTES):
                file.write(block)
            os.fsync(file.fileno())

    return write_file


def prepare_warm_start(directory):
    job, layouts, runner = build_layouts(directory)
    job = msgspec.structs.replace(job, warm_start=WarmStartConfig(path=str(directory / "model")))

    shards = []
    for index, layout in enumerate(layouts[:-1]):
        widths = (layout.width, layout.get_state_width(layout.width))
        arrays = (np.empty((layout.row_count, width), np.float32) for width in widths)
        shards.append(LocalShard(Shard(*get_table_region(index, layout)), layout, *arrays))
        shards[-1].initialize_range(0, layout.row_count)
    return lambda: load_warm_start(
        WarmStart(job, layouts, runner.layout), shards, lambda local, rows: None, lambda: None
    )


def prepare_command(*arguments):
    command = [sys.executable, "-m", "shardembed", *map(str, arguments)]
    return lambda: subprocess.run(command, check=True, capture_output=True)


def prepare_serving(directory, name, *options):
    shutil.rmtree(directory / name, ignore_errors=True)
    return prepare_command(
        "export-serving", directory / "model", "--output", directory / name, *options
    )


def prepare_single_rows(directory):
    """Predict 1,000 rows one at a time, so the seconds are the milliseconds per row."""
    model = load_model(directory / "model")
    table = pq.read_table(next((directory / "data" / "train").iterdir()))
    rows = [table.take([index]) for index in range(100)]
    model.predict(rows[0])
    return lambda: [model.predict(row) for row in 10 * rows]


PATHS = {
    "disk": prepare_disk,
    "write": prepare_write,
    "verify": lambda directory: lambda: verify_export(directory / "model"),
    "load_model": lambda directory: lambda: load_model(directory / "model"),
    "warm_start": prepare_warm_start,
    "predict_1000_rows": prepare_single_rows,
    "serving_float32": lambda directory: prepare_serving(directory, "serving"),
    "serving_int8": lambda directory: prepare_serving(directory, "serving", "--dtype=int8"),
    "serving_update": lambda directory: prepare_serving(
        directory, "update", "--dtype=int8", "--base", directory / "serving"
    ),
    "validate": lambda directory: prepare_command("validate", directory / "data" / "job.toml"),
    "evaluate": lambda directory: prepare_command(
        "evaluate", directory / "model", directory / "data" / "train"
    ),
    "predict": lambda directory: prepare_command(
        "predict",
        directory / "model",
        directory / "data" / "train",
        "--output",
        directory / "scores.parquet",
    ),
}


def get_anonymous_bytes(process):
    """Return the proportional share, so that pages inherited through fork count once."""
    total = 0
    for member in (process, *process.children(recursive=True)):
        with contextlib.suppress(OSError, StopIteration):
            lines = Path(f"/proc/{member.pid}/smaps_rollup").read_text().splitlines()
            total += 1024 * int(next(line for line in lines if "Pss_Anon" in line).split()[1])
    return total


def measure_path(name, directory):
    function, process = PATHS[name](directory), psutil.Process()
    initial_bytes = peak_bytes = get_anonymous_bytes(process)

    def time_function():
        start_time = time.perf_counter()
        function()
        return time.perf_counter() - start_time

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(time_function)
        while wait([future], timeout=0.25).not_done:
            peak_bytes = max(peak_bytes, get_anonymous_bytes(process))
    memory_mib = (max(peak_bytes, get_anonymous_bytes(process)) - initial_bytes) >> 20
    print(
        json.dumps({"path": name, "seconds": round(future.result(), 2), "memory_mib": memory_mib})
    )
    (directory / "disk").unlink(missing_ok=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--rows", type=int, default=1_200_000)
    parser.add_argument("--samples", type=int, default=65536)
    parser.add_argument("--path", choices=PATHS, help="Time one path on existing files.")
    options = parser.parse_args()
    if options.path:
        measure_path(options.path, options.directory)
        return
    generate_workload(
        "marketplace",
        options.directory / "data",
        rows=options.rows,
        files=max(1, options.samples // SAMPLES_PER_FILE),
        samples_per_file=SAMPLES_PER_FILE,
    )
    shutil.rmtree(options.directory / "model", ignore_errors=True)
    for name in PATHS:
        subprocess.run([sys.executable, __file__, options.directory, "--path", name], check=True)


if __name__ == "__main__":
    main()
