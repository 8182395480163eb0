"""The source files of `model.factory` and `model.loss`, found without importing them."""

import ast
import hashlib
import importlib.util
import sys
from collections.abc import Iterable, Iterator, Mapping
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path
from typing import NamedTuple

from shardembed.config.job import Job
from shardembed.errors import InvalidJobError
from shardembed.models.layout import SourceFingerprint

LIBRARY_PACKAGES = sys.stdlib_module_names | {"__main__", "shardembed", "torch"}


class SourceFile(NamedTuple):
    path: str
    fingerprint: SourceFingerprint


def get_top_level_name(module_name: str) -> str:
    return module_name.partition(".")[0]


def get_entry_modules(job: Job) -> list[str]:
    references = filter(None, (job.model.factory, job.model.loss))
    return [reference.partition(":")[0] for reference in references]


def find_module_spec(name: str, base_directory: str) -> ModuleSpec | None:
    """Unlike `importlib.util.find_spec`, do not import the parent packages."""
    parent_name, _, child_name = name.rpartition(".")
    if parent_name:
        parent = find_module_spec(parent_name, base_directory)
        directories = parent.submodule_search_locations if parent else None
        return find_in_directories(child_name, directories or [])
    if module_spec := find_in_directories(name, [base_directory, *sys.path]):
        return module_spec
    if name in sys.modules:
        return getattr(sys.modules[name], "__spec__", None)
    return importlib.util.find_spec(name)  # An editable installation has its own finder.


def find_in_directories(name: str, directories: list[str]) -> ModuleSpec | None:
    module_spec = PathFinder.find_spec(name, directories)
    if module_spec and (locations := module_spec.submodule_search_locations) is not None:
        # The locations of a namespace package would be recomputed from `sys.path`.
        module_spec.submodule_search_locations = list(locations)
    return module_spec


def is_local_module(name: str, base_directory: str) -> bool:
    """Return whether the top-level package of `name` is found in `base_directory`."""
    if (module_spec := find_module_spec(get_top_level_name(name), base_directory)) is None:
        return False
    paths = module_spec.submodule_search_locations or [module_spec.origin or ""]
    return any(Path(path).parent == Path(base_directory).absolute() for path in paths)


def iterate_imported_names(tree: ast.Module, package: str) -> Iterator[str]:
    """Yield each name that an import statement can load, also inside a function."""
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            anchor = package.rsplit(".", node.level - 1)[0] if node.level else ""
            if parent := ".".join(filter(None, (anchor, node.module))):
                yield from (f"{parent}.{alias.name}" for alias in node.names)


def parse_source(content: bytes) -> ast.Module:
    try:
        return ast.parse(content)
    except (SyntaxError, ValueError):  # The import reports the error, if it loads this file.
        return ast.Module([ast.Expr(ast.Constant(content))], [])


def find_sources(module_names: Iterable[str], base_directory: str) -> dict[str, SourceFile]:
    """Return these modules and their imports from the same packages or from `base_directory`."""
    importlib.invalidate_caches()
    pending = list(module_names)
    packages = set(map(get_top_level_name, pending))
    visited = {""}
    sources = {}
    while pending:
        name = pending.pop()
        package = get_top_level_name(name)
        if name in visited or package in LIBRARY_PACKAGES:
            continue
        visited.add(name)
        if package not in packages and not is_local_module(name, base_directory):
            continue
        pending.append(parent_name := name.rpartition(".")[0])
        module_spec = find_module_spec(name, base_directory)
        path = Path(module_spec.origin or "" if module_spec else "")
        if path.suffix != ".py" or not path.is_file():
            continue
        tree = parse_source(content := path.read_bytes())
        fingerprint = SourceFingerprint(
            content_hash=hashlib.sha256(content).hexdigest(),
            syntax_hash=hashlib.sha256(ast.unparse(tree).encode()).hexdigest(),
        )
        sources[name] = SourceFile(str(path), fingerprint)
        pending += iterate_imported_names(tree, name if path.stem == "__init__" else parent_name)
    return dict(sorted(sources.items()))


def verify_sources(job: Job, expected: Mapping[str, SourceFingerprint]) -> dict[str, SourceFile]:
    """Return the files that imports would load. Raise InvalidJobError if a hash differs."""
    sources = find_sources(expected, job.base_directory)
    for name in {**expected, **sources}:
        if name not in sources:
            reason = f"module {name!r} is neither in {job.base_directory} nor installed"
        elif name not in expected:
            reason = f"{sources[name].path} was not part of it"
        elif not sources[name].fingerprint.is_equivalent(expected[name]):
            reason = f"{sources[name].path} has changed"
        else:
            continue
        raise InvalidJobError(
            f"the export requires the model code that trained it, but {reason}. Pass the directory "
            "of the original code as --code-directory (code_directory in load_model). To use the "
            "weights with new code, export a job with warm_start.path and training.max_steps = 0."
        )
    return sources
