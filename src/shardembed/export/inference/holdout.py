"""Finds the rows that `data.eval_fraction` held out, after the training files have changed."""

from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.data.listing import Listing, build_listing
from shardembed.errors import InvalidInputError
from shardembed.export.lineage.repeated_files import find_known_hashes, hash_footers
from shardembed.export.publishing.trained_files import read_trained_files
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.index import ExportIndex


def select_holdout(job: Job, listing: Listing, url: str, index: ExportIndex) -> Listing:
    """Omit the files that the run did not have: they would move the boundary into trained rows."""
    if not (job.data.eval_fraction and index.progress.step and index.lineage_file):
        return listing
    if not ExportDirectory(url).has_file(index.lineage_file.name):  # A copy for scoring.
        return listing
    stored_hashes = read_trained_files(url, index)[0].footer_hashes
    files = [file for file in listing.files if file.extent_runs]
    if not stored_hashes or (hashes := hash_footers(files)) == stored_hashes:
        return listing
    known_files = tuple(map(files.__getitem__, find_known_hashes(hashes, [stored_hashes])))
    if hash_footers(known_files) != stored_hashes:
        raise InvalidInputError(
            "The files of data.train have changed since the job, so the rows that its "
            "data.eval_fraction held out cannot be told from trained ones. Name the input files."
        )
    return replace(build_listing(job, "eval", known_files), file_order=listing.file_order)
