"""The modules of an eager model that its code imports by a computed name."""

import sys
import weakref
from collections.abc import Iterable
from types import ModuleType

from shardembed.models.user_modules.sources import (
    LIBRARY_PACKAGES,
    SourceFile,
    find_sources,
    get_top_level_name,
    is_local_module,
)
from shardembed.models.user_modules.user_code import imported_sources

imported_names = weakref.WeakKeyDictionary[ModuleType, set[str]]()  # By importing module.


def register_import(name: str, importer: ModuleType, base_directory: str) -> None:
    """Make `name` part of the user's code before it is imported, so that its reads are recorded."""
    package = get_top_level_name(name)
    if not package or package in LIBRARY_PACKAGES:
        return
    is_local = is_local_module(name, base_directory)
    if not (is_local or package == get_top_level_name(importer.__name__)):
        return
    imported_names.setdefault(importer, set()).add(name)
    for each, source in find_sources([name], base_directory).items():
        if imported_sources.get(each) == source:
            continue
        path = getattr(sys.modules.get(each), "__file__", source.path)
        if each in imported_sources or path == source.path:
            imported_sources[each] = source
            if is_local:  # It may be outdated, and its reads were not recorded.
                sys.modules.pop(each, None)


def find_imported_sources(names: Iterable[str], base_directory: str) -> dict[str, SourceFile]:
    """Return `find_sources`, with the modules that these have imported by a computed name."""
    roots = set(names)
    while True:
        sources = find_sources(roots, base_directory)
        modules = (sys.modules[name] for name in sources if name in sys.modules)
        found = {name for module in modules for name in imported_names.get(module, ())}
        if found - sources.keys() <= roots:
            return sources
        roots |= found
