"""The choice of a job ID at a `commit.url` that has only some files of a job."""

import pytest

from shardembed import load_job
from shardembed.checkpoint.format.names import get_job_tag
from shardembed.errors import InvalidInputError
from shardembed.launcher import job_ids
from shardembed.launcher.local_cluster import read_job_id


@pytest.fixture
def url(harness, tmp_path):
    harness.write_job(8, commit={"url": str(tmp_path / "url")})
    harness.start_train(1).wait_for_exit()
    return tmp_path / "url"


def choose_job_id(harness, url, *overrides):
    job = load_job(harness.job_path, list(overrides))
    return job_ids.choose_job_id(job, str(url), url / "new", None)


def delete_files(url, pattern):
    paths = list(url.glob(pattern))
    assert paths
    for path in paths:
        path.unlink()


def test_missing_manifest_is_refused_with_its_files_and_blocks_no_resume(harness, url):
    job_id = read_job_id(harness.state_directory)
    branch_id = choose_job_id(harness, url, "training.epochs=2")
    delete_files(url, f"{get_job_tag(branch_id)}-*-manifest-*")
    assert choose_job_id(harness, url) == job_id
    with pytest.raises(InvalidInputError, match=f"manifest.*delete.* {get_job_tag(branch_id)}-"):
        choose_job_id(harness, url, "seed=5")


def test_job_that_moves_to_the_url_blocks_no_other_job(harness, url, monkeypatch):
    job_id = read_job_id(harness.state_directory)
    heads = {path: path.read_bytes() for path in url.glob("*-head")}
    delete_files(url, "*-head")

    def store_heads(seconds):
        for path, content in heads.items():
            path.write_bytes(content)

    lease_path = url / f"lease-{get_job_tag(job_id)}-t1-ab"
    lease_path.touch()
    with monkeypatch.context() as patch:  # The head follows the manifest.
        patch.setattr(job_ids.time, "sleep", store_heads)
        assert choose_job_id(harness, url, "seed=5") != job_id

    delete_files(url, "*-head")
    monkeypatch.setattr(job_ids, "LEASE_SECONDS", 0)
    with pytest.raises(InvalidInputError, match="head file is missing"):
        choose_job_id(harness, url, "seed=5")

    delete_files(url, "*-manifest-*")  # The job is uploading its segments, or was killed then.
    assert choose_job_id(harness, url, "seed=5") != job_id

    lease_path.unlink()
    with pytest.raises(InvalidInputError, match="head file is missing"):
        choose_job_id(harness, url, "seed=5")
