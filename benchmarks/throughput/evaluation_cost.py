"""Time the evaluations of a running job, and print their cost relative to 1,000 steps as JSON.

python -m benchmarks.throughput.evaluation_cost WORKLOAD_DIRECTORY --hosts 4 [train options]
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path

import pyarrow.dataset
import pyarrow.parquet as pq

from shardembed.telemetry.events import EventLog


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--samples", type=int, default=100_000)
    parser.add_argument("--interval-steps", type=int, default=1000)
    parser.add_argument("--evaluations", type=int, default=3)
    options, train_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        samples = pyarrow.dataset.dataset(options.directory / "train").head(options.samples)
        pq.write_table(samples, f"{directory}/eval.parquet", row_group_size=8192)
        command = [
            *(sys.executable, "-m", "shardembed", "train", options.directory / "job.toml"),
            f"--state-dir={directory}",
            f"--set=data.eval={directory}/eval.parquet",
            f"--set=evaluation.interval_steps={options.interval_steps}",
            f"--set=training.max_steps={options.interval_steps * options.evaluations}",
            "--set=training.epochs=1000",
        ]
        summary = json.loads(subprocess.check_output([*command, *train_options]).splitlines()[-1])
        events = list(EventLog(Path(directory, "host-0")).read_evaluations())
    step_seconds = summary["step_seconds_p50"]
    seconds = [round(event.seconds, 3) for event in events]
    percents = [round(100 * each / (1000 * step_seconds), 2) for each in seconds]
    print(json.dumps({"step_seconds": step_seconds, "seconds": seconds, "percents": percents}))


if __name__ == "__main__":
    main()
