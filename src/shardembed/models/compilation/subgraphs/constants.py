"""Evaluates the nodes that depend on no input, such as a causal mask."""

from collections.abc import Mapping

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, fx
from torch.utils._python_dispatch import _disable_current_modes

from shardembed.models.compilation.graph_editing import get_shape, is_random_node

MAX_VALUE_COUNT = 2**22


class ConstantEvaluator:
    def __init__(self, graph: fx.Graph, arguments: Mapping[str, Tensor]) -> None:
        """`arguments` has the constant placeholders by name."""
        self._values = {
            node: arguments[node.name] for node in graph.nodes if node.name in arguments
        }
        self._constants = set(self._values)
        for node in graph.nodes:
            shape, namespace = get_shape(node), getattr(node.target, "namespace", "")
            if (
                namespace in ("aten", "prims")
                and shape is not None
                and np.prod(shape) <= MAX_VALUE_COUNT
                and self._constants.issuperset(node.all_input_nodes)
                and not is_random_node(node)
                and "empty" not in str(node.target)
            ):
                self._constants.add(node)

    def get_array(self, node: fx.Node) -> NDArray[np.float64] | None:
        if node not in self._constants:
            return None
        with _disable_current_modes():
            return self._evaluate_node(node).to(torch.float64).numpy()

    def _evaluate_node(self, node: fx.Node) -> Tensor:
        if node not in self._values:
            args, kwargs = fx.node.map_arg((node.args, node.kwargs), self._evaluate_node)
            self._values[node] = node.target(*args, **kwargs)  # type: ignore[operator]
        return self._values[node]
