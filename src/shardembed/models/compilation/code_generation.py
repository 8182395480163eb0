"""Turns a captured graph into a `Program`, with Inductor as the code generator. Call it in a fork.

Inductor's own build and runtime are not used: they compile each kernel separately, and need 5 s of
imports in every later process.
"""

import ast
import math
import os
import sys
import tempfile
from collections.abc import Callable
from typing import Any
from unittest import mock

import safetensors.torch
import torch
from msgspec.structs import replace
from torch import Tensor, fx
from torch._inductor import compile_fx as inductor
from torch._inductor.codegen.cpp import CppKernel
from torch._inductor.cpu_vec_isa import VecISA
from torch._inductor.decomposition import select_decomp_table
from torch._inductor.fx_passes.joint_graph import UniformValueConstantFolder
from torch._inductor.graph import GraphLowering
from torch._subclasses import FakeTensorMode
from torch.fx.experimental.proxy_tensor import make_fx
from torch.fx.experimental.symbolic_shapes import SYMPY_INTERP

from shardembed.models.checks.determinism import SyntheticInput
from shardembed.models.compilation.capture import Capture, capture_training, create_symbolic_sizes
from shardembed.models.compilation.elementwise_rewriting import (
    POWER_DECOMPOSITIONS,
    rewrite_dropout,
    store_broadcast_operands,
)
from shardembed.models.compilation.graph_editing import is_random_node
from shardembed.models.compilation.native_build import (
    Kernel,
    build_library,
    get_vector_bit_count,
)
from shardembed.models.compilation.product_rewriting import PRODUCT_DECOMPOSITIONS, ProductRewriter
from shardembed.models.compilation.subgraphs.selection import Extraction, extract_subgraphs
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.layout import DenseLayout
from shardembed.models.programs.execution import meets_size_condition
from shardembed.models.programs.recording import Recorder
from shardembed.models.programs.records import (
    MIN_TOKEN_COUNT,
    NO_GRADIENT_METHODS,
    Program,
    Signature,
    Subgraph,
    SubgraphUse,
    UncompilableModelError,
)
from shardembed.models.programs.subgraphs import compile_function
from shardembed.models.specification import ModelSpec

# Up to the first length, attention as two products is faster than PyTorch's fused operator. Up to
# the second it is if the products skip the padding.
MAX_UNFUSED_ATTENTION_LENGTH, MAX_TRIMMED_ATTENTION_LENGTH = 256, 2048
MAX_TRIMMED_ATTENTION_VALUE_COUNT = 2**29  # The backward pass needs about a third of them.
INDUCTOR_SETTINGS = {
    "alignment_asserts": False,
    "size_asserts": False,
    "compile_threads": 1,
    "cpp.threads": 1,
    "force_disable_caches": True,
    "fallback_random": True,  # PyTorch's generator, with the numbers of eager execution.
    "pattern_matcher": False,  # It would turn products back into attention operators.
}


class SourceGenerated(BaseException):
    """Ends Inductor's work. Its arguments are the source, and the tensors among its globals."""


def raise_source(lowering: GraphLowering) -> None:
    raise SourceGenerated(lowering.codegen()[0].value, lowering.constants)


class CallRewriter(ast.NodeTransformer):
    """Passes addresses to the kernels, and makes the caller compute the shared products."""

    def __init__(self, kernels: dict[str, Kernel], prefix: str) -> None:
        self._kernels, self._prefix = kernels, prefix

    def visit_Call(self, node: ast.Call) -> ast.AST:
        self.generic_visit(node)
        name, arguments = ast.unparse(node.func), list(map(ast.unparse, node.args))
        if kernel := self._kernels.get(name):
            pairs = zip(arguments, kernel.argument_types, strict=True)
            arguments = [f"{x}.data_ptr()" if kind.endswith("*") else x for x, kind in pairs]
            text = f"check_status({self._prefix}{name}({', '.join(arguments)}))"
        elif name == "torch.ops.shardembed.multiply.default":
            text = f"multiply({', '.join(arguments)}, precision=precision)"
        elif name == "torch.ops.shardembed.draw_mask.default":
            text = f"draw_mask({', '.join(arguments)})"
        elif name == "torch.ops.shardembed.call_aten.default":
            text = f"call_aten({', '.join(arguments)})"
        elif name == "torch.ops.shardembed.multiply_shared.default":
            text = f"(yield {', '.join(arguments)})"
        elif name == "torch.ops.shardembed.run_stage.default":
            text = f"peers[{arguments[0]}].run_stage({arguments[1]})"
        elif name == "torch.ops.shardembed.end_stage.default":
            text = f"(yield {arguments[0]})"
        elif name == "torch.ops.shardembed.receive.default":
            text = f"peers[{arguments[0]}].received[{arguments[1]}]"
        else:
            return node
        return ast.parse(text, mode="eval").body


