"""Time each input path on one host, and print one JSON line each.

    python -m benchmarks.micro.input_paths SCRATCH_DIRECTORY --samples 65536

Each path runs in its own process. `read_cpu_us` is the CPU time per sample of reading, decoding,
encoding and assembling. `memory_mib` is the growth of the peak resident memory after the kernels
are loaded.
"""

import argparse
import json
import multiprocessing
import re
import shutil
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import deltalake
import numpy as np
import psutil
import pyarrow as pa
import pyarrow.csv
import pyarrow.orc
import pyarrow.parquet as pq
from pyiceberg.catalog.sql import SqlCatalog

from shardembed.config.job import Job
from shardembed.config.loader import load_job
from shardembed.data.dense_vectors import load_expanded_job
from shardembed.data.generator.synthetic import generate_workload
from shardembed.data.kernel_loading import load_page_kernels
from shardembed.data.listing import list_dataset
from shardembed.data.loading.sample_loader import SampleLoader
from shardembed.data.reader import iterate_batches, iterate_loader

CRITEO_JOB = Path(__file__).parents[2] / "examples/criteo/job.toml"
HASHING_OVERRIDES = (
    "tables.*.hash=true",
    "tables.*.dynamic=false",
    "tables.*.admission_threshold=1",
)
WARMUP_SAMPLE_COUNT = 64


def draw_criteo_rows(sample_count: int) -> pa.Table:
    rng = np.random.default_rng(0)
    keys = pa.array([f"{value:08x}" for value in rng.integers(0, 2**32, 100_000)])

    def draw_integers(limit: int) -> pa.Array:
        return pa.array(rng.integers(0, limit, sample_count), mask=rng.random(sample_count) < 0.1)

    columns = {"label": pa.array(rng.integers(0, 2, sample_count))}
    columns |= {f"I{index}": draw_integers(1000) for index in range(1, 14)}
    columns |= {f"C{index}": keys.take(draw_integers(len(keys))) for index in range(1, 27)}
    return pa.table(columns)


def register_tables(plain_directory: Path) -> dict[str, str]:
    """Return the `data.train` of a Delta and an Iceberg table with the same files."""
    directory = plain_directory.with_suffix(".tables")
    shutil.copytree(plain_directory, directory / "delta")
    deltalake.convert_to_deltalake(directory / "delta")
    catalog = SqlCatalog("default", uri="sqlite://", warehouse=str(directory / "iceberg"))
    catalog.create_namespace("ads")
    paths = sorted(map(str, plain_directory.glob("*.parquet")))
    table = catalog.create_table("ads.clicks", pq.read_schema(paths[0]))
    table.add_files(paths)
    urls = {"delta": directory / "delta", "iceberg": table.metadata_location}
    return {name: f'{{format="{name}", url="{url}"}}' for name, url in urls.items()}


def write_transform_job(job_path: Path) -> Path:
    """Return a copy of the `marketplace` job with 70 further buckets and 30 crosses."""
    boundaries = np.linspace(-3, 3, 32).tolist()
    steps = [f'input = "dense_{index % 13}"\nboundaries = {boundaries}' for index in range(70)]
    steps += [f'cross = ["entity_{index}", "derived_{index}"]' for index in range(30)]
    tables, transforms = "tables = [", ""
    for index, step in enumerate(steps):
        name = f'name = "derived_{index}"'
        tables += f"{{{name}, num_embeddings = 1000, hash = {str('cross' in step).lower()}}},"
        transforms += f"\n[[data.transforms]]\n{name}\n{step}\n"
    path = job_path.with_name("transforms.toml")
    path.write_text(job_path.read_text().replace("tables = [", tables) + transforms)
    return path


