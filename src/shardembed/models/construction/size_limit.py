"""Refuses a dense model that cannot fit in memory, before its parameters are initialized."""

import contextlib
from collections.abc import Iterator

from torch import nn
from torch.nn.modules.module import register_module_parameter_registration_hook

from shardembed.errors import InvalidJobError
from shardembed.system.linux import read_memory_limit

# Every worker holds the gradient of all trained parameters, and every step exchanges it.
MAX_BUILTIN_PARAMETER_COUNT = 2**28
# A factory can freeze parameters after creating them. The model check holds 5 copies of those.
MIN_BYTES_PER_PARAMETER = 20


@contextlib.contextmanager
def limit_parameter_count(is_builtin: bool) -> Iterator[None]:
    """PyTorch registers a parameter before it initializes it, when its pages are still unmapped."""
    limit = read_memory_limit() // MIN_BYTES_PER_PARAMETER
    reason = "the most that this machine's memory can hold within the limits of its cgroups"
    if is_builtin and limit > MAX_BUILTIN_PARAMETER_COUNT:
        limit, reason = MAX_BUILTIN_PARAMETER_COUNT, "the limit of the built-in models"
    setting = "model.hidden_sizes or the other sizes in [model]" if is_builtin else "its layers"
    counts: dict[int, int] = {}  # By identity, so that a tied parameter counts once.

    def count_parameter(module: nn.Module, name: str, parameter: nn.Parameter) -> None:
        counts[id(parameter)] = 0 if nn.parameter.is_lazy(parameter) else parameter.numel()
        if sum(counts.values()) > limit:
            raise InvalidJobError(
                f"with {type(module).__name__}.{name} of shape {list(parameter.shape)}, the dense "
                f"model has more than {limit:,} parameters, {reason}; reduce {setting}"
            )

    with register_module_parameter_registration_hook(count_parameter):
        yield
