"""The constants of a module that are not in its `state_dict`. See journal/serving-safety.md.

A factory can read them from a file or the environment, so the same code may build another function
when a model is loaded. Small constants are restored. Any other change that shows is refused.
"""

import math

import numpy as np
import torch
import xxhash
from numpy.typing import NDArray
from torch import Tensor, nn

from shardembed.errors import InvalidJobError
from shardembed.models.attributes import (
    Number,
    collect_globals,
    iterate_arrays,
    iterate_attributes,
    iterate_leaves,
    list_children,
)
from shardembed.models.determinism import (
    create_synthetic_input,
    draw_synthetic_input,
    draw_values,
    get_synthetic_sample_count,
    hash_array,
)
from shardembed.models.layout import (
    PROBE_KEY,
    ArrayConstant,
    ModelConstants,
    describe_constant,
    has_same_logits,
)
from shardembed.models.runner import DenseRunner

# Every manifest contains them.
MAX_STORED_BYTES = 2**18
PROJECTION_COUNT = 2
CHUNK_VALUE_COUNT = 2**20
PROBE_SAMPLE_COUNT = 8
PROBE_DENSE_SCALES = (1.0, 1000.0, -1000.0, 1e6)  # Records before 0.4.1 have the first two.
PROBE_VECTOR_SCALE = 0.5


def is_setting(layer: nn.Module, name: str) -> bool:
    """The undeclared attributes of PyTorch's own layers change between its releases."""
    is_library = type(layer).__module__.startswith("torch.")
    return not is_library or name in getattr(layer, "__constants__", ())


def is_storable_number(layer: nn.Module, name: str, value: object) -> bool:
    return isinstance(value, int | float) and abs(value) < 2**53 and is_setting(layer, name)