def write_jobs(directory: Path, sample_count: int) -> dict[str, Job]:
    paths = {
        name: generate_workload(name, directory / name, files=8, samples_per_file=sample_count // 8)
        for name in ("marketplace", "multihot", "long_bags")
    }
    table = pq.read_table(directory / "marketplace/train")
    (directory / "one_group").mkdir()
    pq.write_table(table, directory / "one_group/rows.parquet", row_group_size=sample_count)
    pyarrow.orc.write_table(table, directory / "rows.orc", compression="snappy")
    pq.write_table(table, directory / "zstd.parquet", row_group_size=8192, compression="zstd")
    table = draw_criteo_rows(sample_count)
    pq.write_table(table, directory / "criteo.parquet")
    options = pyarrow.csv.WriteOptions(include_header=False, delimiter="\t", quoting_style="none")
    for name in ("criteo.tsv", "criteo.tsv.gz"):
        with pa.output_stream(directory / name) as stream:
            pyarrow.csv.write_csv(table, stream, options)

    def load_with_file(job_path: Path, name: str, *overrides: str) -> Job:
        return load_job(job_path, [f"data.train={directory / name}", *overrides])

    def load_table_jobs(label: str, plain_directory: Path) -> dict[str, Job]:
        return {
            f"{label}, {name}": load_expanded_job(paths["marketplace"], [f"data.train={source}"])
            for name, source in register_tables(plain_directory).items()
        }

    return {
        "marketplace": load_job(paths["marketplace"]),
        **load_table_jobs("marketplace", directory / "marketplace/train"),
        "marketplace, 100 transforms": load_job(write_transform_job(paths["marketplace"])),
        "marketplace, shuffled": load_job(paths["marketplace"], ["data.shuffle=true"]),
        "marketplace, one row group": load_with_file(paths["marketplace"], "one_group"),
        **load_table_jobs("marketplace, one row group", directory / "one_group"),
        "marketplace, orc": load_with_file(paths["marketplace"], "rows.orc"),
        "marketplace, zstd": load_with_file(paths["marketplace"], "zstd.parquet"),
        "multihot": load_job(paths["multihot"]),
        "long_bags": load_job(paths["long_bags"]),
    } | {
        name: load_with_file(CRITEO_JOB, name, "training.batch_size=4096", *HASHING_OVERRIDES)
        for name in ("criteo.parquet", "criteo.tsv", "criteo.tsv.gz")
    }


def measure_path(warmup_job: Job, job: Job, thread_count: int) -> dict[str, float]:
    list(iterate_batches(warmup_job, list_dataset(warmup_job, "train"), "train"))
    load_page_kernels()
    Path("/proc/self/clear_refs").write_text("5")  # Reset the peak resident memory.
    initial_bytes = psutil.Process().memory_info().rss
    start = time.perf_counter()
    listing = list_dataset(job, "train")
    list_seconds, start = time.perf_counter() - start, time.process_time()
    start_time = time.perf_counter()
    loader = SampleLoader(job, listing, "train", 0, 1, 0, thread_count=thread_count)
    sample_count = sum(batch.sample_count for batch in iterate_loader(loader))
    cpu_seconds = time.process_time() - start
    peak_kib = int(Path("/proc/self/status").read_text().partition("VmHWM:")[2].split()[0])
    return {
        "list_seconds": round(list_seconds, 3),
        "read_cpu_us": round(cpu_seconds / sample_count * 1e6, 2),
        "samples_per_second": round(sample_count / (time.perf_counter() - start_time)),
        "memory_mib": (peak_kib * 1024 - initial_bytes) >> 20,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scratch_directory", type=Path)
    parser.add_argument("--samples", type=int, default=65536)
    parser.add_argument("--threads", type=int, default=1, help="decoding threads")
    parser.add_argument("--paths", default="", help="a regular expression for the paths' names")
    parser.add_argument("--repeats", type=int, default=1)
    arguments = parser.parse_args()
    directory = arguments.scratch_directory.resolve() / "input_paths"
    directory.mkdir(parents=True)
    try:
        warmup_jobs = write_jobs(directory / "warmup", WARMUP_SAMPLE_COUNT)
        jobs = write_jobs(directory, arguments.samples)
        context = multiprocessing.get_context("spawn")
        with ProcessPoolExecutor(1, context, max_tasks_per_child=1) as executor:
            names = [name for name in jobs if re.search(arguments.paths, name)]
            for name in arguments.repeats * names:
                result = executor.submit(
                    measure_path, warmup_jobs[name], jobs[name], arguments.threads
                ).result()
                print(json.dumps({"path": name, "samples": arguments.samples} | result), flush=True)
    finally:
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
