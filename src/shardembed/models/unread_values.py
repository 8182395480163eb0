"""Finds the keys and attributes that no call of a model or its loss reads, for any input.

A container that the code uses other than through a literal key, a stored attribute or `len` counts
as read in full. So does everything, if the code can reach values that it does not name.
"""

import ast
from collections import OrderedDict, defaultdict
from collections.abc import Collection, Iterator
from pathlib import Path
from types import FunctionType, MemberDescriptorType, ModuleType, SimpleNamespace

import numpy as np
from torch import nn

from shardembed.config.job import Job
from shardembed.models.access_chains import LENGTH_SUFFIX
from shardembed.models.attributes import collect_reachable, find_variable_owner, iterate_attributes
from shardembed.models.inspection import (
    format_key,
    is_inspectable,
    is_user_definition,
    iterate_nodes,
    list_children,
    list_fields,
    list_items,
)
from shardembed.models.layout import LENGTH_PREFIX, UNREAD_PREFIX, list_path_prefixes
from shardembed.models.program_slice import KNOWN_PACKAGES, ProgramSlice
from shardembed.models.runner import DenseRunner
from shardembed.models.sources import (
    find_sources,
    get_entry_modules,
    get_top_level_name,
    parse_source,
)
from shardembed.models.user_code import imported_sources

DICTIONARY_TYPES = (dict, OrderedDict)
MAX_UNREAD_PATH_COUNT = 1024  # Of one variable or attribute. Every manifest contains them.

# The suffixes that follow a value in each expression that uses it.
Accesses = set[tuple[str, ...]]


def has_only_user_methods(owner: object) -> bool:
    """The methods of a library's base class are not analyzed, and may read any attribute."""
    bases = (owner if isinstance(owner, type) else type(owner)).__mro__
    return all(is_user_definition(x) or x in (nn.Module, ModuleType, object) for x in bases)


def holds_unknown_callable(module: nn.Module, variables: dict[str, object]) -> bool:
    """A layer, hook or function of another library may read any attribute of a layer."""
    values = [*variables.values(), *module.modules(), *map(vars, module.modules())]
    return not all(
        is_user_definition(each) or get_top_level_name(each.__module__ or "") in KNOWN_PACKAGES
        for value in values
        for _, node, _ in iterate_nodes("", value, skips_scalars=True)
        if callable(node)
        for each in ([node] if isinstance(node, FunctionType) else type(node).__mro__)
    )


def selects_stored_children(value: object, suffixes: set[str]) -> bool:
    """Return whether each of `suffixes` reads one child of `value`, and runs none of its code."""
    if (items := list_items(value)) is not None:
        return (
            type(value) in DICTIONARY_TYPES
            and all(suffix.startswith("[") for suffix in suffixes)
            # A key of another type, such as a StrEnum, can equal a string literal.
            and all(type(key) is str for key, _ in items)
        )
    computed_names = {
        name
        for base in type(value).__mro__
        for name, member in vars(base).items()
        if hasattr(type(member), "__get__") and type(member) is not MemberDescriptorType
    }
    return suffixes <= {f".{name}" for name in (list_fields(value) or {}).keys() - computed_names}


def iterate_unread_paths(
    path: str, value: object, accesses: Accesses, setup_accesses: Accesses
) -> Iterator[str]:
    """`setup_accesses` apply to every container: a constructor may have it under any name."""
    if () in accesses or callable(value):
        return
    children = dict(list_children(value) or ())
    accesses = accesses | {access for access in setup_accesses if access[0] in children}
    suffixes = {access[0] for access in accesses}
    if not suffixes:
        yield UNREAD_PREFIX + path
    elif suffixes == {LENGTH_SUFFIX} and type(value) in (*DICTIONARY_TYPES, list, tuple):
        yield LENGTH_PREFIX + path
    elif selects_stored_children(value, suffixes):
        for suffix, child in children.items():
            child_accesses = {access[1:] for access in accesses if access[0] == suffix}
            yield from iterate_unread_paths(path + suffix, child, child_accesses, setup_accesses)


def build_program_slice(job: Job, functions: list[FunctionType]) -> ProgramSlice:
    module_names = [*get_entry_modules(job), *(each.__globals__["__name__"] for each in functions)]
    sources = find_sources(module_names, job.base_directory)
    trees = {name: parse_source(Path(each.path).read_bytes()) for name, each in sources.items()}
    entry_names = {function.__code__.co_name for function in functions} | set(vars(nn.Module))
    entry_names.add((job.model.loss or "").partition(":")[2])
    return ProgramSlice(trees, entry_names, (job.model.factory or "").partition(":")[2])


def group_aliases(program: ProgramSlice) -> dict[str, set[str]]:
    """Return the names that may refer to the same value. That of an attribute starts with a dot."""
    groups: dict[str, set[str]] = {}
    for pair in program.list_aliases():
        names = [f".{x.attr}" if isinstance(x, ast.Attribute) else ast.unparse(x) for x in pair]
        group = set(names).union(*(groups.get(name, ()) for name in names))
        groups |= dict.fromkeys(group, group)
    return groups


