"""Which outputs of a model are logits, and which are raw values. See journal/serving-safety.md.

The operations between an output and the loss decide, because they do not depend on masks or on the
range of the labels. Where they leave both types possible, the slopes of the terms that fit the
label decide, without penalties and ranking terms. A job with several labels is probed twice: with
all labels scaled together, and with the other labels fixed.
"""

import contextlib
import itertools
import re
import sys
from collections.abc import Iterator
from typing import NamedTuple

import torch
from torch import Tensor

from shardembed.errors import InvalidJobError
from shardembed.models.auxiliary_labels import (
    bind_auxiliary_labels,
    bind_labels,
    count_active_terms,
)
from shardembed.models.determinism import (
    MAX_SYNTHETIC_SAMPLE_COUNT,
    create_synthetic_input,
    draw_values,
)
from shardembed.models.loss import LossFunction
from shardembed.models.loss_graph import (
    EXPONENTIAL_PATTERN,
    LOGISTIC_PATTERN,
    PathKind,
    trace_paths,
)
from shardembed.models.loss_slopes import (
    LABEL_SCALES,
    LossArguments,
    LossTerm,
    add_terms,
    measure_loss_terms,
)
from shardembed.models.runner import DenseRunner
from shardembed.models.synthetic_lengths import MIN_POSITIVE_LABEL
from shardembed.models.thread_limit import limit_thread_count

MIN_SAMPLE_COUNT = 64
NORMALIZED_SAMPLE_COUNT = 63  # It is odd, so that inverted labels have another sum.
LARGE_CAP = 1e6  # A value of `duration` at which `minimum(prediction, duration)` has no effect.
LAYER_PATTERN = re.compile(r"(Addmm|Mm|Bmm)Backward")


class OutputProbe(NamedTuple):
    is_raw: bool | None  # None if the type is unknown.
    kinds: set[PathKind]
    terms: list[LossTerm]  # Empty if `kinds` alone decides.
    active_term_counts: list[int]


def find_raw_labels(runner: DenseRunner, is_strict: bool = True) -> tuple[str, ...]:
    """Return the labels whose output is served without a sigmoid.

    An output of unknown type raises InvalidJobError if `is_strict`, and is a logit otherwise.
    """
    job, loss_function = runner.job, runner.loss_function
    if job.model.raw_outputs is not None or loss_function is None:
        return job.model.raw_outputs or ()
    calls = record_loss_arguments(runner, loss_function)
    loss_function = clamp_labels(loss_function, runner.spec.positive_label_names)
    results = {name: is_raw_output(name, loss_function, calls) for name in job.data.label_names}
    for name in runner.spec.positive_label_names:  # No classifier rejects the label 0.
        results[name] = results[name] or None
    if is_strict and (unknown := [name for name, is_raw in results.items() if is_raw is None]):
        raise InvalidJobError(
            f"model.loss does not show whether the output {unknown[0]!r} is a logit, which is "
            "served with a sigmoid, or a raw value, such as a probability or a duration. List the "
            "labels of the raw values in model.raw_outputs, or set it to [] if there is none."
        )
    return tuple(name for name, is_raw in results.items() if is_raw)


def clamp_labels(loss_function: LossFunction, names: tuple[str, ...]) -> LossFunction:
    """Return a loss that first raises the labels `names` to MIN_POSITIVE_LABEL."""

    def compute_loss(outputs: dict[str, Tensor], labels: dict[str, Tensor]) -> Tensor:
        clamped = {name: labels[name].clamp(min=MIN_POSITIVE_LABEL) for name in names}
        return loss_function(outputs, labels | clamped)

    return compute_loss if names else loss_function


def record_loss_arguments(runner: DenseRunner, loss_function: LossFunction) -> list[LossArguments]:
    """Return the arguments of the loss on fixed micro-batches, with any additional outputs."""
    calls: list[LossArguments] = []

    def record_call(outputs: dict[str, Tensor], labels: dict[str, Tensor]) -> Tensor:
        calls.append((dict(outputs), {name: values.round() for name, values in labels.items()}))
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


