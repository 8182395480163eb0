"""Records the `external_inputs` of the user's code while it runs.

See journal/design/model-identity.md.
"""

import abc
import contextlib
import functools
import importlib.util
import os
import re
import sys
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator
from pathlib import PurePath
from types import FrameType, ModuleType
from typing import Any

import pyarrow
import safetensors
import torch

from shardembed.config.job import Job
from shardembed.models.layout import InputDetails
from shardembed.models.user_modules.dynamic_imports import register_import
from shardembed.models.user_modules.environment import WORKER_VARIABLE_NAMES
from shardembed.models.user_modules.external_inputs import (
    ABSENT,
    VARIABLE_PREFIX,
    hash_input,
    list_data_files,
    remove_ignored_names,
    shorten_input_name,
)
from shardembed.models.user_modules.sources import (
    LIBRARY_PACKAGES,
    find_sources,
    get_entry_modules,
    get_top_level_name,
    is_local_module,
)
from shardembed.models.user_modules.user_code import imported_sources

# They have the state of the machine and the files of installed libraries, not those of a model.
EXCLUDED_DIRECTORIES = ("/dev/", "/proc/", "/sys/")
SHARED_MEMORY_DIRECTORY = "/dev/shm/"
LIBRARY_DIRECTORY_NAMES = frozenset({"site-packages", "dist-packages"})
# They read modules and compiled kernels, at the first use in each process.
CODE_LOADERS = ("importlib._bootstrap", "numba.core.")
ENVIRONMENT_WRAPPERS = frozenset({"os", "collections.abc", "posixpath"})
# The other libraries open a source file only to show its lines.
SOURCE_READERS = frozenset({"pathlib", "pathlib._local", "pathlib._abc", "runpy"})
# The functions of a library whose first argument, even if it is a directory, is read.
READER_PATTERN = re.compile(
    r"(^|_)(read|scan|load|from_pretrained)(_|$)|^(\w*D|d)ataset(\.__init__)?$"
)
# Instead of the hash of a file. The code computes what it writes from its other inputs.
WRITTEN = "written"
NATIVE_SAFE_OPEN = safetensors.safe_open
# The functions of this package's dependencies whose call raises no event with its arguments.
NATIVE_READERS = ((pyarrow, "memory_map"), (torch, "from_file"))

# By module of the user's code, the hash of each input at its latest read.
recorded_inputs = weakref.WeakKeyDictionary[ModuleType, dict[str, str]]()
direct_names = set[str]()  # The inputs that release 0.5.0 has detected too.
unrecorded_modules = weakref.WeakSet[ModuleType]()
# The name and value of each variable that the code has set, as with `os.environ.setdefault`.
assigned_variables = set[tuple[bytes, bytes | None]]()


class RecordingState(threading.local):
    is_active = False
    base_directory = ""
    entry_modules: Iterable[str] = ()


state = RecordingState()
recording_lock = threading.RLock()  # The type of `os.environ` is global.


