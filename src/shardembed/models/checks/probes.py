"""A model's outputs on fixed samples, by which a load of its Python code detects a change."""

import math
from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

from shardembed.errors import InvalidJobError
from shardembed.models.checks.determinism import SyntheticInput, draw_synthetic_input, draw_values
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.layout import LOGIT_TOLERANCE, ModelConstants, has_same_logits

PROBE_SAMPLE_COUNT = 8
PROBE_DENSE_SCALES = (1.0, 1000.0, -1000.0, 1e6)  # Records before 0.4.1 have the first two.
PROBE_VECTOR_SCALE = 0.5
BOUNDARY_DENSE_SCALES = (1.0, 1e15, -1e15)  # Only records of release 0.4.1 have the last two.
BOUNDARY_BAG_LENGTH = 512  # Bounds the memory of attention if `max_length` is larger.
# A probe is recorded if this relative change of its input, which also changes roundings to
# bfloat16, moves its logits by at most BOUNDARY_NOISE. A load accepts 30 times as much.
BOUNDARY_PERTURBATION, BOUNDARY_NOISE = 2**-14, 1e-3
BOUNDARY_TOLERANCE = 30 * BOUNDARY_NOISE
CONSTANT_REMEDY = (
    "Restore the files and environment variables that model.factory reads. To store a value "
    "with the model, make it a persistent buffer"
)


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


def compute_boundary_logits(
    runner: DenseRunner, input_factor: float = 1.0, dense_scales: Sequence[float] = (1.0,)
) -> list[NDArray]:
    """Run full bags, on which a length limit has an effect."""
    bind_probe_values(runner, has_small_biases=True)
    limits = [
        min(each.max_length or BOUNDARY_BAG_LENGTH, BOUNDARY_BAG_LENGTH)
        for each in runner.spec.features
    ]
    sample_count = min(PROBE_SAMPLE_COUNT, runner.job.training.micro_batch_size)
    lengths = np.array(limits)[:, None].repeat(sample_count, axis=1)
    synthetic = draw_synthetic_input(runner.spec, lengths, 0, PROBE_VECTOR_SCALE * input_factor)
    return [predict_scaled_input(runner, synthetic, each * input_factor) for each in dense_scales]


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
    recorded = {scale: x for scale, x in zip(BOUNDARY_DENSE_SCALES, contents, strict=False) if x}
    results = compute_boundary_logits(runner, dense_scales=list(recorded))
    for content, logits in zip(recorded.values(), results, strict=True):
        expected, is_finite = np.frombuffer(content, np.float32), np.isfinite(logits)
        if expected.shape == logits.shape and not has_same_logits(
            expected[is_finite], logits[is_finite], relative_tolerance=BOUNDARY_TOLERANCE
        ):
            return False
    return True


def record_probe_logits(runner: DenseRunner) -> ModelConstants:
    """`runner` is new: a forward pass may fill caches, which a loaded module does not have."""
    probe_logits = record_stable_logits(runner, compute_probe_logits)
    boundary_logits: tuple[bytes, ...] = ()
    # Without the first probe, nothing shows that this instance's caches equal a loaded model's.
    if probe_logits[0]:
        boundary_logits = record_stable_logits(
            runner, compute_boundary_logits, BOUNDARY_PERTURBATION, BOUNDARY_NOISE
        )
    return ModelConstants({}, {}, probe_logits, boundary_logits=boundary_logits)


def check_probe_logits(runner: DenseRunner, constants: ModelConstants) -> None:
    """This runs the module on other weights than the trained ones, so it must not serve later."""
    probes = list(zip(constants.probe_logits, compute_probe_logits(runner), strict=False))
    for content, logits in probes:
        if content and not has_same_logits(np.frombuffer(content, np.float32), logits):
            raise InvalidJobError(
                "The model computes other outputs than in training, although its source files "
                f"are the same. {CONSTANT_REMEDY}."
            )
    # Cancellation and integer overflow of extreme values depend on the CPU and on PyTorch.
    has_same_arithmetic = all(content == logits.tobytes() != b"" for content, logits in probes)
    contents = constants.boundary_logits if has_same_arithmetic else constants.boundary_logits[:1]
    if not has_same_boundary_logits(runner, contents):
        raise InvalidJobError(
            "A constant that changes the model's outputs for full bags or large dense values, such "
            "as a length limit or a cap, differs from its value in training. "
            f"{CONSTANT_REMEDY}."
        )
