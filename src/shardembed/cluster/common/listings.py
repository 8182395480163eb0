"""The listings of a job. Every host finds the files, and the hosts share the work of opening them.

See journal/design/listing.md.
"""

import contextlib
import functools
import itertools
import math
import os
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from importlib.metadata import version
from pathlib import Path

import msgspec
from msgspec import Struct

from shardembed.cluster.common.identity import hash_value
from shardembed.cluster.common.job_metadata import MemberRecord
from shardembed.cluster.common.listing_cache import ListingCache
from shardembed.cluster.common.listing_queue import (
    MAX_REQUESTED_GROUP_COUNT,
    MAX_RETURNED_GROUP_COUNT,
    GroupReply,
    GroupRequest,
    ListingQueue,
)
from shardembed.cluster.common.listing_tasks import GroupTasks
from shardembed.cluster.common.rpc import ControlRpcClient
from shardembed.cluster.common.settings import Timeouts
from shardembed.config.identity import describe_arithmetic
from shardembed.config.job import Job
from shardembed.data.description import FileDescriber, FileEntry, get_entry_key, group_entries
from shardembed.data.input_files.files import InputFile
from shardembed.data.listing import (
    Listing,
    Split,
    build_listing,
    find_entries,
    get_patterns,
    get_source_key,
)
from shardembed.data.sources import locate_file
from shardembed.errors import AbortedError, InvalidInputError, PeerError
from shardembed.faults import reach_fault_point
from shardembed.telemetry.events import EventLog, InputListedEvent

SPLITS: tuple[Split, ...] = ("train", "eval")
MIN_POLL_SECONDS = 0.02
MAX_POLL_SECONDS = 2.0
MAX_POLLS_PER_SECOND = 400  # Of all hosts together.
POLL_FRACTION = 0.01  # Of the listing's duration so far, which a late poll lengthens.
PROGRESS_INTERVAL_SECONDS = 2.0
# Each host lists such an input by itself, sooner than a coordinator could assign it.
MAX_SMALL_FILE_COUNT = 16
MAX_SMALL_INPUT_BYTES = 2**28
# The footers of smaller files take about as long to read as their content.
MIN_SLOWLY_HASHED_FILE_BYTES = 2**24
# More footers would occupy the coordinator's GIL for longer than the early sample saves.
MAX_SLOWLY_HASHED_FILE_COUNT = 512
# A footer takes three requests, each of which waits 0.1 s at a server that the hashing saturates.
FOOTER_THREAD_COUNT = 24


class Listings(Struct, frozen=True):
    train: Listing
    eval: Listing


def is_on_block_device(entry: FileEntry) -> bool:
    """Network filesystems have the major device number 0."""
    try:
        return os.major(os.stat(entry.real_path).st_dev) > 0
    except OSError:  # Also that of a URL.
        return False


def is_small_input(entries: Sequence[FileEntry], host_count: int) -> bool:
    """The bytes of a file that the hosts may share count once per host."""
    sizes = (each.size * (1 if is_on_block_device(each) else host_count) for each in entries)
    return len(entries) <= MAX_SMALL_FILE_COUNT and sum(sizes) <= MAX_SMALL_INPUT_BYTES


def is_hashed_slowly(job: Job, entries: Sequence[FileEntry]) -> bool:
    """Return whether one host can count the rows of `entries` long before all have hashed them."""
    byte_count = sum(each.size for each in entries)
    return (
        len(entries) <= MAX_SLOWLY_HASHED_FILE_COUNT
        and byte_count > max(MAX_SMALL_INPUT_BYTES, MIN_SLOWLY_HASHED_FILE_BYTES * len(entries))
        and not is_on_block_device(entries[0])
        and all(locate_file(job, each.source, each.name).format == "parquet" for each in entries)
    )


def build_listings(job: Job, files: Mapping[Split, tuple[InputFile, ...]]) -> Listings:
    """`files` are by source key."""
    return Listings(*(build_listing(job, x, files[get_source_key(job, x)]) for x in SPLITS))