def get_module_name(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__"))


def find_user_frame(frame: FrameType | None) -> FrameType | None:
    """Return the innermost frame of the user's code, unless it is waiting for code to load."""
    while frame and get_module_name(frame) not in imported_sources:
        if get_module_name(frame).startswith(CODE_LOADERS):
            return None
        frame = frame.f_back
    return frame


@contextlib.contextmanager
def set_recording(is_active: bool) -> Iterator[None]:
    was_active, state.is_active = state.is_active, is_active
    try:
        yield
    finally:
        state.is_active = was_active


def record_input(
    name: str, frame: FrameType, is_written: bool = False, is_direct: bool = True
) -> None:
    if module := sys.modules.get(get_module_name(frame)):
        inputs = recorded_inputs.setdefault(module, {})
        if is_direct:
            direct_names.add(name)
        with set_recording(False):
            is_written |= inputs.get(name) == WRITTEN
            inputs[name] = WRITTEN if is_written else hash_input(name)


def record_file(
    path: str, frame: FrameType, is_written: bool = False, is_direct: bool = True
) -> None:
    """A source file is recorded only without `is_direct`."""
    with set_recording(False):
        if "\0" in path or not (is_written or os.path.isfile(path)):
            return
        # A link, as in a Kubernetes volume, keeps its name when its target changes.
        directory, name = os.path.split(path)
        path = os.path.join(os.path.realpath(directory), name)
        is_installed = not LIBRARY_DIRECTORY_NAMES.isdisjoint(PurePath(path).parts)
        if path.endswith(".py") and (is_direct or is_imported_source(path)):
            return
    is_own = path.startswith(os.path.dirname(frame.f_code.co_filename) + os.sep)
    is_in_memory = path.startswith(SHARED_MEMORY_DIRECTORY)
    if (is_in_memory or not path.startswith(EXCLUDED_DIRECTORIES)) and (is_own or not is_installed):
        record_input(path, frame, is_written, is_direct and not is_in_memory)


def is_imported_source(path: str) -> bool:
    """Return whether `path` is a module of the running model, whose comments may change."""
    sources = find_sources(state.entry_modules, state.base_directory).values()
    return any(os.path.realpath(each.path) == os.path.realpath(path) for each in sources)


def record_location(location: Any, frame: FrameType) -> None:
    """Record the files that a reader gets as a path, a directory or a list of them."""
    for each in location if type(location) in (list, tuple) else [location]:
        if not issubclass(type(each), str | PurePath) or "\0" in (path := str(each)):
            return
        with set_recording(False):
            paths = [path, *list_data_files(path, state.base_directory)]
        for file_path in paths:
            record_file(file_path, frame, is_direct=False)


def handle_audit_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event not in ("open", "import", "os.putenv", "sqlite3.connect") or not state.is_active:
        return
    if not (frame := find_user_frame(caller := sys._getframe().f_back)):
        return
    if event == "os.putenv":
        assigned_variables.add(arguments)
        record_input(VARIABLE_PREFIX + os.fsdecode(arguments[0]), frame, is_written=True)
    elif event == "sqlite3.connect":
        path = re.sub(r"^file:(//)?([^?]*).*", r"\2", os.fsdecode(arguments[0]))
        if caller is frame:  # The database of a library, such as a tracker, is no input.
            record_file(path, frame, is_direct=False)
    elif event == "import":
        if caller is frame:
            record_import(arguments[0], frame)
    elif not isinstance(arguments[0], int):
        is_written = bool(arguments[2] & (os.O_WRONLY | os.O_CREAT))
        while caller and get_module_name(caller) in SOURCE_READERS:
            caller = caller.f_back
        is_source = (path := os.fsdecode(arguments[0])).endswith(".py") and caller is frame
        record_file(path, frame, is_written, is_direct=not is_source)


def record_import(name: str, frame: FrameType) -> None:
    if module := sys.modules.get(get_module_name(frame)):
        with set_recording(False):
            register_import(name, module, state.base_directory)


def handle_call(frame: FrameType, event: str, argument: object) -> None:
    """Record each file that is passed to a library: native code opens it without an audit event."""
    if event != "call" or not state.is_active or not (caller := frame.f_back):
        return
    code, name = frame.f_code, get_module_name(frame)
    if code is importlib.import_module.__code__ and (importer := find_user_frame(caller)):
        with contextlib.suppress(ImportError, AttributeError):  # The call itself reports it.
            target = importlib.util.resolve_name(frame.f_locals["name"], frame.f_locals["package"])
            record_import(target, importer)
    if name in imported_sources or get_module_name(caller) not in imported_sources:
        return
    if code is importlib.util.spec_from_file_location.__code__:
        record_location(frame.f_locals["location"], caller)
    package, names = get_top_level_name(name), code.co_varnames[: code.co_argcount]
    if package not in LIBRARY_PACKAGES and names:
        for value in list(frame.f_locals.values()):
            if issubclass(type(value), str | PurePath):
                record_file(str(value), caller)
    is_library = package == "torch" or package not in LIBRARY_PACKAGES
    if is_library and (
        READER_PATTERN.search(code.co_name) or READER_PATTERN.search(code.co_qualname)
    ):
        for first_name in [each for each in names if each not in ("self", "cls")][:1]:
            record_location(frame.f_locals.get(first_name), caller)


class RecordingSafeOpen(metaclass=abc.ABCMeta):  # noqa: B024
    """Replaces `safetensors.safe_open`, a native class whose call raises no event."""

    def __new__(cls, filename: Any, *arguments: Any, **keywords: Any) -> Any:
        if state.is_active and (frame := find_user_frame(sys._getframe().f_back)):
            record_location(filename, frame)
        return NATIVE_SAFE_OPEN(filename, *arguments, **keywords)


RecordingSafeOpen.register(NATIVE_SAFE_OPEN)  # For `isinstance`.


def wrap_native_reader(reader: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(reader)
    def read_file(*arguments: Any, **keywords: Any) -> Any:
        if state.is_active and (frame := find_user_frame(sys._getframe().f_back)):
            record_location(next(iter((*arguments, *keywords.values())), None), frame)
        return reader(*arguments, **keywords)

    return read_file


@contextlib.contextmanager
def replace_native_readers() -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        stack.callback(setattr, safetensors, "safe_open", NATIVE_SAFE_OPEN)
        vars(safetensors)["safe_open"] = RecordingSafeOpen
        for module, name in NATIVE_READERS:
            stack.callback(setattr, module, name, reader := getattr(module, name))
            setattr(module, name, wrap_native_reader(reader))
        yield


@functools.cache
def install_audit_hook() -> None:
    sys.addaudithook(handle_audit_event)


def list_user_modules() -> list[ModuleType]:
    return [sys.modules[name] for name in imported_sources if name in sys.modules]


def discard_unrecorded_modules(base_directory: str) -> None:
    """Make the next import repeat those of a traced job, which were not recorded."""
    modules = [x for x in list_user_modules() if is_local_module(x.__name__, base_directory)]
    if not unrecorded_modules.isdisjoint(modules):
        for module in modules:
            sys.modules.pop(module.__name__, None)


@contextlib.contextmanager
def record_inputs(job: Job, imports_again: bool = True) -> Iterator[None]:
    """Record what the code of an eager `job` reads in this thread.

    Without `imports_again`, the caller decides which modules are imported again.
    """
    if not job.model.is_eager or state.is_active:
        yield
        if job.model.is_traced:
            unrecorded_modules.update(x for x in list_user_modules() if x not in recorded_inputs)
        return

    def record_variable(environment: Any, name: Any) -> Any:
        frame = sys._getframe(1)
        while frame.f_back and get_module_name(frame) in ENVIRONMENT_WRAPPERS:
            frame = frame.f_back
        if state.is_active and get_module_name(frame) in imported_sources:
            with set_recording(False):
                is_assigned = (key := os.fsencode(name), os.environb.get(key)) in assigned_variables
            if not is_assigned and os.fsdecode(name) not in WORKER_VARIABLE_NAMES:
                record_input(VARIABLE_PREFIX + os.fsdecode(name), frame)
        return read_variable(environment, name)

    install_audit_hook()
    with recording_lock, set_recording(True), replace_native_readers():
        state.base_directory, state.entry_modules = job.base_directory, get_entry_modules(job)
        if imports_again:
            discard_unrecorded_modules(job.base_directory)
        environment_type: Any = type(os.environ)
        read_variable, environment_type.__getitem__ = environment_type.__getitem__, record_variable
        is_profiled = sys.getprofile() is not None  # A native profiler could not be restored.
        if not is_profiled:
            sys.setprofile(handle_call)
        try:
            yield
        finally:
            if not is_profiled:
                sys.setprofile(None)
            environment_type.__getitem__ = read_variable
            for module in list_user_modules():
                recorded_inputs.setdefault(module, {})


def get_recorded_inputs(
    module_names: Iterable[str], job: Job
) -> tuple[dict[str, str], InputDetails]:
    """Return the hash of each input of these modules that `job` does not ignore."""
    modules = (sys.modules[name] for name in module_names if name in sys.modules)
    inputs, own_direct_names = dict[str, str](), set[str]()
    with set_recording(False):
        static_sources = find_sources(get_entry_modules(job), job.base_directory)
        for module in modules:
            for full_name, value in recorded_inputs.get(module, {}).items():
                if inputs.get(name := shorten_input_name(full_name, job.base_directory)) != WRITTEN:
                    inputs[name] = value
                if full_name in direct_names and module.__name__ in static_sources:
                    own_direct_names.add(name)
        names = remove_ignored_names(inputs, job)
        written_files = {
            name: value
            for name in names
            if inputs[name] == WRITTEN and not name.startswith(VARIABLE_PREFIX)
            if (value := hash_input(name, job.base_directory)) != ABSENT
        }
    inputs = {name: inputs[name] for name in names if inputs[name] != WRITTEN}
    return inputs, InputDetails(tuple(sorted(inputs.keys() - own_direct_names)), written_files)
