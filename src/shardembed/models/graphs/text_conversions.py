"""Decides whether the text of a traced value can affect a pass.

A `str` records nothing, so a graph cannot follow a text that selects a layer. A conversion has no
effect only if the source code shows that its result reaches nothing but an output or an exception.
"""

import ast
import functools
import inspect
import io
import linecache
import sys
import traceback
from pathlib import Path
from types import FrameType
from typing import Any

import torch

from shardembed.models.user_modules.user_code import LIBRARY_DIRECTORIES

TEXT_REASON = "it converts a tensor's value to a text that is not only printed, logged or raised"
TEXT_NAMES = frozenset({"__repr__", "__format__"})
# These count only if their result is discarded, unlike that of `torch.log`.
OUTPUT_NAMES = frozenset(
    {"debug", "info", "warning", "warn", "error", "exception", "critical", "log"}
    | {"print", "pprint", "write", "record_function", "_assert"}
)
LOGGING_PACKAGES = frozenset({"logging", "loguru", "structlog", "warnings"})
# The files of the methods that pass a conversion on.
FORWARDING_PREFIXES = (
    f"{Path(__file__).parent}/",
    torch.overrides.__file__,
    torch._tensor.__file__,
)
# These always create an object, which no other variable refers to.
CREATING_EXPRESSIONS = (
    ast.Constant | ast.JoinedStr | ast.BinOp | ast.List | ast.ListComp | ast.Dict | ast.DictComp
)
CREATING_NAMES = frozenset({"str", "repr", "format", "join", "list", "dict"})
FunctionNode = ast.FunctionDef | ast.AsyncFunctionDef
Parents = dict[ast.AST, ast.AST]


def is_standard_library(namespace: dict[str, Any]) -> bool:
    return namespace.get("__name__", "").partition(".")[0] in sys.stdlib_module_names


@functools.lru_cache(maxsize=32)
def parse_parents(source: str) -> Parents:
    """Return the parent of each node, outer nodes first."""
    nodes = ast.walk(ast.parse(source))
    return {child: node for node in nodes for child in ast.iter_child_nodes(node)}


def read_parents(path: str) -> Parents:
    return parse_parents("".join(linecache.getlines(path)))


def resolve_name(node: ast.AST | None, namespace: dict[str, Any]) -> object:
    """Return the value of a dotted name, or None. This runs no property."""
    if isinstance(node, ast.Attribute):
        owner = resolve_name(node.value, namespace)
        children = vars(owner).get("_modules", {}) if isinstance(owner, torch.nn.Module) else {}
        return inspect.getattr_static(owner, node.attr, children.get(node.attr))
    return namespace.get(node.id) if isinstance(node, ast.Name) else None


def get_called_name(call: ast.Call) -> str:
    return getattr(call.func, "attr", getattr(call.func, "id", ""))


def is_new_object(node: ast.AST | None) -> bool:
    if isinstance(node, ast.IfExp):
        return is_new_object(node.body) and is_new_object(node.orelse)
    if isinstance(node, ast.Call):
        return get_called_name(node) in CREATING_NAMES
    return isinstance(node, CREATING_EXPRESSIONS)


def find_assigned_value(parents: Parents, target: ast.AST) -> ast.AST | None:
    """Return the expression that an assignment binds to `target` alone, or None."""
    match parent := parents[target]:
        case ast.Assign(targets=[_], value=value) | ast.AnnAssign(value=value):
            return value
        case ast.Tuple(elts=targets):
            values = find_assigned_value(parents, parent)
            if isinstance(values, ast.Tuple) and len(values.elts) == len(targets):
                return values.elts[targets.index(target)]  # type: ignore[arg-type]
    return None


def is_file(file: object) -> bool:
    """The code could read a `StringIO` again."""
    return file is sys.stdout or file is sys.stderr or isinstance(file, io.TextIOWrapper)


def list_receiving_parameters(
    signature: ast.arguments, call: ast.Call, argument: object
) -> list[str]:
    """Return the parameters to which `call` may bind `argument`."""
    names = [each.arg for each in ast.walk(signature) if isinstance(each, ast.arg)]
    positional = [each.arg for each in (*signature.posonlyargs, *signature.args)]
    if isinstance(argument, ast.keyword) and argument.arg in names:
        return [str(argument.arg)]
    if argument not in call.args or any(isinstance(each, ast.Starred) for each in call.args):
        return names
    index = call.args.index(argument)  # type: ignore[arg-type]
    is_method = isinstance(call.func, ast.Attribute) and positional[:1] in (["self"], ["cls"])
    variadic = [signature.vararg.arg] if signature.vararg else names
    return positional[index + is_method :][:1] or variadic


