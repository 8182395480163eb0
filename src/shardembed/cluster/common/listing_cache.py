"""The described file groups in a state directory, with which a restart opens no unchanged file."""

import contextlib
from collections.abc import Collection
from pathlib import Path

import xxhash

CACHE_DIRECTORY_NAME = "listing"
CHECKSUM_BYTES = 8
# Matches the keys. The directory may also have files of the user.
KEY_GLOB = "[0-9a-f]" * 32


class ListingCache:
    """One file per group. A missing, corrupt or unwritable one only causes work to be repeated."""

    def __init__(self, state_directory: Path) -> None:
        self._directory = state_directory / CACHE_DIRECTORY_NAME

    def load_results(self, keys: Collection[str]) -> dict[str, bytes]:
        """Return the intact results of `keys`, and delete all others."""
        results = {}
        for path in self._directory.glob(KEY_GLOB):
            with contextlib.suppress(OSError):
                content = path.read_bytes() if path.name in keys else b""
                checksum, result = content[:CHECKSUM_BYTES], content[CHECKSUM_BYTES:]
                if checksum == compute_checksum(path.name, result):
                    results[path.name] = result
                else:
                    path.unlink()
        return results

    def save_result(self, key: str, result: bytes) -> None:
        with contextlib.suppress(OSError):
            self._directory.mkdir(exist_ok=True)
            (self._directory / key).write_bytes(compute_checksum(key, result) + result)


def compute_checksum(key: str, result: bytes) -> bytes:
    return xxhash.xxh3_64_digest(key.encode() + result)
