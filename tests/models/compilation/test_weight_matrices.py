"""The operands and views that replace a weight's gradient or copy have its values."""

import math

import pytest
import torch
from torch import fx
from torch._inductor.decomposition import select_decomp_table
from torch.fx.experimental.proxy_tensor import make_fx

from shardembed.models.compilation.product_rewriting import PRODUCT_DECOMPOSITIONS
from shardembed.models.compilation.weight_matrices import split_copied_weight, split_gradient

SAMPLE_COUNT, WIDTH = 5, 128


def trace_function(function, *tensors):
    decompositions = select_decomp_table() | PRODUCT_DECOMPOSITIONS
    return make_fx(function, decompositions, tracing_mode="fake")(*tensors).graph


def evaluate_replacement(graph, split_node, *tensors):
    """Return the values of the nodes by which `split_node` replaces the graph's result."""
    output = graph.output_node()
    (result,) = output.all_input_nodes
    with graph.inserting_before(output), torch._guards.tracing(create_context(result)):
        output.args = (split_node(result),)
    graph.set_codegen(fx.graph.CodeGen())
    return fx.GraphModule({}, graph)(*tensors)


def create_context(node):
    return torch._guards.TracingContext(node.meta["val"].fake_mode)


def stack_inputs(x):
    return torch.stack([x, x * x, -x])


@pytest.mark.parametrize(
    ("shape", "apply_weight", "is_split"),
    [
        ((130, WIDTH), lambda x, w: x @ w.T, True),
        ((1, WIDTH, WIDTH), lambda x, w: x @ w[0], True),
        ((3, WIDTH, 130), lambda x, w: torch.einsum("bd,edh->beh", x, w), True),
        ((3, WIDTH, WIDTH), lambda x, w: torch.einsum("bd,ehd->beh", x, w), True),
        ((3, WIDTH, WIDTH), lambda x, w: torch.einsum("ebd,edh->bh", stack_inputs(x), w), False),
        ((3, WIDTH, WIDTH), lambda x, w: stack_inputs(x) @ w, True),
        ((3, WIDTH, WIDTH), lambda x, w: w @ stack_inputs(x).mT, True),
        ((3, WIDTH, WIDTH), lambda x, w: x @ w[-1] @ w[0].T @ w[1], True),
        ((2, 2, WIDTH, WIDTH), lambda x, w: x @ w[1, 0] @ w[0][1] @ w[1, 1] @ w[0, 0].T, True),
        ((3, WIDTH, WIDTH), lambda x, w: stack_inputs(x)[1:] @ w[1:] @ w[0], False),
        ((3, WIDTH, WIDTH), lambda x, w: stack_inputs(x)[1:] @ w[1:] + x @ w[0], True),
        ((2, WIDTH, WIDTH), lambda x, w: x @ torch.cat(w.unbind(), 1), True),
        ((WIDTH, 130), lambda x, w: x @ torch.cat([w.detach(), w], 1), True),
        ((3, WIDTH, WIDTH), lambda x, w: x @ w[0] @ w[1], False),
        ((WIDTH, WIDTH), lambda x, w: x @ w @ w, False),
        ((WIDTH, WIDTH), lambda x, w: x @ (2 * w), False),
        ((WIDTH, 2 * WIDTH), lambda x, w: x @ w[:, ::2] @ w[:, 1::2], False),
        ((2 * WIDTH, WIDTH), lambda x, w: x @ w.view(WIDTH, -1), False),
        ((2 * WIDTH, WIDTH), lambda x, w: x @ w[:WIDTH] @ w[WIDTH:], False),
    ],
)
def test_operands_have_the_gradient_as_their_product(shape, apply_weight, is_split):
    def compute_gradient(inputs, weight):
        weight = weight.detach().requires_grad_()
        return torch.autograd.grad(apply_weight(inputs, weight).sin().sum(), weight)[0]

    torch.manual_seed(0)
    tensors = torch.randn(SAMPLE_COUNT, WIDTH), torch.randn(shape) / math.sqrt(WIDTH)
    graph = trace_function(compute_gradient, *tensors)
    operands = evaluate_replacement(graph, lambda x: split_gradient(x, SAMPLE_COUNT), *tensors)
    assert bool(operands) == is_split
    if is_split:
        actual = torch.stack(list(map(torch.mm, operands[::2], operands[1::2]))).view(shape)
        torch.testing.assert_close(actual, compute_gradient(*tensors), rtol=0, atol=1e-3)


@pytest.mark.parametrize(
    ("copy_weight", "dimension"),
    [
        (lambda w: w.permute(1, 0, 2).reshape(WIDTH, -1), 1),
        (lambda w: w.permute(1, 0, 2).reshape(WIDTH, -1).T, 0),
        (lambda w: w.mT.reshape(-1, WIDTH), 0),
        (lambda w: w.permute(1, 2, 0).reshape(WIDTH, -1), None),
        (lambda w: w.reshape(-1, WIDTH), None),
    ],
)
def test_views_of_stacked_matrices_equal_their_copy(copy_weight, dimension):
    weight = torch.randn(3, WIDTH, WIDTH)
    views = evaluate_replacement(trace_function(copy_weight, weight), split_copied_weight, weight)
    assert (
        not views if dimension is None else torch.cat(views, dimension).equal(copy_weight(weight))
    )
