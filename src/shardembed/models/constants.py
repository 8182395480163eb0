"""The constants of a module that are not in its `state_dict`. See journal/serving-safety.md.

A factory can read them from a file or the environment, so the same code may build another function
when a model is loaded. Small constants are restored. Any other change that shows is refused.
"""

import functools
import math
import sys
from collections.abc import Callable, Collection
from types import ModuleType
from weakref import WeakKeyDictionary

import numpy as np
import torch
import xxhash
from numpy.typing import NDArray
from torch import Tensor, nn

from shardembed.errors import InvalidJobError
from shardembed.models.attributes import collect_globals, iterate_attributes
from shardembed.models.determinism import (
    SyntheticInput,
    create_synthetic_input,
    draw_synthetic_input,
    draw_values,
    get_synthetic_sample_count,
    hash_array,
    hash_training_result,
)
from shardembed.models.factory import build_module
from shardembed.models.inspection import (
    Number,
    is_setting,
    iterate_arrays,
    iterate_leaves,
    list_children,
)
from shardembed.models.layout import (
    LEGACY_PROBE_COUNT,
    LOGIT_TOLERANCE,
    NON_NUMERIC_PREFIX,
    PROBE_KEY,
    UNREAD_PREFIX,
    ArrayConstant,
    ModelConstants,
    describe_constant,
    has_same_logits,
    list_path_prefixes,
)
from shardembed.models.replaced_numbers import (
    DivergenceError,
    affects_result,
    count_instructions,
    list_variable_bindings,
)
from shardembed.models.runner import DenseRunner
from shardembed.models.synthetic_lengths import call_with_accepted_lengths
from shardembed.models.unread_values import (
    find_unread_paths,
    has_only_user_methods,
    remove_unread_values,
)
from shardembed.models.varying_numbers import (
    classify_varying_numbers,
    collect_loss_variables,
    collect_numbers,
    collect_variables,
    format_numbers,
)

# Every manifest contains them.
MAX_STORED_BYTES = 2**18
PROJECTION_COUNT = 2
CHUNK_VALUE_COUNT = 2**20
PROBE_SAMPLE_COUNT = 8
PROBE_DENSE_SCALES = (1.0, 1000.0, -1000.0, 1e6)  # Records before 0.4.1 have the first two.
PROBE_VECTOR_SCALE = 0.5
BOUNDARY_DENSE_SCALES = (1e15, -1e15)  # Their squares are finite in float32.
BOUNDARY_BAG_LENGTH = 512  # Bounds the memory of attention if `max_length` is larger.
# A probe is recorded if this relative change of its input, which also changes roundings to
# bfloat16, moves its logits by at most BOUNDARY_NOISE. A load accepts 30 times as much.
BOUNDARY_PERTURBATION, BOUNDARY_NOISE = 2**-14, 1e-3
BOUNDARY_TOLERANCE = 30 * BOUNDARY_NOISE
MAX_SEPARATE_NUMBER_COUNT = 1024  # Of one attribute.
EMPTY_CHECKSUM = xxhash.xxh3_64_hexdigest(b"[]")  # Of an empty container, in `hash_numbers`.

# By module and path, the hash of each variable before the first pass in this process.
initial_variable_hashes: WeakKeyDictionary[ModuleType, dict[str, str | None]] = WeakKeyDictionary()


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