def split_source(source: str, prefix: str = "") -> tuple[str, dict[str, Kernel]]:
    """Return a generator and its kernels, given the module that Inductor has written."""
    kernels, function = {}, None
    for node in ast.walk(ast.parse(source)):
        match node:
            case ast.Assign([ast.Name(name)], ast.Call(ast.Attribute(attr="cpp_pybinding"), args)):
                kernels[name] = Kernel(*map(ast.literal_eval, args))
            case ast.FunctionDef(name="call"):
                function = node
    assert function, "Inductor's module has no function named call"
    generator: Any = ast.parse("def run_program(args, peers):\n    yield from ()").body[0]
    generator.body += CallRewriter(kernels, prefix).visit(function).body
    return ast.unparse(generator), {prefix + name: kernel for name, kernel in kernels.items()}


def describe_size_condition(capture: Capture) -> str:
    sizes, shape_env = capture.arguments[: capture.size_count], capture.fake_mode.shape_env
    if any(size.node.expr.is_number for size in sizes):
        raise UncompilableModelError("it converts the number of IDs or bags to a Python integer")
    assert shape_env
    return shape_env.produce_guards_expression(sizes) or "True"


def generate_source(
    module: fx.GraphModule,
    arguments: list[Any],
    fake_mode: FakeTensorMode,
    rewrite_module: Callable[[fx.GraphModule], None],
) -> tuple[str, dict[str, Tensor]]:
    """Return Inductor's module and its constants. `rewrite_module` gets the decomposed graph."""

    def lower_graph(module: fx.GraphModule, arguments: Any, **options: Any) -> Any:
        rewrite_module(module)
        store_broadcast_operands(module.graph)
        module.recompile()
        return inductor.compile_fx_inner(module, arguments, **options)

    GraphLowering.compile_to_module = raise_source  # type: ignore[method-assign, assignment]
    # Otherwise it compiles a test program for each instruction set.
    VecISA.check_build = lambda *_: True  # type: ignore[method-assign]
    # It would replace `x * 0` by zeros, also where `x` is NaN or infinite.
    UniformValueConstantFolder._add_peephole_patterns = lambda _: None  # type: ignore[method-assign, assignment]
    settings = INDUCTOR_SETTINGS | {"cpp.simdlen": get_vector_bit_count()}
    with (
        tempfile.TemporaryDirectory() as directory,
        torch.no_grad(),
        torch._guards.tracing(torch._guards.TracingContext(fake_mode)),
        torch._inductor.config.patch(settings),
    ):
        os.environ["TORCHINDUCTOR_CACHE_DIR"] = directory
        decompositions = select_decomp_table() | PRODUCT_DECOMPOSITIONS | POWER_DECOMPOSITIONS
        try:
            inductor.compile_fx(module, arguments, lower_graph, decompositions=decompositions)
        except SourceGenerated as generated:
            return generated.args
    raise UncompilableModelError("PyTorch's compiler generates no code for it")


