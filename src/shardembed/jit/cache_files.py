"""The files of the kernel cache. A damaged or unwritable one only costs a compilation.

Numba writes an index before the machine code that it names, reuses names, and syncs neither. It has
no public interface for its files, so these classes override its private methods.
"""

import contextlib
import glob
import pickle
from collections.abc import Callable
from pathlib import Path
from typing import Any

import xxhash
from numba.core.caching import FunctionCache, IndexDataCacheFile


class VerifiedCacheFile(IndexDataCacheFile):
    """The name of each file of machine code contains the hash of its contents."""

    def __init__(self, cache_path: str, base_name: str, source_stamp: object) -> None:
        super().__init__(cache_path, base_name, source_stamp)
        self._base_name = base_name
        # Only the version is compared before Numba unpickles argument types that may not exist.
        self._version: object = self._version, source_stamp

    def save(self, key: Any, data: Any) -> None:
        content = self._dump(data)
        name = self._get_data_name(content)
        with self._open_for_write(self._data_path(name)) as file:
            file.write(content)
        self._save_index(names := self._load_index() | {key: name})
        for path in Path(self._cache_path).glob(f"{glob.escape(self._base_name)}.*.nbc"):
            if path.name not in names.values():
                path.unlink(missing_ok=True)

    def _load_index(self) -> dict[Any, str]:
        try:
            return super()._load_index()
        except Exception:  # Unpickling damaged bytes can raise any type.
            return {}

    def _load_data(self, name: str) -> Any:
        content = Path(self._data_path(name)).read_bytes()
        return pickle.loads(content) if name == self._get_data_name(content) else None

    def _get_data_name(self, content: bytes) -> str:
        return f"{self._base_name}.{xxhash.xxh3_64_hexdigest(content)}.nbc"


class KernelCache(FunctionCache):
    """Holds the machine code of `function` for as long as `source_stamp` is the same."""

    def __init__(self, function: Callable[..., Any], source_stamp: object) -> None:
        super().__init__(function)
        self._cache_file = VerifiedCacheFile(
            self.cache_path, self._impl.filename_base, source_stamp
        )

    def save_overload(self, sig: Any, data: Any) -> None:
        with contextlib.suppress(OSError):
            super().save_overload(sig, data)
