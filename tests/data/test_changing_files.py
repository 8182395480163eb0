"""The rows that are decoded are those of the listing, whenever a file changes."""

import numpy as np
import pytest

from shardembed.data.formats import page_decoder, parquet, text
from shardembed.data.listing import list_dataset
from shardembed.data.reading.extents import InputReader
from shardembed.errors import InvalidInputError
from tests.support.numbered_input import create_item_job, encode_items, write_files
from tests.support.scripted_s3 import start_scripted_s3

ITEMS = list(range(40_000))
# Only the order in the last row group differs, so the size and the footer are the same.
OTHER_ITEMS = ITEMS[:-2] + ITEMS[:-3:-1]
FORMATS = {
    "pages": ("parquet", {"row_group_size": 5000}),
    "stream": ("parquet", {"data_page_size": 4096}),
    "text": ("csv", {}),
    "gzip": ("csv.gz", {}),
}


@pytest.fixture(params=FORMATS)
def file_format(request, monkeypatch):
    monkeypatch.setattr(text, "BLOCK_BYTES", 32 << 10)
    monkeypatch.setattr(text, "COMPRESSED_BUFFER_BYTES", 8 << 10, raising=False)
    if request.param == "stream":
        monkeypatch.setattr(page_decoder, "MIN_ROW_COUNT", 10**9)
        monkeypatch.setattr(parquet, "MAX_PREBUFFERED_BYTES", 0)
        monkeypatch.setattr(parquet, "MAX_BATCH_BYTES", 64 << 10)
    return FORMATS[request.param]


@pytest.fixture(params=["local", "s3"])
def write_input(request, tmp_path, file_format):
    """Yield a function that writes the only input file, and returns its job."""
    extension, options = file_format
    with start_scripted_s3() as server:

        def write_items(items):
            files = {f"a.{extension}": encode_items(items, extension, **options)}
            server.objects.update(files)
            write_files(tmp_path, files)
            prefix = "s3://bucket/" if request.param == "s3" else ""
            return create_item_job(tmp_path, f"{prefix}a.{extension}")

        yield write_items


def open_batches(job, listing, stop=None):
    (file,) = listing.files
    return InputReader.create_for_listing(job, listing).read_batches(
        file, 0, stop or file.row_count
    )


@pytest.mark.parametrize("new_items", [OTHER_ITEMS, ITEMS[:100], ITEMS * 2], ids=len)
def test_file_that_changes_during_a_read_is_refused(write_input, new_items):
    job = write_input(ITEMS)
    batches = open_batches(job, list_dataset(job, "train", hashes_content=True))
    items = next(batches).ids.tolist()
    write_input(new_items)
    with pytest.raises(InvalidInputError, match="has changed since the job started"):
        for batch in batches:
            items += batch.ids.tolist()
    assert items == ITEMS[: len(items)]


@pytest.mark.parametrize("new_items", [OTHER_ITEMS, ITEMS * 2], ids=len)
def test_change_of_other_rows_is_refused_at_the_next_open(write_input, new_items):
    job = write_input(ITEMS)
    listing = list_dataset(job, "train", hashes_content=True)
    write_input(new_items)
    with pytest.raises(InvalidInputError, match="has changed since the job started"):
        next(open_batches(job, listing, 10))


def test_file_that_is_written_again_with_its_rows_is_read_once(write_input):
    job, parts = write_input(ITEMS), []
    for batch in open_batches(job, list_dataset(job, "train", hashes_content=True)):
        parts.append(batch.ids)
        write_input(ITEMS)
    assert len(parts) > 2
    assert np.concatenate(parts).tolist() == ITEMS
