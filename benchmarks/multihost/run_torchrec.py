"""Run one machine's ranks of the TorchRec baseline. Host 0 prints the result as JSON.

Run the same command on every machine, with its own --host-index:
    python -m benchmarks.multihost.run_torchrec job.toml --rendezvous host0:7800 \\
        --hosts 16 --host-index 3 --workers 4
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

from benchmarks.throughput.training_runs import build_rank_environment, parse_baseline_options
from benchmarks.torchrec_baseline.inputs import write_inputs
from shardembed.config.loader import load_job


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_option = parser.add_argument
    add_option("job")
    add_option("--rendezvous", required=True, help="HOST:PORT on host 0")
    add_option("--hosts", type=int, required=True)
    add_option("--host-index", type=int, required=True)
    add_option("--workers", type=int, required=True, help="ranks per host")
    add_option("--interface", default="eth0", help="the interface that reaches the other hosts")
    add_option("--torchrec-python", default=sys.executable)
    add_option("--baseline", type=parse_baseline_options, default="", help="as for compare.py")
    add_option("--set", action="append", default=[], help="section.key=value")
    arguments = parser.parse_args()
    job, options = load_job(arguments.job, arguments.set), arguments.baseline
    environment = build_rank_environment(arguments.interface, arguments.workers)
    script = Path(__file__).parents[1] / "torchrec_baseline" / "rank.py"
    first_rank = arguments.host_index * arguments.workers
    with tempfile.TemporaryDirectory() as directory:
        write_inputs(Path(directory), job, arguments.hosts, arguments.workers, options)
        command = [arguments.torchrec_python, script, directory]
        processes = [
            subprocess.Popen(
                [*command, str(rank), f"tcp://{arguments.rendezvous}"], env=environment
            )
            for rank in range(first_rank, first_rank + arguments.workers)
        ]
        if any(statuses := [process.wait() for process in processes]):
            sys.exit(f"The exit statuses of the ranks are {statuses}.")
        if arguments.host_index == 0:
            durations = np.diff(
                json.loads(Path(directory, "result.json").read_text())["step_times"]
            )
            result = {f"step_seconds_p{q}": np.percentile(durations, q) for q in (50, 99)}
            rate = job.training.batch_size / durations.mean()
            print(json.dumps({"samples_per_second": rate, **result, **vars(options)}))


if __name__ == "__main__":
    main()
