"""Which outputs of a model are logits, and which are raw values. See journal/serving-safety.md.

The operations between an output and the loss decide, because they do not depend on masks or on the
range of the labels. Where they leave both types possible, the slopes of the loss decide.
"""

import itertools
import re
from collections.abc import Iterator
from typing import Literal

import torch
from torch import Tensor
from torch.autograd.function import BackwardCFunction

from shardembed.errors import InvalidJobError
from shardembed.models.determinism import MAX_SYNTHETIC_SAMPLE_COUNT, create_synthetic_input
from shardembed.models.loss import LossFunction
from shardembed.models.loss_slopes import (
    LossArguments,
    SlopeProbe,
    compute_gradient_without,
    exceeds_logistic_range,
    has_finite_minimum,
    is_label_dependent,
    is_smooth_absolute_error,
)
from shardembed.models.runner import DenseRunner
from shardembed.models.thread_limit import limit_thread_count

# Both lie outside [0, 1]. A loss on logits moves them outward, and a loss on raw values inward.
NEGATIVE_OUTPUT, POSITIVE_OUTPUT = -0.25, 1.25
# No sigmoid is saturated at these.
SMALL_OUTPUTS = (-1.0, 0.5, 2.0)
# Between this magnitude and twice that, the slope of a loss on logits does not grow.
SATURATED_OUTPUT = 15.0
# A slope that grows by less than this factor there is that of a polynomial.
MAX_POLYNOMIAL_GROWTH = 10.0
MIN_SAMPLE_COUNT = 64
# Labels of 0 and 1 are multiplied by these, to reach branches such as `if (seconds > 30).any()`.
LABEL_SCALES = (1.0, 0.5, 5.0, 1e3, 1e6, -1.0)
# The names of autograd nodes.
LOGISTIC_PATTERN = re.compile(
    r"(Sigmoid|LogSigmoid|BinaryCrossEntropyWithLogits|SoftMarginLoss)Backward"
)
EXPONENTIAL_PATTERN = re.compile(
    r"(Exp(2|m1)?|Softplus|.*Softmax|Log.*exp2?|Tanh)Backward|PowBackward2", re.I
)
LOGISTIC_OR_EXPONENTIAL_PATTERNS = (LOGISTIC_PATTERN, EXPONENTIAL_PATTERN)
LOGARITHM_PATTERN = re.compile(r"Log(2|10|1p|it)?Backward")
LAYER_PATTERN = re.compile(r"(Addmm|Mm|Bmm)Backward")

# The first of these operations on a path from an output to the loss. "other" if there is none.
PathKind = Literal["logistic", "exponential", "logarithm", "other"]


def find_raw_labels(runner: DenseRunner, is_strict: bool = True) -> tuple[str, ...]:
    """Return the labels whose output is served without a sigmoid.

    An output of unknown type raises InvalidJobError if `is_strict`, and is a logit otherwise.
    """
    job, loss_function = runner.job, runner.loss_function
    if job.model.raw_outputs is not None or loss_function is None:
        return job.model.raw_outputs or ()
    calls = record_loss_arguments(runner, loss_function)
    results = {name: is_raw_output(name, loss_function, calls) for name in job.data.label_names}
    if is_strict and (unknown := [name for name, is_raw in results.items() if is_raw is None]):
        raise InvalidJobError(
            f"model.loss does not show whether the output {unknown[0]!r} is a logit, which is "
            "served with a sigmoid, or a raw value, such as a probability or a duration. List the "
            "labels of the raw values in model.raw_outputs, or set it to [] if there is none."
        )
    return tuple(name for name, is_raw in results.items() if is_raw)


def record_loss_arguments(runner: DenseRunner, loss_function: LossFunction) -> list[LossArguments]:
    """Return the arguments of the loss on fixed micro-batches, with any additional outputs."""
    calls: list[LossArguments] = []

    def record_call(outputs: dict[str, Tensor], labels: dict[str, Tensor]) -> Tensor:
        calls.append((dict(outputs), {name: values.clone() for name, values in labels.items()}))
        return torch.zeros(sample_count)

    training = runner.job.training
    sample_count = min(training.micro_batch_size, training.batch_size, MAX_SYNTHETIC_SAMPLE_COUNT)
    runner.loss_function = record_call
    try:
        for key in range(0, MIN_SAMPLE_COUNT, sample_count):
            runner.train_micro_batch(*create_synthetic_input(runner.spec, sample_count, key), 0, 0)
    finally:
        runner.loss_function = loss_function
    return calls


