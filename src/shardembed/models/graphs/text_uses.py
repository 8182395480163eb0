"""Decides whether the text of a traced value can reach anything but a message.

A string cannot be traced: `f"tower_{scene}"` is a plain one, and may select a layer.
"""

import ast
import functools
import inspect
import linecache
import re
import sys
from collections.abc import Iterator
from pathlib import Path
from types import FrameType

from shardembed.models.user_modules.user_code import LIBRARY_DIRECTORIES

PRODUCT_DIRECTORY = f"{Path(__file__).parents[2]}/"
# The functions that only display their arguments, if the code discards their result.
MESSAGE_FUNCTION_PATTERN = re.compile(
    r"_*(p?print|log|debug|info|warn|warning|error|exception|critical|write|assert|check"
    r"|record_function)(_.*)?"
)

Position = tuple[int, int]  # A line and a column.


@functools.lru_cache(maxsize=16)
def parse_source(source: str) -> ast.AST:
    try:
        return ast.parse(source)
    except (SyntaxError, ValueError):
        return ast.Module([], [])


def has_position(node: ast.stmt | ast.expr, position: Position) -> bool:
    stop = node.end_lineno or 0, node.end_col_offset or 0
    return (node.lineno, node.col_offset) <= position < stop


def is_message_call(node: ast.expr) -> bool:
    function = node.func if isinstance(node, ast.Call) else None
    name = getattr(function, "attr", None) or getattr(function, "id", "")
    return bool(MESSAGE_FUNCTION_PATTERN.fullmatch(name))


def is_in_message(tree: ast.AST, position: Position, names: frozenset[str] = frozenset()) -> bool:
    """`names` are the local variables through which the text has come to `position`."""
    # `walk` yields each statement before those inside it.
    statements = [
        x for x in ast.walk(tree) if isinstance(x, ast.stmt) and has_position(x, position)
    ]
    match statements[-1] if statements else None:
        case ast.Raise() | ast.Assert():
            return True
        case ast.Expr(value):
            return is_message_call(value)
        case ast.With(items):
            return all(is_message_call(item.context_expr) for item in items)
        case ast.Assign([ast.Name(name)]) | ast.AugAssign(ast.Name(name)):
            function = next((x for x in statements[::-1] if isinstance(x, ast.FunctionDef)), None)
            if function is None or any(
                isinstance(each, ast.Global | ast.Nonlocal) for each in ast.walk(function)
            ):
                return False
            return name in names or all(
                is_in_message(tree, (each.lineno, each.col_offset), names | {name})
                for each in ast.walk(function)
                if isinstance(each, ast.Name) and each.id == name and isinstance(each.ctx, ast.Load)
            )
    return False


def iterate_user_frames(frame: FrameType | None) -> Iterator[FrameType]:
    """Yield those from `frame` up to the call of the model."""
    while frame and not (path := frame.f_code.co_filename).startswith(PRODUCT_DIRECTORY):
        package = frame.f_globals.get("__name__", "").partition(".")[0]
        if not path.startswith(LIBRARY_DIRECTORIES) and package not in sys.stdlib_module_names:
            yield frame
        frame = frame.f_back


def is_message_text(caller: FrameType) -> bool:
    """Return whether the text that `caller` is creating is only printed, logged or raised."""
    if caller.f_code.co_filename.startswith(LIBRARY_DIRECTORIES):
        return True
    for frame in iterate_user_frames(caller):
        start = inspect.getframeinfo(frame, 0).positions
        tree = parse_source("".join(linecache.getlines(frame.f_code.co_filename)))
        if start and is_in_message(tree, (start.lineno or 0, start.col_offset or 0)):
            return True
    return False
