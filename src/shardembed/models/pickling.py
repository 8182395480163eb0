"""Pickling of objects whose module was imported twice.

`pickle` stores a class or function by name, and requires that name to refer to the same object in
`sys.modules`. The definitions of one import are therefore stored as those of the import in
`sys.modules`, if it has the same code. `copy.copy` and `copy.deepcopy` keep the original ones.
"""

import copy
import copyreg
import functools
import sys
import weakref
from types import FunctionType, ModuleType
from typing import Any

from shardembed.models.sources import SourceFile
from shardembed.models.user_code import has_source


def resolve_definition(value: Any, sources: dict[str, SourceFile]) -> Any:
    """Return the equivalent of a class or function in `sys.modules`, or else `value`."""
    if not issubclass(type(value), type | FunctionType) or value.__module__ not in sources:
        return value
    module = sys.modules.get(value.__module__)
    if module is None or not has_source(module, sources[value.__module__]):
        return value
    return vars(module).get(value.__qualname__, value)


class ResolvingConstructor(functools.partial[Any]):
    sources: dict[str, SourceFile]

    def __reduce__(self) -> tuple[Any, ...]:
        values = (resolve_definition(each, self.sources) for each in (self.func, *self.args))
        return functools.partial, tuple(values)


class ResolvingState(dict[str, Any]):
    sources: dict[str, SourceFile]

    def __reduce__(self) -> tuple[Any, ...]:
        items = ((key, resolve_definition(each, self.sources)) for key, each in self.items())
        return dict, (), None, None, items

    def __deepcopy__(self, memo: dict[int, Any]) -> dict[str, Any]:
        return copy.deepcopy(dict(self), memo)


def reduce_instance(sources: dict[str, SourceFile], instance: object) -> Any:
    reduction, instance_class = instance.__reduce_ex__(2), type(instance)
    if isinstance(reduction, str) or resolve_definition(instance_class, sources) is instance_class:
        return reduction
    function, arguments, *optional_items = reduction
    bound_count = int(bool(arguments) and arguments[0] is instance_class)
    constructor = ResolvingConstructor(function, *arguments[:bound_count])
    constructor.sources = sources
    if optional_items and type(optional_items[0]) is dict:
        optional_items[0] = state = ResolvingState(optional_items[0])
        state.sources = sources
    return constructor, arguments[bound_count:], *optional_items


def register_reducers(
    owner: object, modules: dict[str, ModuleType], sources: dict[str, SourceFile]
) -> None:
    """Make instances of the classes that `modules` define picklable, while `owner` exists."""
    for name in modules.keys() & sources.keys():
        for value in list(vars(modules[name]).values()):
            is_own_class = issubclass(type(value), type) and value.__module__ == name
            if is_own_class and value not in copyreg.dispatch_table:
                copyreg.pickle(value, functools.partial(reduce_instance, sources))
                weakref.finalize(owner, copyreg.dispatch_table.pop, value, None)
