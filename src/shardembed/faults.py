"""Named points at which tests inject faults."""

import functools
import importlib
import os
from collections.abc import Callable

FAULT_HANDLER_VARIABLE = "SHARDEMBED_FAULT_HANDLER"

FaultHandler = Callable[..., None]

# In-process tests append to this list. Subprocesses get a handler from FAULT_HANDLER_VARIABLE.
fault_handlers: list[FaultHandler] = []


@functools.cache
def load_environment_handlers() -> tuple[FaultHandler, ...]:
    """Import the `module:function` that FAULT_HANDLER_VARIABLE names, if it is set."""
    if not (reference := os.environ.get(FAULT_HANDLER_VARIABLE)):
        return ()
    module_name, _, function_name = reference.partition(":")
    return (getattr(importlib.import_module(module_name), function_name),)


def has_fault_handlers() -> bool:
    return bool(load_environment_handlers() or fault_handlers)


def reach_fault_point(name: str, **context: object) -> None:
    """Call each handler as `handler(name, **context)`. It may raise, block or end the process."""
    for handler in (*load_environment_handlers(), *fault_handlers):
        handler(name, **context)
