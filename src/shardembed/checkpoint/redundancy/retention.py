"""Head files, reader pins and the deletion of obsolete files."""

import contextlib
import re
import secrets
import time
from collections.abc import Callable, Collection, Iterable

from shardembed.checkpoint.errors import CorruptFileError
from shardembed.checkpoint.files import (
    ManagedFileStore,
    publish_payload,
    verify_file,
)
from shardembed.checkpoint.format.names import (
    COPY_LABEL_PREFIX,
    HEAD_LABEL,
    FileName,
    get_job_tag,
    get_move_marker_name,
    parse_file_name,
)
from shardembed.checkpoint.format.records import CommitHead, decode_record, encode_record
from shardembed.outages import is_outage

# A pin keeps the files of all commits up to a sequence. Only releases before 0.4.1 read its time.
PIN_PATTERN = re.compile(r"pin-c([0-9]+)-t([0-9]+)-[0-9a-f]+")
PIN_SECONDS = 1800


def get_head_name(head: CommitHead) -> str:
    return str(FileName(get_job_tag(head.job_id), head.sequence, head.generation, HEAD_LABEL))


def select_job_files(names: Iterable[str], job_tag: str | None) -> dict[str, FileName]:
    """Parse the names of one job's files, or of all commit files if `job_tag` is None."""
    return {
        name: parsed
        for name in names
        if (parsed := parse_file_name(name)) and job_tag in (None, parsed.job_tag)
    }


def write_head(store: ManagedFileStore, head: CommitHead) -> None:
    publish_payload(store, get_head_name(head), encode_record(head))


def read_heads(
    store: ManagedFileStore, sizes: dict[str, int], job_tag: str | None
) -> list[CommitHead]:
    """Return the intact heads among the files in `sizes`. Raise OSError if one is unreadable."""
    heads = []
    for name, parsed in select_job_files(sizes, job_tag).items():
        if parsed.label == HEAD_LABEL:
            with contextlib.suppress(FileNotFoundError, CorruptFileError):
                blocks: list[memoryview] = []
                verify_file(store, name, sizes[name], blocks.append)
                heads.append(decode_record(b"".join(blocks), CommitHead, name))
    return heads


def get_proven_sequence(names: Iterable[FileName]) -> int:
    """Return the highest sequence that these files show to have been committed, or -1.

    A head is written after its commit point, and any other file after that of the previous commit.
    """
    return max((name.sequence - (name.label != HEAD_LABEL) for name in names), default=-1)


def list_committed_job_tags(names: Collection[str]) -> set[str]:
    """Return the tags of the jobs that `names` show to have stored a head in their location."""
    return {
        name.job_tag
        for name in select_job_files(names, None).values()
        if get_proven_sequence([name]) >= 0 and get_move_marker_name(name.job_tag) not in names
    }


def create_pin(store: ManagedFileStore, sequence: int) -> str:
    name = f"pin-c{sequence}-t{int(time.time()) + PIN_SECONDS}-{secrets.token_hex(4)}"
    store.publish_file(name, b"")
    return name


def is_pin_expired(store: ManagedFileStore, name: str, head: CommitHead) -> bool:
    """Compare two times of the store itself: the clocks of a reader and of a host may differ."""
    pin_time, head_time = map(store.get_modification_time, (name, get_head_name(head)))
    return pin_time is not None and head_time is not None and head_time - pin_time > PIN_SECONDS


def delete_files(
    store: ManagedFileStore, names: Iterable[str], report_progress: Callable[[], object] = bool
) -> None:
    """Continue after a file that cannot be deleted, and then raise the first error."""
    errors = []
    for name in names:
        try:
            store.delete_file(name)
            report_progress()
        except OSError as error:
            errors.append(error)
            if is_outage(error):
                break  # Each further request would wait for its timeouts.
    if errors:
        raise errors[0]


def select_unfinished_copies(names: Iterable[str]) -> set[str]:
    """Return the files of the jobs that have nothing but a copied commit without its head."""
    files = select_job_files(names, None)
    job_tags = {f.job_tag for f in files.values() if not f.label.startswith(COPY_LABEL_PREFIX)}
    return {name for name, parsed in files.items() if parsed.job_tag not in job_tags}


def list_interrupted_copies(
    store: ManagedFileStore, names: Iterable[str], head: CommitHead
) -> list[str]:
    """`names` must have no valid pin: a process holds one for as long as it copies a commit."""
    old_names = {n for n in select_unfinished_copies(names) if is_pin_expired(store, n, head)}
    # A listing is not atomic. It can miss both the new head of a copy and the released pin.
    return sorted(old_names and old_names & select_unfinished_copies(store.list_files()))


def select_obsolete_files(
    names: Iterable[str],
    head: CommitHead,
    referenced_files: Collection[str],
    candidates: Collection[str] | None,
) -> dict[str, FileName]:
    head_name = get_head_name(head)
    return {
        name: parsed
        for name, parsed in select_job_files(names, get_job_tag(head.job_id)).items()
        if parsed.sequence <= head.sequence and name != head_name and name not in referenced_files
        if candidates is None or name in candidates
    }


def delete_obsolete_files(
    store: ManagedFileStore,
    head: CommitHead,
    referenced_files: Collection[str],
    candidates: Collection[str] | None = None,
    report_progress: Callable[[], object] = bool,
) -> None:
    """Delete the files of commits up to the confirmed `head` that it does not reference.

    A later head references only files that `head` references or that have a higher sequence, so
    this is safe however late it runs. The store must already have `head`: a reader that pins after
    this function's listing then finds a head that needs none of the deleted files. If
    `candidates` is given, no other file is deleted.
    """
    names = store.list_files()
    pinned_sequence, obsolete_names = -1, []
    for match in filter(None, map(PIN_PATTERN.fullmatch, names)):
        if is_pin_expired(store, match[0], head):
            obsolete_names.append(match[0])
        else:
            pinned_sequence = max(pinned_sequence, int(match[1]))
    job_tag = get_job_tag(head.job_id)
    if (marker_name := get_move_marker_name(job_tag)) in names:
        obsolete_names.append(marker_name)
    obsolete_files = select_obsolete_files(names, head, referenced_files, candidates)
    obsolete_names += (n for n, each in obsolete_files.items() if each.sequence > pinned_sequence)
    if pinned_sequence < 0 and candidates is None:
        obsolete_names += list_interrupted_copies(store, names, head)
    delete_files(store, obsolete_names, report_progress)


def delete_abandoned_files(
    store: ManagedFileStore,
    job_tag: str,
    sequence: int,
    generation: int,
    kept_generations: Collection[int] = (),
) -> None:
    """Delete the attempts of earlier generations at `sequence`, which follows the current head."""
    for name, parsed in select_job_files(store.list_files(), job_tag).items():
        is_abandoned = parsed.sequence == sequence and parsed.generation < generation
        if (
            is_abandoned
            and parsed.label != HEAD_LABEL
            and parsed.generation not in kept_generations
        ):
            store.delete_file(name)
