"""Loads the shared object with the kernels of a program."""

import ctypes
from typing import Any

from shardembed.models.programs.records import Program
from shardembed.system.linux import create_memfd

SCALAR_TYPES = {"int64_t": ctypes.c_int64, "float": ctypes.c_float, "double": ctypes.c_double}


def check_status(status: int) -> None:
    if status:
        raise MemoryError if status == 2 else RuntimeError("a check in a kernel has failed")


def load_kernels(program: Program) -> dict[str, Any]:
    """A file in memory cannot be deleted or changed, and no mount option forbids executing it."""
    descriptor = create_memfd("program")  # Never closed: the loader identifies it by its path.
    with open(descriptor, "wb", closefd=False) as file:
        file.write(program.library)
    library = ctypes.CDLL(f"/proc/self/fd/{descriptor}")
    kernels = {name: getattr(library, name) for name in program.kernels}
    for name, kinds in program.kernels.items():
        kernels[name].argtypes = [
            ctypes.c_void_p if kind.endswith("*") else SCALAR_TYPES[kind.removeprefix("const ")]
            for kind in kinds
        ]
    return kernels


def get_addresses(kernels: dict[str, Any]) -> dict[str, int]:
    return {name: ctypes.cast(each, ctypes.c_void_p).value or 0 for name, each in kernels.items()}
