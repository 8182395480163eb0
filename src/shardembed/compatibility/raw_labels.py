"""The output types of an export from before 0.3.0, which did not record them."""

import re

import torch
from torch import Tensor
from torch.autograd.graph import Node

from shardembed.errors import InvalidJobError
from shardembed.models.checks.determinism import create_synthetic_input
from shardembed.models.execution.runner import DenseRunner

# The names of autograd nodes.
SIGMOID_PATTERN = re.compile(r"Sigmoid|BinaryCrossEntropyWithLogits|SoftMarginLoss")
EXPONENTIAL_PATTERN = re.compile(r"(Exp(2|m1)?|Softplus|Softmax|Tanh)Backward|PowBackward2", re.I)


def find_raw_labels(runner: DenseRunner) -> tuple[str, ...]:
    """Return the labels whose output reaches `model.loss` through no exponential function.

    The others must reach it only through a sigmoid, or not at all.
    """
    if (loss_function := runner.loss_function) is None:
        return ()
    path_kinds: dict[str, set[str]] = {}

    def record_paths(outputs: dict[str, Tensor], labels: dict[str, Tensor]) -> Tensor:
        leaves = {name: outputs[name].detach().requires_grad_() for name in labels}
        losses = loss_function(outputs | {name: leaves[name].clone() for name in labels}, labels)
        path_kinds.update({name: trace_paths(losses.grad_fn, leaves[name]) for name in labels})
        return torch.zeros_like(losses)

    synthetic = create_synthetic_input(runner.spec, runner.spec.get_synthetic_sample_count(), key=0)
    runner.loss_function = record_paths
    try:
        runner.train_micro_batch(*synthetic, 0, 0)
    finally:
        runner.loss_function = loss_function
    for name, kinds in path_kinds.items():
        if len(kinds) > 1 or "exponential" in kinds:
            raise InvalidJobError(
                f"The export does not record whether its output {name!r} is a logit. Export it "
                "again by a warm start with training.max_steps = 0, model.raw_outputs and "
                'export.max_log_loss_increase = "off".'
            )
    return tuple(name for name, kinds in path_kinds.items() if "other" in kinds)


def trace_paths(root: Node | None, output: Tensor) -> set[str]:
    """Return the kind of the first exponential function on each path from `output` to `root`."""
    pending, kinds = [(root, "other")], set()
    visited = set(pending)
    while pending:
        node, kind = pending.pop()
        if node is None:
            continue
        if getattr(node, "variable", None) is output:
            kinds.add(kind)
        elif SIGMOID_PATTERN.search(node.name()):
            kind = "sigmoid"
        elif EXPONENTIAL_PATTERN.search(node.name()):
            kind = "exponential"
        inputs = {(child, kind) for child, _ in node.next_functions} - visited
        visited |= inputs
        pending += inputs
    return kinds
