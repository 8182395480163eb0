"""Captures a micro-batch's loss and gradients as one graph of ATen operators. Call it in a fork."""

import collections
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, fx, nn
from torch._dynamo.source import LocalSource
from torch._subclasses import FakeTensorMode
from torch.fx.experimental.proxy_tensor import make_fx
from torch.fx.experimental.symbolic_shapes import DimDynamic, ShapeEnv, free_unbacked_symbols
from torch.nn import functional
from torch.nn.attention import SDPBackend, sdpa_kernel
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves, tree_map_only

from shardembed.models.checks.determinism import SyntheticInput
from shardembed.models.compilation.causal_masks import find_causal_masks
from shardembed.models.compilation.eager_pass import (
    CapturedEmbeddings,
    OperatorMode,
    compute_loss,
    is_data_assignment,
    run_backward,
    run_eager_pass,
)
from shardembed.models.compilation.operator_isolation import isolate_operators
from shardembed.models.compilation.subgraphs.selection import SequenceInput
from shardembed.models.execution.packed_sequences import PaddedRecurrenceMode
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.graphs.recorder import get_call_names
from shardembed.models.graphs.records import SELECTING_METHODS
from shardembed.models.graphs.symbolic_texts import refuse_symbolic_texts
from shardembed.models.operator_log import get_storage_key, list_tensors
from shardembed.models.programs.records import (
    NO_GRADIENT_METHODS,
    InputCall,
    UncompilableModelError,
)
from shardembed.models.specification import ModelSpec

aten = torch.ops.aten
MAX_PRODUCT_KERNEL_SIZE = 8


class Capture(NamedTuple):
    module: fx.GraphModule
    arguments: list[Any]  # Symbolic sizes and fake tensors. See `Signature`.
    fake_mode: FakeTensorMode
    calls: list[InputCall]
    shapes: list[tuple[int, ...]]
    size_count: int
    constants: list[Tensor]
    sequences: list[SequenceInput]


def convolve_as_product(
    inputs: Tensor, weight: Tensor, bias: Any = None, *options: Any
) -> Tensor | None:
    """Return None unless `conv1d` has a short kernel, and no stride, dilation or groups."""
    if len(options) != 4 or inputs.dim() != 3 or weight.shape[2] > MAX_PRODUCT_KERNEL_SIZE:
        return None
    stride, padding, dilation, group_count = (np.ravel(each)[0].item() for each in options)
    if (stride, dilation, group_count) != (1, 1, 1) or isinstance(padding, str):
        return None
    tokens = functional.pad(inputs.mT, (0, 0, padding, padding))
    length = tokens.shape[1] - weight.shape[2] + 1
    windows = torch.cat([tokens[:, start : start + length] for start in range(weight.shape[2])], 2)
    return functional.linear(windows, weight.mT.flatten(1), bias).mT.contiguous()


class CaptureMode(TorchFunctionMode):
    """Repeats those outcomes, and substitutes the dense tensors wherever the code holds them."""

    def __init__(self, outcomes: list[bool], substitutes: dict[int, Tensor]) -> None:
        super().__init__()
        self._outcomes, self._substitutes = iter(outcomes), substitutes
        self.has_same_branches = torch.ones((), dtype=torch.bool)
        self.calls = collections.Counter[str]()

    def __torch_function__(
        self, function: Any, types: object, args: Sequence[Any] = (), kwargs: Any = None
    ) -> Any:
        if is_data_assignment(function):  # The eager pass has shown that it has no effect.
            return None
        result = self._call_function(function, self._substitute(args), kwargs or {})
        self.calls[get_call_names(function)[1]] += bool(list_tensors(result))
        return result

    def _call_function(self, function: Any, args: Sequence[Any], kwargs: dict[str, Any]) -> Any:
        if (
            function is torch.conv1d
            and not kwargs
            and (result := convolve_as_product(*args)) is not None
        ):
            return result
        if function is Tensor.__getitem__:
            args = (args[0], self._bound_slices(*args))
        if function is not Tensor.__bool__:
            return function(*args, **{key: self._substitute(x) for key, x in kwargs.items()})
        outcome = next(self._outcomes)
        self.has_same_branches = self.has_same_branches & (args[0].bool().all() == outcome)
        return outcome

    def _bound_slices(self, tensor: Tensor, key: Any) -> Any:
        """Assume that a computed stop, as in `[:, :lengths.max()]`, is from 2 to the size.

        The program rejects a micro-batch with another one.
        """
        slices = list(key) if isinstance(key, tuple) else [key]
        if not all(isinstance(each, slice) for each in slices):
            return key
        for dimension, each in enumerate(slices):
            stop = each.stop.item() if isinstance(each.stop, Tensor) else each.stop
            if isinstance(stop, torch.SymInt) and free_unbacked_symbols(stop):
                torch._check(stop >= 2)
                torch._check(stop <= tensor.shape[dimension])
                slices[dimension] = slice(each.start, stop, each.step)
        return tuple(slices)

    def _substitute(self, value: Any) -> Any:
        if type(value) in (list, tuple):
            return type(value)(map(self._substitute, value))
        return self._substitutes.get(id(value), value)


