"""Finds the arrays and numbers that the user's model holds outside its `state_dict`."""

import argparse
import ast
import contextlib
import dataclasses
import functools
import inspect
import sys
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, MutableMapping
from types import CodeType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from shardembed.models.user_code import imported_sources

MAX_NESTING_DEPTH = 6
# Parameters are compared through the dense table, and the rest is PyTorch's bookkeeping.
MODULE_INTERNALS = frozenset(vars(nn.Module())) - {"_buffers"}

Number = int | float | np.integer | np.floating | np.bool_


def iterate_attributes(module: nn.Module) -> Iterator[tuple[str, nn.Module, str, object]]:
    """Yield the path, layer, name and value of each attribute that `state_dict` lacks."""
    saved_ids = {id(tensor) for tensor in module.state_dict(keep_vars=True).values()}
    for prefix, layer in module.named_modules():
        attributes = {key: item for key, item in vars(layer).items() if key not in MODULE_INTERNALS}
        attributes |= attributes.pop("_buffers")
        for name, value in attributes.items():
            if id(value) not in saved_ids and not isinstance(layer, nn.RNNBase):
                yield f"{prefix}.{name}".lstrip("."), layer, name, value


def is_user_definition(value: object) -> bool:
    """Return whether the user's code defines the class or function `value`."""
    return getattr(value, "__module__", None) in imported_sources


def list_children(value: object) -> list[tuple[str, object]] | None:
    """Return the path suffix and the value of each element, or None if `value` is no container."""
    if isinstance(value, Mapping):
        keys = (key for key in value if isinstance(key, Number | str))
        return [(f"[{convert_scalar(key)!r}]", value[key]) for key in keys]
    if isinstance(value, list | tuple | deque):
        return [(f"[{index}]", item) for index, item in enumerate(value)]
    if isinstance(value, set | frozenset):
        members = (convert_scalar(item) for item in value if isinstance(item, Number | str))
        return [(f"[{member!r}]", True) for member in members]
    if isinstance(value, functools.partial):
        return [(".args", value.args), (".keywords", value.keywords)]
    if inspect.isfunction(value) and is_user_definition(value):
        cells = zip(value.__code__.co_freevars, value.__closure__ or (), strict=True)
        children: list[tuple[str, object]] = [(".__defaults__", value.__defaults__)]
        for name, cell in cells:
            with contextlib.suppress(ValueError):  # The cell is empty.
                children.append((f".{name}", cell.cell_contents))
        return children
    if isinstance(value, nn.Module | type):
        return None
    if dataclasses.is_dataclass(value):
        names = (field.name for field in dataclasses.fields(value))
        return [(f".{name}", getattr(value, name, None)) for name in names]
    if isinstance(value, SimpleNamespace | argparse.Namespace) or is_user_definition(type(value)):
        return [(f".{name}", item) for name, item in getattr(value, "__dict__", {}).items()]
    return None


def convert_scalar(value: object) -> object:
    return value.item() if isinstance(value, np.generic) else value


def iterate_leaves(
    path: str, value: object, ancestor_ids: tuple[int, ...] = ()
) -> Iterator[tuple[str, object]]:
    """Yield the path and the value of everything in `value` that is not a container."""
    if (children := list_children(value)) is None:
        yield path, value
    elif len(ancestor_ids) < MAX_NESTING_DEPTH and id(value) not in ancestor_ids:
        for suffix, child in children:
            yield from iterate_leaves(path + suffix, child, (*ancestor_ids, id(value)))


def replace_leaves(
    path: str, value: object, leaves: dict[str, Any], stack: contextlib.ExitStack
) -> object:
    """Return `value` with the given `leaves`, by path. `stack` undoes the changes in place."""
    if path in leaves:
        return leaves[path]
    for suffix, child in list_children(value) or ():
        if any(key.startswith(path + suffix) for key in leaves):
            replacement = replace_leaves(path + suffix, child, leaves, stack)
            if replacement is not child:
                stack.callback(replace_child, value, suffix, child)
                value = replace_child(value, suffix, replacement)
    return value