def describe_array(array: NDArray, is_stored: bool = False) -> ArrayConstant:
    """Floats are reduced to projections, which can be compared with a tolerance."""
    content = array.tobytes() if is_stored else None
    if array.dtype.kind != "f":
        return ArrayConstant(str(array.dtype), array.shape, content, hash_array(array))
    values, checksum = array.ravel(), xxhash.xxh3_64()
    magnitudes = np.abs(values[:: 1 + len(values) // CHUNK_VALUE_COUNT].astype(np.float64))
    magnitudes = magnitudes[np.isfinite(magnitudes) & (magnitudes > 0)]
    scale = float(np.median(magnitudes)) if len(magnitudes) else 1.0
    sums = np.zeros(1 + PROJECTION_COUNT)
    for start in range(0, len(values), CHUNK_VALUE_COUNT):
        chunk = values[start : start + CHUNK_VALUE_COUNT].astype(np.float64)
        is_finite = np.isfinite(chunk)
        checksum.update(np.nan_to_num(np.where(is_finite, 0, chunk)).data)
        # Logarithmic for large values, so that a mask of -1e9 does not hide the others.
        chunk = np.arcsinh(np.where(is_finite, chunk, 0) / scale)
        factors = [draw_values(len(chunk), start + key) - 0.5 for key in range(PROJECTION_COUNT)]
        sums += [(chunk * each).sum() for each in (chunk, *factors)]
    summary = (scale, math.sqrt(sums[0]), *sums[1:].tolist())
    return ArrayConstant(str(array.dtype), array.shape, content, checksum.hexdigest(), summary)


def compute_probe_logits(runner: DenseRunner, input_factor: float = 1.0) -> list[NDArray]:
    """Run fixed inputs on a fixed dense table, which `runner` remains bound to.

    The initial values are not used: they may come from a file that the trained ones replace.
    """
    layout, spec = runner.layout, runner.spec
    values = np.zeros_like(runner.bound_values)
    for key, tensor in enumerate(layout.tensors):
        if np.dtype(tensor.dtype).kind == "f" and (count := math.prod(tensor.shape)):
            draws = draw_values(count, key)
            if tensor.row_start < layout.buffer_row_start and len(tensor.shape) > 1:
                draws = (4 * draws - 2) / np.float32(math.sqrt(count // tensor.shape[0]))
            tensor.write(values, draws)
    runner.bind_values(values)
    sample_count = min(PROBE_SAMPLE_COUNT, runner.job.training.micro_batch_size)
    limits = np.array([min(feature.max_length or 3, 3) for feature in spec.features])
    lengths = np.minimum(1 + np.arange(sample_count) % 3, limits[:, None])
    batch, vectors = draw_synthetic_input(spec, lengths, 0, PROBE_VECTOR_SCALE * input_factor)
    results = []
    for scale in PROBE_DENSE_SCALES:
        scaled = batch._replace(dense=batch.dense * np.float32(scale * input_factor))
        try:
            results.append(runner.predict_logits(scaled, vectors).ravel())
        except InvalidJobError:  # The model does not accept these values.
            results.append(np.empty(0, np.float32))
    return results


def collect_values(module: nn.Module) -> dict[str, object]:
    """Return the attributes that may hold constants."""
    return {
        path: value
        for path, layer, name, value in iterate_attributes(module)
        if is_setting(layer, name) or callable(value) or any(iterate_arrays(path, value))
    }


def select_variables(variables: dict[str, object]) -> dict[str, object]:
    """Omit single numbers, which are often settings of the host, and empty caches."""
    return {
        path: value
        for path, value in variables.items()
        if isinstance(value, Tensor | np.ndarray) or list_children(value)
    }


def collect_arrays(values: dict[str, object]) -> dict[str, NDArray]:
    return {key: array for item in values.items() for key, array in iterate_arrays(*item)}


def hash_numbers(values: dict[str, object]) -> dict[str, str]:
    """Return a checksum for each value that is a number, has one, or is an empty container."""
    checksums = {}
    for path, value in values.items():
        numbers = sorted(
            (key, format_number(leaf))
            for key, leaf in iterate_leaves("", value)
            if isinstance(leaf, Number)
        )
        if numbers or list_children(value) == []:
            checksums[path] = xxhash.xxh3_64_hexdigest(repr(numbers).encode())
    return checksums


def format_number(value: Number) -> str:
    """The last digits of a float can differ between math libraries."""
    return f"{value:.12g}" if isinstance(value, float | np.floating) else str(int(value))


def hash_values(values: dict[str, object]) -> dict[str, str]:
    """Return an exact hash of the numbers and arrays of each value that has any."""
    checksums, hashes = hash_numbers(values), {}
    for path, value in values.items():
        arrays = sorted(
            (key, each.shape, hash_array(each)) for key, each in iterate_arrays("", value)
        )
        if arrays or path in checksums:
            hashes[path] = xxhash.xxh3_64_hexdigest(repr((checksums.get(path), arrays)).encode())
    return hashes


def hash_unchanged_variables(runner: DenseRunner) -> dict[str, str]:
    """Return `hash_values` of the variables of the model and the loss that no pass changes."""
    functions = [runner.loss_function] if runner.loss_function else []
    before = hash_values(select_variables(collect_globals(runner.module, functions)))
    if not before:
        return before
    synthetic = create_synthetic_input(runner.spec, get_synthetic_sample_count(runner.job), key=0)
    runner.train_micro_batch(*synthetic, 0, 0)
    runner.predict_logits(*synthetic)
    after = hash_values(collect_globals(runner.module, functions))
    return {path: value for path, value in before.items() if after.get(path) == value}


def record_constants(runner: DenseRunner) -> tuple[ModelConstants | None, dict[str, str]]:
    """Return the record of a factory's constants, and exact hashes that also cover the loss.

    `runner` is new: a forward pass may fill caches, which a loaded module does not have.
    """
    if not runner.job.model.factory:
        return None, hash_unchanged_variables(runner)
    numbers = {
        path: value if isinstance(value, int) else float(value)
        for path, layer, name, value in iterate_attributes(runner.module)
        if isinstance(value, int | float) and is_storable_number(layer, name, value)
    }
    values = collect_values(runner.module)
    hashes, arrays, byte_count = hash_values(values), {}, 0
    for path, array in sorted(collect_arrays(values).items(), key=lambda item: item[1].nbytes):
        byte_count += array.nbytes * (path in values)
        arrays[path] = describe_array(array, path in values and byte_count <= MAX_STORED_BYTES)
    nested = hash_numbers({path: values[path] for path in values if path not in numbers})
    hashes |= hash_unchanged_variables(runner)
    variables = {key: each for key, each in collect_globals(runner.module).items() if key in hashes}
    arrays |= {path: describe_array(array) for path, array in collect_arrays(variables).items()}
    nested |= hash_numbers(variables)
    # Logits that rounding errors can change would differ on another CPU.
    probes = zip(*(compute_probe_logits(runner, each) for each in (1, 1 + 2**-20)), strict=True)
    probe_logits = tuple(
        logits.tobytes() if has_same_logits(logits, perturbed) else b""
        for logits, perturbed in probes
    )
    hashes[PROBE_KEY] = xxhash.xxh3_64_hexdigest(b"".join(probe_logits))
    return ModelConstants(numbers, arrays, probe_logits, nested), hashes


def restore_constants(runner: DenseRunner, constants: ModelConstants) -> None:
    """Give the new `runner` the stored constants of training.

    Attributes are replaced and not overwritten, since other modules may share their values.
    """
    for path, layer, name, value in list(iterate_attributes(runner.module)):
        if path in constants.numbers and is_storable_number(layer, name, value):
            if value != constants.numbers[path]:
                setattr(layer, name, constants.numbers[path])
        elif (stored := constants.arrays.get(path)) and stored.content is not None:
            current = dict(iterate_arrays(path, value)).get(path)
            if current is not None and describe_array(current, is_stored=True) != stored:
                array = np.frombuffer(stored.content, stored.dtype).reshape(stored.shape).copy()
                is_tensor = isinstance(value, Tensor)
                setattr(layer, name, torch.tensor(array).to(value) if is_tensor else array)  # type: ignore[call-overload]


def check_constants(runner: DenseRunner, constants: ModelConstants) -> None:
    """Raise InvalidJobError if a constant of `runner` differs after `restore_constants`.

    This runs the module on other weights than the trained ones, so it must not serve afterward.
    """
    values = collect_values(runner.module) | collect_globals(runner.module)
    arrays = {
        path: describe_array(array)
        for path, array in collect_arrays(values).items()
        if path in constants.arrays
    }
    path = constants.find_difference(ModelConstants({}, arrays, (), hash_numbers(values)))
    remedy = (
        "Restore the files and environment variables that model.factory reads. To store a value "
        "with the model, make it a persistent buffer"
    )
    if path:
        raise InvalidJobError(
            f"{describe_constant(path)} differs from its value in training. {remedy}."
        )
    for content, logits in zip(constants.probe_logits, compute_probe_logits(runner), strict=False):
        if content and not has_same_logits(np.frombuffer(content, np.float32), logits):
            raise InvalidJobError(
                "The model computes other outputs than in training, although its source files "
                f"are the same. {remedy}."
            )
