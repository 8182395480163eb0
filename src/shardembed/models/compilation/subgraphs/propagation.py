"""Finds the nodes that have samples and tokens, by following those axes in both directions."""

from collections import deque
from typing import NamedTuple

from torch import fx

from shardembed.models.compilation.subgraphs.axes import (
    AxisConflictError,
    Labels,
    has_samples,
    has_tokens,
)
from shardembed.models.compilation.subgraphs.operators import Operator, unify_ports

Operators = dict[fx.Node, Operator]  # In the order of the graph.


class Member(NamedTuple):
    """A node of a subgraph. Without samples in its result, the results of the groups are added."""

    operator: Operator
    ports: list[Labels]

    @property
    def labels(self) -> Labels:
        return self.ports[-1]

    def list_operands(self) -> list[tuple[fx.Node, Labels]]:
        return list(zip(self.operator.operands, self.ports, strict=False))


Members = dict[fx.Node, Member]  # In the order of the graph.


def is_local(members: Members, node: fx.Node) -> bool:
    """Return whether each group computes its own part of `node`."""
    return node in members and has_samples(members[node].labels)


def has_both_axes(labels: Labels) -> bool:
    return has_samples(labels) and has_tokens(labels)


def is_member(member: Member, members: Members) -> bool:
    """A node without tokens belongs to the subgraph if all its samples come from there."""
    if any(map(has_both_axes, member.ports)):
        return True
    sources = [operand for operand, labels in member.list_operands() if has_samples(labels)]
    is_product = member.operator.kind == "product"
    return bool(sources) and not is_product and all(is_local(members, x) for x in sources)


def propagate_axes(operators: Operators, seeds: dict[fx.Node, Labels]) -> Members:
    """Also remove the nodes from `operators` that cannot run in groups."""
    while True:
        labels, members, conflicts = dict(seeds), Members(), set[fx.Node]()
        pending = deque(user for seed in seeds for user in (seed, *seed.users))
        while pending:
            node = pending.popleft()
            if node not in operators or node in conflicts:
                continue
            operator = operators[node]
            nodes = (*operator.operands, node)
            try:
                member = Member(operator, unify_ports(node, operator, list(map(labels.get, nodes))))
            except AxisConflictError:
                conflicts.add(node)
                continue
            if not is_member(member, members):
                continue
            if node not in members:
                pending += node.users
            members[node] = member
            for each, port in zip(nodes, member.ports, strict=True):
                is_labeled = has_both_axes(port) or is_local(members, each)
                if each in operators and is_labeled and labels.get(each) != port:
                    labels[each] = port
                    pending += (each, *each.users)
        if not conflicts:
            return {node: members[node] for node in operators if node in members}
        for node in conflicts:
            del operators[node]
