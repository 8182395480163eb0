"""Turns a captured graph into a `Program`, with Inductor as the code generator. Call it in a fork.

Inductor's own build and runtime are not used: they compile each kernel separately, and need 5 s of
imports in every later process.
"""

import ast
import os
import sys
import tempfile
from typing import Any

import safetensors.torch
import torch
from torch import fx
from torch._inductor import compile_fx as inductor
from torch._inductor.cpu_vec_isa import VecISA
from torch._inductor.decomposition import select_decomp_table
from torch._inductor.graph import GraphLowering

from shardembed.models.compilation.capture import Capture, capture_training
from shardembed.models.compilation.elementwise_rewriting import (
    rewrite_dropout,
    store_broadcast_operands,
)
from shardembed.models.compilation.native_build import Kernel, build_library, get_vector_bit_count
from shardembed.models.compilation.product_rewriting import PRODUCT_DECOMPOSITIONS, ProductRewriter
from shardembed.models.determinism import SyntheticInput
from shardembed.models.programs.records import (
    NO_GRADIENT_METHODS,
    Program,
    Signature,
    UncompilableModelError,
)
from shardembed.models.random_draws import is_random_call
from shardembed.models.runner import DenseRunner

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

    def __init__(self, kernels: dict[str, Kernel]) -> None:
        self._kernels = kernels

    def visit_Call(self, node: ast.Call) -> ast.AST:
        self.generic_visit(node)
        name, arguments = ast.unparse(node.func), list(map(ast.unparse, node.args))
        if kernel := self._kernels.get(name):
            pairs = zip(arguments, kernel.argument_types, strict=True)
            arguments = [f"{x}.data_ptr()" if kind.endswith("*") else x for x, kind in pairs]
            text = f"check_status({name}({', '.join(arguments)}))"
        elif name == "torch.ops.shardembed.multiply.default":
            text = f"multiply({', '.join(arguments)}, precision=precision)"
        elif name == "torch.ops.shardembed.draw_mask.default":
            text = f"draw_mask({', '.join(arguments)})"
        elif name == "torch.ops.shardembed.multiply_shared.default":
            text = f"(yield {', '.join(arguments)})"
        else:
            return node
        return ast.parse(text, mode="eval").body


def split_source(source: str) -> tuple[str, dict[str, Kernel]]:
    """Return `Program.source` and the kernels, given the module that Inductor has written."""
    kernels, function = {}, None
    for node in ast.walk(ast.parse(source)):
        match node:
            case ast.Assign([ast.Name(name)], ast.Call(ast.Attribute(attr="cpp_pybinding"), args)):
                kernels[name] = Kernel(*map(ast.literal_eval, args))
            case ast.FunctionDef(name="call"):
                function = node
    assert function, "Inductor's module has no function named call"
    generator: Any = ast.parse("def run_program(args):\n    yield from ()").body[0]
    generator.body += CallRewriter(kernels).visit(function).body
    return ast.unparse(generator), kernels


def describe_size_condition(capture: Capture) -> str:
    sizes, shape_env = capture.arguments[: capture.size_count], capture.fake_mode.shape_env
    if any(size.node.expr.is_number for size in sizes):
        raise UncompilableModelError("it converts the number of IDs or bags to a Python integer")
    assert shape_env
    return shape_env.produce_guards_expression(sizes) or "True"


def generate_program(runner: DenseRunner, example: SyntheticInput) -> Program:
    capture = capture_training(runner, example)
    layout, findings = runner.layout, dict[str, Any]()
    vector_count = sum(name not in NO_GRADIENT_METHODS for name, _ in capture.calls)

    def lower_graph(module: fx.GraphModule, arguments: Any, **options: Any) -> Any:
        if any(x.target is torch.ops.aten.copy_.default for x in module.graph.nodes):
            raise UncompilableModelError("it writes to a tensor outside its state_dict")
        weights = module.graph.find_nodes(op="placeholder")[capture.size_count :]
        rewriter = ProductRewriter(
            module.graph, weights[: len(layout.tensors)], len(example.batch.dense)
        )
        findings["gradient_kinds"] = rewriter.rewrite_outputs(2 + vector_count)
        rewriter.rewrite_products()
        rewrite_dropout(module.graph)
        store_broadcast_operands(module.graph)
        module.recompile()
        value_count = 4 * len(example.vectors) if capture.size_count else sys.maxsize
        findings["max_lockstep_value_count"] = value_count * rewriter.prefers_lockstep
        findings["draws_random_numbers"] = any(
            isinstance(node.target, torch._ops.OpOverload)
            and is_random_call(node.target, node.args, node.kwargs)
            for node in module.graph.nodes
        )
        return inductor.compile_fx_inner(module, arguments, **options)

    GraphLowering.compile_to_module = raise_source  # type: ignore[method-assign, assignment]
    # Otherwise it compiles a test program for each instruction set.
    VecISA.check_build = lambda *_: True  # type: ignore[method-assign]
    settings = INDUCTOR_SETTINGS | {"cpp.simdlen": get_vector_bit_count()}
    context = torch._guards.TracingContext(capture.fake_mode)
    with (
        tempfile.TemporaryDirectory() as directory,
        torch.no_grad(),
        torch._guards.tracing(context),
    ):
        os.environ["TORCHINDUCTOR_CACHE_DIR"] = directory
        try:
            with torch._inductor.config.patch(settings):
                decompositions = select_decomp_table() | PRODUCT_DECOMPOSITIONS
                inductor.compile_fx(
                    capture.module, capture.arguments, lower_graph, decompositions=decompositions
                )
        except SourceGenerated as generated:
            (source, kernels), tensors = split_source(generated.args[0]), generated.args[1]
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
        {name: kernel.argument_types for name, kernel in kernels.items()},
        build_library(kernels),
        safetensors.torch.save({name: each.contiguous().clone() for name, each in tensors.items()}),
        **findings,
    )
