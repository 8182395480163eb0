"""Records the operands of the weight gradients of linear layers, instead of their products."""

import contextlib
import functools
from collections.abc import Iterator

from torch import Tensor, nn

# The transposed gradient of a layer's output, and its input.
Operands = tuple[Tensor, Tensor]


@contextlib.contextmanager
def record_operands(module: nn.Module, weight_names: list[str]) -> Iterator[dict[int, Operands]]:
    """Yield the operands of a backward pass, by index in `weight_names`.

    Each weight must belong to an `nn.Linear` that runs once on a matrix, and have no other use.
    """
    operands: dict[int, Operands] = {}

    def record_input(index: int, layer: nn.Module, inputs: tuple[Tensor], output: Tensor) -> None:
        matrix = inputs[0].detach()
        output.register_hook(lambda gradient: operands.update({index: (gradient.T, matrix)}))

    with contextlib.ExitStack() as stack:
        for index, name in enumerate(weight_names):
            layer = module.get_submodule(name.removesuffix(".weight"))
            stack.enter_context(layer.register_forward_hook(functools.partial(record_input, index)))
            stack.callback(module.get_parameter(name).requires_grad_(False).requires_grad_)
        yield operands
