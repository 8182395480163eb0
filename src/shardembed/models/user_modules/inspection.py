"""Reads the numbers and arrays that an object of the user's code holds.

This is the only module that looks inside such objects. It reads stored values only: it calls none
of their methods or properties, changes nothing, and its work is bounded by their size. What it
cannot read in this way is skipped.
"""

import argparse
import contextlib
import datetime
import functools
import gc
import time
import weakref
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from enum import Enum
from types import (
    FunctionType,
    MappingProxyType,
    MemberDescriptorType,
    MethodType,
    ModuleType,
    SimpleNamespace,
)
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from shardembed.models.user_modules.user_code import imported_sources

MAX_NESTING_DEPTH = 6
# In a graph of objects, the number of paths grows exponentially with the depth.
MAX_REVISITED_ELEMENT_COUNT = 10_000
# A sparse or broadcast array with more elements is read in its stored form.
MAX_EXPANDED_ELEMENT_COUNT = 2**22
# Parameters are compared through the dense table, and the rest is PyTorch's bookkeeping.
MODULE_INTERNALS = frozenset(vars(nn.Module())) - {"_buffers"}
SEQUENCE_TYPES = (list, tuple, deque)
SCALAR_TYPES = frozenset({bool, int, float, str, bytes, type(None)})

Number = int | float | np.integer | np.floating | np.bool_

# By ID, the layers of the models that this process has built. Their tensors are in a dense table.
model_layers: weakref.WeakValueDictionary[int, nn.Module] = weakref.WeakValueDictionary()


def is_inspectable(value: object) -> bool:
    """Return False for a proxy, on which even `isinstance` runs the user's code."""
    value_type = type(value)
    return value_type in SCALAR_TYPES or not (
        value_type in weakref.ProxyTypes
        or any(
            "__class__" in members or type(members.get("__getattribute__")) is FunctionType
            for members in map(vars, value_type.__mro__[:-1])
        )
    )


def is_user_definition(value: object) -> bool:
    """Return whether `value` is a class or a function that the user's code defines."""
    return isinstance(value, type | FunctionType) and value.__module__ in imported_sources


def is_setting(layer: nn.Module, name: str) -> bool:
    """The undeclared attributes of PyTorch's own layers change between its releases."""
    is_library = type(layer).__module__.startswith("torch.")
    return not is_library or name in getattr(type(layer), "__constants__", ())


def read_attributes(value: object) -> dict[str, Any]:
    """Return the entries of the `__dict__` and the slots of `value`."""
    attributes: dict[str, Any] = {}
    with contextlib.suppress(AttributeError):
        attributes.update(dict.items(object.__getattribute__(value, "__dict__")))
    for owner in type(value).__mro__:
        for name, slot in vars(owner).items() if "__slots__" in vars(owner) else ():
            if type(slot) is MemberDescriptorType:
                with contextlib.suppress(AttributeError):  # The slot is empty.
                    attributes[name] = slot.__get__(value)
    return {name: item for name, item in attributes.items() if is_inspectable(item)}


def read_layer_attributes(layer: nn.Module) -> dict[str, Any]:
    """Return the buffers of `layer` and the attributes that not every layer has."""
    attributes = {key: item for key, item in vars(layer).items() if key not in MODULE_INTERNALS}
    attributes |= attributes.pop("_buffers", {})
    return {name: item for name, item in attributes.items() if is_inspectable(item)}


def get_storage(value: object) -> object:
    """Return the container that has the elements of `value`."""
    if isinstance(value, MappingProxyType):
        value = gc.get_referents(value)[0]
    if isinstance(value, Mapping) and not isinstance(value, dict):
        return read_attributes(value).get("data")  # As in a `UserDict`.
    return None if isinstance(value, time.struct_time) else value  # No date is compared.


