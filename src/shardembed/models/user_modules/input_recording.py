"""Records the `external_inputs` of the user's code while it runs.

See journal/design/model-identity.md.
"""

import contextlib
import functools
import os
import sys
import threading
import weakref
from collections.abc import Iterable, Iterator
from pathlib import PurePath
from types import FrameType, ModuleType
from typing import Any

from shardembed.config.job import Job
from shardembed.models.user_modules.environment import WORKER_VARIABLE_NAMES
from shardembed.models.user_modules.external_inputs import (
    VARIABLE_PREFIX,
    hash_input,
    remove_ignored_names,
    shorten_input_name,
)
from shardembed.models.user_modules.sources import (
    LIBRARY_PACKAGES,
    get_top_level_name,
    is_local_module,
)
from shardembed.models.user_modules.user_code import imported_sources

# They have the state of the machine and the files of installed libraries, not those of a model.
EXCLUDED_DIRECTORIES = ("/dev/", "/proc/", "/sys/")
LIBRARY_DIRECTORY_NAMES = frozenset({"site-packages", "dist-packages"})
# They read modules and compiled kernels, at the first use in each process.
CODE_LOADERS = ("importlib._bootstrap", "numba.core.")
ENVIRONMENT_WRAPPERS = frozenset({"os", "collections.abc", "posixpath"})
# Instead of the hash of a file. The code computes what it writes from its other inputs.
WRITTEN = "written"

# By module of the user's code, the hash of each input at its latest read.
recorded_inputs = weakref.WeakKeyDictionary[ModuleType, dict[str, str]]()
unrecorded_modules = weakref.WeakSet[ModuleType]()
# The name and value of each variable that the code has set, as with `os.environ.setdefault`.
assigned_variables = set[tuple[bytes, bytes | None]]()


class RecordingState(threading.local):
    is_active = False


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


def record_input(name: str, frame: FrameType, is_written: bool = False) -> None:
    if module := sys.modules.get(get_module_name(frame)):
        inputs = recorded_inputs.setdefault(module, {})
        with set_recording(False):
            is_written |= inputs.get(name) == WRITTEN
            inputs[name] = WRITTEN if is_written else hash_input(name)


def record_file(path: str, frame: FrameType, is_written: bool = False) -> None:
    with set_recording(False):
        if "\0" in path or not (is_written or os.path.isfile(path)):
            return
        # A link, as in a Kubernetes volume, keeps its name when its target changes.
        directory, name = os.path.split(path)
        path = os.path.join(os.path.realpath(directory), name)
        is_installed = not LIBRARY_DIRECTORY_NAMES.isdisjoint(PurePath(path).parts)
    is_own = path.startswith(os.path.dirname(frame.f_code.co_filename) + os.sep)
    if not (path.endswith(".py") or path.startswith(EXCLUDED_DIRECTORIES)) and (
        is_own or not is_installed
    ):
        record_input(path, frame, is_written)


def handle_audit_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event == "os.putenv" and state.is_active and (frame := find_user_frame(sys._getframe())):
        assigned_variables.add(arguments)
        record_input(VARIABLE_PREFIX + os.fsdecode(arguments[0]), frame, is_written=True)
    if event != "open" or not state.is_active or isinstance(arguments[0], int):
        return
    if frame := find_user_frame(sys._getframe().f_back):
        is_written = bool(arguments[2] & (os.O_WRONLY | os.O_CREAT))
        record_file(os.fsdecode(arguments[0]), frame, is_written)


def handle_call(frame: FrameType, event: str, argument: object) -> None:
    """Record each file that is passed to a library: native code opens it without an audit event."""
    if event != "call" or not state.is_active or not (caller := frame.f_back):
        return
    name = get_module_name(frame)
    is_library = name not in imported_sources and get_top_level_name(name) not in LIBRARY_PACKAGES
    if is_library and get_module_name(caller) in imported_sources and frame.f_code.co_argcount:
        for value in list(frame.f_locals.values()):
            if issubclass(type(value), str | PurePath):
                record_file(str(value), caller)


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
    with recording_lock, set_recording(True):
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


def get_recorded_inputs(module_names: Iterable[str], job: Job) -> dict[str, str]:
    """Return the hash of each input of these modules that `job` does not ignore."""
    modules = (sys.modules[name] for name in module_names if name in sys.modules)
    inputs: dict[str, str] = {}
    for name, value in (x for each in modules for x in recorded_inputs.get(each, {}).items()):
        if inputs.get(name := shorten_input_name(name, job.base_directory)) != WRITTEN:
            inputs[name] = value
    return {
        name: inputs[name] for name in remove_ignored_names(inputs, job) if inputs[name] != WRITTEN
    }