class TextFlow:
    """Follows a text through the local variables and the result of one function."""

    def __init__(
        self,
        parents: Parents,
        namespace: dict[str, Any],
        frame: FrameType | None,
        visited: set[tuple[ast.AST, str]],
    ) -> None:
        """`frame` is None for a function that has not been called yet."""
        self._parents, self._namespace = parents, namespace
        self._frame, self._visited = frame, visited

    def reaches_only_outputs(self, node: ast.AST, child: ast.AST | None = None) -> bool:
        """`child` is the operand of `node` that has the text, if that is known."""
        if isinstance(node, ast.Call):
            name = get_called_name(node)
            if name.endswith("_") and not name.endswith("__"):  # An in-place operator.
                return False
            is_discarded = isinstance(self._parents[node], ast.Expr | ast.withitem)
            if (is_discarded or name == "print") and self._is_output_call(node, child):
                return True
        match parent := self._parents[node]:
            case ast.Raise():
                return True
            case ast.Assert():
                return node is parent.msg
            case ast.Assign(targets=[ast.Name(id=name)]) | ast.AnnAssign(target=ast.Name(id=name)):
                return self._is_output_variable(self._find_function(parent), name)
            case (
                ast.AugAssign(target=ast.Name(id=name))
                | ast.Assign(targets=[ast.Subscript(value=ast.Name(id=name))])
                | ast.Expr(ast.Call(ast.Attribute(ast.Name(id=name), "append" | "extend")))
            ):
                function = self._find_function(parent)
                is_unshared = function is not None and self._is_unshared_variable(function, name)
                return is_unshared and self._is_output_variable(function, name)
            case ast.Return():
                return self._is_output_result(self._find_function(parent))
            case ast.stmt() | ast.NamedExpr() | ast.Yield() | ast.YieldFrom() | ast.Module():
                return False
        return self.reaches_only_outputs(parent, node)

    def _find_function(self, node: ast.AST | None) -> FunctionNode | None:
        if node is None or isinstance(node, FunctionNode):
            return node
        return self._find_function(self._parents.get(node))

    def _is_output_call(self, call: ast.Call, argument: ast.AST | None) -> bool:
        name, function = get_called_name(call), resolve_name(call.func, self._namespace)
        keywords = {each.arg: resolve_name(each.value, self._namespace) for each in call.keywords}
        if isinstance(function, functools.partial):
            keywords = {**function.keywords, **keywords}  # type: ignore[dict-item]
            argument, function = None if function.args else argument, function.func
        function = inspect.unwrap(function)  # type: ignore[arg-type]
        if function is print or getattr(function, "__module__", None) == "logging":
            name = getattr(function, "__name__", name)
        if inspect.isfunction(function) and not is_standard_library(function.__globals__):
            is_installed = "site-packages" in function.__code__.co_filename
            if not (is_installed and name in OUTPUT_NAMES):
                return self._has_output_parameters(function, call, argument)
        files = [keywords[each] for each in ("file", "stream") if each in keywords]
        if name == "write":
            files.append(resolve_name(getattr(call.func, "value", call.func), self._namespace))
        return name in OUTPUT_NAMES and all(map(is_file, files))

    def _is_unshared_variable(self, function: FunctionNode, name: str) -> bool:
        """Return whether a write in place, as by `+=`, can change no object of other code."""
        bindings = [
            x
            for x in ast.walk(function)
            if (isinstance(x, ast.arg) and x.arg == name)
            or (isinstance(x, ast.Name) and x.id == name and isinstance(x.ctx, ast.Store))
        ]
        bindings = [x for x in bindings if not isinstance(self._parents[x], ast.AugAssign)]
        if function not in map(self._find_function, bindings):
            return False
        if len(bindings) == 1 and self._frame and isinstance(self._frame.f_locals.get(name), str):
            return True
        return all(is_new_object(find_assigned_value(self._parents, x)) for x in bindings)

    def _is_output_lambda(self, node: ast.Lambda) -> bool:
        """Return whether its body is a constant or an output call."""
        if isinstance(node.body, ast.Call) and (node, "") not in self._visited:
            self._visited.add((node, ""))
            is_output = self._is_output_call(node.body, None)
            self._visited.remove((node, ""))
            return is_output
        return isinstance(node.body, ast.Constant)

    def _has_output_parameters(self, function: Any, call: ast.Call, argument: object) -> bool:
        code = function.__code__
        parents = read_parents(code.co_filename)
        flow = TextFlow(parents, function.__globals__, None, self._visited)
        if code.co_name == "<lambda>":
            lambdas = [
                x for x in parents if isinstance(x, ast.Lambda) and x.lineno == code.co_firstlineno
            ]
            return bool(lambdas) and all(map(flow._is_output_lambda, lambdas))
        for node in parents:
            if isinstance(node, FunctionNode) and node.name == code.co_name:
                lines = [each.lineno for each in (node, *node.decorator_list)]
                if code.co_firstlineno in lines:
                    names = list_receiving_parameters(node.args, call, argument)
                    return all(flow._is_output_variable(node, name) for name in names)
        return False

    def _is_output_variable(self, function: FunctionNode | None, name: str) -> bool:
        if function is None or (function, name) in self._visited:
            return function is not None
        self._visited.add((function, name))
        nodes = list(ast.walk(function))
        if any(isinstance(x, ast.Global | ast.Nonlocal) and name in x.names for x in nodes):
            return False
        uses = [x for x in nodes if isinstance(x, ast.Name) and x.id == name]
        return all(self.reaches_only_outputs(x) for x in uses if isinstance(x.ctx, ast.Load))

    def _is_output_result(self, function: FunctionNode | None) -> bool:
        frame = self._frame
        while frame and frame.f_code.co_name.startswith("<"):  # Of a comprehension or a lambda.
            frame = frame.f_back
        if not (frame and function and frame.f_code.co_name == function.name):
            return False
        caller = find_converting_frame(frame.f_back)
        return bool(caller and not is_library_frame(caller) and is_output_frame(caller))


