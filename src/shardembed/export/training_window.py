"""The training files of one job, and their comparison with those of its predecessor."""

from collections import Counter

from msgspec import Struct

FILE_HASH_BYTES = 8


def count_hashes(hashes: bytes) -> Counter[bytes]:
    offsets = range(0, len(hashes), FILE_HASH_BYTES)
    return Counter(hashes[offset : offset + FILE_HASH_BYTES] for offset in offsets)


class TrainingWindow(Struct, frozen=True):
    patterns: tuple[str, ...] = ()  # `data.train`, without credentials.
    column_names: tuple[str, ...] = ()
    # See `Provenance` for the other fields.
    settings_hash: str | None = None
    file_hashes: bytes = b""
    footer_hashes: bytes = b""
    is_sliding_window: bool | None = False
    has_constant_patterns: bool = False

    def repeats_files(self, previous: "TrainingWindow") -> bool:
        """Return whether this job has the settings and all the training files of `previous`."""
        files, previous_files = count_hashes(self.file_hashes), count_hashes(previous.file_hashes)
        return self.settings_hash == previous.settings_hash and Counter() < previous_files <= files

    def overlaps_files(self, previous: "TrainingWindow") -> bool:
        """Return whether this job and `previous` share a training file."""
        if count_hashes(self.file_hashes) & count_hashes(previous.file_hashes):
            return True
        if set(self.column_names) == set(previous.column_names):
            return False
        # `file_hashes` depend on `column_names`. A footer that several files of one job have
        # identifies no file, so it counts only if `previous` overlapped its own predecessor.
        footers, previous_footers = map(count_hashes, (self.footer_hashes, previous.footer_hashes))
        return any(
            previous.is_sliding_window or footers[key] == previous_footers[key] == 1
            for key in footers & previous_footers
        )

    def has_moved_window(self, previous: "TrainingWindow") -> bool:
        """Return whether `patterns` are the next position of a window, and not a retry.

        The files cannot show it if the window grows, or if the period that has left it was empty.
        """
        if previous.is_sliding_window is None:  # As for an export of release 0.4.0.
            return True
        patterns, previous_patterns = set(self.patterns), set(previous.patterns)
        if previous.is_sliding_window:
            return previous.has_constant_patterns or patterns != previous_patterns
        return set() < patterns & previous_patterns < previous_patterns