class ListingProvider:
    def __init__(
        self,
        job: Job,
        member: MemberRecord,
        control_rpc: ControlRpcClient,
        directory: Path,
        events: EventLog,
        on_progress: Callable[[str], None],
    ) -> None:
        self._member = member
        self._control_rpc = control_rpc
        self._events = events
        self._on_progress = on_progress
        self._cache = ListingCache(directory)
        self.set_job(job)
        self._queue: ListingQueue | None = None
        self._opened_file_count = 0
        self._count_lock = threading.Lock()
        self.coordinator: MemberRecord | None = None
        self.listings: Listings | None = None
        # The files by source key, while the hosts hash an input that `is_hashed_slowly`.
        self._hashed_entries: dict[Split, list[FileEntry]] = {}
        # Increases while this host lists, even within a large file.
        self.activity_counter = 0
        self._attempt_start_counter = self._listed_file_count = 0
        control_rpc.register_method("listing", GroupRequest, self._handle_request)

    def set_job(self, job: Job) -> None:
        self._job = job

    def load_listings(self, timeouts: Timeouts, host_count: int = 1) -> Listings:
        job, start_time = self._job, time.monotonic()
        self._attempt_start_counter = self.activity_counter
        self._on_progress("finding input files")
        source_keys = dict.fromkeys(get_source_key(job, split) for split in SPLITS)
        groups = {source_key: self._find_groups(source_key) for source_key in source_keys}
        all_groups = {key: group for source in groups.values() for key, group in source.items()}
        entries = {key: [*itertools.chain(*source.values())] for key, source in groups.items()}
        if is_hashed_slowly(job, entries["train"]):
            self._hashed_entries = entries
        results = self._collect_results(all_groups, timeouts, host_count)
        decoder = msgspec.msgpack.Decoder(tuple[InputFile, ...])
        files = {
            source_key: tuple(file for key in keys for file in decoder.decode(results[key]))
            for source_key, keys in groups.items()
        }
        self.listings, self._hashed_entries = build_listings(job, files), {}
        self._on_progress("")
        self._events.append(
            InputListedEvent(
                file_count=sum(map(len, files.values())),
                opened_file_count=self._opened_file_count,
                seconds=time.monotonic() - start_time,
            )
        )
        return self.listings

    def has_unhashed_listings(self) -> bool:
        return bool(self._hashed_entries or self.listings)

    def load_unhashed_listings(self) -> Listings:
        """Return listings that may lack content checksums. Call it if `has_unhashed_listings`.

        This host reads all footers, unless `load_listings` finishes first.
        """

        def check_unfinished() -> None:
            if self.listings:
                raise AbortedError("the hosts have finished the listing")

        entries = self._hashed_entries
        describer = FileDescriber(
            self._job, on_progress=check_unfinished, thread_count=FOOTER_THREAD_COUNT
        )
        with contextlib.suppress(AbortedError):
            files = {key: describer.describe_files(each) for key, each in entries.items()}
            check_unfinished()
            return build_listings(self._job, files)
        assert self.listings
        return self.listings

    def get_progress(self) -> tuple[int, int]:
        """Return how far `load_listings` has come. Repeating a failed attempt does not raise it."""
        return self._listed_file_count, self.activity_counter - self._attempt_start_counter

    def record_activity(self) -> None:
        self.activity_counter += 1

    def _find_groups(self, source_key: Split) -> dict[str, Sequence[FileEntry]]:
        """Return the file groups by key. A key is a hash of all that determines the result."""
        job = self._job
        entries = find_entries(job, get_patterns(job, source_key), self.record_activity)
        settings_hash = hash_value(
            (
                version("shardembed"),
                describe_arithmetic(job),
                job.get_column_names(),
                job.data.column_defaults,
            )
        )
        return {
            hash_value((settings_hash, list(map(get_entry_key, group)))): group
            for group in group_entries(entries)
        }

    def _collect_results(
        self, groups: Mapping[str, Sequence[FileEntry]], timeouts: Timeouts, host_count: int
    ) -> dict[str, bytes]:
        """Describe the groups that the coordinator assigns, and fetch the results of the others."""
        results = self._cache.load_results(groups)
        # Every host keeps a queue with all results, so a new coordinator repeats no finished group.
        byte_counts = {key: sum(each.size for each in group) for key, group in groups.items()}
        self._queue = queue = ListingQueue(byte_counts, results, timeouts.host_seconds)
        missing = {key: group for key, group in groups.items() if key not in results}
        file_count = sum(map(len, groups.values()))
        self._listed_file_count = sum(len(groups[key]) for key in results)
        unreported: dict[str, bytes] = {}
        start_time = reply_time = report_time = time.monotonic()

        def add_results(new_results: Mapping[str, bytes]) -> None:
            queue.add_results(new_results)
            for key in new_results.keys() & missing.keys():
                tasks.cancel_task(key)
                results[key] = new_results[key]
                self._cache.save_result(key, results[key])
                self._listed_file_count += len(missing.pop(key))

        describe = functools.partial(self._describe_group, timeouts)
        # The first hosts to start leave groups to the others, whose links are idle.
        tasks = GroupTasks(describe, max_task_count=math.ceil(len(missing) / host_count))
        if is_small_input([*itertools.chain(*groups.values())], host_count):
            for key, group in list(missing.items()):
                add_results({key: describe(key, group, lambda: None)})
        with contextlib.closing(tasks):
            while missing:
                if time.monotonic() >= report_time:
                    report_time = time.monotonic() + PROGRESS_INTERVAL_SECONDS
                    self._on_progress(
                        f"listed {self._listed_file_count:,} of {file_count:,} input files"
                    )
                add_results(own_results := tasks.take_results())
                unreported |= own_results
                request = GroupRequest(
                    list(itertools.islice(missing, MAX_REQUESTED_GROUP_COUNT)),
                    tasks.has_capacity(),
                    unreported,
                    active_keys=tasks.take_active_keys(),
                    running_keys=tasks.list_keys(),
                )
                reply, now = self._call_coordinator(request, timeouts), time.monotonic()
                if reply:
                    reply_time, unreported = now, {}
                else:  # The last group is the least likely to be assigned to another host.
                    keys = [key for key in request.missing_keys if key not in request.running_keys]
                    is_overdue = now - reply_time > timeouts.restart_seconds
                    works_alone = keys and request.is_idle and is_overdue
                    reply = GroupReply(assigned_key=keys[-1] if works_alone else None)
                add_results(reply.results)
                if assigned_key := reply.assigned_key:
                    tasks.start_task(assigned_key, groups[assigned_key])
                has_more = len(reply.results) == MAX_RETURNED_GROUP_COUNT
                if missing and not (has_more or (assigned_key and tasks.has_capacity())):
                    seconds = max(MIN_POLL_SECONDS, host_count / MAX_POLLS_PER_SECOND)
                    seconds += POLL_FRACTION * (now - start_time)
                    # A host with a group must report its progress within the host timeout.
                    max_seconds = timeouts.host_seconds / 4 if tasks.list_keys() else math.inf
                    tasks.wait_for_task(min(seconds, max_seconds, MAX_POLL_SECONDS))
        return results

    def _describe_group(
        self,
        timeouts: Timeouts,
        key: str,
        entries: Sequence[FileEntry],
        on_progress: Callable[[], None],
    ) -> bytes:
        def record_read() -> None:
            self.record_activity()
            on_progress()

        reach_fault_point("cluster.listing", file_name=entries[0].name)
        describer = FileDescriber(self._job, hashes_content=True, on_progress=record_read)
        try:
            files = describer.describe_files(entries)
        except InvalidInputError:
            self._call_coordinator(GroupRequest([], is_idle=False, invalid_key=key), timeouts)
            raise
        with self._count_lock:
            self._opened_file_count += len(files)
        return msgspec.msgpack.encode(files)

    def _call_coordinator(self, request: GroupRequest, timeouts: Timeouts) -> GroupReply | None:
        """Return None if there is no reachable coordinator, or it is still searching for files."""
        if (coordinator := self.coordinator) is None:
            return None
        if coordinator == self._member:
            return self._handle_request(request)
        try:
            return self._control_rpc.call(
                coordinator.address, "listing", request, GroupReply | None, timeouts.host_seconds
            )
        except PeerError:
            return None

    def _handle_request(self, request: GroupRequest) -> GroupReply | None:
        return self._queue.handle_request(request, time.monotonic()) if self._queue else None
