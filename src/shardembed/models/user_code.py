"""Importing, calling and hashing the code that `model.factory` and `model.loss` name."""

import ast
import contextlib
import importlib
import inspect
import sys
import traceback
from collections.abc import Callable, Iterable, Iterator
from importlib.machinery import PathFinder
from pathlib import Path
from types import ModuleType
from typing import Any

import torch

from shardembed.errors import InvalidJobError, ShardembedError

LIBRARY_DIRECTORIES = (f"{Path(torch.__file__).parent}/", f"{Path(__file__).parents[1]}/")

# The top-level modules that were imported from the directory of a job file.
imported_module_names: set[str] = set()


@contextlib.contextmanager
def report_model_errors(activity: str) -> Iterator[None]:
    """Convert an exception in the model to InvalidJobError: a restart would raise it again."""
    try:
        yield
    except (ShardembedError, MemoryError):
        raise
    except Exception as error:
        frames = [
            frame
            for frame in traceback.extract_tb(error.__traceback__)[1:]
            if not frame.filename.startswith(("<", importlib.__path__[0], *LIBRARY_DIRECTORIES))
        ]
        location = f" ({frames[-1].filename}, line {frames[-1].lineno})" if frames else ""
        raise InvalidJobError(
            f"{activity} raised {type(error).__name__}: {error}{location}"
        ) from error


def import_function(setting: str, reference: str, base_directory: str) -> Callable[..., Any]:
    """Import `package.module:function`, searching `base_directory` first."""
    module_name, _, function_name = reference.partition(":")
    with report_model_errors(f'importing {setting} = "{reference}"'):
        sys.path[:] = [base_directory, *(path for path in sys.path if path != base_directory)]
        importlib.invalidate_caches()
        remove_conflicting_module(module_name.partition(".")[0], base_directory)
        return getattr(importlib.import_module(module_name), function_name)


def remove_conflicting_module(name: str, base_directory: str) -> None:
    """Ensure that a second job in this process does not get the first job's module `name`."""
    module_spec = PathFinder.find_spec(name, [base_directory])
    if module_spec is None or module_spec.origin is None:
        return
    loaded_path = getattr(sys.modules.get(name, None), "__file__", None)
    if name in sys.modules and loaded_path != module_spec.origin:
        if name not in imported_module_names:
            raise InvalidJobError(
                f"{module_spec.origin} has the name of the imported module {name!r}; rename it"
            )
        for loaded in [key for key in sys.modules if key.partition(".")[0] == name]:
            del sys.modules[loaded]
    imported_module_names.add(name)


def read_normalized_sources(functions: Iterable[Callable[..., Any]]) -> list[str]:
    """Return the code of the modules that define `functions`, without comments or formatting.

    Modules that they import are included if they are in the same top-level package, or if both are
    top-level modules in one directory.
    """
    pending = [inspect.getmodule(function) for function in functions]
    sources: dict[str, str] = {}
    while pending:
        module = pending.pop()
        path = getattr(module, "__file__", None) or ""
        if module is None or module.__name__ in sources or not path.endswith(".py"):
            continue
        if path.startswith(LIBRARY_DIRECTORIES):
            continue
        sources[module.__name__] = ast.unparse(ast.parse(Path(path).read_bytes()))
        for value in vars(module).values():
            is_definition = inspect.isclass(value) or inspect.isfunction(value)
            imported = inspect.getmodule(value) if is_definition else value
            if inspect.ismodule(imported) and get_code_root(imported) == get_code_root(module):
                pending.append(imported)
    return [sources[name] for name in sorted(sources)]


def get_code_root(module: ModuleType) -> str:
    package = (module.__package__ or "").partition(".")[0]
    return package or str(Path(getattr(module, "__file__", None) or "").parent)
