"""Importing, calling and hashing the code that `model.factory` and `model.loss` name."""

import ast
import contextlib
import importlib
import inspect
import sys
import threading
import traceback
import weakref
from collections.abc import Callable, Iterable, Iterator
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any, ClassVar, TypeVar

import psutil
import torch

from shardembed.errors import (
    ALLOCATION_ERROR_TEXTS,
    InvalidJobError,
    ModelAllocationError,
    ShardembedError,
)
from shardembed.models.user_modules.sources import (
    SourceFile,
    find_sources,
    get_top_level_name,
    is_local_module,
)
from shardembed.models.user_modules.thread_limit import limit_thread_count
from shardembed.system.floating_point import use_default_floating_point_mode

LIBRARY_DIRECTORIES = (f"{Path(torch.__file__).parent}/", f"{Path(__file__).parents[2]}/")

Result = TypeVar("Result")

# The source of each module of the user's code, at the time when it was last made importable.
imported_sources: dict[str, SourceFile] = {}
# The modules that the caller imported from a file of a model, with that file at its first use.
caller_sources: weakref.WeakKeyDictionary[ModuleType, SourceFile] = weakref.WeakKeyDictionary()


class ModelCodeFinder:
    """Finds only the model's own modules, for imports that run after the factory has returned."""

    def __init__(self) -> None:
        self.directories: dict[str, str] = {}  # By top-level module name.

    def find_spec(self, name: str, path: object = None, target: object = None) -> ModuleSpec | None:
        directory = self.directories.get(name)
        return None if directory is None else PathFinder.find_spec(name, [directory])


model_code_finder = ModelCodeFinder()
sys.meta_path.insert(0, model_code_finder)


@contextlib.contextmanager
def report_model_errors(activity: str) -> Iterator[None]:
    """Convert an exception in the model to InvalidJobError: a restart would raise it again.

    It encloses all calls of the user's code, which it also limits to one thread. A change of the
    floating-point mode ends with the call.
    """
    try:
        with limit_thread_count(), use_default_floating_point_mode():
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
        is_allocation = any(text in str(error) for text in ALLOCATION_ERROR_TEXTS)
        error_type = ModelAllocationError if is_allocation else InvalidJobError
        raise error_type(f"{activity} raised {type(error).__name__}: {error}{location}") from error


@contextlib.contextmanager
def prepend_search_path(directory: str) -> Iterator[None]:
    sys.path.insert(0, directory)
    try:
        yield
    finally:
        sys.path.remove(directory)


@contextlib.contextmanager
def disable_torchscript() -> Iterator[None]:
    """Do as `PYTORCH_JIT=0`. Scripted code cannot be traced, and later calls have other bits."""
    flag = torch.jit._state._enabled
    was_enabled, flag.enabled = flag.enabled, False
    try:
        yield
    finally:
        flag.enabled = was_enabled


def import_function(setting: str, reference: str, base_directory: str) -> Callable[..., Any]:
    """Import `package.module:function`, searching `base_directory` first."""
    module_name, _, function_name = reference.partition(":")
    with report_model_errors(f'importing {setting} = "{reference}"'):
        register_sources(find_sources([module_name], base_directory), base_directory)
        with prepend_search_path(base_directory), disable_torchscript():
            return getattr(importlib.import_module(module_name), function_name)


def may_be_outdated(name: str, source: SourceFile, base_directory: str) -> bool:
    """Return whether a module that the caller has imported may have other code than `source`.

    An installed one is imported again only after a change, since its import may register names.
    """
    if is_local_module(name, base_directory):
        return True
    return Path(source.path).stat().st_ctime > psutil.Process().create_time()


def register_sources(
    sources: dict[str, SourceFile], base_directory: str, are_current: bool = False
) -> None:
    """Ensure that imports get `sources`, not the modules of another job or of an edited file.

    `are_current` says that the factory has just imported those that are in `sys.modules`.
    """
    is_stale = False
    for name, source in sources.items():
        if name in imported_sources:
            is_stale |= imported_sources[name] != source
        elif name in sys.modules:
            loaded_path = getattr(sys.modules[name], "__file__", None) or ""
            if Path(loaded_path).resolve() == Path(source.path).resolve():
                caller_sources.setdefault(sys.modules[name], source)
                is_stale |= not are_current and may_be_outdated(name, source, base_directory)
            elif sys.modules[name] in caller_sources:  # It is another version of a model's code.
                is_stale = True
            else:
                raise InvalidJobError(
                    f"{source.path} has the name of the imported module {name!r}; rename it"
                )
    packages = set(map(get_top_level_name, sources))
    if is_stale:  # Any other module of the user's code can hold a reference to a stale one.
        # A namespace package has no source, and needs its parent in `sys.modules`.
        names = (
            name.rsplit(".", count)[0] for name in sources for count in range(name.count(".") + 1)
        )
        for name in {*imported_sources, *names}:
            sys.modules.pop(name, None)
    imported_sources.update(sources)
    for package in {*packages, *model_code_finder.directories}:
        if is_local_module(package, base_directory):
            model_code_finder.directories[package] = base_directory
        elif package in packages:
            model_code_finder.directories.pop(package, None)


