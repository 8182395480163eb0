"""Runs jobs whose files and messages exceed 2 or 4 GiB, and compares them with the reference.

Usage: python -m benchmarks.limits.large_buffers DIRECTORY CASE
"""

import argparse
import contextlib
import math
import shutil
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xxhash

from benchmarks.limits.monitored_job import MonitoredJob, print_record
from shardembed.errors import ShardembedError
from shardembed.transport.rpc import RpcClient
from tests.support.jobs import write_job_file
from tests.support.mesh import JOB_ID, TOKEN, start_servers

MODEL = {"name": "mlp", "hidden_sizes": [4]}


def write_job(job, columns, **document):
    table = pa.table(columns)
    table = table.append_column("label", [np.random.default_rng(0).integers(0, 2, len(table))])
    pq.write_table(table, job.directory / "train.parquet", row_group_size=4096)
    data = {"train": "train.parquet"} | document.pop("data", {})
    write_job_file(job.job_path, {"data": data, "model": MODEL} | document)


def start_train(job, host_count, *options):
    arguments = ("--state-dir", job.state_directory, "--hosts", host_count, *options)
    return job.start_command("train", job.job_path, *arguments)


def check_digest(job, command):
    summary = job.finish_command(command).get_summary()
    expected = job.run_command("reference", job.job_path).get_summary()
    print_record(**{key: summary[key] for key in ("model_digest", "recovery_count")})
    assert summary["model_digest"] == expected["model_digest"]
    return summary


def write_wide_row_job(job, epoch_count, **commit):
    """Each epoch of 25 steps updates all rows, which one host stores in 4.4 GB."""
    row_count, bag_length = 409_600, 16
    bags = np.random.default_rng(0).permutation(row_count).reshape(-1, bag_length)
    table = {"name": "item", "num_embeddings": row_count, "embedding_dim": 1024}
    write_job(
        job,
        {"item": bags.tolist()},
        training={"batch_size": 1024, "epochs": epoch_count},
        optimizer={"sparse": {"name": "adam"}},
        commit={"interval_steps": 10**6} | commit,
        tables=[table | {"sharding": "table_wise", "scheme": "pooled", "hot_rows": 0}],
    )


def run_stripes(job):
    """Restore a file from one data stripe and the parity, each above 2 GiB."""
    write_wide_row_job(job, 2, local_snapshot_seconds=0)
    job.finish_command(start_train(job, 4, "--set", "training.max_steps=25"))
    paths = [
        path for path in job.state_directory.glob("*/commits/*") if path.stat().st_size > 2**31
    ]
    print_record(**{path.suffix: path.stat().st_size for path in paths})
    assert len(paths) == 4
    job.run_command("verify", job.state_directory)
    for path in paths:
        if path.suffix in (".full", ".1of2"):
            shutil.rmtree(path.parents[1])
    check_digest(job, start_train(job, 4))
    job.run_command("verify", job.state_directory)


def run_snapshot(job):
    """Kill all hosts after a local snapshot above 4 GiB."""
    write_wide_row_job(job, 10, local_snapshot_seconds=10)
    command = start_train(job, 1)
    event = job.wait_for_event("local_snapshot_ended", lambda event: event["byte_count"] > 2**32)
    command.kill()
    check_digest(job, start_train(job, 1))
    restored = job.read_events("shards_restored")[-1]
    print_record(snapshot_bytes=event["byte_count"], is_loaded=restored["is_local_snapshot"])


def run_vectors(job):
    """One message has 4.25 GiB of replies, and one of gradients."""
    names, batch_size = [f"feature_{index}" for index in range(17)], 32768
    ids = np.random.default_rng(0).integers(0, 2000, (len(names), 2 * batch_size))
    table = {"name": "item", "num_embeddings": 2000, "embedding_dim": 4096, "feature_names": names}
    plan = {"sharding": "table_wise", "scheme": "pooled", "hot_rows": 0, "packing": False}
    write_job(
        job,
        dict(zip(names, ids, strict=True)),
        training={"batch_size": batch_size},
        plan=plan | {"round_count": 1},
        tables=[table],
    )
    summary = check_digest(job, start_train(job, 2))
    print_record(step_bytes=summary["exchange_bytes_per_sample"] * batch_size)


def run_samples(job):
    """The samples of one host and step exceed the limit of 2 GiB."""
    batch_size, width = 65536, 8200
    vectors = pa.FixedSizeListArray.from_arrays(np.ones(batch_size * width, np.int8), width)
    write_job(
        job,
        {"item": np.zeros(batch_size, np.int8), "vector": vectors},
        data={"dense_features": ["vector"]},
        training={"batch_size": batch_size},
        tables=[{"name": "item", "num_embeddings": 1, "embedding_dim": 8}],
    )
    print(job.finish_command(start_train(job, 1), expected_status=2).stderr)


def run_calls(_):
    """A call may have 4 GiB."""
    with start_servers(1) as (server,), contextlib.closing(RpcClient(JOB_ID, TOKEN)) as client:
        server.register_method("hash", lambda _, data: (xxhash.xxh3_64_digest(data), b""))
        payload = np.arange(2**29 + 1).view(np.uint8)
        for byte_count in (2**31 + 1, 2**32, 2**32 + 1):
            try:
                checksum, _ = client.call(server.address, "hash", b"", payload[:byte_count], 300)
                assert checksum == xxhash.xxh3_64_digest(payload[:byte_count])
                print_record(byte_count=byte_count, checksum=checksum.hex())
            except ShardembedError as error:
                print_record(byte_count=byte_count, error=str(error))


CASES = {
    "stripes": run_stripes,
    "snapshot": run_snapshot,
    "vectors": run_vectors,
    "samples": run_samples,
    "calls": run_calls,
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--max-memory-gib", type=float, default=math.inf)
    options = parser.parse_args()
    with contextlib.closing(MonitoredJob(options.directory, options.max_memory_gib)) as job:
        CASES[options.case](job)


if __name__ == "__main__":
    main()