@torch.enable_grad()
def normalize_calls(loss_function: LossFunction, calls: list[LossArguments]) -> list[LossArguments]:
    """Return one call whose size and labels do not depend on `training.micro_batch_size`.

    Return `calls` if the loss accepts only their size.
    """
    outputs, labels = dict(calls[0][0]), calls[0][1]
    sample_shape = next(iter(labels.values())).shape
    draws = torch.tensor(draw_values(NORMALIZED_SAMPLE_COUNT * len(labels), 1)).round()
    labels = dict(
        zip(labels, draws.reshape(NORMALIZED_SAMPLE_COUNT, -1).T.contiguous(), strict=True)
    )
    try:
        for key, value in outputs.items():
            if isinstance(value, Tensor) and value.shape[:1] == sample_shape:
                outputs[key] = torch.cat([each[key] for each, _ in calls])[:NORMALIZED_SAMPLE_COUNT]
        loss_function(dict(outputs), {key: values.clone() for key, values in labels.items()})
    except (Exception, SystemExit):
        return calls
    return [(outputs, labels)]


@limit_thread_count()  # The loss is called hundreds of times on small tensors.
def is_raw_output(
    name: str, loss_function: LossFunction, recorded_calls: list[LossArguments]
) -> bool | None:
    """Return None if the type is unknown."""
    with contextlib.ExitStack() as stack:
        if "torch._dynamo" in sys.modules:  # A compiled graph hides its terms, and frees buffers.
            stack.enter_context(torch.compiler.set_stance("force_eager"))
        calls = normalize_calls(loss_function, recorded_calls)
        default = probe_output(name, loss_function, calls, recorded_calls)
        if len(calls[0][1]) == 1:
            return default.is_raw
        bound_loss = bind_auxiliary_labels(name, loss_function, calls)
        fixed = probe_output(name, bound_loss, calls, recorded_calls)
        is_raw = combine_probes(default, fixed)
        if is_raw is False and may_be_capped(fixed):
            labels = calls[0][1]
            caps = {key: torch.full_like(labels[key], LARGE_CAP) for key in labels if key != name}
            uncapped = probe_output(name, bind_labels(loss_function, caps), calls, recorded_calls)
            if uncapped.terms and add_terms(uncapped.terms).outward_slopes[0, 1] > 0:
                return uncapped.is_raw
        return is_raw


def may_be_capped(probe: OutputProbe) -> bool:
    """Return whether a loss without a sigmoid is flat just above the label 1, penalties aside."""
    slopes = [each.outward_slopes[0, 1] for each in probe.terms if not each.is_penalty()]
    return "logistic" not in probe.kinds and bool(slopes) and not any(slopes)


def probe_output(
    name: str,
    loss_function: LossFunction,
    calls: list[LossArguments],
    recorded_calls: list[LossArguments],
) -> OutputProbe:
    kinds = set(iterate_path_kinds(name, loss_function, calls))
    terms: list[LossTerm] = []
    if not kinds:
        is_raw = False if is_unused_output_a_logit(name, loss_function, recorded_calls) else None
    elif kinds <= {"logarithm", "other"}:
        is_raw = True
    else:
        terms = measure_loss_terms(name, loss_function, calls)
        if "logistic" in kinds and all(each.is_penalty() for each in terms):
            is_raw = False if kinds == {"logistic"} else None  # A mask selects no synthetic sample.
        else:
            is_raw = is_raw_by_terms(*select_terms(terms)) if terms else None
    return OutputProbe(is_raw, kinds, terms, count_active_terms(name, loss_function, calls))


def combine_probes(default: OutputProbe, fixed: OutputProbe) -> bool | None:
    """Return the type from the probes with `default` and with `fixed` auxiliary labels."""
    if not fixed.kinds or fixed.kinds < default.kinds or len(fixed.terms) < len(default.terms):
        return default.is_raw  # The fixed labels mask a term.
    # The default labels mask a term, or make its gradient non-finite.
    is_incomplete = default.active_term_counts < fixed.active_term_counts
    if fixed.is_raw:
        return True if is_incomplete or default.is_raw is not False else None
    if fixed.is_raw is None:
        # Another label that moves a step is either a regression target or a logit's offset.
        fitting, _ = select_terms(default.terms)
        has_moving_step = bool(fitting) and add_terms(fitting).has_moving_step()
        return None if is_incomplete or has_moving_step else default.is_raw
    if default.is_raw is False or not fixed.terms:
        return default.is_raw
    fitting, _ = select_terms(fixed.terms)
    if all(each.is_shift_invariant() or not each.uses_label for each in fitting):
        # Another label may be a regression target, unless `default` lacks a term at the scale 1.
        return False if default.active_term_counts[0] < fixed.active_term_counts[0] else None
    # A regression with an offset can resemble a logit near [0, 1], but not at all outputs.
    fit = add_terms(fitting)
    return False if fit.kinds == {"logistic"} or fit.is_always_outward() else None


