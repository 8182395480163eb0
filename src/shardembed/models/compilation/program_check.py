"""Compares a program with the model's code at each launch. Call these functions in a fork."""

import contextlib
import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from shardembed.errors import InvalidJobError, ModelAllocationError
from shardembed.models.checks.determinism import SyntheticInput, draw_values, hash_array
from shardembed.models.checks.input_variants import (
    PLAIN_VARIANT,
    DenseRange,
    Variant,
    draw_varied_input,
)
from shardembed.models.checks.synthetic_lengths import apply_length_pattern
from shardembed.models.compiled import compute_gradient_values
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.graphs.scoring_paths import VECTOR_SCALE, bind_perturbed_values
from shardembed.models.programs.execution import ProgramRunner
from shardembed.models.programs.records import UncompilableModelError
from shardembed.models.vectors import index_engine_vectors

# Of a result's norm. The second admits the code's own bfloat16.
TOLERANCE, BFLOAT16_TOLERANCE = 0.002, 0.2
# Rounding may switch a ReLU or an expert. Unlike an error of the program, that does not repeat.
DRAW_COUNT, DRAW_SCALE = 3, 2**-6
# An error counts if it is this many times the effect of a change of the weights' last bits.
NOISE_FACTOR, ROUNDING_SCALE = 4, 2**-20
LOSS, EMBEDDINGS = "the loss", "the gradient of the embeddings"
Results = dict[str, NDArray]


class InputKind(NamedTuple):
    sequence_length: int  # At most `max_length`.
    bag_length: int
    is_full: bool = False  # Whether all samples have those lengths.
    variant: Variant = PLAIN_VARIANT
    repeats_samples: bool = False  # Whether each pair of samples has equal IDs.


# The program is compiled for this kind, whose results are also its fingerprint in commits.
EXAMPLE_KIND = InputKind(32, 2)
# A model may reject the values of some, as an index that is out of range.
FURTHER_KINDS = (
    InputKind(2, 1, variant=Variant(DenseRange(0, 2, 0.1))),
    InputKind(4096, 3, is_full=True, variant=Variant(DenseRange(0, 4))),
    InputKind(4096, 3, variant=Variant(DenseRange(-30, 30, 0.5)), repeats_samples=True),
    InputKind(8, 2, variant=Variant(has_nulls=True)),
)
MAX_UNBOUNDED_LENGTH = 48


def repeat_vectors(runner: DenseRunner, inputs: SyntheticInput) -> None:
    """Give each sample's sequences the vectors of the first sample of its pair."""
    spec, (batch, vectors) = runner.spec, inputs
    index = index_engine_vectors(spec, batch)
    batch.id_weights[:] = 1
    for feature in np.flatnonzero(spec.columns.is_sequence):
        rows = vectors[slice(*index.value_starts[feature : feature + 2])]
        rows = rows.reshape(-1, spec.columns.widths[feature])
        samples = index.sample_indices[slice(*index.vector_starts[feature : feature + 2])]
        is_second = samples % 2 == 1
        rows[is_second] = rows[~is_second][: is_second.sum()]


