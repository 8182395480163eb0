"""Compare the planner's predictions and choices with measured runs. Needs root.

Usage: python -m benchmarks.planner.accuracy DIRECTORY OPTIONS

    --suite accuracy   run each case that has no record, then report
    --match multihot   only the cases whose name matches this pattern
    --report-only      predict again from the stored plans

DIRECTORY holds the generated workloads and one record per case. The suite `choices` needs 8 cores,
`full_hosts` needs 32, and the others need 16:

    fit        the cases to which fit_cost_model.py fits the model's constants
    full_hosts further such cases, on one worker per core and some with commits
    accuracy   other models, clusters and plans
    choices    the standard workloads, each with the automatic plan and with forced alternatives
    balance    16 hosts under skew
    gains      each exchange choice by itself
"""

import argparse
import re
import sys
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.planner.runs import Case, Record, measure_case
from shardembed.planner.cost.estimate import compute_imbalance

RELOCATABLE_WORKLOADS = ("marketplace", "uniform", "mixed", "low_skew", "narrow", "tapered")
STANDARD_WORKLOADS = (*RELOCATABLE_WORKLOADS, "multihot", "long_bags")
FORCED_ROUND_COUNTS = (1, 2, 4, 8)
# The fastest of several noisy runs is biased, so a forced plan that wins by more is run again.
MAX_UNCONFIRMED_RATIO, REPEAT_COUNT = 1.025, 3


def force_plans(base: Case, *texts: str) -> list[Case]:
    """Return `base` with each text of settings that are joined by "+". "" is the automatic plan."""
    return [base._replace(settings=tuple(filter(None, text.split("+")))) for text in texts]


def list_fit_cases() -> list[Case]:
    return [
        *force_plans(Case("marketplace", "1gbit"), "relocation=true", "relocation=false"),
        *force_plans(Case("marketplace", "5gbit"), "", "relocation=true", "round_count=1"),
        *force_plans(Case("marketplace", "none"), "packing=true", "packing=false", "scheme=dedup"),
        *force_plans(Case("multihot", "5gbit"), "", "round_count=8", "sharding=column_wise"),
        *force_plans(Case("multihot", "none"), "round_count=1", "scheme=dedup"),
        *force_plans(Case("mixed", "5gbit"), "", "round_count=1"),
        Case("long_bags", "5gbit"),
        Case("multihot", "1gbit"),
        Case("multihot", "5gbit", model_name="mlp"),
        Case("marketplace", "none", host_count=1),
        Case("multihot", "none", host_count=1, worker_count=2),
        Case("marketplace", "2gbit", host_count=8, worker_count=2),
        Case("multihot", "5gbit", batch_size=1024),
        Case("marketplace", "5gbit", host_count=2, worker_count=6, batch_size=16384),
        Case("multihot", "2gbit", host_count=16, worker_count=1, batch_size=8192),
        Case("low_skew", "5gbit", model_name="mlp"),
    ]


def list_full_host_cases() -> list[Case]:
    full = Case("uniform", "none", worker_count=8, batch_size=8192)
    workloads = ("marketplace", "multihot", "long_bags", "tapered", "narrow")
    return [
        *force_plans(full, "", "relocation=true", "packing=false+round_count=1"),
        full._replace(workload="marketplace"),
        full._replace(workload="marketplace", bandwidth="10gbit"),
        full._replace(workload="multihot"),
        full._replace(host_count=8, worker_count=4),
        Case("marketplace", "none", host_count=1, worker_count=16),
        Case("marketplace", "none", host_count=2, worker_count=2, batch_size=1024),
        Case("multihot", "none", host_count=1, worker_count=2),
        *(Case(workload, "5gbit") for workload in workloads),
        Case("mixed", "5gbit", ("round_count=1",)),
        Case("low_skew", "5gbit", ("relocation=false",)),
        Case("multihot", "1gbit"),
        Case("multihot", "5gbit", model_name="mlp"),
        full._replace(has_commits=True),
        *(Case(workload, "5gbit", has_commits=True) for workload in workloads[:2]),
    ]


def list_accuracy_cases() -> list[Case]:
    return [
        Case("marketplace", "3gbit", ("hot_rows=64",), row_count=16_000_000),
        Case("marketplace", "10gbit", ("route=direct",), host_count=2, worker_count=8),
        Case("marketplace", "5gbit", model_name="mlp"),
        Case("multihot", "5gbit", model_name="dlrm"),
        Case("multihot", "2gbit", host_count=3, batch_size=16384),
        Case("low_skew", "2gbit", host_count=8, worker_count=2),
        Case("low_skew", "5gbit", ("sharding=row_wise",)),
        Case("mixed", "none", host_count=1),
    ]


def list_choice_cases() -> list[Case]:
    return [
        Case(workload, bandwidth, worker_count=2)
        for bandwidth in ("5gbit", "1gbit")
        for workload in STANDARD_WORKLOADS
    ]


