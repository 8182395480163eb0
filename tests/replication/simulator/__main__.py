"""Runs a range of seeds, or prints the trace of one schedule. See docs/fault-testing.md."""

import argparse
import functools
import gc
import multiprocessing
import re
import sys
import time
from collections import Counter

from tests.replication.simulator.schedules import (
    Fault,
    Schedule,
    generate_adoption_schedule,
    generate_extended_schedule,
    generate_membership_schedule,
    generate_schedule,
    generate_slow_notice,
)
from tests.replication.simulator.simulation import describe_failure, run_schedule

BATCH_SIZE = 100
MAX_DESCRIBED_COUNT = 4  # Per violated promise.
HEAD_PATTERN = r"CommitHead\(.*?sequence=(\d+), generation=(\d+), step=(\d+).*?settings_hash=''\)"


def run_seed(generate, seed):
    return seed, run_schedule(generate(seed))


def run_seeds(generate, seeds, process_count, timeout):
    """Return the number of failures."""
    outcomes, event_count, failure_count, seconds = Counter(), 0, 0, 0.0
    start_time = time.monotonic()
    gc.freeze()  # Each collection would traverse all imported modules.
    gc.set_threshold(50_000)
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        for seed, result in pool.imap(functools.partial(run_seed, generate), seeds, BATCH_SIZE):
            outcomes[result.outcome] += 1
            event_count, seconds = event_count + result.event_count, seconds + result.seconds
            if message := result.error_message:
                failure_count += 1
                if outcomes[result.outcome] <= MAX_DESCRIBED_COUNT:
                    message = describe_failure(generate(seed))
                print(f"Seed {seed}: {message}", flush=True)
            if time.monotonic() - start_time > timeout:
                break
    print(
        f"{outcomes.total()} schedules, {event_count} events, {seconds / 3600:.0f} simulated hours "
        f"in {time.monotonic() - start_time:.0f} s: {dict(outcomes.most_common())}"
    )
    return failure_count


def print_trace(generate, text):
    schedule, trace = eval(text, {"Schedule": Schedule, "Fault": Fault}), []
    result = run_schedule(generate(schedule) if type(schedule) is int else schedule, trace)
    for seconds, entry in trace:
        print(f"{seconds:8.3f}", re.sub(HEAD_PATTERN, r"<c\1-g\2 step \3>", str(entry)))
    print(result.error_message or result.outcome)
    return result.error_message


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=10_000)
    parser.add_argument("--processes", type=int)
    parser.add_argument("--timeout", type=float, default=float("inf"), help="in seconds")
    parser.add_argument("--replay", help="a seed, or a printed Schedule(...)")
    parser.add_argument("--slow-notices", action="store_true", help="revoke hosts with slow links")
    parser.add_argument("--extended", action="store_true", help="add URLs, snapshots, partitions")
    parser.add_argument("--membership", action="store_true", help="add adoption, racks, groups")
    parser.add_argument("--adoption", action="store_true", help="only faults of adoptions")
    options = parser.parse_args()
    generate = generate_slow_notice if options.slow_notices else generate_schedule
    generate = generate_extended_schedule if options.extended else generate
    generate = generate_membership_schedule if options.membership else generate
    generate = generate_adoption_schedule if options.adoption else generate
    if options.replay:
        return bool(print_trace(generate, options.replay))
    seeds = range(options.first_seed, options.first_seed + options.count)
    return bool(run_seeds(generate, seeds, options.processes, options.timeout))


if __name__ == "__main__":
    sys.exit(main())
