"""Passes over the bookkeeping of a range of rows. Each releases the GIL once."""

import numpy as np
from numpy.typing import NDArray

from shardembed.checkpoint.snapshot.tracker import SEEDED_VERSION
from shardembed.jit.compilation import kernel

Flags = NDArray[np.bool_]
Versions = NDArray[np.int32]

SCANNED_ROW_COUNT = 4096  # Between two checks for an early exit, which prevent vectorization.


@kernel
def retain_rows(
    new_versions: Versions,
    old: tuple[Versions, NDArray[np.uint64]],
    new: tuple[Versions, NDArray[np.uint64]],
    is_undefined: Flags,
    is_stale: Flags,
    is_incomplete: bool,
) -> None:
    """Copy the translated versions and the hashes of the rows that are not stale.

    A row whose new version is negative is undefined and stale. With `is_incomplete`, a seeded row
    is stale too. The two flag arrays may be one without it.
    """
    (old_versions, old_hashes), (versions, hashes) = old, new
    min_version = SEEDED_VERSION + is_incomplete
    for row in range(len(versions)):
        version = new_versions[np.uint32(old_versions[row])]
        is_undefined[row], is_stale[row] = version < 0, version < min_version
        versions[row] = max(version, SEEDED_VERSION)
        hashes[row] = old_hashes[row] * np.uint64(version >= min_version)


@kernel
def list_flagged_rows(
    flags: Flags, versions: Versions, is_seeded: bool, first_row: int
) -> NDArray[np.int64]:
    """Return the rows with a flag whose version is SEEDED_VERSION, or else those with another."""
    rows, count = np.empty(len(flags) + 1, np.int64), 0
    for row in range(len(flags)):
        rows[count] = first_row + row
        count += flags[row] & ((versions[row] == SEEDED_VERSION) == is_seeded)
    return rows[:count]


@kernel
def has_stale_row(is_stale: Flags, versions: Versions, needs_seeded_version: bool) -> bool:
    for start in range(0, len(is_stale), SCANNED_ROW_COUNT):
        flags, is_found = is_stale[start : start + SCANNED_ROW_COUNT].view(np.uint8), np.uint8(0)
        for row in range(len(flags)):
            is_found = np.uint8(is_found | flags[row])
        if is_found and needs_seeded_version:
            block_versions, is_found = versions[start:], np.uint8(0)
            for row in range(len(flags)):
                is_found = np.uint8(is_found | flags[row] & (block_versions[row] == SEEDED_VERSION))
        if is_found:
            return True
    return False


@kernel
def add_row_totals(
    versions: Versions, hashes: NDArray[np.uint64], row_bytes: int, live_bytes: NDArray[np.int64]
) -> np.uint64:
    """Add `row_bytes` to `live_bytes` at each row's version, and return the sum of `hashes`."""
    # Most rows are seeded, and additions to one counter would wait for each other.
    counts = np.zeros((4, len(live_bytes)), np.int64)
    for row in range(len(versions)):
        counts[row & 3, np.uint32(versions[row])] += 1
    for version in range(len(live_bytes)):
        for lane in range(4):
            live_bytes[version] += row_bytes * counts[lane, version]
    total = np.uint64(0)
    for row in range(len(hashes)):
        total += hashes[row]
    return total


def load_restore_kernels() -> None:
    flags, versions, hashes = np.zeros(0, np.bool_), np.zeros(0, np.int32), np.zeros(0, np.uint64)
    retain_rows(versions, (versions, hashes), (versions, hashes), flags, flags, False)
    rows = list_flagged_rows(flags, versions, False, 0)
    has_stale_row(flags, versions, False)
    add_row_totals(versions, hashes, 0, rows)
