"""Finds the keys and attributes that no call of a model or its loss reads, for any input.

A container that the code uses other than through a literal key, a stored attribute or `len` counts
as read in full. So does everything, if the code can reach values that it does not name.
"""

import dis
from collections import OrderedDict, defaultdict
from collections.abc import Collection, Iterator
from types import FunctionType, MemberDescriptorType, ModuleType, SimpleNamespace

from torch import nn

from shardembed.models.access_chains import LENGTH_SUFFIX, AccessChain, iterate_access_chains
from shardembed.models.attributes import (
    CONSTRUCTOR_NAMES,
    REFLECTION_NAMES,
    collect_reachable,
    find_variable_owner,
    iterate_attributes,
)
from shardembed.models.inspection import (
    format_key,
    is_user_definition,
    list_children,
    list_fields,
    list_items,
)
from shardembed.models.layout import LENGTH_PREFIX, UNREAD_PREFIX
from shardembed.models.runner import DenseRunner
from shardembed.models.user_code import iterate_code

DYNAMIC_NAMES = REFLECTION_NAMES | {"globals", "locals", "eval", "exec", "__getattribute__"}
DYNAMIC_NAMES |= {"import_module", "buffers", "named_buffers", "get_buffer", "_buffers"}
DICTIONARY_TYPES = (dict, OrderedDict)


def has_dynamic_access(function: FunctionType) -> bool:
    return any(
        DYNAMIC_NAMES.intersection(code.co_names)
        or any(each.opname == "IMPORT_NAME" for each in dis.get_instructions(code))
        for code in iterate_code(function.__code__)
    )


def has_user_constructor(value: object) -> bool:
    bases = filter(is_user_definition, value.__mro__) if isinstance(value, type) else ()
    return any(CONSTRUCTOR_NAMES.intersection(vars(base)) for base in bases)


def has_only_user_methods(owner: object) -> bool:
    """The methods of a library's base class are not analyzed, and may read any attribute."""
    bases = (owner if isinstance(owner, type) else type(owner)).__mro__
    return all(is_user_definition(x) or x in (nn.Module, ModuleType, object) for x in bases)


def iterate_unread_paths(path: str, value: object, chains: set[AccessChain]) -> Iterator[str]:
    """`chains` has the suffixes that follow `value` in each expression that loads it."""
    if () in chains or callable(value):
        return
    if not chains:
        yield UNREAD_PREFIX + path
        return
    suffixes, children = {chain[0] for chain in chains}, dict(list_children(value) or ())
    if suffixes == {LENGTH_SUFFIX} and type(value) in (*DICTIONARY_TYPES, list, tuple):
        yield LENGTH_PREFIX + path
        return
    if type(value) in DICTIONARY_TYPES:
        is_direct = all(suffix.startswith("[") for suffix in suffixes)
    else:
        computed_suffixes = {
            f".{name}"
            for base in type(value).__mro__
            for name, member in vars(base).items()
            if hasattr(type(member), "__get__") and type(member) is not MemberDescriptorType
        }
        is_object = list_items(value) is None and not isinstance(value, set | frozenset)
        is_direct = is_object and suffixes <= children.keys() - computed_suffixes
    for suffix, child in children.items() if is_direct else ():
        child_chains = {chain[1:] for chain in chains if chain[0] == suffix}
        # A key of another type, such as a StrEnum, can equal a string literal.
        if suffix.startswith((".", "['")):
            yield from iterate_unread_paths(path + suffix, child, child_chains)


def find_unread_paths(runner: DenseRunner) -> set[str]:
    """Return the paths of the unread values, each after UNREAD_PREFIX or LENGTH_PREFIX."""
    loss = runner.loss_function if runner.job.model.loss else None
    variables, functions = collect_reachable(runner.module, [] if loss is None else [loss])
    if any(map(has_dynamic_access, functions)) or any(
        map(has_user_constructor, variables.values())
    ):
        return set()
    chains = defaultdict[str, set[AccessChain]](set)
    for code in (each for function in functions for each in iterate_code(function.__code__)):
        for chain in iterate_access_chains(code):
            chains[chain[0][1:]].add(chain[1:])
    # A library's function that receives the layer may read any of its attributes.
    bindings: list[tuple[str, object, str, object]] = []
    bindings += [] if () in chains["self"] else iterate_attributes(runner.module)
    for path, value in variables.items():
        if (found := find_variable_owner(path)) and chains[found[1]]:
            bindings.append((path, *found, value))
    return {
        unread_path
        for path, owner, name, value in bindings
        if has_only_user_methods(owner)
        for unread_path in iterate_unread_paths(path, value, chains[name])
    }


def remove_unread_children(path: str, value: object, unread_paths: Collection[str]) -> object:
    """Return a copy of `value` in which the remaining values have the same paths."""
    if LENGTH_PREFIX + path in unread_paths:
        return len(list_items(value) or ())
    if not any(f" {path}." in each or f" {path}[" in each for each in unread_paths):
        return value
    if (items := list_items(value)) is not None:
        children = {key: (f"{path}[{format_key(key)}]", item) for key, item in items}
    elif (fields := list_fields(value)) is not None:
        children = {name: (f"{path}.{name}", item) for name, item in fields.items()}
    else:
        return value
    remaining: dict = {
        key: remove_unread_children(child_path, child, unread_paths)
        for key, (child_path, child) in children.items()
        if UNREAD_PREFIX + child_path not in unread_paths
    }
    return SimpleNamespace(**remaining) if items is None else remaining


def remove_unread_values(
    values: dict[str, object], unread_paths: Collection[str]
) -> dict[str, object]:
    return {
        path: remove_unread_children(path, value, unread_paths)
        for path, value in values.items()
        if UNREAD_PREFIX + path not in unread_paths
    }
