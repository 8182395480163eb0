"""`verify` passes exactly if the locations that it was given restore the commit."""

import errno
import shutil

import pytest

from shardembed.checkpoint.inspection import open_stored_commit, verify_commit
from shardembed.errors import InvalidInputError, RecoverableError, ShardembedError
from tests.support.checkpoints import CheckpointCluster, build_job, flip_byte, inject_faults


@pytest.fixture
def shared_cluster(tmp_path):
    with CheckpointCluster(tmp_path / "state", build_job(url=str(tmp_path / "shared"))) as cluster:
        cluster.begin_generation(range(2))
        cluster.train(fraction=1.0)
        yield cluster


def verify_location(location):
    with open_stored_commit([str(location)], None) as commit:
        return verify_commit(commit)


def deny_pins(name, path=None, **context):
    if name == "commit.create" and path.name.startswith("pin-"):
        raise OSError(errno.EROFS, "Read-only file system")


@pytest.mark.parametrize("copy_path", ["backup", "backup/commits"])
def test_backup_of_the_url_is_not_completed_from_the_original(shared_cluster, tmp_path, copy_path):
    shutil.copytree(tmp_path / "shared", tmp_path / copy_path)
    assert verify_location(tmp_path / "backup")["problems"] == []
    next((tmp_path / copy_path).glob("*-h1-*")).unlink()
    with pytest.raises(ShardembedError, match="cannot be restored"):
        verify_location(tmp_path / "backup")


def test_earlier_state_directories_give_the_latest_commit(shared_cluster, tmp_path, caplog):
    earlier_head = shared_cluster.head
    shutil.copytree(tmp_path / "state", tmp_path / "earlier")
    shared_cluster.train(fraction=1.0)
    head, result = shared_cluster.head, verify_location(tmp_path / "earlier")
    assert (result["step"], result["model_digest"]) == (head.step, head.model_digest)
    assert (result["locations"], result["problems"]) == ([str(tmp_path / "shared")], [])
    assert f"The state directories end at step {earlier_head.step}" in caplog.text
    (tmp_path / "shared").rename(tmp_path / "unmounted")
    assert verify_location(tmp_path / "earlier")["step"] == earlier_head.step
    assert f"step {earlier_head.step} may not be its latest" in caplog.text


def test_state_directories_ignore_another_run_at_their_url(shared_cluster, tmp_path, caplog):
    head = shared_cluster.head
    shutil.copytree(tmp_path / "state", tmp_path / "backup")
    shutil.rmtree(tmp_path / "shared")
    with CheckpointCluster(tmp_path / "other", shared_cluster.job, seed=1) as other:
        other.begin_generation(range(2))
        other.train(3)
    result = verify_location(tmp_path / "backup")
    assert (result["step"], result["model_digest"]) == (head.step, head.model_digest)
    assert result["problems"] == []
    assert f"step {other.head.step} of another run" in caplog.text
    next((tmp_path / "backup").glob("host-1/commits/*-h1-*")).unlink()
    with pytest.raises(ShardembedError, match="cannot be restored"):
        verify_location(tmp_path / "backup")


def test_head_that_has_not_yet_reached_the_url_is_no_problem(shared_cluster, tmp_path):
    results = []

    def verify_before_the_url_has_the_head(name, path=None, **context):
        if name == "commit.rename" and path.parent.name == "shared" and path.name.endswith("-head"):
            results.append(verify_location(tmp_path / "state"))

    with inject_faults(verify_before_the_url_has_the_head):
        shared_cluster.train()
    assert [(each["step"], each["problems"]) for each in results] == [
        (shared_cluster.head.step, [])
    ]


@pytest.mark.parametrize(
    ("directory", "is_deleted"),
    [("shared", False), ("shared", True), ("state/host-1/commits", False)],
)
def test_damaged_head_is_a_problem(shared_cluster, tmp_path, directory, is_deleted):
    assert verify_location(tmp_path / "state")["problems"] == []
    (path,) = (tmp_path / directory).glob("*-head")
    if is_deleted:
        path.unlink()
    else:
        flip_byte(path, 20)
    (problem,) = verify_location(tmp_path / "state")["problems"]
    assert path.name in problem


def test_commit_stays_readable_without_write_access(cluster):
    cluster.begin_generation(range(3))
    cluster.train(fraction=1.0)
    head = cluster.head
    with inject_faults(deny_pins), open_stored_commit([str(cluster.directory)], None) as commit:
        cluster.train(3, fraction=1.0)
        assert cluster.list_unreferenced_files() == []
        result = verify_commit(commit)
    assert (result["model_digest"], result["problems"]) == (head.model_digest, [])


def test_unpinned_commit_that_is_replaced_is_not_called_lost(cluster, monkeypatch):
    """An object store, unlike a directory, cannot keep a deleted file readable."""
    monkeypatch.setattr("shardembed.checkpoint.reader.retain_open_files", lambda store, _: store)
    cluster.begin_generation(range(3))
    cluster.train(fraction=1.0)
    with (
        pytest.raises(RecoverableError, match="write access to pin"),
        inject_faults(deny_pins),
        open_stored_commit([str(cluster.directory)], None) as commit,
    ):
        cluster.train(3, fraction=1.0)
        verify_commit(commit)


def test_directories_of_two_histories_are_not_ordered(tmp_path):
    for name in ("first", "second"):
        with CheckpointCluster(tmp_path / name) as cluster:
            cluster.begin_generation([0])
            cluster.train()
    with (
        pytest.raises(InvalidInputError, match=r"first.*second"),
        open_stored_commit([str(tmp_path / "first"), str(tmp_path / "second")], None),
    ):
        pass
