"""Tests whether numbers of the user's code affect a result, by replacing them with 0 and 1.

The code was not written for these values. It is therefore stopped before any instruction that the
real values do not reach, and in any loop that runs much longer than with them.
"""

import contextlib
import functools
import sys
from collections import Counter, deque
from collections.abc import Callable, Collection, Iterator
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any

import torch

from shardembed.errors import InvalidJobError
from shardembed.models.attributes import find_variable_owner
from shardembed.models.inspection import (
    MAX_NESTING_DEPTH,
    format_key,
    get_storage,
    iterate_leaves,
    list_children,
    list_items,
)
from shardembed.models.user_code import imported_sources

MAX_REPETITION_FACTOR = 10

InstructionCounts = Counter[tuple[CodeType, int]]
# The path, the owner, the name and the value of an attribute or a variable.
Binding = tuple[str, object, str, object]


class DivergenceError(BaseException):
    """No `except Exception` of the user's code catches it."""

    def __init__(self, is_loop: bool) -> None:
        self.is_loop = is_loop


@contextlib.contextmanager
def count_instructions(expected: InstructionCounts | None = None) -> Iterator[InstructionCounts]:
    """Count the instructions of the user's code. Raise DivergenceError beyond `expected`."""
    counts: InstructionCounts = Counter()

    def trace_frame(frame: FrameType, event: str, argument: object) -> Any:
        if event == "call":
            if frame.f_globals.get("__name__") not in imported_sources:
                return None
            frame.f_trace = trace_frame  # Since Python 3.13, `f_trace_opcodes` requires it.
            frame.f_trace_opcodes = True
        elif event == "opcode":
            counts[key := (frame.f_code, frame.f_lasti)] += 1
            if expected is not None and counts[key] > MAX_REPETITION_FACTOR * expected[key]:
                raise DivergenceError(is_loop=key in expected)
        return trace_frame

    with contextlib.ExitStack() as stack:
        if "torch._dynamo" in sys.modules:  # Other numbers would replace the compiled code.
            stack.enter_context(torch.compiler.set_stance("force_eager"))
        # DivergenceError skips any reset that the user's code has outside a `finally` block.
        stack.callback(torch.set_default_dtype, torch.get_default_dtype())
        stack.callback(sys.settrace, sys.gettrace())
        # Python 3.12 reports opcodes only if a frame has requested them before `settrace`.
        sys._getframe().f_trace_opcodes = True
        sys.settrace(trace_frame)
        yield counts


def replace_leaves(
    path: str, value: object, leaves: dict[str, Any], stack: contextlib.ExitStack, depth: int = 0
) -> object:
    """Return `value` with the given `leaves`, by path. `stack` undoes the changes in place."""
    if path in leaves:
        return leaves[path]
    for suffix, child in list_children(value) or () if depth < MAX_NESTING_DEPTH else ():
        if any(key.startswith(path + suffix) for key in leaves):
            replacement = replace_leaves(path + suffix, child, leaves, stack, depth + 1)
            if replacement is not child:
                stack.callback(replace_child, value, suffix, child)
                value = replace_child(value, suffix, replacement)
    return value


def replace_child(value: Any, suffix: str, child: object) -> object:
    """Change the element of `list_children` in place, or for a tuple in the returned copy.

    An object that does not allow it stays as it is.
    """
    name = suffix[1:]
    keys = [key for key, _ in list_items(value) or () if f"[{format_key(key)}]" == suffix]
    with contextlib.suppress(AttributeError, TypeError):
        if isinstance(value, tuple):
            items = (child if [index] == keys else item for index, item in enumerate(value))
            return tuple.__new__(type(value), items)
        if keys:
            storage: Any = get_storage(value)
            base: Any = next(each for each in (dict, list, deque) if isinstance(storage, each))
            base.__setitem__(storage, keys[0], child)
        elif isinstance(value, FunctionType) and name in value.__code__.co_freevars:
            cells = dict(zip(value.__code__.co_freevars, value.__closure__ or (), strict=True))
            cells[name].cell_contents = child
        elif isinstance(value, type | ModuleType):
            setattr(value, name, child)
        elif suffix.startswith(".") and not isinstance(value, functools.partial):
            object.__setattr__(value, name, child)  # A dataclass may be frozen.
    return value


def list_variable_bindings(variables: dict[str, object]) -> list[Binding]:
    owners = {path: find_variable_owner(path) for path in variables}
    return [(path, *found, variables[path]) for path, found in owners.items() if found]


@contextlib.contextmanager
def replace_numbers(bindings: list[Binding], paths: Collection[str], number: int) -> Iterator[bool]:
    """Yield whether all of `paths` now have `number`."""
    remaining_paths = set(paths)
    with contextlib.ExitStack() as stack:
        for path, owner, name, value in bindings:
            if not any(key.startswith(path) for key in paths):
                continue
            leaves = {
                key: type(leaf)(number)  # type: ignore[call-arg]
                for key, leaf in iterate_leaves(path, value)
                # The constructor of another class, such as an enumeration, may refuse 0 and 1.
                if key in paths and type(leaf).__module__ in ("builtins", "numpy")
            }
            if (copy := replace_leaves(path, value, leaves, stack)) is not value:
                stack.callback(replace_child, owner, f".{name}", value)
                replace_child(owner, f".{name}", copy)
            current = iterate_leaves(path, vars(owner).get(name))
            remaining_paths -= {
                key for key, leaf in current if key in leaves and leaf is leaves[key]
            }
        yield not remaining_paths


def affects_result(
    compute_result: Callable[[], object], bindings: list[Binding], paths: Collection[str]
) -> bool:
    """Return whether the numbers at `paths` change the result, or the length of a loop.

    A number that cannot be replaced is assumed to do so.
    """
    with count_instructions() as counts:
        expected = compute_result()
    for number in (0, 1):
        try:
            with (
                replace_numbers(bindings, paths, number) as is_replaced,
                count_instructions(counts),
            ):
                if not is_replaced or compute_result() != expected:
                    return True
        except DivergenceError as error:
            if error.is_loop:
                return True
        except (InvalidJobError, SystemExit):  # The code does not accept this value.
            continue
    return False