def list_group_sizes(subgraph: Subgraph, sample_count: int) -> list[tuple[int, int]]:
    """The code for two samples also applies to one."""
    return [
        (count, length)
        for length in range(MIN_TOKEN_COUNT, subgraph.max_length + 1)
        for count in range(2, max(2, min(sample_count, subgraph.max_token_count // length)) + 1)
        if subgraph.is_trimmed or length == subgraph.max_length
    ]


def generate_subgraph(
    extraction: Extraction, sample_count: int, prefix: str
) -> tuple[Subgraph, dict[str, Kernel]]:
    """Raise UncompilableModelError if the code needs PyTorch, or applies only to some sizes."""
    subgraph, length = extraction.subgraph, extraction.subgraph.max_length
    fake_mode, sizes = create_symbolic_sizes([max(2, subgraph.max_token_count // length), length])
    with fake_mode:
        arguments = sizes + [
            torch.empty(each.get_group_shape(*sizes), dtype=getattr(torch, each.dtype))
            for each in subgraph.stages[0].inputs
        ]
    module = make_fx(fx.GraphModule({}, extraction.graph), tracing_mode="symbolic")(*arguments)

    def rewrite_module(module: fx.GraphModule) -> None:
        ProductRewriter(module.graph, [], sample_count).rewrite_products()

    with (
        torch._inductor.config.patch(allow_buffer_reuse=False),  # The recorder reuses the memory.
        # A group's sums are short. The decision would add a guard on its size.
        mock.patch.object(
            CppKernel, "need_use_acc_helper", lambda _, kind, *__: kind == "welford_reduce"
        ),
    ):
        module_source, _ = generate_source(module, arguments, fake_mode, rewrite_module)
    source, kernels = split_source(module_source, prefix)
    assert fake_mode.shape_env
    condition = compile(fake_mode.shape_env.produce_guards_expression(sizes) or "True", "", "eval")
    try:
        recorder, addresses = Recorder(2, length), dict.fromkeys(kernels, 0)
        recorder.record_stages(compile_function(source), addresses, subgraph.stages)
    except (NameError, AttributeError, TypeError, ValueError) as error:
        raise UncompilableModelError(f"a subgraph needs PyTorch: {error}") from None
    for count, length in list_group_sizes(subgraph, sample_count):
        if not meets_size_condition(condition, dict(SYMPY_INTERP), (count, length)):
            raise UncompilableModelError(f"a subgraph excludes {count} samples of length {length}")
    kernels = {name: kernel._replace(takes_array=True) for name, kernel in kernels.items()}
    return replace(subgraph, source=source), kernels


def generate_trivial_source() -> None:
    fake_mode, _ = create_symbolic_sizes([])
    with fake_mode:
        arguments = [torch.empty(64)]
    module = make_fx(lambda values: [values.exp().sum()], tracing_mode="symbolic")(*arguments)
    split_source(generate_source(module, arguments, fake_mode, lambda _: None)[0])


def get_longest_length(spec: ModelSpec) -> float:
    return max((x.max_length or math.inf for x in spec.features if x.pooling == "none"), default=0)


def list_subgraph_uses(spec: ModelSpec) -> list[SubgraphUse]:
    """Return the kinds of program to try, the fastest first."""
    may_trim = (
        MAX_UNFUSED_ATTENTION_LENGTH < get_longest_length(spec) <= MAX_TRIMMED_ATTENTION_LENGTH
    )
    return ["trimmed", "optional", "none"] if may_trim else ["optional", "none"]


def generate_program(
    runner: DenseRunner, example: SyntheticInput, subgraph_use: SubgraphUse
) -> Program:
    is_long = get_longest_length(runner.spec) > MAX_UNFUSED_ATTENTION_LENGTH
    capture = capture_training(runner, example, is_long and subgraph_use != "trimmed")
    return compile_capture(capture, runner.layout, example, subgraph_use)


def compile_capture(
    capture: Capture, layout: DenseLayout, example: SyntheticInput, subgraph_use: SubgraphUse
) -> Program:
    sample_count, findings = example.batch.sample_count, dict[str, Any]()
    extractions, subgraphs = list[Extraction](), list[Subgraph]()
    vector_count = sum(name not in NO_GRADIENT_METHODS for name, _ in capture.calls)

    def rewrite_module(module: fx.GraphModule) -> None:
        if any(x.target is torch.ops.aten.copy_.default for x in module.graph.nodes):
            raise UncompilableModelError("it writes to a tensor outside its state_dict")
        rewrite_dropout(module.graph)
        names = [node.name for node in module.graph.find_nodes(op="placeholder")]
        constants = dict(zip(names[::-1], capture.constants[::-1], strict=False))
        if subgraph_use != "none":
            module.graph, extractions[:] = extract_subgraphs(
                module.graph, sample_count, capture.sequences, constants
            )
        counts = [each.value_count for each in extractions if each.subgraph.is_trimmed]
        if subgraph_use == "trimmed" and not 0 < sum(counts) <= MAX_TRIMMED_ATTENTION_VALUE_COUNT:
            raise UncompilableModelError("its attention reads the padding, or is too large")
        weights = module.graph.find_nodes(op="placeholder")[capture.size_count :]
        rewriter = ProductRewriter(module.graph, weights[: len(layout.tensors)], sample_count)
        findings["gradient_kinds"] = rewriter.rewrite_outputs(2 + vector_count)
        rewriter.rewrite_products()
        value_count = 4 * len(example.vectors) if capture.size_count else sys.maxsize
        prefers_lockstep = rewriter.prefers_lockstep(sum(x.value_count for x in extractions))
        findings["max_lockstep_value_count"] = value_count * prefers_lockstep
        findings["draws_random_numbers"] = any(map(is_random_node, module.graph.nodes))

    module_source, tensors = generate_source(
        capture.module, capture.arguments, capture.fake_mode, rewrite_module
    )
    source, kernels = split_source(module_source)
    for index, extraction in enumerate(extractions):
        subgraph, subgraph_kernels = generate_subgraph(extraction, sample_count, f"s{index}_")
        subgraphs, kernels = [*subgraphs, subgraph], kernels | subgraph_kernels
    tensors = tensors | {str(index): each for index, each in enumerate(capture.constants)}
    signature = Signature(
        capture.calls,
        capture.shapes,
        capture.size_count,
        len(capture.constants),
        findings.pop("gradient_kinds"),
    )
    return Program(
        signature,
        describe_size_condition(capture),
        source,
        subgraphs,
        {name: kernel.argument_types for name, kernel in kernels.items()},
        build_library(kernels),
        safetensors.torch.save({name: each.contiguous().clone() for name, each in tensors.items()}),
        **findings,
    )
