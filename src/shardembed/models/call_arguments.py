"""The arguments of a PyTorch call as JSON, in a stored graph or a compiled program."""

import math
from collections.abc import Callable
from operator import itemgetter
from typing import Any

import torch

ENUMERATION_TYPES = (torch.dtype, torch.layout, torch.memory_format)
PYTHON_VALUES = {"bool": bool, "int": int, "float": float, "...": ...}
CONTAINER_CONSTRUCTORS: dict[str, Callable[[list[Any]], object]] = {
    "tuple": tuple,
    "size": torch.Size,
    "slice": lambda items: slice(*items),
    "complex": lambda items: complex(*items),
    "dict": dict,
}

# Returns an argument, given the results of the earlier nodes.
ArgumentGetter = Callable[[list[Any]], Any]


class UnsupportedArgumentError(Exception):
    """A graph cannot store a value of this type."""


def encode_argument(value: Any, find_node: Callable[[Any], int | None]) -> Any:
    """Return a JSON value. `find_node` returns the index of the node that computes a value."""

    def encode_items(items: Any) -> list[Any]:
        return [encode_argument(item, find_node) for item in items]

    if (index := find_node(value)) is not None:
        return {"node": index}
    if value is None or isinstance(value, bool):
        return value
    if isinstance(value, int):
        return int(value)
    if isinstance(value, str):
        return str.__str__(value)
    if isinstance(value, float):
        return float(value) if math.isfinite(value) else {"float": str(value)}
    if isinstance(value, list | range):
        return encode_items(value)
    if isinstance(value, tuple):
        return {"size" if isinstance(value, torch.Size) else "tuple": encode_items(value)}
    if isinstance(value, slice):
        return {"slice": encode_items((value.start, value.stop, value.step))}
    if isinstance(value, complex):
        return {"complex": encode_items((value.real, value.imag))}
    if isinstance(value, dict):
        return {"dict": encode_items(map(list, value.items()))}
    if isinstance(value, ENUMERATION_TYPES):
        return {"torch": str(value).removeprefix("torch.")}
    if isinstance(value, torch.device):
        return str(value)
    if isinstance(value, type(torch.FloatTensor)):  # `Tensor.type` also accepts its name.
        return f"{value.__module__}.{value.__name__}"
    if name := next((name for name, each in PYTHON_VALUES.items() if each is value), None):
        return {"python": name}
    raise UnsupportedArgumentError(type(value).__name__)


def decode_argument(argument: Any) -> ArgumentGetter:
    value = argument
    match argument:
        case {"node": int(index)}:
            return itemgetter(index)
        case {"float": str(text)}:
            value = float(text)
        case {"python": str(name)}:
            value = PYTHON_VALUES[name]
        case {"torch": str(name)} if isinstance(vars(torch).get(name), ENUMERATION_TYPES):
            value = vars(torch)[name]
        case list():
            getters = list(map(decode_argument, argument))
            return lambda results: [getter(results) for getter in getters]
        case dict():
            ((tag, items),) = argument.items()
            construct, get_items = CONTAINER_CONSTRUCTORS[tag], decode_argument(items)
            return lambda results: construct(get_items(results))
    return lambda _: value
