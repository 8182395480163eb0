"""Reading a commit from directories or a URL, without an agent."""

import contextlib
import functools
import logging
import os
import threading
from collections.abc import Iterator, Sequence
from pathlib import Path

from msgspec.structs import replace

from shardembed.checkpoint.assignment import PieceIndex
from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.errors import CommitReplacedError, CommitUnavailableError
from shardembed.checkpoint.files import ManagedFileStore
from shardembed.checkpoint.format.ancestry import is_conflicting, is_ordered, select_latest_head
from shardembed.checkpoint.format.names import get_job_tag
from shardembed.checkpoint.format.records import (
    SHARED_ADDRESS,
    CommitHead,
    Manifest,
    StoredFile,
    decode_record,
)
from shardembed.checkpoint.object_store import open_store
from shardembed.checkpoint.open_files import retain_open_files
from shardembed.checkpoint.redundancy.file_reader import FileReader
from shardembed.checkpoint.redundancy.retention import (
    PIN_SECONDS,
    create_pin,
    get_proven_sequence,
    list_committed_job_tags,
    read_heads,
    select_job_files,
)
from shardembed.checkpoint.redundancy.tolerance import describe_missing_pieces, is_readable
from shardembed.config.tables import TableLayout, build_table_layouts
from shardembed.errors import InvalidInputError
from shardembed.export_format.provenance import decode_provenance
from shardembed.outages import is_process_error, suppress_file_errors
from shardembed.storage.directory_names import COMMIT_DIRECTORY_NAME, IDENTITY_FILE_NAME
from shardembed.system.compression import decompress_bytes

ALL_SEQUENCES = 2**62
MAX_LISTED_FILE_COUNT = 3

logger = logging.getLogger(__name__)


def check_readable(head: CommitHead, files: Sequence[StoredFile]) -> None:
    """Raise CommitUnavailableError unless enough pieces of each located file exist."""
    if lost := [file for file in files if not is_readable(file)]:
        details = [f"{file.name}: {describe_missing_pieces(file)}" for file in lost]
        raise CommitUnavailableError(
            f"the commit of step {head.step} cannot be restored: {len(lost)} of its files cannot "
            "be reconstructed from the reachable disks. Bring back a host or state directory that "
            f"has the missing pieces. {'. '.join(details[:MAX_LISTED_FILE_COUNT])}"
        )


def read_manifest(reader: FileReader, head: CommitHead, located_file: StoredFile) -> Manifest:
    check_readable(head, [located_file])
    content = reader.read_verified(located_file, 0, located_file.byte_count, located_file.checksum)
    return decode_record(content, Manifest, located_file.name)


def read_listing(reader: FileReader, head: CommitHead, located: Manifest) -> Manifest:
    """Return `located` with the contents of its `listing_file`."""
    if (file := located.listing_file) is None:
        return located
    check_readable(head, [file])
    frame = reader.read_verified(file, 0, file.byte_count, file.checksum)
    return replace(located, listing=decompress_bytes(frame))


def find_stores(location: str | os.PathLike[str]) -> list[ManagedFileStore]:
    """Open `commit.url`, an agent's state directory, or a directory of state directories."""
    store = open_store(os.fspath(location))
    if not isinstance(store, CommitDirectory):
        return [store]
    with suppress_file_errors(OSError):
        if select_job_files(store.list_files(), None):  # Its subdirectories are of other jobs.
            return [store]
    # A `commits` directory beside the hosts of `train` must not hide their later commit.
    has_own = (store.path / COMMIT_DIRECTORY_NAME).is_dir()
    patterns = (".", "host-[0-9]*") if has_own else ("*",)
    paths = [
        path
        for each in patterns
        for path in sorted(store.path.glob(f"{each}/{COMMIT_DIRECTORY_NAME}"))
    ]
    return [CommitDirectory(path) for path in paths if path.is_dir()] or [store]


def is_in_state_directory(store: ManagedFileStore) -> bool:
    """The name is no proof, because `commit.url` and its copies can be named `commits` too."""
    path = Path(store.location)
    return path.name == COMMIT_DIRECTORY_NAME and path.with_name(IDENTITY_FILE_NAME).exists()


def list_store(store: ManagedFileStore) -> dict[str, int]:
    try:
        return store.list_files()
    except OSError as error:
        raise InvalidInputError(f"cannot list {store.location}: {error}") from error


def list_heads(
    store: ManagedFileStore, job_tag: str | None, sizes: dict[str, int] | None = None
) -> list[CommitHead]:
    """`sizes` restricts the heads to some files of `store`."""
    try:
        return read_heads(store, list_store(store) if sizes is None else sizes, job_tag)
    except OSError as error:
        raise InvalidInputError(f"cannot read a head in {store.location}: {error}") from error


