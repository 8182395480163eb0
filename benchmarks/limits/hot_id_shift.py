"""Shifts the hot IDs of a running job, and injects a fault around the resulting change of plan.

Usage: python -m benchmarks.limits.hot_id_shift DIRECTORY [--fault NAME] [--flat]

Needs root. Every commit must have the reference's digest.
"""

import argparse
import contextlib
import math
import os
import signal
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.limits.monitored_job import MonitoredJob, print_record
from tests.support.jobs import write_job_file

BATCH_SIZE, BAG_LENGTH, ROW_COUNT, HOT_ROW_COUNT, HOT_FRACTION = 1024, 12, 50_000, 32, 0.98
# The steps of each file, and whether it has the shifted IDs. The last only biases the first plan.
PHASES = ((100, False), (1500, True), (2400, False))
FAULTS = ("none", "member", "coordinator", "worker", "restoring_member", "started_member")


def write_job(job, is_flat):
    generator = np.random.default_rng(0)
    hot_ids = generator.choice(ROW_COUNT, (2, HOT_ROW_COUNT), replace=False)
    for index, (step_count, is_shifted) in enumerate(PHASES):
        count = step_count * BATCH_SIZE * BAG_LENGTH
        is_hot = generator.random(count) < HOT_FRACTION * (not (is_flat and is_shifted))
        ids = generator.integers(0, ROW_COUNT, count, np.int32)
        ids[is_hot] = generator.choice(hot_ids[int(is_shifted)], is_hot.sum())
        bags = pa.FixedSizeListArray.from_arrays(ids, BAG_LENGTH).cast(pa.list_(pa.int32()))
        table = pa.table({"item": bags, "label": ids[::BAG_LENGTH] % 2})
        pq.write_table(table, job.directory / f"train-{index}.parquet", row_group_size=8192)
    forced = {"sharding": "row_wise", "scheme": "pooled", "hot_rows": HOT_ROW_COUNT}
    document = {
        "data": {"train": "train-*.parquet"},
        "training": {"batch_size": BATCH_SIZE, "max_steps": PHASES[0][0] + PHASES[1][0] + 100},
        "model": {"name": "mlp", "hidden_sizes": [8]},
        "commit": {"interval_seconds": 25},
        "plan": {} if is_flat else forced,
        "tables": [{"name": "item", "num_embeddings": ROW_COUNT, "embedding_dim": 128}],
    }
    write_job_file(job.job_path, document)


def inject_fault(job, fault):
    """Call this when a review has decided on a change."""
    coordinator = job.get_coordinator_name()
    member = min({"host-0", "host-1"} - {coordinator})
    pid = job.get_agent_pid(coordinator if fault == "coordinator" else member)
    if fault == "restoring_member":
        job.faults.mark_fired("change")
    elif fault == "worker":
        descendants = psutil.Process(pid).children(recursive=True)
        next(each for each in descendants if each.ppid() != pid).kill()
    elif fault != "none":
        if fault == "started_member":
            generation = job.read_events("training_started")[-1]["generation"]
            job.wait_for_event("training_started", lambda event: event["generation"] > generation)
        os.kill(pid, signal.SIGKILL)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--fault", choices=FAULTS, default="none")
    parser.add_argument("--flat", action="store_true", help="no ID is hot, and no choice is forced")
    options = parser.parse_args()
    with contextlib.closing(MonitoredJob(options.directory, math.inf)) as job:
        write_job(job, options.flat)
        job.faults.add_rule("kill", "restore.prepared", "kill", after_rule="change")
        command = job.start_train(4, "--link-bandwidth", "20mbit")
        job.wait_for_event("plan_reviewed", is_changed=True)
        inject_fault(job, options.fault)
        job.finish_command(command)
        summary = job.check_result(command)
        print_record(
            changed_steps=[e["step"] for e in job.read_events("plan_reviewed", is_changed=True)],
            commit_count=len({event["step"] for event in job.read_events("step_committed")}),
            **{key: summary[key] for key in ("model_digest", "recovery_count")},
        )


if __name__ == "__main__":
    main()