def iterate_code(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from iterate_code(constant)


def has_source(module: ModuleType, source: SourceFile) -> bool:
    """Return whether the functions and methods of the imported `module` are those of `source`."""
    if module.__name__ in imported_sources:
        return imported_sources[module.__name__] == source
    original = caller_sources.get(module, source)
    if original.path != source.path and not original.fingerprint.is_equivalent(source.fingerprint):
        return False  # Two versions may differ only in a module-level statement.
    code = compile(Path(source.path).read_bytes(), source.path, "exec", dont_inherit=True)
    values = list(vars(module).values())
    values += [
        item for each in values if issubclass(type(each), type) for item in vars(each).values()
    ]
    functions = (each.__code__ for each in values if type(each) is FunctionType)
    own = {each for each in functions if each.co_filename == module.__file__}
    return own <= set(iterate_code(code))


class ModelImports:
    """The modules of one loaded model, for imports in its forward pass.

    Another model of the process may have other code under the same module names.
    """

    _lock = threading.RLock()  # `sys.modules` is global.
    _served_modules: ClassVar[weakref.WeakSet[ModuleType]] = weakref.WeakSet()

    def __init__(self, sources: dict[str, SourceFile], base_directory: str) -> None:
        self._sources, self._base_directory = sources, base_directory
        self._names = {*sources, *map(get_top_level_name, sources)}
        self._modules: dict[str, ModuleType] = {}
        self._reusable_modules: dict[str, ModuleType] = {}  # Earlier imports of the same code.
        self._is_imported = False

    def _import_again(self) -> None:
        """Repeat earlier imports, since the files and the environment that they read may differ.

        A second import can fail, as on the name of an operator. Current code is then reused.
        """
        previous = {name: each for name, each in sys.modules.copy().items() if name in self._names}
        sources = {name: each for name, each in self._sources.items() if name in previous}
        # An import for the job that this process runs is recent, and may hold much memory.
        is_served = any(previous[name] in self._served_modules for name in sources)
        if not is_served and sources.keys() <= imported_sources.keys():
            return
        is_current = all(has_source(previous[name], each) for name, each in sources.items())
        self._reusable_modules = previous if is_current else {}
        register_sources(self._sources, self._base_directory)
        for name in previous:
            if is_local_module(name, self._base_directory):
                sys.modules.pop(name, None)
        try:
            with (
                report_model_errors("importing the model's code again"),
                prepend_search_path(self._base_directory),
                torch.random.fork_rng(devices=[]),
                disable_torchscript(),
            ):
                for name in sources:
                    importlib.import_module(name)
        except InvalidJobError:
            if not is_current:
                raise
            sys.modules.update(previous)

    def call_factory(self, factory: Callable[[], Result]) -> Result:
        """Retry with the earlier imports if `factory` fails, as on a registry that is now empty."""
        previous, self._reusable_modules = self._reusable_modules, {}
        try:
            return factory()
        except InvalidJobError as error:
            if not previous or error.__cause__ is None:  # A refusal has no cause.
                raise
        self._replace_modules(previous)
        return factory()

    def _get_imported_modules(self) -> dict[str, ModuleType]:
        return {name: sys.modules[name] for name in self._names if name in sys.modules}

    def _replace_modules(self, modules: dict[str, ModuleType]) -> None:
        for name in self._names - modules.keys():
            sys.modules.pop(name, None)
        sys.modules.update(modules)

    @contextlib.contextmanager
    def _preserve_caller_modules(self) -> Iterator[None]:
        """Restore the modules that the caller imported, since `pickle` finds classes by name."""
        previous = self._get_imported_modules()
        registered = {key: imported_sources[key] for key in self._names & imported_sources.keys()}
        caller_names = (previous.keys() & self._sources.keys()) - registered.keys()
        try:
            yield
        finally:
            if any(sys.modules.get(name) is not previous[name] for name in caller_names):
                self._replace_modules(previous)
                for name in self._sources:
                    imported_sources.pop(name, None)
                imported_sources.update(registered)

    @contextlib.contextmanager
    def activate_modules(self) -> Iterator[None]:
        with self._lock, self._preserve_caller_modules():
            if not self._is_imported:
                self._import_again()
                self._is_imported = True
            elif self._modules:  # The caller's files may have moved since the first activation.
                for name in self._sources.keys() - imported_sources.keys():
                    sys.modules.pop(name, None)
            is_active = self._sources.items() <= imported_sources.items()
            if not (self._modules and is_active and self._modules.items() <= sys.modules.items()):
                register_sources(self._sources, self._base_directory)
                sys.modules.update(self._modules)
            try:
                yield
            finally:
                self._modules = self._get_imported_modules()
                self._served_modules.update(self._modules.values())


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
            # `isinstance` would evaluate a lazy proxy.
            is_definition = issubclass(type(value), type | FunctionType)
            imported: Any = inspect.getmodule(value) if is_definition else value
            if issubclass(type(imported), ModuleType) and get_code_root(imported) == get_code_root(
                module
            ):
                pending.append(imported)
    return [sources[name] for name in sorted(sources)]


def get_code_root(module: ModuleType) -> str:
    package = (module.__package__ or "").partition(".")[0]
    return package or str(Path(getattr(module, "__file__", None) or "").parent)