def substitute_tensors(module: nn.Module, substitutes: dict[int, Tensor]) -> None:
    for layer in module.modules():
        for tensors in (layer._parameters, layer._buffers):
            for name, tensor in tensors.items():
                tensors[name] = substitutes.get(id(tensor), tensor)  # type: ignore[assignment]


def list_shapes(spec: ModelSpec, results: dict[InputCall, Any]) -> tuple[list[Any], list[int]]:
    """Return `Signature.shapes`, and the example's value of each size that differs by input."""
    shapes, sizes = [], list[int]()
    for (name, argument), result in results.items():
        dimension = 0 if name in SELECTING_METHODS else None
        if name == "get_sequence" and argument in spec.list_unbounded_sequences():
            dimension = 1
        for index, tensor in enumerate(tree_leaves(result)):
            shapes.append(list(tensor.shape))
            if dimension is not None and (name, index) != ("get_requests", 1):
                shapes[-1][dimension] = ~len(sizes)
        if dimension is not None:
            sizes.append(result[0].shape[dimension])
    return list(map(tuple, shapes)), sizes


def list_sequence_inputs(
    spec: ModelSpec, results: dict[InputCall, Any], argument_index: int
) -> list[SequenceInput]:
    """The tensors in `results` are the graph's arguments from `argument_index`."""
    sequences, gradient_index = [], 2
    for (name, argument), result in results.items():
        if name == "get_sequence" and argument not in spec.list_unbounded_sequences():
            sequences.append(SequenceInput(argument, argument_index, gradient_index))
        argument_index += len(tree_leaves(result))
        gradient_index += name not in NO_GRADIENT_METHODS
    return sequences


def relax_operators(graph: fx.Graph) -> None:
    """Inductor traces the graph again, with constants as arguments and partly other strides."""
    written_keys = {
        get_storage_key(tensor)
        for node in graph.nodes
        if isinstance(node.target, torch._ops.OpOverload) and node.target._schema.is_mutable
        for tensor in list_tensors([each.meta.get("val") for each in node.all_input_nodes])
    }
    for node in graph.nodes:
        if node.target is aten.lift_fresh_copy.default:
            node.target = aten.clone.default
        elif node.target in (aten.view.default, aten._unsafe_view.default):
            is_written = get_storage_key(node.meta["val"]) in written_keys
            node.target = node.target if is_written else aten.reshape.default


def lift_constants(
    module: fx.GraphModule, dense_tensors: list[Tensor]
) -> tuple[fx.GraphModule, list[Tensor]]:
    """Make the graph's tensor attributes its last arguments."""
    graph, constants = module.graph, list[Tensor]()
    dense_keys = set(map(get_storage_key, dense_tensors))
    for node in graph.find_nodes(op="get_attr"):
        if isinstance(tensor := getattr(module, node.target), Tensor):
            if tensor.layout != torch.strided:
                raise UncompilableModelError("it reads a sparse tensor")
            if get_storage_key(tensor) in dense_keys:
                raise UncompilableModelError("it holds another reference to a parameter or buffer")
            with graph.inserting_after(graph.find_nodes(op="placeholder")[-1]):
                node.replace_all_uses_with(graph.placeholder(f"constant_{len(constants)}"))
            graph.erase_node(node)
            constants.append(tensor.detach().contiguous())
    graph.set_codegen(fx.graph.CodeGen())
    return fx.GraphModule(module, graph), constants


def create_symbolic_sizes(hints: list[int]) -> tuple[FakeTensorMode, list[Any]]:
    shape_env, sizes = ShapeEnv(duck_shape=False), []
    for index, hint in enumerate(hints):
        source = LocalSource(f"size_{index}")
        symbol = shape_env.create_symbol(hint, source, DimDynamic.DYNAMIC)
        sizes.append(shape_env.create_symintnode(symbol, hint=hint, source=source))
    return FakeTensorMode(
        shape_env=shape_env, allow_non_fake_inputs=True, static_shapes=True
    ), sizes


