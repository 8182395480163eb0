"""Fit the cost model's constants to the records of accuracy.py, such as its suite `fit`.

    python -m benchmarks.planner.fit_cost_model DIRECTORY...

Prints new defaults for `ModelConstants`. Run it after a change to the speed of the step pipeline.
"""

import argparse
import re
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import asdict, replace

from benchmarks.planner.runs import MODEL_SPAN, Record
from shardembed.planner.cluster import ModelConstants
from shardembed.planner.cost.estimate import CostModel
from shardembed.planner.cost.loads import compute_shard_loads
from shardembed.planner.exchange_settings import build_cost_model

FITTED_SUFFIXES = ("_factor", "_operations", "_exponent")
# Patterns for the names of the spans in each part of a step. The other spans count as indexing.
PART_PATTERNS = {
    "model": f"{MODEL_SPAN}|sum_dense_gradients",
    "encode": "(send|receive)_(replies|gradients|moves)|install_rows|sum_run_gradients",
    "update": "update|block_s",
    "dense_update": "dense|replicas",
    "sockets": "sockets",
    "owner_indexing": "index_owned_rows|plan_moves",
}
# Of the logarithmic errors of the parts of a step, and of the distance from the current constants.
PART_WEIGHT = 0.3
PRIOR_WEIGHT = 0.1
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
    round_count = model.plan.round_count
    predictions = model.host_work._asdict() | {"sockets": model.compute_socket_seconds(round_count)}
    predictions["owner_indexing"] = model.sum_by_host(model.loads.owner_index_seconds)
    predictions["indexing"] = predictions["indexing"] - predictions["owner_indexing"]
    measurements = dict.fromkeys(predictions, 0.0) | {"agent": np.mean(record.agent_cpu_seconds)}
    for host_spans in record.span_seconds:
        for name, seconds in host_spans.items():
            matches = (part for part, pattern in PART_PATTERNS.items() if re.search(pattern, name))
            measurements[next(matches, "indexing")] += seconds / len(record.hosts)
    measured_step_seconds, step_seconds = record.compare_step_seconds(
        model.build_estimate(round_count)
    )
    if record.has_commits:  # The model has no term for their CPU time.
        measurements["agent"] = predictions["agent"].mean()
    parts = [(predictions[part], measurements[part]) for part in predictions]
    return [
        np.log(step_seconds / measured_step_seconds),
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
    records = {
        path: msgspec.msgpack.decode(path.read_bytes(), type=Record)
        for directory in parser.parse_args().directories
        for path in sorted(directory.glob("records/*.msgpack"))
    }
    constants = fit_constants(list(records.values()))
    for path, record in records.items():
        measured, predicted = record.compare_step_seconds(record.predict(constants))
        print(f"{predicted / measured - 1:+7.1%} {path.stem}")
    for name, value in asdict(constants).items():
        if name.endswith(FITTED_SUFFIXES):
            print(f"{name}: float = {float(f'{value:.3g}')}")


if __name__ == "__main__":
    main()
