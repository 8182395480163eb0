"""The quality gate's download after SIGKILL of the agent that owns it."""

from pathlib import Path

from shardembed.system.temporary_directories import create_locked_directory
from tests.support.nights import JobSequence


def test_resume_deletes_the_download_of_a_killed_agent(harness, tmp_path_factory, monkeypatch):
    nights = JobSequence(harness.directory)
    nights.run_night()
    warm_start = {"path": f"file://{nights.output_directory}"}
    harness.job_path = nights.write_job(
        data={"dense_features": []}, warm_start=warm_start, export={"max_log_loss_increase": 10}
    )
    monkeypatch.setenv("TMPDIR", str(temporary_directory := tmp_path_factory.mktemp("tmp")))
    harness.faults.add_rule("scoring", "baseline.scoring", "block")
    command = harness.start_train(1)
    harness.wait_for_fault("scoring")
    (download_directory,) = temporary_directory.glob("shardembed-*")
    command.kill()
    harness.start_train(1).wait_for_exit()
    download_directory.mkdir()  # Raises FileExistsError unless the directory was deleted.


def test_only_orphaned_downloads_are_deleted(tmp_path):
    (unrelated_directory := tmp_path / "shardembed-state").mkdir()
    with create_locked_directory(str(tmp_path)) as first, create_locked_directory(str(tmp_path)):
        assert Path(first).is_dir()
    assert list(tmp_path.iterdir()) == [unrelated_directory]
