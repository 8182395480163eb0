"""The constants of a module that are not in its `state_dict`. See journal/serving-safety.md.

A factory can read them from a file or the environment, so the same code may build another function
when a model is loaded. Small constants are restored. Any other change that shows is refused.
"""

import math
from collections.abc import Iterator, Mapping

import numpy as np
import torch
import xxhash
from numpy.typing import NDArray
from torch import Tensor, nn

from shardembed.errors import InvalidJobError
from shardembed.models.determinism import (
    MAX_ATTRIBUTE_DEPTH,
    MODULE_INTERNALS,
    draw_synthetic_input,
    draw_values,
    hash_array,
)
from shardembed.models.layout import ArrayConstant, ModelConstants
from shardembed.models.runner import DenseRunner

# Every manifest contains them.
MAX_STORED_BYTES = 2**18
PROJECTION_COUNT = 2
CHUNK_VALUE_COUNT = 2**20
LOGIT_TOLERANCE = 1e-4
PROBE_SAMPLE_COUNT = 8
PROBE_DENSE_SCALES = (1.0, 1000.0)
PROBE_VECTOR_SCALE = 0.5


def iterate_attributes(module: nn.Module) -> Iterator[tuple[str, nn.Module, str, object]]:
    """Yield the path, layer, name and value of each attribute that `state_dict` lacks."""
    saved_ids = {id(tensor) for tensor in module.state_dict(keep_vars=True).values()}
    for prefix, layer in module.named_modules():
        attributes = {key: item for key, item in vars(layer).items() if key not in MODULE_INTERNALS}
        attributes |= attributes.pop("_buffers")
        for name, value in attributes.items():
            if id(value) not in saved_ids and not isinstance(layer, nn.RNNBase):
                yield f"{prefix}.{name}".lstrip("."), layer, name, value


def iterate_arrays(path: str, value: object, depth: int = 0) -> Iterator[tuple[str, NDArray]]:
    # A tensor that requires a gradient is derived from parameters, as in weight normalization.
    if isinstance(value, Tensor) and not value.requires_grad:
        tensor = value.detach().to_dense()
        yield path, (tensor.float() if tensor.dtype == torch.bfloat16 else tensor).numpy()
    elif isinstance(value, np.ndarray) and value.dtype.kind in "biufc":
        yield path, value
    elif depth < MAX_ATTRIBUTE_DEPTH and isinstance(value, list | tuple | Mapping):
        for key, item in value.items() if isinstance(value, Mapping) else enumerate(value):
            if isinstance(key, int | str):
                yield from iterate_arrays(f"{path}[{key!r}]", item, depth + 1)


def collect_arrays(module: nn.Module) -> dict[str, NDArray]:
    return {
        key: array
        for path, _, _, value in iterate_attributes(module)
        for key, array in iterate_arrays(path, value)
    }


def is_user_number(layer: nn.Module, value: object) -> bool:
    """PyTorch's own layers are excluded, since their attributes change between its releases."""
    is_number = isinstance(value, int | float) and abs(value) < 2**53
    return is_number and not type(layer).__module__.startswith("torch.")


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


def has_same_logits(expected: NDArray, actual: NDArray) -> bool:
    """Logits that are not finite in `expected` are ignored."""
    is_finite = np.isfinite(expected)
    tolerance = LOGIT_TOLERANCE * np.abs(expected[is_finite]).max(initial=1)
    return expected.shape == actual.shape and np.allclose(
        actual[is_finite], expected[is_finite], rtol=0, atol=tolerance
    )


def record_constants(runner: DenseRunner) -> ModelConstants:
    """`runner` is new: a forward pass may fill caches, which a loaded module does not have."""
    numbers, storable_paths = {}, set()
    for path, layer, _, value in iterate_attributes(runner.module):
        storable_paths.add(path)
        if isinstance(value, int | float) and is_user_number(layer, value):
            numbers[path] = value if isinstance(value, int) else float(value)
    arrays, byte_count = {}, 0
    for path, array in sorted(collect_arrays(runner.module).items(), key=lambda x: x[1].nbytes):
        byte_count += array.nbytes * (path in storable_paths)
        arrays[path] = describe_array(
            array, path in storable_paths and byte_count <= MAX_STORED_BYTES
        )
    # Logits that rounding errors can change would differ on another CPU.
    probes = zip(*(compute_probe_logits(runner, each) for each in (1, 1 + 2**-20)), strict=True)
    probe_logits = tuple(
        logits.tobytes() if has_same_logits(logits, perturbed) else b""
        for logits, perturbed in probes
    )
    return ModelConstants(numbers, arrays, probe_logits)


def restore_constants(runner: DenseRunner, constants: ModelConstants) -> None:
    """Give the new `runner` the constants of training, or raise InvalidJobError.

    Attributes are replaced and not overwritten, since other modules may share their values.
    """
    for path, layer, name, value in list(iterate_attributes(runner.module)):
        if path in constants.numbers and is_user_number(layer, value):
            if value != constants.numbers[path]:
                setattr(layer, name, constants.numbers[path])
        elif (stored := constants.arrays.get(path)) and stored.content is not None:
            current = dict(iterate_arrays(path, value)).get(path)
            if current is not None and describe_array(current, is_stored=True) != stored:
                array = np.frombuffer(stored.content, stored.dtype).reshape(stored.shape).copy()
                is_tensor = isinstance(value, Tensor)
                setattr(layer, name, torch.tensor(array).to(value) if is_tensor else array)  # type: ignore[call-overload]
    remedy = (
        "Restore the files and environment variables that model.factory reads. To store a value "
        "with the model, make it a persistent buffer"
    )
    arrays = collect_arrays(runner.module)
    for path, stored in constants.arrays.items():
        if path in arrays and not stored.is_equivalent(describe_array(arrays[path])):
            raise InvalidJobError(
                f"The constant {path!r} of the model differs from its value in training. {remedy}."
            )
    for content, logits in zip(constants.probe_logits, compute_probe_logits(runner), strict=True):
        if content and not has_same_logits(np.frombuffer(content, np.float32), logits):
            raise InvalidJobError(
                "The model computes other outputs than in training, although its source files "
                f"are the same. {remedy}."
            )