def list_items(value: object, skips_scalars: bool = False) -> list[tuple[object, object]] | None:
    """Return the keys or indices and the elements of a dictionary or a sequence, or else None."""
    value = get_storage(value)
    items: Iterable[tuple[object, object]]
    if isinstance(value, dict):
        items = dict.items(value)
    elif base := next((each for each in SEQUENCE_TYPES if isinstance(value, each)), None):
        items = enumerate(base.__iter__(value))  # type: ignore[arg-type]
    else:
        return None
    return [
        item
        for item in list(items)
        if (not skips_scalars if type(item[1]) in SCALAR_TYPES else is_inspectable(item[1]))
    ]


def format_key(key: object, depth: int = 0) -> str | None:
    """Return a text that is equal in all processes, or None if `key` has no such text."""
    if type(key) in SCALAR_TYPES or type(key) in (datetime.date, torch.dtype):
        return repr(key)
    if not is_inspectable(key) or depth == MAX_NESTING_DEPTH:
        return None
    if isinstance(key, Enum):
        return f"{type(key).__name__}.{read_attributes(key).get('_name_')}"
    if isinstance(key, np.generic):
        return repr(key.item())
    if base := next((each for each in (str, int, float) if isinstance(key, each)), None):
        return base.__repr__(key)  # type: ignore[call-arg]
    if isinstance(key, type):
        return key.__qualname__
    if isinstance(key, tuple) or is_dataclass_instance(key):
        texts = [format_key(item, depth + 1) for _, item in list_children(key) or ()]
        return None if None in texts else f"({', '.join(map(str, texts))})"
    return None


def is_dataclass_instance(value: object) -> bool:
    return any("__dataclass_fields__" in vars(each) for each in type(value).__mro__)


def list_fields(value: object) -> dict[str, object] | None:
    """Return the named parts of a callable or an object, or None if its type is not known."""
    if isinstance(value, functools.partial):
        return {"func": value.func, "args": value.args, "keywords": value.keywords}
    if isinstance(value, MethodType):
        return {"__self__": value.__self__}
    if isinstance(value, FunctionType):
        if (
            value.__globals__.get("__name__") not in imported_sources
        ):  # As of a library's decorator.
            wrapped = vars(value).get("__wrapped__")
            return None if wrapped is None else {"__wrapped__": wrapped}
        fields: dict[str, object] = {"__defaults__": value.__defaults__}
        fields["__kwdefaults__"] = value.__kwdefaults__
        for name, cell in zip(value.__code__.co_freevars, value.__closure__ or (), strict=True):
            with contextlib.suppress(ValueError):  # The cell is empty.
                fields[name] = cell.cell_contents
        return fields
    if isinstance(value, nn.Module):
        return None if id(value) in model_layers else list_layer_fields(value)
    if isinstance(value, type | ModuleType | Tensor | np.ndarray | Number):
        return None
    is_known = isinstance(value, SimpleNamespace | argparse.Namespace | Mapping)
    if is_known or is_dataclass_instance(value) or is_user_definition(type(value)):
        return read_attributes(value)
    return None


def list_layer_fields(layer: nn.Module) -> dict[str, object]:
    """Return the settings, tensors and children of a layer outside the model, such as a loss."""
    fields = {
        name: item
        for name, item in read_layer_attributes(layer).items()
        if is_setting(layer, name) or isinstance(item, Tensor)
    }
    for name in ("_parameters", "_modules"):
        fields |= {str(key): each for key, each in list_items(vars(layer).get(name)) or ()}
    return fields


def list_children(value: object, skips_scalars: bool = False) -> list[tuple[str, object]] | None:
    """Return the path suffix and the value of each element, or None if `value` is no container."""
    if type(value) in SCALAR_TYPES:
        return None
    if (items := list_items(value, skips_scalars)) is not None:
        return [(f"[{text}]", item) for key, item in items if (text := format_key(key))]
    if isinstance(value, set | frozenset):
        members = (set if isinstance(value, set) else frozenset).__iter__(value)  # type: ignore[arg-type]
        return [(f"[{text}]", True) for text in map(format_key, list(members)) if text]
    if (fields := list_fields(value)) is None:
        return None
    return [(f".{name}", item) for name, item in fields.items() if is_inspectable(item)]