def bind_probe_values(runner: DenseRunner, has_small_biases: bool = False) -> None:
    """The initial values are not used: they may come from a file that the trained ones replace.

    With `has_small_biases`, gains are near 1 too, so that a deep model still responds to its input.
    """
    layout, values = runner.layout, np.zeros_like(runner.bound_values)
    for key, tensor in enumerate(layout.tensors):
        if np.dtype(tensor.dtype).kind == "f" and (count := math.prod(tensor.shape)):
            draws = draw_values(count, key)
            if tensor.row_start < layout.buffer_row_start and len(tensor.shape) > 1:
                draws = (4 * draws - 2) / np.float32(math.sqrt(count // tensor.shape[0]))
            elif has_small_biases:
                is_offset = tensor.name.endswith(("bias", "running_mean"))
                draws = draws / np.float32(10) + np.float32(not is_offset)
            tensor.write(values, draws)
    runner.bind_values(values)


def compute_probe_logits(runner: DenseRunner, input_factor: float = 1.0) -> list[NDArray]:
    """Run fixed inputs on a fixed dense table, which `runner` remains bound to."""
    bind_probe_values(runner)
    spec = runner.spec
    sample_count = min(PROBE_SAMPLE_COUNT, runner.job.training.micro_batch_size)
    limits = np.array([min(feature.max_length or 3, 3) for feature in spec.features])
    lengths = np.minimum(1 + np.arange(sample_count) % 3, limits[:, None])
    synthetic = draw_synthetic_input(spec, lengths, 0, PROBE_VECTOR_SCALE * input_factor)
    return [
        predict_scaled_input(runner, synthetic, scale * input_factor)
        for scale in PROBE_DENSE_SCALES
    ]


def predict_scaled_input(runner: DenseRunner, synthetic: SyntheticInput, scale: float) -> NDArray:
    """Multiply the dense features by `scale`. The result is empty if the model rejects them."""
    batch = synthetic.batch._replace(dense=synthetic.batch.dense * np.float32(scale))
    try:
        return runner.predict_logits(batch, synthetic.vectors).ravel()
    except (InvalidJobError, SystemExit):
        return np.empty(0, np.float32)


def compute_boundary_logits(runner: DenseRunner, input_factor: float = 1.0) -> list[NDArray]:
    """Run full bags and extreme dense values, on which a length limit or a cap has an effect.

    An extreme value that leads the user's code into another branch or a much longer loop gives an
    empty result.
    """
    bind_probe_values(runner, has_small_biases=True)
    limits = [
        min(each.max_length or BOUNDARY_BAG_LENGTH, BOUNDARY_BAG_LENGTH)
        for each in runner.spec.features
    ]
    sample_count = min(PROBE_SAMPLE_COUNT, runner.job.training.micro_batch_size)
    lengths = np.array(limits)[:, None].repeat(sample_count, axis=1)
    synthetic = draw_synthetic_input(runner.spec, lengths, 0, PROBE_VECTOR_SCALE * input_factor)
    with count_instructions() as counts:
        results = [predict_scaled_input(runner, synthetic, input_factor)]
    for scale in BOUNDARY_DENSE_SCALES:
        try:
            with count_instructions(counts):
                results.append(predict_scaled_input(runner, synthetic, scale * input_factor))
        except DivergenceError:
            results.append(np.empty(0, np.float32))
    return results


def record_stable_logits(
    runner: DenseRunner,
    compute_logits: Callable[[DenseRunner, float], list[NDArray]],
    perturbation: float = 2**-20,
    tolerance: float = LOGIT_TOLERANCE,
) -> tuple[bytes, ...]:
    """Omit logits that rounding errors can change, since they would differ on another CPU."""
    probes = zip(*(compute_logits(runner, each) for each in (1, 1 + perturbation)), strict=True)
    return tuple(
        logits.tobytes()
        if has_same_logits(logits, perturbed, relative_tolerance=tolerance)
        else b""
        for logits, perturbed in probes
    )


def has_same_boundary_logits(runner: DenseRunner, contents: tuple[bytes, ...]) -> bool:
    """Compare only the logits that are finite both in `contents` and for `runner`."""
    if not any(contents):
        return True
    for content, logits in zip(contents, compute_boundary_logits(runner), strict=False):
        expected, is_finite = np.frombuffer(content, np.float32), np.isfinite(logits)
        if expected.shape == logits.shape and not has_same_logits(
            expected[is_finite], logits[is_finite], relative_tolerance=BOUNDARY_TOLERANCE
        ):
            return False
    return True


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


def get_initial_hashes(path: str) -> dict[str, str | None]:
    """Return the entry of `initial_variable_hashes` for the module of the variable `path`."""
    module = sys.modules.get(path.partition(":")[0])
    return initial_variable_hashes.setdefault(module, {}) if module else {}


def collect_loss_attributes(runner: DenseRunner) -> dict[str, object]:
    """Return the parts of the loss, of which one may change, as a counter does, and others not."""
    reference = runner.job.model.loss or ""
    children = list_children(collect_loss_variables(runner).get(reference))
    return {reference + suffix: child for suffix, child in children or ()}


def record_initial_variables(runner: DenseRunner) -> None:
    """Call this before the first pass: a cache that is already filled looks like a constant."""
    for path, value in (collect_variables(runner) | collect_loss_attributes(runner)).items():
        if path not in (hashes := get_initial_hashes(path)):
            hashes[path] = hash_values({path: value}).get(path)


def select_unchanged_variables(variables: dict[str, object]) -> dict[str, object]:
    """Return those that still have the value of `record_initial_variables`."""
    hashes = hash_values(variables)
    return {
        path: variables[path]
        for path, value in hashes.items()
        if get_initial_hashes(path).get(path) == value
    }


def find_changed_variables(
    variables: dict[str, object], unchanged_paths: Collection[str]
) -> list[str]:
    """Return the paths of those whose numbers or arrays differ from `record_initial_variables`."""
    others = {path: variables[path] for path in sorted(variables) if path not in unchanged_paths}
    hashes = hash_values(others)
    return [path for path in others if get_initial_hashes(path).get(path) != hashes.get(path)]


def collect_unchanged_variables(runner: DenseRunner) -> dict[str, object]:
    """Return the variables of the model and the loss that no pass changes."""
    if not hash_values(collect_variables(runner)):
        return {}
    synthetic = create_synthetic_input(runner.spec, get_synthetic_sample_count(runner.job), key=0)
    runner.train_micro_batch(*synthetic, 0, 0)
    runner.predict_logits(*synthetic)
    variables = select_unchanged_variables(collect_variables(runner))
    selected = select_variables(variables)
    loss_variables = collect_loss_variables(runner)
    bindings = list_variable_bindings(loss_variables)
    candidates = {path: variables[path] for path in loss_variables if path in variables}
    if runner.job.model.loss not in variables:
        attributes = select_unchanged_variables(collect_loss_attributes(runner))
        selected |= select_variables(attributes)
        candidates |= attributes
    # A cap or a threshold has an effect at 0 or 1, the fixed labels. A rank has none.
    compute_result = functools.partial(hash_training_result, runner, synthetic)
    for path, value in sorted(candidates.items()):
        is_number = isinstance(value, Number) and not isinstance(value, bool | np.bool_)
        if is_number and affects_result(compute_result, bindings, {path}):
            selected[path] = value
    return selected


def find_uninitialized_arrays(runner: DenseRunner, attributes: dict[str, object]) -> set[str]:
    """Return the paths of the tensors in `attributes` that have memory of `torch.empty`.

    In its deterministic mode, PyTorch fills such memory with NaN or the largest integer.
    """
    if not (arrays := collect_arrays(attributes)):
        return set()
    is_enabled = torch.are_deterministic_algorithms_enabled()
    warns_only = torch.is_deterministic_algorithms_warn_only_enabled()
    # The public function imports the compiler, which takes seconds.
    torch._C._set_deterministic_algorithms(True, warn_only=True)
    try:
        filled = collect_arrays(collect_values(build_module(runner.job, runner.spec)))
    finally:
        torch._C._set_deterministic_algorithms(is_enabled, warn_only=warns_only)
    return {path for path in arrays.keys() & filled.keys() if is_filled(filled[path], arrays[path])}


def is_filled(filled: NDArray, original: NDArray) -> bool:
    """Return whether `filled` has only fill values, or one where `original` has another value."""
    if filled.shape != original.shape or not filled.size:
        return False
    if filled.dtype.kind in "fc":
        is_fill, was_fill = np.isnan(filled), np.isnan(original)
    else:
        fill_value = True if filled.dtype.kind == "b" else np.iinfo(filled.dtype).max
        is_fill, was_fill = filled == fill_value, original == fill_value
    # Memory that an earlier call has filled may have been reused. A mask of ones is a constant.
    return bool((is_fill & ~was_fill).any() or (filled.itemsize > 1 and is_fill.all()))


def remove_numbers(values: dict[str, object], paths: set[str]) -> dict[str, object]:
    """Replace each value that has a number or an array at one of `paths` by its other leaves."""
    result = dict(values)
    for path, value in values.items() if paths else ():
        numbers, arrays = collect_numbers(path, value), dict(iterate_arrays(path, value))
        stable = {key: number for key, number in numbers.items() if key not in paths}
        if paths & {*numbers, *arrays}:
            del result[path]
            result |= {key: array for key, array in arrays.items() if key not in paths}
            result |= stable if len(stable) <= MAX_SEPARATE_NUMBER_COUNT else {f"{path}[*]": stable}
    return result


def find_ignored_numbers(
    runner: DenseRunner, attributes: dict[str, object], restored_paths: Collection[str]
) -> set[str]:
    """Return the paths of numbers such as a start time, which no other process could reproduce."""
    variables = select_variables(select_unchanged_variables(collect_variables(runner)))
    ignored_paths, effective_paths = classify_varying_numbers(runner, attributes | variables)
    if effective_paths:  # Those of the loss do not matter to a loaded model.
        effective_paths &= format_numbers(attributes | collect_globals(runner.module)).keys()
    if paths := sorted(effective_paths.difference(restored_paths)):
        raise InvalidJobError(
            f"{describe_constant(paths[0])} differs each time that the model is built, and changes "
            "its results, so no export could be loaded. Give it a fixed value, or pass it in "
            "model.kwargs."
        )
    return ignored_paths


def record_constants(runner: DenseRunner) -> tuple[ModelConstants | None, dict[str, str]]:
    """Return the record of a factory's constants, and exact hashes that also cover the loss.

    `runner` is new: a forward pass may fill caches, which a loaded module does not have.
    """
    unread_paths = find_unread_paths(runner)
    if not runner.job.model.factory:
        ignored_paths = find_ignored_numbers(runner, {}, ())
        variables = remove_unread_values(collect_unchanged_variables(runner), unread_paths)
        return None, hash_values(remove_numbers(variables, ignored_paths))
    numbers = {
        path: value if isinstance(value, int) else float(value)
        for path, layer, name, value in iterate_attributes(runner.module)
        if isinstance(value, int | float) and is_storable_number(layer, name, value)
    }
    attributes = collect_values(runner.module)
    ignored_paths = find_ignored_numbers(runner, attributes, numbers)
    ignored_paths |= find_uninitialized_arrays(runner, attributes)
    varying_numbers = {path: numbers.pop(path) for path in sorted(ignored_paths & numbers.keys())}
    varying_numbers |= dict.fromkeys(sorted(ignored_paths - varying_numbers.keys()), 0)
    varying_numbers |= dict.fromkeys(sorted(unread_paths), 0)
    values = remove_numbers(remove_unread_values(attributes, unread_paths), ignored_paths)
    hashes, arrays, byte_count = hash_values(values), {}, 0
    varying_numbers |= {NON_NUMERIC_PREFIX + path: 0 for path in values if path not in hashes}
    for path, array in sorted(collect_arrays(values).items(), key=lambda item: item[1].nbytes):
        byte_count += array.nbytes * (path in attributes)
        arrays[path] = describe_array(array, path in attributes and byte_count <= MAX_STORED_BYTES)
    nested = hash_numbers({path: values[path] for path in values if path not in numbers})
    variables = remove_unread_values(collect_unchanged_variables(runner), unread_paths)
    hashes |= hash_values(remove_numbers(variables, ignored_paths))
    model_variables = collect_globals(runner.module)
    varying_numbers |= dict.fromkeys(find_changed_variables(model_variables, variables), 0)
    variables = {path: variables[path] for path in model_variables if path in variables}
    variables = remove_numbers(variables, ignored_paths)
    arrays |= {path: describe_array(array) for path, array in collect_arrays(variables).items()}
    nested |= hash_numbers(variables)
    probe_logits = record_stable_logits(runner, compute_probe_logits)
    boundary_logits: tuple[bytes, ...] = ()
    # Without the first probe, nothing shows that this instance's caches equal a loaded model's.
    if probe_logits[0]:
        boundary_logits = record_stable_logits(
            runner, compute_boundary_logits, BOUNDARY_PERTURBATION, BOUNDARY_NOISE
        )
    hashes[PROBE_KEY] = xxhash.xxh3_64_hexdigest(b"".join(probe_logits))
    record = ModelConstants(numbers, arrays, probe_logits, nested, varying_numbers, boundary_logits)
    return record, hashes


def restore_constants(runner: DenseRunner, constants: ModelConstants) -> None:
    """Give the new `runner` the stored constants of training.

    Attributes are replaced and not overwritten, since other modules may share their values.
    """
    numbers = constants.numbers | constants.varying_numbers
    for path, layer, name, value in list(iterate_attributes(runner.module)):
        if path in numbers and is_storable_number(layer, name, value):
            if value != numbers[path]:
                setattr(layer, name, numbers[path])
        elif (stored := constants.arrays.get(path)) and stored.content is not None:
            current = dict(iterate_arrays(path, value)).get(path)
            if current is not None and describe_array(current, is_stored=True) != stored:
                array = np.frombuffer(stored.content, stored.dtype).reshape(stored.shape).copy()
                is_tensor = isinstance(value, Tensor)
                setattr(layer, name, torch.tensor(array).to(value) if is_tensor else array)  # type: ignore[call-overload]


def compare_constants(
    values: dict[str, object], constants: ModelConstants, unread_paths: set[str]
) -> tuple[str | None, list[str]]:
    """Return the path of a different value, and those of recorded numbers that `values` lacks.

    A new value or a missing array is accepted, since it may be a lazily filled cache.
    """
    varying_paths = set(constants.varying_numbers)
    values = remove_unread_values(values, varying_paths | unread_paths)
    values = remove_numbers(values, varying_paths)
    arrays, nested = collect_arrays(values), hash_numbers(values)
    described = {path: describe_array(arrays[path]) for path in arrays if path in constants.arrays}
    difference = constants.find_difference(ModelConstants({}, described, (), nested))
    if len(constants.probe_logits) == LEGACY_PROBE_COUNT:  # That release recorded other paths.
        return difference, []
    return difference, [
        path
        for path in sorted({*constants.numbers, *constants.nested} - nested.keys())
        if constants.nested.get(path) != EMPTY_CHECKSUM
        and varying_paths.isdisjoint(list_path_prefixes(path))
        and not any(UNREAD_PREFIX + each in unread_paths for each in list_path_prefixes(path))
    ]


def remove_library_attributes(
    unmatched_paths: Collection[str], module: nn.Module, constants: ModelConstants
) -> list[str]:
    """Omit the attributes that another release of a library may have removed.

    Such a layer keeps other attributes, unlike one that a layer of another class has replaced.
    """
    matched_paths = constants.get_paths().difference(unmatched_paths)
    layer_paths = {path.rpartition(".")[0] for path in matched_paths}
    layer_paths &= {path for path, x in module.named_modules() if not has_only_user_methods(x)}
    stored_paths = {prefix for path in constants.get_paths() for prefix in list_path_prefixes(path)}
    common_paths = {
        path
        for path in collect_values(module)
        if path in stored_paths or NON_NUMERIC_PREFIX + path in constants.varying_numbers
    }
    return [
        path
        for path in unmatched_paths
        if ":" in path.partition("[")[0]  # A variable.
        or path.rpartition(".")[0] not in layer_paths
        or common_paths.intersection(list_path_prefixes(path))
    ]


def may_share_cache(runner: DenseRunner) -> bool:
    """Return whether a pass may change a variable, or the attributes of a later instance.

    The recorded instance was built after passes, so it may have copied a number from such a cache.
    """

    def run_passes() -> None:
        sample_count = get_synthetic_sample_count(runner.job)
        synthetic = create_synthetic_input(runner.spec, sample_count, key=0)
        runner.train_micro_batch(*synthetic, 0, 0)
        runner.predict_logits(*synthetic)

    values = collect_values(DenseRunner(runner.job).module)
    hashes = hash_values(values)
    try:
        call_with_accepted_lengths(runner.spec, run_passes)
    except (InvalidJobError, SystemExit):
        return True
    later_values = collect_values(DenseRunner(runner.job).module)
    variables = collect_globals(runner.module)
    return bool(
        find_changed_variables(variables, select_unchanged_variables(variables))
        or hash_numbers(values).keys() != hash_numbers(later_values).keys()
        or hash_values(values) != hashes
    )


def find_changed_constant(runner: DenseRunner, constants: ModelConstants) -> str | None:
    """Return the path of a constant that has changed, or of a number that is now missing."""
    variables = collect_globals(runner.module)
    unchanged = select_unchanged_variables(variables)
    unread_paths = {UNREAD_PREFIX + path for path in find_changed_variables(variables, unchanged)}
    values = collect_values(runner.module) | select_variables(unchanged)
    values |= {path: unchanged[path] for path in unchanged if path in constants.nested}
    path, unmatched = compare_constants(values, constants, unread_paths)
    if path or unmatched:  # The record cannot list an unread key that was added after training.
        unread_paths |= find_unread_paths(runner, constants.numbers.keys() & unmatched)
        path, unmatched = compare_constants(values, constants, unread_paths)
    if path or not (paths := remove_library_attributes(unmatched, runner.module, constants)):
        return path
    return None if may_share_cache(runner) else paths[0]


def check_constants(runner: DenseRunner, constants: ModelConstants) -> None:
    """Raise InvalidJobError if a constant of `runner` differs after `restore_constants`.

    This runs the module on other weights than the trained ones, so it must not serve afterward.
    """
    path = find_changed_constant(runner, constants)
    remedy = (
        "Restore the files and environment variables that model.factory reads. To store a value "
        "with the model, make it a persistent buffer"
    )
    if path:
        raise InvalidJobError(
            f"{describe_constant(path)} differs from its value in training. {remedy}."
        )
    probes = list(zip(constants.probe_logits, compute_probe_logits(runner), strict=False))
    for content, logits in probes:
        if content and not has_same_logits(np.frombuffer(content, np.float32), logits):
            raise InvalidJobError(
                "The model computes other outputs than in training, although its source files "
                f"are the same. {remedy}."
            )
    # Cancellation and integer overflow of extreme values depend on the CPU and on PyTorch.
    has_same_arithmetic = all(content == logits.tobytes() != b"" for content, logits in probes)
    contents = constants.boundary_logits if has_same_arithmetic else constants.boundary_logits[:1]
    if not has_same_boundary_logits(runner, contents):
        raise InvalidJobError(
            "A constant that changes the model's outputs for full bags or large dense values, such "
            f"as a length limit or a cap, differs from its value in training. {remedy}."
        )
