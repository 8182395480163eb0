"""The fingerprints of listings that releases before 0.4.1 stored."""

from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.data.input_files.patterns import WILDCARD_PATTERN, split_pattern
from shardembed.data.listing import Listing, get_patterns, hash_files


def has_fingerprint(listing: Listing, fingerprint: str) -> bool:
    """Releases before 0.4.1 stored fingerprints that cover the complete names."""
    earlier_fingerprint = hash_files(listing.files, listing.row_start, listing.row_stop)
    return fingerprint in (listing.fingerprint, earlier_fingerprint)


def restore_names(listing: Listing, stored_job: Job) -> Listing:
    """Begin each name with that of the directory or file that `stored_job` names, if it has one."""
    patterns = dict(enumerate(get_patterns(stored_job, listing.source_key)))
    files = []
    for file in listing.files:
        if not isinstance(pattern := patterns.get(file.pattern_index), str):
            pattern = "/*"  # The names in a table have no such prefix.
        root = split_pattern(pattern, stored_job.base_directory)[1]
        _, separator, rest = file.name.partition("/")
        name = file.name if WILDCARD_PATTERN.search(root) else root + separator + rest
        files.append(replace(file, name=name))
    return replace(listing, files=tuple(files))
