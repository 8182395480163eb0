"""The listings of a job. Only the coordinator opens every input file to build them."""

import contextlib
import time
from pathlib import Path

import msgspec
from msgspec import Struct

from shardembed.cluster.identity import hash_value
from shardembed.cluster.job_metadata import MemberRecord
from shardembed.cluster.messenger import Messenger
from shardembed.cluster.settings import Timeouts
from shardembed.config.job import Job
from shardembed.data.files import find_files
from shardembed.data.listing import Listing, get_patterns, list_dataset
from shardembed.errors import PeerError

# With it, a resumed job does not read all text files to count their rows.
CACHE_FILE_NAME = "listing.msgpack"
MIN_POLL_SECONDS = 0.02
MAX_POLL_SECONDS = 2.0


class Listings(Struct, frozen=True):
    # Of the names and sizes of all files. A host verifies a file's checksum when it reads it.
    entry_hash: str
    train: Listing
    eval: Listing


class ListingProvider:
    def __init__(
        self, job: Job, member: MemberRecord, messenger: Messenger, directory: Path
    ) -> None:
        self._job = job
        self._member = member
        self._messenger = messenger
        self._cache_path = directory / CACHE_FILE_NAME
        self._is_cache_written = False
        self.coordinator: MemberRecord | None = None
        self.listings: Listings | None = None
        messenger.register_method("listings", type(None), lambda _: self.listings)

    def load_listings(self, timeouts: Timeouts) -> Listings:
        """Use the coordinator's listings if this host sees the same files."""
        job = self._job
        patterns = (*get_patterns(job, "train"), None, *get_patterns(job, "eval"))
        entries = [
            pattern and list(find_files(pattern, job.base_directory)) for pattern in patterns
        ]
        entry_hash = hash_value((entries, job.data.eval_fraction))
        listings = self._fetch_listings(timeouts)
        if listings is None or listings.entry_hash != entry_hash:
            train = list_dataset(job, "train", self._read_cache())
            listings = Listings(entry_hash, train, list_dataset(job, "eval", train))
        self.listings = listings
        return listings

    def write_cache(self) -> None:
        """Call after a commit, which has fixed the training files."""
        if self.listings and not self._is_cache_written:
            self._is_cache_written = True
            listing = self.listings.train
            if any(file.text_blocks for file in listing.files):
                content = msgspec.msgpack.encode((listing, hash_value(listing)))
                with contextlib.suppress(OSError):
                    self._cache_path.write_bytes(content)

    def _read_cache(self) -> Listing | None:
        try:
            content = self._cache_path.read_bytes()
            listing, checksum = msgspec.msgpack.decode(content, type=tuple[Listing, str])
        except (OSError, msgspec.DecodeError, UnicodeDecodeError):
            return None
        return listing if hash_value(listing) == checksum else None

    def _fetch_listings(self, timeouts: Timeouts) -> Listings | None:
        """Return None if this host is the coordinator, or the first one does not deliver."""
        while (coordinator := self.coordinator) is None:
            time.sleep(MIN_POLL_SECONDS)
        start_time = time.monotonic()
        while coordinator == self.coordinator != self._member:
            with contextlib.suppress(PeerError):
                address = coordinator.address
                if listings := self._messenger.call(
                    address, "listings", None, Listings | None, timeouts.host
                ):
                    return listings
            if (waited_seconds := time.monotonic() - start_time) > timeouts.progress:
                break
            time.sleep(min(MIN_POLL_SECONDS + waited_seconds / 10, MAX_POLL_SECONDS))
        return None
