"""Print the CPU time and the sizes of the input statistics of a workload as JSON.

python -m benchmarks.throughput.input_statistics_cost WORKLOAD_DIRECTORY [section.key=value ...]
"""

import argparse
import json
import time
from pathlib import Path

import msgspec

from shardembed.config.loader import load_job
from shardembed.data.listing import list_dataset
from shardembed.data.loading.sample_loader import SampleLoader
from shardembed.data.statistics.collector import CountCollector
from shardembed.data.statistics.counts import add_host_counts, create_statistics


def measure_milliseconds(function, *arguments):
    """Return the CPU time of all threads, and the result."""
    start_time = time.process_time()
    result = function(*arguments)
    return round(1000 * (time.process_time() - start_time), 2), result


def record_durations(owner, method_name, durations):
    method = getattr(owner, method_name)

    def call_method(*arguments):
        start_time = time.thread_time()
        method(*arguments)
        durations.append(time.thread_time() - start_time)

    setattr(owner, method_name, call_method)


def read_steps(job, listing, collector):
    loader = SampleLoader(job, listing, "train", 0, 1, 0, collector=collector)
    for step in range(loader.schedule.step_count):
        loader.read_messages(step)
    loader.close()
    return loader.schedule.step_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("overrides", nargs="*")
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    job = load_job(options.directory / "job.toml", ["training.epochs=1", *options.overrides])
    listing = list_dataset(job, "train")
    step_count = read_steps(job, listing, CountCollector(job))  # Loads the kernels.
    report, durations = {"input_ms_per_step": [], "statistics_ms_per_step": []}, []
    record_durations(SampleLoader, "count_run", durations)
    record_durations(CountCollector, "add_step", durations)
    for _ in range(options.repeats):
        durations.clear()
        collector = CountCollector(job)
        milliseconds, _ = measure_milliseconds(read_steps, job, listing, collector)
        report["input_ms_per_step"].append(round(milliseconds / step_count, 2))
        report["statistics_ms_per_step"].append(round(1000 * sum(durations) / step_count, 2))
    report["snapshot_ms"], parts = measure_milliseconds(collector.begin_commit, range(step_count))
    report["first_part_bytes"] = len(parts[0].content)
    initial = create_statistics(job, listing.sample_count)
    # All hosts together send one sample subset.
    other = msgspec.structs.replace(parts[0], sample_subset=b"")
    for host_count in (1000, 64, 1):
        report[f"merge_{host_count}_hosts_ms"], statistics = measure_milliseconds(
            add_host_counts, job, initial, 0, [*parts, *[other] * (host_count - 1)]
        )
    report["manifest_bytes"] = len(msgspec.msgpack.encode(statistics))
    print(json.dumps(report))


if __name__ == "__main__":
    main()
