"""Hints for misspelled names."""

import difflib
from collections.abc import Iterable

MAX_LISTED_NAME_COUNT = 20


def suggest_name(name: str, valid_names: Iterable[str]) -> str:
    """Return a sentence with the valid name nearest to `name`, or with the first valid names."""
    names = {valid_name.lower(): valid_name for valid_name in valid_names}
    if matches := difflib.get_close_matches(name.lower(), names, n=1):
        return f"Did you mean {names[matches[0]]!r}?"
    listed = [repr(valid_name[:80]) for valid_name in names.values()]
    suffix = ", ..." if len(listed) > MAX_LISTED_NAME_COUNT else "."
    return f"Available: {', '.join(listed[:MAX_LISTED_NAME_COUNT]) or 'none'}{suffix}"