def replace_child(value: Any, suffix: str, child: object) -> object:
    """Change the element of `list_children` in place, or for a tuple in the returned copy."""
    if isinstance(value, tuple):
        items = [child if key == suffix else item for key, item in list_children(value) or ()]
        return getattr(value, "_make", tuple)(items)
    if isinstance(value, MutableMapping | list | deque):
        value[ast.literal_eval(suffix[1:-1])] = child
    elif inspect.isfunction(value) and suffix[1:] in value.__code__.co_freevars:
        cells = dict(zip(value.__code__.co_freevars, value.__closure__ or (), strict=True))
        cells[suffix[1:]].cell_contents = child
    elif suffix.startswith("."):
        with contextlib.suppress(AttributeError):  # The arguments of a `functools.partial`.
            object.__setattr__(value, suffix[1:], child)  # A dataclass may be frozen.
    return value


def iterate_arrays(path: str, value: object) -> Iterator[tuple[str, NDArray]]:
    for leaf_path, leaf in iterate_leaves(path, value):
        # One that requires a gradient is derived from parameters, as in weight normalization.
        if isinstance(leaf, Tensor) and not leaf.requires_grad:
            tensor = leaf.detach().to_dense()
            yield leaf_path, (tensor.float() if tensor.dtype == torch.bfloat16 else tensor).numpy()
        elif isinstance(leaf, np.ndarray) and leaf.dtype.kind in "biufc":
            yield leaf_path, leaf


def iterate_names(code: CodeType) -> Iterator[str]:
    """Yield the global and attribute names that `code` and its nested functions use."""
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from iterate_names(constant)


def collect_globals(module: nn.Module, functions: Iterable[Callable] = ()) -> dict[str, object]:
    """Return the module and class variables that the layers' methods and `functions` can read.

    Constructors are omitted, since what they read may be only an initial value.
    """
    pending: list[object] = [*functions, *map(type, module.modules())]
    pending += [value for *_, value in iterate_attributes(module) if callable(value)]
    values, visited_ids = dict[str, object](), set[int]()
    while pending:
        definition = pending.pop()
        definition = getattr(definition, "__func__", getattr(definition, "fget", definition))
        if id(definition) in visited_ids or not is_user_definition(definition):
            continue
        visited_ids.add(id(definition))
        variables = list_variables(definition)
        pending += [value for value in variables.values() if is_definition(value)]
        values |= {path: value for path, value in variables.items() if not is_definition(value)}
    return values


def find_variable_owner(path: str) -> tuple[object, str] | None:
    """Return the module or class and the name, or None for a class that a function defines."""
    module_name, _, qualified_name = path.partition(":")
    *owner_names, name = qualified_name.split(".")
    try:
        return functools.reduce(getattr, owner_names, sys.modules[module_name]), name
    except (AttributeError, KeyError):
        return None


def is_definition(value: object) -> bool:
    return callable(value) or isinstance(value, property | classmethod | ModuleType)


def list_variables(definition: object) -> dict[str, object]:
    """Return the members of a class, or the globals that a function names."""
    if isinstance(definition, type):
        return {
            f"{owner.__module__}:{owner.__qualname__}.{name}": value
            for owner in filter(is_user_definition, definition.__mro__)
            for name, value in vars(owner).items()
            if name == "__call__" or not name.startswith("__")
        }
    if not inspect.isfunction(function := inspect.unwrap(definition)):  # type: ignore[arg-type]
        return {}
    names, namespaces = set(iterate_names(function.__code__)), [function.__globals__]
    imported = (function.__globals__.get(name) for name in names)
    namespaces += [
        vars(each)
        for each in imported
        if inspect.ismodule(each) and each.__name__ in imported_sources
    ]
    return {
        f"{namespace['__name__']}:{name}": namespace[name]
        for namespace in namespaces
        for name in names & namespace.keys()
    }