def select_terms(terms: list[LossTerm]) -> tuple[list[LossTerm], list[LossTerm]]:
    """Return the terms that fit the label, and those together with any that may complete them."""
    ranking = [each for each in terms if each.is_shift_invariant()]
    # In `label * output.exp().sum().log() - label * output`, two terms form one ranking term.
    parts = [each for each in terms if each.uses_label and each not in ranking]
    for pair in itertools.combinations(parts, 2):
        if add_terms(pair).is_shift_invariant():
            ranking += pair
    pointwise = [each for each in terms if each not in ranking]
    unpenalized = [each for each in pointwise if not each.is_penalty()]
    if fitting := [each for each in unpenalized if each.uses_label]:
        return fitting, pointwise
    # The loss only ranks, or its target is not the output's own label.
    fitting = unpenalized + [each for each in terms if each in ranking and each.uses_label]
    return fitting or terms, terms


def is_raw_by_terms(fitting: list[LossTerm], terms: list[LossTerm]) -> bool | None:
    """Evidence of a cross-entropy takes precedence. If the evidence conflicts, return None."""
    fit, whole = add_terms(fitting), add_terms(terms)
    bounded = [each for each in terms if each.is_bounded()]
    # A margin also moves the step of `-logsigmoid(output - margin)`, but that loss has no minimum.
    # In `error - logsigmoid(2 * error)`, which is log-cosh, a second monotonic term gives it one.
    monotonic = [each for each in bounded if each.is_monotonic() and each not in fitting]
    if fit.has_moving_step() and not add_terms(fitting + monotonic).is_monotonic():
        return True
    # The error of a shifted or scaled `softplus` has the slopes of a cross-entropy near [0, 1].
    if all(each.is_absolute_error() if each in fitting else each.is_penalty() for each in terms):
        return True
    has_classifier = any(map(LossTerm.is_classifier, fitting))
    if fit.kinds == {"logistic"} or (has_classifier and whole.is_outward()):
        return False
    completed = [each for each in fitting if each.uses_label]
    completed += [each for each in bounded if each.has_exponential() and each not in completed]
    if completed and add_terms(completed).has_moving_minimum():
        return True
    # Other terms complete such a fit: `softplus` makes `-label * output` a cross-entropy, and `exp`
    # makes it a Poisson loss.
    bounded_fitting = [each for each in fitting if each in bounded]
    is_partial = any(map(LossTerm.is_linear, bounded_fitting)) or not fit.outward_slopes[:, 0].any()
    is_bounded = all(each in bounded for each in terms if each in fitting or each.has_exponential())
    if bounded_fitting and (saturating := add_terms(bounded)).has_exponential():
        if whole.is_outward():
            return False if saturating.stops_increase() or is_bounded else None
        if is_partial and saturating.stops_increase():
            return None
    if not fit.outward_slopes[0].isfinite().all():
        return True  # A loss on logits accepts every finite output.
    deciding = whole if is_partial else fit
    if deciding.has_exponential() and deciding.is_outward():
        is_unbounded = not fit.has_exponential() or not (bounded_fitting or fit.is_always_outward())
        return None if is_unbounded else False
    if not fit.has_exponential() or deciding.is_growing() or deciding.has_minimum_near_label():
        return True
    # `label * rate - rate.log()` with `rate = output.exp()` is an exponential survival loss.
    return True if fit.has_constant_slope() and whole.is_growing() else None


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
            except (AssertionError, IndexError, RuntimeError, ValueError, SystemExit):
                continue  # The loss does not accept such labels.
            yield from trace_paths(loss.grad_fn, output)
