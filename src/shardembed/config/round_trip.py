"""Compares a decoded record with its source. JSON, for one, writes infinity and NaN as null."""

from typing import Any

import msgspec


def list_members(value: Any) -> dict[Any, Any] | None:
    if isinstance(value, msgspec.Struct):
        return msgspec.structs.asdict(value)
    if isinstance(value, list | tuple):
        return dict(enumerate(value))
    return value if isinstance(value, dict) else None


def describe_changed_value(source: Any, decoded: Any, path: str = "") -> str | None:
    """Return the first value that differs, with its path. A list equals a tuple."""
    if source == decoded:
        return None
    members, decoded_members = list_members(source), list_members(decoded)
    if members is None or decoded_members is None or members.keys() != decoded_members.keys():
        return f"{path} = {source!r} would be read back as {decoded!r}"
    changes = (
        describe_changed_value(member, decoded_members[key], f"{path}.{key}".lstrip("."))
        for key, member in members.items()
    )
    return next(filter(None, changes), None)


def find_round_trip_error(record: msgspec.Struct) -> str | None:
    """Return why JSON does not preserve `record`, or None."""
    try:
        decoded = msgspec.json.decode(msgspec.json.encode(record), type=type(record))
    except (msgspec.ValidationError, UnicodeEncodeError) as error:
        return str(error)
    return describe_changed_value(record, decoded)
