"""Checks, before training, that a micro-batch's result depends only on its inputs.

Workers receive micro-batches in an arbitrary order and are replaced after faults, so a model with
any other state or source of randomness would make the result depend on the cluster.
"""

import contextlib
from collections.abc import Mapping
from typing import Any, NamedTuple

import msgspec
import numpy as np
import torch
import xxhash
from numpy.typing import NDArray
from torch import Tensor, nn

from shardembed.data.batch import SampleBatch
from shardembed.errors import InvalidJobError
from shardembed.models.checks.parameter_access import check_parameter_access
from shardembed.models.checks.synthetic_lengths import (
    apply_length_pattern,
    copy_synthetic_settings,
    create_labels,
    create_sequence_values,
)
from shardembed.models.compiled import compute_gradient_values
from shardembed.models.execution.module_state import build_parameter_write_error
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.specification import ModelSpec
from shardembed.models.user_modules.inspection import list_items, read_arrays, read_layer_attributes
from shardembed.models.user_modules.user_code import import_function, read_normalized_sources
from shardembed.models.vectors import index_engine_vectors
from shardembed.numerics.rows import write_initial_rows

MAX_SYNTHETIC_BAG_LENGTH = 3
SYNTHETIC_VECTOR_SCALE = 0.01
MAX_ATTRIBUTE_DEPTH = 3
WEIGHT_PERTURBATION = 0.01


class SyntheticInput(NamedTuple):
    batch: SampleBatch
    vectors: NDArray[np.float32]


def draw_values(count: int, key: int) -> NDArray[np.float32]:
    """Return values in (0, 1). Unlike NumPy's generators, these never change between versions."""
    values = np.empty((1, count), np.float32)
    write_initial_rows(values, np.zeros(1, np.int64), 0, key, 0, 0.5, 2.0**-23)
    return values[0] + np.float32(0.5)


def create_synthetic_input(spec: ModelSpec, sample_count: int, key: int) -> SyntheticInput:
    """Return samples in which about half of the bags are empty."""
    draws = draw_values(len(spec.features) * sample_count, key).reshape(-1, sample_count)
    lengths = np.ceil((2 * draws - 1) * MAX_SYNTHETIC_BAG_LENGTH).clip(0)
    lengths[:, 0] = 1
    return draw_synthetic_input(
        spec, apply_length_pattern(spec, lengths), key, SYNTHETIC_VECTOR_SCALE
    )


def draw_synthetic_input(
    spec: ModelSpec, lengths: NDArray, key: int, vector_scale: float
) -> SyntheticInput:
    """`lengths` has the length of each bag: [feature_count, sample_count]."""
    sample_count = lengths.shape[1]
    offsets = np.cumsum(np.append(0, lengths), dtype=np.int32)
    labels = draw_values(sample_count * spec.label_count, key + 1)
    dense = draw_values(sample_count * spec.dense_feature_count, key + 2)
    value_count = spec.sequence_value_count
    draws = draw_values(sample_count * value_count, key + 5).reshape(sample_count, value_count)
    batch = SampleBatch(
        labels=create_labels(spec, labels.reshape(sample_count, spec.label_count)),
        sample_weights=np.ones(sample_count, np.float32),
        dense=dense.reshape(sample_count, spec.dense_feature_count),
        offsets=offsets,
        ids=np.zeros(offsets[-1], np.int64),
        id_weights=draw_values(offsets[-1], key + 3),
        sequence_values=create_sequence_values(spec, lengths, draws),
    )
    value_count = index_engine_vectors(spec, batch).value_starts[-1]
    vectors = (2 * draw_values(value_count, key + 4) - 1) * np.float32(vector_scale)
    return SyntheticInput(batch, vectors)


def hash_array(array: NDArray[Any]) -> str:
    return xxhash.xxh3_64_hexdigest(np.ascontiguousarray(array).reshape(-1).view(np.uint8).data)


def hash_training_result(runner: DenseRunner, synthetic: SyntheticInput) -> dict[str, str]:
    result = runner.train_micro_batch(synthetic.batch, synthetic.vectors, 0, 0)
    hashes = {
        "the loss": f"{result.loss_sum:.9g}",
        "the gradient of the embeddings": hash_array(result.vector_gradients),
    }
    for tensor, gradient in zip(runner.layout.tensors, result.dense_gradients, strict=False):
        hashes[f"the update of {tensor.name!r}"] = hash_array(compute_gradient_values(gradient))
    return hashes


