"""Finds out whether a call draws from PyTorch's default generator, which all threads share."""

from collections.abc import Callable, Mapping, Sequence
from typing import Any, TypeVar

import torch
from torch.utils._python_dispatch import TorchDispatchMode

from shardembed.errors import InvalidJobError

T = TypeVar("T")

# Attention and recurrent operators have the tag of random ones, but draw only for dropout.
DROPOUT_ARGUMENTS = ("dropout_p", "dropout", "train", "training")


def bind_arguments(function: Any, args: Sequence[Any], kwargs: Mapping[str, Any]) -> dict[str, Any]:
    """Return all arguments of a call of an ATen operator by name."""
    schema = function._schema.arguments
    values = {each.name: each.default_value for each in schema} | dict(kwargs)
    return values | {each.name: value for each, value in zip(schema, args, strict=False)}


def is_random_call(function: Any, args: Sequence[Any], kwargs: Mapping[str, Any]) -> bool:
    if torch.Tag.nondeterministic_seeded not in function.tags:
        return False
    values = bind_arguments(function, args, kwargs)
    return all(values.get(name) != 0 for name in DROPOUT_ARGUMENTS)


class DrawRecorder(TorchDispatchMode):
    """Sees only the operators of the thread that has entered it."""

    has_drawn = False

    def __torch_dispatch__(
        self,
        function: Any,
        types: object,
        args: Sequence[Any] = (),
        kwargs: Mapping[str, Any] | None = None,
    ) -> Any:
        kwargs = kwargs or {}
        self.has_drawn |= is_random_call(function, args, kwargs)
        return function(*args, **kwargs)


def call_unless_random(function: Callable[[], T]) -> T | None:
    """Return the result of `function`, or undo its draws and return None if it has made any."""
    state = torch.get_rng_state()
    result = function()
    # Another thread may have advanced the generator. Only then is the slower recorder needed.
    if torch.equal(torch.get_rng_state(), state) or not has_random_operators(function):
        return result
    torch.set_rng_state(state)
    return None


def has_random_operators(function: Callable[[], object]) -> bool:
    recorder = DrawRecorder()
    try:
        with recorder:
            function()
    except (InvalidJobError, SystemExit):  # An operator of the model does not support the recorder.
        return True
    return recorder.has_drawn
