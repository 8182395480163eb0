"""Decides whether the text of a traced value can affect a pass.

A `str` records nothing, so a graph cannot follow a text that selects a layer. A conversion has no
effect only if the source code shows that its result reaches nothing but an output or an exception,
that no expression on the way has a side effect, and that no handler reads the exception.
"""

import ast
import builtins
import functools
import gc
import inspect
import io
import itertools
import linecache
import sys
import traceback
from collections.abc import Iterator
from pathlib import Path
from types import CodeType, FrameType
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
    __file__,
    f"{Path(__file__).parent}/graphs/",
    torch.overrides.__file__,
    torch._tensor.__file__,
)
# These always create an object, which no other variable refers to.
CREATING_EXPRESSIONS = (
    ast.Constant | ast.JoinedStr | ast.BinOp | ast.List | ast.ListComp | ast.Dict | ast.DictComp
)
CREATING_NAMES = frozenset({"str", "repr", "format", "join", "list", "dict"})
# The methods that change no object, and the functions of libraries that do.
READING_METHOD_NAMES = frozenset(
    {*dir(str), *dir(torch.Tensor), "get", "items", "keys", "copy", "dumps", "pformat"}
    | {"substitute", "safe_substitute", "with_traceback", "_asdict", "joinpath", "strftime"}
) - {"add", "put", "sort", "backward", "register_hook", "__setattr__", "__setitem__"}
WRITING_FUNCTION_NAMES = frozenset(
    {"setattr", "delattr", "setitem", "delitem", "exec", "eval", "next", "heappush", "insort"}
)
EXCEPTION_READING_NAMES = frozenset({"exc_info", "exception", "format_exc"})
FunctionNode = ast.FunctionDef | ast.AsyncFunctionDef
Parents = dict[ast.AST, ast.AST]


def is_standard_library(namespace: dict[str, Any]) -> bool:
    return get_package_name(namespace) in sys.stdlib_module_names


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
    if isinstance(node, ast.Name):
        return namespace.get(node.id, vars(builtins).get(node.id))
    return None


def get_called_name(call: ast.Call) -> str:
    return getattr(call.func, "attr", getattr(call.func, "id", ""))


def is_in_place_call(call: ast.Call) -> bool:
    name = get_called_name(call)
    return name.endswith("_") and not name.endswith("__")


def get_package_name(namespace: dict[str, Any]) -> str:
    return namespace.get("__name__", "").partition(".")[0]


def is_user_function(function: object, caller_namespace: dict[str, Any]) -> bool:
    """An installed function counts only if its caller is in the same package."""
    if not inspect.isfunction(function) or is_standard_library(function.__globals__):
        return False
    is_installed = "site-packages" in function.__code__.co_filename
    has_same_package = get_package_name(function.__globals__) == get_package_name(caller_namespace)
    return has_same_package or not is_installed


def is_condition(node: ast.AST, child: ast.AST | None) -> bool:
    """Return whether `child` determines which other operands of `node` run, or their variables."""
    match node:
        case ast.IfExp(test=test):
            return child is test
        case ast.BoolOp(values=values):
            return child in values[:-1]
    return isinstance(child, ast.comprehension)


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
    signature: ast.arguments, call: ast.Call, argument: object, is_bound: bool, has_receiver: bool
) -> list[str]:
    """Return the parameters to which `call` may bind `argument`."""
    names = [each.arg for each in ast.walk(signature) if isinstance(each, ast.arg)]
    positional = [each.arg for each in (*signature.posonlyargs, *signature.args)]
    if isinstance(argument, ast.keyword) and argument.arg in names:
        return [str(argument.arg)]
    if argument not in call.args or any(isinstance(each, ast.Starred) for each in call.args):
        return names
    index = call.args.index(argument)  # type: ignore[arg-type]
    is_method = has_receiver or (is_bound and positional[:1] in (["self"], ["cls"]))
    variadic = [signature.vararg.arg] if signature.vararg else names
    return positional[index + is_method :][:1] or variadic


