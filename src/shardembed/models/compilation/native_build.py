"""Compiles the C++ kernels of a program into one shared object."""

import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import NamedTuple

import torch

from shardembed.errors import InvalidJobError
from shardembed.models.compilation.vector_functions import FUNCTION_SOURCE, substitute_functions
from shardembed.models.programs.records import TRACED_REMEDY

# No flag lets the compiler change a rounding, so its version does not affect the results.
FLAGS = """
    -std=c++20 -O3 -DNDEBUG -DC10_USING_CUSTOM_GENERATED_MACROS -fPIC -shared -w -s -pipe
    -ffp-contract=off -fno-trapping-math -fno-math-errno -fno-tree-loop-vectorize
""".split()  # noqa: SIM905
# By PyTorch's CPU capability: the bits of a vector, and the flags.
INSTRUCTION_SETS = {
    "AVX512": (512, ["-march=x86-64-v4", "-DCPU_CAPABILITY_AVX512", "-DCPU_CAPABILITY=AVX512"]),
    "AVX2": (256, ["-march=x86-64-v3", "-DCPU_CAPABILITY_AVX2", "-DCPU_CAPABILITY=AVX2"]),
}
HEADER = "#include <torch/csrc/inductor/cpp_prefix.h>"
KERNEL_PATTERN = re.compile(r'extern "C"\s+void\s+kernel\(')


class Kernel(NamedTuple):
    argument_types: list[str]
    source: str
    takes_array: bool = False  # Whether its arguments are passed as one array of words.


def get_compiler_name() -> str:
    return os.environ.get("CXX", "g++")


def get_instruction_set() -> str:
    return torch.backends.cpu.get_cpu_capability()


def get_vector_bit_count() -> int:
    return INSTRUCTION_SETS[get_instruction_set()][0]


def check_host() -> None:
    if get_instruction_set() not in INSTRUCTION_SETS:
        raise InvalidJobError(
            "Compiled execution requires an x86-64 CPU with AVX2, but PyTorch uses the instruction "
            f"set {get_instruction_set()} on this host. {TRACED_REMEDY}"
        )
    if shutil.which(get_compiler_name()) is None:
        raise InvalidJobError(
            f"Compiled execution requires a C++ compiler, but this host has no "
            f"{get_compiler_name()!r}. Install g++ 11 or later, or set CXX. {TRACED_REMEDY}"
        )


def format_kernel(name: str, kernel: Kernel) -> str:
    """The exported function returns 2 without memory, and 1 after another exception."""
    parameters = ", ".join(f"{kind} x{index}" for index, kind in enumerate(kernel.argument_types))
    arguments = ", ".join(f"x{index}" for index in range(len(kernel.argument_types)))
    if kernel.takes_array:
        parameters = "const int64_t* x"
        arguments = ", ".join(f"({kind})x[{i}]" for i, kind in enumerate(kernel.argument_types))
    source = KERNEL_PATTERN.sub(f"static void run_{name}(", kernel.source.replace(HEADER, ""))
    source = substitute_functions(source)
    return f"""{source}
extern "C" int {name}({parameters}) {{
    try {{ run_{name}({arguments}); return 0; }}
    catch (const std::bad_alloc&) {{ return 2; }} catch (...) {{ return 1; }}
}}
"""


def run_compiler(source: str, directory: Path) -> subprocess.CompletedProcess[str]:
    root = Path(torch.__file__).parent
    (directory / "kernels.cpp").write_text(f"{HEADER}{FUNCTION_SOURCE}{source}")
    command = [get_compiler_name(), *FLAGS, *INSTRUCTION_SETS[get_instruction_set()][1]]
    command += [f"-I{root}/include", "kernels.cpp", "-o", "kernels.so"]
    command += [f"-L{root}/lib", "-ltorch_cpu", "-lc10"]
    environment = os.environ | {"LC_ALL": "C"}
    return subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True)


def build_library(kernels: dict[str, Kernel]) -> bytes:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        result = run_compiler("".join(map(format_kernel, kernels, kernels.values())), directory)
        if result.returncode == 0:
            return (directory / "kernels.so").read_bytes()
        error = re.search(r"kernels\.cpp:\d+:\d+: error: .*", result.stderr)
        if error and run_compiler("", directory).returncode == 0:
            # Another compiler may accept it, so this is no UncompilableModelError for the cache.
            raise RuntimeError(f"the generated code is invalid: {error[0]}")
    raise InvalidJobError(
        f"{get_compiler_name()} exited with status {result.returncode} while compiling the model: "
        f"{result.stderr[-500:].strip()}. Install g++ 11 or later, or set CXX. {TRACED_REMEDY}"
    )
