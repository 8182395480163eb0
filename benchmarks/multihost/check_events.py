"""Check the event logs of a job that ran anywhere against the promises and the reference.

Example: python -m benchmarks.multihost.check_events job.toml logs
`logs` has one directory per host, each with that host's events.jsonl. The hosts' clocks must agree.
"""

import json
from pathlib import Path

import typer

from tests.fault_injection.record import Record, check_record
from tests.fault_injection.workload import compute_reference


def check_events(job_path: Path, directory: Path):
    record = Record(directory)
    steps = {event["step"] for event in record.list_events("step_committed")}
    if not steps:
        raise typer.BadParameter(f"{directory}/*/events.jsonl has no step_committed event")
    violations = check_record(record, compute_reference(job_path, steps))
    result = {
        "commit_count": len(steps),
        "last_step": max(steps),
        "generation_count": len(record.list_generations()),
        "violations": violations,
    }
    print(json.dumps(result))
    raise typer.Exit(1 if violations else 0)


if __name__ == "__main__":
    typer.run(check_events)
