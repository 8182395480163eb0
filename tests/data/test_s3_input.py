"""Input on S3: unusual keys, and replies that are truncated, denied or slow."""

import itertools
import threading

import numpy as np
import pytest

from shardembed.checkpoint.object_store import open_store
from shardembed.data.description import get_entry_key
from shardembed.data.formats import page_decoder, parquet, text
from shardembed.data.input_files.files import InputUnavailableError
from shardembed.data.input_files.input_storage import create_handle
from shardembed.data.listing import find_entries, list_dataset
from shardembed.data.loading.sample_loader import SampleLoader
from shardembed.data.reader import iterate_batches
from shardembed.errors import InvalidInputError
from shardembed.export_format.directory import ExportDirectory
from shardembed.filesystems.file_operations import read_file_range
from shardembed.filesystems.filesystem import resolve_filesystem
from shardembed.outages import is_outage
from tests.support.numbered_input import create_item_job, encode_items
from tests.support.samples import read_split
from tests.support.scripted_s3 import BucketHandler, start_scripted_s3

ITEMS = list(range(10_000))


@pytest.fixture
def server():
    with start_scripted_s3() as server:
        yield server


@pytest.fixture(params=["pages", "prefetched", "streamed", "csv", "csv.gz"])
def job(request, server, tmp_path, monkeypatch):
    """A job whose five objects are read by one of the code paths."""
    extension = request.param if "csv" in request.param else "parquet"
    for index in range(5):
        items = ITEMS[index * 2000 : (index + 1) * 2000]
        server.objects[f"logs/{index}.{extension}"] = encode_items(items, extension)
    monkeypatch.setattr(page_decoder, "MIN_ROW_COUNT", 1 if request.param == "pages" else 10**9)
    if request.param == "streamed":
        monkeypatch.setattr(parquet, "MAX_PREBUFFERED_BYTES", 0)
    return create_item_job(tmp_path, "s3://bucket/logs/*")


def read_items(directory, train):
    return read_split(create_item_job(directory, train)).ids.tolist()


@pytest.mark.parametrize(
    "train", [["logs/day=*/country=DE/*.parquet"], ["logs"], [""], ["logs/day=1", "logs/day=2"]]
)
def test_directory_markers_hide_no_files(server, tmp_path, train):
    server.objects = {f"logs/day={day}/country=DE/a.parquet": encode_items([day]) for day in (1, 2)}
    markers = ["logs", "logs/", "logs/day=1/", "logs/day=2", "logs/day=2/country=DE"]
    server.objects |= dict.fromkeys(markers, b"")
    job = create_item_job(tmp_path, [f"s3://bucket/{pattern}" for pattern in train])
    assert read_split(job).ids.tolist() == [1, 2]
    assert len(list_dataset(job, "train").files) == 2


@pytest.mark.parametrize(
    ("pattern", "expected"),
    [("logs", [1, 2, 3]), ("logs/*.parquet", [1, 2]), ("logs/*/*", [3]), ("logs//*", [1])],
)
def test_keys_with_an_empty_component_are_read(server, tmp_path, pattern, expected):
    keys = ["logs//b.parquet", "logs/a.parquet", "logs/day//a.parquet"]
    server.objects = {key: encode_items([item]) for item, key in enumerate(keys, 1)}
    assert read_items(tmp_path, f"s3://bucket/{pattern}") == expected


def test_rewritten_object_has_another_cache_key(server, tmp_path):
    def get_key(prefix, items):
        server.objects[f"{prefix}/a.parquet"] = encode_items(items)
        job = create_item_job(tmp_path, f"s3://bucket/{prefix}/*")
        return get_entry_key(*find_entries(job, [job.data.train]))

    assert get_key("day_1", [1, 2]) == get_key("day_1", [1, 2])
    assert get_key("day_1", [2, 1]) != get_key("day_1", [1, 2]) != get_key("day_2", [2, 1])


@pytest.mark.parametrize("fraction", [0, 0.5])
def test_truncated_reply_is_requested_again(server, job, fraction):
    counts = {}

    def truncate_every_other_reply(reply):
        counter = counts.setdefault((reply.operation, reply.key, reply.body), itertools.count())
        if next(counter) % 2 == 0:
            reply.body = reply.body[: int(fraction * len(reply.body))]

    server.alter_reply = truncate_every_other_reply
    assert read_split(job).ids.tolist() == ITEMS


@pytest.mark.parametrize("operation", ["GET", "LIST"])
def test_replies_that_stay_truncated_are_an_outage(server, job, operation):
    listing = list_dataset(job, "train")

    def truncate_reply(reply):
        if reply.operation == operation and (operation == "LIST" or len(reply.body) > 2000):
            reply.body = reply.body[:-1] * (operation == "GET")

    server.alter_reply = truncate_reply
    with pytest.raises(InputUnavailableError, match="truncated") as error:
        list(iterate_batches(job, listing, "train"))
        list_dataset(job, "train")
    assert is_outage(error.value)


