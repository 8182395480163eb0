"""Absolute local paths."""

import os
from pathlib import Path


def get_absolute_path(path: str | os.PathLike[str]) -> str:
    """Like `os.path.abspath`, but `..` after a symbolic link is the parent of the link's target.

    That is the directory which the operating system opens. Other links are kept.
    """
    current = "/"
    for component in Path(path).absolute().parts[1:]:
        if component != "..":
            current = os.path.join(current, component)
        else:
            current = os.path.dirname(
                os.path.realpath(current) if os.path.islink(current) else current
            )
    return current