def is_leading_vararg(signature: ast.arguments, name: str) -> bool:
    is_vararg = signature.vararg is not None and signature.vararg.arg == name
    return is_vararg and not (signature.posonlyargs or signature.args)


def is_first_element(node: ast.AST) -> bool:
    return isinstance(node, ast.Subscript) and ast.unparse(node.slice) == "0"


def find_definitions(parents: Parents, code: CodeType) -> list[FunctionNode | ast.Lambda]:
    """One line may have several lambdas."""
    return [
        node
        for node in parents
        if isinstance(node, FunctionNode | ast.Lambda)
        and getattr(node, "name", "<lambda>") == code.co_name
        and code.co_firstlineno in (x.lineno for x in (node, *getattr(node, "decorator_list", ())))
    ]


class TextFlow:
    """Follows a text through the local variables and the result of one function."""

    def __init__(
        self,
        parents: Parents,
        namespace: dict[str, Any],
        frame: FrameType | None,
        visited: set[tuple[ast.AST, str]],
        caller: tuple["TextFlow", ast.Call] | None = None,
        is_result_followed: bool = False,
    ) -> None:
        """A function that has not been called yet has a `caller` instead of a `frame`."""
        self._caller, self._is_result_followed = caller, is_result_followed
        self._parents, self._namespace = parents, namespace
        self._frame, self._visited = frame, visited

    def reaches_only_outputs(self, node: ast.AST, child: ast.AST | None = None) -> bool:
        """`child` is the operand of `node` that has the text, if that is known."""
        if isinstance(node, ast.Call):
            if is_in_place_call(node) or (child and self._has_reading_wrapper(node, child)):
                return False
            is_discarded = isinstance(self._parents[node], ast.Expr | ast.withitem)
            is_known = is_discarded or self._is_known_call(node, child)
            if is_known and self._is_output_call(node, child):
                return True
            if child and not (is_discarded or self._only_returns_text(node, child)):
                return False
        elif is_condition(node, child) and self._has_side_effect(node):
            return False
        elif isinstance(node, ast.Subscript) and child is node.slice and self._is_caught(node):
            return False  # The text determines whether the lookup fails.
        match parent := self._parents[node]:
            case ast.Raise(exc=exception):
                created = exception.func if isinstance(exception, ast.Call) else None
                return self._is_output_exception(parent, resolve_name(created, self._namespace))
            case ast.Assert():
                return node is parent.msg and self._is_output_exception(parent, AssertionError)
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
                function = self._find_function(parent)
                return self._is_result_followed or self._is_output_result(function)
            case ast.stmt() | ast.NamedExpr() | ast.Yield() | ast.YieldFrom() | ast.Module():
                return False
        return self.reaches_only_outputs(parent, node)

    def _find_function(self, node: ast.AST | None) -> FunctionNode | None:
        if node is None or isinstance(node, FunctionNode):
            return node
        return self._find_function(self._parents.get(node))

    def _is_known_call(self, call: ast.Call, argument: ast.AST | None) -> bool:
        """Return whether `_is_output_call` also shows that the result lacks the text."""
        function = resolve_name(call.func, self._namespace)
        if is_user_function(function, self._namespace):
            is_lambda = getattr(function, "__name__", "") == "<lambda>"
            is_output_name = get_called_name(call) in OUTPUT_NAMES
            return argument not in (None, call.func) and not (is_lambda or is_output_name)
        if function is None and isinstance(self._parents[call], ast.Lambda):  # As a hook's body.
            return get_called_name(call) != "log"
        package_name = str(getattr(function, "__module__", "")).partition(".")[0].lstrip("_")
        return (
            function is print
            or get_called_name(call) == "print"
            or package_name in LOGGING_PACKAGES
        )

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

    def _enter_function(
        self, function: Any, call: ast.Call, is_result_followed: bool = False
    ) -> "TextFlow":
        """A result of False does not end the analysis, so the new flow has its own `_visited`."""
        code, namespace = function.__code__, function.__globals__
        if isinstance(call.func, ast.Attribute) and code.co_varnames[:1] in (("self",), ("cls",)):
            owner = resolve_name(call.func.value, self._namespace)
            namespace = namespace | {code.co_varnames[0]: owner}
        if wrapped := vars(function).get("__wrapped__"):  # Its own analysis covers that function.
            cells = zip(code.co_freevars, function.__closure__ or (), strict=True)
            filled_cells = ((name, cell) for name, cell in cells if gc.get_referents(cell))
            names = (name for name, cell in filled_cells if cell.cell_contents is wrapped)
            namespace = namespace | dict.fromkeys(names, print)
        parents, visited = read_parents(code.co_filename), set(self._visited)
        return TextFlow(parents, namespace, None, visited, (self, call), is_result_followed)

    def _is_bound(self, call: ast.Call) -> bool:
        """Return whether a first parameter `self` or `cls` receives no argument of `call`."""
        if not isinstance(call.func, ast.Attribute):
            return False
        owner = resolve_name(call.func.value, self._namespace)
        is_class_method = isinstance(resolve_name(call.func, self._namespace), classmethod)
        return is_class_method or not (inspect.isclass(owner) or inspect.ismodule(owner))

    def _has_receiver(self, call: ast.Call) -> bool:
        """Return whether `call` is known to pass its owner first, under any parameter name."""
        if not (isinstance(call.func, ast.Attribute) and self._is_bound(call)):
            return False
        owner_type = type(resolve_name(call.func.value, self._namespace))
        method = inspect.getattr_static(owner_type, call.func.attr, None)
        return inspect.isfunction(method) and method is resolve_name(call.func, self._namespace)

    def _has_reading_wrapper(self, call: ast.Call, argument: ast.AST) -> bool:
        """Return whether a decorator of the model uses `argument` other than to pass it on."""
        wrapper = resolve_name(call.func, self._namespace)
        while inspect.isfunction(wrapper) and (wrapped := vars(wrapper).get("__wrapped__")):
            is_own = is_user_function(wrapper, self._namespace)
            if is_own and not self._has_output_parameters(wrapper, call, argument):
                return True
            wrapper = wrapped
        return False

    def _has_output_parameters(
        self, function: Any, call: ast.Call, argument: object, is_result_followed: bool = False
    ) -> bool:
        flow = self._enter_function(function, call, is_result_followed)
        definitions = find_definitions(flow._parents, function.__code__)
        has_receiver = self._has_receiver(call)
        return bool(definitions) and all(
            flow._is_output_lambda(node)
            if isinstance(node, ast.Lambda)
            else all(
                flow._is_output_variable(
                    node, name, has_receiver and is_leading_vararg(node.args, name)
                )
                for name in list_receiving_parameters(
                    node.args, call, argument, self._is_bound(call), has_receiver
                )
            )
            for node in definitions
        )

    def _only_returns_text(self, call: ast.Call, argument: ast.AST) -> bool:
        """Return whether `argument` affects nothing but outputs and the result of `call`."""
        function = inspect.unwrap(resolve_name(call.func, self._namespace))  # type: ignore[arg-type]
        if not is_user_function(function, self._namespace):
            return not self._is_writing_call(call)
        if self._has_output_parameters(function, call, argument, is_result_followed=True):
            return True
        return not (self._is_writing_call(call) or self._is_caught(call))

    def _has_side_effect(self, root: ast.AST) -> bool:
        """Return whether the code may change anything but outputs and its local variables."""
        for node in ast.walk(root):
            match node:
                case ast.Global() | ast.Nonlocal() | ast.NamedExpr():
                    return True
                case ast.AugAssign(ast.Name(), _, ast.JoinedStr() | ast.Constant(str())):
                    pass
                case (
                    ast.AugAssign(target=target)
                    | ast.Attribute(value=target, ctx=ast.Store() | ast.Del())
                    | ast.Subscript(value=target, ctx=ast.Store() | ast.Del())
                    | ast.Call(ast.Attribute(target, "append" | "extend"))
                ):
                    function, name = self._find_function(node), getattr(target, "id", "")
                    if not (function and self._is_unshared_variable(function, name)):
                        return True
                case ast.Call() if self._is_writing_call(node):
                    return True
        return False

    def _is_writing_call(self, call: ast.Call) -> bool:
        """An unknown method counts as one. A function among the arguments counts as called."""
        if is_in_place_call(call):
            return True
        for node in (call.func, *call.args, *(each.value for each in call.keywords)):
            function = resolve_name(node, self._namespace)
            function = function.func if isinstance(function, functools.partial) else function
            function = inspect.unwrap(function) if callable(function) else None
            if is_user_function(function, self._namespace):
                is_writing = self._is_writing_function(function, call)
            elif isinstance(node, ast.Lambda):
                is_writing = self._has_side_effect(node)
            else:
                is_writing = node is call.func and not self._is_reading_library_call(function, call)
            if is_writing:
                return True
        return False

    def _is_writing_function(self, function: Any, call: ast.Call) -> bool:
        flow = self._enter_function(function, call)
        definitions = find_definitions(flow._parents, function.__code__)
        new_definitions = [x for x in definitions if (x, "<effects>") not in self._visited]
        flow._visited.update((x, "<effects>") for x in definitions)
        return not definitions or any(map(flow._has_side_effect, new_definitions))

    def _is_reading_library_call(self, function: object, call: ast.Call) -> bool:
        """A constructor writes only to its new object."""
        owner = getattr(function, "__self__", None) if inspect.isroutine(function) else None
        if isinstance(call.func, ast.Attribute):
            owner = resolve_name(call.func.value, self._namespace) if function else call
        is_function = inspect.isroutine(function) and (owner is None or inspect.ismodule(owner))
        if is_function or inspect.isclass(function):
            return get_called_name(call) not in WRITING_FUNCTION_NAMES
        is_method = isinstance(call.func, ast.Attribute)
        is_reading = is_method and get_called_name(call) in READING_METHOD_NAMES
        return is_reading or self._is_output_call(call, None)

    def _iterate_handlers(
        self, node: ast.AST
    ) -> Iterator[tuple["TextFlow", ast.ExceptHandler | ast.withitem]]:
        """Yield the handlers of the model's code that an exception of `node` can reach."""
        while parent := self._parents.get(node):
            if isinstance(parent, FunctionNode):
                break
            if isinstance(parent, ast.Try) and node in parent.body:
                yield from ((self, each) for each in parent.handlers)
            elif isinstance(parent, ast.With) and node in parent.body:
                for item in parent.items:
                    call = item.context_expr
                    if isinstance(call, ast.Call) and get_called_name(call) == "suppress":
                        yield self, item
            node = parent
        caller = self._caller or (self._frame and find_model_caller(self._frame))
        if caller:
            yield from caller[0]._iterate_handlers(caller[1])

    def _is_caught(self, node: ast.AST) -> bool:
        """Return whether the pass may continue after an exception of `node`."""
        return any(
            isinstance(handler, ast.withitem) or not isinstance(handler.body[-1], ast.Raise)
            for _, handler in self._iterate_handlers(node)
        )

    def _is_output_exception(self, statement: ast.stmt, exception_type: object) -> bool:
        return all(
            flow._is_output_handler(handler, exception_type)
            for flow, handler in self._iterate_handlers(statement)
            if isinstance(handler, ast.ExceptHandler)
        )

    def _is_output_handler(self, handler: ast.ExceptHandler, exception_type: object) -> bool:
        names = getattr(handler.type, "elts", [handler.type])
        types: Any = (exception_type, *(resolve_name(each, self._namespace) for each in names))
        if all(map(inspect.isclass, types)) and not issubclass(types[0], types[1:]):
            return True
        return all(
            self.reaches_only_outputs(node)
            for node in ast.walk(handler)
            if (isinstance(node, ast.Name) and node.id == handler.name)
            or (isinstance(node, ast.Call) and get_called_name(node) in EXCEPTION_READING_NAMES)
        )

    def _is_output_variable(
        self, function: FunctionNode | None, name: str, starts_with_receiver: bool = False
    ) -> bool:
        """With `starts_with_receiver`, `name` is a tuple whose first element lacks the text."""
        if function is None or (function, name) in self._visited:
            return function is not None
        self._visited.add((function, name))
        nodes = list(ast.walk(function))
        if any(isinstance(x, ast.Global | ast.Nonlocal) and name in x.names for x in nodes):
            return False
        uses = [x for x in nodes if isinstance(x, ast.Name) and x.id == name]
        if starts_with_receiver and all(isinstance(x.ctx, ast.Load) for x in uses):
            uses = [x for x in uses if not is_first_element(self._parents[x])]
        return all(self.reaches_only_outputs(x) for x in uses if isinstance(x.ctx, ast.Load))

    def _is_output_result(self, function: FunctionNode | None) -> bool:
        frame = self._frame
        while frame and frame.f_code.co_name.startswith("<"):  # Of a comprehension or a lambda.
            frame = frame.f_back
        if not (frame and function and frame.f_code.co_name == function.name):
            return False
        is_cached = any("cache" in ast.unparse(each) for each in function.decorator_list)
        return not is_cached and is_result_only_printed(frame.f_back)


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