@limit_thread_count()  # The loss is called hundreds of times on small tensors.
def is_raw_output(
    name: str, loss_function: LossFunction, calls: list[LossArguments]
) -> bool | None:
    """Return None if the type is unknown."""
    kinds = set(iterate_path_kinds(name, loss_function, calls))
    if not kinds:
        return False if is_unused_output_a_logit(name, loss_function, calls) else None
    if kinds <= {"logarithm", "other"}:
        return True
    probe = SlopeProbe(name, loss_function, calls)
    if is_smooth_absolute_error(probe):
        return True
    if kinds == {"logistic"}:
        return False
    exponential_slopes = probe.compute_slopes_through(
        SMALL_OUTPUTS, LOGISTIC_OR_EXPONENTIAL_PATTERNS
    )
    is_ranking_only = not exponential_slopes.nan_to_num().any()
    if is_ranking_only and has_finite_minimum(probe):
        return True  # An error plus a ranking loss, whatever their weights.
    if "logistic" in kinds and (
        is_logistic_with_penalty(name, loss_function, calls) or is_logistic_with_ranking(probe)
    ):
        return False
    has_growing_term = has_growing_exponential_term(probe)
    # A ranking term may outweigh such a term in the slopes below.
    if (
        has_growing_term
        and is_label_dependent(probe.compute_slopes([0.0]))
        and probe.compute_label_slope(1, POSITIVE_OUTPUT) > 0
    ):
        return True
    may_have_penalty = "other" in kinds and not (
        has_growing_term or is_ranking_only or exceeds_logistic_range(probe, SATURATED_OUTPUT)
    )
    return is_raw_by_outward_slopes(name, loss_function, calls, may_have_penalty)


def is_raw_by_outward_slopes(
    name: str, loss_function: LossFunction, calls: list[LossArguments], may_have_penalty: bool
) -> bool | None:
    """`may_have_penalty` says that the loss may be a cross-entropy plus a penalty on the logit."""
    slopes = compute_outward_slopes(name, loss_function, calls, NEGATIVE_OUTPUT, POSITIVE_OUTPUT)
    if slopes is None or not slopes.isfinite().all():
        return True  # A loss on logits accepts every finite output.
    if (slopes < 0).all():
        return False
    near, far = (
        compute_outward_slopes(name, loss_function, calls, -magnitude, magnitude)
        for magnitude in (SATURATED_OUTPUT, 2 * SATURATED_OUTPUT)
    )
    if near is None or far is None:
        return None
    if not (far > 1.5 * near.clamp(min=0) + 1e-3).any():
        return None
    if may_have_penalty and (far.abs() <= MAX_POLYNOMIAL_GROWTH * near.abs()).all():
        # The term that grows is either an error or a penalty on a logit.
        return True if has_direct_error(name, loss_function, calls) else None
    return True


@torch.enable_grad()
def has_direct_error(name: str, loss_function: LossFunction, calls: list[LossArguments]) -> bool:
    """Return whether the terms without an exponential function are flat at the label."""
    outputs, labels = calls[0]
    output = labels[name].clone().requires_grad_()
    label_copies = {key: values.clone() for key, values in labels.items()}
    loss = loss_function(outputs | {name: output.clone()}, label_copies).sum()
    return not compute_gradient_without(LOGISTIC_OR_EXPONENTIAL_PATTERNS, loss, output).any()


@torch.enable_grad()
def is_logistic_with_penalty(
    name: str, loss_function: LossFunction, calls: list[LossArguments]
) -> bool:
    """Return whether the output's label affects its gradient only through logistic operations."""
    for (outputs, labels), scale in itertools.product(calls, LABEL_SCALES):
        gradients = []
        for values in (labels[name], 1 - labels[name]):
            output = outputs[name].detach().requires_grad_()
            scaled = {key: each * scale for key, each in (labels | {name: values}).items()}
            try:
                loss = loss_function(outputs | {name: output.clone()}, scaled).sum()
            except (AssertionError, IndexError, RuntimeError, ValueError):
                break  # The loss does not accept such labels.
            gradients.append(compute_gradient_without([LOGISTIC_PATTERN], loss, output))
        if len(gradients) == 2 and not torch.allclose(gradients[0], gradients[1]):
            return False
    return True


