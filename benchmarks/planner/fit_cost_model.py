"""Fit the cost model's constants to the records of `accuracy.py DIRECTORY --suite fit`.

    python -m benchmarks.planner.fit_cost_model DIRECTORY...

Prints new defaults for `ModelConstants`. Run it after a change to the speed of the step pipeline.
"""

import argparse
from pathlib import Path

import numpy as np
from msgspec.structs import asdict, replace

from benchmarks.planner.accuracy import collect_records, list_fit_cases
from benchmarks.planner.runs import Record
from shardembed.planner.cluster import ModelConstants
from shardembed.planner.cost.estimate import CostModel
from shardembed.planner.cost.loads import compute_shard_loads
from shardembed.planner.exchange_settings import build_cost_model

FITTED_SUFFIXES = ("_factor", "_operations", "_exponent")
# The spans of the trace that the fields of PhaseWork and the indexing time predict.
ENCODE_SPANS = ("encode_vectors", "install_rows")
MODEL_SPANS = ("train_micro_batch",)
UPDATE_SPANS = ("update_rows", "write_block_squares", "clear_dense_sums")
INDEX_SPANS = ("build_index", "build_owner_index", "read_messages", "_assemble_batch")
RELOCATION_SPANS = ("plan_step", "list_queries", "read_locations")
# Of the logarithmic errors of the parts of a step, and of the distance from the current constants.
PART_WEIGHT = 0.3
PRIOR_WEIGHT = 0.04
ITERATION_COUNT = 8
MAX_LOG_STEP = 0.7
DIFFERENCE_STEP = 0.02


def change_constants(model: CostModel, constants: ModelConstants) -> CostModel:
    """Keep the cached properties of the demand, none of which depends on the constants."""
    profile = object.__new__(type(model.profile))
    vars(profile).update(
        vars(model.profile), cluster=replace(model.profile.cluster, constants=constants)
    )
    loads = compute_shard_loads(profile, model.shapes, model.plan.is_packed)
    return CostModel(profile, model.plan, model.shard_hosts, model.shapes, loads)


def compute_errors(record: Record, model: CostModel) -> list[float]:
    """Return the weighted logarithmic errors of the step time and of the CPU time of its parts."""
    work, round_count = model.phase_work, model.plan.round_count

    def get_span_seconds(*names: str) -> float:
        return float(np.mean([sum(s.get(name, 0) for name in names) for s in record.span_seconds]))

    # A task's span includes the time for which the agent preempts it.
    cpu_fraction = np.mean(record.worker_cpu_seconds) / get_span_seconds(
        *ENCODE_SPANS, *MODEL_SPANS, *UPDATE_SPANS
    )
    parts = [
        (work.model, cpu_fraction * get_span_seconds(*MODEL_SPANS)),
        (
            work.encode + work.update + work.dense_update,
            cpu_fraction * get_span_seconds(*ENCODE_SPANS, *UPDATE_SPANS),
        ),
        (work.encode + work.dense_update / 2, cpu_fraction * get_span_seconds(*ENCODE_SPANS)),
        (model.index_seconds, get_span_seconds(*INDEX_SPANS, *RELOCATION_SPANS)),
        (model.compute_agent_seconds(round_count), np.mean(record.agent_cpu_seconds)),
    ]
    step_seconds = model.compute_step_time(round_count).total_seconds
    return [
        np.log(step_seconds / np.median(record.step_seconds)),
        *(
            PART_WEIGHT * np.log((predicted.mean() + 1e-3) / (measured + 1e-3))
            for predicted, measured in parts
        ),
    ]


def fit_constants(records: list[Record]) -> ModelConstants:
    """Minimize the squared errors over the logarithms of the constants, by Gauss-Newton steps."""
    models = [build_cost_model(record.build_access_profile(), record.plan) for record in records]
    defaults = asdict(ModelConstants())
    names = [name for name in defaults if name.endswith(FITTED_SUFFIXES)]

    def build_constants(changes: np.ndarray) -> ModelConstants:
        factors = zip(names, np.exp(changes).tolist(), strict=True)
        return ModelConstants(**{name: defaults[name] * factor for name, factor in factors})

    def compute_residuals(changes: np.ndarray) -> np.ndarray:
        constants = build_constants(changes)
        errors = [
            compute_errors(record, change_constants(model, constants))
            for record, model in zip(records, models, strict=True)
        ]
        return np.append(errors, PRIOR_WEIGHT * changes)

    changes = np.zeros(len(names))
    for _ in range(ITERATION_COUNT):
        residuals = compute_residuals(changes)
        shifted = [
            compute_residuals(changes + each) for each in DIFFERENCE_STEP * np.eye(len(names))
        ]
        jacobian = (np.array(shifted) - residuals).T / DIFFERENCE_STEP
        step = np.linalg.lstsq(jacobian, residuals)[0]
        changes -= step / max(1, np.abs(step).max() / MAX_LOG_STEP)
    return build_constants(changes)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directories", type=Path, nargs="+")
    records = [
        item
        for directory in parser.parse_args().directories
        for item in collect_records(directory, list_fit_cases(), runs_cases=False).items()
    ]
    constants = fit_constants([record for _, record in records])
    for case, record in records:
        estimate = record.predict(constants)
        step_seconds = estimate.step_seconds - estimate.commit_seconds
        error = step_seconds / np.median(record.step_seconds) - 1
        print(f"{error:+7.1%} {case.name}")
    for name, value in asdict(constants).items():
        if name.endswith(FITTED_SUFFIXES):
            print(f"{name}: float = {float(f'{value:.3g}')}")


if __name__ == "__main__":
    main()