def find_head(stores: Sequence[ManagedFileStore], job_id: str | None) -> CommitHead | None:
    job_tag = None if job_id is None else get_job_tag(job_id)
    heads, errors = [], []
    for store in stores:
        try:
            heads += list_heads(store, job_tag)
        except InvalidInputError as error:
            if is_process_error(error):
                raise
            errors.append(error)
    if errors and not heads:  # Otherwise `find_latest_commit` detects a later head by its name.
        raise errors[0]
    if len(job_ids := sorted({head.job_id for head in heads})) > 1:
        raise InvalidInputError(
            f"{stores[0].location} has commits of several jobs; select one with --job-id: "
            + ", ".join(job_ids)
        )
    return select_latest_head(heads)


class CommitPin:
    """Keeps a running job from deleting the files of commits up to `sequence`, until `close`."""

    def __init__(self, stores: Sequence[ManagedFileStore], sequence: int) -> None:
        self._stores = stores
        self._sequence = sequence
        self._is_closed = threading.Event()
        self.unpinned_stores: list[ManagedFileStore] = []
        self._pins = self._create_pins()
        self._thread = threading.Thread(target=self._renew_pins, name="commit-pin", daemon=True)
        self._thread.start()

    def close(self) -> None:
        self._is_closed.set()
        self._thread.join()
        delete_pins(self._pins)

    def _create_pins(self) -> list[tuple[ManagedFileStore, str]]:
        pins = []
        for store in self._stores:
            try:
                if store.list_files():
                    pins.append((store, create_pin(store, self._sequence)))
            except OSError as error:
                if is_process_error(error):
                    delete_pins(pins)
                    raise
                self.unpinned_stores.append(store)  # A read-only location can still be read.
        return pins

    def _renew_pins(self) -> None:
        while not self._is_closed.wait(PIN_SECONDS / 3):
            with contextlib.suppress(OSError):  # The old pins last until the next attempt.
                old_pins, self._pins = self._pins, self._create_pins()
                delete_pins(old_pins)


def delete_pins(pins: Sequence[tuple[ManagedFileStore, str]]) -> None:
    for store, name in pins:
        with contextlib.suppress(OSError):  # It expires.
            store.delete_file(name)


class StoredCommit:
    """A commit whose pieces are located in `stores`. The address of a piece is a `location`.

    If `stores` are views of an earlier time, `sources` are the locations as they are now.
    """

    def __init__(
        self,
        stores: Sequence[ManagedFileStore],
        head: CommitHead,
        sources: Sequence[ManagedFileStore] = (),
    ) -> None:
        self.head = head
        self.is_pinned = False
        self.is_cache_only = False  # Whether `commit.url` now has the commits of another run.
        self._sources = sources or stores
        self.stores = {store.location: store for store in stores}
        self.listings = {store.location: list_store(store) for store in stores}
        self.reader = FileReader(self.stores.__getitem__)
        index = PieceIndex(self.listings.items())
        self.manifest_file = index.locate_file(head.manifest)
        manifest = read_manifest(self.reader, head, self.manifest_file)
        self.manifest = read_listing(self.reader, head, index.locate_segments(manifest))
        # Like `files`, with the addresses that the pieces had when the commit was made.
        self.stored_files = [head.manifest, *manifest.list_files()]

    @property
    def files(self) -> list[StoredFile]:
        return [self.manifest_file, *self.manifest.list_files()]

    def is_replaced(self) -> bool:
        """Return whether a running job has since stored a later head."""
        return find_head(self._sources, self.head.job_id) != self.head

    @functools.cached_property
    def layouts(self) -> tuple[TableLayout, ...]:
        return build_table_layouts(self.manifest.job, self.manifest.dense_layout.row_count)


def find_latest_commit(stores: Sequence[ManagedFileStore], job_id: str | None) -> CommitHead | None:
    """Return the newest head, unless the files prove that a later head has been lost."""
    # Listed before the heads are read, so that a running job cannot make the head look old.
    names = {name for store in stores for name in list_store(store)}
    if head := find_head(stores, job_id):
        if job_id is None and (tags := list_committed_job_tags(names) - {get_job_tag(head.job_id)}):
            raise InvalidInputError(
                f"{stores[0].location} has commits of several jobs, and the head of the files "
                f"{min(tags)}-* is missing or corrupt; select the other with --job-id {head.job_id}"
            )
        sequence = get_proven_sequence(select_job_files(names, get_job_tag(head.job_id)).values())
        if sequence > head.sequence:
            raise CommitUnavailableError(
                f"the latest readable head is commit {head.sequence}, but other files show that "
                f"commit {sequence} was made; its head file is missing or corrupt"
            )
    return head


def is_other_run(stores: Sequence[ManagedFileStore], other: CommitHead, head: CommitHead) -> bool:
    """Like `is_conflicting`. Without a `run_id`, the manifests may have the start of each run."""
    start_times = set()
    for each in () if (other.run_id and head.run_id) or other == head else (other, head):
        with suppress_file_errors(CommitUnavailableError):
            if provenance := decode_provenance(StoredCommit(stores, each).manifest.cluster_state):
                start_times.add(provenance.start_time)
    has_order = is_ordered(other, head) or is_ordered(head, other)
    return is_conflicting(other, head) or not has_order or len(start_times) > 1


