"""An unmounted warm start withholds the model, and a deleted one does not."""

import os
import shutil

import pytest

from shardembed.export.rollback import restore_previous_export
from shardembed.export.verdict import judge_candidate
from tests.export.test_deadline_retries import train_elsewhere
from tests.export.test_model_order import build_candidate
from tests.support.nights import Nights


def train_candidate(tmp_path, export_count=2):
    """The warm start is in `mount/model`, which has `export_count` exports."""
    nights = Nights(tmp_path, export={"max_log_loss_increase": "off"})
    nights.output_directory = tmp_path / "mount/model"
    for _ in range(export_count):
        nights.run_night(sample_count=256, warm_start=None)
    job_path = nights.write_job(sample_count=256, warm_start={"path": "mount/model"})
    return build_candidate(train_elsewhere(nights, job_path, "candidate"))


@pytest.mark.parametrize("name", ["mount", "mount/model"])
@pytest.mark.parametrize(("export_count", "exit_status"), [(1, 0), (2, 3)])
def test_empty_mount_point_withholds_the_model(tmp_path, name, export_count, exit_status):
    candidate, output = train_candidate(tmp_path, export_count), str(tmp_path / "output")
    volume = (tmp_path / name).rename(tmp_path / "volume")
    (tmp_path / name).mkdir()
    assert judge_candidate(candidate, output).exit_status == exit_status
    volume.rename(tmp_path / name)
    assert judge_candidate(candidate, output).is_publishable


@pytest.mark.parametrize("name", ["mount", "mount/model"])
def test_lost_mount_withholds_the_model(tmp_path, monkeypatch, name):
    with monkeypatch.context() as patch:
        patch.setattr(os.path, "ismount", lambda path: str(path) in ("/", str(tmp_path / "mount")))
        candidate = train_candidate(tmp_path)
    shutil.rmtree(tmp_path / name)
    verdict = judge_candidate(candidate, str(tmp_path / "output"))
    assert verdict.exit_status == 3 and "not mounted" in verdict.message and not verdict.is_final


@pytest.mark.parametrize("pattern", ["mount", "mount/model", "mount/model/*"])
def test_deleted_warm_start_does_not_withhold_the_model(tmp_path, pattern):
    candidate = train_candidate(tmp_path)
    for path in list(tmp_path.glob(pattern)):
        (shutil.rmtree if path.is_dir() else os.unlink)(path)
    assert judge_candidate(candidate, str(tmp_path / "output")).is_publishable


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A move equals a deletion")
def test_rollback_of_a_moved_warm_start_withholds_the_model(tmp_path):
    candidate = train_candidate(tmp_path)
    restore_previous_export(tmp_path / "mount/model")
    (tmp_path / "mount/model").rename(tmp_path / "moved")
    assert not judge_candidate(candidate, str(tmp_path / "output")).is_publishable


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The output's mount is not checked")
def test_unmounted_warm_start_that_is_also_the_output_withholds_the_model(tmp_path):
    candidate = train_candidate(tmp_path)
    restore_previous_export(tmp_path / "mount/model")
    (tmp_path / "mount").rename(tmp_path / "volume")
    (tmp_path / "mount").mkdir()
    assert not judge_candidate(candidate, candidate.job.warm_start.path).is_publishable
