"""Which unpublished attempts are alive, and the deletion of the files that nothing needs.

Invariant: every file of an export that `model.json` lists exists. It holds even if an attempt that
was taken for abandoned continues at any moment; such an attempt only has to be repeated.

To delete the files of A, an evicted export or an abandoned attempt:
1. create a tombstone for A
2. delete A's pending indexes; on S3, only list them
3. stop if `model.json` lists A, or if the request for a pending index can still be applied
4. delete A's files, then the tombstones

A publisher that wrote its pending index after step 2 sees the tombstone, or misses a file.
"""

import functools
import os
import re
import secrets
import socket
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import psutil

from shardembed.export.publishing.history import PREVIOUS_SUFFIX, OutputState, read_output_state
from shardembed.export.publishing.publication import PENDING_INDEX_SUFFIX, get_expected_change_id
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.file_names import get_export_id, get_file_name
from shardembed.export_format.index import compute_checksum

# Without a write for this long, by the clock of the storage, an attempt is abandoned.
ATTEMPT_TIMEOUT_SECONDS = 600
OWNER_PATTERN = re.compile(r"export-\w+-(\w+)-(\d+)-(\w+)-(\d+)\.attempt")


class AttemptOwner(NamedTuple):
    """The process that publishes an attempt. The name of an empty file records it."""

    job_key: str
    generation_number: int
    process_namespace: str
    process_id: int

    def get_file_name(self, export_id: str) -> str:
        return get_file_name(export_id, f"{'-'.join(map(str, self))}.attempt")

    def supersedes(self, other: "AttemptOwner") -> bool:
        return self.job_key == other.job_key and self.generation_number > other.generation_number

    def has_exited(self) -> bool:
        is_visible = self.process_namespace == get_process_namespace()
        return is_visible and not psutil.pid_exists(self.process_id)


@functools.cache
def get_process_namespace() -> str:
    """Return a key that is equal for two processes if they can look up each other's ID."""
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text()
    key = f"{socket.gethostname()} {boot_id} {os.readlink('/proc/self/ns/pid')}"
    return compute_checksum(key.encode())


def create_owner(job_key: str | None = None, generation_number: int = 0) -> AttemptOwner:
    job_key = job_key or secrets.token_hex(8)
    return AttemptOwner(job_key, generation_number, get_process_namespace(), os.getpid())


def find_live_ids(
    write_times: dict[str, float], own_id: str, own: AttemptOwner | None
) -> set[str | None]:
    """`write_times` has the modification time of each file.

    The last write of the caller's attempt `own_id` counts as now. A copied file may have any time.
    """
    latest_times = defaultdict[str | None, float](float)
    for name, write_time in write_times.items():
        latest_times[get_export_id(name)] = max(latest_times[get_export_id(name)], write_time)
    live_ids = set()
    for match in filter(None, map(OWNER_PATTERN.fullmatch, write_times)):
        export_id = get_export_id(match[0])
        owner = AttemptOwner(match[1], int(match[2]), match[3], int(match[4]))
        is_idle = latest_times[own_id] - latest_times[export_id] > ATTEMPT_TIMEOUT_SECONDS
        if not (is_idle or owner.has_exited() or (own and own.supersedes(owner))):
            live_ids.add(export_id)
    return live_ids


def has_attempt(directory: ExportDirectory, min_generation_number: int) -> bool:
    """An attempt's file stays until a later generation has written its own, or has published."""
    matches = filter(None, map(OWNER_PATTERN.fullmatch, directory.list_files()))
    return any(int(match[2]) >= min_generation_number for match in matches)


def list_attempt_files(directory: ExportDirectory, export_id: str) -> list[str]:
    """A published export has one if its coordinator failed before the end of the attempt."""
    names = filter(OWNER_PATTERN.fullmatch, directory.list_files())
    return [name for name in names if get_export_id(name) == export_id]


def select_unused_files(state: OutputState, names: list[str]) -> list[str]:
    exports = state.publication.exports
    if (
        state.published is None and exports
    ):  # Any file may belong to the `model.json` that was deleted.
        return []
    stored_ids = {export.export_id for export in exports}
    index_names = {export.index_name for export in exports}
    if not state.is_recorded:  # The links give the order of the exports.
        index_names.update(name for name in names if name.endswith(PREVIOUS_SUFFIX))
    return [
        name for name in names if get_export_id(name) not in stored_ids and name not in index_names
    ]


def delete_unused_exports(
    directory: ExportDirectory,
    own_id: str,
    own: AttemptOwner | None = None,
    on_progress: Callable[[], None] = lambda: None,
) -> None:
    """Delete evicted exports and abandoned attempts.

    The caller has just written a file of its attempt `own_id`. Without `own`, it has ended it.
    """
    write_times = directory.list_write_times()
    used_ids = find_live_ids(write_times, own_id, own) - {None if own else own_id} | {None}
    # Only files of this listing are deleted. So whoever deletes a tombstone has deleted all
    # the files that the tombstone's writer is about to delete.
    names = [name for name in write_times if get_export_id(name) not in used_ids]
    if not (names and (names := select_unused_files(read_output_state(directory), names))):
        return
    export_ids = set(filter(None, map(get_export_id, names)))
    tombstones = [get_file_name(each, f"{secrets.token_hex(8)}.tombstone") for each in export_ids]
    for name in tombstones:
        directory.write_file(name, b"")
    pending_names = [
        name
        for name in directory.list_files()
        if get_export_id(name) in export_ids and name.endswith(PENDING_INDEX_SUFFIX)
    ]
    while pending_names and not directory.is_s3:
        directory.delete(pending_names.pop())
    state = read_output_state(directory)
    directory.sync()  # The index that was just read may be another process's unsynced rename.
    # A request that expects the latest change can still be applied. One more change is awaited,
    # because a stalled server may apply a request long after it has checked the condition.
    undecided_ids = {
        get_export_id(name)
        for name in pending_names
        if get_expected_change_id(name) in state.publication.change_ids[:2]
    }
    names = [name for name in names if get_export_id(name) not in undecided_ids]
    names = select_unused_files(state, names)
    tombstones += [name for name in names if name.endswith(".tombstone")]
    directory.delete_files((name for name in names if not name.endswith(".tombstone")), on_progress)
    directory.delete_files(tombstones, on_progress)
