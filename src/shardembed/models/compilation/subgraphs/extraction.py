"""Builds the graph that one group of samples runs, and the main graph that calls it."""

import functools
import itertools
import operator
from typing import Any

import torch
from msgspec.structs import replace
from torch import Tensor, fx

from shardembed.models.compilation.graph_editing import add_call, define_operator, get_value
from shardembed.models.compilation.subgraphs.axes import (
    Axis,
    Labels,
    has_tokens,
    list_all_factors,
    list_factors,
)
from shardembed.models.compilation.subgraphs.padding import Guard, PaddingAnalysis
from shardembed.models.compilation.subgraphs.partition import Input, Partition, find_input
from shardembed.models.compilation.subgraphs.propagation import Member, is_local
from shardembed.models.programs.records import SAMPLES, STATIC, TOKENS, Factor, Stage, Transfer

aten = torch.ops.aten


def create_handle(*_: object) -> Tensor:
    """A handle has no value. It keeps the calls in order."""
    return torch.empty(1, dtype=torch.int16)


# The main graph passes the inputs of all stages so far, so that it overwrites none of them.
RUN_STAGE = define_operator(
    "run_stage(int subgraph, Tensor[] inputs, Tensor? handle) -> Tensor", create_handle
)
END_STAGE = define_operator(
    "end_stage(Tensor[] results, Tensor? handle) -> Tensor",
    create_handle,
    layout=torch.Tag.needs_contiguous_strides,
)
# `index` counts the tensors of all stages, since the compiler may move it past a later one.
RECEIVE = define_operator(
    "receive(int subgraph, int index, Tensor handle, SymInt[] shape, ScalarType dtype) -> Tensor",
    lambda *args: torch.empty(args[3], dtype=args[4]),
)


def describe_transfer(node: fx.Node, labels: Labels, is_trimmed: bool) -> Transfer:
    value, factors = get_value(node), list[Factor]()
    for each in list_all_factors(tuple(value.shape), labels):
        if not isinstance(each, Axis):
            factors.append(Factor(STATIC, each))
        elif each.is_tokens and is_trimmed:
            factors.append(Factor(TOKENS, each.size, each.leading_count, each.trailing_count))
        else:
            factors.append(Factor(STATIC if each.is_tokens else SAMPLES, each.size))
    return Transfer(factors, str(value.dtype).removeprefix("torch."))


def describe_stages(
    partition: Partition, padding: PaddingAnalysis | None, gradients: set[fx.Node]
) -> list[Stage]:
    def describe_result(node: fx.Node) -> Transfer:
        labels = partition.members[node].labels
        value = padding.get_padding(node) if padding and has_tokens(labels) else None
        transfer = describe_transfer(node, labels, bool(padding))
        if node in gradients:
            return replace(transfer, is_gradient=True)
        return replace(transfer, padding=value)

    stages = [
        Stage(
            [describe_transfer(*x, bool(padding)) for x in inputs],
            list(map(describe_result, nodes)),
        )
        for inputs, nodes in zip(partition.inputs, partition.results, strict=True)
    ]
    if padding and padding.guards:
        stages[-1].results.append(Transfer([], "int64"))
    return stages