def capture_training(
    runner: DenseRunner, example: SyntheticInput, fuses_attention: bool = False
) -> Capture:
    spec, layout, batch = runner.spec, runner.layout, example.batch
    samples, results, outcomes, backward_calls, _ = run_eager_pass(runner, example)
    tensors, masks = runner.state.tensors, find_causal_masks(runner)
    shapes, hints = list_shapes(spec, results)
    fake_mode, sizes = create_symbolic_sizes(hints)
    examples = [*tensors, *samples, *tree_leaves(list(results.values()))]
    all_shapes = [*(each.shape for each in (*tensors, *samples)), *shapes]
    with fake_mode:
        arguments: list[Any] = [
            torch.empty([sizes[~x] if x < 0 else x for x in shape], dtype=each.dtype)
            for each, shape in zip(examples, all_shapes, strict=True)
        ]

    def compute_results(*values: Any) -> list[Tensor | None]:
        leaves = [
            value.detach().requires_grad_(example.requires_grad)
            for value, example in zip(values[len(sizes) :], examples, strict=True)
        ]
        substitutes, inputs = {}, iter(leaves[len(tensors) + len(samples) :])
        for tensor, leaf in zip(tensors, leaves, strict=False):
            substitutes[id(tensor)] = leaf if isinstance(tensor, nn.Parameter) else leaf.clone()
            leaf._is_param = isinstance(tensor, nn.Parameter)  # The forward pass may tie it.
            for hook in (tensor._backward_hooks or {}).values():
                leaf.register_hook(hook)
        substitutes |= {id(tensors[index]): mask.clone() for index, mask in masks.items()}
        traced = tree_map_only(Tensor, lambda _: next(inputs), results)
        embeddings = CapturedEmbeddings(spec, batch.sample_count, traced.__getitem__)
        substitute_tensors(runner.module, substitutes)
        with CaptureMode(outcomes, substitutes) as mode, PaddedRecurrenceMode():
            loss = compute_loss(runner, leaves[len(tensors) :][: len(samples)], embeddings)
        sources = [x for x in (*leaves[len(tensors) :], *leaves[: len(tensors)]) if x.requires_grad]
        gradients: Sequence[Tensor | None] = [None] * len(sources)
        mode.calls.clear()
        if loss.requires_grad:
            gradient = torch.ones_like(loss)
            with OperatorMode(), mode:
                gradients = run_backward(loss, gradient, sources)
        if omitted := backward_calls - mode.calls:  # As of a hook on a gradient's accumulator.
            raise UncompilableModelError(f"a hook that calls `{min(omitted)}` cannot be captured")
        changed = runner.module.state_dict(keep_vars=True)
        changes = [
            (changed[entry.name].detach().double() - leaf.double()).float()
            for entry, leaf in zip(layout.tensors, leaves, strict=False)
            if layout.buffer_row_start <= entry.row_start < layout.constant_row_start
            if not leaf.requires_grad
        ]
        is_valid = mode.has_same_branches
        for index, mask in masks.items():
            is_valid = is_valid & (leaves[index] == mask).all()
        for entry, tensor, leaf in zip(layout.tensors, tensors, leaves, strict=False):
            current = changed[entry.name]
            is_written = current is not substitutes[id(tensor)] or current._version
            if entry.row_start >= layout.constant_row_start and is_written:  # The code raises.
                is_valid = is_valid & (current == leaf).all()
        return [loss.detach(), is_valid, *gradients, *changes]

    backends = [SDPBackend.MATH, *[SDPBackend.FLASH_ATTENTION] * fuses_attention]
    with (
        torch.enable_grad(),
        sdpa_kernel(backends),
        refuse_symbolic_texts(UncompilableModelError),
    ):
        trace = make_fx(compute_results, tracing_mode="symbolic", _allow_non_fake_inputs=True)
        module = trace(*sizes, *arguments)
    pairs = zip(module.graph.find_nodes(op="placeholder")[len(sizes) :], examples, strict=True)
    with fake_mode:
        isolate_operators(module.graph, [node for node, each in pairs if each.requires_grad])
    relax_operators(module.graph)
    module, constants = lift_constants(module, tensors)
    arguments = [*sizes, *arguments, *map(fake_mode.from_tensor, constants)]
    sequences = list_sequence_inputs(spec, results, len(sizes) + len(tensors) + len(samples))
    return Capture(
        module, arguments, fake_mode, list(results), shapes, len(sizes), constants, sequences
    )
