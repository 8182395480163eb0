"""Refuses a model that writes to a parameter, or that reads one through an earlier view.

`ModuleState` moves the module's tensors to the dense table, which all workers of a host share. A
write through `parameter.data` changes no version counter, and on the initial values it may change
no value. A view that the constructor took stays on the memory of the initial values.
"""

import re
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode

from shardembed.data.batch import SampleBatch
from shardembed.errors import InvalidJobError
from shardembed.models.compiled import compute_gradient_values
from shardembed.models.execution.module_state import build_parameter_write_error
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.user_modules.inspection import iterate_attributes, iterate_leaves

# The functions that read only the shape, type or device of their first argument, or of the others.
METADATA_FUNCTION_PATTERN = re.compile(
    r"__len__|size|dim|ndimension|numel|nelement|stride|element_size|storage_offset|type|get_device"
    r"|is_(contiguous|floating_point|complex|signed|same_size)|new(_.*)?|.*_like"
)
TEMPLATE_FUNCTION_NAMES = frozenset({"to", "type_as", "view_as", "expand_as", "reshape_as"})


def get_address(value: object) -> int:
    """Return the address of the first element of a dense tensor or an array, or else 0."""
    if isinstance(value, np.ndarray):
        return value.ctypes.data
    try:
        return value.data_ptr() if isinstance(value, Tensor) else 0
    except RuntimeError:  # It is sparse, or a wrapper of `torch.func`.
        return 0


def select_read_arguments(
    name: str, args: Sequence[Any], kwargs: Mapping[str, Any], result: object
) -> list[object]:
    """Return the arguments whose values the function `name` reads or writes."""
    if name in TEMPLATE_FUNCTION_NAMES:
        return [args[0]] if result is not args[0] else []
    is_tensor = isinstance(result, Tensor)
    is_metadata = METADATA_FUNCTION_PATTERN.fullmatch(name) and not (name == "type" and is_tensor)
    # An operation on the returned view is recorded in its turn.
    is_view = (
        name in ("__getitem__", "__get__") and isinstance(result, Tensor) and result._is_view()
    )
    if is_metadata or is_view or (name == "__get__" and not is_tensor):
        return [*args[1:], *kwargs.values()]
    return [*args, *kwargs.values()]


class AccessRecorder(TorchFunctionMode):
    def __init__(self, runner: DenseRunner) -> None:
        super().__init__()
        self._initial_ranges = runner.state.list_initial_ranges()
        self._names = {id(each): name for name, each in runner.module.named_parameters()}
        # The results of `parameter.data`, each of which has its own version counter.
        self.aliases: list[tuple[str, Tensor]] = []
        # By the name of a tensor: an address in its initial memory that an operation has read.
        self.stale_addresses: dict[str, int] = {}

    def __torch_function__(
        self,
        function: Callable[..., Any],
        types: object,
        args: Sequence[Any] = (),
        kwargs: Mapping[str, Any] | None = None,
    ) -> Any:
        result = function(*args, **(kwargs or {}))
        is_data = getattr(function, "__self__", None) is Tensor.data
        if is_data and isinstance(result, Tensor) and id(args[0]) in self._names:
            self.aliases.append((self._names[id(args[0])], result))
        elif self._initial_ranges and not isinstance(result, torch.dtype):
            function_name = getattr(function, "__name__", "")
            arguments = select_read_arguments(function_name, args, kwargs or {}, result)
            for _, argument in iterate_leaves("", arguments):
                address = get_address(argument)
                for name, addresses in self._initial_ranges.items():
                    if address in addresses:
                        self.stale_addresses[name] = address
        return result


def check_parameter_access(runner: DenseRunner, batch: SampleBatch, vectors: np.ndarray) -> None:
    """Run one micro-batch in both modes, and watch its operations."""
    with AccessRecorder(runner) as recorder:
        runner.predict_logits(batch, vectors)
        gradients = runner.train_micro_batch(batch, vectors, 0, 0).dense_gradients
    for name, alias in recorder.aliases:
        if alias._version:
            raise build_parameter_write_error(name)
    for tensor, gradient in zip(runner.layout.tensors, gradients, strict=False):
        is_trained = tensor.row_start < runner.layout.buffer_row_start
        address = recorder.stale_addresses.get(tensor.name)
        if address and (is_trained or compute_gradient_values(gradient).any()):
            addresses = runner.state.list_initial_ranges().get(tensor.name, range(0))
            paths = [
                leaf_path
                for path, _, _, value in iterate_attributes(runner.module)
                for leaf_path, leaf in iterate_leaves(path, value)
                if get_address(leaf) in addresses
            ]
            subject = f"attribute {', '.join(map(repr, paths))}" if paths else "a tensor"
            raise InvalidJobError(
                f"the model reads {subject}, which shares memory with the initial value of "
                f"{tensor.name!r} and would not follow its updates. Take the view in the forward "
                "pass, or use clone() for a constant copy"
            )
