"""Selects the parts of the user's source code on which a call of the model or its loss depends.

Names are matched without their scopes, which can only select too much.
"""

import ast
import builtins
import itertools
from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

from shardembed.models.access_chains import (
    AccessChain,
    collect_identifiers,
    get_identifier,
    iterate_access_chains,
)
from shardembed.models.attributes import CONSTRUCTOR_NAMES, REFLECTION_NAMES
from shardembed.models.sources import LIBRARY_PACKAGES, get_top_level_name

# These create code or accessors, which a call of the model may run without naming them.
GENERATOR_NAMES = {"eval", "exec", "attrgetter", "methodcaller"}
DYNAMIC_NAMES = REFLECTION_NAMES | {"globals", "locals", "getmembers", "import_module"}
DYNAMIC_NAMES |= {"getattr_static", "f_globals", "f_locals"}
HARMLESS_SPECIAL_NAMES = {"__name__", "__qualname__", "__file__", "__version__", "__call__"}
COPY_NAMES = {"dict", "copy", "deepcopy"}
# These do not store the decorated definition elsewhere.
PLAIN_DECORATORS = {"dataclass", "property", "classmethod", "staticmethod", "no_grad"}
# Given a layer, these read only its tensors and the attributes of their own classes.
KNOWN_PACKAGES = LIBRARY_PACKAGES - {"__main__"} | {"numpy"}

Node = TypeVar("Node", bound=ast.AST)