def list_alternatives(case: Case, record: Record) -> list[Case]:
    """Return cases that each reverse one close decision of the automatic plan in `record`."""
    plan = record.plan
    texts = [f"round_count={count}" for count in FORCED_ROUND_COUNTS if count != plan.round_count]
    if case.bandwidth == "1gbit":
        texts.append("sharding=table_wise")
    else:
        texts.append(f"packing={not plan.is_packed}".lower())
    if case.workload in RELOCATABLE_WORKLOADS:
        texts.append(f"relocation={not plan.relocation_pool_row_count}".lower())
    return force_plans(case, *texts)


def list_balance_cases() -> list[Case]:
    return [
        Case(workload, bandwidth, (), 16, 1, row_count=16_000_000, batch_size=8192)
        for workload in ("marketplace", "sorted", "dominated")
        for bandwidth in ("1gbit", "5gbit")
    ]


def list_gain_cases() -> list[Case]:
    stationary = ("", "scheme=dedup", "scheme=pooled", "route=direct", "hot_rows=64")
    shardings = ("sharding=table_wise", "sharding=column_wise", "sharding=row_wise")
    return [
        *force_plans(
            Case("marketplace", "1gbit", row_count=16_000_000),
            *(f"relocation=false+{text}" for text in stationary),
        ),
        *force_plans(Case("long_bags", "1gbit", host_count=16, worker_count=1), "", *shardings),
        *force_plans(
            Case("multihot", "1gbit", host_count=16, worker_count=1),
            *(f"sharding=row_wise+scheme=pooled+hot_rows={count}" for count in (0, 64)),
        ),
    ]


SUITES = {
    "fit": list_fit_cases,
    "full_hosts": list_full_host_cases,
    "accuracy": list_accuracy_cases,
    "choices": list_choice_cases,
    "balance": list_balance_cases,
    "gains": list_gain_cases,
}


def collect_records(directory: Path, cases: list[Case], runs_cases: bool) -> dict[Case, Record]:
    (directory / "records").mkdir(parents=True, exist_ok=True)
    records = {}
    for case in cases:
        path = directory / "records" / re.sub("[ /]", "_", f"{case.name}.msgpack")
        if runs_cases and not path.exists():
            print(f"Running {case.name}", file=sys.stderr)
            path.write_bytes(msgspec.msgpack.encode(measure_case(directory, case)))
        if path.exists():
            records[case] = msgspec.msgpack.decode(path.read_bytes(), type=Record)
    return records


def collect_choices(directory: Path, case: Case, runs_cases: bool) -> dict[Case, Record]:
    """Return the automatic plan, its alternatives, and repeats of it and of a clear winner."""
    if not (records := collect_records(directory, [case], runs_cases)):
        return records
    records |= collect_records(directory, list_alternatives(case, records[case]), runs_cases)
    times = {each: record.median_step_seconds for each, record in records.items()}
    best = min(times, key=times.__getitem__)
    if times[case] > MAX_UNCONFIRMED_RATIO * times[best]:
        indices = range(1, REPEAT_COUNT + 1)
        repeats = [each._replace(repeat_index=index) for index in indices for each in (case, best)]
        records |= collect_records(directory, repeats, runs_cases)
    return records


def format_comparison(measured: float, predicted: float, unit: float, digit_count: int) -> str:
    """The hosts' traffic on the loopback interface is not measured."""
    error = predicted / measured - 1 if measured > unit / 100 else None
    return "" if error is None else f"{measured / unit:.{digit_count}f} ({error:+.1%})"


def format_row(case: Case, record: Record) -> str:
    """Return a row of Markdown with the measurements, and the error of each prediction."""
    estimate, plan = record.predict(), record.plan
    measured_bytes = sum(record.sent_bytes) / estimate.batch_size
    choices = [f"{plan.round_count}", "packed" * plan.is_packed]
    cells = [
        case.name,
        " ".join(filter(None, [*choices, "relocated" * bool(plan.relocation_pool_row_count)])),
        format_comparison(measured_bytes, estimate.exchange_bytes_per_sample, 1e3, 1),
        format_comparison(*record.compare_step_seconds(estimate), 1e-3, 1),
        format_comparison(max(record.peak_memory_bytes), estimate.max_host_memory_bytes, 2**30, 2),
        f"{compute_imbalance(np.array(record.sent_bytes)):.3f}",
        f"{record.count_imbalances['total_imbalance']:.3f}",
    ]
    return f"| {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("--suite", choices=SUITES, default="accuracy")
    parser.add_argument("--match", default="", help="a regular expression for the names of cases")
    parser.add_argument("--report-only", action="store_true", help="run no case")
    arguments = parser.parse_args()
    cases = [case for case in SUITES[arguments.suite]() if re.search(arguments.match, case.name)]
    directory, runs_cases, records = arguments.directory.absolute(), not arguments.report_only, {}
    for case in cases:
        if arguments.suite == "choices":
            records |= collect_choices(directory, case, runs_cases)
        else:
            records |= collect_records(directory, [case], runs_cases)
    columns = "Case", "Rounds", "kB per sample", "Step, ms", "GiB", "Bytes", "Rows"
    print(f"| {' | '.join(columns)} |\n{'|---' * len(columns)}|")
    print("\n".join(format_row(case, record) for case, record in records.items()))


if __name__ == "__main__":
    main()