def summarize_attribute(value: object, depth: int = 0) -> object:
    """Return a comparable snapshot of `value`."""
    if isinstance(value, Tensor | np.ndarray):
        return list(map(hash_array, read_arrays(value).values()))
    if isinstance(value, bool | int | float | str | np.generic):
        return repr(value)
    if depth < MAX_ATTRIBUTE_DEPTH and (items := list_items(value)) is not None:
        return [summarize_attribute(item, depth + 1) for _, item in items]
    return None


def summarize_attributes(module: nn.Module) -> dict[str, object]:
    summaries = {}
    for prefix, layer in module.named_modules():
        for name, value in read_layer_attributes(layer).items():
            summaries[f"{prefix}.{name}".lstrip(".")] = summarize_attribute(value)
    return summaries


def find_difference(first: Mapping[str, object], second: Mapping[str, object]) -> str | None:
    return next((key for key in second if first.get(key) != second[key]), None)


def check_repeatability(
    runner: DenseRunner, synthetic: SyntheticInput, expected: Mapping[str, str], logits: str
) -> None:
    """Run other micro-batches and then `synthetic` again, twice. One round fills the caches."""
    other = create_synthetic_input(runner.spec, runner.spec.get_synthetic_sample_count(3), key=100)
    single = create_synthetic_input(runner.spec, runner.spec.get_synthetic_sample_count(1), key=200)
    attributes = []
    for _ in range(2):
        for inputs in (other, single):
            runner.train_micro_batch(*inputs, 1, 1)
        difference = find_difference(expected, hash_training_result(runner, synthetic))
        if hash_array(runner.run_forward(*synthetic)) != logits:
            difference = difference or "the prediction"
        attributes.append(summarize_attributes(runner.module))
        if name := find_difference(attributes[0], attributes[-1]):
            raise InvalidJobError(
                f"the model keeps hidden state: attribute {name!r} changes with each micro-batch. "
                "Store it with register_buffer, so that it is shared among workers and committed"
            )
        if difference:
            raise InvalidJobError(
                f"the model is not deterministic: {difference} differs between two runs on the "
                "same micro-batch. Draw random numbers only from PyTorch's default generator, and "
                "keep state only in parameters and persistent buffers"
            )


def check_other_history(
    runner: DenseRunner,
    repeated: DenseRunner,
    synthetic: SyntheticInput,
    expected: Mapping[str, str],
    logits: str,
) -> None:
    """Give the new `repeated` other first calls than `runner`, on other weights, and compare."""
    # For `logits`, the `train` method saw the buffers that a micro-batch had changed.
    runner.state.load_copies()
    expected_logits = {logits, hash_array(runner.run_forward(*synthetic))}
    values, row_count = runner.get_initial_values(), runner.layout.buffer_row_start
    draws = draw_values(values[:row_count].size, key=300).reshape(values[:row_count].shape)
    values[:row_count] += WEIGHT_PERTURBATION * draws
    repeated.bind_values(values)
    other = create_synthetic_input(runner.spec, runner.spec.get_synthetic_sample_count(3), key=100)
    with contextlib.suppress(InvalidJobError, SystemExit):  # The model may reject these weights.
        repeated.train_micro_batch(*other, 1, 1)
        repeated.run_forward(*other)
    repeated.module.zero_grad()
    repeated.bind_values(runner.get_initial_values())
    is_equal = hash_array(repeated.run_forward(*synthetic)) in expected_logits
    own, others = summarize_attributes(runner.module), summarize_attributes(repeated.module)
    is_equal = is_equal and hash_training_result(repeated, synthetic) == expected
    if is_equal and len(expected_logits) > 1:  # Those buffers must not affect training that way.
        repeated.module.train(False)
        is_equal = hash_training_result(repeated, synthetic) == expected
        others = summarize_attributes(repeated.module)
    if is_equal and repeated.has_mode_hooks:  # No hook clears a cache between two steps.
        repeated.bind_values(values)
        repeated.module.train(False)
        with contextlib.suppress(InvalidJobError, SystemExit):
            repeated.train_micro_batch(*other, 1, 1)
        repeated.module.zero_grad()
        repeated.bind_values(runner.get_initial_values())
        is_equal = hash_training_result(repeated, synthetic) == expected
        others = summarize_attributes(repeated.module)
    if not is_equal:
        names = [repr(name) for name in own | others if own.get(name) != others.get(name)]
        subject = f"attribute {', '.join(names[:3])}" if names else "its result"
        raise InvalidJobError(
            f"the model keeps hidden state: {subject} depends on the weights, inputs or random "
            "numbers of an earlier call. Compute it in the constructor or in every call, or clear "
            "it in the module's train method"
        )