class ProgramSlice:
    """`runtime_chains` are those that a call can evaluate, from `entry_names` on.

    `setup_chains` are those with which the import, the factory and the constructors compute what
    such a call uses. The result may be a value that is not compared, such as a string.
    """

    def __init__(
        self, trees: dict[str, ast.Module], entry_names: set[str], factory_name: str
    ) -> None:
        self._nodes = [node for tree in trees.values() for node in ast.walk(tree)]
        self._functions = self._select_nodes(ast.FunctionDef)
        self._classes = self._select_nodes(ast.ClassDef)
        self._class_names = {node.name for node in self._classes}
        self._packages = KNOWN_PACKAGES | set(map(get_top_level_name, trees))
        self._imported_names = set(map(get_imported_name, self._select_nodes(ast.alias)))
        self._bound_names = self._imported_names.union(
            self._class_names,
            (node.name for node in self._functions),
            (node.arg for node in self._select_nodes(ast.arg)),
            (node.id for node in self._select_nodes(ast.Name) if type(node.ctx) is ast.Store),
        )
        self._escaping_names = self._collect_escaping_names(trees.values())
        runtime_nodes, self._runtime_names = self._select_runtime_nodes(entry_names)
        user_packages = set(map(get_top_level_name, trees))
        library_imports = {  # In a function, these bind the same module as at module level.
            alias
            for node in self._select_nodes(ast.Import)
            for alias in node.names
            if get_top_level_name(alias.name) not in user_packages
        }
        self._has_hidden_names = any(
            isinstance(node, ast.alias | ast.MatchClass) and node not in library_imports
            for tree in runtime_nodes
            for node in ast.walk(tree)
        )
        self.runtime_chains = self._list_chains(runtime_nodes)
        self.setup_chains = [
            chain
            for chain in self._list_chains(self._select_setup_nodes(factory_name))
            if chain.suffixes != (".update",) or "update" in self._bound_names  # It only writes.
        ]

    def has_dynamic_access(self) -> bool:
        """Return whether a call may read a value that `runtime_chains` lacks."""
        names, variables = self._runtime_names, {node.id for node in self._select_nodes(ast.Name)}
        special_names = {name for name in names if "__" in name} - HARMLESS_SPECIAL_NAMES
        attributes = {node.attr for node in self._select_nodes(ast.Attribute)}
        imports = {node.name for node in self._select_nodes(ast.alias)}
        return bool(
            self._has_hidden_names
            or special_names
            or names & DYNAMIC_NAMES
            or self._escaping_names & {"getattr", "vars", "globals"}
            or GENERATOR_NAMES & (variables | imports | attributes.difference(vars(builtins)))
            or self._may_call_constructor()
        )

    def calls_unknown_library(self) -> bool:
        return bool(self._runtime_names & self._collect_library_names())

    def list_aliases(self) -> list[tuple[ast.expr, ast.expr]]:
        """Return the targets and the values of attribute assignments and constructor arguments."""
        aliases: list[tuple[ast.expr, ast.expr]] = []
        for node in self._nodes:
            if isinstance(node, ast.Assign | ast.AnnAssign) and node.value:
                targets = node.targets if isinstance(node, ast.Assign) else [node.target]
                for target, value in itertools.product(targets, [*targets, node.value]):
                    aliases += iterate_attribute_sources(target, value)
            elif isinstance(node, ast.Call):
                classes = [each for each in self._classes if each.name == get_identifier(node.func)]
                if len(classes) == 1:
                    aliases += bind_constructor_arguments(classes[0], node)
        return aliases

    def collect_transferred_nodes(self) -> set[ast.AST]:
        """Return the expressions that are returned, or that `list_aliases` gives another name."""
        nodes: set[ast.AST] = {value for _, value in self.list_aliases()}
        nodes.update(node.value for node in self._select_nodes(ast.Return) if node.value)
        return nodes

    def collect_setup_accesses(self) -> set[tuple[str, ...]]:
        """Return the suffixes of `setup_chains`, without copies such as `{"key": other["key"]}`."""
        parameters = {node.arg for node in self._select_nodes(ast.arg)}
        entries: list[tuple[object, ast.expr]] = [
            (x.arg, x.value) for x in self._select_nodes(ast.keyword) if x.arg not in parameters
        ]
        for node in self._select_nodes(ast.Dict):
            items = zip(node.keys, node.values, strict=True)
            entries += [(key.value, value) for key, value in items if isinstance(key, ast.Constant)]
        copies = {
            chain
            for key, value in entries
            for chain in self._list_chains([value])
            if chain.suffixes[-1:] in ((f".{key}",), (f"[{key!r}]",))
        }
        return {x.suffixes for x in self.setup_chains if x.suffixes and x not in copies}

    def _select_nodes(self, node_type: type[Node]) -> list[Node]:
        return [node for node in self._nodes if isinstance(node, node_type)]

    def _list_chains(self, trees: Iterable[ast.AST]) -> list[AccessChain]:
        return [each for tree in trees for each in iterate_access_chains(tree, self._bound_names)]

    def _collect_escaping_names(self, trees: Iterable[ast.AST]) -> set[str]:
        """Return the names of the definitions that may be called under another name."""
        direct_uses = {node.func for node in self._select_nodes(ast.Call)}
        direct_uses.update(base for node in self._classes for base in node.bases)
        chains = self._list_chains(trees)
        names = {each.name for each in chains if not each.suffixes and each.node not in direct_uses}
        names.update(node.name for node in self._select_nodes(ast.alias) if node.asname)
        for node in self._functions + self._classes:
            decorators = {get_identifier(getattr(x, "func", x)) for x in node.decorator_list}
            if not decorators <= PLAIN_DECORATORS:
                names.add(node.name)
        return names

    def _collect_library_names(self) -> set[str]:
        """Return the names that are imported from packages whose behavior is unknown."""
        return {
            get_imported_name(alias)
            for node in self._nodes
            if isinstance(node, ast.Import | ast.ImportFrom) and not getattr(node, "level", 0)
            for alias in node.names
            if get_top_level_name(getattr(node, "module", alias.name)) not in self._packages
        }

    def _may_call_constructor(self) -> bool:
        chains = [chain for chain in self.runtime_chains if not chain.suffixes]
        names = self._escaping_names.union(chain.name for chain in chains)
        variables = {chain.name for chain in chains if isinstance(chain.node, ast.Name)}
        for node in self._classes:
            methods = collect_method_names(node)
            has_user_base = any(get_identifier(base) in self._class_names for base in node.bases)
            if node.name in names and (has_user_base or methods & CONSTRUCTOR_NAMES):
                return True
            if "__post_init__" in methods and "replace" in self._runtime_names:
                return True
        return bool(variables & {"type", "cls"})

    def _select_runtime_nodes(self, entry_names: set[str]) -> tuple[list[ast.AST], set[str]]:
        names = entry_names | self._escaping_names
        names.update(node.name for node in self._functions if node.name.startswith("__"))
        for node in self._classes:
            # A library may call any method of an object that is neither a layer nor a dataclass.
            is_dataclass = any("dataclass" in ast.unparse(each) for each in node.decorator_list)
            if not is_dataclass and "forward" not in (methods := collect_method_names(node)):
                names |= methods
        names -= CONSTRUCTOR_NAMES
        roots: list[ast.AST] = [node for node in self._functions if node.name in names]
        roots += [x for x in self._nodes if isinstance(x, ast.Lambda | ast.AsyncFunctionDef)]
        definitions = {node: {node.name} for node in self._functions if node.name not in names}
        return select_dependencies(roots, set(), definitions, lambda node: [node])

    def _select_setup_nodes(self, factory_name: str) -> list[ast.AST]:
        outputs = {
            node: collect_identifiers(node, ast.Store) for node in self._select_nodes(ast.stmt)
        }
        side_effects: dict[str | None, set[str]] = {}
        for function in self._functions:
            for node in ast.walk(function):
                if isinstance(node, ast.Global | ast.Nonlocal):
                    side_effects.setdefault(function.name, set()).update(node.names)
                elif isinstance(node, ast.Attribute) and type(node.ctx) is ast.Store:
                    side_effects.setdefault(function.name, set()).add(node.attr)
                elif isinstance(node, ast.stmt) and has_result(node):
                    outputs[node].add(function.name)
            outputs[function] = {function.name}  # For its default arguments and decorators.
        for statement, names in outputs.items():
            match statement:
                case ast.Expr(ast.Call(target)) | ast.Assign([ast.Subscript(target)]):
                    names |= collect_identifiers(target, ast.Load) - self._imported_names
                    names |= side_effects.get(get_identifier(target), set())
                    names.discard("print")
                case ast.ImportFrom(names=aliases):
                    names.update(alias.asname for alias in aliases if alias.asname)
        required_names = self._runtime_names | {factory_name, "self", "setattr", "__init__"}
        return select_dependencies([], required_names, outputs, list_inputs)[0]


