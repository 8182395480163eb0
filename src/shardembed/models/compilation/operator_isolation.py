"""Hides an operator from Inductor unless its generated code is known to do what ATen does.

The program calls ATen for such an operator, and so has its results and errors. That includes the
rounded operators that compute a bucket or a comparison from the samples and constants. Those values
are often exactly at a boundary, as `log10(1000)` is, and scoring computes them with ATen.
"""

import operator
from typing import Any

import msgspec
import torch
from torch import Tensor, fx

from shardembed.models.call_arguments import UnsupportedArgumentError, encode_argument
from shardembed.models.compilation.elementwise_rewriting import find_view_source
from shardembed.models.compilation.graph_editing import (
    DTYPES,
    add_call,
    define_operator,
    get_value,
    is_random_node,
)
from shardembed.models.compilation.operator_lists import (
    EXACT_NAMES,
    INTEGER_DIVISION_NAMES,
    NON_NEGATIVE_INDEX_NAMES,
    ROUNDED_NAMES,
    SCATTER_NAMES,
    STEP_NAMES,
)
from shardembed.models.graphs.written_constants import reads_only_metadata
from shardembed.models.operator_log import get_storage_key, list_tensors
from shardembed.models.programs.aten_calls import AtenCall, call_aten
from shardembed.models.programs.records import UncompilableModelError

aten = torch.ops.aten
CALL_ATEN = define_operator(
    "call_aten(str description, Tensor[] tensors, SymInt[] sizes) -> Tensor[]",
    call_aten,
    layout=torch.Tag.needs_exact_strides,
)
HALF_DTYPES = (torch.bfloat16, torch.float16)
# Views whose schema does not say so.
VIEW_PREFIXES = ("_unsafe_view", "unsafe_split", "unsafe_chunk")


def get_name(node: fx.Node) -> str:
    """Return the name of the operator's functional form."""
    name = node.target.overloadpacket.__name__  # type: ignore[union-attr]
    if name.startswith("__"):
        return name.replace("__i", "__", 1)
    return name.removesuffix("_")


def list_results(node: fx.Node) -> list[Tensor]:
    return list_tensors(node.meta.get("val"))


def list_operands(node: fx.Node) -> list[Tensor]:
    if isinstance(node.target, torch._ops.OpOverload) and reads_only_metadata(node.target):
        return []
    return [tensor for each in node.all_input_nodes for tensor in list_results(each)]


def computes_values(node: fx.Node) -> bool:
    """Return False for a view, a size, and an operator for which Inductor itself calls ATen."""
    if isinstance(node.target, torch._ops.HigherOrderOperator):
        raise UncompilableModelError(f"it calls {node.target}")
    if not isinstance(node.target, torch._ops.OpOverload) or node.target.namespace == "profiler":
        return False
    if node.target.namespace not in ("aten", "prim"):  # Its code may read any tensor.
        raise UncompilableModelError(f"it calls the custom operator {node.target.name()}")
    if any(each.layout != torch.strided for each in list_results(node)):
        raise UncompilableModelError("it has a sparse tensor or gradient")
    tags, name = node.target.tags, get_name(node)
    is_view = (
        node.target.is_view or torch.Tag.inplace_view in tags or name.startswith(VIEW_PREFIXES)
    )
    has_unknown_size = torch.Tag.dynamic_output_shape in tags and name != "index"
    is_complex = any(each.is_complex() for each in (*list_operands(node), *list_results(node)))
    is_call = has_unknown_size or is_complex or is_random_node(node) or name == "native_dropout"
    return bool(list_results(node)) and not (is_view or is_call)


def has_generated_code(node: fx.Node) -> bool:
    name, operands, results = get_name(node), list_operands(node), list_results(node)
    if any(each.dtype not in (*DTYPES, *HALF_DTYPES) for each in (*operands, *results)):
        return False
    has_floats = any(each.is_floating_point() for each in operands)
    if name in INTEGER_DIVISION_NAMES and (name != "div" or node.kwargs.get("rounding_mode")):
        return not has_floats and type(node.args[1]) is int and node.args[1] > 0
    if name in ("_to_copy", "copy") and has_floats:  # C++ does not define an overflow.
        return results[0].is_floating_point() or results[0].dtype == torch.bool
    if name == "pow":  # ATen rejects a negative integer exponent.
        return results[0].is_floating_point()
    if name in SCATTER_NAMES:
        target, *others = list_tensors(fx.node.map_arg(node.args, get_value))
        return get_storage_key(target) not in map(get_storage_key, others)
    if name == "round":
        return not node.kwargs.get("decimals")
    return name in EXACT_NAMES or name in ROUNDED_NAMES


def is_exact(node: fx.Node) -> bool:
    name, tensors = get_name(node), (*list_operands(node), *list_results(node))
    if any(each.dtype in HALF_DTYPES for each in tensors):  # Inductor omits their roundings.
        return False
    if name == "sum" and (source := find_view_source(node.args[0])).target is aten._to_copy.default:
        return get_value(source.args[0]).dtype == torch.bool  # It counts a mask.
    if name not in EXACT_NAMES:  # Inductor would fold `arange(8) * 0.1` in double precision.
        return name != "arange" and not any(each.is_floating_point() for each in tensors)
    is_sum = name in ("add", "sub", "rsub")  # With `alpha`, ATen rounds only once.
    return not is_sum or (node.kwargs.get("alpha", 1), *node.args[2:]) in ((1,), (1, 1))


def has_jump(node: fx.Node) -> bool:
    has_discrete_result = any(not each.is_floating_point() for each in list_results(node))
    return has_discrete_result or get_name(node) in STEP_NAMES or not has_generated_code(node)