class SubgraphBuilder:
    """The arguments of its graph are the sample count, the length and the first stage's inputs."""

    def __init__(
        self,
        partition: Partition,
        stages: list[Stage],
        padding: PaddingAnalysis | None,
        length: int,
    ) -> None:
        """Without `padding`, the groups have all tokens."""
        self._members, self._padding, self.graph = partition.members, padding, fx.Graph()
        self._sample_count, self._token_count = map(self.graph.placeholder, ("samples", "tokens"))
        self._values: dict[Input, fx.Node] = {}
        self._computed: dict[fx.Node, fx.Node] = {}
        self._failure_counts: list[fx.Node] = []
        self._inputs = {
            each: self.graph.placeholder(f"input_{index}")
            for index, each in enumerate(partition.inputs[0])
        }
        handle = None
        for stage, inputs, nodes in zip(stages, partition.inputs, partition.results, strict=True):
            for index, each in enumerate(inputs):
                shape, dtype = self._get_group_shape(stage.inputs[index]), get_value(each[0]).dtype
                if each not in self._inputs:
                    self._inputs[each] = self._call(
                        RECEIVE, 0, len(self._inputs), handle, shape, dtype
                    )
            self._add_ancestors(nodes)
            results = [self._computed[node] for node in nodes]
            if len(stage.results) > len(nodes):  # A group with all tokens cannot fail.
                add = functools.partial(self._call, aten.add.Tensor)
                count = functools.reduce(add, self._failure_counts)
                results.append(self._call(aten.mul.Tensor, count, self._add_tokens(-length)))
            handle = self._call(END_STAGE, results, handle)
        self.graph.output((handle,))

    def _call(self, function: Any, *args: Any, **kwargs: Any) -> fx.Node:
        return self.graph.call_function(function, args, kwargs)

    def _get_size(self, factor: int | Axis) -> Any:
        if not isinstance(factor, Axis):
            return factor
        if not factor.is_tokens:
            return self._sample_count
        return self._add_tokens(factor.size - factor.length) if self._padding else factor.size

    def _add_tokens(self, count: int) -> fx.Node:
        return self._call(operator.add, self._token_count, count)

    def _get_shape(self, node: fx.Node, labels: Labels) -> list[Any]:
        multiply: Any = functools.partial(self._call, operator.mul)
        return [
            functools.reduce(multiply, map(self._get_size, list_factors(size, label)), 1)
            for size, label in zip(get_value(node).shape, labels, strict=True)
        ]

    def _get_group_shape(self, transfer: Transfer) -> list[Any]:
        return [
            (size, self._sample_count, self._add_tokens(leading_count + trailing_count))[kind]
            for kind, size, leading_count, trailing_count in transfer.factors
        ]

    def _get_operand(self, node: fx.Node, labels: Labels) -> fx.Node:
        if (node, labels) not in self._values:
            assert not is_local(self._members, node)
            if node.target is aten.full.default:
                shape = self._get_shape(node, labels)
                value = self._call(node.target, shape, *node.args[1:], **node.kwargs)
            elif find_input(self._members, node, labels) == (node, labels):
                shape = self._get_shape(node, labels)
                value = self._call(aten.reshape.default, self._inputs[node, labels], shape)
            else:
                source = self._get_operand(node.all_input_nodes[0], labels)
                value = self._call(node.target, source, *node.args[1:])
            self._values[node, labels] = value
        return self._values[node, labels]

    def _add_ancestors(self, results: list[fx.Node]) -> None:
        """A node is added in the last possible stage, so that fewer values are kept."""
        required = set(results)
        for node in reversed(self._members):
            if node in required:
                required.update(x for x in node.all_input_nodes if is_local(self._members, x))
        for node, member in self._members.items():
            if node in required and node not in self._computed:
                operands = [self._get_operand(*each) for each in member.list_operands()]
                value = self._copy_node(node, member, operands)
                self._computed[node] = value
                if is_local(self._members, node):
                    self._values[node, member.labels] = value
                if self._padding and (guard := self._padding.guards.get(node)):
                    self._add_guard(guard, value, operands)

    def _copy_node(self, node: fx.Node, member: Member, operands: list[fx.Node]) -> fx.Node:
        if member.operator.kind == "reshape" or node.target is aten.expand.default:
            function = node.target if node.target is aten.expand.default else aten.reshape.default
            return self._call(function, operands[0], self._get_shape(node, member.labels))
        if member.operator.windows and node.target is not aten.cat.default:
            (window,), shapes = member.operator.windows, member.operator.shapes
            bounds: list[Any] = [window.start, window.start + shapes[1][window.dimension]]
            for _, axis in member.ports[0][window.dimension] if self._padding else ():
                bounds = [
                    self._add_tokens(x - axis.length) if x >= axis.stop else x for x in bounds
                ]
            return self._call(node.target, *operands, window.dimension, *bounds)
        remaining = iter(operands)
        args, kwargs = fx.node.map_arg((node.args, node.kwargs), lambda _: next(remaining))
        return self._call(node.target, *args, **kwargs)

    def _add_guard(self, guard: Guard, result: fx.Node, operands: list[fx.Node]) -> None:
        if guard.min_result is not None:
            failures = self._call(aten.le.Scalar, result, guard.min_result)
        else:
            bound = self._add_tokens(guard.bound_offset)
            failures = self._call(aten.ge.Scalar, operands[guard.bound_port], bound)
        self._failure_counts.append(self._call(aten.sum.default, failures))


def build_main_graph(
    graph: fx.Graph, partition: Partition, stages: list[Stage], subgraph_index: int
) -> fx.Graph:
    main, copies = fx.Graph(), dict[fx.Node, Any]()
    inputs, handle, indices = list[fx.Node](), None, itertools.count()
    for stage in range(len(partition.results) + 1):
        for node in graph.nodes:
            is_output = node.op == "output"
            count = len(partition.results) if is_output else partition.preceding_counts[node]
            if count == stage and node not in partition.members:
                copies[node] = main.node_copy(node, copies.__getitem__)
        if stage == len(partition.results):
            break
        for (node, _), transfer in zip(partition.inputs[stage], stages[stage].inputs, strict=True):
            inputs.append(add_call(main, aten.reshape.default, copies[node], transfer.sample_shape))
        handle = add_call(main, RUN_STAGE, subgraph_index, list(inputs), handle)
        for index, node in enumerate(partition.results[stage]):
            shape, value = stages[stage].results[index].sample_shape, get_value(node)
            result = add_call(
                main, RECEIVE, subgraph_index, next(indices), handle, shape, value.dtype
            )
            copies[node] = add_call(main, aten.reshape.default, result, list(value.shape))
    main.eliminate_dead_code()
    return main