def collect_accesses(program: ProgramSlice) -> tuple[dict[str, Accesses], dict[str, Accesses]]:
    """Return the accesses by name: those of a variable, and those of a layer's attribute."""
    variables, attributes = defaultdict[str, Accesses](set), defaultdict[str, Accesses](set)
    groups = group_aliases(program)
    transferred = program.collect_transferred_nodes() - {x.node for x in program.runtime_chains}
    for name, suffixes, node in program.runtime_chains + program.setup_chains:
        variables[name].add(suffixes)
        aliases = set() if node in transferred else groups.get(name, set())
        if isinstance(node, ast.Attribute):
            aliases = aliases | groups.get(f".{name}", {f".{name}"})
        for alias in aliases:
            if alias.startswith("."):
                attributes[alias[1:]].add(suffixes)
    return variables, attributes


def find_unread_paths(runner: DenseRunner, number_paths: Collection[str] = ()) -> set[str]:
    """Return the paths of the unread values, each after UNREAD_PREFIX or LENGTH_PREFIX.

    `number_paths` are additional attributes to examine, which may be absent.
    """
    loss = runner.loss_function if runner.job.model.loss else None
    if not is_inspectable(loss):
        return set()
    variables, functions = collect_reachable(runner.module, [] if loss is None else [loss])
    program = build_program_slice(runner.job, functions)
    # A function that receives a layer, a class or a module may read any of its attributes.
    passed_names = {chain.name for chain in program.runtime_chains if not chain.suffixes}
    passes_module = any(
        type(value) is ModuleType and value.__name__ in imported_sources
        for path, value in variables.items()
        if path.partition(":")[2] in passed_names
    )
    if passes_module or program.has_dynamic_access():
        return set()
    passes_layer = "self" in passed_names or program.calls_unknown_library()
    passes_layer |= holds_unknown_callable(runner.module, variables)
    variable_accesses, attribute_accesses = collect_accesses(program)
    candidates: list[tuple[str, object, object, Accesses]] = [
        (path, layer, value, attribute_accesses.get(name, set()))
        for path, layer, name, value in iterate_attributes(runner.module)
        # PyTorch reads tensors by computed names, and single numbers are restored.
        if isinstance(value, np.ndarray) or list_children(value) is not None
    ]
    for path, value in variables.items():
        if (found := find_variable_owner(path)) and found[1] in variable_accesses:
            candidates.append((path, found[0], value, variable_accesses[found[1]]))
    layers = dict(runner.module.named_modules())
    for path in number_paths:
        prefix, _, name = path.rpartition(".")
        if prefix in layers and name.isidentifier() and name not in attribute_accesses:
            candidates.append((path, layers[prefix], None, set()))
    unread_paths, setup_accesses = set[str](), program.collect_setup_accesses()
    for path, owner, value, accesses in candidates:
        if has_only_user_methods(owner) and (type(owner) is ModuleType or not passes_layer):
            paths = list(iterate_unread_paths(path, value, accesses, setup_accesses))
            unread_paths.update(paths if len(paths) <= MAX_UNREAD_PATH_COUNT else ())
    # The constructor of a config may derive one of its attributes from another.
    own_suffixes = tuple(
        x.suffixes[0] for x in program.setup_chains if x.name == "self" and x.suffixes
    )
    return {path for path in unread_paths if not path.endswith(own_suffixes)}


def remove_unread_children(
    path: str, value: object, unread_paths: Collection[str], parent_paths: Collection[str]
) -> object:
    """Return a copy of `value` in which the remaining values have the same paths."""
    if LENGTH_PREFIX + path in unread_paths:
        return len(list_items(value) or ())
    if UNREAD_PREFIX + path not in parent_paths and LENGTH_PREFIX + path not in parent_paths:
        return value
    if (items := list_items(value)) is not None:
        children = {key: (f"{path}[{format_key(key)}]", item) for key, item in items}
    elif (fields := list_fields(value)) is not None:
        children = {name: (f"{path}.{name}", item) for name, item in fields.items()}
    else:
        return value
    remaining: dict = {
        key: remove_unread_children(child_path, child, unread_paths, parent_paths)
        for key, (child_path, child) in children.items()
        if UNREAD_PREFIX + child_path not in unread_paths
    }
    return SimpleNamespace(**remaining) if items is None else remaining


def remove_unread_values(
    values: dict[str, object], unread_paths: Collection[str]
) -> dict[str, object]:
    parent_paths = {parent for path in unread_paths for parent in list_path_prefixes(path)[:-1]}
    return {
        path: remove_unread_children(path, value, unread_paths, parent_paths)
        for path, value in values.items()
        if UNREAD_PREFIX + path not in unread_paths
    }