def find_current_expression(frame: FrameType) -> tuple[TextFlow, ast.expr] | None:
    """Return the innermost expression around the current instruction. It needs the source."""
    parents = read_parents(frame.f_code.co_filename)
    line, end_line, column, end_column = list(frame.f_code.co_positions())[frame.f_lasti // 2]
    start, end = (line or 0, column or 0), (end_line or 0, end_column or 0)
    for node in reversed(parents):
        if isinstance(node, ast.expr):
            node_end = (node.end_lineno or 0, node.end_col_offset or 0)
            is_enclosing = (node.lineno, node.col_offset) <= start and end <= node_end
            if is_enclosing and not is_formatted_operand(parents, node):
                return TextFlow(parents, {**frame.f_globals, **frame.f_locals}, frame, set()), node
    return None


def find_model_caller(frame: FrameType) -> tuple[TextFlow, ast.expr] | None:
    """Return the call that led to `frame`, unless this package has made it."""
    for caller, _ in itertools.islice(traceback.walk_stack(frame), 1, None):
        if caller.f_globals.get("__name__", "").startswith("shardembed."):
            break
        is_model_code = not (is_library_frame(caller) or is_standard_library(caller.f_globals))
        if is_model_code and (call := find_current_expression(caller)):
            return call
    return None


def is_output_frame(frame: FrameType) -> bool:
    current = find_current_expression(frame)
    return current is not None and current[0].reaches_only_outputs(current[1])


def is_formatted_operand(parents: Parents, node: ast.AST | None) -> bool:
    """Python 3.11 has inexact positions inside an f-string."""
    while node := parents.get(node):  # type: ignore[arg-type]
        if isinstance(node, ast.JoinedStr):
            return True
    return False


def is_logging() -> bool:
    """Return whether a logger is running, with any formatter."""
    namespaces = (frame.f_globals for frame, _ in traceback.walk_stack(None))
    return not LOGGING_PACKAGES.isdisjoint(map(get_package_name, namespaces))


def is_result_only_printed(caller: FrameType | None) -> bool:
    """Return whether the result of the call that `caller` makes reaches only outputs."""
    frame = find_converting_frame(caller)
    return is_logging() or bool(frame and not is_library_frame(frame) and is_output_frame(frame))


def is_building_message() -> bool:
    """Return whether the current conversion is for a message, as all of PyTorch's own are."""
    if is_logging():
        return True
    frame = find_converting_frame(sys._getframe())
    return not frame or is_library_frame(frame) or is_output_frame(frame)
