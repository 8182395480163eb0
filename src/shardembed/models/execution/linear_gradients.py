"""Leaves the large weight gradients of an uncompiled built-in model as products.

A user's model may tie or hook a weight, so it keeps autograd's gradients.
"""

import contextlib
from collections.abc import Iterator

from torch import Tensor, nn

from shardembed.models.products.gradients import ProductGradient, is_deferrable


def select_deferrable_layers(module: nn.Module) -> list[nn.Linear]:
    layers = (each for each in module.modules() if isinstance(each, nn.Linear))
    return [each for each in layers if is_deferrable(each.weight.shape)]


@contextlib.contextmanager
def record_weight_gradients(layers: list[nn.Linear]) -> Iterator[dict[int, ProductGradient]]:
    """Yield a dictionary by `id(weight)`, which the backward pass fills. Each layer runs once."""
    gradients: dict[int, ProductGradient] = {}

    def register_output(layer: nn.Linear, inputs: tuple[Tensor], output: Tensor) -> None:
        def record_operands(gradient: Tensor) -> None:
            operands = gradient.numpy().T, inputs[0].detach().numpy()
            gradients[id(layer.weight)] = ProductGradient(*operands)

        output.register_hook(record_operands)

    with contextlib.ExitStack() as stack:
        for layer in layers:
            stack.callback(layer.weight.requires_grad_, True)
            layer.weight.requires_grad_(False)
            stack.enter_context(layer.register_forward_hook(register_output))
        yield gradients
