"""Refuses evaluation files that the job would also train on."""

from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.data.description import FileDescriber, FileEntry
from shardembed.data.input_files.files import InputFile
from shardembed.data.listing import Listing, get_content_key, get_patterns
from shardembed.data.sources import locate_file
from shardembed.data.table_overlap import find_common_file, list_selections
from shardembed.errors import InvalidJobError


def get_footer_key(file: InputFile) -> tuple:
    return get_content_key(replace(file, content_checksum=None))


def find_content_urls(job: Job, listing: Listing, footer_keys: set[tuple]) -> dict[tuple, str]:
    """Return the URL of each file by its contents. Only files in `footer_keys` need be read."""
    patterns, urls = get_patterns(job, listing.source_key), {}
    describer = FileDescriber(job, hashes_content=True)
    for file in (file for file in listing.files if file.extent_runs):
        pattern = patterns[file.pattern_index]
        is_hashed = file.content_checksum is not None or file.text_blocks
        if not is_hashed and get_footer_key(file) in footer_keys:
            entry = FileEntry(pattern, file.pattern_index, file.name, file.size, file.change_time)
            (file,) = describer.describe_files([entry])
        urls[get_content_key(file)] = locate_file(job, pattern, file.name).url
    return urls


def check_held_out(job: Job, train_listing: Listing, eval_listing: Listing) -> None:
    """Files are compared by their contents, so that links and copies are found too.

    A job may still evaluate on exactly its training files.
    """
    if job.data.eval_fraction or not eval_listing.sample_count:
        return
    listings = (train_listing, eval_listing)
    shared_keys = set.intersection(*(set(map(get_footer_key, each.files)) for each in listings))
    train_urls, eval_urls = (find_content_urls(job, each, shared_keys) for each in listings)
    keys = [key for key in eval_urls if key in train_urls]
    if train_urls.keys() == eval_urls.keys():
        return
    selections = list_selections(job, train_listing)
    if url := find_common_file(get_patterns(job, "eval"), selections):
        raise InvalidJobError(
            f"{url} has rows that match the filters of both data.train and data.eval, so the model "
            "would be evaluated on its training samples. Narrow one, or use data.eval_fraction."
        )
    if not keys:
        return
    eval_url, train_url = eval_urls[keys[0]], train_urls[keys[0]]
    relation = "is also in data.train"
    if eval_url != train_url:
        relation = f"has the same rows as {train_url} of data.train"
    others = f", like {len(keys) - 1:,} more files" if len(keys) > 1 else ""
    raise InvalidJobError(
        f"{eval_url} of data.eval {relation}{others}, so the model would be evaluated on its "
        "training samples. Narrow data.train, move the evaluation files, or use data.eval_fraction."
    )
