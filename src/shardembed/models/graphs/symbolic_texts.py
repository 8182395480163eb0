"""Refuses code that uses a text such as "u0", which PyTorch's tracers have in place of a value."""

import contextlib
import functools
import sys
from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch import Tensor
from torch._subclasses import FakeTensor

from shardembed.models.graphs.recorder import describe_location
from shardembed.models.text_conversions import (
    TEXT_NAMES,
    TEXT_REASON,
    find_converting_frame,
    is_building_message,
)


@contextlib.contextmanager
def refuse_symbolic_texts(create_error: Callable[[str], Exception]) -> Iterator[None]:
    """The error is raised at the exit, since the code could catch it. It replaces any other."""
    locations = []

    def monitor_method(method: Callable[..., str]) -> Callable[..., str]:
        @functools.wraps(method)
        def convert_value(value: Any, *args: Any, **kwargs: Any) -> str:
            is_real = isinstance(value, Tensor) and not isinstance(value, FakeTensor)
            if is_real or is_building_message():
                return method(value, *args, **kwargs)
            if isinstance(value, torch.SymInt) and value.node.has_hint():
                return repr(int(value))  # A size, for which this records a guard.
            locations.append(describe_location(find_converting_frame(sys._getframe())))
            return method(value, *args, **kwargs)

        return convert_value

    methods: list[tuple[type, str]] = [(Tensor, name) for name in TEXT_NAMES]
    methods += [(each, "__repr__") for each in (torch.SymInt, torch.SymFloat, torch.SymBool)]
    try:
        with contextlib.ExitStack() as stack:
            for owner, name in methods:
                stack.callback(setattr, owner, name, method := getattr(owner, name))
                setattr(owner, name, monitor_method(method))
            yield
    finally:
        if locations:
            raise create_error(f"{TEXT_REASON} ({locations[0]})")