@pytest.mark.parametrize("code", ["AccessDenied", "InvalidObjectState"])
def test_denied_read_is_named_and_is_no_outage(server, job, code):
    listing = list_dataset(job, "train")
    server.alter_reply = lambda reply: reply.operation == "GET" and reply.set_error(403, code)
    for read in (
        lambda: list_dataset(job, "train"),
        lambda: next(iterate_batches(job, listing, "train")),
    ):
        with pytest.raises(InvalidInputError, match=rf"logs/0\..*{code}") as error:
            read()
        assert not is_outage(error.value)


def test_public_bucket_needs_no_credentials(server, tmp_path, monkeypatch):
    for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
        monkeypatch.delenv(name)
    for name in ("AWS_SHARED_CREDENTIALS_FILE", "AWS_CONFIG_FILE"):
        monkeypatch.setenv(name, str(tmp_path / "absent"))
    server.objects["a.parquet"] = encode_items([1])
    assert read_items(tmp_path, "s3://bucket/a.parquet") == [1]


@pytest.fixture
def compressed_job(server, tmp_path, monkeypatch):
    monkeypatch.setattr(text, "BLOCK_BYTES", 8 << 10)
    items = np.random.default_rng(0).integers(100_000, size=100 * 1024)
    server.objects["a.csv.gz"] = encode_items(items, "csv.gz")
    return create_item_job(tmp_path, "s3://bucket/a.csv.gz")


def test_skipped_blocks_of_a_compressed_file_count_as_activity(server, compressed_job):
    listing = list_dataset(compressed_job, "train")
    server.replies.clear()
    loader = SampleLoader(compressed_job, listing, "train", 0, 1, start_step=99)
    loader.read_messages(99)
    loader.close()
    assert [reply.operation for reply in server.replies].count("GET") == 1
    assert loader.activity_counter >= len(listing.files[0].text_blocks) - 2 > 90


def test_closed_loader_stops_skipping(server, compressed_job, monkeypatch):
    monkeypatch.setattr(text, "COMPRESSED_BUFFER_BYTES", 1024, raising=False)
    listing, is_closed = list_dataset(compressed_job, "train"), threading.Event()
    server.replies.clear()
    server.alter_reply = lambda reply: is_closed.wait()
    loader = SampleLoader(compressed_job, listing, "train", 0, 1, start_step=99)
    loader.close()
    is_closed.set()
    loader.threads[0].join()
    assert len(server.replies) <= 2


@pytest.mark.parametrize(("status", "code"), [(403, "AccessDenied"), (503, "SlowDown")])
def test_failed_small_read_of_a_commit_or_an_export_is_classified(server, status, code):
    server.objects["directory/a"] = b"12345678"
    server.alter_reply = lambda reply: reply.operation == "GET" and reply.set_error(status, code)
    store, directory = (each("s3://bucket/directory") for each in (open_store, ExportDirectory))
    for read in (lambda: store.read_range("a", 0, 8), lambda: directory.read_file("a")):
        with pytest.raises(OSError, match=code) as error:
            read()
        assert is_outage(error.value) == (status == 503)


@pytest.mark.parametrize(
    ("offset", "byte_count"), [(0, None), (0, 8), (2, 3), (6, 5), (8, 1), (20, 1), (3, 0)]
)
def test_range_of_an_object_equals_that_of_a_file(server, tmp_path, offset, byte_count):
    server.objects["a"] = content = b"12345678"
    (tmp_path / "a").write_bytes(content)
    for url in ("s3://bucket/a", tmp_path / "a"):
        actual = read_file_range(*resolve_filesystem(url), offset, byte_count)
        assert actual == content[offset:][:byte_count]


def test_truncated_file_of_an_export_is_an_outage(server):
    def truncate_reply(reply):
        reply.body = reply.body[:4]

    server.objects["model/a"], server.alter_reply = b"12345678", truncate_reply
    with pytest.raises(OSError, match="truncated") as error:
        ExportDirectory("s3://bucket/model").read_file("a")
    assert is_outage(error.value)


def test_read_reports_progress_before_its_reply_is_complete(server, monkeypatch):
    """Otherwise the listing gives the files of a host with a slow link to a second host."""
    content, has_progress = np.random.default_rng(0).bytes(2**20), threading.Event()
    server.objects["large"] = content
    send_reply = BucketHandler.send_reply

    def send_first_half_early(handler):
        write = handler.wfile.write

        def write_in_parts(part):
            if len(part) == len(content):
                write(part[: 2**19])
                part = part[2**19 :] if has_progress.wait(20) else b""
            return write(part)

        handler.wfile.write = write_in_parts
        send_reply(handler)

    monkeypatch.setattr(BucketHandler, "do_GET", send_first_half_early)
    handle = create_handle("s3://bucket/large", has_progress.set)
    assert handle.read_ranges([(0, len(content))]) == [content]
