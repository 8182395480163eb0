"""Python numbers that come from a tensor, such as its sizes, and record the arithmetic on them.

They are subclasses of PyTorch's symbolic numbers, which its argument parser passes on unconverted.
Any conversion to a plain value records a guard, so the graph is never applied to another value.
"""

from collections.abc import Callable
from typing import Any, Protocol

import numpy as np
import torch
from torch import Tensor

from shardembed.models.graphs.functions import BINARY_OPERATORS, COMPARISONS, UNARY_OPERATORS


class NumberRecorder(Protocol):
    def record_arithmetic(self, function_name: str, *operands: Any) -> Any: ...

    def record_guard(self, index: int, expected: object) -> None: ...

    def record_text(self, index: int, expected: object) -> None: ...


class TracedNumber:
    def __init__(self, recorder: NumberRecorder, index: int, value: Any) -> None:
        self.recorder, self.node_index, self.traced_value = recorder, index, value

    def guard_value(self) -> Any:
        self.recorder.record_guard(self.node_index, self.traced_value)
        return self.traced_value

    @property
    def node(self) -> "NativeNumber":
        return NativeNumber(self.guard_value())

    def __getattr__(self, name: str) -> Any:
        getattr(self.traced_value, name)  # A test for a missing attribute needs no guard.
        return getattr(self.guard_value(), name)

    def __bool__(self) -> bool:
        return self.recorder.record_arithmetic("ne", self, 0)

    def __int__(self) -> int:
        return int(self.guard_value())

    def __float__(self) -> float:
        return float(self.guard_value())

    def __hash__(self) -> int:
        return hash(self.guard_value())

    def __array__(self, dtype: Any = None, copy: object = None) -> np.ndarray:
        return np.array(self.guard_value(), dtype)

    def __divmod__(self, other: Any) -> tuple[Any, ...]:
        return tuple(self.recorder.record_arithmetic(f, self, other) for f in ("floordiv", "mod"))

    def __deepcopy__(self, memo: object) -> "TracedNumber":
        return self

    def __copy__(self) -> "TracedNumber":
        return self

    def __reduce_ex__(self, protocol: object) -> tuple[Any, ...]:
        return type(self.traced_value), (self.guard_value(),)

    def __repr__(self) -> str:
        self.recorder.record_text(self.node_index, self.traced_value)
        return repr(self.traced_value)

    def __format__(self, specification: str) -> str:
        self.recorder.record_text(self.node_index, self.traced_value)
        return format(self.traced_value, specification)


class NativeNumber:
    """What PyTorch reads from a symbolic number in an unrecorded call, as of `FloatTensor`."""

    def __init__(self, value: Any) -> None:
        self._value = value

    def __getattr__(self, name: str) -> Callable[..., Any]:
        if name.startswith("is_"):
            return lambda: name == f"is_{type(self._value).__name__}"
        return lambda *_: self._value


def create_method(function_name: str, is_reflected: bool = False) -> Callable[..., Any]:
    def apply_operator(self: TracedNumber, *others: Any) -> Any:
        if any(isinstance(other, Tensor) for other in others):
            return NotImplemented
        operands = (*others, self) if is_reflected else (self, *others)
        return self.recorder.record_arithmetic(function_name, *operands)

    return apply_operator


for _name in (*BINARY_OPERATORS, *UNARY_OPERATORS, *COMPARISONS, "round", "ceil", "floor", "trunc"):
    setattr(TracedNumber, f"__{_name}__", create_method(_name))
for _name in BINARY_OPERATORS:
    setattr(TracedNumber, f"__r{_name}__", create_method(_name, is_reflected=True))


class TracedInteger(TracedNumber, torch.SymInt):  # type: ignore[misc]
    __class__ = int  # type: ignore[assignment]  # For `isinstance` in the user's code.

    def __index__(self) -> int:
        return self.guard_value()


class TracedFloat(TracedNumber, torch.SymFloat):  # type: ignore[misc]
    __class__ = float  # type: ignore[assignment]


def get_length(value: Any) -> Any:
    return value.__len__() if isinstance(value, Tensor) else len(value)


def create_extremum(function: Callable[..., Any]) -> Callable[..., Any]:
    def select_extremum(*args: Any, **kwargs: Any) -> Any:
        traced = next((each for each in args if isinstance(each, TracedNumber)), None)
        if traced is None or kwargs:
            return function(*args, **kwargs)
        return traced.recorder.record_arithmetic(function.__name__, *args)

    return select_extremum


# For the globals of the user's modules, as with `torch.fx.wrap`. The originals would record guards.
TRACED_BUILTINS = {"len": get_length, "min": create_extremum(min), "max": create_extremum(max)}
