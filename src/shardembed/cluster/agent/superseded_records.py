"""Keeps `JobMetadata.superseded_nonces` across restarts, since etcd may be restored meanwhile."""

import contextlib
from collections.abc import Collection
from pathlib import Path

FILE_NAME = "superseded.txt"


def load_nonces(directory: Path) -> frozenset[str]:
    try:
        return frozenset((directory / FILE_NAME).read_text(errors="replace").split())
    except OSError:
        return frozenset()


def store_nonces(directory: Path, nonces: Collection[str]) -> None:
    """Other agents know them too, so a failed write must not end this one."""
    if new_nonces := set(nonces) - load_nonces(directory):
        with contextlib.suppress(OSError), (directory / FILE_NAME).open("a") as file:
            file.write("".join(f"\n{nonce}" for nonce in sorted(new_nonces)))
