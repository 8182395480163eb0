"""`model.kwargs` in a form that JSON and MessagePack keep, so that every factory call is equal."""

import math
from typing import Any

import msgspec

FLOAT_KEY = "$float"


def encode_arguments(value: Any) -> Any:
    """Replace infinity and NaN, which JSON writes as null, by tables, and dates by their text."""
    if isinstance(value, dict):
        return {key: encode_arguments(item) for key, item in value.items()}
    if isinstance(value, list):
        return list(map(encode_arguments, value))
    if isinstance(value, float) and not math.isfinite(value):
        return {FLOAT_KEY: repr(value)}
    return msgspec.to_builtins(value)


def decode_arguments(value: Any) -> Any:
    """Return a copy, which the factory may modify, with the floats of the job file."""
    if isinstance(value, list):
        return list(map(decode_arguments, value))
    if not isinstance(value, dict):
        return value
    if len(value) == 1 and value.get(FLOAT_KEY) in ("inf", "-inf", "nan"):
        return float(value[FLOAT_KEY])
    return {key: decode_arguments(item) for key, item in value.items()}