def get_imported_name(alias: ast.alias) -> str:
    return alias.asname or get_top_level_name(alias.name)


def iterate_attribute_sources(
    target: ast.expr, value: ast.expr
) -> Iterator[tuple[ast.Attribute, ast.Name]]:
    """Yield each attribute of `target` with the variables of `value` that it may store or copy."""
    match target, value:
        case ast.Attribute() as attribute, ast.Name() as variable:
            yield attribute, variable
        case ast.Tuple(targets), ast.Tuple(values) if len(targets) == len(values):
            for pair in zip(targets, values, strict=True):
                yield from iterate_attribute_sources(*pair)
        case _, ast.BoolOp(_, operands):
            for operand in operands:
                yield from iterate_attribute_sources(target, operand)
        case _, ast.Call(ast.Attribute(original, "copy"), [], []):
            yield from iterate_attribute_sources(target, original)
        case _, ast.Call(function, [original]) if get_identifier(function) in COPY_NAMES:
            yield from iterate_attribute_sources(target, original)


def bind_constructor_arguments(
    definition: ast.ClassDef, call: ast.Call
) -> list[tuple[ast.Name, ast.Name]]:
    """Return the parameter and the variable of each argument whose parameter is certain."""
    methods = [node for node in definition.body if isinstance(node, ast.FunctionDef)]
    signatures = [method.args for method in methods if method.name == "__init__"]
    if len(signatures) != 1 or any(isinstance(each, ast.Starred) for each in call.args):
        return []
    names = [each.arg for each in signatures[0].posonlyargs + signatures[0].args][1:]
    arguments = dict(zip(names, call.args, strict=False))
    names += [each.arg for each in signatures[0].kwonlyargs]
    arguments |= {each.arg: each.value for each in call.keywords if each.arg and each.arg in names}
    return [(ast.Name(name), x) for name, x in arguments.items() if isinstance(x, ast.Name)]


def collect_method_names(definition: ast.ClassDef) -> set[str]:
    return {node.name for node in ast.walk(definition) if isinstance(node, ast.FunctionDef)}


def has_result(statement: ast.stmt) -> bool:
    return any(isinstance(x, ast.Return | ast.Yield | ast.YieldFrom) for x in ast.walk(statement))


def list_inputs(statement: ast.stmt) -> list[ast.AST]:
    """Return the expressions that `statement` reads, without those of its nested statements."""
    match statement:
        case ast.ImportFrom(names=aliases):
            return [ast.Name(alias.name, ast.Load()) for alias in aliases if alias.asname]
    return [
        node
        for node in ast.iter_child_nodes(statement)
        if isinstance(node, ast.expr | ast.withitem | ast.match_case)
        and not isinstance(getattr(node, "ctx", None), ast.Store)
    ]


def select_dependencies(
    roots: list[ast.AST],
    required_names: set[str],
    outputs: dict[Node, set[str]],
    get_inputs: Callable[[Node], list[ast.AST]],
) -> tuple[list[ast.AST], set[str]]:
    """Return `roots` and the inputs of each node with a required output, and all that they name.

    A name that one of the returned nodes uses is required too.
    """
    selected, names, remaining, added = [], set(required_names), dict(outputs), roots
    while True:
        selected += added
        names.update(*(collect_identifiers(node, ast.expr_context) for node in added))
        if not (nodes := [node for node, each in remaining.items() if each & names]):
            return selected, names
        added = [each for node in nodes for each in get_inputs(node)]
        for node in nodes:
            del remaining[node]
