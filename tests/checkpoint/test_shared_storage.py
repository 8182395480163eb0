import errno
import secrets
import types

import boto3
import pytest

from shardembed.checkpoint.errors import CommitUnavailableError, CommitWriteError
from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.object_store import ObjectStore, open_store
from shardembed.checkpoint.reader import open_commit
from shardembed.checkpoint.redundancy.retention import read_heads
from shardembed.cluster.agent.host_checks import create_url_check
from shardembed.filesystems.s3.client import get_client
from tests.support.checkpoints import CheckpointCluster, build_job, inject_faults, read_latest_head
from tests.support.s3 import connect_arrow_client, start_s3


@pytest.fixture(scope="module")
def bucket_url(tmp_path_factory):
    with start_s3(tmp_path_factory.mktemp("s3")) as url:
        yield url


@pytest.fixture(params=["directory", "s3"])
def url(request, tmp_path):
    if request.param == "s3":
        return f"{request.getfixturevalue('bucket_url')}/{secrets.token_hex(4)}"
    return str(tmp_path / "shared")


def test_commit_survives_the_loss_of_all_hosts_and_the_metadata(tmp_path, url):
    with CheckpointCluster(tmp_path, build_job(((60_000, 128), (9, 3)), url=url)) as cluster:
        cluster.begin_generation(range(2))
        cluster.train(fraction=1.0)
        cluster.train(fraction=0.1)
        assert cluster.members[1].checkpointer.files.activity.sent_bytes == 0
        cluster.destroy_hosts(0, 1)
        assert read_latest_head(url) == cluster.head
        cluster.begin_generation([2, 3, 4])
        assert cluster.members[0].checkpointer.files.find_latest_head([]) == cluster.head
        assert not cluster.needs_commit


def test_obsolete_objects_are_deleted(tmp_path, url):
    with CheckpointCluster(tmp_path, build_job(url=url)) as cluster:
        cluster.begin_generation(range(2))
        cluster.train(3, fraction=1.0)
    assert all("-c000002-" in name for name in open_store(url).list_files())
    with open_commit([url]) as commit:
        result = verify_commit(commit)
    assert (result["problems"], result["file_count"]) == ([], 3)


def test_deleted_object_is_rewritten(tmp_path, url):
    with CheckpointCluster(tmp_path, build_job(url=url)) as cluster:
        cluster.begin_generation(range(2))
        cluster.train()
        store = open_store(url)
        store.delete_file(next(name for name in store.list_files() if "-h1-" in name))
        with pytest.raises(CommitWriteError, match="missing or corrupt at commit"):
            cluster.commit()
        cluster.begin_generation(range(2))
        assert cluster.needs_commit
        cluster.commit()
        cluster.destroy_hosts(0, 1)
        cluster.begin_generation([2])


def test_head_that_is_deleted_while_it_is_read_is_absent(bucket_url):
    url = f"{bucket_url}/{secrets.token_hex(4)}"
    filesystem, path = connect_arrow_client(url)

    def open_and_delete(file_path):
        file = filesystem.open_input_file(file_path)
        filesystem.delete_file(file_path)
        return file

    open_store(url).publish_file(name := "00000000-c000001-g1-head", bytes(100))
    proxy = types.SimpleNamespace(
        type_name="gcs", open_input_file=open_and_delete, get_file_info=filesystem.get_file_info
    )
    assert read_heads(ObjectStore(proxy, path, url), {name: 100}, None) == []
    assert read_heads(open_store(url), {name: 100}, None) == []


def test_state_directory_is_verified_against_its_url(tmp_path):
    with CheckpointCluster(tmp_path, build_job(url=str(tmp_path / "shared"))) as cluster:
        cluster.begin_generation(range(2))
        cluster.train()
    with open_commit([str(tmp_path / "host-0")]) as commit:
        assert verify_commit(commit)["problems"] == []
    (path,) = (tmp_path / "shared").glob("*-h0-*")
    path.unlink()
    with open_commit([str(tmp_path)]) as commit:
        assert verify_commit(commit)["problems"] == [f"{path.name} is missing"]


def test_full_shared_directory_fails_the_commit(tmp_path):
    def fail_write(name, path=None, **context):
        if name == "commit.write" and "shared" in path.parts:
            raise OSError(errno.ENOSPC, "injected")

    with CheckpointCluster(tmp_path, build_job(url=str(tmp_path / "shared"))) as cluster:
        cluster.begin_generation(range(3))
        with inject_faults(fail_write), pytest.raises(CommitWriteError, match=r"commit\.url"):
            cluster.train()


def test_run_that_falls_behind_another_at_the_same_url_does_not_commit(tmp_path):
    job = build_job(url=str(tmp_path / "shared"))
    with (
        CheckpointCluster(tmp_path / "first", job) as first,
        CheckpointCluster(tmp_path / "second", job) as second,
    ):
        first.begin_generation([0])
        second.begin_generation([0])
        first.train()
        with pytest.raises(CommitUnavailableError, match="commit 0 was made"):
            second.train()
        first.destroy_hosts(0)
        first.begin_generation([1])


def test_setting_the_url_later_moves_the_commit_there(tmp_path):
    with CheckpointCluster(tmp_path) as cluster:
        cluster.begin_generation(range(3))
        cluster.train()
        cluster.stop_hosts(0, 1, 2)
        cluster.job = build_job(url=str(tmp_path / "shared"))
        cluster.begin_generation(range(3))
        assert cluster.needs_commit
        cluster.commit()
        cluster.destroy_hosts(0, 1, 2)
        cluster.begin_generation([3])


@pytest.mark.parametrize("method_name", ["create_multipart_upload", "upload_part"])
def test_storage_check_fails_if_only_multipart_uploads_fail(
    tmp_path, bucket_url, monkeypatch, method_name
):
    def fail_request(**_):
        raise OSError(errno.EIO, "502 Bad Gateway")

    client, bucket = boto3.Session().client("s3"), bucket_url.removeprefix("s3://")
    job = build_job(((50_000, 64),), url=f"{bucket_url}/{method_name}")
    with CheckpointCluster(tmp_path, job) as cluster:
        cluster.begin_generation([0])
        check_url = create_url_check(cluster.members[0].checkpointer.locations, "probe")
        with monkeypatch.context() as patch:
            patch.setattr(get_client(), method_name, fail_request)
            with pytest.raises(CommitWriteError, match="502"):
                cluster.train(fraction=1.0)
            # The retained error keeps the garbage collector from aborting the upload.
            with pytest.raises(OSError, match="502") as probe_error:
                check_url()
            uploads = client.list_multipart_uploads(Bucket=bucket).get("Uploads", [])
            assert f"{method_name}/probe" not in [each["Key"] for each in uploads], probe_error
        check_url()
    assert not client.list_objects_v2(Bucket=bucket, Prefix=f"{method_name}/probe").get("Contents")
