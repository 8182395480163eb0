"""Finds the attributes and variables that the user's model holds outside its `state_dict`."""

import sys
from collections.abc import Callable, Iterable, Iterator
from types import CodeType, FunctionType, MethodType, ModuleType

from torch import nn

from shardembed.models.inspection import (
    is_inspectable,
    is_user_definition,
    iterate_nodes,
    read_attributes,
    read_layer_attributes,
)
from shardembed.models.user_code import imported_sources, iterate_code

CONSTRUCTOR_NAMES = frozenset({"__init__", "__new__", "__post_init__", "__init_subclass__"})
# Members that Python 3.13 adds to an enumeration, and 3.14 to a class with annotations.
GENERATED_NAMES = frozenset({"_hashable_values_", "__annotate__", "__annotate_func__"})
# Code with one of these names can reach a member that it does not name.
REFLECTION_NAMES = frozenset({"getattr", "vars", "dir", "attrgetter", "methodcaller", "__dict__"})
HOOK_ATTRIBUTES = ("_forward_pre_hooks", "_forward_hooks", "_backward_pre_hooks", "_backward_hooks")


def iterate_attributes(module: nn.Module) -> Iterator[tuple[str, nn.Module, str, object]]:
    """Yield the path, layer, name and value of each attribute that `state_dict` lacks."""
    saved_ids = {id(tensor) for tensor in module.state_dict(keep_vars=True).values()}
    for prefix, layer in module.named_modules():
        for name, value in read_layer_attributes(layer).items():
            if id(value) not in saved_ids and not isinstance(layer, nn.RNNBase):
                yield f"{prefix}.{name}".lstrip("."), layer, name, value


def iterate_names(code: CodeType) -> Iterator[str]:
    """Yield the global and attribute names that `code` and its nested functions use."""
    return (name for each in iterate_code(code) for name in each.co_names)


def iterate_definitions(value: object) -> Iterator[type | FunctionType]:
    """Yield the user's classes and functions that `value` is, wraps, contains or instantiates."""
    for _, node, is_leaf in iterate_nodes("", value, skips_scalars=True):
        if is_leaf and not (callable(node) or hasattr(type(node), "__get__")):
            continue
        candidates = [node, type(node)]
        if isinstance(node, MethodType | classmethod | staticmethod):
            candidates.append(node.__func__)
        elif isinstance(node, property):
            candidates.append(node.fget)
        elif not isinstance(node, type):  # `func` is that of a `cached_property`.
            candidates += map(read_attributes(node).get, ("__wrapped__", "func"))
        for each in filter(is_inspectable, candidates):
            if is_user_definition(each):
                yield each  # type: ignore[misc]


def collect_globals(module: nn.Module, functions: Iterable[Callable] = ()) -> dict[str, object]:
    """Return the module and class variables that a call of `module` or `functions` can read."""
    values = collect_reachable(module, functions)[0]
    return {path: value for path, value in values.items() if not is_definition(value)}


def collect_reachable(
    module: nn.Module, functions: Iterable[Callable]
) -> tuple[dict[str, object], list[FunctionType]]:
    """Return the variables and the user's functions that `module` or `functions` can reach.

    Constructors are omitted, since what they read may be only an initial value. So are the
    methods that nothing else names.
    """
    pending: list[object] = [*functions, *map(type, module.modules())]
    pending += [value for *_, value in iterate_attributes(module)]
    pending += [vars(layer).get(name) for layer in module.modules() for name in HOOK_ATTRIBUTES]
    values, members = dict[str, object](), dict[str, object]()
    names, visited_ids = set[str](), set[int]()
    reachable_functions = []
    while pending:
        variables: dict[str, object] = {}
        for definition in (each for value in pending for each in iterate_definitions(value)):
            if id(definition) in visited_ids:
                continue
            visited_ids.add(id(definition))
            if isinstance(definition, type):
                members |= list_members(definition)
                # A library calls the methods that its base classes define.
                bases = (each for each in definition.__mro__ if not is_user_definition(each))
                names.update(name for base in bases for name in vars(base) if name[:2] != "__")
            elif definition.__globals__.get("__name__") in imported_sources:
                names.update(iterate_names(definition.__code__))
                variables |= list_variables(definition)
                reachable_functions.append(definition)
        for path, value in members.items():
            name = path.rpartition(".")[2]
            if name in names or name.startswith("__") or names & REFLECTION_NAMES:
                variables[path] = value
        variables = {path: value for path, value in variables.items() if path not in values}
        values |= variables
        pending = list(variables.values())
    return values, reachable_functions


def find_variable_owner(path: str) -> tuple[object, str] | None:
    """Return the module or class and the name, or None for a class that a function defines."""
    module_name, _, qualified_name = path.partition(":")
    *owner_names, name = qualified_name.split(".")
    owner: object = sys.modules.get(module_name)
    for owner_name in owner_names:
        owner = vars(owner).get(owner_name) if isinstance(owner, ModuleType | type) else None
    return (owner, name) if isinstance(owner, ModuleType | type) else None


def is_definition(value: object) -> bool:
    """A function with a closure or default arguments has values of its own."""
    if isinstance(value, FunctionType):
        return not (value.__closure__ or value.__defaults__ or value.__kwdefaults__)
    return isinstance(value, type | property | classmethod | staticmethod | ModuleType)


def list_members(definition: type) -> dict[str, object]:
    """Return the methods and variables of a class and its bases, without Python's bookkeeping."""
    return {
        f"{owner.__module__}:{owner.__qualname__}.{name}": value
        for owner in filter(is_user_definition, definition.__mro__)
        for name, value in vars(owner).items()
        if is_inspectable(value) and name not in CONSTRUCTOR_NAMES | GENERATED_NAMES
        if isinstance(value, FunctionType) or not name.startswith("__")
    }


def list_variables(function: FunctionType) -> dict[str, object]:
    """Return the globals that `function` names, also through the user's other modules."""
    names, namespaces = set(iterate_names(function.__code__)), [function.__globals__]
    for namespace in namespaces:  # The list grows, as for `package.settings.CAPS`.
        for name in sorted(names & namespace.keys()):
            if type(each := namespace[name]) is ModuleType and each.__name__ in imported_sources:
                is_new = all(vars(each) is not known for known in namespaces)
                namespaces += [vars(each)] if is_new else []
    return {
        f"{namespace['__name__']}:{name}": namespace[name]
        for namespace in namespaces
        for name in names & namespace.keys()
        if is_inspectable(namespace[name])
    }