def find_converting_frame(frame: FrameType | None) -> FrameType | None:
    while frame and (
        frame.f_code.co_filename.startswith(FORWARDING_PREFIXES)
        or is_standard_library(frame.f_globals)
        # Generated code, as of a dataclass.
        or (frame.f_code.co_name == "__repr__" and frame.f_code.co_filename.startswith("<"))
    ):
        frame = frame.f_back
    return frame


def is_library_frame(frame: FrameType) -> bool:
    return frame.f_code.co_filename.startswith(LIBRARY_DIRECTORIES)


def is_output_frame(frame: FrameType) -> bool:
    """Follow the innermost expression around the current instruction. It needs the source."""
    parents = read_parents(frame.f_code.co_filename)
    line, end_line, column, end_column = list(frame.f_code.co_positions())[frame.f_lasti // 2]
    start, end = (line or 0, column or 0), (end_line or 0, end_column or 0)
    flow = TextFlow(parents, {**frame.f_globals, **frame.f_locals}, frame, set())
    for node in reversed(parents):
        if isinstance(node, ast.expr):
            node_end = (node.end_lineno or 0, node.end_col_offset or 0)
            is_enclosing = (node.lineno, node.col_offset) <= start and end <= node_end
            if is_enclosing and not is_formatted_operand(parents, node):
                return flow.reaches_only_outputs(node)
    return False


def is_formatted_operand(parents: Parents, node: ast.AST | None) -> bool:
    """Python 3.11 has inexact positions inside an f-string."""
    while node := parents.get(node):  # type: ignore[arg-type]
        if isinstance(node, ast.JoinedStr):
            return True
    return False


def is_building_message() -> bool:
    """Return whether the current conversion is for a message, as all of PyTorch's own are."""
    modules = (each.f_globals.get("__name__", "") for each, _ in traceback.walk_stack(None))
    if any(each.partition(".")[0] in LOGGING_PACKAGES for each in modules):  # In any formatter.
        return True
    frame = find_converting_frame(sys._getframe())
    return not frame or is_library_frame(frame) or is_output_frame(frame)
