"""What a server needs of the graph of a program: no shared state, and only PyTorch's operators."""

import subprocess
import sys
from collections.abc import Iterator
from typing import Any

import torch
from torch import Tensor, fx
from torch.export import ExportedProgram
from torch.export.graph_signature import InputKind
from torch.utils._pytree import tree_leaves, tree_map_only

from shardembed.errors import InvalidJobError
from shardembed.models.graphs.functions import COMPARISONS

OPERATOR_QUERY = """
import sys, torch
for name in sys.argv[1:]:
    namespace, operator = name.split("::")
    if not hasattr(getattr(torch.ops, namespace), operator):
        print(name)
"""


def iterate_nodes(program: ExportedProgram) -> Iterator[fx.Node]:
    """Include the subgraphs, such as that of a `torch.no_grad` block."""
    for module in program.graph_module.modules():
        if isinstance(module, fx.GraphModule):
            yield from module.graph.nodes


def clone_written_state(program: ExportedProgram, arguments: tuple[Any, ...]) -> None:
    """Give each call its own copy of the stored tensors that it writes, also through a view."""
    state, user_inputs = program.state_dict | program.constants, iter(tree_leaves(arguments))
    specs = program.graph_signature.input_specs
    inputs = [
        next(user_inputs) if spec.kind == InputKind.USER_INPUT else state[str(spec.target)]
        for spec in specs
    ]
    program.graph_module(*(copies := tree_map_only(Tensor, Tensor.clone, inputs)))
    graph = program.graph
    placeholders = graph.find_nodes(op="placeholder")
    for spec, node, copy in zip(specs, placeholders, copies, strict=True):
        if spec.kind != InputKind.USER_INPUT and isinstance(copy, Tensor) and copy._version:
            users = list(node.users)
            with graph.inserting_after(placeholders[-1]):
                clone = graph.call_function(torch.ops.aten.clone.default, (node,))
            clone.meta = users[0].meta | {"val": node.meta["val"]}
            for user in users:
                user.replace_input_with(node, clone)
    program.graph_module.recompile()


def check_operators(program: ExportedProgram) -> None:
    """Raise InvalidJobError for an operator that a process with only PyTorch does not have."""
    names = {
        node.target._schema.name
        for node in iterate_nodes(program)
        if isinstance(node.target, torch._ops.OpOverload) and node.target.namespace != "aten"
    }
    command = [sys.executable, "-P", "-c", OPERATOR_QUERY, *sorted(names)]
    if names and (missing_names := subprocess.check_output(command, text=True).split()):
        raise InvalidJobError(
            f"The model calls the custom operator {', '.join(missing_names)}, which a server "
            "without the model's code cannot load. Compute it with PyTorch's operators: a job with "
            "warm_start.path and training.max_steps = 0 gives the weights new code."
        )


def find_integer_arguments(program: ExportedProgram) -> set[int]:
    """Return the integers that the operators receive, such as the length of a window."""
    values = tree_leaves([[*node.args, *node.kwargs.values()] for node in iterate_nodes(program)])
    return {abs(value) for value in values if isinstance(value, int)}


def find_compared_numbers(program: ExportedProgram) -> set[float]:
    """Return the numbers that the operators compare a tensor with, such as the ID of a scene."""
    nodes = [x for x in iterate_nodes(program) if isinstance(x.target, torch._ops.OpOverload)]
    comparisons = [x for x in nodes if x.target._opname in COMPARISONS]  # type: ignore[union-attr]
    values = tree_leaves([list(node.args) for node in comparisons])
    return {value for value in values if isinstance(value, int | float) and abs(value) < 2**23}


def estimate_value_count(program: ExportedProgram, sample_count: int, length: int) -> float:
    """Return the size of the largest tensor that grows with the `length` of the sequences."""
    inputs = {node.name: node for node in program.graph.find_nodes(op="placeholder")}
    # The sample counts of the inputs have different symbols, or are constants.
    traced_counts = [inputs[x].meta["val"].shape[0] for x in program.graph_signature.user_inputs]
    expressions = [each.node.expr for each in traced_counts if isinstance(each, torch.SymInt)]
    sample_symbols = {symbol for each in expressions for symbol in each.free_symbols}
    largest_count = 0
    for node in iterate_nodes(program):
        tensors = [each for each in tree_leaves(node.meta.get("val")) if isinstance(each, Tensor)]
        counts: list[Any] = [tensor.numel() for tensor in tensors]
        if node.target is torch.ops.aten.scaled_dot_product_attention.default:
            query, key = (each.meta["val"] for each in tree_leaves(node.args[:2]))
            counts.append(query.numel() // query.shape[-1] * key.shape[-2])  # Its scores.
        for expression in (each.node.expr for each in counts if isinstance(each, torch.SymInt)):
            if symbols := expression.free_symbols - sample_symbols:
                sizes = dict.fromkeys(symbols, length) | dict.fromkeys(sample_symbols, sample_count)
                largest_count = max(largest_count, int(expression.subs(sizes)))
    return largest_count if sample_symbols else largest_count * sample_count / int(traced_counts[0])