def iterate_nodes(
    path: str, value: object, skips_scalars: bool = False
) -> Iterator[tuple[str, object, bool]]:
    """Yield the path and the value of `value` and its contents, and whether each is a leaf.

    `skips_scalars` saves the time for Python's numbers and strings in a large vocabulary.
    """
    level: list[tuple[str, object, tuple[int, ...]]] = [(path, value, ())]
    # The references keep the IDs unique.
    visited, revisited_count = dict[int, object](), 0
    while level:
        # Which paths exceed the limit must not depend on the order of a dictionary.
        nodes, level = sorted(level, key=lambda node: node[0]), []
        for node_path, node, ancestor_ids in nodes:
            is_revisited = id(node) in visited
            if id(node) in ancestor_ids or (
                is_revisited and revisited_count > MAX_REVISITED_ELEMENT_COUNT
            ):
                continue
            children = list_children(node, skips_scalars)
            yield node_path, node, children is None
            if children is None or len(ancestor_ids) == MAX_NESTING_DEPTH:
                continue
            visited[id(node)] = node
            revisited_count += len(children) * is_revisited
            child_ancestor_ids = (*ancestor_ids, id(node))
            for suffix, child in children:
                if type(child) in SCALAR_TYPES:
                    yield node_path + suffix, child, True
                else:
                    level.append((node_path + suffix, child, child_ancestor_ids))


def iterate_leaves(path: str, value: object) -> Iterator[tuple[str, object]]:
    """Yield the path and the value of everything in `value` that is not a container."""
    return ((key, node) for key, node, is_leaf in iterate_nodes(path, value) if is_leaf)


def read_arrays(value: object) -> dict[str, NDArray]:
    """Return the values of a tensor or a numeric array by path suffix, or else nothing."""
    if isinstance(value, np.ndarray) and not value.dtype.hasobject:
        array = np.asarray(value)
        if array.size > MAX_EXPANDED_ELEMENT_COUNT:
            array = array[tuple(slice(None if stride else 1) for stride in array.strides)]
        return {"": array}
    if isinstance(value, Tensor):
        # Meta, nested and other tensors without plain values raise various errors.
        with contextlib.suppress(Exception), torch._C.DisableTorchFunction():
            return read_tensor(value.detach())
    return {}


def read_tensor(tensor: Tensor) -> dict[str, NDArray]:
    if tensor.layout != torch.strided and tensor.numel() > MAX_EXPANDED_ELEMENT_COUNT:
        tensor = tensor.to_sparse_coo().coalesce()
        return {".indices": tensor.indices().numpy(), ".values": read_tensor(tensor.values())[""]}
    tensor = tensor.dequantize() if tensor.is_quantized else tensor.to_dense()
    is_native = tensor.dtype in (torch.float16, torch.float32, torch.float64)
    if tensor.is_floating_point() and not is_native:
        tensor = tensor.float()
    return read_arrays(tensor.resolve_conj().resolve_neg().numpy())


def iterate_arrays(path: str, value: object) -> Iterator[tuple[str, NDArray]]:
    for leaf_path, leaf, _ in iterate_nodes(path, value, skips_scalars=True):
        # One that requires a gradient is derived from parameters, as in weight normalization.
        if isinstance(leaf, np.ndarray) or (isinstance(leaf, Tensor) and not leaf.requires_grad):
            for suffix, array in read_arrays(leaf).items():
                if array.dtype.kind in "biufc":
                    yield leaf_path + suffix, array


def iterate_attributes(module: nn.Module) -> Iterator[tuple[str, nn.Module, str, object]]:
    """Yield the path, layer, name and value of each attribute that `state_dict` lacks."""
    saved_ids = {id(tensor) for tensor in module.state_dict(keep_vars=True).values()}
    for prefix, layer in module.named_modules():
        for name, value in read_layer_attributes(layer).items():
            if id(value) not in saved_ids and not isinstance(layer, nn.RNNBase):
                yield f"{prefix}.{name}".lstrip("."), layer, name, value