def check_first_draws(
    runner: DenseRunner, synthetic: SyntheticInput, first_state: Tensor, first_seed: int
) -> None:
    """Find a random constant that all instances share, by the generator after the first call."""
    hash_training_result(runner, synthetic)
    # A model that sets its own seed draws the same constant in every process.
    if torch.initial_seed() == first_seed and not torch.equal(torch.get_rng_state(), first_state):
        raise InvalidJobError(
            "the model keeps hidden state: it draws random numbers in its first call that it does "
            "not draw again. Draw constants in the constructor"
        )


def check_late_ties(runner: DenseRunner, synthetic: SyntheticInput, logits: str) -> None:
    """A loaded model never trains, so its first prediction must tie the same parameters."""
    loaded = DenseRunner(runner.job)
    copy_synthetic_settings(runner.spec, loaded.spec)
    is_equal = hash_array(loaded.run_forward(*synthetic)) == logits
    hash_training_result(loaded, synthetic)  # Refuses a tie that only training makes.
    if not is_equal:
        raise InvalidJobError(
            "the model reads a parameter before its forward pass ties it to another. Tie them in "
            "the constructor"
        )


def check_omitted_parameters(runner: DenseRunner) -> None:
    """Call this after a backward pass."""
    saved_ids = {id(tensor) for tensor in runner.module.state_dict(keep_vars=True).values()}
    for name, parameter in runner.module.named_parameters():
        if id(parameter) not in saved_ids and parameter.grad is not None:
            raise InvalidJobError(
                f"model: parameter {name!r} has a gradient, but the module's state_dict omits it, "
                "so it would never be updated. Keep it in state_dict, or set requires_grad = False"
            )


def check_initialization(runner: DenseRunner, repeated: DenseRunner) -> None:
    if repeated.layout != runner.layout or not np.array_equal(
        repeated.get_initial_values(), runner.get_initial_values()
    ):
        raise InvalidJobError(
            f'model.factory = "{runner.job.model.factory}" is not deterministic: two calls return '
            "different initial values. Draw random numbers only from PyTorch's default generator"
        )


def check_determinism(runner: DenseRunner, values: NDArray[np.float32]) -> str:
    """Check the model of `runner`, which is bound to `values`, and return its fingerprint."""
    job = runner.job
    synthetic = create_synthetic_input(runner.spec, runner.spec.get_synthetic_sample_count(), key=0)
    initial_hashes = {
        tensor.name: hash_array(tensor.get_stored_values(values))
        for tensor in runner.layout.tensors
    }
    result_hashes = hash_training_result(runner, synthetic)
    generator_state, seed = torch.get_rng_state(), torch.initial_seed()
    # The fingerprints in existing commits have the bits of PyTorch's attention fast path.
    logits = hash_array(runner.run_forward(*synthetic))
    functions = [
        import_function(setting, reference, job.base_directory)
        for setting, reference in (
            ("model.factory", job.model.factory),
            ("model.loss", job.model.loss),
        )
        if reference is not None
    ]
    if functions:  # The test suite covers the repeatability of the built-in models.
        for tensor in runner.layout.tensors:
            if hash_array(tensor.get_stored_values(values)) != initial_hashes[tensor.name]:
                raise build_parameter_write_error(tensor.name)
        check_omitted_parameters(runner)
        check_parameter_access(runner, *synthetic)
        check_repeatability(runner, synthetic, result_hashes, logits)
        repeated = DenseRunner(job)
        check_initialization(runner, repeated)
        check_other_history(runner, repeated, synthetic, result_hashes, logits)
        check_first_draws(runner, synthetic, generator_state, seed)
        if runner.state.late_ties:
            check_late_ties(runner, synthetic, logits)
        functions += [type(layer) for layer in runner.module.modules()]
    sources = read_normalized_sources(functions)
    contents = (runner.layout, initial_hashes, result_hashes, logits, sources)
    return xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode(contents))
