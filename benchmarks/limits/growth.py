"""Measures each phase of a job at one size and at ten times that size, along each axis.

Usage: python -m benchmarks.limits.growth DIRECTORY [AXIS ...]

A phase whose seconds grow more than tenfold is superlinear. So is a command whose memory does.
"""

import argparse
import contextlib
import math
import resource
import shutil
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.limits.monitored_job import MonitoredJob, print_record
from tests.support.jobs import write_job_file

BASE_SIZES = {"rows": 200_000, "tables": 10, "files": 4, "batch": 512, "steps": 24, "commits": 4}
# The sizes of each axis, and those of the others that differ from BASE_SIZES.
AXES = {
    "rows": ({"rows": 10**7, "batch": 4096}, {"rows": 10**8}),
    "tables": ({"tables": 600}, {"tables": 6000, "rows": 2_000_000}),
    "files": ({"files": 2000}, {"files": 20_000, "steps": 240}),
    "batch": ({"batch": 16384}, {"batch": 163_840}),
    "commits": ({"steps": 100, "commits": 100, "batch": 64}, {"steps": 1000, "commits": 1000}),
}


def write_job(job, rows, tables, files, batch, steps, commits):
    generator, row_count = np.random.default_rng(0), rows // tables
    (job.directory / "train").mkdir()
    for index in range(files):
        count = -(-batch * steps // files)
        ids = (row_count * generator.random((tables, count)) ** 2).astype(np.int32)
        columns = {f"table_{table}": ids[table] for table in range(tables)} | {"label": ids[0] % 2}
        path = job.directory / "train" / f"{index:06}.parquet"
        pq.write_table(pa.table(columns), path, row_group_size=8192)
    table = {"name": f"table_{{0..{tables - 1}}}", "num_embeddings": row_count, "embedding_dim": 8}
    document = {
        "data": {"train": "train", "eval_fraction": 0.05},
        "training": {"batch_size": batch},
        "model": {"hidden_sizes": [32]},
        "commit": {"interval_steps": steps // commits},
        "tables": [table],
    }
    write_job_file(job.job_path, document)


def measure_command(job, command):
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    job.finish_command(command)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu_seconds = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    return command.seconds, cpu_seconds, command.peak_bytes / 2**30


def measure_job(job):
    """Return the seconds of each phase, and the seconds, CPU seconds and GiB of each command."""
    command, model = job.start_train(4), job.output_directory
    results = {"train": measure_command(job, command)}
    start_time = job.read_events("training_started")[0]["time"]
    commits = job.read_events("step_committed")
    export_time = job.read_events("phase_started", phase="exporting")[0]["time"]
    results["launch"] = start_time - command.start_time
    results["step_ms"] = 1000 * command.get_summary()["step_seconds_p50"]
    results["steps_and_commits"] = commits[-1]["time"] - start_time
    results["final_export"] = job.read_events("job_finished")[0]["time"] - export_time
    shutil.rmtree(model)
    shutil.rmtree(job.state_directory / "host-3")
    results["resume"] = measure_command(job, job.start_train(3))
    results["restore"] = max(e["load_seconds"] for e in job.read_events("shards_restored")[-3:])
    shutil.rmtree(model)
    data, scores = job.directory / "train", job.directory / "scores.parquet"
    for arguments in (
        ("export", job.state_directory, "--output", model),
        ("evaluate", model, data),
        ("predict", model, data, "--output", scores),
    ):
        results[arguments[0]] = measure_command(job, job.start_command(*arguments))
    return {name: np.round(value, 2).tolist() for name, value in results.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("axes", nargs="*", default=list(AXES))
    options = parser.parse_args()
    for axis in options.axes:
        sizes = BASE_SIZES
        for changes in AXES[axis]:
            sizes = sizes | changes
            with contextlib.closing(MonitoredJob(options.directory / axis, math.inf)) as job:
                write_job(job, **sizes)
                print_record(axis=axis, sizes=sizes, **measure_job(job))
            shutil.rmtree(job.directory)


if __name__ == "__main__":
    main()