def create_input(runner: DenseRunner, kind: InputKind, key: int = 0) -> SyntheticInput:
    spec, training = runner.spec, runner.job.training
    shape = (len(spec.features), min(training.micro_batch_size, training.batch_size))
    bounds = [
        min(kind.sequence_length, x.max_length or MAX_UNBOUNDED_LENGTH) for x in spec.features
    ]
    lengths = kind.sequence_length if kind is EXAMPLE_KIND else np.array(bounds)
    limits = np.where(spec.columns.is_sequence, lengths, kind.bag_length)
    lengths = draw_values(math.prod(shape), key).reshape(shape) * (limits[:, None] + 1)
    lengths[:, : None if kind.is_full else 1] = limits[:, None]
    if kind.repeats_samples:
        lengths = lengths[:, np.arange(shape[1]) // 2 * 2]
    lengths = apply_length_pattern(spec, lengths)
    inputs = draw_varied_input(spec, lengths, key, VECTOR_SCALE, kind.variant)
    if kind.repeats_samples:
        repeat_vectors(runner, inputs)
    batch = inputs.batch
    weights = draw_values(batch.sample_count, key + 5) + np.float32(0.5)
    keys = np.arange(batch.sample_count) // 2 if runner.job.data.request_column else None
    return inputs._replace(batch=batch._replace(sample_weights=weights, request_keys=keys))


def list_results(runner: DenseRunner, example: SyntheticInput) -> Results:
    result = runner.train_micro_batch(*example, 0, 0)
    pairs = zip(runner.layout.tensors, result.dense_gradients, strict=False)
    return {
        LOSS: np.array([result.loss_sum]),
        EMBEDDINGS: result.vector_gradients.copy(),
        **{f"the update of {x.name!r}": compute_gradient_values(each).copy() for x, each in pairs},
    }


def hash_results(results: Results) -> str:
    return xxhash.xxh3_64_hexdigest("".join(map(hash_array, results.values())).encode())


def try_pass(
    runner: DenseRunner, program: ProgramRunner | None, inputs: SyntheticInput
) -> Results | str:
    """Return the results, or the message of the exception."""
    runner.program = program
    runner.module.zero_grad()
    try:
        return list_results(runner, inputs)
    except ModelAllocationError:
        raise
    except (InvalidJobError, SystemExit) as error:
        return str(error)


def compute_norm(values: NDArray) -> float:
    """Ignore the values that are not finite."""
    with np.errstate(all="ignore"):
        if math.isfinite(norm := float(np.linalg.norm(values))):
            return norm
    return float(np.linalg.norm(values[np.isfinite(values)].astype(np.float64)))


def split_features(runner: DenseRunner, inputs: SyntheticInput, results: Results) -> Results:
    """A large gradient of one feature would hide the error of another."""
    spec, starts = runner.spec, index_engine_vectors(runner.spec, inputs.batch).value_starts
    parts = zip(spec.features, np.split(results[EMBEDDINGS], starts[1:-1]), strict=True)
    return {name: values for name, values in results.items() if name != EMBEDDINGS} | {
        f"the gradient of feature {each.name!r} of {spec.table_names[each.table_index]!r}": part
        for each, part in parts
    }


def compute_errors(actual: Results, expected: Results) -> dict[str, float]:
    """An empty gradient is zero. Which values a NaN spreads to depends on the kernels."""
    errors, is_finite = {}, all(np.isfinite(each).all() for each in expected.values())
    for name, values in actual.items():
        pair = [x if len(x) else np.zeros(1) for x in (values, expected.get(name, values))]
        with np.errstate(all="ignore"):
            errors[name] = compute_norm(pair[0] - pair[1])
        if is_finite and not np.isfinite(values).all():
            errors[name] = math.inf
    return errors


def list_differences(
    runner: DenseRunner, errors: dict[str, float], expected: Results, tolerance: float
) -> list[str]:
    """A result that cancels, as the gradient of a bias before batch normalization, is noise."""
    norms = {name: compute_norm(expected.get(name, np.zeros(1))) for name in errors}
    scales = {
        f"the update of {each.name!r}": 1
        + compute_norm(each.get_stored_values(runner.bound_values))
        for each in runner.layout.tensors
        if each.row_start >= runner.layout.buffer_row_start
    }
    largest = max(norm for name, norm in norms.items() if name != LOSS and name not in scales)
    noise_fraction = max(tolerance / 5, TOLERANCE)
    return [
        name
        for name, error in errors.items()
        if error > tolerance * (norms[name] + noise_fraction * scales.get(name, largest))
    ]


@contextlib.contextmanager
def perturb_input(
    runner: DenseRunner, inputs: SyntheticInput, scale: float, key: int
) -> Iterator[SyntheticInput]:
    """Change each trained value by up to the fraction `scale`. Buckets of samples stay the same."""
    values, other_values = runner.bound_values, runner.get_initial_values()
    other_values[:], vectors = values, inputs.vectors.copy()
    for array in (other_values[: runner.layout.buffer_row_start], vectors):
        array += array * draw_values(array.size, key).reshape(array.shape) * np.float32(scale)
    runner.bind_values(other_values)
    yield inputs._replace(vectors=vectors)
    runner.bind_values(values)


def compare_passes(
    runner: DenseRunner, program: ProgramRunner, inputs: SyntheticInput
) -> tuple[Results | None, list[str]]:
    """Return the program's results, or None if it does not apply, and what differs."""
    program.has_accepted_input = False
    expected, actual = (try_pass(runner, each, inputs) for each in (None, program))
    if isinstance(actual, str) and actual != expected:
        raise UncompilableModelError(actual.partition(": ")[2])
    if isinstance(actual, str) or not program.has_accepted_input:
        return None, []
    if isinstance(expected, str):
        return actual, [f"the handling of an invalid input ({expected.partition(': ')[2]})"]
    expected = split_features(runner, inputs, expected)
    errors = compute_errors(split_features(runner, inputs, actual), expected)
    tolerance = BFLOAT16_TOLERANCE if program.uses_bfloat16 else TOLERANCE
    if names := list_differences(runner, errors, expected, tolerance):
        # The code itself may amplify roundings, as a softmax of large scores does.
        with perturb_input(runner, inputs, ROUNDING_SCALE, 0) as rounded_inputs:
            rounded = try_pass(runner, None, rounded_inputs)
        if not isinstance(rounded, str):
            noise = compute_errors(split_features(runner, inputs, rounded), expected)
            names = [name for name in names if errors[name] > NOISE_FACTOR * noise.get(name, 0)]
    return actual, names


def check_input(
    runner: DenseRunner, program: ProgramRunner, inputs: SyntheticInput
) -> Results | None:
    """Return the program's results, or None if it does not apply to `inputs`."""
    results, names = compare_passes(runner, program, inputs)
    for key in range(1, DRAW_COUNT):
        if not names:
            break
        with perturb_input(runner, inputs, DRAW_SCALE, key) as other_inputs:
            repeated_results, repeated_names = compare_passes(runner, program, other_inputs)
        names = [x for x in names if repeated_results is None or x in repeated_names]
    if names:
        raise UncompilableModelError(f"{names[0]} differs from that of eager execution")
    return results


def perturb_buffers(runner: DenseRunner, changes: Results) -> None:
    """Give the buffers that a micro-batch changes the values of a later step."""
    values, layout = runner.bound_values, runner.layout
    for tensor in layout.tensors:
        change = changes.get(f"the update of {tensor.name!r}")
        if tensor.row_start >= layout.buffer_row_start and change is not None:
            tensor.get_stored_values(values)[:] += np.nan_to_num(change, posinf=0, neginf=0)
    runner.bind_values(values)


def check_program(runner: DenseRunner, program: ProgramRunner, example: SyntheticInput) -> str:
    """Raise UncompilableModelError if it differs from the code. Return a hash of its results."""
    bind_perturbed_values(runner)
    if (results := check_input(runner, program, example)) is None:
        runner.bind_values(runner.get_initial_values())  # The model may reject other weights.
        results = check_input(runner, program, example)
    if results is None:
        raise UncompilableModelError("the program rejects the micro-batch that it was compiled for")
    perturb_buffers(runner, results)
    for key, kind in enumerate(FURTHER_KINDS, 1):
        check_input(runner, program, create_input(runner, kind, 10 * key))
    return hash_results(results)
