"""Runs many agents without workers under a schedule of faults. See docs/fault-testing.md."""

import argparse
import collections
import contextlib
import itertools
import json
import os
import random
import sys
import time
from pathlib import Path

from shardembed.cluster.common.settings import AGENT_ENVIRONMENT

os.environ.update(AGENT_ENVIRONMENT)  # Before the import of NumPy.

from tests.simulation.cluster import SimulatedCluster
from tests.simulation.faults import FAULTS, RANDOM_FAULT_NAMES
from tests.support.etcd import start_etcd


def parse_options():
    parser = argparse.ArgumentParser(prog="python -m tests.simulation", description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory, best on a tmpfs")
    parser.add_argument("--agents", type=int, default=1000)
    parser.add_argument("--coordinator-hosts", type=int)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument(
        "--faults",
        nargs="+",
        default=["random"] * 6,
        help=f"each is 'random', or names joined by '+': {', '.join(FAULTS)}",
    )
    parser.add_argument("--step-seconds", type=float, default=1.0)
    parser.add_argument("--commit-seconds", type=float, default=15.0)
    parser.add_argument("--host-timeout", type=float, default=4.0)
    parser.add_argument("--timeout", type=float, default=300.0, help="for a commit after a fault")
    return parser.parse_args()


def observe_recovery(cluster, name, start_time, timeout):
    """Describe the time until the commit of a step that began after the fault."""
    cluster.read_logs()
    fault_end_time = time.time()
    earlier_steps = [step for step in cluster.steps if step["time"] < start_time][-1:]

    def find_commit():
        later_steps = [step["step"] for step in cluster.steps if step["time"] > fault_end_time]
        commits = cluster.list_events("step_committed", fault_end_time)
        return next((e for e in commits if later_steps[1:] and e["step"] >= later_steps[1]), None)

    has_resumed = cluster.wait_until(find_commit, timeout)
    steps = earlier_steps + [step for step in cluster.steps if step["time"] >= start_time]
    times = (
        [step["time"] for step in steps]
        if earlier_steps
        else [start_time, steps and steps[0]["time"]]
    )
    times = [each or time.time() for each in times] + ([] if has_resumed else [time.time()])
    thread_count, cluster.max_thread_count = cluster.max_thread_count, 0
    return {
        "fault": name,
        "has_resumed": has_resumed,
        "pause_seconds": round(max(b - a for a, b in itertools.pairwise(times)), 1),
        "commit_seconds": round(find_commit()["time"] - start_time, 1) if has_resumed else None,
        "replayed_step_count": sum(
            max(0, a["step"] + 1 - b["step"]) for a, b in itertools.pairwise(steps)
        ),
        "new_generation_count": steps[-1]["generation"] - steps[0]["generation"] if steps else 0,
        "host_count": steps[-1]["host_count"] if steps else 0,
        "elected": [e["agent"] for e in cluster.list_events("coordinator_elected", start_time)],
        "max_thread_count": thread_count,
        "pause_reasons": [
            reason
            for reason, _ in collections.Counter(
                event["reason"][:100]
                for event in cluster.list_events("training_paused", start_time)
            ).most_common(4)
        ],
    }


def list_violations(cluster):
    """P1: each commit is a whole step, and none is undone. P5: no step runs on other rows."""
    violations = [record["violation"] for record in cluster.violations]
    commits = cluster.list_events("step_committed")
    for step, digest in {(event["step"], event["model_digest"]) for event in commits}:
        if digest != cluster.compute_digest(step):
            violations.append(f"the commit of step {step} has the digest {digest}")
    reported_step = 0
    for event in sorted(commits + cluster.list_events("training_started"), key=lambda e: e["time"]):
        if event["event"] == "step_committed":
            reported_step = max(reported_step, event["step"])
        elif event["host_index"] == 0 and event["step"] < reported_step:
            violations.append(f"step {reported_step} was committed before the event {event}")
    return violations


def run_schedule(cluster, options):
    """Yield one report for the launch and one for each fault."""
    generator = random.Random(options.seed)
    for index in range(options.agents):
        cluster.start_agent(index)
    yield observe_recovery(cluster, "launch", time.time(), options.timeout)
    for name in options.faults:
        name = generator.choice(RANDOM_FAULT_NAMES) if name == "random" else name
        cluster.wait_until(lambda: False, generator.uniform(0, options.commit_seconds))
        start_time = time.time()
        for part in name.split("+"):
            FAULTS[part](cluster, generator)
        yield observe_recovery(cluster, name, start_time, options.timeout)


def main():
    options = parse_options()
    with (
        start_etcd(options.directory / "etcd") as etcd,
        contextlib.closing(SimulatedCluster(options.directory, etcd.urls, options)) as cluster,
    ):
        violations = []
        for report in run_schedule(cluster, options):
            print(json.dumps(report), flush=True)
            if not report["has_resumed"]:
                violations.append(f"no commit within {options.timeout:g} s of {report['fault']}")
                break
        violations += list_violations(cluster)
    sys.exit("\n".join(violations[:10]) or None)


main()