def check_single_run(stores: Sequence[ManagedFileStore], head: CommitHead) -> None:
    """Raise InvalidInputError if a store has the commit of a run that `head` does not continue."""
    heads = {}
    for store in stores:
        with suppress_file_errors(InvalidInputError):
            heads[store.location] = find_head([store], head.job_id)
    if any(is_other_run(stores, other, head) for other in set(heads.values()) if other):
        steps = ", ".join(f"step {each.step} in {name}" for name, each in heads.items() if each)
        raise InvalidInputError(
            f"the locations have commits of runs that do not continue each other: {steps}. Pass "
            "only those of one run."
        )


def pin_stores(
    stores: Sequence[ManagedFileStore],
    stack: contextlib.ExitStack,
    search_stack: contextlib.ExitStack,
) -> list[ManagedFileStore]:
    """Keep all files until `search_stack` closes, or those of a read-only store until `stack`."""
    pin = search_stack.enter_context(contextlib.closing(CommitPin(stores, ALL_SEQUENCES)))
    for store in pin.unpinned_stores:
        stack.enter_context(translate_unpinned_errors(store))
    return [retain_open_files(s, stack) if s in pin.unpinned_stores else s for s in stores]


@contextlib.contextmanager
def translate_unpinned_errors(store: ManagedFileStore) -> Iterator[None]:
    """A file that a running job has deleted is not lost."""
    names = select_job_files(list_store(store), None).keys()
    try:
        yield
    except CommitUnavailableError as error:
        if names <= list_store(store).keys():
            raise
        raise CommitReplacedError(
            f"a running job deleted files in {store.location} while they were read ({error}). Run "
            "the command again, or with write access to pin the commit."
        ) from error


def find_commit_url(stores: Sequence[ManagedFileStore], head: CommitHead) -> str | None:
    """Return the `commit.url` of `head` if `stores` are state directories, which only cache it."""
    if any(Path(store.location).name != COMMIT_DIRECTORY_NAME for store in stores):
        return None
    index = PieceIndex([(store.location, list_store(store)) for store in stores])
    file = index.locate_file(head.manifest)
    # The last piece is the one that was written to the URL. Only a copy of the URL has it.
    if not file.pieces[-1].is_missing:
        return None
    if not is_readable(file) and not any(map(is_in_state_directory, stores)):
        return None  # It may be a copy of the URL that lacks the manifest.
    if head.commit_url:
        return head.commit_url
    if head.manifest.pieces[-1].address == SHARED_ADDRESS and not is_readable(file):
        raise InvalidInputError(
            f"the commit of step {head.step} is stored at the job's commit.url, and these state "
            "directories have no copy of its manifest, which names that URL. Pass commit.url too."
        )
    return StoredCommit(stores, head).manifest.job.commit.url


@contextlib.contextmanager
def open_commit(locations: Sequence[str], job_id: str | None = None) -> Iterator[StoredCommit]:
    """Open the latest commit in `locations`, and pin its files.

    State directories only cache the files of a job with `commit.url`, so that URL is read too. The
    job may have continued there without them.
    """

    def find_commit() -> CommitHead:
        if head := find_latest_commit(stores, job_id):
            return head
        raise InvalidInputError(
            f"found no commit or export in {', '.join(locations)}; expected a state "
            "directory, the job's commit.url, or the output directory of an export"
        )

    try:
        sources = [store for location in locations for store in find_stores(location)]
    except PermissionError as error:
        raise InvalidInputError(f"cannot read {', '.join(locations)}: {error}") from error
    with contextlib.ExitStack() as stack:
        with contextlib.ExitStack() as search_stack:
            stores = pin_stores(sources, stack, search_stack)
            check_single_run(stores, find_commit())
            head = find_commit()
            if url := find_commit_url(stores, head):
                url_source = open_store(url)
                url_stores = pin_stores([url_source], stack, search_stack)
                # The hosts of a running job store each head before the URL, so they are read last.
                url_head, head = find_head(url_stores, head.job_id), find_commit()
                if url_head and is_other_run([*stores, *url_stores], url_head, head):
                    logger.warning(
                        "%s has step %d of another run. Pass it to read that instead of step %d.",
                        *(url, url_head.step, head.step),
                    )
                    commit = StoredCommit(stores, head, sources)
                    commit.is_cache_only = True
                elif url_head and url_head.sequence > head.sequence:
                    logger.warning(
                        "Reading step %d from %s. The state directories end at step %d.",
                        *(url_head.step, url, head.step),
                    )
                    sources = [url_source]
                    head = find_latest_commit(url_stores, head.job_id) or url_head
                    commit = StoredCommit(url_stores, head, sources)
                else:
                    if url_head is None:
                        logger.warning(
                            "%s has no commit of the job, so step %d may not be its latest.",
                            *(url, head.step),
                        )
                    sources.append(url_source)
                    commit = StoredCommit([*stores, *url_stores], head, sources)
            else:
                commit = StoredCommit(stores, head, sources)
            pin = stack.enter_context(contextlib.closing(CommitPin(sources, commit.head.sequence)))
        commit.is_pinned = not pin.unpinned_stores
        yield commit
