"""Credentials that change while a job runs."""

import os

import pytest
from pyarrow import fs

from shardembed.checkpoint.object_store import open_store
from shardembed.data.input_files.input_storage import create_handle
from shardembed.export_format.directory import ExportDirectory
from tests.support import s3, s3_outage
from tests.support.clusters import wait_until
from tests.support.s3 import connect_arrow_client

CONTENT = b"content"
REQUESTS = {
    "upload": lambda directory: directory.write_file("other", bytes(2**20)) is None,
    "input": lambda directory: create_handle(directory.get_url("file")).read_status()[0] == 7,
    "read": lambda directory: directory.read_file("file") == CONTENT,
    "existence": lambda directory: directory.has_file("file"),
    "listing": lambda directory: directory.list_files()["file"] == 7,
    "write_times": lambda directory: "file" in directory.list_write_times(),
    "commit_range": lambda directory: open_store(directory.url).read_range("file", 1, 2) == b"on",
    "commit_time": lambda directory: open_store(directory.url).get_modification_time("file"),
}


@pytest.fixture(scope="module")
def bucket_url(tmp_path_factory):
    with s3.start_s3(tmp_path_factory.mktemp("s3")) as url:
        yield url


@pytest.fixture
def keys_path(bucket_url, tmp_path, monkeypatch):
    write_keys(path := tmp_path / "credentials", s3.ACCESS_KEY, s3.SECRET_KEY)
    for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_PROFILE"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("AWS_CONFIG_FILE", os.devnull)
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(path))
    return path


@pytest.fixture
def expiry(keys_path, monkeypatch):
    """Yield an event. While it is set, requests with the first access key are denied."""

    def get_denial(handler, content):
        if handler.server.outage.is_set() and f"Credential={s3.ACCESS_KEY}/".encode() in content:
            body = b"<Error><Code>ExpiredToken</Code><Message>Expired</Message></Error>"
            header = b"HTTP/1.1 400 Bad Request\r\nConnection: close\r\nContent-Length: %d\r\n\r\n"
            return header % len(body) + (b"" if content.startswith(b"HEAD") else body)

    monkeypatch.setattr(s3_outage.ProxyHandler, "get_outage_response", get_denial)
    with s3_outage.start_outage_proxy() as event:
        yield event


def write_keys(path, access_key, secret_key):
    previous_time = path.stat().st_ctime_ns if path.exists() else 0
    content = f"[default]\naws_access_key_id={access_key}\naws_secret_access_key={secret_key}\n"
    wait_until(
        lambda: path.write_text(content) and path.stat().st_ctime_ns != previous_time,
        "another change time",
    )


def create_directory(url):
    directory = ExportDirectory(url)
    directory.write_file("file", CONTENT)
    assert all(request(directory) for request in REQUESTS.values())
    return directory


@pytest.mark.parametrize("name", REQUESTS)
def test_denied_request_is_repeated_with_rotated_keys(bucket_url, keys_path, expiry, name):
    directory = create_directory(f"{bucket_url}/{name}")
    expiry.set()
    with pytest.raises(OSError, match=r"400|Expired"):
        REQUESTS[name](directory)
    write_keys(keys_path, s3.SECOND_ACCESS_KEY, s3.SECOND_SECRET_KEY)
    assert REQUESTS[name](directory)


def test_working_keys_are_kept_while_the_file_is_edited(bucket_url, keys_path, expiry):
    directory = create_directory(f"{bucket_url}/edit")
    write_keys(keys_path, s3.SECOND_ACCESS_KEY, s3.SECRET_KEY)
    assert all(request(directory) for request in REQUESTS.values())


def test_job_continues_with_rotated_keys(harness, bucket_url, keys_path, expiry):
    harness.write_job(8)
    harness.add_step_barrier(4)
    filesystem, path = connect_arrow_client(url := f"{bucket_url}/job")
    source = str(harness.job_path.parent / "train")
    fs.copy_files(source, f"{path}/train", destination_filesystem=filesystem)
    options = (f"--set=data.train={url}/train", f"--set=commit.url={url}/commits")
    command = harness.start_train(2, *options, "--output", f"{url}/model")
    harness.wait_for_fault("barrier")
    write_keys(keys_path, s3.SECOND_ACCESS_KEY, s3.SECOND_SECRET_KEY)
    expiry.set()
    harness.faults.release("barrier")
    assert command.get_summary()["model_digest"] == harness.reference[0]["model_digest"]
    assert ExportDirectory(f"{url}/model").has_file("model.json")
