"""The copy of `serving_model.py`, and of the modules that it imports, in a serving export."""

import re
from pathlib import PurePosixPath

import xxhash

from shardembed.jit.compilation import PACKAGE_DIRECTORY, find_imported_sources

LOADER_FILE_NAME = "serving_model.py"
ENTRY_PATH = PACKAGE_DIRECTORY / "export/serving/serving_model.py"
IMPORT_PATTERN = re.compile(rb"^( *from )shardembed\b", re.MULTILINE)
LOADER_TEMPLATE = '''"""Scores samples: `ServingModel(directory).predict(columns)`.

It needs the package beside this file, and torch, safetensors, numpy, pyarrow, numba, msgspec and
xxhash.
"""

import os
import sys

_directory = os.path.dirname(os.path.abspath(__file__))
sys.path.append(_directory)
try:
    from {package}.export.serving.serving_model import ServingModel
finally:
    sys.path.remove(_directory)

__all__ = ["ServingModel"]
'''


def build_runtime_files() -> dict[PurePosixPath, bytes]:
    """Return the contents by relative path.

    The package is named after its contents, so a process can import those of several releases.
    """
    sources = {
        PurePosixPath(path.relative_to(PACKAGE_DIRECTORY)): path.read_bytes()
        for path in sorted(find_imported_sources(ENTRY_PATH))
    }
    sources |= {parent / "__init__.py": b"" for path in sources for parent in path.parents}
    package = f"serving_runtime_{xxhash.xxh3_64_hexdigest(b''.join(sources.values()))}"
    return {
        package / path: IMPORT_PATTERN.sub(rb"\1" + package.encode(), source)
        for path, source in sources.items()
    } | {PurePosixPath(LOADER_FILE_NAME): LOADER_TEMPLATE.format(package=package).encode()}
