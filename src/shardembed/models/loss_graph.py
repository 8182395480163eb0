"""Reads the autograd graph between one output and the result of `model.loss`.

A term of the loss starts at the last operation that is not linear in the output. All paths without
such an operation form one more term.
"""

import re
from collections import defaultdict
from collections.abc import Iterator
from typing import Literal

import torch
from torch import Tensor
from torch.autograd.function import BackwardCFunction
from torch.autograd.graph import GradientEdge, Node, get_gradient_edge
from torch.utils.hooks import RemovableHandle

# The first of these operations on a path from an output to the loss. "other" if there is none.
PathKind = Literal["logistic", "exponential", "logarithm", "other"]
# The names of a term's operations. They identify it even if a branch of the loss adds other terms.
Signature = frozenset[str]

# The names of autograd nodes.
LOGISTIC_PATTERN = re.compile(
    r"(Sigmoid|LogSigmoid|BinaryCrossEntropyWithLogits|SoftMarginLoss)Backward"
)
EXPONENTIAL_PATTERN = re.compile(
    r"(Exp(2|m1)?|Softplus|.*Softmax|Log.*exp2?|Tanh)Backward|PowBackward2", re.I
)
LOGARITHM_PATTERN = re.compile(r"Log(2|10|1p|it)?Backward")
LINEAR_PATTERN = re.compile(
    r"(Add|Rsub|Neg|Sum|Nansum|Mean|Where|Masked.*|Index.*|Gather|Scatter(Add)?|Select|Slice"
    r"|Stack|Cat|Unbind|Split.*|.*View|Reshape.*|(Un)?squeeze|Expand|Repeat|T|Transpose|Permute"
    r"|Tri[lu]|Diag.*|Clone|ToCopy|Alias|NanToNum|NllLoss)Backward|.*::(AccumulateGrad|Copy.*)",
    re.I,
)
PRODUCT_PATTERN = re.compile(r"(Mul|Dot|Mv|Mm)Backward")


def trace_paths(root: Node | None, output: Tensor) -> Iterator[PathKind]:
    pending: list[tuple[Node | None, PathKind]] = [(root, "other")]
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


def iterate_term_gradients(
    loss: Tensor, output: Tensor
) -> Iterator[tuple[Signature, set[PathKind], Tensor]]:
    """Yield the gradient of `output` for each term. Terms with equal signatures are added."""
    root = loss.sum() + 0 * output.sum()
    root_node = get_gradient_edge(root).node
    inputs = find_inputs(root_node, get_gradient_edge(output).node)
    linear_inputs = {node: each for node, each in inputs.items() if is_linear(node, inputs)}
    term_nodes = [
        node for node in list_nodes(root_node, linear_inputs) if node not in linear_inputs
    ]
    weights: dict[Signature, dict[GradientEdge, Tensor]] = defaultdict(dict)

    def register_interceptor(node: Node) -> RemovableHandle:
        signature = frozenset(each.name() for each in list_nodes(node, inputs))

        def intercept_gradients(gradients: tuple[Tensor | None, ...]) -> tuple[None, ...]:
            for index, gradient in enumerate(gradients):
                if gradient is not None:
                    weights[signature][GradientEdge(node, index)] = gradient
            return (None,) * len(gradients)

        return node.register_prehook(intercept_gradients)

    # The first pass stops at each term, so it finds the terms' weights and the linear gradient.
    handles = list(map(register_interceptor, term_nodes))
    yield frozenset(), {"other"}, torch.autograd.grad(root, output, retain_graph=True)[0]
    for handle in handles:
        handle.remove()
    for signature, edges in weights.items():
        kinds = {kind for edge in edges for kind in trace_paths(edge.node, output)}
        (gradient,) = torch.autograd.grad([*edges], output, [*edges.values()], retain_graph=True)
        yield signature, kinds, gradient


def find_inputs(root: Node, leaf: Node) -> dict[Node, list[Node]]:
    """Return the inputs of each node, for only the paths between `root` and `leaf`."""
    consumers: dict[Node, list[Node]] = defaultdict(list)
    pending = [root]
    while pending:
        for child, _ in (node := pending.pop()).next_functions:
            if child is not None:
                if child not in consumers:
                    pending.append(child)
                consumers[child].append(node)
    nodes = set(list_nodes(leaf, consumers))
    return {node: [child for child, _ in node.next_functions if child in nodes] for node in nodes}


def list_nodes(start: Node, neighbors: dict[Node, list[Node]]) -> list[Node]:
    nodes, visited = [start], {start}
    for node in nodes:
        for neighbor in neighbors.get(node, ()):
            if neighbor not in visited:
                visited.add(neighbor)
                nodes.append(neighbor)
    return nodes


def is_linear(node: Node, inputs: dict[Node, list[Node]]) -> bool:
    if PRODUCT_PATTERN.match(node.name()):
        return len(inputs[node]) == 1
    if node.name().startswith("DivBackward"):
        return all(divisor not in inputs for divisor, _ in node.next_functions[1:])
    if node.name().startswith("SubBackward"):  # `output - output.logsumexp(0)` is one log-softmax.
        return not any(each.name().startswith("Logsumexp") for each in inputs[node])
    return bool(LINEAR_PATTERN.match(node.name()))
