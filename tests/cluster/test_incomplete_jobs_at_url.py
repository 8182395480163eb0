"""The choice of a job ID at a `commit.url` that has only some files of a job."""

import shutil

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
    return job_ids.choose_job_id(job, str(url))


def delete_files(url, pattern):
    paths = list(url.glob(pattern))
    assert paths
    for path in paths:
        path.unlink()


def test_missing_manifest_is_refused_with_its_files_and_blocks_no_resume(harness, url):
    job_id = read_job_id(harness.state_directory)
    assert choose_job_id(harness, url, "training.run_name=second") != job_id
    branch_id = choose_job_id(harness, url, "training.epochs=2")
    delete_files(url, f"{get_job_tag(branch_id)}-*-manifest-*")
    assert choose_job_id(harness, url) == job_id
    with pytest.raises(InvalidInputError, match=f"manifest.*delete.* {get_job_tag(branch_id)}-"):
        choose_job_id(harness, url, "seed=5")


def test_corrupt_manifest_is_refused_with_its_files_and_blocks_no_resume(harness, url):
    job_tag = get_job_tag(choose_job_id(harness, url, "training.epochs=2"))
    (path,) = url.glob(f"{job_tag}-*-manifest-*")
    content = bytearray(path.read_bytes())
    content[100] ^= 1
    path.write_bytes(content)
    assert choose_job_id(harness, url) == read_job_id(harness.state_directory)
    with pytest.raises(InvalidInputError, match=f"manifest.*delete.* {job_tag}-"):
        choose_job_id(harness, url, "seed=5")


def test_lease_of_a_killed_run_hides_no_lost_head(harness, url):
    (url / f"lease-{get_job_tag(read_job_id(harness.state_directory))}-t1-ab").touch()
    for pattern in ("*-head", "*-manifest-*"):
        delete_files(url, pattern)
        with pytest.raises(InvalidInputError, match="head file is missing"):
            choose_job_id(harness, url)


@pytest.mark.parametrize("program", ["agent", "train"])
def test_job_that_moves_to_the_url_blocks_no_other_job(harness, etcd, tmp_path, program):
    def start_job(option):
        if program == "agent":
            return harness.start_agent("a", etcd, 1, option)
        return harness.start_train(1, option)

    harness.write_job(8)
    start_job("--set=training.max_steps=4").wait_for_exit()
    url = tmp_path / "url"
    harness.faults.add_rule("manifest", "commit.create", "delay", path="-manifest-")
    harness.faults.add_rule("move", "commit.create", "block", path="-head", after_rule="manifest")
    command = start_job(f"--set=commit.url={url}")
    harness.wait_for_fault("move")
    assert list(url.glob("*-manifest-*")) and not list(url.glob("*-head"))
    assert choose_job_id(harness, url, "seed=5").startswith("local-")
    harness.faults.release("move")
    harness.check_result(command)

    delete_files(url, "*-head")
    with pytest.raises(InvalidInputError, match="head file is missing"):
        choose_job_id(harness, url, "seed=5")


def test_obsolete_head_without_its_manifest_blocks_no_intact_state_directory(harness, tmp_path):
    def train_job(step_count, *options):
        harness.start_train(1, f"--set=training.max_steps={step_count}", *options).wait_for_exit()

    old_url, new_url = tmp_path / "old", tmp_path / "new"
    harness.write_job(16)
    train_job(4)
    train_job(8, f"--set=commit.url={old_url}")
    shutil.copytree(old_url, new_url, ignore=shutil.ignore_patterns("*-manifest-*"))
    train_job(12, f"--set=commit.url={old_url}")
    harness.check_result(harness.start_train(1, f"--set=commit.url={new_url}"))
    assert harness.read_events("training_started")[-1]["step"] == 12
    harness.start_command("verify", new_url).wait_for_exit()
