"""Proves that the backward pass of a subgraph is linear in the gradients that it receives.

Samples with equal inputs can then run as one, with the sum of their gradients.
"""

from collections.abc import Collection

import torch
from torch import fx

from shardembed.models.compilation.graph_editing import COPIES, is_zero
from shardembed.models.compilation.subgraphs.operators import SUMS
from shardembed.models.compilation.subgraphs.propagation import Member, Members, is_local


def is_linear(node: fx.Node, member: Member, linear: set[fx.Node]) -> bool:
    """At least one operand is in `linear`."""

    def are_linear(*values: object) -> bool:
        return all((isinstance(x, fx.Node) and x in linear) or is_zero(x) for x in values)

    def has_one_linear(*values: object) -> bool:
        return sum(isinstance(x, fx.Node) and x in linear for x in values) == 1

    kind, operands, args = member.operator.kind, member.operator.operands, node.args
    if kind in ("reshape", "permutation", "windows") or node.target in (*COPIES, *SUMS):
        return are_linear(*operands)
    if kind == "product":
        return are_linear(*operands[:-2]) and has_one_linear(*operands[-2:])
    match node.target.overloadpacket.__name__:  # type: ignore[union-attr]
        case "add" | "sub" | "neg":
            return are_linear(*args[:2])
        case "mul":
            return has_one_linear(*args)
        case "div":
            return not node.kwargs and not has_one_linear(args[1])
        case "fma":
            return has_one_linear(*args[:2]) and are_linear(args[2])
        case "where":
            return are_linear(*args[1:])
        case "convert_element_type":
            return args[1] in (torch.float32, torch.float64)
    return False


def find_linear_nodes(members: Members, gradients: Collection[fx.Node]) -> set[fx.Node] | None:
    """Return the members that depend on `gradients`, or None if one of them is not linear."""
    linear, results = set(gradients), set[fx.Node]()
    for node, member in members.items():
        if not linear.isdisjoint(member.operator.operands):
            if not is_linear(node, member, linear):
                return None
            results.add(node)
            if is_local(members, node):  # A sum over the samples is equal for all of them.
                linear.add(node)
    return results