def find_trained_nodes(graph: fx.Graph, trained_inputs: list[fx.Node]) -> set[fx.Node]:
    """Follow the storages, since an operator may write to a view."""
    keys = {get_storage_key(get_value(each)) for each in trained_inputs}
    nodes = set()
    for node in graph.nodes:
        if not keys.isdisjoint(map(get_storage_key, list_operands(node))):
            nodes.add(node)
            keys.update(get_storage_key(x) for x in list_results(node) if x.is_floating_point())
    return nodes


def select_isolated_nodes(graph: fx.Graph, trained_inputs: list[fx.Node]) -> list[fx.Node]:
    trained_nodes, nodes = find_trained_nodes(graph, trained_inputs), []
    exact_keys: set[int] = set()  # Of the storages whose bits a jump depends on.
    for node in filter(computes_values, reversed(graph.nodes)):
        operands = list_operands(node)
        must_be_exact = not exact_keys.isdisjoint(map(get_storage_key, list_results(node)))
        if must_be_exact and not is_exact(node):
            # The last bits of trained values differ in any case. Batch normalization writes.
            must_be_exact = node not in trained_nodes and "batch_norm" not in get_name(node)
        if not has_generated_code(node) or (must_be_exact and not is_exact(node)):
            nodes.append(node)
        if must_be_exact and list_results(node)[0].is_floating_point():
            exact_keys.update(get_storage_key(x) for x in operands if x.dtype != torch.bool)
        elif has_jump(node):
            exact_keys.update(get_storage_key(x) for x in operands if x.is_floating_point())
    return nodes


def get_dimension_order(value: object) -> list[int] | None:
    return list(value.dim_order()) if isinstance(value, Tensor) else None


def find_output_argument(node: fx.Node) -> fx.Node | None:
    """Return `out` of a pointwise operator. That of a reduction also selects its precision."""
    output, target = node.kwargs.get("out"), node.target
    is_pointwise = isinstance(target, torch._ops.OpOverload) and torch.Tag.pointwise in target.tags
    return output if is_pointwise and isinstance(output, fx.Node) else None


def describe_call(node: fx.Node, tensors: list[fx.Node], sizes: list[fx.Node]) -> AtenCall:
    target: Any = node.target
    name, inputs, results = target.__name__, [*tensors, *sizes], node.meta["val"]
    refusal = UncompilableModelError(f"a program cannot call {target.name()} with its arguments")
    kwargs = dict(node.kwargs)
    if output := find_output_argument(node):
        name = target.overloadpacket.__name__
        del kwargs["out"]
        if get_value(output).shape != results.shape:
            raise refusal
    elif target._schema.is_mutable:
        name = get_name(node)
        if name == target.overloadpacket.__name__ or not hasattr(aten, name):
            raise refusal
    if "batch_norm" in name or not all(isinstance(get_value(x), int | torch.SymInt) for x in sizes):
        raise refusal
    try:
        arguments = encode_argument(
            (node.args, kwargs), lambda x: inputs.index(x) if isinstance(x, fx.Node) else None
        )
    except UnsupportedArgumentError:
        raise refusal from None
    results = [results] if isinstance(results, Tensor) else results
    return AtenCall(name, arguments, list(map(get_dimension_order, results)))


def replace_with_call(node: fx.Node) -> None:
    graph = node.graph
    tensors = [each for each in node.all_input_nodes if list_results(each)]
    sizes = [each for each in node.all_input_nodes if each not in tensors]
    call, results = describe_call(node, tensors, sizes), dict[int, fx.Node]()
    with graph.inserting_before(node):
        outputs = add_call(graph, CALL_ATEN, msgspec.json.encode(call).decode(), tensors, sizes)
        for index, order in enumerate(call.dimension_orders):
            if order is not None:
                output = add_call(graph, operator.getitem, outputs, len(results))
                inverse = list(map(order.index, sorted(order)))
                results[index] = add_call(graph, aten.permute.default, output, inverse)
        if node.target._schema.is_mutable:  # type: ignore[union-attr]
            destination = find_output_argument(node) or node.args[0]
            results[0] = add_call(graph, aten.copy_.default, destination, results[0])
    if isinstance(get_value(node), Tensor):
        node.replace_all_uses_with(results[0])
    for user in list(node.users):
        if user.users:
            user.replace_all_uses_with(results[user.args[1]])  # type: ignore[index]
        graph.erase_node(user)
    graph.erase_node(node)


def require_non_negative_indices(graph: fx.Graph) -> None:
    """The graph's second output says whether the program applies to the micro-batch."""
    output = graph.output_node()
    results: list[Any] = list(output.args[0])  # type: ignore[arg-type]
    for node in list(filter(computes_values, graph.nodes)):
        if get_name(node) in NON_NEGATIVE_INDEX_NAMES and is_unchecked_index(node.args[2]):
            with graph.inserting_before(node):
                is_valid = add_call(graph, aten.ge.Scalar, node.args[2], 0)
                is_valid = add_call(graph, aten.all.default, is_valid)
            with graph.inserting_before(output):
                results[1] = add_call(graph, aten.bitwise_and.Tensor, results[1], is_valid)
    output.args = (results,)


def is_unchecked_index(node: Any) -> bool:
    """The backward pass of `max` or `topk` scatters to their indices, which are valid."""
    source: Any = find_view_source(node)
    producer = source.args[0].target if source.target is operator.getitem else None
    return getattr(producer, "overloadpacket", None) not in (aten.max, aten.min, aten.topk)


def isolate_operators(graph: fx.Graph, trained_inputs: list[fx.Node]) -> None:
    nodes = select_isolated_nodes(graph, trained_inputs)
    require_non_negative_indices(graph)
    for node in nodes:
        replace_with_call(node)
