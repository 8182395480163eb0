"""`verify` judges a `commit.url`, or its copy, only by the files that it could read there."""

import errno
import shutil

import pytest

from shardembed import faults
from shardembed.checkpoint.format.names import get_job_tag, parse_file_name
from shardembed.checkpoint.inspection import open_stored_commit, verify_commit
from shardembed.cluster.agent.state_directory import load_disk_id
from shardembed.errors import ShardembedError
from shardembed.outages import get_exit_status
from tests.support.checkpoints import JOB_ID, CheckpointCluster, build_job


def write_commit(directory, url=None):
    with CheckpointCluster(directory, build_job(url=url and str(url))) as cluster:
        cluster.begin_generation(range(3))
        cluster.train(2)
    for index in range(3):
        load_disk_id(directory / f"host-{index}", JOB_ID)


def fail_first_read(monkeypatch):
    errors = [OSError(errno.EIO, "Input/output error")]

    def handle_fault(point, **context):
        if point == "commit.read" and errors:
            raise errors.pop()

    monkeypatch.setattr(faults, "fault_handlers", [handle_fault])


@pytest.mark.parametrize("location", ["backup", "backup/commits"])
@pytest.mark.parametrize("missing_files", ["*-manifest-*", "*-h0-*"])
def test_copy_named_like_a_state_directory_is_read_alone(tmp_path, location, missing_files):
    write_commit(tmp_path, tmp_path / "shared")
    ignore = shutil.ignore_patterns(missing_files)
    shutil.copytree(tmp_path / "shared", tmp_path / "backup/commits", ignore=ignore)
    with (
        pytest.raises(ShardembedError, match="cannot be restored") as error,
        open_stored_commit([str(tmp_path / location)], None) as commit,
    ):
        verify_commit(commit)
    assert get_exit_status(error.value) == 1


def test_outage_of_the_url_is_not_corruption(tmp_path, monkeypatch):
    write_commit(tmp_path, tmp_path / "shared")
    with (
        pytest.raises(ShardembedError, match="Input/output error") as error,
        open_stored_commit([str(tmp_path / "shared")], None) as commit,
    ):
        fail_first_read(monkeypatch)
        verify_commit(commit)
    assert get_exit_status(error.value) == 75


def test_read_error_of_a_state_directory_is_a_problem(tmp_path, monkeypatch):
    write_commit(tmp_path)
    with open_stored_commit([str(tmp_path)], None) as commit:
        fail_first_read(monkeypatch)
        (problem,) = verify_commit(commit)["problems"]
    assert "Input/output error" in problem


def test_job_without_a_head_still_requires_a_job_id(tmp_path):
    write_commit(tmp_path, url := tmp_path / "shared")
    for path in list(url.glob("*-manifest-*")):
        name = parse_file_name(path.name)._replace(job_tag=get_job_tag("later"), sequence=1)
        shutil.copy(path, url / str(name))
    with pytest.raises(ShardembedError, match="--job-id"), open_stored_commit([str(url)], None):
        pass
    with open_stored_commit([str(url)], JOB_ID) as commit:
        assert not verify_commit(commit)["problems"]