def is_logistic_with_ranking(probe: SlopeProbe) -> bool:
    """Return whether the label sets the level of the output only through logistic operations."""
    logistic_slopes = probe.compute_slopes_through(SMALL_OUTPUTS, [LOGISTIC_PATTERN])
    other_slopes = probe.compute_slopes(SMALL_OUTPUTS, blocked=[LOGISTIC_PATTERN])
    return is_label_dependent(logistic_slopes) and not is_label_dependent(other_slopes)


def has_growing_exponential_term(probe: SlopeProbe) -> bool:
    """Return whether the loss has a term such as `exp(output)` or `softplus(output) ** 2`."""
    values = (SATURATED_OUTPUT, 2 * SATURATED_OUTPUT)
    near, far = probe.compute_slopes_through(values, [EXPONENTIAL_PATTERN]).T
    return bool(((near > 0) & (far > 1.5 * near)).any())


def is_unused_output_a_logit(
    name: str, loss_function: LossFunction, calls: list[LossArguments]
) -> bool:
    """The model may derive it from additional outputs, as the score of two towers."""
    outputs, labels = calls[0]
    additional = {
        key: value
        for key, value in outputs.items()
        if key not in labels and isinstance(value, Tensor) and value.requires_grad
    }
    kinds = {kind for key in additional for kind in iterate_path_kinds(key, loss_function, calls)}
    if kinds and kinds.isdisjoint({"logistic", "exponential"}):
        return False  # The loss is a regression.
    # Search the operations after the last layer for an activation function.
    pending, visited = [outputs[name].grad_fn], {each.grad_fn for each in additional.values()}
    while kinds and pending:
        if (node := pending.pop()) and node not in visited and not LAYER_PATTERN.match(node.name()):
            if LOGISTIC_PATTERN.match(node.name()) or EXPONENTIAL_PATTERN.match(node.name()):
                return False
            visited.add(node)
            pending += [child for child, _ in node.next_functions]
    return True


@torch.enable_grad()
def iterate_path_kinds(
    name: str, loss_function: LossFunction, calls: list[LossArguments]
) -> Iterator[PathKind]:
    for outputs, labels in calls:
        for scale in LABEL_SCALES:
            output = outputs[name].detach().requires_grad_()
            scaled = {key: values * scale for key, values in labels.items()}
            try:
                loss = loss_function(outputs | {name: output.clone()}, scaled)
            except (AssertionError, IndexError, RuntimeError, ValueError):
                continue  # The loss does not accept such labels.
            yield from trace_paths(loss, output)


def trace_paths(loss: Tensor, output: Tensor) -> Iterator[PathKind]:
    pending: list[tuple[torch.autograd.graph.Node | None, PathKind]] = [(loss.grad_fn, "other")]
    visited = set(pending)
    while pending:
        node, kind = pending.pop()
        if node is None:
            continue
        if getattr(node, "variable", None) is output:
            yield kind
        elif LOGISTIC_PATTERN.match(node.name()):
            kind = "logistic"
        elif EXPONENTIAL_PATTERN.match(node.name()) or isinstance(node, BackwardCFunction):
            kind = "exponential"  # A custom function may be one.
        elif LOGARITHM_PATTERN.match(node.name()):
            kind = "logarithm"
        inputs = {(child, kind) for child, _ in node.next_functions} - visited
        visited |= inputs
        pending += inputs


@torch.enable_grad()
def compute_outward_slopes(
    name: str,
    loss_function: LossFunction,
    calls: list[LossArguments],
    negative_output: float,
    positive_output: float,
) -> Tensor | None:
    """Return the derivative of the loss for an outward move, for the labels 0 and 1."""
    slopes = torch.zeros(2)
    for outputs, labels in calls:
        moves = torch.zeros(2, requires_grad=True)
        trial = torch.where(
            labels[name] == 1, positive_output + moves[1], negative_output - moves[0]
        )
        label_copies = {key: values.clone() for key, values in labels.items()}
        try:
            loss = loss_function(outputs | {name: trial}, label_copies).sum()
        except (AssertionError, RuntimeError, ValueError):
            return None
        slopes += torch.autograd.grad(loss + 0 * moves.sum(), moves)[0]
    return slopes
